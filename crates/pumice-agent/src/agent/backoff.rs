//! How far apart the resends of an unanswered flow are. Without a backoff, the waiting flows keep a
//! saturated network saturated: see `journal/congestion-control.md`.

use std::time::Duration;

use pumice_wire::{DatagramFlags, Instant};
use rand::Rng;

use super::{Agent, Arrival};
use crate::liveness::{Backoff, MAX_REPEAT_INTERVAL};
use crate::steering::{SHARED_VIEW, SearchScope, View};

/// In a large cluster a host probes this many gateways at a time for each of its flows. With the flow's
/// first two gateways, that misses every survivor of 14 losses in 40 about once in a hundred times.
const PROBES_PER_FLOW: usize = 3;
/// After this silence, the interval is at least a quarter of the silence.
const OUTAGE_TIME: Duration = Duration::from_secs(3);
const OUTAGE_DIVISOR: u32 = 4;
/// Routers take about this long to drop a dead gateway. That much silence is no sign of congestion.
const ROUTER_DETECTION_TIME: Duration = Duration::from_secs(1);
/// Until [`OUTAGE_TIME`] later, two resends still fit the 2 s of a recovery.
const MAX_EARLY_INTERVAL: Duration = Duration::from_millis(900);
/// An answer within this time shows that no long queue precedes its gateway.
const MAX_TIMELY_AGE: Duration = Duration::from_millis(500);
/// With its jitter, this keeps a false alarm of overload within the 2 s of a recovery.
const MIN_OVERLOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway that was heard this recently, and is not suspected, probably forwards.
const WORKING_GATEWAY_AGE: Duration = Duration::from_secs(2);
/// The second copy makes a peer leave its own dead gateway, so a third shows that it is slow.
const SLOW_PEER_RESEND_COUNT: u8 = 3;
/// The backoff from a slow peer stops at the depth of a deep queue. Beyond it, a flow that is cut off
/// from its peer would try too few gateways.
const MAX_SLOW_PEER_INTERVAL: Duration = Duration::from_secs(5);
const MIN_RESENDS_PER_USER_TIMEOUT: u32 = 8;
/// The backoff ends this long before `user_timeout`, so a path that returns by then is found.
const FINAL_SEARCH_TIME: Duration = Duration::from_secs(3);

impl Agent {
    /// Takes the size of the cluster from a valid datagram.
    #[inline]
    pub(super) fn note_cluster_size(&mut self, arrival: &Arrival) {
        let is_large = arrival.header.flags.contains(DatagramFlags::LARGE_CLUSTER);
        self.io.probe_limit = is_large.then(|| match self.config.is_device_per_flow {
            true => PROBES_PER_FLOW,
            false => PROBES_PER_FLOW * self.flows.active_count.max(1),
        });
    }

    pub(super) fn is_cluster_large(&self) -> bool {
        self.io.probe_limit.is_some()
    }

    /// Whether `view` has seen overload in a large cluster, where further datagrams would only queue.
    pub(super) fn is_network_congested(&self, now: Instant, view: &View) -> bool {
        self.is_cluster_large() && view.is_overloaded(now)
    }

    /// The limits on a search by a flow that has `waited`, or `None` in a small cluster. Its resends
    /// try one gateway after another, so probes are rare until half of `user_timeout` has passed.
    pub(super) fn get_search_scope(&self, waited: Duration) -> Option<SearchScope> {
        let full_search_time = self.config.user_timeout / 2;
        self.is_cluster_large().then(|| SearchScope {
            fraction: waited.div_duration_f32(full_search_time).powi(2),
            interval: (waited.max(full_search_time / 4))
                .min(full_search_time.saturating_sub(waited)),
        })
    }

    /// Whether a flow that has `waited` is about to fail, and so no longer backs off.
    pub(super) fn is_final_search(&self, waited: Duration) -> bool {
        waited + FINAL_SEARCH_TIME >= self.config.user_timeout
    }

    /// Handles a gateway's `Query` or `Unreachable` for the flow at `index`. Without congestion, it shows a
    /// path that may work in a moment, so the backoff is suspended.
    pub(super) fn note_flow_reached_gateway(&mut self, arrival: &Arrival, index: u32) {
        let is_backoff_due = arrival.is_congested() || self.is_peer_slow(index);
        let flow = &mut self.flows[index];
        if flow.can_resend() && flow.liveness.resend_count > 1 && !is_backoff_due {
            (flow.view.as_mut().unwrap_or(&mut self.view)).reset_unheard_time(arrival.now);
            flow.liveness.schedule_follow_up(arrival.now);
            self.schedule_flow(index);
        }
    }

    /// Handles the answer, after `age`, to a request of the view that `owner` names. A timely one ends
    /// the backoff of the flows that had assumed congestion.
    pub(super) fn note_gateway_answered(&mut self, arrival: &Arrival, owner: u32, age: Duration) {
        let now = arrival.now;
        if !self.is_cautious() || arrival.is_congested() || age > MAX_TIMELY_AGE {
            return;
        }
        if owner != SHARED_VIEW {
            return self.note_flow_reached_gateway(arrival, owner);
        }
        if self.view.get_unheard_time(now) > MAX_TIMELY_AGE {
            let timers = self.timers.iter_until(now + self.get_max_backoff());
            let indexes: Vec<u32> = timers.map(|(_, index)| index).collect();
            for index in indexes {
                if self.flows.get_mut(index).is_some() {
                    self.note_flow_reached_gateway(arrival, index);
                }
            }
        }
        self.view.reset_unheard_time(now);
    }

    /// An inside endpoint has enough traffic to hear of congestion at once. An outside host must
    /// assume it for as long as it hears nothing.
    pub(super) fn is_cautious(&self) -> bool {
        self.is_cluster_large() && !self.endpoint_id.is_inside()
    }

    /// Whether the flow at `index` has resent in vain through gateways that work. The cause is then
    /// probably a queue before the peer, which a quick resend would lengthen.
    pub(super) fn is_peer_slow(&self, index: u32) -> bool {
        self.is_cluster_large()
            && self.flows[index].liveness.delivered_count >= SLOW_PEER_RESEND_COUNT
    }

    /// Counts the segment that the flow at `index` last sent as delivered, if its gateway works. A failed
    /// gateway starts the count again, since the peer may have lost its own too.
    pub(super) fn count_delivery(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let is_heard = view.was_heard_within(now, flow.gateway, WORKING_GATEWAY_AGE);
        let count = &mut flow.liveness.delivered_count;
        *count = match view.is_usable(flow.gateway) {
            true => count.saturating_add(is_heard.into()),
            false => 0,
        };
    }

    /// Every waiting flow has a timer within this time.
    pub(super) fn get_max_backoff(&self) -> Duration {
        (self.config.user_timeout / OUTAGE_DIVISOR).max(2 * MIN_OVERLOAD_INTERVAL)
    }

    /// Chooses the least wait before the next resend of the flow at `index`. It grows with the time
    /// waited, and is random so that flows which sent together do not resend together.
    pub(super) fn draw_backoff(&mut self, now: Instant, index: u32) -> Backoff {
        let (flow, user_timeout) = (&self.flows[index], self.config.user_timeout);
        let view = flow.view.as_ref().unwrap_or(&self.view);
        let waited = flow.liveness.get_waiting_time(now);
        let is_cautious = self.is_cautious();
        let unheard_time = waited.min(view.get_unheard_time(now));
        let is_peer_slow = self.is_peer_slow(index);
        let growth = match view.get_overload_age(now) {
            Some(age) => Some((age.min(waited).max(MIN_OVERLOAD_INTERVAL), 0.5..1.5)),
            None if is_peer_slow => Some((
                compute_cautious_base(waited, Duration::ZERO).min(MAX_SLOW_PEER_INTERVAL),
                0.5..1.0,
            )),
            None if !is_cautious => None,
            None if flow.is_opening() => Some((unheard_time, 1.0..2.0)),
            None => {
                let router_time = ROUTER_DETECTION_TIME * u32::from(self.config.anycast.is_some());
                Some((compute_cautious_base(unheard_time, router_time), 0.5..1.0))
            }
        };
        let mut interval = growth.map_or(Duration::ZERO, |(base, factors)| {
            let base = base.min(user_timeout / MIN_RESENDS_PER_USER_TIMEOUT);
            base.mul_f32(self.rng.random_range(factors))
        });
        let silence = waited.min(flow.liveness.get_idle_time(now));
        if silence >= OUTAGE_TIME {
            interval = interval.max(silence / OUTAGE_DIVISOR);
        }
        Backoff {
            interval: interval.min(user_timeout.saturating_sub(waited + FINAL_SEARCH_TIME)),
            is_exclusive: is_cautious && (interval > MAX_REPEAT_INTERVAL || flow.is_opening())
                || is_peer_slow
                || self.is_network_congested(now, view),
        }
    }
}

/// The longest wait of a flow that has heard nothing for `silence`, of which routers explain `router_time`.
fn compute_cautious_base(silence: Duration, router_time: Duration) -> Duration {
    let early_base = silence.saturating_sub(router_time).min(MAX_EARLY_INTERVAL);
    early_base.max(silence.saturating_sub(OUTAGE_TIME))
}
