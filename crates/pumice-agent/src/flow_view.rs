//! Reads an agent's flows of every kind, for an operator's listing and for the configuration's retired entries.

use pumice_wire::codec::encode;
use pumice_wire::{
    CONFIG_PAGE_LENGTH, EndpointId, FlowCursor, FlowFilter, FlowHandle, FlowKey, FlowKind,
    FlowSection, HeldFlow, InnerAddress, Instant, Protocol, ServiceId, Tuple,
};

use crate::FlowId;
use crate::cluster::config_copy::{FlowAddresses, FlowSource};
use crate::datagram::DatagramTable;
use crate::flow::{Flow, Phase};
use crate::flow_table::FlowTable;
use crate::plain::PlainTable;

/// The entries that one request reads, which bounds the delay of packets to a fraction of a millisecond.
const MAX_SCAN_LENGTH: usize = 4096;
/// Leaves room for a cursor in a datagram that a page of the configuration would fit.
const MAX_ENTRY_BYTES: usize = CONFIG_PAGE_LENGTH - 64;

/// Whether this end lists and logs `flow`. Between two inside endpoints, the acceptor does.
pub(crate) fn is_reported(flow: &Flow) -> bool {
    matches!(flow.phase, Phase::Established) && !(flow.is_opener && flow.peer_id.is_inside())
}

pub(crate) struct FlowView<'a> {
    flows: &'a FlowTable,
    plain: &'a PlainTable,
    datagrams: Option<&'a DatagramTable>,
}

impl<'a> FlowView<'a> {
    pub fn new(
        flows: &'a FlowTable,
        plain: &'a PlainTable,
        datagrams: &'a Option<Box<DatagramTable>>,
    ) -> Self {
        Self {
            flows,
            plain,
            datagrams: datagrams.as_deref(),
        }
    }

    /// One page of encoded flows from `start` on, and the cursor of the next. `own_id` names this endpoint.
    pub fn list_flows(
        &self,
        now: Instant,
        own_id: EndpointId,
        filter: &FlowFilter,
        start: FlowCursor,
    ) -> (Vec<u8>, Option<FlowCursor>) {
        let is_own_id = filter.endpoint_id.is_none_or(|id| id == own_id);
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
            (self.datagrams.into_iter()).flat_map(|table| table.iter_held_flows(now, start));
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

    pub fn describe_connection(&self, now: Instant, index: u32) -> HeldFlow {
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
                serial: flow.compute_handle_serial(),
            },
            inner_tuple: flow.tuple,
            outer_tuple: plain.map_or(flow.tuple, |plain| plain.record.outer_tuple),
            is_opener: flow.is_opener,
            is_closing: flow.sequences.has_received_fin(),
            idle_millis: idle_time.as_millis().try_into().ok(),
            backup: (backup.and_then(|backup| backup.0.try_into().ok())).unwrap_or_default(),
        }
    }
}

impl FlowSource for FlowView<'_> {
    fn iter_flow_ids(&self) -> impl Iterator<Item = FlowId> {
        self.flows.iter_ids()
    }

    fn iter_mapped_tuples(&self) -> impl Iterator<Item = Tuple> {
        self.datagrams
            .into_iter()
            .flat_map(DatagramTable::iter_outer_tuples)
    }

    fn has_valid_cookie(&self, now: Instant, address: InnerAddress, service_id: ServiceId) -> bool {
        (self.plain.cookies).has_valid_cookie(now, address, service_id)
    }

    fn find_addresses(&self, id: FlowId) -> Option<FlowAddresses> {
        let flow = self.flows.get_by_id(id).filter(|flow| flow.is_active())?;
        let Some(record) = self.plain.get(id.index).map(|plain| &plain.record) else {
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

#[cfg(test)]
mod tests {
    use pumice_wire::MacKey;
    use pumice_wire::codec::Field;

    use super::*;

    const OWN_ID: EndpointId = EndpointId(1);
    const PEER_ID: EndpointId = EndpointId(2);

    /// The local ports of the listed flows, for each page.
    fn list_pages(flows: &FlowTable, endpoint_id: Option<EndpointId>) -> Vec<Vec<u16>> {
        let plain = PlainTable::new(None, MacKey([0; 16]));
        let view = FlowView::new(flows, &plain, &None);
        let filter = FlowFilter {
            endpoint_id,
            ..FlowFilter::default()
        };
        let (mut pages, mut cursor) = (Vec::new(), Some(FlowCursor::default()));
        while let Some(start) = cursor {
            let (entries, next_cursor) = view.list_flows(Instant::ZERO, OWN_ID, &filter, start);
            assert!(entries.len() <= MAX_ENTRY_BYTES);
            let (mut bytes, mut ports) = (&entries[..], Vec::new());
            while !bytes.is_empty() {
                ports.push(HeldFlow::read(&mut bytes).unwrap().inner_tuple.source.port);
            }
            pages.push(ports);
            cursor = next_cursor;
        }
        pages
    }

    #[test]
    fn pages_list_each_flow_once_but_none_that_an_inside_acceptor_lists() {
        let mut flows = FlowTable::with_idle_flows(100);
        (flows[0].is_opener, flows[0].peer_id) = (true, PEER_ID);
        for endpoint_id in [None, Some(OWN_ID)] {
            assert_eq!(
                list_pages(&flows, endpoint_id).concat(),
                Vec::from_iter(2..=100)
            );
        }
    }

    #[test]
    fn page_ends_at_the_scan_limit_although_no_flow_has_matched() {
        let mut flows = FlowTable::with_idle_flows(5000);
        flows[4999].peer_id = PEER_ID;
        assert_eq!(list_pages(&flows, Some(PEER_ID)), [vec![], vec![5000]]);
    }
}
