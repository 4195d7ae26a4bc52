//! The decisions of one worker about the addresses that an operator follows.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice_wire::{EndpointId, FlowKey, Instant};

/// The addresses that can be followed at a time.
pub const MAX_TRACE_COUNT: usize = 4;
/// The different events of a trace between two polls. Further ones are only counted.
pub const MAX_TRACE_EVENT_COUNT: usize = 120;
/// A trace ends this long after its latest poll, so that none outlasts its command.
const TRACE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a worker did with a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// `placed`, `connected`, `recovered`, `refused`, `redirected`, `reset` or `dropped`.
    pub action: &'static str,
    /// Why. For a refusal, a reset or a drop, it is the label of the counter.
    pub reason: &'static str,
    /// The inside endpoint that got the packet.
    pub endpoint_id: Option<EndpointId>,
}

impl Decision {
    pub(crate) fn new(action: &'static str, reason: &'static str) -> Self {
        Self {
            action,
            reason,
            endpoint_id: None,
        }
    }

    /// The placement of a SYN that `attempt` backends have rejected, or of a datagram.
    pub(crate) fn from_placement(endpoint_id: EndpointId, attempt: u8) -> Self {
        let reason = if attempt == 0 {
            "first_choice"
        } else {
            "after_rejection"
        };
        Self::new("placed", reason).with_endpoint(endpoint_id)
    }

    pub(crate) fn with_endpoint(self, endpoint_id: EndpointId) -> Self {
        let endpoint_id = endpoint_id.is_inside().then_some(endpoint_id);
        Self {
            endpoint_id,
            ..self
        }
    }
}

/// A decision and its subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceEvent {
    /// What was done.
    pub decision: Decision,
    /// The packet's inner addresses, if it has valid ones.
    pub flow: Option<FlowKey>,
    /// The real address of an agent that sent it.
    pub underlay: Option<SocketAddr>,
}

/// What has happened since the previous poll.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TraceBatch {
    /// Each event with its first time and its count.
    pub events: Vec<(TraceEvent, Instant, u64)>,
    /// The events beyond [`MAX_TRACE_EVENT_COUNT`].
    pub skipped_count: u64,
}

struct Trace {
    id: u64,
    ip: IpAddr,
    deadline: Instant,
    batch: TraceBatch,
}

#[derive(Default)]
pub(crate) struct Tracer(Vec<Trace>);

impl Tracer {
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn iter_ips(&self) -> impl Iterator<Item = IpAddr> + Clone {
        self.0.iter().map(|trace| trace.ip)
    }

    /// Starts or continues the trace `id` of `ip`. Returns `None` if there are too many others.
    pub fn poll_trace(&mut self, now: Instant, id: u64, ip: IpAddr) -> Option<TraceBatch> {
        let index = self.0.iter().position(|own| (own.id, own.ip) == (id, ip));
        let batch = match index {
            Some(index) => self.0.swap_remove(index).batch,
            None if self.0.len() < MAX_TRACE_COUNT => TraceBatch::default(),
            None => return None,
        };
        self.0.push(Trace {
            id,
            ip,
            deadline: now + TRACE_TIMEOUT,
            batch: TraceBatch::default(),
        });
        Some(batch)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.0.iter().map(|trace| trace.deadline).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|trace| now < trace.deadline);
    }

    #[cold]
    pub fn record_event(&mut self, now: Instant, event: TraceEvent) {
        let ips = [
            event.flow.map(|flow| flow.tuple.source.ip),
            event.flow.map(|flow| flow.tuple.destination.ip),
            event.underlay.map(|address| address.ip().to_canonical()),
        ];
        for Trace { batch, .. } in (self.0.iter_mut()).filter(|own| ips.contains(&Some(own.ip))) {
            match batch.events.iter().position(|(own, ..)| *own == event) {
                Some(index) => batch.events[index].2 += 1,
                None if batch.events.len() < MAX_TRACE_EVENT_COUNT => {
                    batch.events.push((event, now, 1))
                }
                None => batch.skipped_count += 1,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(198, 51, 100, 7));

    fn create_event(ip: IpAddr, port: u16) -> TraceEvent {
        TraceEvent {
            decision: Decision::new("dropped", "malformed"),
            flow: None,
            underlay: Some(SocketAddr::new(ip, port)),
        }
    }

    #[test]
    fn batch_counts_repeats_and_overflow_and_omits_other_addresses() {
        let (mut tracer, now) = (Tracer::default(), Instant::ZERO);
        assert_eq!(tracer.poll_trace(now, 1, IP), Some(TraceBatch::default()));
        tracer.record_event(now, create_event([198, 51, 100, 8].into(), 0));
        for port in (0..125).chain([0]) {
            tracer.record_event(now, create_event(IP, port));
        }
        let batch = tracer.poll_trace(now, 1, IP).unwrap();
        assert_eq!(batch.events[0], (create_event(IP, 0), now, 2));
        assert_eq!((batch.events.len(), batch.skipped_count), (120, 5));
        assert_eq!(tracer.poll_trace(now, 1, IP), Some(TraceBatch::default()));
    }

    #[test]
    fn fifth_trace_is_refused_until_another_has_expired() {
        let mut tracer = Tracer::default();
        let results =
            [1, 2, 3, 4, 5, 4].map(|id| tracer.poll_trace(Instant::ZERO, id, IP).is_some());
        assert_eq!(results, [true, true, true, true, false, true]);
        tracer.remove_expired(tracer.get_deadline().unwrap());
        assert!(!tracer.is_active());
    }
}
