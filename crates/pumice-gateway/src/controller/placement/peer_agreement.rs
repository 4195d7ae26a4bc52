//! What one peer has reported of its possible holders, and when this gateway last had them all.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant, ServiceId, wire_struct};

use super::holder_list::{HolderList, LapseOffsets, Listing, MAX_PARTIAL_COUNT};
use crate::plain::DrawBound;

wire_struct! {
    /// One entry of a `ServiceDigests` frame.
    pub(crate) struct ServiceReport {
        pub service_id: ServiceId,
        /// Of the endpoints that may offer the service.
        pub digest: u64,
        pub partial_hashes: ArrayVec<u64, MAX_PARTIAL_COUNT>,
        /// Covers the service's flows that the sender has seen accepted in the last `window_millis`.
        pub recent_bound: DrawBound,
        pub window_millis: u32,
    }
}

/// The comparison of one of this gateway's listings with a peer's.
#[derive(Default)]
pub(super) struct Agreement {
    /// The peer has computed its latest report after this time.
    pub sent_at: Instant,
    /// The digest of that report, until this gateway has had the same one.
    unmatched_digest: Option<u64>,
    /// This gateway has had every endpoint and lease that the peer had at some time after this one.
    pub agreed_at: Instant,
    /// The latest `agreed_at` of a report that had the same endpoints as this gateway, and fewer leases.
    pub lacking_at: Instant,
}

impl Agreement {
    pub fn is_matched(&self) -> bool {
        self.unmatched_digest.is_none()
    }

    /// Call [`Self::match_digest`] afterwards.
    pub fn record_report(&mut self, sent_at: Instant, own: &Listing, digest: u64, hashes: &[u64]) {
        (self.sent_at, self.unmatched_digest) = (sent_at, Some(digest));
        if own.is_superset(digest, hashes) {
            self.agreed_at = sent_at;
        }
    }

    /// `digest` is that of this gateway's listing without the leases that the peer has reported as lapsed.
    pub fn match_lapsed_digest(&mut self, digest: u64) {
        if self.unmatched_digest == Some(digest) {
            (self.agreed_at, self.lacking_at) = (self.sent_at, self.sent_at);
        }
    }

    /// Call it whenever `own` changes.
    pub fn match_digest(&mut self, own: &Listing) {
        if self.unmatched_digest == Some(own.digest) {
            (self.unmatched_digest, self.agreed_at) = (None, self.sent_at);
        }
    }
}

/// A peer's latest [`ServiceReport`].
#[derive(Default)]
pub(super) struct PeerService {
    pub agreement: Agreement,
    /// Covers the flows that the peer has seen accepted from `covered_since` to the sending of the report.
    pub recent_bound: DrawBound,
    pub covered_since: Instant,
}

/// The reports of one process.
#[derive(Default)]
pub(super) struct PeerAgreement {
    pub heard_at: Instant,
    pub control_address: Option<SocketAddr>,
    pub is_draining: bool,
    /// The digest of the peer's list and the time from which that is complete, until this gateway has had the
    /// same list. The flag says whether both have lost the same other processes.
    pub history: Option<(u64, Instant, bool)>,
    /// On all endpoints.
    pub agreement: Agreement,
    pub services: HashMap<ServiceId, PeerService>,
    /// The peer's own bound for each silent backend, which it computed after the given time.
    pub silent_bounds: BTreeMap<EndpointId, (DrawBound, Instant)>,
    /// For the endpoints that the latest report has named as silent.
    pub lapse_offsets: LapseOffsets,
}

impl PeerAgreement {
    /// The `agreed_at` for the endpoints that may offer `service_id`, or for all.
    pub fn get_agreed_at(&self, service_id: Option<ServiceId>) -> Instant {
        let service = service_id.and_then(|service_id| self.services.get(&service_id));
        (service.map_or(Instant::ZERO, |own| own.agreement.agreed_at)).max(self.agreement.agreed_at)
    }

    /// Records a `report` that arrives `now`, and was computed after `sent_at`.
    pub fn record_service(
        &mut self,
        (now, sent_at): (Instant, Instant),
        holders: &HolderList,
        report: &ServiceReport,
    ) {
        let own = holders.get_listing(Some(report.service_id));
        let lapsed_digest =
            holders.compute_lapsed_digest(Some(report.service_id), &self.lapse_offsets);
        let service = self.services.entry(report.service_id).or_default();
        (service.agreement).record_report(sent_at, own, report.digest, &report.partial_hashes);
        service.agreement.match_digest(own);
        service.agreement.match_lapsed_digest(lapsed_digest);
        service.recent_bound = report.recent_bound;
        service.covered_since = now - Duration::from_millis(report.window_millis.into());
    }
}
