//! A new reservation opens no flow until every member has its generation, since an unheard one may give the same
//! tuples to another host.

use std::time::Duration;

use pumice_wire::{ConfigVersion, Instant};

use super::ConfigStore;
use crate::SharedConfig;
use crate::config::AcceptedReservations;
use crate::config::coverage::Coverage;
use crate::config::entries::Entries;

/// The latest generation that every member is known to have accepted.
pub(super) struct Acceptance {
    version: ConfigVersion,
    /// Its entries that make reservations.
    entries: Entries,
    /// Present while the generation in force has a reservation that this one lacks.
    wait: Option<Wait>,
}

struct Wait {
    accepted: SharedConfig,
    /// When [`ConfigStore::advance_acceptance`] first saw it.
    started_at: Option<Instant>,
    is_overdue: bool,
}

/// What the members report.
pub(crate) struct AcceptanceEvidence {
    /// The version in force at each member, unless some gateway may be missing from them or has not reported.
    pub member_versions: Option<Vec<ConfigVersion>>,
    /// The versions that members know to be accepted.
    pub accepted_versions: Vec<ConfigVersion>,
    pub is_catching_up: bool,
    /// How long new flows wait for the acceptance, before they are refused.
    pub timeout: Duration,
}

impl ConfigStore {
    /// It is the default while the gateway starts without saved state.
    pub fn get_accepted_version(&self) -> ConfigVersion {
        (self.acceptance.as_ref()).map_or_else(Default::default, |own| own.version)
    }

    /// Whether some reservation in force opens no flow yet.
    pub fn is_awaiting_acceptance(&self) -> bool {
        (self.acceptance.as_ref()).is_some_and(|own| own.wait.is_some())
    }

    /// It is absent if every reservation in force is accepted.
    pub fn build_accepted_reservations(&self) -> Option<AcceptedReservations> {
        let wait = self.acceptance.as_ref()?.wait.as_ref()?;
        Some(AcceptedReservations::new(
            &wait.accepted,
            &self.settings,
            wait.is_overdue,
        ))
    }

    /// Accepts the latest version that `evidence` allows.
    pub fn advance_acceptance(&mut self, now: Instant, evidence: &AcceptanceEvidence) {
        if self.is_provisional {
            return;
        }
        let (version, accepted_version) = (self.get_version(), self.get_accepted_version());
        let is_own = |other: &ConfigVersion| {
            *other == version || self.config.get_head().descends_from(*other)
        };
        let peer_versions = evidence.accepted_versions.iter().copied();
        let next_version = if self.acceptance.is_none() {
            // A gateway without saved state knows of a wait only from its peers.
            (peer_versions.max()).or((!evidence.is_catching_up).then_some(version))
        } else {
            let common_version = (evidence.member_versions.as_ref())
                .filter(|versions| !evidence.is_catching_up && versions.iter().all(is_own))
                .and_then(|versions| versions.iter().copied().chain([version]).min());
            // A join may have replaced the branch of the accepted version.
            let min_generation = accepted_version.generation + u64::from(is_own(&accepted_version));
            (peer_versions.filter(is_own).chain(common_version).max())
                .filter(|own| own.generation >= min_generation)
        };
        if let Some(version) = next_version {
            self.accept_generation(version.generation);
        }
        if let Some(Acceptance {
            wait: Some(wait), ..
        }) = &mut self.acceptance
        {
            let is_overdue = now - *wait.started_at.get_or_insert(now) >= evidence.timeout;
            self.revision +=
                u64::from(std::mem::replace(&mut wait.is_overdue, is_overdue) != is_overdue);
        }
    }

    /// Accepts `generation`, or the one in the history that is nearest to it.
    pub(super) fn accept_generation(&mut self, generation: u64) {
        let was_waiting = self.is_awaiting_acceptance();
        let (version, entries) = self.config.get_head().find_nearest_entries(generation);
        self.acceptance = Some(Acceptance {
            version,
            entries: entries.select_reservations(),
            wait: None,
        });
        self.update_wait();
        if was_waiting || self.is_awaiting_acceptance() {
            (self.revision, self.is_unsaved) = (self.revision + 1, true);
        }
    }

    /// Call it after each change of the generation in force.
    pub(super) fn update_wait(&mut self) {
        let Some(acceptance) = &mut self.acceptance else {
            return;
        };
        let accepted = (acceptance.entries != self.config.get_head().entries.select_reservations())
            // Entries that cannot be decoded have reserved nothing.
            .then(|| acceptance.entries.to_shared().unwrap_or_default())
            .filter(|own| !Coverage::new(own).has_reservations_of(&self.settings));
        let old_wait = acceptance.wait.take();
        acceptance.wait = accepted.map(|accepted| {
            old_wait.unwrap_or(Wait {
                accepted,
                started_at: None,
                is_overdue: false,
            })
        });
    }
}
