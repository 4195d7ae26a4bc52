//! Shows a starting gateway the `via` of each routed address to which this endpoint has flows.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice_wire::codec::encode;
use pumice_wire::{Frame, Instant};

use super::Agent;
use super::input::DropReason;
use crate::FlowId;

/// With the longest claims and backups, a page fits the smallest datagram.
const PAGE_BACKUP_COUNT: usize = 5;
/// Building an index visits every flow, so all gateways' requests share one for this long.
const INDEX_LIFETIME: Duration = Duration::from_secs(2);

/// One flow for each destination of the flows to outside acceptors.
#[derive(Debug)]
pub(super) struct RoutedFlowIndex {
    pub expires_at: Instant,
    flow_ids: BTreeMap<IpAddr, FlowId>,
}

impl Agent {
    pub(super) fn send_routed_flows(
        &mut self,
        now: Instant,
        gateway: SocketAddr,
        first_ip: IpAddr,
    ) -> Result<(), DropReason> {
        let flows = &self.flows;
        let find_backup = |id| {
            let flow = flows.get_by_id(id)?;
            let backup = flow.backup.get_intact(flow.session_id)?;
            (flow.is_opener && !flow.peer_id.is_inside())
                .then_some((flow.tuple.destination.ip, backup))
        };
        let index = self.routed_flows.get_or_insert_with(|| RoutedFlowIndex {
            expires_at: now + INDEX_LIFETIME,
            flow_ids: (flows.iter_ids())
                .filter(|&id| {
                    (flows.get_by_id(id))
                        .is_some_and(|flow| matches!(flow.phase, crate::flow::Phase::Established))
                })
                .filter_map(|id| Some((find_backup(id)?.0, id)))
                .collect(),
        });
        let mut entries = (index.flow_ids.range(first_ip..)).filter_map(|(_, &id)| find_backup(id));
        let page = entries.by_ref().take(PAGE_BACKUP_COUNT);
        let frame = Frame::RoutedFlows {
            first_ip,
            backups: &Vec::from_iter(page.flat_map(|(_, backup)| encode(&backup))),
            next_ip: entries.next().map(|(ip, _)| ip),
        };
        self.send_to_controller(gateway, frame)
    }
}
