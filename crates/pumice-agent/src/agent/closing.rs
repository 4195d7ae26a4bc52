//! Confirms the last ACK of a device that may be behind a NAT.
//!
//! In TCP, the peer recovers from a lost last ACK by repeating its FIN. If the ACK was lost with the
//! device's gateway or mapping, no FIN passes the NAT any more. So the device repeats the ACK, through
//! any gateway, until the holder confirms or denies it. A device without a NAT loses the FIN only if it
//! moves, and reports its latest closes then.

use pumice_wire::{Frame, Instant, SegmentHeader, TcpFlags};

use super::Agent;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::former_sessions::UnconfirmedClose;

impl Agent {
    /// Handles the flow at `index`, whose FINs have just both been acknowledged.
    pub(super) fn handle_close(&mut self, now: Instant, index: u32) {
        if !self.flows[index].sequences.is_last_ack_sender() {
            self.confirm_close(now, index);
        } else if self.may_have_nat(index) {
            self.flows[index].expect_close_confirmation(now);
        } else if let flow = &self.flows[index]
            && flow.host_index == LOCAL_HOST
            && flow.return_path.get_nonce().is_some()
        {
            self.former_sessions.insert_close(UnconfirmedClose {
                time: now,
                session_id: flow.session_id,
                peer_id: flow.peer_id,
                tuple: flow.tuple,
            });
        }
    }

    /// Tells `target` of the closes whose peers may still repeat their FINs to this device's old address.
    pub(super) fn report_unconfirmed_closes(&mut self, now: Instant, target: Target) {
        for close in &self.former_sessions.unconfirmed_closes {
            if now - close.time < self.config.user_timeout
                && !self.is_tag_in_use(&close.tuple)
                && let Some(nonce_tag) = self.compute_nonce_tag(close.tuple)
            {
                let frame = Frame::TaggedDeny {
                    session_id: close.session_id,
                    peer_id: close.peer_id,
                    nonce_tag,
                    is_closed: true,
                };
                self.cluster.link.push_frame(target, &frame);
            }
        }
    }

    /// Handles a segment of the flow at `index`, which had closed before.
    #[cold]
    pub(super) fn handle_late_segment(&mut self, now: Instant, index: u32, header: &SegmentHeader) {
        // TCP itself answers a repeated FIN.
        if !header.flags.intersects(TcpFlags::FIN | TcpFlags::RST) {
            self.confirm_close(now, index);
        }
    }

    /// Tells the peer of the flow at `index` that this end has closed, if it awaits that.
    fn confirm_close(&mut self, now: Instant, index: u32) {
        let flow = &self.flows[index];
        if flow.return_path.get_peer_gateway().is_some() && !self.cluster.is_silenced() {
            let header = flow.sequences.build_close_confirmation();
            self.send_packet(now, index, &header, [&[], &[]]);
        }
    }
}
