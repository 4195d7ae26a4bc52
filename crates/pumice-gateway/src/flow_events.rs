//! What a worker reports for the flow log. `journal/flow-log.md` has the design.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    EndCause, FlowKey, FlowUsage, Instant, IpFields, Protocol, SegmentHeader, TcpFlags, Tuple,
};

use crate::Session;
use crate::record::{Record, Side};
use crate::token_bucket::TokenBucket;

/// An older SYN-ACK is dropped, as after a pause of the process.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_secs(20);
/// The initial retransmission timeout (RFC 6298). A plain client has repeated its SYN by then.
const MAX_SAMPLED_DELAY: Duration = Duration::from_secs(1);
/// Further SYN-ACKs of one batch are dropped.
const MAX_DEFERRAL_COUNT: usize = 1 << 16;
/// The refusals a second that a worker reports, so that a flood does not evict the records of flows.
const MAX_REFUSAL_RATE: u32 = 100;

/// One step in the life of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowEvent {
    /// What happened.
    pub kind: FlowEventKind,
    /// The flow's protocol. One other than TCP has only [`FlowEventKind::Opened`], which repeats while it sends.
    pub protocol: Protocol,
    /// The flow.
    pub session: Session,
}

/// The kinds of [`FlowEvent`]. Each may be reported several times, and by several gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowEventKind {
    /// The SYN-ACK is in the outbox, or deferred. No flow is established without this event at some gateway.
    Opened,
    /// The flow's backup was fetched from an endpoint.
    Recovered,
    /// The opener sent a FIN.
    OpenerFinished,
    /// The acceptor sent a FIN.
    AcceptorFinished,
    /// An end sent an RST.
    Reset,
    /// The opener, a device, has proved the new address that the session names.
    Migrated,
}

impl FlowEventKind {
    #[inline]
    pub(crate) fn from_flags(flags: TcpFlags, sender: Side) -> Option<Self> {
        match sender {
            _ if flags.contains(TcpFlags::RST) => Some(Self::Reset),
            _ if !flags.contains(TcpFlags::FIN) => None,
            Side::Opener => Some(Self::OpenerFinished),
            Side::Acceptor => Some(Self::AcceptorFinished),
        }
    }
}

/// What the log has beside the [`FlowEvent`]s. No packet waits for its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowOutcome {
    /// A connection or a datagram was refused.
    Refused {
        /// Its inner addresses.
        flow: FlowKey,
        /// The real address of an agent that sent it.
        underlay: Option<SocketAddr>,
        /// The label of the counter.
        reason: &'static str,
        /// The refusals since the previous one that was reported.
        skipped_count: u64,
    },
    /// An inside endpoint has reported the end of a connection.
    Ended {
        /// The connection.
        session: Session,
        /// Why it has ended.
        cause: EndCause,
        /// Absent if the endpoint has not counted from its start.
        usage: Option<FlowUsage>,
    },
}

/// Whether a worker reports [`FlowEvent`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FlowLogMode {
    /// It does not.
    #[default]
    Disabled,
    /// It does, and the caller takes them in every turn, which bounds their number.
    Enabled,
    /// It does, but the caller writes them in the background. A SYN-ACK is held until the caller has
    /// confirmed the batch with its event.
    Deferred,
    /// The log cannot be written. The worker forwards established flows, and opens no new one.
    /// It reports only migrations, handovers and UDP flows, which the writer keeps for its retry.
    Blocked,
}

#[derive(Default)]
pub(crate) struct FlowEvents {
    pub mode: FlowLogMode,
    pub pending: Vec<FlowEvent>,
    pub outcomes: Vec<FlowOutcome>,
    refusal_budget: TokenBucket,
    skipped_refusal_count: u64,
    /// Those of the batch that new events join, each with its time.
    open_batch: Vec<(Instant, DeferredSegment)>,
    /// Those whose events are being written.
    closed_batch: Vec<(Instant, DeferredSegment)>,
}

/// A SYN-ACK, or a SYN to a plain server, whose flow's event is not written yet.
pub(crate) enum DeferredSegment {
    /// With the acceptor's backup.
    Accept(Record, SegmentHeader, Vec<u8>),
    Plain(Tuple, SegmentHeader, IpFields),
}

impl FlowEvents {
    pub fn set_mode(&mut self, mode: FlowLogMode) {
        self.mode = mode;
        if mode != FlowLogMode::Deferred {
            (self.open_batch, self.closed_batch) = Default::default();
        }
    }

    #[cold]
    pub fn defer_segment(&mut self, now: Instant, segment: DeferredSegment) {
        if self.open_batch.len() < MAX_DEFERRAL_COUNT {
            self.open_batch.push((now, segment));
        }
    }

    pub fn close_batch(&mut self) {
        self.closed_batch.append(&mut self.open_batch);
    }

    pub fn take_closed_batch(
        &mut self,
        now: Instant,
    ) -> impl Iterator<Item = DeferredSegment> + use<> {
        (std::mem::take(&mut self.closed_batch).into_iter()).filter_map(
            move |(time, mut segment)| {
                // With the echo, a plain client would take the delay for the round trip, and wait three times
                // as long before a retransmission. An echo of 0 gives no sample.
                if let DeferredSegment::Plain(_, header, _) = &mut segment
                    && let Some(timestamps) = &mut header.timestamps
                    && now - time >= MAX_SAMPLED_DELAY
                {
                    timestamps.echo = 0;
                }
                (now - time < MAX_DEFERRAL_DURATION).then_some(segment)
            },
        )
    }

    pub fn push_refusal(
        &mut self,
        now: Instant,
        flow: FlowKey,
        underlay: Option<SocketAddr>,
        reason: &'static str,
    ) {
        if self.is_enabled() && self.refusal_budget.try_acquire(now, MAX_REFUSAL_RATE) {
            let skipped_count = std::mem::take(&mut self.skipped_refusal_count);
            self.outcomes.push(FlowOutcome::Refused {
                flow,
                underlay,
                reason,
                skipped_count,
            });
        } else {
            self.skipped_refusal_count += 1;
        }
    }

    /// Whether every kind of event is reported.
    #[inline]
    pub fn is_enabled(&self) -> bool {
        matches!(self.mode, FlowLogMode::Enabled | FlowLogMode::Deferred)
    }

    #[inline]
    pub fn push(&mut self, kind: FlowEventKind, session: &Session) {
        if self.is_enabled() || kind == FlowEventKind::Migrated {
            self.push_kept(kind, Protocol::Tcp, session);
        }
    }

    /// Reports an event even while the log is blocked, because its flow may be established and cannot be refused.
    #[inline]
    pub fn push_kept(&mut self, kind: FlowEventKind, protocol: Protocol, session: &Session) {
        if self.mode != FlowLogMode::Disabled {
            self.pending.push(FlowEvent {
                kind,
                protocol,
                session: *session,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::{InnerAddress, Timestamps};

    use super::*;

    #[test]
    fn refusals_beyond_the_rate_are_counted_in_the_next_report() {
        let address = SocketAddr::from(([192, 0, 2, 1], 80)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let flow = FlowKey {
            protocol: Protocol::Tcp,
            tuple,
        };
        let mut events = FlowEvents::default();
        events.set_mode(FlowLogMode::Enabled);
        for micros in [0; 150].into_iter().chain([10_000]) {
            events.push_refusal(Instant::from_micros(micros), flow, None, "no_route");
        }
        assert!(matches!(
            events.outcomes[100..],
            [FlowOutcome::Refused {
                skipped_count: 50,
                ..
            }]
        ));
    }

    #[test]
    fn long_deferred_syn_ack_gives_a_plain_client_no_round_trip_sample() {
        let address = InnerAddress {
            ip: [192, 0, 2, 1].into(),
            port: 80,
        };
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let header = SegmentHeader {
            flags: TcpFlags::SYN | TcpFlags::ACK,
            timestamps: Some(Timestamps { value: 5, echo: 7 }),
            ..SegmentHeader::default()
        };
        for (delay_millis, echo) in [(10, 7), (2500, 0)] {
            let mut events = FlowEvents::default();
            events.defer_segment(
                Instant::ZERO,
                DeferredSegment::Plain(tuple, header.clone(), IpFields::default()),
            );
            events.close_batch();
            let now = Instant::ZERO + Duration::from_millis(delay_millis);
            let Some(DeferredSegment::Plain(_, sent, _)) = events.take_closed_batch(now).next()
            else {
                panic!("the SYN-ACK is lost");
            };
            assert_eq!(sent.timestamps, Some(Timestamps { value: 5, echo }));
        }
    }
}
