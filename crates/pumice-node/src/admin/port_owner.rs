//! `/owner`: which host has a public port of an egress rule. It needs no log.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};

use super::cluster::collect_cluster;
use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::runtime::{ControlLoop, Node};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OwnerQuery {
    public: SocketAddr,
}

/// The body of `/owner`, which is `null` for a port that no rule assigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortOwner {
    /// The inner address of the host.
    pub inner_address: IpAddr,
    /// The lowest and the highest port that the host has on this public address.
    pub ports: (u16, u16),
    /// The endpoint in the directory with that inner address.
    pub endpoint_id: Option<u32>,
}

impl AdminClient {
    /// Fetches `/owner`.
    pub fn fetch_port_owner(&self, public: SocketAddr) -> Result<Option<PortOwner>, AdminError> {
        self.query_json("/owner", &OwnerQuery { public })
    }
}

pub(super) async fn get_port_owner(
    State(node): State<Arc<Node>>,
    Query(query): Query<OwnerQuery>,
) -> Result<Json<Option<PortOwner>>, ApiError> {
    // A dual-stack server reports an IPv4 peer in the IPv4-mapped form.
    let public = SocketAddr::new(query.public.ip().to_canonical(), query.public.port());
    // Retired rules still have flows.
    let get_ranges = |control: &mut ControlLoop| {
        Vec::from_iter(control.controller.inspect().iter_block_ranges().cloned())
    };
    let (cluster, ranges) = (
        collect_cluster(&node).await?,
        node.control.call(get_ranges).await?,
    );
    Ok(Json(ranges.iter().find_map(|range| {
        let inner_address = range.find_owner(public.into())?;
        let entries = cluster
            .endpoints
            .iter()
            .filter(|entry| entry.inner_addresses.contains(&inner_address));
        Some(PortOwner {
            inner_address,
            ports: range.find_block(inner_address)?.ports.into_inner(),
            endpoint_id: entries
                .max_by_key(|entry| entry.state == "leased")
                .map(|entry| entry.endpoint_id),
        })
    })))
}
