//! The tables behind flows with plain TCP peers. `docs/plain-peers.md` describes the design.
//!
//! The inside endpoint translates such a flow itself, so a gateway needs only its holder.

mod accepted_draws;
mod census;
mod egress;
mod holder_cache;
mod holder_index;
mod lookups;
mod miss_queue;

use pumice_wire::{InnerAddress, PlainAddresses, ServiceId};

pub(crate) use accepted_draws::AcceptedDraws;
pub(crate) use census::{CONTACT_PERIOD_COUNT, Census, CensusMember};
pub(crate) use egress::{
    EgressConflicts, check_egress_change, is_routable, revert_rule_changes, validate_egress_rules,
};
pub use egress::{EgressError, EgressRule, PortBlock};
pub use holder_cache::{HolderCache, HolderSlots};
pub(crate) use holder_index::{FlowHashes, HolderIndex};
pub(crate) use lookups::{Arrival, Evidence, Lookup, LookupTable, Step};

/// What the controller publishes about plain peers.
#[derive(Default)]
pub(crate) struct PlainSnapshot {
    pub holders: HolderIndex,
    pub conflicts: EgressConflicts,
    /// Each backend's services and addresses, if a peer may have given an address another name.
    pub backend_addresses: Vec<(Vec<ServiceId>, PlainAddresses)>,
}

impl PlainSnapshot {
    /// Whether a backend may hold flows of `address` under another name than that of `service_id`.
    pub fn has_foreign_holder(&self, address: InnerAddress, service_id: ServiceId) -> bool {
        (self.backend_addresses.iter()).any(|(ids, filter)| {
            !ids.contains(&service_id)
                && ids.iter().any(|&id| filter.may_contain(address, Some(id)))
        })
    }
}
