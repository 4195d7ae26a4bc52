//! A diagnosis for the operator. `docs/runbook.md` has an entry for each kind.

use std::fmt;

use pumice_wire::EndpointId;
use serde::{Deserialize, Serialize};

use crate::flow_description::FlowEnd;

/// One cause of lost or delayed connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// What is wrong.
    pub kind: ProblemKind,
    /// The gateway, endpoint, service, destination or configuration key at fault.
    pub subject: String,
    /// The evidence, as a sentence.
    pub detail: String,
    /// For a configuration key that differs: the gateways that have each value, the fewest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sides: Vec<Vec<String>>,
}

impl Problem {
    pub(crate) fn for_endpoint(kind: ProblemKind, id: EndpointId, detail: String) -> Self {
        Self::new(kind, FlowEnd::EndpointId(id.0), detail)
    }

    pub(crate) fn new(kind: ProblemKind, subject: impl ToString, detail: impl ToString) -> Self {
        Self {
            kind,
            subject: subject.to_string(),
            detail: detail.to_string(),
            sides: Vec::new(),
        }
    }
}

/// The kinds of [`Problem`], the most severe first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// A gateway has other keys or another secret than its cluster.
    WrongKeyFile,
    /// Two updates of the cluster configuration were made without knowledge of each other.
    ConfigConflict,
    /// A gateway lacks the latest generation of the cluster configuration.
    StaleConfig,
    /// Gateways have different values of a key that should be equal in their files.
    SettingsDiffer,
    /// A gateway has a change in its file that the cluster configuration refuses.
    SettingsNotApplied,
    /// A gateway cannot write to its `state_directory`.
    ConfigNotSaved,
    /// An egress rule can never match.
    ShadowedEgressRule,
    /// A gateway's host lacks the anycast address, or does not route plain peers to it.
    HostNotReady,
    /// A service has no active backend.
    NoBackend,
    /// A service address refuses every client, although its service has active backends.
    AddressRefusesClients,
    /// A member has stopped reporting.
    SilentGateway,
    /// A gateway cannot write its flow log, and so opens no flow.
    FlowLogBlocked,
    /// Datagrams to a gateway are lost.
    PacketLoss,
    /// A destination uses every public address and port.
    PortsExhausted,
    /// A host has recently used its whole block of an egress rule toward one server.
    EgressPortsExhausted,
    /// A backend rejects connections because nothing listens on its port.
    NotListening,
    /// A backend answers SYNs much later than the others.
    SlowBackend,
    /// A backend offers a service that the configuration lacks.
    UnknownService,
    /// A gateway has `xdp.interfaces`, but its workers do the forwarding.
    XdpUnused,
    /// A kind that only a later version knows.
    #[serde(other)]
    Other,
}

impl fmt::Display for ProblemKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}: {}", self.kind, self.subject, self.detail)
    }
}
