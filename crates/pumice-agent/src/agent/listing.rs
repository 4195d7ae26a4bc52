//! Lists and ends flows at an operator's request, and reports their ends to the flow log.

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    CONFIG_PAGE_LENGTH, EndCause, FlowCursor, FlowFilter, FlowHandle, FlowKey, FlowSection, Frame,
    HeldFlow, Instant, Protocol,
};

use super::Agent;
use crate::FlowError;
use crate::cluster::DropReason;
use crate::cluster::host::LOCAL_HOST;
use crate::flow::{Flow, Phase};

/// The entries that one request reads, which bounds the delay of packets to a fraction of a millisecond.
const MAX_SCAN_LENGTH: usize = 4096;
/// Leaves room for a cursor in a datagram that a page of the configuration would fit.
const MAX_ENTRY_BYTES: usize = CONFIG_PAGE_LENGTH - 64;

/// Whether this end lists and logs `flow`. Between two inside endpoints, the acceptor does.
fn is_reported(flow: &Flow) -> bool {
    matches!(flow.phase, Phase::Established) && !(flow.is_opener && flow.peer_id.is_inside())
}

impl Agent {
    pub(super) fn handle_flow_request(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let (token, gateway, (entries, next_cursor)) = match *frame {
            Frame::FlowRequest {
                token,
                gateway,
                filter,
                cursor,
            } => (token, gateway, self.list_flows(now, &filter, cursor)),
            Frame::FlowClose {
                token,
                gateway,
                mut handles,
            } => {
                while !handles.is_empty() {
                    self.close_flow(FlowHandle::read(&mut handles)?);
                }
                (token, gateway, Default::default())
            }
            _ => return Err(DropReason::Unexpected),
        };
        let page = Frame::FlowPage {
            token,
            next_cursor,
            entries: &entries,
        };
        (self.cluster).send_to_controller(gateway, page, self.config.credential.as_ref());
        Ok(())
    }

    /// One page of encoded flows from `start` on, and the cursor of the next.
    fn list_flows(
        &self,
        now: Instant,
        filter: &FlowFilter,
        start: FlowCursor,
    ) -> (Vec<u8>, Option<FlowCursor>) {
        let is_own_id = filter.endpoint_id.is_none_or(|id| id == self.endpoint_id);
        let first_index = match start.section {
            FlowSection::Connections => start.rank,
            _ => u64::MAX,
        };
        let connections = (first_index..self.flows.index_limit.into()).map(|rank| {
            let flow = self.flows.get(rank as u32);
            let is_match = flow.is_some_and(|flow| {
                is_reported(flow) && (is_own_id || filter.endpoint_id == Some(flow.peer_id))
            });
            let cursor = FlowCursor {
                rank,
                ..FlowCursor::default()
            };
            let flow = is_match.then(|| self.describe_connection(now, rank as u32));
            (cursor, flow)
        });
        let datagram_flows =
            (self.datagrams.iter()).flat_map(|table| table.iter_held_flows(now, start));
        let mut entries = Vec::new();
        for (scan_length, (cursor, flow)) in connections.chain(datagram_flows).enumerate() {
            let bytes = flow
                .filter(|flow| {
                    !flow.backup.is_empty()
                        || filter.matches_addresses([flow.inner_tuple, flow.outer_tuple])
                })
                .map_or_else(Vec::new, |flow| encode(&flow));
            if scan_length == MAX_SCAN_LENGTH || entries.len() + bytes.len() > MAX_ENTRY_BYTES {
                return (entries, Some(cursor));
            }
            entries.extend(bytes);
        }
        (entries, None)
    }

    fn describe_connection(&self, now: Instant, index: u32) -> HeldFlow {
        let (flow, plain) = (&self.flows[index], self.plain.get(index));
        let backup = (flow.backup.get_intact(flow.session_id)).filter(|_| plain.is_none());
        let idle_time = now - flow.sequences.last_receive_time;
        HeldFlow {
            handle: FlowHandle {
                section: FlowSection::Connections,
                key: FlowKey {
                    protocol: Protocol::Tcp,
                    tuple: flow.tuple,
                },
                serial: flow.serial,
            },
            inner_tuple: flow.tuple,
            outer_tuple: plain.map_or(flow.tuple, |plain| plain.record.outer_tuple),
            is_opener: flow.is_opener,
            is_closing: flow.sequences.has_received_fin(),
            idle_millis: idle_time.as_millis().try_into().ok(),
            backup: (backup.and_then(|backup| backup.0.try_into().ok())).unwrap_or_default(),
        }
    }

    /// Call it before the flow at `index` leaves its phase.
    #[inline]
    pub(super) fn report_end(&mut self, index: u32, cause: EndCause) {
        let flow = &self.flows[index];
        if !self.usage_meter.is_requested() || !is_reported(flow) {
            return;
        }
        // The flow's own gateway may have died while it was idle.
        let gateways = &self.cluster.hosts[LOCAL_HOST as usize].gateways;
        if let Some(target) =
            gateways.get_target(gateways.select_best(flow.flow_key), flow.flow_key)
        {
            let flow = self.describe_connection(flow.sequences.last_receive_time, index);
            self.usage_meter.end_flow(index, target, flow, cause);
        }
    }

    pub(super) fn send_end_reports(&mut self, now: Instant) {
        for (target, flow, cause, usage) in self.usage_meter.take_reports(now) {
            let flow = &encode(&flow);
            (self.cluster.link).push_frame(target, &Frame::FlowEnded { cause, usage, flow });
        }
    }

    /// Does nothing if the flow has ended.
    fn close_flow(&mut self, handle: FlowHandle) {
        if let Some(table) = &mut self.datagrams {
            table.close_flow(handle);
        }
        if handle.section == FlowSection::Connections
            && let Some(index) = self.flows.find_by_tuple(&handle.key.tuple)
            && self.flows[index].serial == handle.serial
        {
            self.fail_flow(index, FlowError::Aborted);
        }
    }
}
