//! Connects the [`ConfigCopy`](crate::cluster::config_copy::ConfigCopy) to the gateways and to the flows.

use std::sync::Arc;

use pumice_wire::{FlowKind, Frame, InnerAddress, Instant, ParseError, ServiceId};

use super::Agent;
use crate::cluster::DropReason;
use crate::cluster::config_copy::{FlowAddresses, FlowSource};
use crate::datagram::DatagramTable;
use crate::flow_table::FlowTable;
use crate::plain::PlainTable;
use crate::{FlowError, FlowId};

struct AgentFlows<'a>(&'a FlowTable, &'a PlainTable, Option<&'a DatagramTable>);

impl FlowSource for AgentFlows<'_> {
    fn iter_flow_ids(&self) -> impl Iterator<Item = FlowId> {
        self.0.iter_ids()
    }

    fn iter_mapped_tuples(&self) -> impl Iterator<Item = pumice_wire::Tuple> {
        self.2
            .into_iter()
            .flat_map(DatagramTable::iter_outer_tuples)
    }

    fn has_valid_cookie(&self, now: Instant, address: InnerAddress, service_id: ServiceId) -> bool {
        (self.1.cookies.offers.get(&address)).is_some_and(|(offer, expires_at)| {
            offer.threshold.service_id == service_id && now < *expires_at
        })
    }

    fn find_addresses(&self, id: FlowId) -> Option<FlowAddresses> {
        let flow = self.0.get_by_id(id).filter(|flow| flow.is_active())?;
        let Some(record) = self.1.get(id.index).map(|plain| &plain.record) else {
            return (flow.is_opener && !flow.peer_id.is_inside()).then_some(FlowAddresses {
                kind: FlowKind::Routed,
                service_id: None,
                tuple: flow.tuple,
            });
        };
        Some(FlowAddresses {
            kind: (record.threshold).map_or(FlowKind::Egress, |_| FlowKind::Inbound),
            service_id: record.threshold.map(|threshold| threshold.service_id),
            tuple: record.outer_tuple,
        })
    }
}

impl Agent {
    /// The copy of the cluster configuration, which a successor with this agent's flows needs.
    pub fn get_config_copy(&self) -> Option<&Arc<[u8]>> {
        self.cluster.config_copy.get_bytes()
    }

    /// Takes a gateway's copy, or a predecessor's [`Self::get_config_copy`].
    pub fn replace_config_copy(&mut self, now: Instant, bytes: &[u8]) -> Result<(), ParseError> {
        let flows = AgentFlows(&self.flows, &self.plain, self.datagrams.as_deref());
        for id in self.cluster.config_copy.replace_copy(now, bytes, &flows)? {
            self.fail_flow(id.index, FlowError::Aborted);
        }
        Ok(())
    }

    /// Call it before a heartbeat is built.
    pub(super) fn count_retired_flows(&mut self, now: Instant) {
        let flows = AgentFlows(&self.flows, &self.plain, self.datagrams.as_deref());
        for id in self.cluster.config_copy.count_flows(now, &flows) {
            self.fail_flow(id.index, FlowError::Aborted);
        }
    }

    pub(super) fn handle_config_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        if let Frame::CurrentRoute {
            session_id,
            entry_ids,
        } = *frame
        {
            let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
            (self.cluster.config_copy).exclude_flow(self.flows[index].get_id(index), entry_ids);
            return Ok(());
        }
        let credential = self.config.credential.as_ref();
        if let Some(copy) = self.cluster.handle_config_frame(now, frame, credential)? {
            self.replace_config_copy(now, &copy)?;
        }
        (self.cluster).request_config_pages(now, self.config.credential.as_ref());
        Ok(())
    }
}
