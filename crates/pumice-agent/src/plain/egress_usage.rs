//! Counts the public ports that this host's outbound flows use, and the flows that found none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use foldhash::quality::FixedState;
use hashbrown::HashMap;
use pumice_wire::{EgressUse, InnerAddress, Instant, MAX_EGRESS_USES, Protocol, Tuple};

/// A report takes a pass over the servers, so heartbeats within this time share one.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) type Report = ArrayVec<EgressUse, MAX_EGRESS_USES>;

#[derive(Debug)]
pub(crate) struct EgressUsage {
    /// By public address and server.
    flow_counts: HashMap<(IpAddr, InnerAddress), u32, FixedState>,
    /// By public address and protocol: the ports that one socket has toward all servers.
    exclusive_counts: BTreeMap<(IpAddr, Protocol), u32>,
    /// By public address: the server of the latest refusal, and the counts of each second with its start.
    refusals: BTreeMap<IpAddr, (InnerAddress, VecDeque<(Instant, u32)>)>,
    report: Report,
    report_expiry: Instant,
}

impl EgressUsage {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            flow_counts: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            exclusive_counts: BTreeMap::new(),
            refusals: BTreeMap::new(),
            report: Report::new(),
            report_expiry: Instant::ZERO,
        }
    }

    pub fn add_flow(&mut self, outer_tuple: Tuple) {
        let key = (outer_tuple.source.ip, outer_tuple.destination);
        *self.flow_counts.entry(key).or_default() += 1;
    }

    pub fn remove_flow(&mut self, outer_tuple: Tuple) {
        let key = (outer_tuple.source.ip, outer_tuple.destination);
        match self.flow_counts.get_mut(&key) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.flow_counts.remove(&key),
        }
    }

    /// Counts a port of `public_ip` that a socket has taken toward all servers, or with -1 has given up.
    pub fn count_exclusive_port(&mut self, public_ip: IpAddr, protocol: Protocol, change: i32) {
        let count = self
            .exclusive_counts
            .entry((public_ip, protocol))
            .or_default();
        *count = count.saturating_add_signed(change);
    }

    pub fn record_refusal(&mut self, now: Instant, public_ip: IpAddr, server: InnerAddress) {
        let (last_server, counts) = (self.refusals.entry(public_ip)).or_insert((server, [].into()));
        *last_server = server;
        match counts.back_mut() {
            Some((start, count)) if now - *start < Duration::from_secs(1) => *count += 1,
            _ => counts.push_back((now, 1)),
        }
    }

    /// The public addresses with the most refusals, and then those with the fullest blocks.
    pub fn build_report(&mut self, now: Instant) -> Report {
        if now < self.report_expiry {
            return self.report.clone();
        }
        self.refusals.retain(|_, (_, counts)| {
            counts.retain(|&(start, _)| now - start < EgressUse::REFUSAL_WINDOW);
            !counts.is_empty()
        });
        let create_use = |public_ip, server| EgressUse {
            public_ip,
            server,
            flow_count: 0,
            max_port_count: 0,
            refusal_count: 0,
        };
        let mut uses = BTreeMap::new();
        for (&(ip, server), &count) in &self.flow_counts {
            let entry = uses.entry(ip).or_insert(create_use(ip, server));
            entry.flow_count += count;
            (entry.max_port_count, entry.server) =
                (entry.max_port_count, entry.server).max((count as u16, server));
        }
        self.exclusive_counts.retain(|_, count| *count > 0);
        for (&(ip, _), &count) in &self.exclusive_counts {
            if let Some(entry) = uses.get_mut(&ip) {
                entry.max_port_count = entry.max_port_count.max(count as u16);
            }
        }
        for (&ip, (server, counts)) in &self.refusals {
            let entry = uses.entry(ip).or_insert(create_use(ip, *server));
            entry.server = *server;
            entry.refusal_count = counts.iter().map(|&(_, count)| count).sum();
        }
        self.report = select_fullest_uses(uses.into_values().collect());
        self.report_expiry = now + REPORT_INTERVAL;
        self.report.clone()
    }
}

fn get_rank(entry: &EgressUse) -> (u32, u16) {
    (entry.refusal_count, entry.max_port_count)
}

fn select_fullest_uses(mut uses: Vec<EgressUse>) -> Report {
    uses.sort_by_key(|entry| Reverse(get_rank(entry)));
    uses.into_iter().take(MAX_EGRESS_USES).collect()
}

/// One report for TCP and datagrams, which use the ports of a block independently.
pub(crate) fn merge_egress_reports(tcp_report: Report, datagram_report: Report) -> Report {
    if datagram_report.is_empty() {
        return tcp_report;
    }
    let mut uses = tcp_report.to_vec();
    for other in datagram_report {
        match uses.iter_mut().find(|own| own.public_ip == other.public_ip) {
            Some(own) => {
                *own = EgressUse {
                    flow_count: own.flow_count + other.flow_count,
                    max_port_count: own.max_port_count.max(other.max_port_count),
                    refusal_count: own.refusal_count.saturating_add(other.refusal_count),
                    ..std::cmp::max_by_key(*own, other, get_rank)
                }
            }
            None => uses.push(other),
        }
    }
    select_fullest_uses(uses)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn report_has_the_busiest_server_and_forgets_ended_flows_and_old_refusals() {
        let [first, second] = [443, 80].map(|port| Tuple {
            source: SocketAddr::from(([203, 0, 113, 1], 1024)).into(),
            destination: SocketAddr::from(([198, 51, 100, 1], port)).into(),
        });
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let summarize = |usage: &mut EgressUsage, seconds| {
            Vec::from_iter(usage.build_report(get_time(seconds)).iter().map(|own| {
                (
                    own.server.port,
                    own.flow_count,
                    own.max_port_count,
                    own.refusal_count,
                )
            }))
        };
        let mut usage = EgressUsage::new(0);
        [first, second, second]
            .into_iter()
            .for_each(|tuple| usage.add_flow(tuple));
        assert_eq!(summarize(&mut usage, 0), [(80, 3, 2, 0)]);
        [second, second]
            .into_iter()
            .for_each(|tuple| usage.remove_flow(tuple));
        assert_eq!(summarize(&mut usage, 1), [(443, 1, 1, 0)]);
        usage.remove_flow(first);
        for seconds in [2, 2, 30] {
            usage.record_refusal(get_time(seconds), second.source.ip, second.destination);
        }
        assert_eq!(summarize(&mut usage, 61), [(80, 0, 0, 3)]);
        assert_eq!(summarize(&mut usage, 62), [(80, 0, 0, 1)]);
        assert_eq!(summarize(&mut usage, 90), []);
    }
}
