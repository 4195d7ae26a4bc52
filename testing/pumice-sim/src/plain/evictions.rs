//! Zones, and an operator who evicts running, paused and dead processes, in a run with plain peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_agent::AgentState;
use pumice_check::SECOND;
use pumice_wire::{EndpointId, EvictionTarget, ZoneId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::PlainRun;
use crate::ProcessId;

/// The zones and evictions of one run.
#[derive(Default)]
pub(super) struct Evictor {
    /// 0 in a run without zones and evictions.
    zone_count: u32,
    /// The zone of the latest gateway at each address.
    gateway_zones: BTreeMap<SocketAddr, ZoneId>,
    /// The processes that ran when an eviction named them. A host that the ordering gateway knew has that one.
    evicted: BTreeMap<ProcessId, Option<ProcessId>>,
}

impl Evictor {
    pub fn new(zone_count: u32) -> Self {
        Self {
            zone_count,
            ..Self::default()
        }
    }

    /// The zone of the host or gateway with `number`.
    pub fn get_zone(&self, number: u32) -> ZoneId {
        (number.checked_rem(self.zone_count)).map_or(ZoneId::NONE, |index| ZoneId(index + 1))
    }
}

impl PlainRun {
    /// Starts a gateway, at the address and in the zone of `predecessor` if there is one.
    pub(super) fn start_gateway(&mut self, predecessor: Option<ProcessId>) {
        let zones = &self.evictor.gateway_zones;
        let zone = match predecessor {
            Some(id) => zones[&self.cluster.get_address(id)],
            None => self.evictor.get_zone(zones.len() as u32),
        };
        self.cluster.gateway_config.zone = zone;
        let id = match predecessor {
            Some(id) => self.cluster.restart_gateway(id),
            None => self.cluster.add_gateways::<1>()[0],
        };
        (self.evictor.gateway_zones).insert(self.cluster.get_address(id), zone);
        self.gateways.push(id);
    }

    /// Sometimes evicts an identifier, a gateway's address or a zone.
    pub(super) fn draw_eviction(&mut self) {
        if self.evictor.zone_count == 0 {
            return;
        }
        self.restart_evicted_gateways();
        let gateway = self.gateways[self.random.random_range(0..self.gateways.len())];
        if !self.random.random_ratio(1, 20) || self.cluster.is_paused(gateway) {
            return;
        }
        let number = self.random.random_range(1..=self.host_count);
        let addresses = Vec::from_iter(self.evictor.gateway_zones.keys().copied());
        // Evicting a gateway also declares that the others have heard every endpoint that runs.
        let (target, label) = match self.random.random_range(0..4) {
            0 if self.are_all_hosts_heard() => (
                EvictionTarget::Zone(self.evictor.get_zone(number)),
                "evict zone",
            ),
            1 | 2 if self.are_all_hosts_heard() => {
                let address = addresses.choose(&mut self.random).expect("a gateway runs");
                (EvictionTarget::Gateway(*address), "evict gateway")
            }
            _ => (EvictionTarget::Endpoint(EndpointId(number)), "evict host"),
        };
        self.record_targets(gateway, target);
        self.cluster
            .trace(format_args!("{target:?} is evicted at {gateway:?}"));
        self.cluster.evict(gateway, target);
        self.add_mark(label);
    }

    fn are_all_hosts_heard(&self) -> bool {
        self.gateways.iter().all(|&gateway| {
            self.hosts.iter().all(|&(_, id)| {
                let target = EvictionTarget::Endpoint(EndpointId(id));
                (self.preview_eviction(gateway, target).endpoints.iter()).any(|own| own.is_heard)
            })
        })
    }

    fn preview_eviction(
        &self,
        id: ProcessId,
        target: EvictionTarget,
    ) -> pumice_gateway::EvictionPreview {
        let gateway = self.cluster.get_gateway(id).expect("the gateway runs");
        (gateway.controller)
            .inspect()
            .preview_eviction(self.cluster.read_clock(id), target)
    }

    fn record_targets(&mut self, gateway: ProcessId, target: EvictionTarget) {
        let known = self.preview_eviction(gateway, target).endpoints;
        for &(host, id) in &self.hosts {
            let zone = EvictionTarget::Zone(self.evictor.get_zone(id));
            if [EvictionTarget::Endpoint(EndpointId(id)), zone].contains(&target) {
                // The entry may be that of a predecessor, unless the process is over a lease old.
                let age = self.cluster.now() - self.host_start_times[&host];
                let is_known = age > 3 * SECOND && known.iter().any(|own| own.id == id);
                self.evictor
                    .evicted
                    .insert(host, is_known.then_some(gateway));
            }
        }
        for &id in &self.gateways {
            let address = self.cluster.get_address(id);
            let zone = EvictionTarget::Zone(self.evictor.gateway_zones[&address]);
            if [EvictionTarget::Gateway(address), zone].contains(&target) {
                self.evictor.evicted.insert(id, None);
            }
        }
    }

    /// An evicted gateway exits, and its service manager starts it again.
    fn restart_evicted_gateways(&mut self) {
        for id in self.gateways.clone() {
            if (self.cluster.get_gateway(id)).is_some_and(|own| own.controller.is_evicted()) {
                if !self.evictor.evicted.contains_key(&id) {
                    (self.failures).push(format!("the later gateway {id:?} is evicted"));
                }
                self.kill_gateway(id);
                self.start_gateway(Some(id));
                self.add_mark("fenced gateway");
            }
        }
    }

    /// After the faults: checks that exactly the evicted hosts are fenced, and removes them.
    pub(super) fn check_evictions(&mut self) {
        if self.evictor.zone_count == 0 {
            return;
        }
        self.cluster.run_for(5 * SECOND);
        for (host, id) in self.hosts.clone() {
            let state = (self.cluster.get_endpoint(host))
                .map(|own| own.stack.get_agent().get_status().state);
            let (is_fenced, eviction) = (
                state == Some(AgentState::Fenced),
                self.evictor.evicted.get(&host),
            );
            match eviction {
                None if is_fenced => self.failures.push(format!("the later host {id} is fenced")),
                None => continue,
                Some(Some(gateway)) if !is_fenced && self.gateways.contains(gateway) => {
                    (self.failures).push(format!("the evicted host {id} is not fenced"))
                }
                Some(_) if is_fenced => self.add_mark("fenced host"),
                Some(_) => {}
            }
            self.kill_endpoint(host);
            self.hosts.retain(|own| own.0 != host);
        }
        self.restart_evicted_gateways();
        self.add_host();
        self.update_routes();
    }
}
