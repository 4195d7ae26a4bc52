//! Seeds with zones, in which an orchestrator evicts each process that it has stopped.

use pumice_check::{Role, Target};
use pumice_wire::{EndpointId, EvictionTarget, ZoneId};

use super::run::Run;
use super::stale_nodes::StaleNode;

impl Run<'_> {
    pub fn get_zone(&self, target: Target) -> ZoneId {
        let name = self.script.scenario.cluster.find_zone_name(target);
        name.map_or(ZoneId::NONE, |name| ZoneId::from_name(&name))
    }

    /// The identifier of the running process of `target`, if it is an inside endpoint.
    pub fn find_endpoint_id(&self, target: Target) -> Option<EndpointId> {
        let (_, host) = self.instances.get(&target)?.processes.first()?;
        let lifetime = self.plan.find_lifetime(host.as_ref()?.endpoint)?;
        Some(lifetime.endpoint_id).filter(|id| id.is_inside())
    }

    /// Evicts `target`, which has just stopped, before any successor starts. If it was the last process of
    /// its zone, evicts that instead.
    pub fn evict_stopped_process(&mut self, target: Target, endpoint_id: Option<EndpointId>) {
        let zone = self.get_zone(target);
        let gateway_ids =
            (self.iter_gateways().map(|(_, id, _)| id)).filter(|&id| !self.cluster.is_paused(id));
        let gateway_ids = Vec::from_iter(gateway_ids);
        // The successor is then the same incarnation, which an eviction rightly fences.
        let is_restored = self.script.tuning.stale_node == Some(StaleNode::RestoredVm);
        if zone == ZoneId::NONE || gateway_ids.is_empty() || is_restored {
            return;
        }
        let is_zone_running = (self.instances.iter())
            .any(|(&other, own)| !own.processes.is_empty() && self.get_zone(other) == zone);
        let eviction_target = match (target.role, endpoint_id) {
            _ if !is_zone_running => EvictionTarget::Zone(zone),
            (Role::Gateway, _) => {
                EvictionTarget::Gateway(self.plan.options.gateways[&target.index].data)
            }
            (_, Some(endpoint_id)) => EvictionTarget::Endpoint(endpoint_id),
            (_, None) => return,
        };
        let id = self.generator.draw_item(&gateway_ids);
        self.cluster
            .trace(format_args!("== {eviction_target:?} is evicted at {id:?}"));
        self.cluster.update_gateway(id, |gateway, now| {
            gateway.controller.evict(now, eviction_target)
        });
        self.eviction_count += 1;
    }
}
