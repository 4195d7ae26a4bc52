//! Lets a flow of an inside endpoint with `anycast` leave the gateway that routers have chosen.
//!
//! That gateway may hear the endpoint and be unable to send to its peers. Routers then keep it, but an
//! inside endpoint knows every gateway's own address.

use std::time::Duration;

use pumice_wire::Instant;

use super::Agent;
use crate::cluster::discovery::GatewayKey;
use crate::cluster::link::Target;
use crate::sequence_tracker::{DUPLICATE_BURST_GAP, Observation};

/// Routers get this many timeouts to drop a dead gateway, since a fallback costs another recovery.
const MIN_TIMEOUT_COUNT: u8 = 3;
/// A queue causes fewer consecutive duplicates than this.
const MIN_DUPLICATE_COUNT: u8 = 6;
/// For either kind of loss of a plain flow, which any gateway forwards without a recovery.
const MIN_PLAIN_LOSS_COUNT: u8 = 2;
/// How long a fallback lasts, and how long after one the next is a lasting one.
const FALLBACK_DURATION: Duration = Duration::from_secs(60);

/// A flow's first fallback ends with its answer, since routers may only have been slow to drop a gateway.
#[derive(Debug)]
pub(super) struct UnicastFallback {
    /// Absent between two fallbacks.
    gateway: Option<GatewayKey>,
    /// Until then, a fallback outlasts its answer.
    lasting_until: Instant,
}

impl Agent {
    /// The worker that the flow at `index` uses instead of the anycast address, if there is one.
    #[inline]
    pub(super) fn find_unicast_fallback(&self, index: u32) -> Option<Target> {
        let (flow, key) = (
            &self.flows[index],
            self.unicast_fallbacks.get(&index)?.gateway?,
        );
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        (gateways.get_target(key, flow.flow_key)).filter(|_| gateways.is_usable(key))
    }

    /// Sends the new flow at `index` through `gateway`, which admitted it, if a fallback has recently helped.
    /// An overloaded gateway can refuse its own SYNs, but not the return traffic of other gateways' flows.
    pub(super) fn start_admission_fallback(
        &mut self,
        now: Instant,
        index: u32,
        gateway: GatewayKey,
    ) {
        if now < self.admission_fallbacks_end {
            let fallback = UnicastFallback {
                gateway: Some(gateway),
                lasting_until: now + FALLBACK_DURATION,
            };
            self.unicast_fallbacks.insert(index, fallback);
        }
    }

    /// Chooses the path of the resend that follows a timeout of the flow at `index`.
    pub(super) fn update_unicast_fallback_after_timeout(&mut self, now: Instant, index: u32) {
        let count = (self.flows[index].resend_timer.timeout_count).saturating_add(1);
        self.update_unicast_fallback(now, index, count, MIN_TIMEOUT_COUNT);
    }

    /// Chooses the path of the ACK of a segment. The resend timer does that for a flow that is resending.
    #[inline]
    pub(super) fn update_unicast_fallback_after_segment(
        &mut self,
        now: Instant,
        index: u32,
        observation: Observation,
    ) {
        if let Some(fallback) = self.unicast_fallbacks.get_mut(&index)
            && (observation.has_progress || observation.has_content && !observation.is_duplicate)
            && fallback.lasting_until <= now
        {
            if fallback.gateway.is_some() && self.flows[index].resend_timer.timeout_count > 0 {
                self.admission_fallbacks_end = now + FALLBACK_DURATION;
            }
            match fallback.gateway.take() {
                Some(_) => fallback.lasting_until = now + FALLBACK_DURATION,
                None => _ = self.unicast_fallbacks.remove(&index),
            }
        }
        let flow = &self.flows[index];
        if observation.is_duplicate
            && observation.has_content
            && observation.idle_time >= DUPLICATE_BURST_GAP
            && flow.resend_timer.timeout_count == 0
        {
            self.update_unicast_fallback(
                now,
                index,
                flow.sequences.duplicate_count,
                MIN_DUPLICATE_COUNT,
            );
        }
    }

    /// The first of `loss_count` consecutive losses ends a fallback. From `min_count` on, two in three lead
    /// to each gateway in turn. The losses may come from a gateway's death, so one whose answer to a heartbeat is
    /// overdue passes its turn to the next.
    fn update_unicast_fallback(&mut self, now: Instant, index: u32, loss_count: u8, min_count: u8) {
        if self.config.anycast.is_none() || !self.endpoint_id.is_inside() {
            return;
        }
        let min_count = (self.plain.get(index)).map_or(min_count, |_| MIN_PLAIN_LOSS_COUNT);
        let flow = &self.flows[index];
        match loss_count.checked_sub(min_count) {
            Some(attempt) if attempt % 3 < 2 => {
                let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
                let select_gateway =
                    |step| gateways.select_any(flow.flow_key, GatewayKey::NONE, step);
                let step = attempt - attempt / 3;
                let key = (step..=u8::MAX)
                    .take(gateways.get_list().len())
                    .map(select_gateway)
                    .find(|&key| {
                        (self.cluster.registration.as_ref())
                            .is_some_and(|state| state.is_gateway_responsive(now, key))
                    })
                    .unwrap_or(select_gateway(step));
                let fallback = self
                    .unicast_fallbacks
                    .entry(index)
                    .or_insert(UnicastFallback {
                        gateway: None,
                        lasting_until: Instant::ZERO,
                    });
                fallback.gateway = Some(key);
            }
            _ => {
                _ = (self.unicast_fallbacks.entry(index))
                    .and_modify(|fallback| fallback.gateway = None)
            }
        }
    }
}
