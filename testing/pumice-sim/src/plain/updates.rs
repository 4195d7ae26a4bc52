//! An operator who changes the cluster configuration during a run with plain peers.

use std::net::IpAddr;

use ipnet::IpNet;
use pumice_gateway::{
    BlockSize, ConfigAction, ConfigUpdate, Destination, EgressError, EgressRule, SettingsError,
    SharedConfig,
};
use pumice_wire::{EndpointId, InnerAddress, ServiceId, Tuple};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{FIRST_PLAIN_UPDATE_SEED, PlainRun};
use crate::{Gateway, ProcessId, SERVER};

/// Its draws are apart from those of the traffic and the other faults.
pub(super) struct Operator {
    random: ChaCha8Rng,
    is_active: bool,
    /// Whether edits change the lists of egress rules, and gateways lose the links between them.
    is_extended: bool,
    /// The shared keys of the start, whose entries an edit may restore.
    original: SharedConfig,
}

impl Operator {
    /// Half of the seeds below [`FIRST_PLAIN_UPDATE_SEED`] have updates, and all others.
    pub fn new(seed: u64, original: SharedConfig) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        Self {
            is_active: random.random::<bool>() || seed >= FIRST_PLAIN_UPDATE_SEED,
            is_extended: seed >= FIRST_PLAIN_UPDATE_SEED,
            random,
            original,
        }
    }

    /// Changes a list of one egress rule. Its first public prefix stays, since it identifies the rule.
    fn edit_lists(&mut self, rule: &mut EgressRule, peer_ips: &[IpAddr]) {
        let original = (self.original.egress_rules.iter())
            .find(|own| own.public[0] == rule.public[0])
            .expect("every rule is an edit of an original one");
        let (inner, is_ipv4) = (original.inner[0], original.public[0].addr().is_ipv4());
        match self.random.random_range(0..4) {
            0 => {
                // Each part has two hosts.
                let parts = inner
                    .subnets(inner.max_prefix_len() - 1)
                    .into_iter()
                    .flatten();
                rule.inner = (parts.take(8).filter(|_| self.random.random_ratio(3, 4))).collect();
                rule.inner.extend(rule.inner.is_empty().then_some(inner));
            }
            1 => {
                let prefix = if is_ipv4 {
                    "192.0.2.140/31"
                } else {
                    "2001:db8:4::/127"
                };
                rule.public.truncate(1);
                (rule.public).extend(
                    prefix
                        .parse::<IpNet>()
                        .ok()
                        .filter(|_| self.random.random()),
                );
            }
            2 => {
                let ips = peer_ips
                    .iter()
                    .filter(|ip| ip.is_ipv4() == is_ipv4 && self.random.random());
                let destinations = Vec::from_iter(ips.map(|&ip| Destination {
                    prefix: ip.into(),
                    ports: SERVER.port..=SERVER.port,
                }));
                rule.destinations = Some(destinations).filter(|own| !own.is_empty());
            }
            _ => rule.is_draining ^= true,
        }
        if (&rule.inner, &rule.public) != (&original.inner, &original.public) {
            rule.block_size = BlockSize::Automatic;
        }
    }

    fn edit_config(&mut self, shared: &mut SharedConfig, peer_ips: &[IpAddr]) {
        if self.is_extended
            && self.random.random()
            && let Some(rule) = shared.egress_rules.choose_mut(&mut self.random)
        {
            return self.edit_lists(rule, peer_ips);
        }
        let index = self.random.random_range(0..2);
        let service = self.original.services[index].clone();
        let mut rule = self.original.egress_rules[index].clone();
        match self.random.random_range(0..9) {
            kind @ 0..4 => {
                shared.services.retain(|own| own.address != service.address);
                shared.services.extend((kind > 0).then_some(service));
                if let Some(service) = shared.services.last_mut().filter(|_| kind == 1) {
                    service.service_id = ServiceId::from_name("api");
                }
            }
            kind @ 4..8 => {
                shared
                    .egress_rules
                    .retain(|own| own.public[0] != rule.public[0]);
                if kind == 5 {
                    // The first shares its ports with the original, and gives them other owners.
                    rule.ports = [1040..=2063, 3000..=4023][self.random.random_range(0..2)].clone();
                }
                shared.egress_rules.extend((kind > 4).then_some(rule));
            }
            _ => {
                _ = (shared.revoked_endpoints)
                    .insert(EndpointId(self.random.random_range(900..999)))
            }
        }
    }
}

impl PlainRun {
    /// Sometimes updates the configuration at one gateway or at two at once, or separates two gateways.
    pub(super) fn draw_update(&mut self) {
        let random = &mut self.operator.random;
        if self.operator.is_extended && random.random_ratio(1, 20) {
            let ids = self.gateways.choose_multiple(random, 2);
            if let [first, second] =
                Vec::from_iter(ids.map(|&id| self.cluster.get_address(id).ip()))[..]
            {
                (self.router.borrow_mut().cut_links).extend([(first, second), (second, first)]);
                self.cluster
                    .trace(format_args!("cut link: gateways {first} and {second}"));
                self.add_mark("cut link between gateways");
            }
        }
        let random = &mut self.operator.random;
        if self.operator.is_active
            && random.random_ratio(1, if self.operator.is_extended { 6 } else { 12 })
        {
            let count = 1 + usize::from(random.random_ratio(2, 3));
            for gateway in Vec::from_iter(self.gateways.choose_multiple(random, count).copied()) {
                if !self.cluster.is_paused(gateway) {
                    self.update_config(gateway);
                }
            }
        }
    }

    fn update_config(&mut self, id: ProcessId) {
        let peers = (self.peers.iter()).filter_map(|&id| self.cluster.get_endpoint(id));
        let peer_ips = Vec::from_iter(peers.flat_map(|peer| peer.claims.iter_addresses()));
        let operator = &mut self.operator;
        let result = self.cluster.update_gateway(id, |gateway, now| {
            let controller = &mut gateway.controller;
            let generation = controller.get_config_version().generation;
            let (label, action) = match operator.random.random_ratio(1, 4) {
                true => (
                    "rollback",
                    ConfigAction::Rollback(operator.random.random_range(1..=generation)),
                ),
                false => {
                    let mut shared = controller.get_settings().shared.clone();
                    operator.edit_config(&mut shared, &peer_ips);
                    ("apply", ConfigAction::Apply(shared))
                }
            };
            let update = ConfigUpdate {
                resolves_conflict: operator.random.random(),
                ..action.into()
            };
            let changes =
                (controller.inspect().preview_config_update(now, &update)).map(|own| own.changes);
            (label, changes, controller.update_config(now, &update))
        });
        let Some((label, changes, result)) = result else {
            return;
        };
        let address = self.cluster.get_address(id);
        (self.cluster).trace(format_args!(
            "{label} at {address}: {changes:?}: {result:?}"
        ));
        match result {
            Ok(_) => self.add_mark(label),
            Err(SettingsError::Conflict(_)) => self.add_mark("conflict"),
            Err(SettingsError::SharedTuples { .. }) => self.add_mark("refused update"),
            Err(SettingsError::Egress(EgressError::NoFreeBlock(_)))
                if self.operator.is_extended =>
            {
                self.add_mark("refused rule")
            }
            Err(SettingsError::CatchingUp) => {}
            Err(error) => self.failures.push(format!("{label} has failed: {error}")),
        }
    }

    /// Whether an update has removed the entry of `address`, and a gateway has released it.
    pub(super) fn is_address_released(&self, address: InnerAddress) -> bool {
        self.cluster.iter_gateways().any(|gateway| {
            let controller = &gateway.controller;
            match (self.operator.original.services.iter()).any(|own| own.address == address) {
                true => !(controller.inspect().iter_plain_prefixes())
                    .any(|own| own.contains(&address.ip)),
                false => !(controller.inspect().iter_block_ranges())
                    .any(|own| own.find_owner(address).is_some()),
            }
        })
    }

    /// Whether an update has removed the server of `tuple` from the rule of its destination, and a gateway has
    /// released its retired entry.
    pub(super) fn is_server_released(&self, tuple: Tuple) -> bool {
        let is_excluding = |rule: &EgressRule| {
            (rule.public.iter()).any(|own| own.contains(&tuple.destination.ip))
                && (rule.destinations.as_ref()).is_some_and(|list| {
                    !list.iter().any(|own| own.prefix.contains(&tuple.source.ip))
                })
        };
        self.cluster
            .iter_gateways()
            .any(|Gateway { controller, .. }| {
                controller
                    .get_settings()
                    .egress_rules
                    .iter()
                    .any(is_excluding)
                    && !controller.inspect().has_plain_owner(tuple)
            })
    }

    /// Once the faults have ended, all gateways have one configuration.
    pub(super) fn check_convergence(&mut self) {
        let gateways = self.cluster.iter_gateways();
        let versions = Vec::from_iter(gateways.map(|own| own.controller.get_config_version()));
        if versions.iter().any(|&version| version != versions[0]) {
            (self.failures).push(format!("the gateways' configurations differ: {versions:?}"));
        }
    }
}
