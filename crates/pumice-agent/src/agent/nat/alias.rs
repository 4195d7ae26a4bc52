//! Reaches a gateway at an address that is not its own, as through NAT64.

use std::sync::Arc;
use std::time::Duration;

use pumice_wire::DatagramFlags;

use crate::agent::{Agent, Arrival};
use crate::discovery::Gateway;
use crate::failover::Evidence;

/// How long no listed gateway must have answered a search.
const MIN_SILENCE: Duration = Duration::from_secs(1);

impl Agent {
    /// Lists the seed that has answered a probe, if no listed gateway answers although that seed's
    /// `list_version` shows it to be one of them.
    pub(in crate::agent) fn list_gateway_alias(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        list_version: u64,
        evidence: Evidence,
    ) {
        let (now, host) = (arrival.now, &mut self.hosts[host_index as usize]);
        if self.registration.is_some()
            || arrival.header.flags.contains(DatagramFlags::NOT_READY)
            || self.io.seeds.find(arrival.key).is_none()
            || host.gateways.get_list().find(arrival.key).is_some()
            || !host.list_fetch.is_known_version(list_version)
            || now - host.search.unanswered_since < MIN_SILENCE
        {
            return;
        }
        host.gateways.suspect_all_gateways(now);
        let alias = Gateway::from_seed(arrival.sender.address);
        let list = host.gateways.get_list().iter().copied().chain([alias]);
        host.set_list(now, Arc::new(list.collect()));
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        self.schedule_host(host_index);
    }
}
