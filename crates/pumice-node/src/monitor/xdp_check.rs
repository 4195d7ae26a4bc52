//! Reports an XDP program that cannot run, or that leaves all forwarding to the workers.

use super::Status;
use crate::reports::{Problem, ProblemKind};
use crate::runtime::{Node, RequestError};

const WINDOW_S: f64 = 5.0;
/// Fewer forwarded packets in a window are no evidence.
const MIN_PACKET_COUNT: u64 = 500;
/// The program is unused if it forwards less than one in this many packets. A reason to pass them
/// counts from the same share on, since a datagram may be a bundle of packets.
const SHARE_DIVISOR: u64 = 100;

const PASS_REASONS: [(&str, &str); 5] = [
    (
        "xdp.passed_no_next_hop",
        "the routes to their receivers do not lead through a resolved neighbour on `xdp.interfaces`, or have a lower MTU",
    ),
    (
        "xdp.passed_not_one_packet",
        "endpoints send bundles; see `xdp.request_unbundled`",
    ),
    (
        "xdp.passed_flow_miss",
        "its tables lack their flows; see `xdp.ipv4_capacity` and `xdp.ipv6_capacity`",
    ),
    (
        "xdp.passed_no_lease",
        "its directory lacks their endpoints; see `xdp.endpoint_capacity`",
    ),
    ("xdp.passed_control_flag", "they open or close flows"),
];
const UNSEEN_REASON: &str = "they do not arrive on `xdp.interfaces` as untagged frames of one buffer, for the interface's own MAC address";

#[derive(Default)]
pub(super) struct XdpCheck {
    window_start: Option<Status>,
    /// The result of the last window.
    disuse: Option<String>,
    is_logged: bool,
}

impl XdpCheck {
    pub(super) async fn find_problem(
        &mut self,
        node: &Node,
        status: &Status,
    ) -> Result<Option<Problem>, RequestError> {
        if !status.counters.contains_key("xdp.forwarded") {
            return Ok(None);
        }
        let old = self.window_start.get_or_insert_with(|| status.clone());
        if status.get_interval_s(old) >= WINDOW_S {
            let packet_count = (status.packets_forwarded).saturating_sub(old.packets_forwarded);
            self.disuse = explain_disuse(packet_count, |name| status.get_increase(old, name));
            *old = status.clone();
        }
        let failure = (node.control).call(|control| control.read_xdp_samples().failure);
        let cause = failure.await?.or_else(|| self.disuse.clone());
        if let Some(cause) = cause.as_ref().filter(|_| !self.is_logged) {
            tracing::warn!(cause, "workers forward instead of the XDP program");
        }
        self.is_logged = cause.is_some();
        Ok(cause.map(|cause| Problem::new(ProblemKind::XdpUnused, status.data_address, cause)))
    }
}

/// Why the program has forwarded almost none of the gateway's `packet_count` packets, if that is so.
fn explain_disuse(packet_count: u64, get_increase: impl Fn(&str) -> u64) -> Option<String> {
    let min_count = packet_count / SHARE_DIVISOR;
    if packet_count < MIN_PACKET_COUNT || get_increase("xdp.forwarded") >= min_count {
        return None;
    }
    let (name, reason) = (PASS_REASONS.into_iter()).max_by_key(|(name, _)| get_increase(name))?;
    let reason = match get_increase(name) >= min_count {
        true => reason,
        false => UNSEEN_REASON,
    };
    Some(format!(
        "the program has forwarded under 1% of {packet_count} recent packets, because {reason}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disuse_names_the_most_frequent_reason() {
        for (packet_count, [forwarded, no_next_hop, bundles], expected) in [
            (499, [0, 499, 0], None),
            (1000, [10, 990, 0], None),
            (1000, [9, 900, 91], Some("resolved neighbour")),
            (1000, [0, 5, 50], Some("bundles")),
            (1000, [0, 0, 5], Some("do not arrive")),
        ] {
            let cause = explain_disuse(packet_count, |name| match name {
                "xdp.forwarded" => forwarded,
                "xdp.passed_no_next_hop" => no_next_hop,
                "xdp.passed_not_one_packet" => bundles,
                _ => 0,
            });
            assert_eq!(cause.is_some(), expected.is_some(), "{cause:?}");
            assert!((cause.iter().zip(expected)).all(|(cause, text)| cause.contains(text)));
        }
    }
}
