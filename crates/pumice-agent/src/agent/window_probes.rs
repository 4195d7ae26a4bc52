//! Probes the plain peers that have closed their windows, after a failover.
//!
//! A TCP never repeats a window update. If a gateway loses one, the flow would wait for the transport's next
//! window probe, whose interval grows to two minutes.

use pumice_wire::Instant;

use super::Agent;
use crate::flow::Phase;

impl Agent {
    /// `has_sent_heartbeats` says that the number of answering gateways may have changed.
    pub(super) fn probe_zero_windows(&mut self, now: Instant, has_sent_heartbeats: bool) {
        let scan = &mut self.plain.failover_scan;
        if !has_sent_heartbeats && scan.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if let Some(registration) = &self.cluster.registration {
            scan.record_answering_count(now, registration.count_answering_gateways().into());
        }
        let indexes = self.plain.poll_zero_windows(now, |index| {
            let flow = &self.flows[index];
            matches!(flow.phase, Phase::Established) && !flow.sequences.is_waiting()
        });
        // The resend timer repeats a probe whose answer routers still send to the failed gateway.
        for index in indexes {
            self.probe_path(now, self.flows[index].get_id(index));
        }
    }
}
