//! Writes the [`PlainTable`] that an XDP program reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use hashbrown::HashSet;
use pumice_wire::{
    AddressKey, Candidate, CandidateClass, FlowHashKind, Grant, GrantScope, Instant, LinkToken,
    PlainTable, ServiceId, SharedInteger, Tuple, ZoneCycle, ZoneId, mix_bits,
};

use crate::Service;
use crate::directory::Endpoint;
use crate::policy::Policy;

/// The candidates are hints, and the thresholds change no faster.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(200);
/// A quarter of the table's records. Further candidates get their grants from a worker, with their first packet.
const MAX_CANDIDATE_GRANT_COUNT: usize = 1 << 15;

/// The leased backends of one service and IP version, and the kind of their draws.
pub(crate) type ServiceCandidates<'a> =
    (Vec<(CandidateClass, Candidate, &'a Endpoint)>, FlowHashKind);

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
    /// The hashes of the last publication's grants. Each is inserted once, or a full bucket would lose a record every time.
    published_grants: HashSet<u64>,
}

impl ProgramTable {
    /// `seed` is secret, and the program has it too.
    pub fn new(memory: ProgramTableMemory, seed: u64) -> Self {
        Self {
            memory,
            seed,
            rotation: 0,
            next_publish_time: Instant::ZERO,
            published_grants: HashSet::new(),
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
    /// Each candidate gets a grant, since a storm brings the flows of backends whose packets this gateway has never had.
    pub(crate) fn publish_policy<'a>(
        &mut self,
        now: Instant,
        (policy, own_zone): (&Policy, ZoneId),
        list_candidates: impl Fn(ServiceId, bool) -> ServiceCandidates<'a>,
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
                candidates.sort_by_key(|(class, ..)| (class.zone, !class.is_established));
                let groups = candidates.chunk_by(|first, second| first.0.zone == second.0.zone);
                let groups = Vec::from_iter(groups.map(|group| {
                    let values = Vec::from_iter(group.iter().map(|&(_, candidate, _)| candidate));
                    let list = table.store_candidates(start, &values, kind == FlowHashKind::Source);
                    start += usize::from(list.length);
                    zones.insert(group[0].0.zone);
                    let established_count =
                        group.partition_point(|(class, ..)| class.is_established);
                    (group[0].0.zone, list, established_count)
                }));
                let backends = (candidates.iter().map(|&(.., backend)| backend))
                    .filter(|backend| backend.credential.claims.allows_service(service_id));
                (
                    groups,
                    Vec::from_iter(backends.map(|backend| backend.link_token)),
                )
            });
        }
        table
            .zones
            .store_zones(&Vec::from_iter(zones.iter().copied()));
        let former_grants = std::mem::take(&mut self.published_grants);
        self.published_grants.reserve(former_grants.len());
        for service in &policy.settings.services {
            let tuple = Tuple {
                source: service.address,
                destination: service.address,
            };
            let key = AddressKey::new(self.seed, policy.revision, &tuple);
            let (groups, tokens) = &lists[&get_key(service)];
            // A UDP service may share the address.
            let is_owner = (policy.find_service(service.address))
                .is_some_and(|owner| owner.service_id == service.service_id);
            let free_count = MAX_CANDIDATE_GRANT_COUNT - self.published_grants.len();
            for &token in tokens.iter().take(free_count).filter(|_| is_owner) {
                let hash =
                    mix_bits(key.hash_tuple() ^ token.secret) ^ u64::from(token.endpoint_id.0);
                self.published_grants.insert(hash);
                if !former_grants.contains(&hash) {
                    let grant = Grant {
                        scope: GrantScope::Service,
                        ports: [service.address.port; 2],
                        is_exclusive: false,
                    };
                    self.rotation = self.rotation.wrapping_add(1);
                    table.insert_grant(&key, token, grant, self.rotation);
                }
            }
            for &zone in &zones {
                // A service that has no backend in `zone` uses its largest one.
                if let Some(&(_, list, established_count)) = groups
                    .iter()
                    .max_by_key(|(own, list, _)| (*own == zone, list.length))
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
