//! Finds the live flow among the slots that share a tuple.
//!
//! A slot outlives its flow if clearing it fails, and earlier releases left one behind whenever a plain
//! client reused its port. A slot's index is no age, and the socket dump has only byte counts. So the
//! socket is made to send a segment, whose numbers show the handshake that it began with.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use pumice_io::tun::{SocketDiagnostics, SocketInfo, SocketState, TunQueue};
use pumice_wire::{Packet, SegmentHeader, SequenceNumber, TcpFlags, Tuple};

use crate::coalescer::Coalescer;
use crate::records::{FlowRecord, FlowTrailer, build_old_ack};

/// The attempts span more than the 500 ms in which a socket answers one segment outside its window.
const ATTEMPT_COUNT: usize = 5;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
/// The longest time for which the packets of other sockets prolong the reading of one queue.
const MAX_READ_DURATION: Duration = Duration::from_millis(5);
const MAX_PACKET_LENGTH: usize = 1 << 17;

/// The contents of a flow's slot.
#[derive(Debug)]
pub(super) struct SavedSlot {
    pub slot: u32,
    pub record: FlowRecord,
    pub backup: Box<[u8]>,
    pub trailer: FlowTrailer,
}

/// What is known about the socket on a tuple.
struct Evidence {
    state: SocketState,
    /// Absent behind the host's NAT.
    socket: Option<SocketInfo>,
    /// A segment of the socket, in the kernel's numbering.
    segment: Option<SegmentHeader>,
}

impl SavedSlot {
    /// Segments that the socket answers if it is this slot's.
    fn build_requests(&self, evidence: &Evidence) -> Vec<SegmentHeader> {
        let handshake = &self.record.handshake;
        match evidence.socket.map(|socket| socket.byte_counts) {
            Some(Some(byte_counts)) => {
                let (send_unacknowledged, receive_next) = handshake.get_sequences(byte_counts);
                vec![build_old_ack(send_unacknowledged, receive_next)]
            }
            None if evidence.state == SocketState::Open => {
                vec![handshake.build_challenge_request()]
            }
            _ => handshake.build_old_acks().into(),
        }
    }

    /// How far `segment` of `socket` is from this slot's handshake. Of the slots of one tuple, the
    /// socket's own has the lowest value. Byte counts decide exactly. Without them, the latest handshake
    /// is the socket's, and the kernel's timestamps and initial sequence numbers both follow a clock.
    fn compute_distance(
        &self,
        socket: Option<SocketInfo>,
        segment: &SegmentHeader,
    ) -> (bool, u32, u64) {
        let (handshake, trailer) = (&self.record.handshake, &self.trailer);
        let is_mismatch = (socket.and_then(|socket| socket.byte_counts))
            .is_some_and(|counts| handshake.get_sequences(counts).1 != segment.acknowledgment);
        let own_timestamp = match handshake.is_opener {
            _ if trailer.added_timestamps.is_some() => None,
            true => trailer.syn_timestamp,
            false => trailer.syn_ack_timestamp,
        };
        let age = match (own_timestamp, segment.timestamps) {
            (Some(start), Some(current)) => current.value.wrapping_sub(start),
            (None, None) => 0,
            _ => u32::MAX,
        };
        let own_start = SequenceNumber(handshake.get_own_syn().sequence);
        let sent_count = segment.sequence + handshake.sequence_offset - own_start;
        let received_count = segment.acknowledgment - handshake.get_peer_syn().get_end();
        (
            is_mismatch,
            age,
            u64::from(sent_count) + u64::from(received_count),
        )
    }
}

/// Sorts `slots` so that each live flow precedes the slots with which it shares a tuple. `sockets` is
/// the socket dump. The packets that other sockets send meanwhile are dropped.
pub(super) fn resolve_conflicts(
    mut slots: Vec<SavedSlot>,
    sockets: &[SocketInfo],
    diagnostics: &mut SocketDiagnostics,
    queues: &[TunQueue],
) -> io::Result<Vec<SavedSlot>> {
    if slots.is_empty() {
        return Ok(slots);
    }
    let sockets: HashMap<_, _> = sockets
        .iter()
        .map(|socket| (socket.tuple, *socket))
        .collect();
    let mut evidence = HashMap::new();
    for saved in &slots {
        let tuple = saved.record.tuple;
        let evidence = evidence.entry(tuple).or_insert_with(|| Evidence {
            state: diagnostics.find_translated_connection(&tuple),
            socket: None,
            segment: None,
        });
        // A socket with the tuple of a translated flow belongs to another connection.
        if evidence.state == SocketState::Absent
            && !saved.trailer.is_translated
            && let Some(&socket) = sockets.get(&tuple)
        {
            (evidence.state, evidence.socket) = (SocketState::Open, Some(socket));
        }
    }
    collect_segments(&slots, &mut evidence, queues)?;
    slots.sort_by_cached_key(|saved| {
        let Evidence {
            state,
            socket,
            segment,
        } = &evidence[&saved.record.tuple];
        let distance = (segment.as_ref()).map(|segment| saved.compute_distance(*socket, segment));
        // A flow without a socket can be live only if its handshake is incomplete.
        (
            distance.is_none(),
            distance,
            *state == SocketState::Absent,
            saved.record.is_confirmed,
        )
    });
    Ok(slots)
}

/// Gets a segment from each socket of `evidence`, or gives up after [`ATTEMPT_COUNT`] attempts.
fn collect_segments(
    slots: &[SavedSlot],
    evidence: &mut HashMap<Tuple, Evidence>,
    queues: &[TunQueue],
) -> io::Result<()> {
    let is_pending =
        |evidence: &Evidence| evidence.state != SocketState::Absent && evidence.segment.is_none();
    let (mut output, mut buffer) = (Coalescer::default(), vec![0; MAX_PACKET_LENGTH]);
    for attempt in 0..ATTEMPT_COUNT {
        if !evidence.values().any(is_pending) {
            break;
        }
        if attempt > 0 {
            std::thread::sleep(ATTEMPT_INTERVAL);
        }
        for saved in slots {
            let tuple = saved.record.tuple;
            if is_pending(&evidence[&tuple]) {
                for mut header in saved.build_requests(&evidence[&tuple]) {
                    header.acknowledgment =
                        header.acknowledgment - saved.record.handshake.sequence_offset;
                    output.push_segment(0, tuple.reverse(), &header, &[]);
                }
                // The kernel answers during the write. A failure costs one attempt.
                output.flush(|_, packet| drop(queues[0].write_packet(packet)));
                for queue in queues {
                    read_segments(queue, &mut buffer, evidence)?;
                }
            }
        }
    }
    Ok(())
}

fn read_segments(
    queue: &TunQueue,
    buffer: &mut [u8],
    evidence: &mut HashMap<Tuple, Evidence>,
) -> io::Result<()> {
    let deadline = Instant::now() + MAX_READ_DURATION;
    while let Some(bytes) = queue.read_packet(buffer)? {
        if let Ok(packet) = Packet::parse(bytes)
            && let Ok(header) = packet.parse_header()
            && header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK
            && let Some(evidence) = evidence.get_mut(&packet.tuple)
        {
            evidence.segment.get_or_insert(header);
        }
        if Instant::now() > deadline {
            break;
        }
    }
    Ok(())
}
