//! The list of gateways that endpoints fetch.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{GatewayInfo, ListSignature};
use siphasher::sip::SipHasher24;

use crate::Secret;

/// The live gateways, this one included, sorted by data address.
#[derive(Default)]
pub(crate) struct GatewayList {
    pub gateways: Vec<GatewayInfo>,
    /// The cluster's identifier in the upper 32 bits, then a hash of the encoded list, so gateways
    /// that agree on the list have the same version.
    pub version: u64,
    /// The list for outside endpoints, once it is signed or if any gateway advertises another address to them.
    pub advertised: Option<Box<Self>>,
    /// The data addresses of the ready gateways that report to this one, but are not members.
    pub unlisted_addresses: Vec<SocketAddr>,
    /// The data addresses of the ready members that have a current report. A member without one may be reachable
    /// only through others.
    pub heard_addresses: Vec<SocketAddr>,
    /// The data addresses of the gateways that have left.
    pub former_addresses: Vec<SocketAddr>,
    encoding: Vec<u8>,
    /// Where each gateway starts in `encoding`, then its length.
    offsets: Vec<usize>,
}

impl GatewayList {
    pub fn new(cluster_id: u32, mut gateways: Vec<GatewayInfo>) -> Self {
        gateways.sort_by_key(|gateway| gateway.data_address);
        gateways.truncate(u16::MAX.into());
        let mut offsets = vec![0];
        for gateway in &gateways {
            offsets.push(offsets[offsets.len() - 1] + gateway.get_length());
        }
        let encoding: Vec<u8> = gateways.iter().flat_map(encode).collect();
        Self {
            version: u64::from(cluster_id) << 32 | SipHasher24::new().hash(&encoding) >> 32,
            gateways,
            advertised: None,
            unlisted_addresses: Vec::new(),
            heard_addresses: Vec::new(),
            former_addresses: Vec::new(),
            encoding,
            offsets,
        }
    }

    /// Appends a signature to the last gateway of the outside list. Call it once.
    pub fn sign_outside_list(&mut self, hash_secret: &Secret) {
        let cluster_id = (self.version >> 32) as u32;
        let create_copy = || Box::new(Self::new(cluster_id, self.gateways.clone()));
        let list = self.advertised.get_or_insert_with(create_copy);
        // Version 0.4.0 has the same gateways without a signature. An endpoint must notice an upgrade and a rollback.
        list.version ^= 1;
        let seed = hash_secret.derive_list_seed();
        let signature = ListSignature::sign_list(&seed, list.version, &list.encoding);
        list.encoding.extend(encode(&signature));
        list.offsets[list.gateways.len()] = list.encoding.len();
    }

    /// The list with the addresses at which outside endpoints reach the gateways.
    pub fn get_outside_list(&self) -> &Self {
        self.advertised.as_deref().unwrap_or(self)
    }

    /// The encoding of as many gateways from `first_index` on as fit in `max_length` bytes.
    pub fn get_page(&self, first_index: usize, max_length: usize) -> &[u8] {
        let Some(&start) = self.offsets.get(first_index) else {
            return &[];
        };
        let end_index = self
            .offsets
            .partition_point(|&end| end <= start + max_length);
        &self.encoding[start..self.offsets[end_index - 1]]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a device would keep its key after a return to version 0.4.0, or get none after an upgrade.
    #[test]
    fn signed_list_has_another_version_than_the_same_list_without_a_signature() {
        let address = SocketAddr::from(([192, 0, 2, 1], 7400));
        let gateway = GatewayInfo {
            data_address: address,
            control_address: address,
            lane_count: 1,
            state: pumice_wire::GatewayState::Ready,
        };
        let mut list = GatewayList::new(7, vec![gateway]);
        let unsigned_version = list.get_outside_list().version;
        list.sign_outside_list(&Secret([1; 32]));
        assert_ne!(list.get_outside_list().version, unsigned_version);
        assert_eq!(list.get_outside_list().version >> 32, 7);
    }
}
