//! Decides when "no candidate holds this flow" is evidence that nobody does.
//!
//! That needs a complete list of the endpoints. Gateways compare digests of their lists, and one
//! that has just started must first listen for `holder_timeout`, or agree with a peer that has.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_wire::{EndpointId, Incarnation, Instant, ServiceId, Threshold, mix_bits};

use super::HolderIndex;

/// A peer, or this gateway's own timer, that is absent for this many periods is out of contact.
const CONTACT_PERIOD_COUNT: u32 = 3;

/// A directory entry that has not departed.
pub(crate) struct CensusMember<'a> {
    pub endpoint_id: EndpointId,
    pub incarnation: Incarnation,
    pub services: &'a [ServiceId],
    pub lease_end: Instant,
    /// `thresholds` were computed after this time.
    pub reported_at: Instant,
    pub thresholds: &'a [Threshold],
}

#[derive(Default)]
struct PeerAgreement {
    heard_at: Instant,
    /// The peer had the same list as this gateway at some time after this one.
    agreed_at: Instant,
    is_agreeing: bool,
}

/// One gateway's knowledge of how complete its directory is.
pub(crate) struct Census {
    holder_timeout: Duration,
    warm_at: Instant,
    updated_at: Instant,
    /// By a random identifier of each process, so that a restart does not end a disagreement.
    peers: BTreeMap<u64, PeerAgreement>,
}

impl Census {
    pub fn new(now: Instant, holder_timeout: Duration) -> Self {
        Self {
            holder_timeout,
            warm_at: now + holder_timeout,
            updated_at: now,
            peers: BTreeMap::new(),
        }
    }

    /// A hash of the possible holders and of which of them are in lease, in any order.
    pub fn compute_digest<'a>(
        &self,
        now: Instant,
        members: impl Iterator<Item = CensusMember<'a>>,
    ) -> u64 {
        let hashes = members
            .filter(|member| self.is_possible_holder(now, member))
            .map(|member| {
                let identity =
                    u64::from(member.endpoint_id.0) << 32 | u64::from(member.incarnation.0);
                mix_bits(mix_bits(identity) ^ u64::from(now < member.lease_end))
            });
        hashes.fold(0, u64::wrapping_add)
    }

    /// The time until this gateway's list can be trusted, which a peer with the same list adopts.
    pub fn get_warm_up_time(&self, now: Instant) -> Duration {
        let disagreements = self.peers.values().filter(|peer| !peer.is_agreeing);
        let times = disagreements.map(|peer| peer.heard_at + self.holder_timeout);
        times.fold(self.warm_at, Instant::max) - now
    }

    /// Records a peer's report. `warm_up_time` is given if its digest equals this gateway's.
    pub fn handle_report(
        &mut self,
        now: Instant,
        period: Duration,
        process_id: u64,
        warm_up_time: Option<Duration>,
    ) {
        let agreement = self.peers.entry(process_id).or_default();
        agreement.heard_at = now;
        agreement.is_agreeing = warm_up_time.is_some();
        if let Some(warm_up_time) = warm_up_time {
            // One period allows for the report's delay.
            agreement.agreed_at = Instant::ZERO + (now - Instant::ZERO).saturating_sub(period);
            self.warm_at = self.warm_at.min(now + warm_up_time);
        }
    }

    /// Builds the index. Call it several times a `period`. `is_isolated` says that this gateway
    /// has lost most of its endpoints, so that their silence says nothing about them.
    pub fn build_index<'a>(
        &mut self,
        now: Instant,
        period: Duration,
        is_isolated: bool,
        members: impl Iterator<Item = CensusMember<'a>>,
    ) -> HolderIndex {
        let contact_timeout = period * CONTACT_PERIOD_COUNT;
        let was_paused = now - std::mem::replace(&mut self.updated_at, now) > contact_timeout;
        if was_paused || is_isolated {
            self.warm_at = now + self.holder_timeout;
        }
        // A peer that left in disagreement may have been the only one to hear some endpoint.
        self.peers.retain(|_, peer| match peer.is_agreeing {
            true => now - peer.heard_at < contact_timeout,
            false => now - peer.heard_at < self.holder_timeout.max(contact_timeout),
        });
        let mut index = HolderIndex::default();
        index.is_warm = now >= self.warm_at;
        index.complete_at = self
            .peers
            .values()
            .map(|peer| peer.agreed_at)
            .fold(now, Instant::min);
        for member in members.filter(|member| self.is_possible_holder(now, member)) {
            if now < member.lease_end {
                index.complete_at = index.complete_at.min(member.reported_at);
            } else {
                index.silent_services.extend(member.services);
            }
            for &threshold in member.thresholds {
                index.insert(member.endpoint_id, threshold);
            }
        }
        index
    }

    fn is_possible_holder(&self, now: Instant, member: &CensusMember<'_>) -> bool {
        now < member.lease_end + self.holder_timeout
    }
}
