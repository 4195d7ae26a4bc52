//! For how long each server's port has been closed, judged by the host's ICMP errors.
//!
//! The host limits those errors for each client address, so a datagram without one shows an open port only if no flow
//! of that server has been refused recently.

use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{InnerAddress, Instant};

/// Above Linux's default `icmp_ratelimit` of 1 s, so a closed port refuses a datagram this long after its last error.
const ERROR_INTERVAL: Duration = Duration::from_millis(1500);
/// The host has accepted a datagram that it has not refused within this time.
const ERROR_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
struct Closure {
    started_at: Instant,
    refused_at: Instant,
    /// The first datagram that has arrived at least [`ERROR_INTERVAL`] after `refused_at`.
    probed_at: Option<Instant>,
}

/// The latest closure, by the server's inner address.
#[derive(Debug, Default)]
pub(super) struct ClosedPorts(HashMap<InnerAddress, Closure>);

impl ClosedPorts {
    pub fn record_request(&mut self, now: Instant, server: InnerAddress) {
        if let Some(closure) = self.0.get_mut(&server)
            && now - closure.refused_at >= ERROR_INTERVAL
        {
            closure.probed_at.get_or_insert(now);
        }
    }

    /// Returns the time since which `server` is not known to have accepted a datagram.
    pub fn record_refusal(&mut self, now: Instant, server: InnerAddress) -> Instant {
        let started_at = (self.0.get(&server))
            .filter(|own| own.probed_at.is_none_or(|time| now - time < ERROR_TIMEOUT))
            .map_or(now, |own| own.started_at);
        let closure = Closure {
            started_at,
            refused_at: now,
            probed_at: None,
        };
        self.0.insert(server, closure);
        started_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closure_outlasts_silence_and_bursts_but_no_accepted_datagram() {
        let create_instant = |millis| Instant::ZERO + Duration::from_millis(millis);
        let (mut ports, server) = (
            ClosedPorts::default(),
            std::net::SocketAddr::from(([10, 0, 0, 1], 53)).into(),
        );
        for (request_times, expected_start) in [
            ([0, 0], 1),
            ([500, 1000], 1),
            ([9000, 9001], 1),
            ([11_000, 12_000], 12_001),
        ] {
            for millis in request_times {
                ports.record_request(create_instant(millis), server);
            }
            let started_at = ports.record_refusal(create_instant(request_times[1] + 1), server);
            assert_eq!(started_at, create_instant(expected_start));
        }
    }
}
