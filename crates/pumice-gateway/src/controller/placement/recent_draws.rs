//! The highest draw among each service's new flows, which no heartbeat may have reported yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{Instant, ServiceId};

use crate::plain::{AcceptedDraws, DrawBound, ServiceDraws};

/// The records that workers write, and the time since which each is complete.
#[derive(Default)]
pub(super) struct RecentDraws(BTreeMap<ServiceId, (Arc<[AcceptedDraws; 2]>, Instant)>);

impl RecentDraws {
    /// Keeps records for exactly `service_ids`, which cover at least the last `window` once they are that
    /// old. Workers must get the result within `period`.
    pub fn update_services(
        &mut self,
        (now, period): (Instant, Duration),
        window: Duration,
        service_ids: impl Iterator<Item = ServiceId>,
    ) -> ServiceDraws {
        let mut old_records = std::mem::take(&mut self.0);
        for service_id in service_ids {
            self.0.entry(service_id).or_insert_with(|| {
                let record = old_records.remove(&service_id);
                let (draws, covered_since) = record.unwrap_or((Arc::default(), now + period));
                for own in draws.iter() {
                    own.rotate_generations(now, period, now - window);
                }
                (draws, covered_since.max(now - window))
            });
        }
        (self
            .0
            .iter()
            .map(|(&id, (draws, _))| (id, Arc::clone(draws))))
        .collect()
    }

    /// Each service, with a bound for the flows that this gateway has seen accepted since the given time.
    pub fn iter(&self) -> impl Iterator<Item = (ServiceId, DrawBound, Instant)> {
        (self.0.iter()).map(|(&id, (draws, since))| (id, DrawBound::from_records(draws), *since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::fixture::{PERIOD, create_instant};

    #[test]
    fn draw_stays_for_as_long_as_the_record_claims_to_cover_it() {
        let (mut recent, recorded_at) = (RecentDraws::default(), create_instant(7000));
        let mut last_bound = DrawBound::default();
        for now in (0..200).map(|tick| create_instant(tick * 250)) {
            let ids = [ServiceId(1); 2].into_iter();
            let records = recent.update_services((now, PERIOD), 10 * PERIOD, ids);
            if now == recorded_at {
                records[&ServiceId(1)][0].record_draw(9);
            }
            let (_, bound, covered_since) = recent.iter().next().unwrap();
            assert!(bound.tuple == 9 || !(covered_since..=now).contains(&recorded_at));
            last_bound = bound;
        }
        assert_eq!(last_bound, DrawBound::default());
    }
}
