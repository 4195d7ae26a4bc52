//! The flow log, which says who held a public tuple at a given time.
//!
//! A gateway writes a flow's record before it forwards the SYN-ACK, so the files of all gateways
//! together have every flow that was established within their retention. `journal/flow-log.md` has the reasons.

mod files;
mod holders;
mod outcomes;
mod power_loss;
mod query;
mod retention;
mod writer;

use jiff::Timestamp;
use pumice_config::FormatVersion;
use pumice_gateway::FlowEventKind;
use pumice_wire::Protocol;
use serde::{Deserialize, Serialize};

pub use holders::{AddressProof, Holder, Relation};
pub use outcomes::FlowEnding;
pub use query::TupleHistory;
pub(crate) use retention::Retention;
pub(crate) use writer::FlowLogWriter;

use crate::flow_description::FlowDescription;

/// One line of a file.
#[derive(Debug, Serialize, Deserialize)]
struct Record {
    version: FormatVersion<1>,
    time: Timestamp,
    #[serde(with = "EventName")]
    event: FlowEventKind,
    /// Marks the `recovered` record of a migration. Earlier readers skip a field, but no event.
    /// It is absent in the records of earlier releases, which logged no migration.
    migrated: Option<bool>,
    /// Absent for TCP.
    #[serde(default, skip_serializing_if = "Protocol::is_tcp")]
    protocol: Protocol,
    flow: FlowDescription,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "FlowEventKind", rename_all = "snake_case")]
enum EventName {
    Opened,
    Recovered,
    OpenerFinished,
    AcceptorFinished,
    Reset,
    #[serde(rename = "recovered", skip_deserializing)]
    Migrated,
}
