//! Which gateways answer while this host sends connectionless flows through them.
//!
//! No retransmission timeout reveals a dead gateway to such a flow. Any gateway forwards it without state, so
//! a wrong suspicion costs nothing, and it moves no TCP flow.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_wire::Instant;

use crate::cluster::discovery::GatewayKey;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A gateway is avoided once it has been silent through three probes of a busy host.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// Probes start only with a packet, so an idle host prefers a gateway that it has heard within this time. It
/// exceeds the shortest heartbeat period, and is below the 2 s within which datagrams must pass again.
pub(super) const MAX_EVIDENCE_AGE: Duration = Duration::from_millis(1500);
/// A probe's token rounds its send time down by less than this.
const TOKEN_RESOLUTION: Duration = Duration::from_micros(100);
/// Above the gateways of any cluster. Beyond it, all are forgotten.
const MAX_GATEWAY_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug)]
struct ProbeTimes {
    first_unanswered: Instant,
    latest: Instant,
}

/// What to do with a gateway that a packet would go through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Verdict {
    pub is_silent: bool,
    pub should_probe: bool,
}

#[derive(Debug, Default)]
pub(super) struct GatewayProbes(BTreeMap<GatewayKey, ProbeTimes>);

impl GatewayProbes {
    /// `is_heard_after` says whether the gateway is known to have been running after a time.
    pub fn check_gateway(
        &mut self,
        now: Instant,
        key: GatewayKey,
        is_heard_after: impl Fn(Instant) -> bool,
    ) -> Verdict {
        let old_times = self.0.get(&key).copied();
        let unanswered_since = (old_times.map(|times| times.first_unanswered))
            .filter(|&time| !is_heard_after(time - TOKEN_RESOLUTION));
        let should_probe = old_times.is_none_or(|times| now - times.latest >= PROBE_INTERVAL);
        if should_probe {
            if self.0.len() >= MAX_GATEWAY_COUNT {
                self.0.clear();
            }
            let times = ProbeTimes {
                first_unanswered: unanswered_since.unwrap_or(now),
                latest: now,
            };
            self.0.insert(key, times);
        }
        Verdict {
            is_silent: unanswered_since.is_some_and(|time| now - time >= SILENCE_TIMEOUT),
            should_probe,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_is_silent_after_three_probes_until_it_answers() {
        let mut probes = GatewayProbes::default();
        let mut check_gateway = |millis: u64, heard_millis: u64| {
            let [now, heard_time] =
                [millis, heard_millis].map(|own| Instant::from_micros(own * 1000));
            let verdict = probes.check_gateway(now, GatewayKey::NONE, |time| heard_time > time);
            (verdict.should_probe, verdict.is_silent)
        };
        assert_eq!(check_gateway(1000, 0), (true, false));
        assert_eq!(check_gateway(1049, 1000), (false, false));
        for millis in [1050, 1100, 1150] {
            assert_eq!(check_gateway(millis, 1000), (true, false));
        }
        assert_eq!(check_gateway(1200, 1000), (true, true));
        assert_eq!(check_gateway(1201, 1200), (false, false));
    }
}
