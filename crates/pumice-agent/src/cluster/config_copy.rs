//! An inside endpoint's copy of the cluster configuration, and its flows on the retired entries.
//!
//! Gateways that have lost their disks fetch the copy back. The endpoint reads only its header.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::{Field, List};
use pumice_wire::{
    ConfigDownload, ConfigReport, ConfigVersion, CopyHeader, FlowKind, FlowSelector, Frame,
    InnerAddress, Instant, MAX_RETIRED_COUNTS, PageHeader, ParseError, RetiredCount, ServiceId,
    Tuple,
};

use crate::FlowId;

/// A gateway opens flows only for an endpoint in lease, and renews no lease while it lacks the endpoint's
/// generation. So this many heartbeat periods after an entry is retired here, it gets no more flows.
const FENCE_PERIOD_COUNT: u32 = 4;
const RECOUNT_INTERVAL: Duration = Duration::from_millis(500);

/// What a [`FlowSelector`] compares of a flow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FlowAddresses {
    pub kind: FlowKind,
    pub service_id: Option<ServiceId>,
    /// From this end to the peer. That of a plain flow has the service or public address.
    pub tuple: Tuple,
}

/// The flows that may depend on the configuration.
pub(crate) trait FlowSource {
    fn iter_flow_ids(&self) -> impl Iterator<Item = FlowId>;

    /// It is absent once the flow has ended.
    fn find_addresses(&self, id: FlowId) -> Option<FlowAddresses>;

    /// The public tuples of the outbound UDP and ping flows. A reset order ends them through the gateways.
    fn iter_mapped_tuples(&self) -> impl Iterator<Item = Tuple> {
        std::iter::empty()
    }

    /// Whether a SYN cookie may still open a flow of `service_id` on `address`. Its client is established.
    fn has_valid_cookie(&self, now: Instant, address: InnerAddress, service_id: ServiceId) -> bool;
}

#[derive(Debug)]
struct RetiredEntry {
    selector: FlowSelector,
    /// When this endpoint learnt of it.
    retired_at: Instant,
    /// Its flows when they were last listed, without those that have ended.
    flow_ids: Option<Vec<FlowId>>,
    /// Its UDP and ping flows at the latest count.
    mapping_count: usize,
    /// Whether they were listed after the fence and the last SYN cookie. Later flows are of another entry.
    is_final: bool,
    /// Whether this endpoint has carried out the selector's reset order.
    is_reset: bool,
}

#[derive(Debug, Default)]
pub(crate) struct ConfigCopy {
    /// Empty until the first copy arrives.
    bytes: Arc<[u8]>,
    report: ConfigReport,
    retired: BTreeMap<u64, RetiredEntry>,
    /// The flows that do not count for an entry, each after that entry's id. The copy may not have it yet.
    exclusions: BTreeSet<(u64, FlowId)>,
    download: Option<(SocketAddr, ConfigDownload)>,
    /// The longest heartbeat period of any gateway since the last retired entry was counted.
    max_period: Duration,
    recount_at: Instant,
    /// When a report that cannot cover all entries moves on to the next ids.
    next_range_at: Instant,
}

impl ConfigCopy {
    pub fn get_bytes(&self) -> Option<&Arc<[u8]>> {
        Some(&self.bytes).filter(|bytes| !bytes.is_empty())
    }

    pub fn get_report(&self) -> &ConfigReport {
        &self.report
    }

    pub fn record_period(&mut self, period: Duration) {
        self.max_period = match self.retired.values().all(|entry| entry.is_final) {
            true => period,
            false => period.max(self.max_period),
        };
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.download.as_ref()).map(|(_, download)| download.get_deadline())
    }

    /// Starts to fetch the copy of `gateway`, which includes `replaced_version`. Returns `false` if that is not
    /// this endpoint's version, which the gateway then needs for its next offer.
    pub fn handle_offer(
        &mut self,
        now: Instant,
        gateway: SocketAddr,
        replaced_version: ConfigVersion,
    ) -> bool {
        let token = now.as_micros();
        let is_current = replaced_version == self.report.version;
        if is_current {
            (self.download).get_or_insert_with(|| (gateway, ConfigDownload::new(now, token)));
        }
        is_current
    }

    /// A request that is due, with its receiver.
    pub fn poll_request(&mut self, now: Instant) -> Option<(SocketAddr, Frame<'static>)> {
        (self.download).take_if(|(_, download)| download.is_expired(now));
        let (gateway, download) = self.download.as_mut()?;
        let request = Frame::ConfigRequest {
            token: download.token,
            gateway: *gateway,
            first_index: download.poll_request(now)?,
        };
        Some((*gateway, request))
    }

    /// Returns the copy that the page completes.
    pub fn add_page(&mut self, now: Instant, header: PageHeader, bytes: &[u8]) -> Option<Vec<u8>> {
        let (_, download) =
            (self.download.as_mut()).filter(|(_, own)| own.token == header.token)?;
        let copy = download.add_page(now, header, bytes)?;
        self.download = None;
        Some(copy)
    }

    /// Takes the fields of a `CurrentRoute`. An opener does not know a routed flow's public address, so it cannot
    /// tell a flow of the current pool from one of a retired pool by itself.
    pub fn exclude_flow(&mut self, id: FlowId, mut entry_ids: &[u8]) {
        while let Ok(entry_id) = u64::read(&mut entry_ids) {
            // A final list may have the flow too, if that was still opening.
            if (self.retired.get(&entry_id)).is_none_or(|own| {
                !own.is_final
                    || own
                        .flow_ids
                        .iter()
                        .any(|ids| ids.binary_search(&id).is_ok())
            }) {
                self.exclusions.insert((entry_id, id));
            }
        }
    }

    /// Replaces the copy, and returns the flows that it orders to be reset.
    pub fn replace_copy(
        &mut self,
        now: Instant,
        bytes: &[u8],
        flows: &impl FlowSource,
    ) -> Result<Vec<FlowId>, ParseError> {
        let header = CopyHeader::read(&mut { bytes })?;
        let (old_generation, mut old_entries) = (
            self.report.version.generation,
            std::mem::take(&mut self.retired),
        );
        let mut ordered_selectors = Vec::new();
        for selector in header.selectors {
            // The flows of an endpoint without a copy are newer than any order.
            let is_ordered = (1..selector.reset_generation).contains(&old_generation);
            ordered_selectors.extend(is_ordered.then(|| selector.clone()));
            let old = old_entries.remove(&selector.id);
            let entry = RetiredEntry {
                mapping_count: old.as_ref().map_or(0, |old| old.mapping_count),
                selector,
                retired_at: old.as_ref().map_or(now, |old| old.retired_at),
                is_reset: is_ordered || old.as_ref().is_some_and(|old| old.is_reset),
                is_final: old.as_ref().is_some_and(|old| old.is_final),
                flow_ids: old.and_then(|old| old.flow_ids),
            };
            self.retired.insert(entry.selector.id, entry);
        }
        self.bytes = bytes.into();
        self.report.version = header.version;
        self.report.secret_fingerprint = header.secret_fingerprint;
        self.recount_at = now;
        self.update_flow_counts(now);
        let matches = select_flows(ordered_selectors.iter(), flows).into_iter();
        let reset_ids = matches.filter(|&(selector, id)| {
            !is_exempt(selector, flows, id) && !self.has_later_route(selector, id)
        });
        Ok(reset_ids.map(|(_, id)| id).collect())
    }

    /// Whether the flow `id`, which `selector` matches, is known to use a route that has been added since.
    fn has_later_route(&self, selector: &FlowSelector, id: FlowId) -> bool {
        let is_unlisted = |entry: &RetiredEntry| {
            entry.is_final && (entry.flow_ids.iter()).all(|ids| ids.binary_search(&id).is_err())
        };
        selector.kind == FlowKind::Routed
            && (self.exclusions.contains(&(selector.id, id))
                || self.retired.get(&selector.id).is_some_and(is_unlisted))
    }

    /// Updates the report. Returns the plain flows that have opened on an entry between its reset and its fence.
    /// A routed one is only counted, since it may be of a route that has been added since.
    pub fn count_flows(&mut self, now: Instant, flows: &impl FlowSource) -> Vec<FlowId> {
        let mut reset_ids = Vec::new();
        if self.retired.is_empty() && self.exclusions.is_empty() || now < self.recount_at {
            return reset_ids;
        }
        self.recount_at = now + RECOUNT_INTERVAL;
        let fence = self.max_period * FENCE_PERIOD_COUNT;
        let is_closed = |entry: &RetiredEntry| {
            !fence.is_zero()
                && now - entry.retired_at >= fence
                && !is_awaiting_cookie(now, &entry.selector, flows)
        };
        let is_due = |entry: &RetiredEntry| {
            !entry.is_final && (entry.flow_ids.is_none() || is_closed(entry))
        };
        let due_entries = self.retired.values().filter(|entry| is_due(entry));
        let mut new_ids = BTreeMap::<_, Vec<_>>::new();
        for (selector, id) in select_flows(due_entries.map(|entry| &entry.selector), flows) {
            let is_reset = self.retired[&selector.id].is_reset && selector.is_reserved;
            match is_reset && selector.kind != FlowKind::Routed {
                true => reset_ids.push(id),
                false => new_ids.entry(selector.id).or_default().push(id),
            }
        }
        for (entry_id, entry) in &mut self.retired {
            if is_due(entry) {
                entry.flow_ids = Some(new_ids.remove(entry_id).unwrap_or_default());
                entry.is_final = is_closed(entry);
            }
            let is_counted = entry.selector.kind == FlowKind::Egress && !entry.is_reset;
            let mappings = (flows.iter_mapped_tuples().take_while(|_| is_counted)).map(|tuple| {
                FlowAddresses {
                    kind: FlowKind::Egress,
                    service_id: None,
                    tuple,
                }
            });
            entry.mapping_count = (mappings.filter(|flow| is_match(&entry.selector, flow))).count();
            if let Some(ids) = &mut entry.flow_ids {
                ids.retain(|&id| {
                    (flows.find_addresses(id)).is_some_and(|flow| is_match(&entry.selector, &flow))
                        && !self.exclusions.contains(&(*entry_id, id))
                });
            }
        }
        self.exclusions.retain(|(entry_id, id)| {
            flows.find_addresses(*id).is_some()
                && !self.retired.get(entry_id).is_some_and(|own| own.is_final)
        });
        self.update_flow_counts(now);
        reset_ids
    }

    /// If the counts do not fit in one report, each range of ids is reported for long enough that every gateway
    /// gets a heartbeat with it.
    fn update_flow_counts(&mut self, now: Instant) {
        let counts = self.retired.iter().map(|(&id, entry)| RetiredCount {
            id,
            flow_count: (entry.flow_ids.as_ref())
                .map(|ids| (ids.len() + entry.mapping_count) as u32)
                .filter(|&count| entry.is_final || count > 0)
                .unwrap_or(RetiredCount::UNKNOWN),
        });
        let counts = counts.filter(|count| count.flow_count > 0);
        if counts.clone().nth(MAX_RETIRED_COUNTS - 1).is_none() {
            self.report.first_id = 0;
        } else if now >= self.next_range_at {
            self.report.first_id = self.report.get_id_range().end().wrapping_add(1);
            self.next_range_at = now + self.max_period * 3 / 2;
        }
        let first_id = self.report.first_id;
        let counts = counts.skip_while(|count| count.id < first_id);
        self.report.flow_counts = counts.take(MAX_RETIRED_COUNTS).collect();
    }
}

/// Each flow that one of `selectors` matches, with that selector.
fn select_flows<'a>(
    selectors: impl Iterator<Item = &'a FlowSelector>,
    flows: &impl FlowSource,
) -> Vec<(&'a FlowSelector, FlowId)> {
    // An update may retire thousands of service addresses, but only a few outbound entries.
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for selector in selectors {
        let key = selector.service_id.map(|id| (id, selector.ports.0));
        groups.entry(key).or_default().push(selector);
    }
    let mut matches = Vec::new();
    for id in flows.iter_flow_ids().take_while(|_| !groups.is_empty()) {
        if let Some(flow) = flows.find_addresses(id) {
            let key = flow.service_id.map(|id| (id, flow.tuple.source.port));
            let selectors = groups.get(&key).into_iter().flatten();
            let selectors = selectors.filter(|selector| is_match(selector, &flow));
            matches.extend(selectors.map(|&selector| (selector, id)));
        }
    }
    matches
}

fn is_match(selector: &FlowSelector, flow: &FlowAddresses) -> bool {
    let (source, (first_port, last_port)) = (flow.tuple.source, selector.ports);
    let (List(peer_ports), _) = &selector.suffix.0;
    (selector.kind, selector.service_id) == (flow.kind, flow.service_id)
        && (flow.kind == FlowKind::Routed
            || has_item(&selector.sources.0, source.ip)
                && (first_port..=last_port).contains(&source.port))
        && (flow.kind == FlowKind::Inbound
            || has_item(&selector.destinations.0, flow.tuple.destination.ip))
        && (peer_ports.is_empty() || has_item(peer_ports, flow.tuple.destination.port))
}

/// After a reset order, gateways answer the final ACK of a cookie with an RST.
fn is_awaiting_cookie(now: Instant, selector: &FlowSelector, flows: &impl FlowSource) -> bool {
    let mut addresses = (selector.sources.0.iter()).map(|&(ip, _)| InnerAddress {
        ip,
        port: selector.ports.0,
    });
    selector.reset_generation == 0
        && (selector.service_id)
            .is_some_and(|id| addresses.any(|address| flows.has_valid_cookie(now, address, id)))
}

fn is_exempt(selector: &FlowSelector, flows: &impl FlowSource, id: FlowId) -> bool {
    (flows.find_addresses(id))
        .is_some_and(|flow| has_item(&selector.exempt_destinations.0, flow.tuple.destination.ip))
}

/// Whether one of the sorted, disjoint and inclusive `ranges` contains `item`.
fn has_item<T: Ord + Copy>(ranges: &[(T, T)], item: T) -> bool {
    let index = ranges.partition_point(|&(_, last)| last < item);
    ranges.get(index).is_some_and(|&(first, _)| first <= item)
}

#[cfg(test)]
mod tests {
    use pumice_wire::codec::encode;

    use super::*;

    const PERIOD: Duration = Duration::from_secs(1);

    /// Routed flows, each to the host with that number in 10.0.0.0/24.
    struct RoutedFlows(Vec<Option<u8>>);

    impl FlowSource for RoutedFlows {
        fn has_valid_cookie(&self, _: Instant, _: InnerAddress, _: ServiceId) -> bool {
            false
        }

        fn iter_flow_ids(&self) -> impl Iterator<Item = FlowId> {
            (0..self.0.len() as u32).map(|index| FlowId { index, serial: 0 })
        }

        fn find_addresses(&self, id: FlowId) -> Option<FlowAddresses> {
            let address = InnerAddress {
                ip: [10, 0, 0, self.0[id.get_index()]?].into(),
                port: 80,
            };
            Some(FlowAddresses {
                kind: FlowKind::Routed,
                service_id: None,
                tuple: Tuple {
                    source: address,
                    destination: address,
                },
            })
        }
    }

    /// A copy that has retired hosts 1 to 3. A reset leaves out host 3.
    fn create_copy(generation: u64, reset_generation: u64) -> Vec<u8> {
        let create_range = |first, last| ([10, 0, 0, first].into(), [10, 0, 0, last].into());
        encode(&CopyHeader {
            version: ConfigVersion {
                generation,
                digest: 0,
            },
            secret_fingerprint: 0,
            accepted_version: None,
            selectors: vec![FlowSelector {
                kind: FlowKind::Routed,
                id: 7,
                service_id: None,
                sources: List(Vec::new()),
                ports: (0, 0),
                destinations: List(vec![create_range(1, 3)]),
                reset_generation,
                exempt_destinations: List(vec![create_range(3, 3)]),
                is_reserved: true,
                suffix: Default::default(),
            }],
        })
    }

    #[test]
    fn count_is_not_zero_until_the_fence_ends_and_then_only_falls() {
        let (mut copy, mut flows) = (ConfigCopy::default(), RoutedFlows(vec![Some(1), Some(4)]));
        copy.record_period(PERIOD);
        (copy.replace_copy(Instant::ZERO, &create_copy(2, 0), &flows)).unwrap();
        let mut count_flows = |period_count, flows: &RoutedFlows| {
            copy.count_flows(Instant::ZERO + PERIOD * period_count, flows);
            copy.get_report().find_flow_count(7)
        };
        assert_eq!(count_flows(2, &flows), Some(1));
        flows.0[0] = None;
        assert_eq!(count_flows(3, &flows), None);
        flows.0.extend([Some(1), Some(2)]);
        assert_eq!(count_flows(4, &flows), Some(2));
        flows.0.push(Some(3));
        flows.0[2] = None;
        assert_eq!(count_flows(5, &flows), Some(1));
    }

    #[test]
    fn routed_flow_that_opens_after_an_order_is_counted_and_not_reset() {
        let (mut copy, mut flows) = (ConfigCopy::default(), RoutedFlows(Vec::new()));
        copy.record_period(PERIOD);
        for bytes in [create_copy(2, 0), create_copy(3, 3)] {
            copy.replace_copy(Instant::ZERO, &bytes, &flows).unwrap();
        }
        flows.0.push(Some(1));
        assert_eq!(copy.count_flows(Instant::ZERO + PERIOD * 4, &flows), []);
        assert_eq!(copy.get_report().find_flow_count(7), Some(1));
    }

    #[test]
    fn late_order_spares_the_flows_of_a_later_route() {
        for is_final in [false, true] {
            let (mut copy, mut flows) = (ConfigCopy::default(), RoutedFlows(vec![Some(1)]));
            copy.record_period(PERIOD);
            (copy.replace_copy(Instant::ZERO, &create_copy(2, 0), &flows)).unwrap();
            let now = Instant::ZERO + PERIOD * if is_final { 4 } else { 1 };
            copy.count_flows(now, &flows);
            flows.0.push(Some(1));
            let ids = Vec::from_iter(flows.iter_flow_ids());
            copy.exclude_flow(ids[1], &encode(&7u64));
            let reset_ids = copy.replace_copy(now, &create_copy(4, 3), &flows);
            assert_eq!(reset_ids, Ok(vec![ids[0]]), "is_final={is_final}");
        }
    }

    #[test]
    fn order_resets_only_the_flows_of_an_endpoint_with_an_earlier_generation() {
        let flows = RoutedFlows(vec![Some(1), Some(3), Some(4)]);
        for (old_generation, expected_count) in [(None, 0), (Some(2), 1), (Some(3), 0)] {
            let mut copy = ConfigCopy::default();
            if let Some(generation) = old_generation {
                (copy.replace_copy(Instant::ZERO, &create_copy(generation, 0), &flows)).unwrap();
            }
            let ids = copy.replace_copy(Instant::ZERO, &create_copy(4, 3), &flows);
            let expected_ids = Vec::from_iter(flows.iter_flow_ids().take(expected_count));
            assert_eq!(ids, Ok(expected_ids), "old_generation={old_generation:?}");
        }
    }
}
