//! The tables behind flows with plain TCP peers. `docs/development/protocol.md` has the rules.
//!
//! The inside endpoint translates such a flow itself, so a gateway needs only its holder.

mod accepted_draws;
mod deep_searches;
mod egress;
mod holder_cache;
mod holder_index;
mod lookups;
mod preference;
mod program_table;
mod zone_order;

pub(crate) use accepted_draws::{AcceptedDraws, DrawBound, ServiceDraws};
pub(crate) use deep_searches::count_best_candidates;
pub use egress::{
    BlockAllocation, BlockRange, BlockSize, BlockUse, Destination, EgressError, EgressRule,
    EgressStatus, PortBlock,
};
pub(crate) use egress::{
    EgressTable, intersect_ports, summarize_egress, validate_egress, validate_egress_rules,
};
pub(crate) use holder_cache::UdpHolderCache;
pub use holder_cache::{HolderCache, HolderSlots};
pub(crate) use holder_index::{FlowHashes, HolderIndex, Precision, classify_backend};
pub(crate) use lookups::{Arrival, Evidence, Lookup, LookupTable, Pass, Step, add_denier};
pub(crate) use preference::Preference;
pub(crate) use program_table::ServiceCandidates;
pub use program_table::{ProgramTable, ProgramTableMemory};
pub(crate) use pumice_wire::is_routable;
pub(crate) use zone_order::interleave_zones;

/// What the controller publishes about plain peers.
#[derive(Default)]
pub(crate) struct PlainSnapshot {
    pub holders: HolderIndex,
    pub service_draws: ServiceDraws,
}
