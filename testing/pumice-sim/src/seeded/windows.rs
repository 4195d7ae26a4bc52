//! Records when the receive windows that an endpoint sends and receives close and reopen.

use std::collections::BTreeMap;

use pumice_check::{Micros, NEVER, Side, WindowRecord};
use pumice_wire::{SessionId, TcpFlags};

use crate::Datagram;

pub struct WindowMonitor {
    side: Side,
    /// When each closed window closed, by session and reader.
    closed_windows: BTreeMap<(u64, Side), Micros>,
    records: Vec<WindowRecord>,
    /// The segments received with a window of 0.
    pub zero_window_count: u64,
}

impl WindowMonitor {
    /// The monitor of an endpoint that is the `side` of all its flows.
    pub fn new(side: Side) -> Self {
        Self {
            side,
            closed_windows: BTreeMap::new(),
            records: Vec::new(),
            zero_window_count: 0,
        }
    }

    pub fn record_sent(&mut self, time: Micros, datagram: &Datagram) {
        self.record_windows(time, datagram, self.side);
    }

    /// Returns the sessions for which `datagram` has a window of 0.
    pub fn record_received(&mut self, time: Micros, datagram: &Datagram) -> Vec<SessionId> {
        let sessions = self.record_windows(time, datagram, self.side.opposite());
        self.zero_window_count += sessions.len() as u64;
        sessions
    }

    /// Removes and returns the records, with one for each window that is still closed.
    pub fn take_records(&mut self) -> Vec<WindowRecord> {
        while let Some((&key, _)) = self.closed_windows.first_key_value() {
            self.record_open_window(key, NEVER);
        }
        std::mem::take(&mut self.records)
    }

    fn record_windows(
        &mut self,
        time: Micros,
        datagram: &Datagram,
        reader: Side,
    ) -> Vec<SessionId> {
        let mut closed_sessions = Vec::new();
        for packet in datagram.iter_packets() {
            let (Ok(header), Ok(option)) = (packet.parse_header(), packet.get_session_option())
            else {
                continue;
            };
            let key = (option.session_id.0, reader);
            if header.window == 0 && !header.flags.contains(TcpFlags::RST) {
                self.closed_windows.entry(key).or_insert(time);
                closed_sessions.push(option.session_id);
            } else {
                self.record_open_window(key, time);
            }
        }
        closed_sessions
    }

    fn record_open_window(&mut self, key @ (session, reader): (u64, Side), opened_at: Micros) {
        if let Some(closed_at) = self.closed_windows.remove(&key) {
            let is_sent = reader == self.side;
            self.records.push(WindowRecord {
                session,
                reader,
                is_sent,
                closed_at,
                opened_at,
            });
        }
    }
}
