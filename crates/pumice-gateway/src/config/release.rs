//! Decides when a retired entry stops refusing updates, when it stops serving, and when it is forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_wire::{ConfigSummary, Instant, MAX_AWAITED_IDS};

use super::cluster_config::ClusterConfig;
use super::holders::{Holder, HolderSet};

/// Bounds the dormant entries of a cluster that has lost a gateway for good, and the reset orders that wait for
/// unknown endpoints.
const MAX_DORMANT_AGE: Duration = Duration::from_hours(24);

pub(super) type AwaitedIds = ArrayVec<u64, MAX_AWAITED_IDS>;

/// How sure a gateway is that it knows every endpoint that may hold flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Completeness {
    #[default]
    Partial,
    /// It has no sign of another endpoint, but is new or lacks a peer.
    Presumed,
    /// It has listened for `holder_timeout`, and hears every gateway that it knows of.
    Observed,
}

#[derive(Default)]
pub(crate) struct Evidence<'a> {
    pub holders: Vec<Holder<'a>>,
    pub peer_summaries: Vec<&'a ConfigSummary>,
    pub completeness: Completeness,
    /// The time in which every gateway learns of an entry.
    pub min_age: Duration,
    /// For how long a reset entry answers with RSTs.
    pub reset_duration: Duration,
}

#[derive(Default)]
pub(super) struct Release {
    /// When each entry was first checked, by its id and whether it was reset.
    check_times: BTreeMap<(u64, bool), Instant>,
    pub awaited_ids: AwaitedIds,
    /// When an order last reset an entry that had been checked before.
    pub ordered_at: Option<Instant>,
}

impl Release {
    /// Updates the retired entries of `config`, and returns whether any has changed.
    pub fn check_entries(
        &mut self,
        now: Instant,
        config: &mut ClusterConfig,
        evidence: &Evidence<'_>,
    ) -> bool {
        let holders = HolderSet::new(config, &evidence.holders);
        let (old_times, mut is_changed) = (std::mem::take(&mut self.check_times), false);
        let mut awaited_ids = Vec::new();
        config.retired.retain_mut(|entry| {
            let (key, is_reset) = ((entry.id, entry.reset.is_some()), entry.reset.is_some());
            let first_checked_at = old_times.get(&key).copied().unwrap_or(now);
            self.check_times.insert(key, first_checked_at);
            if is_reset && old_times.contains_key(&(entry.id, false)) {
                self.ordered_at = Some(now);
            }
            let age = now - first_checked_at;
            let list_possible_holders = || {
                holders
                    .iter_counts(entry)
                    .filter(|&(_, count)| count != Some(0))
            };
            if list_possible_holders().any(|(holder, _)| !holder.is_leased) {
                awaited_ids.push(entry.id);
            }
            let is_unused = list_possible_holders().next().is_none()
                && (is_reset
                    || !evidence
                        .peer_summaries
                        .iter()
                        .any(|own| own.is_awaited(entry.id)));
            let is_in_use = list_possible_holders().any(|(holder, count)| {
                count.is_some() || holder.has_flows_before(entry.generation)
            });
            let old_state = (entry.is_reserved, entry.is_dormant);
            entry.is_reserved &= !(is_unused
                && age >= evidence.min_age
                && (is_reset || evidence.completeness > Completeness::Partial));
            entry.is_dormant = !entry.is_reserved
                && match is_reset {
                    true => entry.is_dormant || age >= evidence.reset_duration,
                    false => !is_in_use,
                };
            let is_expired = entry.is_dormant && age >= MAX_DORMANT_AGE;
            let is_final =
                is_unused && evidence.completeness == Completeness::Observed || is_expired;
            let is_kept = entry.is_reserved
                || match is_reset {
                    // An endpoint that was silent learns of the order only from this entry.
                    true => !is_expired || holders.has_uninformed_holder(entry),
                    false => entry.has_plain_flows() && !is_final,
                };
            is_changed |= !is_kept || old_state != (entry.is_reserved, entry.is_dormant);
            is_kept
        });
        awaited_ids.sort_unstable();
        self.awaited_ids = awaited_ids.into_iter().take(MAX_AWAITED_IDS).collect();
        is_changed
    }
}
