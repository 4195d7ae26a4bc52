//! Confirms the last ACK of a device that may be behind a NAT.
//!
//! In TCP, the peer recovers from a lost last ACK by repeating its FIN. If the ACK was lost with the
//! device's gateway or mapping, no FIN passes the NAT any more. So the device repeats the ACK, through
//! any gateway, until the holder confirms or denies it.

use pumice_wire::{Instant, SegmentHeader, TcpFlags};

use super::Agent;

impl Agent {
    /// Handles the flow at `index`, whose FINs have just both been acknowledged.
    pub(super) fn handle_close(&mut self, now: Instant, index: u32) {
        if !self.flows[index].sequences.is_last_ack_sender() {
            self.confirm_close(now, index);
        } else if self.may_have_nat(index) {
            self.flows[index].expect_close_confirmation(now);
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
        if flow.return_path.get_peer_gateway().is_some() && !self.is_silenced() {
            let header = flow.sequences.build_close_confirmation();
            self.send_packet(now, index, &header, [&[], &[]]);
        }
    }
}
