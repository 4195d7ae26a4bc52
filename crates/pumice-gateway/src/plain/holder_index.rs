//! The backends that may hold a plain client's flow, computed from its tuple alone.
//!
//! A backend wins a flow with a low draw, and reports a threshold that none of its flows' draws
//! exceeds. So the holder is among the backends whose draw is within their threshold, however
//! weights and membership have changed since the flow opened.

use hashbrown::{HashMap, HashSet};
use pumice_wire::{EndpointId, FlowHashKind, Instant, ServiceId, Threshold, compute_draw};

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
    /// The index covers every flow that existed at this time at an endpoint that some gateway in
    /// contact has heard.
    pub complete_at: Instant,
    /// The services of the endpoints that have no lease, and whose flows since their last reports
    /// have no known bound.
    pub silent_services: HashSet<ServiceId>,
    /// Whether gateways in contact have listened for `holder_timeout`, so that an endpoint that none
    /// has heard counts as gone.
    pub is_warm: bool,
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
