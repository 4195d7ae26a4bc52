//! The cluster configuration: the shared keys, their history, and the entries that only flows still use.
//!
//! `docs/development/protocol.md` has the rules, and `journal/cluster-configuration.md` the reasons.

mod accepted;
mod cluster_config;
mod coverage;
mod ended_flows;
mod entries;
mod generation;
mod holders;
mod partial_reports;
mod protocols;
mod release;
mod reservation;
mod retired;
mod signature;
mod store;
mod sync;
mod types;
mod underlay;

pub use self::entries::{MAX_PUBLIC_ADDRESS_COUNT, decode_config_entry};
pub(crate) use accepted::AcceptedReservations;
pub(crate) use entries::{iter_addresses, list_changes};
pub(crate) use holders::Holder;
pub(crate) use partial_reports::PartialReports;
pub(crate) use release::{Completeness, Evidence};
pub(crate) use reservation::{AddressSet, get_address_range};
pub(crate) use retired::{Owner, RetiredIndex};
pub(crate) use signature::CopyError;
pub(crate) use store::{AcceptanceEvidence, Arrival, ConfigStore, UpdateContext};
pub(crate) use sync::{ConfigSync, Source};
pub use types::{
    ConfigAction, ConfigChange, ConfigConflict, ConfigOrigin, ConfigStatus, ConfigUpdate,
    GenerationSummary, RetiredStatus, UpdatePreview,
};
pub(crate) use underlay::Underlay;

/// A 64-bit hash of the JSON encoding of `value`.
fn compute_digest(value: &impl serde::Serialize) -> u64 {
    let hash = blake3::hash(encode_json(value).as_bytes());
    u64::from_be_bytes(hash.as_bytes().as_chunks().0[0])
}

fn encode_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("every map has string keys")
}
