//! A flow as the admin API and the flow log write it.

use std::fmt;
use std::net::SocketAddr;

use pumice_gateway::{Locator, Session};
use serde::{Deserialize, Serialize};

/// The addresses and ends of one flow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowDescription {
    /// The upper 32 bits of the session id, in hexadecimal. The whole id is a secret of the flow.
    pub session: String,
    /// The opener's own inner address.
    pub source: SocketAddr,
    /// The inner address that the opener connected to.
    pub destination: SocketAddr,
    /// The translated source, which the acceptor sees.
    pub public_source: SocketAddr,
    /// The acceptor's own inner address.
    pub public_destination: SocketAddr,
    /// The end that sent the SYN.
    pub opener: FlowEnd,
    /// The end that answered it.
    pub acceptor: FlowEnd,
}

/// One end of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowEnd {
    /// An inside endpoint, by the identifier in its credential.
    EndpointId(u32),
    /// An outside endpoint, by its UDP address.
    Underlay(SocketAddr),
}

impl From<Locator> for FlowEnd {
    fn from(locator: Locator) -> Self {
        match locator {
            Locator::Inside { endpoint_id, .. } => Self::EndpointId(endpoint_id.0),
            Locator::Outside(address) => Self::Underlay(address),
        }
    }
}

impl fmt::Display for FlowEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::EndpointId(id) => write!(formatter, "endpoint {id}"),
            Self::Underlay(address) => write!(formatter, "outside {address}"),
        }
    }
}

impl From<&Session> for FlowDescription {
    fn from(session: &Session) -> Self {
        Self {
            session: format!("{:08x}", session.session_id.0 >> 32),
            source: session.opener_tuple.source.into(),
            destination: session.opener_tuple.destination.into(),
            public_source: session.public_tuple.source.into(),
            public_destination: session.public_tuple.destination.into(),
            opener: session.opener.into(),
            acceptor: session.acceptor.into(),
        }
    }
}
