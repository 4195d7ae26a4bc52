//! An immutable list of gateways, and the hash that ranks them for a flow.

use std::net::{IpAddr, SocketAddr};
use std::ops::Deref;

use pumice_wire::{GatewayInfo, GatewayState, Instant};

/// The finalizer of SplitMix64. Every endpoint must rank gateways alike, so it has no seed.
const fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// The hash of a gateway's data address, which names it in 8 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GatewayKey(pub u64);

impl GatewayKey {
    pub const NONE: Self = Self(0);

    #[inline]
    pub fn from_address(address: SocketAddr) -> Self {
        let ip_bits = match address.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => {
                mix_bits((ip.to_bits() >> 64) as u64) ^ mix_bits(ip.to_bits() as u64).rotate_left(1)
            }
        };
        Self(mix_bits(ip_bits ^ u64::from(address.port()) << 48))
    }

    /// The rendezvous score of this gateway for a flow.
    pub fn get_score(self, flow_key: u32) -> u64 {
        mix_bits(self.0 ^ u64::from(flow_key))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gateway {
    pub key: GatewayKey,
    pub address: SocketAddr,
    /// 0 if unknown.
    pub lane_count: u8,
    pub is_ready: bool,
    /// Whether this endpoint has a zone, and the gateway is not in it.
    pub is_remote: bool,
    /// When a seed's list first omitted it, unless a later list has named it.
    pub omitted_since: Option<Instant>,
}

impl Gateway {
    pub fn from_seed(address: SocketAddr) -> Self {
        Self {
            key: GatewayKey::from_address(address),
            address,
            lane_count: 0,
            is_ready: true,
            is_remote: false,
            omitted_since: None,
        }
    }

    pub fn from_info(info: &GatewayInfo) -> Self {
        Self {
            lane_count: info.lane_count,
            is_ready: info.state == GatewayState::Ready,
            ..Self::from_seed(info.data_address)
        }
    }
}

/// Gateways sorted by key. Of several entries for one address, the first one counts.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct GatewayList(Vec<Gateway>);

impl GatewayList {
    #[inline]
    pub fn find(&self, key: GatewayKey) -> Option<&Gateway> {
        let index = self.0.binary_search_by_key(&key, |gateway| gateway.key);
        index.ok().map(|index| &self.0[index])
    }
}

impl Deref for GatewayList {
    type Target = [Gateway];

    fn deref(&self) -> &[Gateway] {
        &self.0
    }
}

impl FromIterator<Gateway> for GatewayList {
    fn from_iter<I: IntoIterator<Item = Gateway>>(gateways: I) -> Self {
        let mut gateways = Vec::from_iter(gateways);
        gateways.sort_by_key(|gateway| gateway.key);
        gateways.dedup_by_key(|gateway| gateway.key);
        Self(gateways)
    }
}
