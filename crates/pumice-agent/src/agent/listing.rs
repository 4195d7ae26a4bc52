//! Lists and ends flows at an operator's request, and reports their ends to the flow log.

use pumice_wire::codec::{Field, encode};
use pumice_wire::{EndCause, FlowHandle, FlowSection, Frame, Instant};

use super::Agent;
use crate::FlowError;
use crate::cluster::DropReason;
use crate::cluster::host::LOCAL_HOST;
use crate::flow_view::is_reported;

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
            } => (
                token,
                gateway,
                self.view_flows()
                    .list_flows(now, self.endpoint_id, &filter, cursor),
            ),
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
            let flow = self
                .view_flows()
                .describe_connection(flow.sequences.last_receive_time, index);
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
            && self.flows[index].compute_handle_serial() == handle.serial
        {
            self.fail_flow(index, FlowError::Aborted);
        }
    }
}
