//! The translation between what the transport sees of a plain flow and what its peer sees.

use std::ops::Range;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    AddressCounter, Backup, BackupContents, IpFields, KeyId, MAX_BACKUP_LENGTH, SegmentHeader,
    SequenceNumber, SessionId, TcpFlags, Threshold, Timestamps, Tuple, wire_struct,
};

use super::cookies::COOKIE_WINDOW_SCALE;
use super::duplicate_acks::DuplicateAcks;
use super::first_bytes::FirstBytes;
use super::port_pools::FinalNumbers;
use super::sequence_window::SequenceWindow;
use crate::failover::ReturnRoute;

/// The version in the envelope of a [`PlainRecord`]. No gateway seals a backup with it.
const RECORD_VERSION: u8 = 0x81;

wire_struct! {
    /// The differences between the transport's SYN or SYN-ACK and the peer's copy of it: a cookie, or a SYN
    /// that continues the numbers of an earlier connection.
    #[derive(Clone, Copy, Debug, Default)]
    pub(crate) struct Splice {
        sequence_offset: u32,
        timestamp_offset: u32,
        /// The transport's window scale, if the peer was told another.
        window_scale: Option<u8>,
        /// The peer's window scale if the transport has declined scaling, and otherwise 0.
        peer_window_scale: u8,
    }
}

wire_struct! {
    /// What another process needs to continue a plain flow. It is stored as the flow's backup.
    #[derive(Clone, Copy, Debug)]
    pub(crate) struct PlainRecord {
        /// From the service or public address to the peer.
        pub outer_tuple: Tuple,
        /// Absent for an outbound flow.
        pub threshold: Option<Threshold>,
        pub splice: Option<Splice>,
    }
}

impl PlainRecord {
    pub fn write_backup<'a>(
        &self,
        session_id: SessionId,
        buffer: &'a mut [u8; MAX_BACKUP_LENGTH],
    ) -> Backup<'a> {
        let contents = BackupContents {
            version: RECORD_VERSION,
            key_id: KeyId(0),
            session_id,
            address_counter: AddressCounter::INITIAL,
            sealed_record: &encode(self),
        };
        contents.write(buffer)
    }

    pub fn from_backup(backup: Backup<'_>) -> Option<Self> {
        let contents = backup
            .parse()
            .ok()
            .filter(|contents| contents.version == RECORD_VERSION)?;
        Self::read(&mut &*contents.sealed_record)
            .ok()
            .filter(|record| record.outer_tuple.has_one_family())
    }
}

/// An acceptor's handshake until the final ACK.
#[derive(Debug)]
pub(crate) struct Handshake {
    pub syn: SegmentHeader,
    /// As the peer gets it. A plain client never repeats its final ACK unprompted, so this is resent.
    pub syn_ack: Option<SegmentHeader>,
    pub resend_count: u32,
    /// Present from a valid cookie until the transport's SYN-ACK: the packets that came meanwhile.
    pub early_packets: Option<Vec<Box<[u8]>>>,
}

impl Handshake {
    /// Whether the client has not completed it in 31 s, after which Linux resends no SYN-ACK. It is
    /// kept for a client that an outage has cut off, but is most likely forged.
    pub fn is_overdue(&self) -> bool {
        self.resend_count >= 5
    }
}

#[derive(Debug)]
pub(crate) struct PlainFlow {
    pub record: PlainRecord,
    pub window: SequenceWindow,
    pub handshake: Option<Box<Handshake>>,
    /// The sequence number of an opener's final ACK, until the server shows that it has the connection.
    /// A server that uses SYN cookies has no state before that ACK, and resets any later segment.
    pub final_ack_sequence: Option<SequenceNumber>,
    pub first_bytes: FirstBytes,
    /// Lowered by the ICMP errors that quote this flow, each of which causes one resend.
    pub path_mtu: u16,
    pub return_route: ReturnRoute,
    pub is_peer_window_zero: bool,
    pub duplicate_acks: DuplicateAcks,
    /// The transport's DSCP, and the identification of the latest packet.
    pub ip_fields: IpFields,
    last_window: u16,
    last_timestamps: Option<Timestamps>,
    /// The sequence number and timestamp of a SYN that continues an earlier connection, until its answer.
    pub syn_numbers: Option<Box<FinalNumbers>>,
    /// Whether they come from the server's ACK. Anyone can forge that, so a flow takes only one.
    pub has_learned_numbers: bool,
    /// Whether an outbound flow has ended, so that another may take its public port.
    pub is_port_released: bool,
}

impl PlainFlow {
    pub fn new(record: PlainRecord) -> Self {
        Self {
            record,
            window: SequenceWindow::default(),
            handshake: None,
            final_ack_sequence: None,
            first_bytes: FirstBytes::default(),
            path_mtu: u16::MAX,
            return_route: ReturnRoute::UNKNOWN,
            is_peer_window_zero: false,
            duplicate_acks: DuplicateAcks::default(),
            ip_fields: IpFields::default(),
            last_window: 0,
            last_timestamps: None,
            syn_numbers: None,
            has_learned_numbers: false,
            is_port_released: false,
        }
    }

    /// The IP fields of the next packet to the peer.
    #[inline]
    pub fn take_ip_fields(&mut self) -> IpFields {
        self.ip_fields.identification = self.ip_fields.identification.wrapping_add(1);
        self.ip_fields
    }

    /// Joins the transport's connection, which sent `local_syn_ack`, to the one that the peer has.
    pub fn splice_handshakes(
        &mut self,
        cookie_syn_ack: &SegmentHeader,
        local_syn_ack: &SegmentHeader,
    ) {
        let get_timestamp = |header: &SegmentHeader| header.timestamps.unwrap_or_default().value;
        let peer_scale = self
            .handshake
            .as_ref()
            .and_then(|handshake| handshake.syn.window_scale);
        self.record.splice = Some(Splice {
            peer_window_scale: peer_scale
                .filter(|_| local_syn_ack.window_scale.is_none())
                .unwrap_or(0),
            sequence_offset: cookie_syn_ack.sequence - local_syn_ack.sequence,
            timestamp_offset: get_timestamp(cookie_syn_ack)
                .wrapping_sub(get_timestamp(local_syn_ack)),
            window_scale: cookie_syn_ack
                .window_scale
                .and(Some(local_syn_ack.window_scale.unwrap_or(0))),
        });
        self.record_sent(cookie_syn_ack, 0);
    }

    /// The numbers that a later connection on the tuple must exceed.
    pub fn get_final_numbers(&self) -> Option<FinalNumbers> {
        self.window.is_known.then(|| FinalNumbers {
            send_next: self.window.get_send_limit(),
            timestamp: self.last_timestamps.map(|last| last.value),
        })
    }

    /// Makes the next SYN the first of a connection that continues above `numbers`, by a secret `gap`.
    pub fn continue_after(&mut self, numbers: FinalNumbers, gap: u32) {
        self.window = SequenceWindow::default();
        self.syn_numbers = Some(Box::new(FinalNumbers {
            send_next: numbers.send_next + 1 + gap,
            timestamp: numbers.timestamp.map(|value| value.wrapping_add(1)),
        }));
    }

    /// Takes the transport's `syn`, before it is translated.
    pub fn splice_syn(&mut self, syn: &SegmentHeader) {
        if let Some(numbers) = &self.syn_numbers {
            let timestamps = numbers.timestamp.zip(syn.timestamps);
            self.record.splice = Some(Splice {
                sequence_offset: numbers.send_next - syn.sequence,
                timestamp_offset: timestamps
                    .map_or(0, |(value, own)| value.wrapping_sub(own.value)),
                ..Splice::default()
            });
        }
    }

    /// What the peer's numbering adds to the transport's sequence numbers.
    #[inline]
    pub fn get_sequence_offset(&self) -> u32 {
        (self.record.splice).map_or(0, |splice| splice.sequence_offset)
    }

    /// Restores the shift count of this end's windows from `local_scale`, the transport's.
    pub fn restore_window_scale(&mut self, local_scale: u8) {
        let cookie_scale = (self.record.splice).and_then(|splice| splice.window_scale);
        self.window.window_scale = cookie_scale.map_or(local_scale, |_| COOKIE_WINDOW_SCALE);
    }

    /// Restores the sequence window from numbers of the transport.
    pub fn restore_window(
        &mut self,
        in_flight: Range<SequenceNumber>,
        receive_next: SequenceNumber,
    ) {
        let offset = self.get_sequence_offset();
        (self.window).restore(
            in_flight.start + offset..in_flight.end + offset,
            receive_next,
        );
    }

    /// The header that the peer gets for one of this end's, which is recorded as sent.
    #[inline]
    pub fn translate_sent(
        &mut self,
        header: &SegmentHeader,
        payload_length: usize,
    ) -> SegmentHeader {
        let mut header = header.clone();
        if let Some(splice) = self.record.splice {
            header.sequence += splice.sequence_offset;
            if let Some(timestamps) = &mut header.timestamps {
                timestamps.value = timestamps.value.wrapping_add(splice.timestamp_offset);
            }
            if let Some(scale) = splice.window_scale {
                let window =
                    u32::from(header.window).unbounded_shl(scale.into()) >> COOKIE_WINDOW_SCALE;
                header.window = window.try_into().unwrap_or(u16::MAX);
            }
        }
        // A peer may drop the agent's own probes unless they have timestamps too (RFC 7323, 3.2).
        if header.timestamps.is_none() {
            // A new ACK with an old echo would give a false round-trip time. Linux takes none from 0.
            let is_new_ack = (header.acknowledgment).is_after(self.window.last_acknowledgment);
            header.timestamps = self.last_timestamps.map(|last| Timestamps {
                echo: if is_new_ack { 0 } else { last.echo },
                ..last
            });
        }
        self.record_sent(&header, payload_length);
        header
    }

    #[inline]
    fn record_sent(&mut self, header: &SegmentHeader, payload_length: usize) {
        self.window.handle_sent(header, payload_length);
        self.last_window = header
            .window
            .unbounded_shr(header.window_scale.unwrap_or(0).into());
        // A SYN only offers timestamps.
        self.last_timestamps = header
            .timestamps
            .filter(|_| header.flags.contains(TcpFlags::ACK));
    }

    /// Converts a header of the peer for the transport.
    #[inline]
    pub fn translate_received(&self, header: &SegmentHeader) -> SegmentHeader {
        let mut header = header.clone();
        let Some(splice) = self.record.splice else {
            return header;
        };
        header.acknowledgment = header.acknowledgment - splice.sequence_offset;
        let window = u32::from(header.window).unbounded_shl(splice.peer_window_scale.into());
        header.window = window.try_into().unwrap_or(u16::MAX);
        for block in &mut header.sack_blocks {
            (block.start, block.end) = (
                block.start - splice.sequence_offset,
                block.end - splice.sequence_offset,
            );
        }
        if let Some(timestamps) = &mut header.timestamps {
            timestamps.echo = timestamps.echo.wrapping_sub(splice.timestamp_offset);
        }
        header
    }

    /// Records a [`Match::Current`](super::Match::Current) segment with an acknowledgment.
    #[inline]
    pub fn handle_received(&mut self, header: &SegmentHeader, payload_length: usize) {
        self.final_ack_sequence = None;
        self.window.handle_received(header, payload_length);
        self.is_peer_window_zero = header.window == 0;
    }

    /// The final ACK of an opener's handshake, while the server may lack it.
    pub fn build_final_ack(&self) -> Option<SegmentHeader> {
        Some(SegmentHeader {
            sequence: self.final_ack_sequence?,
            ..self.build_challenge_ack()?
        })
    }

    /// The ACK that a peer without this connection answers with an exact RST (RFC 5961, 3.2).
    pub fn build_challenge_ack(&self) -> Option<SegmentHeader> {
        self.window.is_known.then(|| SegmentHeader {
            sequence: self.window.send_next,
            acknowledgment: self.window.last_acknowledgment,
            flags: TcpFlags::ACK,
            window: self.last_window,
            timestamps: self.last_timestamps,
            ..SegmentHeader::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repeated_ack_gets_the_echo_of_an_earlier_segment() {
        let address = std::net::SocketAddr::from(([192, 0, 2, 1], 80)).into();
        let mut flow = PlainFlow::new(PlainRecord {
            outer_tuple: Tuple {
                source: address,
                destination: address,
            },
            threshold: None,
            splice: None,
        });
        let build_option = |echo| Some(Timestamps { value: 5, echo });
        let mut send_ack = |acknowledgment, timestamps| {
            let header = SegmentHeader {
                acknowledgment: SequenceNumber(acknowledgment),
                flags: TcpFlags::ACK,
                timestamps,
                ..SegmentHeader::default()
            };
            flow.translate_sent(&header, 0).timestamps
        };
        assert_eq!(send_ack(100, build_option(7)), build_option(7));
        assert_eq!(send_ack(100, None), build_option(7));
        assert_eq!(send_ack(200, None), build_option(0));
    }
}
