//! Detects that outside peers may know none of the gateways that an inside endpoint now uses.

use std::time::Duration;

use pumice_wire::Instant;

use super::{GatewayKey, GatewayList};

/// The gateways that accept an endpoint within this time of its first one were all running at its start.
const JOIN_DURATION: Duration = Duration::from_secs(3);

/// An outside peer's list is older than its flow by up to its refresh interval. Once every gateway that
/// was ready beside an earlier flow is gone, that list may name no running gateway.
#[derive(Debug, Default)]
pub(crate) struct GatewaySetReplacement {
    /// When each gateway was first ready. [`Instant::ZERO`] if that preceded all flows.
    ready_times: Vec<(GatewayKey, Instant)>,
    first_list_time: Option<Instant>,
    /// The earliest of the ready gateways' times, at its highest so far.
    oldest_ready_time: Instant,
}

impl GatewaySetReplacement {
    /// Takes a new `list`. If a gateway that was older than all the ready ones has left, returns the age
    /// of the oldest ready one. A gateway keeps its age while it `is_known`, although its lease lapses.
    pub fn handle_list(
        &mut self,
        now: Instant,
        list: &GatewayList,
        has_flows: bool,
        is_known: impl Fn(GatewayKey) -> bool,
    ) -> Option<Duration> {
        self.ready_times.retain(|&(key, _)| is_known(key));
        let mut oldest_time = Instant::MAX;
        for gateway in list.iter().filter(|gateway| gateway.is_ready) {
            let is_joining = now - *self.first_list_time.get_or_insert(now) < JOIN_DURATION;
            let index = (self.ready_times)
                .binary_search_by_key(&gateway.key, |&(key, _)| key)
                .unwrap_or_else(|index| {
                    let time = if has_flows && !is_joining {
                        now
                    } else {
                        Instant::ZERO
                    };
                    self.ready_times.insert(index, (gateway.key, time));
                    index
                });
            oldest_time = oldest_time.min(self.ready_times[index].1);
        }
        (oldest_time != Instant::MAX && oldest_time > self.oldest_ready_time).then(|| {
            self.oldest_ready_time = oldest_time;
            now - oldest_time
        })
    }
}
