//! The backends that may hold a plain client's flow, computed from its tuple alone.
//!
//! A backend wins a flow with a low draw, and reports a threshold that none of its flows' draws
//! exceeds. So the holder is among the backends whose draw is within their threshold, however
//! weights and membership have changed since the flow opened.

use hashbrown::HashMap;
use pumice_wire::{
    EndpointId, FlowHashKind, Incarnation, Instant, ServiceId, Threshold, compute_draw,
};

/// The hashes of one flow, indexed by [`FlowHashKind`].
pub(crate) type FlowHashes = [u64; 2];

#[derive(Clone, Copy)]
struct Holder {
    endpoint_id: EndpointId,
    max_draw: u32,
    kind: FlowHashKind,
}

/// The thresholds of all endpoints, and how far they can be trusted.
#[derive(Default)]
pub(crate) struct HolderIndex {
    holders: HashMap<ServiceId, Vec<Holder>>,
    /// The incarnations that have been out of lease for less than `holder_timeout`.
    silent_incarnations: HashMap<EndpointId, Vec<Incarnation>>,
    /// The index covers every flow that existed at this time at an endpoint that some gateway in
    /// contact has heard.
    pub complete_at: Instant,
    /// Replaces `complete_at` for the flows of each service that is configured or has a backend.
    service_complete_at: HashMap<ServiceId, Instant>,
    /// For how long gateways in contact have listened and lost no peer. Once that is a flow's `holder_timeout`,
    /// an endpoint that none has heard counts as gone.
    pub history_length: std::time::Duration,
    /// Whether a live peer has other endpoints or leases, so that it may reach a holder that this
    /// gateway cannot.
    pub has_disagreeing_peer: bool,
}

impl HolderIndex {
    pub fn insert(&mut self, endpoint_id: EndpointId, threshold: Threshold) {
        self.holders
            .entry(threshold.service_id)
            .or_default()
            .push(Holder {
                endpoint_id,
                max_draw: threshold.max_draw,
                kind: threshold.kind,
            });
    }

    pub fn insert_silent(&mut self, endpoint_id: EndpointId, incarnation: Incarnation) {
        (self.silent_incarnations.entry(endpoint_id).or_default()).push(incarnation);
    }

    pub fn get_silent_incarnations(&self, endpoint_id: EndpointId) -> &[Incarnation] {
        (self.silent_incarnations.get(&endpoint_id)).map_or(&[], Vec::as_slice)
    }

    pub fn set_complete_at(&mut self, service_id: ServiceId, time: Instant) {
        self.service_complete_at.insert(service_id, time);
    }

    /// Whether the index covers every flow that existed at `time`. Outbound flows have no `service_id`.
    pub fn is_complete(&self, service_id: Option<ServiceId>, time: Instant) -> bool {
        let limit = service_id.and_then(|id| self.service_complete_at.get(&id));
        time <= *limit.unwrap_or(&self.complete_at)
    }

    /// The candidates with their draws. The one with the lowest draw is the most likely holder.
    pub fn iter_candidates(
        &self,
        service_id: ServiceId,
        hashes: FlowHashes,
    ) -> impl Iterator<Item = (u32, EndpointId)> {
        let holders = self.holders.get(&service_id).map_or(&[][..], Vec::as_slice);
        holders.iter().filter_map(move |holder| {
            let draw = compute_draw(hashes[holder.kind as usize], holder.endpoint_id);
            (draw <= holder.max_draw).then_some((draw, holder.endpoint_id))
        })
    }
}
