//! The periodic passes over an agent's flows. Each returns or sends one batch at a time.

mod keepalives;
mod replacement;
mod reseal;

use std::ops::Range;

use pumice_wire::Instant;

pub(crate) use self::keepalives::KeepaliveScan;
pub(crate) use self::replacement::ReplacementScan;
pub(crate) use self::reseal::Resealer;

/// A pass over all flow indexes, in batches.
#[derive(Debug, Default)]
struct Scan {
    deadline: Option<Instant>,
    cursor: u32,
}

impl Scan {
    /// The next `length` indexes below `index_limit`, and whether they end the pass.
    fn take_batch(&mut self, length: u32, index_limit: u32) -> (Range<u32>, bool) {
        let indexes = self.cursor..self.cursor.saturating_add(length).min(index_limit);
        let is_last = indexes.end == index_limit;
        self.cursor = if is_last { 0 } else { indexes.end };
        (indexes, is_last)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::cluster::host::Host;
    use crate::flow_table::FlowTable;
    use crate::plain::PlainTable;

    const INTERVAL: Duration = Duration::from_secs(80);

    #[test]
    fn keepalive_scan_returns_each_flow_once_it_has_been_idle_for_the_interval() {
        let (mut scan, mut flows) = (
            KeepaliveScan::new(INTERVAL),
            FlowTable::with_idle_flows(300),
        );
        let hosts = slab::Slab::from_iter([(0, Host::new(Default::default()))]);
        scan.start(Instant::ZERO, flows.index_limit);
        let (mut ids, mut now) = (Vec::new(), Instant::ZERO);
        while ids.len() < 300 {
            now = scan.get_deadline().unwrap();
            ids.extend(scan.poll_batch(now, &mut flows, &hosts));
            assert!(ids.is_empty() || now >= Instant::ZERO + INTERVAL);
        }
        assert!(now <= Instant::ZERO + INTERVAL * 9 / 8);
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(flows.iter_ids()));
    }

    #[test]
    fn only_a_quick_replacement_of_all_gateways_starts_one_pass() {
        let (mut scan, flows) = (
            ReplacementScan::new(INTERVAL),
            FlowTable::with_idle_flows(300),
        );
        let (host, plain) = (
            Host::new(Default::default()),
            PlainTable::new(None, pumice_wire::MacKey([0; 16])),
        );
        scan.start(Instant::ZERO, INTERVAL);
        assert_eq!(scan.get_deadline(), None);
        scan.start(Instant::ZERO, INTERVAL / 2);
        let mut ids = Vec::new();
        while let Some(now) = scan.get_deadline() {
            ids.extend(scan.poll_batch(now, &flows, &plain, &host));
        }
        assert_eq!(ids, Vec::from_iter(flows.iter_ids()));
    }
}
