//! The incarnations that may hold plain flows, with running digests that gateways compare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use indexmap::IndexMap;
use pumice_wire::{EndpointId, Incarnation, Instant, ServiceId, Threshold, mix_bits};
use smallvec::SmallVec;

use crate::plain::{AcceptedDraws, DrawBound};

/// A report with this many hashes fits the smallest datagram. More partial endpoints are not listed.
pub(super) const MAX_PARTIAL_COUNT: usize = 120;

/// An incarnation that has neither departed nor had a successor. An identifier may have several.
pub(crate) struct Member {
    pub endpoint_id: EndpointId,
    pub incarnation: Incarnation,
    /// The claims of its credential.
    pub services: SmallVec<[ServiceId; 2]>,
    pub lease_end: Instant,
    /// From then on it counts as gone.
    pub expires_at: Instant,
    /// The gateways whose answers it has last reported.
    pub answering_gateway_count: u8,
    /// `thresholds` were computed after this time.
    pub reported_at: Instant,
    /// Sorted.
    pub thresholds: SmallVec<[Threshold; 2]>,
    pub accepted_draws: Arc<[AcceptedDraws; 2]>,
}

impl Member {
    pub fn may_offer(&self, service_id: ServiceId) -> bool {
        self.services.iter().any(|claim| claim.covers(service_id))
    }

    /// The thresholds that it has reported for `service_id`.
    pub fn iter_thresholds(&self, service_id: ServiceId) -> impl Iterator<Item = &Threshold> {
        let start = (self.thresholds).partition_point(|own| own.service_id < service_id);
        (self.thresholds[start..].iter()).take_while(move |own| own.service_id == service_id)
    }

    /// Covers each flow that this gateway has heard of or has seen accepted.
    pub fn compute_own_bound(&self) -> DrawBound {
        let reported = self.thresholds.iter().map(DrawBound::from_threshold);
        reported.fold(
            DrawBound::from_records(&self.accepted_draws),
            DrawBound::merge,
        )
    }

    fn compute_term(&self, state: MemberState) -> Term {
        let identity = u64::from(self.endpoint_id.0) << 32 | u64::from(self.incarnation.0);
        let compute_hash = |is_leased| mix_bits(mix_bits(identity) ^ u64::from(is_leased));
        Term {
            hash: compute_hash(state != MemberState::Silent),
            silent_hash: (state != MemberState::Leased).then(|| compute_hash(false)),
        }
    }

    /// It is `None` once the member has expired.
    fn get_state(&self, now: Instant, gateway_count: usize) -> Option<MemberState> {
        let lacks_gateway = usize::from(self.answering_gateway_count) < gateway_count;
        match (now < self.lease_end, lacks_gateway) {
            (true, false) => Some(MemberState::Leased),
            (true, true) => Some(MemberState::PartlyLeased),
            (false, _) => (now < self.expires_at).then_some(MemberState::Silent),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MemberState {
    Leased,
    /// It has a lease here, but some gateway does not answer it.
    PartlyLeased,
    Silent,
}

/// A member's part of a [`Listing`].
#[derive(Clone, Copy)]
struct Term {
    hash: u64,
    /// The `hash` that it has without a lease. It is present if some gateway does not have it in lease.
    silent_hash: Option<u64>,
}

/// A summary of some members and their leases, in any order.
#[derive(Default)]
pub(super) struct Listing {
    pub digest: u64,
    /// The members that some gateway does not have in lease: the term of each in `digest`, by its term
    /// without a lease.
    partial_hashes: BTreeMap<u64, u64>,
    /// The sum of the other members' terms.
    common_digest: u64,
}

impl Listing {
    /// The terms of the members that some gateway does not have in lease, unless they exceed a report.
    pub fn iter_partial_hashes(&self) -> impl Iterator<Item = u64> {
        let count = Some(self.partial_hashes.len()).filter(|&count| count <= MAX_PARTIAL_COUNT);
        (self.partial_hashes.values().copied()).take(count.unwrap_or(0))
    }

    pub fn has_partial_members(&self) -> bool {
        !self.partial_hashes.is_empty()
    }

    /// Whether this listing has every member and every lease of one with `digest` and `partial_hashes`.
    ///
    /// A lease that only the peer has must remain a disagreement: this gateway would otherwise take that
    /// endpoint for gone after `holder_timeout`.
    pub fn is_superset(&self, digest: u64, partial_hashes: &[u64]) -> bool {
        let is_known = |hash: &u64| {
            self.partial_hashes.contains_key(hash)
                || self.partial_hashes.values().any(|own| own == hash)
        };
        self.common_digest == (partial_hashes.iter().copied()).fold(digest, u64::wrapping_sub)
            && partial_hashes.iter().all(is_known)
    }

    fn add_term(&mut self, term: Term) {
        self.digest = self.digest.wrapping_add(term.hash);
        match term.silent_hash {
            Some(key) => drop(self.partial_hashes.insert(key, term.hash)),
            None => self.common_digest = self.common_digest.wrapping_add(term.hash),
        }
    }

    fn remove_term(&mut self, term: Term) {
        self.digest = self.digest.wrapping_sub(term.hash);
        match term.silent_hash {
            Some(key) => drop(self.partial_hashes.remove(&key)),
            None => self.common_digest = self.common_digest.wrapping_sub(term.hash),
        }
    }
}

/// What the end of some leases adds to the digest of each family's listing, and under `None` to that of all members.
#[derive(Default)]
pub(super) struct LapseOffsets(HashMap<Option<u64>, u64>);

/// The listings of all members, and of each service's.
#[derive(Default)]
struct Listings {
    all: Listing,
    /// By the family of each claim.
    services: HashMap<u64, Listing>,
    /// The services whose listing may have changed since [`HolderList::take_changed_services`].
    changed_services: BTreeSet<ServiceId>,
}

impl Listings {
    fn apply(&mut self, member: &Member, state: MemberState, change: fn(&mut Listing, Term)) {
        let term = member.compute_term(state);
        change(&mut self.all, term);
        for &service_id in &member.services {
            change(
                self.services.entry(service_id.get_family()).or_default(),
                term,
            );
            self.changed_services.insert(service_id);
        }
    }
}

/// A copy of what the registry has of the possible holders. It is small enough for frequent passes.
#[derive(Default)]
pub(super) struct HolderList {
    /// Each has the state with which it is in `listings`.
    members: IndexMap<EndpointId, SmallVec<[(Member, MemberState); 1]>, FixedState>,
    listings: Listings,
    gateway_count: usize,
    /// Whether a member or a lease has been added since [`Self::take_addition`].
    has_addition: bool,
}

impl HolderList {
    pub fn take_addition(&mut self) -> bool {
        std::mem::take(&mut self.has_addition)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Member> {
        self.members.values().flatten().map(|(member, _)| member)
    }

    /// The listing of the members that may offer `service_id`, or of all members. It is the latter too while
    /// a member may offer any service.
    pub fn get_listing(&self, service_id: Option<ServiceId>) -> &Listing {
        static EMPTY: Listing = Listing {
            digest: 0,
            partial_hashes: BTreeMap::new(),
            common_digest: 0,
        };
        match self.select_family(service_id) {
            Some(family) => self.listings.services.get(&family).unwrap_or(&EMPTY),
            None => &self.listings.all,
        }
    }

    /// The key of the listing for `service_id`, or `None` for that of all members.
    fn select_family(&self, service_id: Option<ServiceId>) -> Option<u64> {
        let any_listing = self.listings.services.get(&ServiceId::ANY.get_family());
        (service_id.map(ServiceId::get_family))
            .filter(|_| any_listing.is_none_or(|listing| listing.digest == 0))
    }

    /// Adds to `offsets` how the digests would change if the members with `endpoint_id` lost their leases.
    pub fn add_lapse_offsets(&self, endpoint_id: EndpointId, offsets: &mut LapseOffsets) {
        for (member, state) in self.members.get(&endpoint_id).into_iter().flatten() {
            let [old, new] = [*state, MemberState::Silent].map(|own| member.compute_term(own).hash);
            let families = member.services.iter().map(|id| Some(id.get_family()));
            for family in families.chain([None]).filter(|_| old != new) {
                let offset = offsets.0.entry(family).or_default();
                *offset = offset.wrapping_add(new.wrapping_sub(old));
            }
        }
    }

    /// The digest of [`Self::get_listing`] after the lapses of `offsets`. A peer that has this digest has the same
    /// members, and no lease that this gateway lacks.
    pub fn compute_lapsed_digest(
        &self,
        service_id: Option<ServiceId>,
        offsets: &LapseOffsets,
    ) -> u64 {
        let family = self.select_family(service_id);
        let offset = offsets.0.get(&family).copied().unwrap_or(0);
        self.get_listing(service_id).digest.wrapping_add(offset)
    }

    /// Whether a member with the identifier `endpoint_id` has `threshold` or a higher one.
    pub fn covers_threshold(&self, endpoint_id: EndpointId, threshold: &Threshold) -> bool {
        let members = self.members.get(&endpoint_id).into_iter().flatten();
        members
            .flat_map(|(member, _)| member.iter_thresholds(threshold.service_id))
            .any(|own| own.kind == threshold.kind && own.max_draw >= threshold.max_draw)
    }

    pub fn take_changed_services(&mut self) -> BTreeSet<ServiceId> {
        std::mem::take(&mut self.listings.changed_services)
    }

    /// Replaces the members with the identifier `endpoint_id`. `period` is the configured heartbeat period.
    pub fn replace_members(
        &mut self,
        (now, period): (Instant, Duration),
        endpoint_id: EndpointId,
        members: impl Iterator<Item = Member>,
    ) {
        let list = self.members.entry(endpoint_id).or_default();
        let mut old_states = SmallVec::<[_; 2]>::new();
        for (member, state) in list.drain(..) {
            old_states.push((member.incarnation, state));
            self.listings.apply(&member, state, Listing::remove_term);
        }
        for member in members {
            let Some(state) = member.get_state(now, self.gateway_count) else {
                continue;
            };
            for draws in member.accepted_draws.iter() {
                draws.rotate_generations(now, period, member.reported_at);
            }
            self.has_addition |= !old_states.iter().any(|&(incarnation, old_state)| {
                incarnation == member.incarnation
                    && (old_state != MemberState::Silent || state == MemberState::Silent)
            });
            self.listings.apply(&member, state, Listing::add_term);
            list.push((member, state));
        }
        if list.is_empty() {
            self.members.swap_remove(&endpoint_id);
        }
    }

    /// Applies the ends of leases and of `holder_timeout`, and the size of the cluster.
    pub fn advance_to(&mut self, now: Instant, gateway_count: usize) {
        self.gateway_count = gateway_count;
        let mut update_member = |(member, state): &mut (Member, MemberState)| {
            let new_state = member.get_state(now, gateway_count);
            if new_state != Some(*state) {
                self.listings.apply(member, *state, Listing::remove_term);
                if let Some(new_state) = new_state {
                    self.listings.apply(member, new_state, Listing::add_term);
                    *state = new_state;
                }
            }
            new_state.is_some()
        };
        let mut expired_ids = Vec::new();
        for (&endpoint_id, list) in &mut self.members {
            list.retain(&mut update_member);
            expired_ids.extend(list.is_empty().then_some(endpoint_id));
        }
        for endpoint_id in expired_ids {
            self.members.swap_remove(&endpoint_id);
        }
        (self.listings.services).retain(|_, own| own.digest != 0 || !own.partial_hashes.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::fixture::{PERIOD, create_instant};

    /// Gives the backend `id` of the service `id % 2` a lease that ends at `lease_end_millis`.
    fn insert_backend(list: &mut HolderList, id: u32, lease_end_millis: u64) {
        let member = Member {
            endpoint_id: EndpointId(id),
            incarnation: Incarnation(1),
            services: [ServiceId((id % 2).into())].into_iter().collect(),
            lease_end: create_instant(lease_end_millis),
            expires_at: create_instant(lease_end_millis + 10_000),
            answering_gateway_count: 2,
            reported_at: Instant::ZERO,
            thresholds: SmallVec::new(),
            accepted_draws: Arc::default(),
        };
        list.replace_members(
            (Instant::ZERO, PERIOD),
            EndpointId(id),
            [member].into_iter(),
        );
    }

    fn create_list(leases: &[(u32, u64)]) -> HolderList {
        let mut list = HolderList::default();
        for &(id, lease_end_millis) in leases {
            insert_backend(&mut list, id, lease_end_millis);
        }
        list
    }

    fn list_digests(list: &HolderList) -> [u64; 3] {
        [None, Some(ServiceId(0)), Some(ServiceId(1))].map(|id| list.get_listing(id).digest)
    }

    #[test]
    fn digests_depend_only_on_the_present_members() {
        let mut list = create_list(&[(1, 1000), (2, 1000), (3, 1000), (4, 1000)]);
        insert_backend(&mut list, 2, 50_000);
        insert_backend(&mut list, 3, 50_000);
        list.replace_members((Instant::ZERO, PERIOD), EndpointId(4), [].into_iter());
        for (millis, gateway_count) in [(500, 3), (2000, 2), (11_000, 2)] {
            list.advance_to(create_instant(millis), gateway_count);
        }
        let expected = create_list(&[(3, 50_000), (2, 50_000)]);
        assert_eq!(list_digests(&list), list_digests(&expected));
        assert_eq!(list.get_listing(None).iter_partial_hashes().count(), 0);
    }

    #[test]
    fn lapse_changes_only_the_listings_of_its_backend() {
        let [mut lapsed, leased] = [1000, 5000].map(|end| create_list(&[(1, end), (2, 5000)]));
        lapsed.advance_to(create_instant(2000), 2);
        let [left, right] = [&lapsed, &leased].map(list_digests);
        assert_eq!([0, 1, 2].map(|i| left[i] == right[i]), [false, true, false]);
        assert!(!lapsed.get_listing(None).is_superset(right[0], &[]));
    }

    #[test]
    fn list_with_too_many_silent_members_is_no_subset_of_one_with_more_leases() {
        for (count, expected) in [(MAX_PARTIAL_COUNT, true), (MAX_PARTIAL_COUNT + 1, false)] {
            let silent = Vec::from_iter((1..=count as u32).map(|id| (id, 1000)));
            let [mut peer, mut own] = [(); 2].map(|()| create_list(&silent));
            insert_backend(&mut own, 1, 5000);
            for list in [&mut peer, &mut own] {
                list.advance_to(create_instant(2000), 3);
            }
            let (peer, own) = (peer.get_listing(None), own.get_listing(None));
            let hashes = Vec::from_iter(peer.iter_partial_hashes());
            assert_eq!(own.is_superset(peer.digest, &hashes), expected);
        }
    }
}
