//! An election without a link or privileges, for the fuzz target.

use std::time::Duration;

use pumice_gateway::ClusterKeys;
use pumice_wire::Instant;

use super::election::{Election, ElectionSettings};
use super::heartbeat::{GatewayId, HeartbeatKeys};
use super::neighbor::{FrameBuilder, Message, parse_arp_message, parse_discovery_message};
use crate::failover::rank::Rank;

const FRAME_INTERVAL: Duration = Duration::from_millis(20);

/// Passes each of `frames` to an election as a heartbeat, an ARP message and an IPv6 packet, and returns the replies.
pub fn run_election_without_link(keys: &ClusterKeys, frames: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let prefixes = ["192.0.2.0/30", "2001:db8::/126"].map(str::parse);
    let settings = ElectionSettings {
        timeout: FRAME_INTERVAL * 3,
        prefixes: prefixes.into_iter().flatten().collect(),
        has_router: false,
    };
    let (keys, mut now, mut replies) = (HeartbeatKeys::derive(keys), Instant::ZERO, Vec::new());
    let mut election = Election::new(GatewayId([1; 4]), settings, now);
    // The empty frames let the peers time out.
    for frame in frames.iter().map(Vec::as_slice).chain([&[][..]; 10]) {
        now += FRAME_INTERVAL;
        if let Some(heartbeat) = keys.decode_frame(frame) {
            election.handle_heartbeat(now, heartbeat);
        }
        match parse_arp_message(frame).or_else(|| parse_discovery_message(frame)) {
            Some(Message::Request(request)) => {
                replies.push(FrameBuilder([2; 6]).build_reply(request, [4; 6]).payload);
            }
            Some(Message::Reply(router)) => election.handle_router_reply(now, router),
            None => {}
        }
        if let Some(heartbeat) = election.poll_output(now, Rank::Ready).heartbeat {
            keys.encode_frame(&heartbeat);
        }
        election.poll_announcements().for_each(drop);
        election.get_wait_time();
    }
    replies
}
