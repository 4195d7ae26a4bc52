//! The frame that each gateway broadcasts on a link with floating addresses.
//!
//! It takes the path of the ARP frames that it governs, and no firewall for IP sees it.

use std::net::SocketAddr;

use ipnet::IpNet;
use pumice_gateway::{ClusterKeys, Secret};
use serde::{Deserialize, Serialize};

use crate::failover::rank::Rank;

/// The first of IEEE 802's two local experimental types.
pub(super) const ETHER_TYPE: u16 = 0x88b5;
/// With these limits, a heartbeat fits an MTU of 1,500 bytes.
pub(super) const MAX_PEER_COUNT: usize = 63;
pub(crate) const MAX_PREFIX_COUNT: usize = 64;

/// Outlasts a restart, so that a gateway gets the same addresses again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct GatewayId(pub [u8; 4]);

impl GatewayId {
    pub fn from_listen_address(address: SocketAddr) -> Self {
        let hash = blake3::hash(address.to_string().as_bytes());
        Self(hash.as_bytes().as_chunks().0[0])
    }
}

/// Where a gateway is in its failback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum FailbackPhase {
    /// It has returned, and leaves the addresses to the other gateways of its rank.
    Standby,
    Active,
    /// It has been active for a while, so a gateway that returns now waits in standby.
    Stable,
}

/// A later version may append fields, which this one ignores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    pub sender: GatewayId,
    pub rank: Rank,
    pub phase: FailbackPhase,
    /// The silence after which the sender is dead. Gateways may differ in it during a reload.
    pub timeout_millis: u16,
    /// The sender is missing heartbeats, and asks every gateway to send more often.
    pub is_urgent: bool,
    /// The gateways that the sender takes to be alive.
    pub peer_ids: Vec<GatewayId>,
    /// The floating addresses that the sender knows.
    pub prefixes: Vec<IpNet>,
}

/// Keeps apart the clusters that share a link. It does not prevent replays, since a host on the link
/// can take any address by ARP anyway.
#[derive(Clone, Default)]
pub(crate) struct HeartbeatKeys {
    sending_key: [u8; blake3::KEY_LEN],
    /// Two during a rotation of the cluster secret.
    accepted_keys: Vec<[u8; blake3::KEY_LEN]>,
}

impl HeartbeatKeys {
    pub(crate) fn derive(keys: &ClusterKeys) -> Self {
        Self::from_secrets(&keys.cluster_secret, keys.iter_secrets())
    }

    fn from_secrets<'a>(sending: &Secret, accepted: impl Iterator<Item = &'a Secret>) -> Self {
        let derive_key =
            |secret: &Secret| blake3::derive_key("pumice v3 floating heartbeat", &secret.0);
        Self {
            sending_key: derive_key(sending),
            accepted_keys: accepted.map(derive_key).collect(),
        }
    }

    /// The tag, the body's length, and the body. Ethernet may pad a frame, so the length is explicit.
    pub(super) fn encode_frame(&self, heartbeat: &Heartbeat) -> Vec<u8> {
        let body = postcard::to_stdvec(heartbeat).expect("every sequence has a length");
        let tag = blake3::keyed_hash(&self.sending_key, &body);
        [
            tag.as_bytes(),
            &(body.len() as u16).to_be_bytes()[..],
            &body,
        ]
        .concat()
    }

    pub(super) fn decode_frame(&self, frame: &[u8]) -> Option<Heartbeat> {
        let (tag, rest) = frame.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let (length, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u16::from_be_bytes(*length).into())?;
        // A `Hash` is compared in constant time.
        (self.accepted_keys.iter()).find(|key| blake3::keyed_hash(key, body) == *tag)?;
        postcard::from_bytes(body).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_FRAME: &[u8] = include_bytes!("../../../../../golden/v3/floating-heartbeat.bin");

    fn create_keys(sending: u8, accepted: &[u8]) -> HeartbeatKeys {
        let accepted = Vec::from_iter(accepted.iter().map(|&byte| Secret([byte; 32])));
        HeartbeatKeys::from_secrets(&Secret([sending; 32]), accepted.iter())
    }

    fn create_heartbeat() -> Heartbeat {
        Heartbeat {
            sender: GatewayId::from_listen_address("10.1.1.2:7400".parse().unwrap()),
            rank: Rank::Draining,
            phase: FailbackPhase::Active,
            timeout_millis: 60_000,
            is_urgent: true,
            peer_ids: vec![GatewayId([1, 2, 3, 4])],
            prefixes: (["10.1.1.128/26", "fd01:1::100/122"].map(|text| text.parse().unwrap()))
                .into(),
        }
    }

    #[test]
    fn golden_frame_is_written_and_read_with_padding() {
        let keys = create_keys(1, &[1]);
        assert_eq!(keys.encode_frame(&create_heartbeat()), GOLDEN_FRAME);
        let padded = [GOLDEN_FRAME, &[0; 9]].concat();
        assert_eq!(keys.decode_frame(&padded), Some(create_heartbeat()));
    }

    #[test]
    fn frame_needs_an_accepted_secret_and_all_of_its_bytes() {
        assert!(create_keys(2, &[2, 1]).decode_frame(GOLDEN_FRAME).is_some());
        assert_eq!(create_keys(2, &[2]).decode_frame(GOLDEN_FRAME), None);
        let keys = create_keys(1, &[1]);
        for index in 0..GOLDEN_FRAME.len() {
            let mut frame = GOLDEN_FRAME.to_vec();
            frame[index] ^= 1;
            assert_eq!(keys.decode_frame(&frame), None);
            assert_eq!(keys.decode_frame(&GOLDEN_FRAME[..index]), None);
        }
    }

    #[test]
    fn longest_frame_fits_the_ethernet_mtu() {
        let mut heartbeat = create_heartbeat();
        heartbeat.peer_ids = vec![GatewayId([255; 4]); MAX_PEER_COUNT];
        heartbeat.prefixes = vec![heartbeat.prefixes[1]; MAX_PREFIX_COUNT];
        assert!(create_keys(1, &[1]).encode_frame(&heartbeat).len() <= 1500);
    }
}
