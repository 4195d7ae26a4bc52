//! Writes the [`PlainTable`] that an XDP program reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use pumice_wire::{
    AddressKey, Candidate, CandidateClass, FlowHashKind, Grant, GrantScope, Instant, LinkToken,
    PlainTable, ServiceId, SharedInteger, Tuple, ZoneCycle, ZoneId,
};

use crate::Service;
use crate::policy::Policy;

/// The candidates are hints, and the thresholds change no faster.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(200);

/// The leased backends of one service and IP version, and the kind of their draws.
pub(crate) type ServiceCandidates = (Vec<(CandidateClass, Candidate)>, FlowHashKind);

/// The memory of a [`ProgramTable`].
pub type ProgramTableMemory = Arc<dyn AsRef<PlainTable<AtomicU64, AtomicU32>> + Send + Sync>;

/// A handle of the table. Clones share its records.
#[derive(Clone)]
pub struct ProgramTable {
    memory: ProgramTableMemory,
    seed: u64,
    /// Selects the record that a full bucket loses.
    rotation: usize,
    next_publish_time: Instant,
}

impl ProgramTable {
    /// `seed` is secret, and the program has it too.
    pub fn new(memory: ProgramTableMemory, seed: u64) -> Self {
        Self {
            memory,
            seed,
            rotation: 0,
            next_publish_time: Instant::ZERO,
        }
    }

    pub(crate) fn get_zones(&self) -> &ZoneCycle<AtomicU64> {
        &(*self.memory).as_ref().zones
    }

    /// Makes sure that the endpoint of `token` has a grant for a peer's `tuple` under `revision`. If it has none
    /// with `is_exclusive`, this records the scope and the ports that `authorize` returns.
    #[inline]
    pub(crate) fn record_grant(
        &mut self,
        revision: u64,
        tuple: &Tuple,
        token: LinkToken,
        is_exclusive: bool,
        authorize: impl FnOnce() -> Option<(GrantScope, [u16; 2])>,
    ) {
        let (table, key) = (
            (*self.memory).as_ref(),
            AddressKey::new(self.seed, revision, tuple),
        );
        let (scope, hinted_ports) = match table.find_grant(&key, token) {
            Some(grant) if grant.is_exclusive == is_exclusive => {
                (grant.scope, [tuple.destination.port; 2])
            }
            _ => {
                let Some((scope, ports)) = authorize() else {
                    return;
                };
                let grant = Grant {
                    scope,
                    ports,
                    is_exclusive,
                };
                self.rotation = self.rotation.wrapping_add(1);
                table.insert_grant(&key, token, grant, self.rotation);
                (scope, ports)
            }
        };
        if scope != GrantScope::Service && table.get_owner_hint(&key) != token.endpoint_id {
            table.set_owner_hints(&key, hinted_ports, token.endpoint_id);
        }
    }

    /// Puts `policy` in force, which ends the grants of any other. If that is a change or the time has come,
    /// it also stores the result of `list_candidates` for each service and IP version, which is `is_ipv4`.
    pub(crate) fn publish_policy(
        &mut self,
        now: Instant,
        (policy, own_zone): (&Policy, ZoneId),
        list_candidates: impl Fn(ServiceId, bool) -> ServiceCandidates,
    ) {
        let table = (*self.memory).as_ref();
        if table.revision.get() == policy.revision && now < self.next_publish_time {
            return;
        }
        table.revision.set(policy.revision);
        self.next_publish_time = now + PUBLISH_INTERVAL;
        let get_key = |service: &Service| (service.service_id, service.address.ip.is_ipv4());
        let (mut lists, mut start) = (hashbrown::HashMap::new(), 0);
        let mut zones = BTreeSet::from([own_zone]);
        for key @ (service_id, is_ipv4) in policy.settings.services.iter().map(get_key) {
            lists.entry(key).or_insert_with(|| {
                let (mut candidates, kind) = list_candidates(service_id, is_ipv4);
                candidates.sort_by_key(|(class, _)| (class.zone, !class.is_established));
                let groups = candidates.chunk_by(|first, second| first.0.zone == second.0.zone);
                Vec::from_iter(groups.map(|group| {
                    let values = Vec::from_iter(group.iter().map(|&(_, candidate)| candidate));
                    let list = table.store_candidates(start, &values, kind == FlowHashKind::Source);
                    start += usize::from(list.length);
                    zones.insert(group[0].0.zone);
                    let established_count =
                        group.partition_point(|(class, _)| class.is_established);
                    (group[0].0.zone, list, established_count)
                }))
            });
        }
        table
            .zones
            .store_zones(&Vec::from_iter(zones.iter().copied()));
        for service in &policy.settings.services {
            let tuple = Tuple {
                source: service.address,
                destination: service.address,
            };
            let key = AddressKey::new(self.seed, policy.revision, &tuple);
            for &zone in &zones {
                // A service that has no backend in `zone` uses its largest one.
                let groups = lists[&get_key(service)].iter();
                if let Some(&(_, list, established_count)) =
                    groups.max_by_key(|(own, list, _)| (*own == zone, list.length))
                {
                    self.rotation = self.rotation.wrapping_add(1);
                    table.insert_candidate_list(
                        (&key, zone),
                        list,
                        established_count,
                        self.rotation,
                    );
                }
            }
        }
    }
}
