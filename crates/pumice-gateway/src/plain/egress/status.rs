//! Sums what the hosts report of their blocks, for each rule.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use pumice_wire::{Claims, EgressUse};
use serde::{Deserialize, Serialize};

use super::EgressTable;

/// The use of one egress rule, as the hosts in lease report it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EgressStatus {
    /// Its public prefixes. The first names the rule.
    pub public: Vec<IpNet>,
    /// Whether it opens no flow.
    pub is_draining: bool,
    /// The hosts with a flow or a recent refusal.
    pub host_count: u64,
    /// Their flows, each of which has a port.
    pub flow_count: u64,
    /// The flows of the last minute that have found no free port.
    pub refusal_count: u64,
    /// The block with the most refusals, or else with the highest share in use.
    pub fullest_block: Option<BlockUse>,
}

/// One host's use of its block toward its busiest server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockUse {
    /// The inner address of the host.
    pub host: IpAddr,
    /// The server.
    pub server: SocketAddr,
    /// The ports in use.
    pub port_count: u16,
    /// The ports of the block.
    pub block_size: u16,
    /// The host's share of [`EgressStatus::refusal_count`].
    pub refusal_count: u32,
}

impl BlockUse {
    /// The share of the block that is in use.
    pub fn get_ratio(&self) -> f64 {
        f64::from(self.port_count) / f64::from(self.block_size)
    }
}

/// The status of each rule of `table`. A report counts only if its host has a block on that address.
pub(crate) fn summarize_egress<'a>(
    table: &EgressTable,
    reports: impl Iterator<Item = (&'a Claims, &'a EgressUse)>,
) -> Vec<EgressStatus> {
    let mut statuses = Vec::from_iter(table.iter_rules().map(|rule| EgressStatus {
        public: rule.public.clone(),
        is_draining: rule.is_draining,
        host_count: 0,
        flow_count: 0,
        refusal_count: 0,
        fullest_block: None,
    }));
    for (claims, report) in reports {
        let Some(host) = claims.get_address_for(report.public_ip) else {
            continue;
        };
        let Some((index, range)) = table.find_range(host, report.public_ip) else {
            continue;
        };
        let status = &mut statuses[index];
        status.host_count += 1;
        status.flow_count += u64::from(report.flow_count);
        status.refusal_count += u64::from(report.refusal_count);
        let block = BlockUse {
            host,
            server: report.server.into(),
            port_count: report.max_port_count,
            block_size: range.get_block_size(),
            refusal_count: report.refusal_count,
        };
        let get_rank = |own: &BlockUse| (own.refusal_count, own.get_ratio());
        if (status.fullest_block.as_ref()).is_none_or(|old| get_rank(old) < get_rank(&block)) {
            status.fullest_block = Some(block);
        }
    }
    statuses
}
