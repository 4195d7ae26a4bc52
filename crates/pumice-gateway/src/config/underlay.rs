//! A gateway's host takes all TCP packets for a plain prefix, so no such prefix may have a peer's address or a `via`.

use std::net::IpAddr;

use hashbrown::HashSet;

use crate::prefix_map::PrefixMap;
use crate::{SettingsError, SharedConfig};

/// The hosts that a gateway with plain peers knows.
pub(crate) struct Underlay {
    /// It takes precedence over any plain prefix.
    pub own_ip: IpAddr,
    pub peer_ips: Vec<IpAddr>,
}

impl Underlay {
    /// Checks that no peer and no `via` is in a plain prefix of `new`, unless that was already so in `old`.
    pub fn check_change(
        &self,
        old: &SharedConfig,
        new: &SharedConfig,
    ) -> Result<(), SettingsError> {
        let [old_ips, new_ips] = [old, new].map(|shared| {
            let prefixes = PrefixMap::from_iter(shared.iter_plain_prefixes().map(|own| (own, ())));
            let vias = (shared.routes.iter().map(|route| route.underlay.ip()))
                .filter(|&ip| !ip.is_loopback() && ip != self.own_ip);
            let hosts = self.peer_ips.iter().copied().chain(vias);
            Vec::from_iter(hosts.filter(|&ip| prefixes.find_longest_match(ip).is_some()))
        });
        let old_ips = HashSet::<_>::from_iter(old_ips);
        (new_ips.into_iter().find(|ip| !old_ips.contains(ip)))
            .map_or(Ok(()), |ip| Err(SettingsError::CapturedHost(ip)))
    }
}
