//! The periodic pass over the directory: challenges, lapsed backends and the period.

use std::time::Duration;

use pumice_wire::{Instant, Suspicion, Verdict, get_threshold_grace};

use super::acks::Receiver;
use super::pacer::HeartbeatPacer;
use super::registry::Registry;
use super::watches::{WatchStep, check_watch};
use crate::controller::context::{Context, LeaseSummary};
use crate::controller::{
    DirectoryEventKind, LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT, MAX_HEARTBEAT_RATE,
};

/// The most challenges to an endpoint that does not answer, one for each lease check. After them it
/// gets at most one in each lease.
const MAX_CHALLENGE_COUNT: u8 = 8;
/// The repeated challenges of one pass, which draw half as many heartbeats as the period allows. So many late
/// endpoints show an overload, which each repeat would add to.
const MAX_REPEAT_COUNT: usize = (MAX_HEARTBEAT_RATE / 2 / LEASE_CHECKS_PER_PERIOD) as usize;
/// An endpoint counts towards the horizon for this many leases after its own has lapsed.
const LOST_LEASE_COUNT: u32 = 10;
/// The further challenges a second to all lapsed endpoints together.
const MAX_LATE_CHALLENGE_RATE: u32 = 100;

/// The shortest lease that a gateway with `endpoint_count` leased endpoints grants, whatever its
/// configured heartbeat period.
pub fn compute_min_lease(endpoint_count: u32) -> Duration {
    compute_period(endpoint_count, MAX_HEARTBEAT_RATE) * LEASE_PERIOD_COUNT
}

fn compute_period(endpoint_count: u32, max_rate: u32) -> Duration {
    Duration::from_millis(u64::from(endpoint_count) * 1000 / u64::from(max_rate))
}

/// The results of one pass over the directory.
pub(crate) struct LeaseCheck {
    pub summary: LeaseSummary,
    /// The unsolicited answers to send.
    pub reminders: Vec<(Receiver, Verdict)>,
    /// What to tell the peers.
    pub suspicions: Vec<Suspicion>,
    /// Whether a lease has lapsed since the previous pass.
    pub has_new_lapse: bool,
    /// The flows of the endpoints that count towards the horizon.
    pub flow_count: u64,
}

/// Every heartbeat that arrived before `read_at` has been handled. A later one may be in the socket's queue, and a
/// challenge would only lengthen that.
pub(super) fn check_leases(
    context: &Context<'_>,
    registry: &mut Registry,
    pacer: &mut HeartbeatPacer,
    read_at: Instant,
) -> LeaseCheck {
    let (now, is_congested) = (context.now, context.leases.is_congested);
    let (mut leased_count, mut lapsed_count, mut returning_count) = (0, 0, 0);
    let late_challenge_interval = (context.leases.get_lease_duration()).max(Duration::from_secs(
        (context.leases.lapsed_count / MAX_LATE_CHALLENGE_RATE).into(),
    ));
    let (mut reminders, mut withdrawn_ids, mut suspicions) = (Vec::new(), Vec::new(), Vec::new());
    let (mut flow_count, mut has_new_lapse) = (0, false);
    // Each follows its endpoint's `challenge_count`.
    let mut repeats = Vec::new();
    let affine_service_ids = &context.policy.datagrams.affine_service_ids;
    let mut thresholds_expire_at = Instant::MAX;
    let last_check_at = context.leases.checked_at;
    for entry in registry.entries.iter_present_mut() {
        let (period, lease_end) = (entry.report.period, entry.get_lease_end());
        let is_recent = now - lease_end < period * LEASE_PERIOD_COUNT * LOST_LEASE_COUNT;
        match entry.is_leased(now) {
            true => {
                leased_count += 1;
                let step = check_watch(read_at, entry);
                if let WatchStep::Suspect(suspicion) = step {
                    suspicions.push(suspicion);
                }
                if step != WatchStep::Wait {
                    reminders.push((Receiver::for_endpoint(&entry.endpoint), Verdict::Challenge));
                }
            }
            false => {
                lapsed_count += 1;
                // An overload or a pause lets leases lapse, and a shorter period would add to the overload.
                returning_count += u32::from(
                    entry.challenge_count < MAX_CHALLENGE_COUNT
                        || entry.has_stale_heartbeat && is_recent,
                );
                has_new_lapse |= lease_end >= last_check_at;
                // `challenge_count` is used instead of a deadline, because it does not advance while
                // this gateway is paused.
                if entry.challenge_count == MAX_CHALLENGE_COUNT && entry.has_offers() {
                    withdrawn_ids.push(entry.endpoint.get_id());
                }
                // After a long partition the endpoint has forgotten this gateway, and may know no
                // other that runs.
                if entry.challenge_count == MAX_CHALLENGE_COUNT
                    && now - entry.challenged_at >= late_challenge_interval
                {
                    entry.challenged_at = now;
                    reminders.push((Receiver::for_endpoint(&entry.endpoint), Verdict::Challenge));
                }
            }
        }
        flow_count += u64::from(entry.report.flow_count) * u64::from(is_recent);
        // A heartbeat that is on time arrives with one period of the lease left.
        let mut is_late = lease_end - read_at < period * 3 / 4;
        let must_raise = entry.must_raise_takeover_count();
        // A backend waits for this gateway's acknowledgment of its thresholds only as long as the period that it
        // knows requires. An early challenge lets it confirm a longer one.
        let confirmed_period = entry.report.confirmed_period;
        if confirmed_period < period
            && now < lease_end + get_threshold_grace(period)
            && (entry.report.udp_service_ids.iter()).any(|id| affine_service_ids.contains(id))
        {
            let confirmed_end = lease_end - (period - confirmed_period) * LEASE_PERIOD_COUNT;
            thresholds_expire_at =
                thresholds_expire_at.min(confirmed_end + get_threshold_grace(confirmed_period));
            is_late |= confirmed_end <= read_at;
        }
        // Under congestion a live endpoint's heartbeat is on its way, and a challenge would only draw another.
        let is_challenge_due = is_late && (!is_congested || now - entry.challenged_at >= period);
        if (is_challenge_due || must_raise) && entry.challenge_count < MAX_CHALLENGE_COUNT {
            entry.challenge_count += 1;
            entry.challenged_at = now;
            if is_late && entry.challenge_count == MAX_CHALLENGE_COUNT {
                registry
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
                let reminder = (Receiver::for_endpoint(&entry.endpoint), verdict);
                match must_raise || entry.challenge_count == 1 {
                    true => reminders.push(reminder),
                    false => repeats.push((entry.challenge_count, reminder)),
                }
            }
        }
    }
    // An early repeat may still save the lease.
    repeats.sort_by_key(|&(challenge_count, _)| challenge_count);
    reminders.extend((repeats.into_iter().take(MAX_REPEAT_COUNT)).map(|(_, reminder)| reminder));
    reminders.sort_unstable_by_key(|(receiver, _)| receiver.signer.endpoint_id);
    for endpoint_id in withdrawn_ids {
        registry.set_offers(endpoint_id, &[]);
    }
    let rate_period = compute_period(
        leased_count + returning_count,
        context.config.max_heartbeat_rate,
    );
    let summary = LeaseSummary {
        checked_at: now,
        leased_count,
        lapsed_count,
        heartbeat_period: pacer.update_period(context, rate_period),
        is_congested: pacer.is_congested(now),
        thresholds_expire_at,
    };
    (registry.directory.refusing_until).store(pacer.get_refusal_end());
    LeaseCheck {
        summary,
        reminders,
        suspicions,
        has_new_lapse,
        flow_count,
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::EndpointId;

    use super::*;
    use crate::controller::fixture::{Fixture, create_instant};

    #[test]
    fn endpoint_is_not_challenged_while_its_heartbeat_may_be_queued() {
        let fixture = Fixture::new(1);
        let (context, mut registry) = (
            fixture.create_context(2900),
            fixture.create_registry(&[7], 0),
        );
        let entry = registry.entries.get_mut(&EndpointId(7)).unwrap();
        entry.report.watch_period_millis = 1000;
        let has_challenge = [900, 2900].map(|read_millis| {
            let (pacer, read_at) = (&mut Default::default(), create_instant(read_millis));
            let check = check_leases(&context, &mut registry, pacer, read_at);
            !check.reminders.is_empty()
        });
        assert_eq!(has_challenge, [false, true]);
    }
}
