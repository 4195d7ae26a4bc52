//! Seeds in which operators change the cluster configuration among the other faults.

use std::collections::BTreeSet;

use pumice_check::{Micros, to_micros};
use pumice_gateway::{ConfigAction, ConfigUpdate, Controller, SettingsError, SharedConfig};
use pumice_wire::{EndpointId, Instant};

use super::run::Run;
use super::script::{Generator, MILLISECOND, Script, Step};
use super::{Marks, SeedResult};
use crate::ProcessId;

/// No endpoint has this identifier or a later one.
const FIRST_MARKER_ID: u32 = 1 << 20;

/// Adds updates near the faults of `script`. Some are made through two gateways at once.
pub fn add_updates(script: &mut Script) {
    let generator = &mut Generator::new(script.scenario.seed, 7);
    let event_times = (script.scenario.events.iter()).map(|event| to_micros(event.at));
    let disturbance_times = (script.disturbances.iter()).map(|own| own.span.start);
    let times = Vec::from_iter((event_times.chain(disturbance_times)).chain([200 * MILLISECOND]));
    for _ in 0..generator.draw_count(1..=8) {
        let time = generator.draw_item(&times) + generator.draw_scale(10..=1000 * MILLISECOND);
        let time: Micros = time.saturating_sub(generator.draw_item(&[0, 0, 50 * MILLISECOND]));
        for _ in 0..generator.draw_item(&[1, 1, 2]) {
            script.steps.push((time, Step::UpdateConfig));
        }
    }
    script.steps.sort_by_key(|step| step.0);
}

/// Each edit also revokes an unused identifier, its **marker**. No conflict or rollback may lose a revocation.
pub struct Operator {
    generator: Generator,
    /// The shared keys of the start, whose entries an edit may restore.
    original: SharedConfig,
    /// The marker of each accepted edit, with the gateway process that has accepted it.
    markers: Vec<(EndpointId, ProcessId)>,
    marks: Marks,
    failures: Vec<String>,
}

impl Operator {
    pub fn new(seed: u64, original: SharedConfig) -> Self {
        Self {
            generator: Generator::new(seed, 8),
            original,
            markers: Vec::new(),
            marks: Marks::new(),
            failures: Vec::new(),
        }
    }

    fn edit_config(&mut self, shared: &mut SharedConfig) {
        let (original, generator) = (&self.original, &mut self.generator);
        let mut draw_index =
            |length: usize| generator.draw_number(0..=1 << 20) as usize % length.max(1);
        let service = original.services.get(draw_index(original.services.len()));
        let [route, other_route] =
            [(); 2].map(|()| original.routes.get(draw_index(original.routes.len())));
        let address_index = draw_index(original.public_addresses.len());
        match (
            self.generator.draw_count(0..=9),
            service,
            route.zip(other_route),
        ) {
            (kind @ 0..3, Some(service), _) | (kind @ 3..7, Some(service), None) => {
                shared.services.retain(|own| own.address != service.address);
                shared
                    .services
                    .extend((kind % 3 > 0).then(|| service.clone()));
            }
            (kind @ 3..7, _, Some((route, other_route))) => {
                shared.routes.retain(|own| own.prefix != route.prefix);
                let mut route = *route;
                if kind == 4 {
                    route.underlay = other_route.underlay;
                }
                shared.routes.extend((kind > 3).then_some(route));
            }
            (7, ..) => {
                shared.public_addresses = self.original.public_addresses.clone();
                if shared.public_addresses.len() > 1 && self.generator.draw_flag(0.7) {
                    shared.public_addresses.remove(address_index);
                }
            }
            _ => {
                let (first, last) = self.original.public_ports.clone().into_inner();
                let shift = self.generator.draw_item(&[0, 1, 1000]);
                shared.public_ports = first + shift..=last + shift;
            }
        }
    }

    /// Makes a random update through the gateway process `id`, and describes it.
    fn update_config(
        &mut self,
        id: ProcessId,
        controller: &mut Controller,
        now: Instant,
    ) -> String {
        let version = controller.get_config_version();
        let marker = EndpointId(FIRST_MARKER_ID + self.markers.len() as u32);
        let (label, action) = if self.generator.draw_flag(0.25) {
            let generation = self.generator.draw_number(1..=version.generation);
            ("rollback", ConfigAction::Rollback(generation))
        } else {
            let mut shared = controller.get_settings().shared.clone();
            self.edit_config(&mut shared);
            shared.revoked_endpoints.insert(marker);
            ("apply", ConfigAction::Apply(shared))
        };
        let update = ConfigUpdate {
            resolves_conflict: self.generator.draw_flag(0.5),
            ..action.into()
        };
        let changes =
            (controller.inspect().preview_config_update(now, &update)).map(|own| own.changes);
        let result = controller.update_config(now, &update);
        let mark = match &result {
            Ok(_) => label,
            Err(SettingsError::Conflict(_)) => "conflict",
            Err(SettingsError::SharedTuples { .. }) => "refused",
            Err(SettingsError::CatchingUp) => "early",
            Err(error) => {
                self.failures.push(format!("{label} has failed: {error}"));
                "failed"
            }
        };
        *self.marks.entry(("update", mark)).or_default() += 1;
        self.markers
            .extend((mark == "apply").then_some((marker, id)));
        format!("{label} at {id:?}: {changes:?}: {result:?}")
    }
}

/// Ends a conflict in favour of the side in force, with the services of `original`.
pub fn resolve_conflict(
    controller: &mut Controller,
    now: Instant,
    original: &SharedConfig,
) -> Result<(), SettingsError> {
    let shared = SharedConfig {
        services: original.services.clone(),
        ..controller.get_settings().shared.clone()
    };
    let update = ConfigUpdate {
        resolves_conflict: true,
        ..ConfigAction::Apply(shared).into()
    };
    controller.update_config(now, &update).map(drop)
}

impl Run<'_> {
    fn list_reachable_gateways(&self) -> Vec<ProcessId> {
        let gateways = self.iter_gateways().filter(|&(index, id, _)| {
            !self.cluster.is_paused(id) && self.wrong_key_file.is_none_or(|(own, _)| own != index)
        });
        gateways.map(|(_, id, _)| id).collect()
    }

    pub fn update_config(&mut self) {
        let ids = self.list_reachable_gateways();
        if let Some(operator) = self.operator.as_mut().filter(|_| !ids.is_empty()) {
            let id = operator.generator.draw_item(&ids);
            let description = (self.cluster).update_gateway(id, |gateway, now| {
                operator.update_config(id, &mut gateway.controller, now)
            });
            (self.cluster).trace(format_args!("== {}", description.unwrap_or_default()));
        }
    }

    /// Runs the one command that ends any conflict. Call it once the faults have ended.
    pub fn restore_config(&mut self) {
        if let (Some(operator), Some(&id)) =
            (&self.operator, self.list_reachable_gateways().first())
        {
            // `list_config_divergences` reports a lasting refusal.
            self.cluster.update_gateway(id, |gateway, now| {
                resolve_conflict(&mut gateway.controller, now, &operator.original).ok()
            });
        }
    }

    /// All gateways must have one version without a conflict, and the marker of each edit whose gateway still runs.
    pub fn list_config_divergences(&self) -> Vec<String> {
        let Some(operator) = &self.operator else {
            return Vec::new();
        };
        let (mut versions, mut failures) = (BTreeSet::new(), Vec::new());
        for (index, id, gateway) in self.iter_gateways() {
            let status = (gateway.controller)
                .inspect()
                .get_config_status(self.cluster.read_clock(id));
            versions.insert(status.version.to_string());
            failures.extend(
                (status.conflict).map(|_| format!("divergence: gateway:{index} has a conflict")),
            );
            let revoked_ids = &gateway.controller.get_settings().revoked_endpoints;
            for (marker, author) in &operator.markers {
                if self.cluster.get_gateway(*author).is_some() && !revoked_ids.contains(marker) {
                    failures.push(format!(
                        "divergence: gateway:{index} lacks the edit with {marker:?}"
                    ));
                }
            }
        }
        failures.extend(
            (versions.len() > 1).then(|| format!("divergence: the versions are {versions:?}")),
        );
        failures
    }

    pub fn add_update_results(&mut self, result: &mut SeedResult) {
        result.failures.extend(self.list_config_divergences());
        if let Some(operator) = self.operator.take() {
            result.failures.extend(operator.failures);
            result.marks.extend(operator.marks);
        }
    }
}
