//! An operator who changes the cluster configuration during a run with plain peers.

use pumice_gateway::{ConfigAction, ConfigUpdate, SettingsError, SharedConfig};
use pumice_wire::{EndpointId, InnerAddress, ServiceId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::PlainRun;
use crate::ProcessId;

/// Its draws are apart from those of the traffic and the other faults.
pub(super) struct Operator {
    random: ChaCha8Rng,
    is_active: bool,
    /// The shared keys of the start, whose entries an edit may restore.
    original: SharedConfig,
}

impl Operator {
    /// Half of all seeds have updates.
    pub fn new(seed: u64, original: SharedConfig) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        Self {
            is_active: random.random(),
            random,
            original,
        }
    }

    fn edit_config(&mut self, shared: &mut SharedConfig) {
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
                shared.egress_rules.retain(|own| own.public != rule.public);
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
    /// Sometimes updates the configuration at one gateway, or at two at once.
    pub(super) fn draw_update(&mut self) {
        let random = &mut self.operator.random;
        if self.operator.is_active && random.random_ratio(1, 12) {
            let count = 1 + usize::from(random.random_ratio(2, 3));
            for gateway in Vec::from_iter(self.gateways.choose_multiple(random, count).copied()) {
                if !self.cluster.is_paused(gateway) {
                    self.update_config(gateway);
                }
            }
        }
    }

    fn update_config(&mut self, id: ProcessId) {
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
                    operator.edit_config(&mut shared);
                    ("apply", ConfigAction::Apply(shared))
                }
            };
            let update = ConfigUpdate {
                resolves_conflict: operator.random.random(),
                ..action.into()
            };
            let changes = (controller.preview_config_update(now, &update)).map(|own| own.changes);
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
            Err(SettingsError::CatchingUp) => {}
            Err(error) => self.failures.push(format!("{label} has failed: {error}")),
        }
    }

    /// Whether an update has removed the entry of `address`, and a gateway has released it.
    pub(super) fn is_address_released(&self, address: InnerAddress) -> bool {
        self.cluster.iter_gateways().any(|gateway| {
            let controller = &gateway.controller;
            match (self.operator.original.services.iter()).any(|own| own.address == address) {
                true => !(controller.iter_plain_prefixes()).any(|own| own.contains(&address.ip)),
                false => {
                    !(controller.iter_block_ranges()).any(|own| own.find_owner(address).is_some())
                }
            }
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
