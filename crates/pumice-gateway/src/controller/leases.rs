//! The periodic pass over the directory: challenges, lapsed backends and the period.

use std::time::Duration;

use pumice_wire::{Instant, Verdict};

use super::acks::Receiver;
use super::{Controller, DirectoryEventKind, EndpointState, LEASE_PERIOD_COUNT};

/// The heartbeats a second that the period allows, which is about 4% of a core.
const MAX_HEARTBEAT_RATE: u32 = 2000;
/// The most challenges to an endpoint that does not answer, one for each lease check. After them it
/// gets at most one in each lease.
const MAX_CHALLENGE_COUNT: u8 = 8;
/// An endpoint counts towards the horizon for this many leases after its own has lapsed.
const LOST_LEASE_COUNT: u32 = 10;
/// The further challenges a second to all lapsed endpoints together.
const MAX_LATE_CHALLENGE_RATE: u32 = 100;

/// The shortest lease that a gateway with `endpoint_count` leased endpoints grants, whatever its
/// configured heartbeat period.
pub fn compute_min_lease(endpoint_count: u32) -> Duration {
    compute_period(endpoint_count) * LEASE_PERIOD_COUNT
}

fn compute_period(endpoint_count: u32) -> Duration {
    Duration::from_millis(u64::from(endpoint_count) * 1000 / u64::from(MAX_HEARTBEAT_RATE))
}

impl Controller {
    pub(super) fn check_leases(&mut self, now: Instant) {
        let (mut leased_count, mut lapsed_count) = (0, 0);
        let late_challenge_interval = (self.leases.get_lease_duration()).max(Duration::from_secs(
            (self.leases.lapsed_count / MAX_LATE_CHALLENGE_RATE).into(),
        ));
        let (mut reminders, mut withdrawn_ids) = (Vec::new(), Vec::new());
        let (mut flow_count, mut has_new_lapse) = (0, false);
        let last_check_at = std::mem::replace(&mut self.leases.checked_at, now);
        for (&endpoint_id, entry) in &mut self.registry.entries {
            let (period, lease_end) = (entry.report.period, entry.endpoint.lease_end.load());
            let is_recent = now - lease_end < period * LEASE_PERIOD_COUNT * LOST_LEASE_COUNT;
            match entry.get_state(now) {
                EndpointState::Departed => continue,
                EndpointState::Leased => leased_count += 1,
                EndpointState::Lapsed => {
                    lapsed_count += 1;
                    has_new_lapse |= lease_end >= last_check_at;
                    // `challenge_count` is used instead of a deadline, because it does not advance while
                    // this gateway is paused.
                    if entry.challenge_count == MAX_CHALLENGE_COUNT && entry.has_offers() {
                        withdrawn_ids.push(endpoint_id);
                    }
                    // After a long partition the endpoint has forgotten this gateway, and may know no
                    // other that runs.
                    if entry.challenge_count == MAX_CHALLENGE_COUNT
                        && now - entry.challenged_at >= late_challenge_interval
                    {
                        entry.challenged_at = now;
                        reminders
                            .push((Receiver::for_endpoint(&entry.endpoint), Verdict::Challenge));
                    }
                }
            }
            flow_count += u64::from(entry.report.flow_count) * u64::from(is_recent);
            // A heartbeat that is on time arrives with one period of the lease left.
            let is_late = lease_end - now < period * 3 / 4;
            let must_raise = entry.must_raise_takeover_count();
            if (is_late || must_raise) && entry.challenge_count < MAX_CHALLENGE_COUNT {
                entry.challenge_count += 1;
                entry.challenged_at = now;
                if is_late && entry.challenge_count == MAX_CHALLENGE_COUNT {
                    self.registry
                        .events
                        .push_for_endpoint(DirectoryEventKind::Unresponsive, &entry.endpoint);
                }
                let verdict = if must_raise {
                    Verdict::RaiseCounter
                } else {
                    Verdict::Challenge
                };
                // A challenge would only join the queue that has made the endpoint late.
                if must_raise || !entry.endpoint.is_saturated(now) {
                    reminders.push((Receiver::for_endpoint(&entry.endpoint), verdict));
                }
            }
        }
        for (receiver, verdict) in reminders {
            self.send_ack(now, &receiver, verdict, None);
        }
        for endpoint_id in withdrawn_ids {
            self.registry.set_offers(endpoint_id, &[]);
        }
        if has_new_lapse {
            self.lapse_counter = self.lapse_counter.wrapping_add(1);
            self.is_snapshot_stale = true;
        }
        self.leases.heartbeat_period =
            compute_period(leased_count).max(self.config.heartbeat_period);
        (self.leases.leased_count, self.leases.lapsed_count) = (leased_count, lapsed_count);
        let gateways = self.membership.get_gateway_list().gateways.iter();
        let worker_count = gateways.map(|gateway| u64::from(gateway.lane_count)).sum();
        self.horizon = (self.recovery_rate.update_horizon(flow_count, worker_count))
            .max(self.config.min_horizon);
    }
}
