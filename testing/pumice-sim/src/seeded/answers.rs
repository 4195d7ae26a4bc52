//! Records the received segments that restart an endpoint's `user_timeout`, from their headers alone.

use hashbrown::HashMap;
use pumice_check::{AnswerRecord, Micros, Side};
use pumice_wire::{SegmentHeader, SessionId, TcpFlags};

use crate::Datagram;

pub struct AnswerMonitor {
    side: Side,
    /// For each session, the last header that had its highest acknowledgment.
    headers: HashMap<SessionId, SegmentHeader>,
    pub records: Vec<AnswerRecord>,
}

impl AnswerMonitor {
    /// The monitor of an endpoint that is the `side` of all its flows.
    pub fn new(side: Side) -> Self {
        Self {
            side,
            headers: HashMap::new(),
            records: Vec::new(),
        }
    }

    pub fn record_received(&mut self, time: Micros, datagram: &Datagram) {
        for packet in datagram.iter_packets() {
            if let (Ok(header), Ok(option)) = (packet.parse_header(), packet.get_session_option()) {
                self.record_header(time, option.session_id, header);
            }
        }
    }

    fn record_header(&mut self, at: Micros, session_id: SessionId, header: SegmentHeader) {
        if header.flags & (TcpFlags::ACK | TcpFlags::RST) != TcpFlags::ACK {
            return;
        }
        let last = self.headers.entry(session_id).or_insert(header.clone());
        if header.acknowledgment.is_before(last.acknowledgment) {
            return;
        }
        if header.acknowledgment != last.acknowledgment || last.window == 0 && header.window > 0 {
            let (session, side) = (session_id.0, self.side);
            self.records.push(AnswerRecord { session, side, at });
        }
        *last = header;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_acknowledgment_or_an_opened_window_is_an_answer() {
        let mut monitor = AnswerMonitor::new(Side::Opener);
        let (ack, reset) = (TcpFlags::ACK, TcpFlags::ACK | TcpFlags::RST);
        let segments = [
            (1, 9, ack),
            (1, 8, ack),
            (2, 0, ack),
            (1, 9, ack),
            (3, 9, reset),
            (2, 9, ack),
            (2, 9, ack),
        ];
        for (at, (acknowledged_count, window, flags)) in (0..).zip(segments) {
            let default = SegmentHeader::default();
            let acknowledgment = default.acknowledgment + acknowledged_count;
            let header = SegmentHeader {
                acknowledgment,
                window,
                flags,
                ..default
            };
            monitor.record_header(at, SessionId(7), header);
        }
        assert_eq!(
            Vec::from_iter(monitor.records.iter().map(|record| record.at)),
            [2, 5]
        );
    }
}
