//! Puts a backend's offers and thresholds in its heartbeats, or in a table once they may not fit.

use std::collections::BTreeSet;
use std::time::Duration;

use pumice_wire::{Heartbeat, Instant, ServiceId, ServiceRow, ServiceTable};

/// A table's counts and falling thresholds are refreshed for this many rows in each interval, in turn. That bounds
/// the pages on which a lease depends.
const REFRESH_ROW_COUNT: usize = 512;
const REFRESH_INTERVAL: Duration = Duration::from_millis(800);

#[derive(Debug, Default)]
pub(crate) struct ServiceReport {
    /// Present from the first service that the credential does not name. Gateways of version 0.3 ignore it.
    pub table: Option<ServiceTable>,
    /// When the next refresh is due, and its first service.
    next_refresh: (Instant, ServiceId),
}

impl ServiceReport {
    /// Completes `heartbeat`. `changed_ids` are the services whose offer has changed, apart from its counts, or whose
    /// thresholds have risen since the last call.
    pub fn fill_heartbeat(
        &mut self,
        now: Instant,
        heartbeat: &mut Heartbeat,
        mut changed_ids: BTreeSet<ServiceId>,
        build_row: impl FnMut(ServiceId) -> ServiceRow,
    ) {
        let named_ids = &heartbeat.claims.services;
        let needs_table = changed_ids.iter().any(|id| !named_ids.contains(id));
        if self.table.is_none() {
            changed_ids.extend(named_ids);
        }
        if self.table.is_none() && !needs_table {
            for row in changed_ids.into_iter().map(build_row) {
                if row.is_udp {
                    heartbeat.udp_offer_mask |= 1 << heartbeat.offers.len();
                }
                heartbeat.offers.extend(row.offer);
                heartbeat.thresholds.extend(row.iter_thresholds());
            }
            return;
        }
        let table = self.table.get_or_insert_default();
        if now >= self.next_refresh.0 {
            let mut ids = table.iter_service_ids(self.next_refresh.1);
            changed_ids.extend(ids.by_ref().take(REFRESH_ROW_COUNT));
            self.next_refresh = (now + REFRESH_INTERVAL, ids.next().unwrap_or_default());
        }
        (changed_ids.into_iter().map(build_row)).for_each(|row| table.set_row(row));
        heartbeat.service_table = table.get_version();
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::{Claims, EndpointId};

    use super::*;

    /// Returns the heartbeat, and the number of rows that were built for it.
    fn build_heartbeat(
        report: &mut ServiceReport,
        millis: u64,
        changed_ids: std::ops::Range<u64>,
    ) -> (Heartbeat, usize) {
        let claims = Claims {
            endpoint_id: EndpointId(1),
            ipv4: None,
            ipv6: None,
            services: [ServiceId(0), ServiceId::ANY].into_iter().collect(),
        };
        let (mut heartbeat, mut row_count) = (Heartbeat::new(claims, 0, 0), 0);
        let build_row = |service_id| {
            row_count += 1;
            ServiceRow {
                service_id,
                offer: None,
                is_udp: false,
                max_draws: ((service_id != ServiceId::ANY).then_some(1), None),
            }
        };
        let now = Instant::from_micros(millis * 1000);
        report.fill_heartbeat(
            now,
            &mut heartbeat,
            changed_ids.map(ServiceId).collect(),
            build_row,
        );
        (heartbeat, row_count)
    }

    #[test]
    fn named_service_moves_to_the_table_with_the_first_other_one() {
        let mut report = ServiceReport::default();
        let heartbeats = [0..1, 1..2].map(|ids| build_heartbeat(&mut report, 0, ids).0);
        let summaries = heartbeats.map(|own| (own.thresholds.len(), own.service_table.sequence));
        assert_eq!(summaries, [(1, 0), (0, 2)]);
    }

    #[test]
    fn rows_are_refreshed_in_turn() {
        let mut report = ServiceReport::default();
        build_heartbeat(&mut report, 0, 0..600);
        let row_counts =
            [1, 1000, 1001, 2000, 3000].map(|millis| build_heartbeat(&mut report, millis, 0..0).1);
        assert_eq!(row_counts, [0, 512, 0, 88, 512]);
    }
}
