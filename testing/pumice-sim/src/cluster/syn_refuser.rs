//! A model of the XDP program's refusals of the SYNs that a worker would shed.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use pumice_gateway::SynRefuser;
use pumice_wire::{DatagramFlags, Frame, Instant, Nonce, Packet, RefuseReason, Tuple};

use crate::Datagram;

/// Its clones share one state, as a worker and the program do.
#[derive(Clone, Default)]
pub(super) struct RefuserModel(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    credit: u32,
    credit_end: Instant,
    reports: VecDeque<(SocketAddr, Tuple)>,
    refused_count: usize,
}

impl RefuserModel {
    /// Returns the answer to `datagram`, if it is an outside agent's SYN that exceeds the credit.
    pub fn try_refuse(&self, now: Instant, datagram: &Datagram) -> Option<Frame<'static>> {
        let mut state = self.0.lock().unwrap();
        if now >= state.credit_end || datagram.has_flags(DatagramFlags::PRIORITY) {
            return None;
        }
        let [Frame::Open { packet, .. }] = Vec::from_iter(datagram.iter_frames())[..] else {
            return None;
        };
        if state.credit > 0 {
            state.credit -= 1;
            return None;
        }
        let packet = Packet::parse(packet).ok()?;
        let nonce = Nonce(packet.get_session_option().ok()?.session_id.0);
        state.reports.push_back((datagram.source, packet.tuple));
        state.refused_count += 1;
        let reason = RefuseReason::Overloaded;
        Some(Frame::Refuse { nonce, reason })
    }

    pub fn get_refused_count(&self) -> usize {
        self.0.lock().unwrap().refused_count
    }
}

impl SynRefuser for RefuserModel {
    fn set_limit(&mut self, count: u32, end: Instant) {
        let mut state = self.0.lock().unwrap();
        (state.credit, state.credit_end) = (count, end);
    }

    fn take_refusal(&mut self) -> Option<(SocketAddr, Tuple)> {
        self.0.lock().unwrap().reports.pop_front()
    }
}
