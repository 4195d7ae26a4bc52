//! A gateway's host takes all TCP packets for a plain prefix, so no such prefix may have a host's own address.

use std::net::IpAddr;

use hashbrown::HashSet;
use pumice_wire::EndpointId;

use crate::prefix_map::PrefixMap;
use crate::{SettingsError, SharedConfig};

/// The hosts that a gateway with plain peers knows.
pub(crate) struct Underlay {
    /// It takes precedence over any plain prefix.
    pub own_ip: IpAddr,
    /// The addresses of peers, and of endpoints with their identifiers.
    pub hosts: Vec<(IpAddr, Option<EndpointId>)>,
}

impl Underlay {
    /// Checks that no host and no `via` is in a plain prefix of `new`, unless that was already so in `old`.
    pub fn check_change(
        &self,
        old: &SharedConfig,
        new: &SharedConfig,
    ) -> Result<(), SettingsError> {
        let [old_ips, new_ips] = [old, new].map(|shared| {
            let prefixes = PrefixMap::from_iter(shared.iter_plain_prefixes().map(|own| (own, ())));
            let vias = (shared
                .routes
                .iter()
                .map(|route| (route.underlay.ip(), None)))
            .filter(|&(ip, _)| !ip.is_loopback() && ip != self.own_ip);
            let hosts = self.hosts.iter().copied().chain(vias);
            Vec::from_iter(hosts.filter(|&(ip, _)| prefixes.find_longest_match(ip).is_some()))
        });
        let old_ips = HashSet::<_>::from_iter(old_ips);
        match new_ips.into_iter().find(|host| !old_ips.contains(host)) {
            Some((ip, Some(endpoint_id))) => Err(SettingsError::CapturedEndpoint(ip, endpoint_id)),
            Some((ip, None)) => Err(SettingsError::CapturedHost(ip)),
            None => Ok(()),
        }
    }
}
