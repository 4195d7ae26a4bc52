//! The passes over a device's flows that its NAT keepalive needs.

use std::collections::BTreeSet;
use std::time::Duration;

use pumice_wire::Instant;
use pumice_wire::codec::encode;

use crate::FlowId;
use crate::cluster::host::Host;
use crate::download_watch::{DownloadProbes, DownloadWatch};
use crate::flow::{Flow, Phase};
use crate::flow_table::FlowTable;

/// With the interval below, a host probes at most 25,600 flows a second.
const PROBE_BATCH_LENGTH: u32 = 256;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The most holders that one keepalive names. A host with more probes its flows instead.
const MAX_HOLDER_COUNT: usize = 256;

/// Borrows one host and the table with its flows. It sends nothing, and returns the flows to probe.
pub(crate) struct DeviceFlows<'a> {
    pub now: Instant,
    pub flows: &'a mut FlowTable,
    pub host: &'a mut Host,
    pub host_index: u32,
    /// Whether the host chooses gateways. Behind routers, every gateway passes the NAT.
    pub is_steered: bool,
}

impl DeviceFlows<'_> {
    /// A flow without a nonce cannot migrate, but needs its mapping all the more.
    pub fn needs_mapping(flow: &Flow) -> bool {
        matches!(flow.phase, Phase::Established) && flow.is_opener
    }

    fn get_index_limit(&self) -> u32 {
        self.host.flow_indexes.end.min(self.flows.index_limit)
    }

    fn find_own_flow(&self, index: u32) -> Option<&Flow> {
        (self.flows.get(index)).filter(|flow| flow.host_index == self.host_index)
    }

    fn iter_mapped_flows(&self) -> impl Iterator<Item = &Flow> + Clone {
        (self.host.flow_indexes.start..self.get_index_limit())
            .filter_map(|index| self.find_own_flow(index))
            .filter(|flow| Self::needs_mapping(flow))
    }

    /// The indexes of the host's flows, or none while no download needs a check.
    fn list_watched_indexes(&self) -> Vec<u32> {
        if !self.host.nat.downloads.is_check_needed() {
            return Vec::new();
        }
        (self.host.flow_indexes.start..self.get_index_limit())
            .filter(|&index| self.find_own_flow(index).is_some())
            .collect()
    }

    pub fn check_downloads(&mut self) -> DownloadProbes {
        let (indexes, host) = (self.list_watched_indexes(), &mut *self.host);
        (host.nat.downloads).check_downloads(self.now, self.flows, indexes, host.queue_delay)
    }

    /// The downloads to probe after a gateway's answer to a probe from `send_time`.
    pub fn handle_probe_reply(&mut self, send_time: Instant) -> Vec<FlowId> {
        let indexes = self.list_watched_indexes();
        DownloadWatch::handle_link_probe_reply(self.now, self.flows, indexes, self.now - send_time)
    }

    /// Moves the keepalive to the gateway of a flow, unless one uses its own.
    pub fn follow_used_gateway(&mut self) {
        let mut used_gateways = self.iter_mapped_flows().map(|flow| flow.gateway);
        let is_used = (used_gateways.clone()).any(|key| key == self.host.nat.gateway);
        let other_gateway = used_gateways.next().filter(|_| !is_used);
        drop(used_gateways);
        if let Some(gateway) = other_gateway {
            self.host.nat.gateway = gateway;
            self.host.nat.forget_mapping();
        }
    }

    /// The holders of the flows, if the keepalive's gateway must be asked for their leases.
    pub fn encode_unchecked_holders(&mut self) -> Vec<u8> {
        if self.host.nat.lapse_counter.is_some() || !self.is_steered {
            return Vec::new();
        }
        let holder_ids = BTreeSet::from_iter(self.iter_mapped_flows().map(|flow| flow.peer_id));
        if holder_ids.len() > MAX_HOLDER_COUNT {
            self.host.nat.forget_mapping();
            return Vec::new();
        }
        holder_ids.iter().flat_map(encode).collect()
    }

    /// Chooses the keepalive's gateway among those of the flows that have been idle for `min_idle_time`, and
    /// records when another flow's mapping will be `interval` old. Returns the longest idle time of any flow.
    pub fn select_keepalive_gateway(
        &mut self,
        min_idle_time: Duration,
        interval: Duration,
    ) -> Option<Duration> {
        let (mut max_idle_time, mut other_gateway, mut is_gateway_used) = (None, None, false);
        let mut mapping_expiry = Instant::MAX;
        for flow in self.iter_mapped_flows() {
            // A flow that awaits an answer has an `idle_time` of 0, because its resend timer handles a
            // failure.
            let idle_time =
                flow.sequences.get_idle_time(self.now) * u32::from(!flow.sequences.is_waiting());
            max_idle_time = max_idle_time.max(Some(idle_time));
            match (
                idle_time >= min_idle_time,
                flow.gateway == self.host.nat.gateway,
            ) {
                _ if !self.is_steered => {}
                (true, true) => is_gateway_used = true,
                (true, false) => other_gateway = Some(flow.gateway),
                (false, true) => {}
                (false, false) => {
                    mapping_expiry = mapping_expiry.min(self.now + (interval - idle_time))
                }
            }
        }
        let nat = &mut self.host.nat;
        nat.mapping_expiry = mapping_expiry;
        if let Some(gateway) = other_gateway {
            nat.forget_mapping();
            if !is_gateway_used {
                nat.gateway = gateway;
            }
        }
        max_idle_time
    }

    /// The next flows to probe, from `first_index` on. Those that have been idle for `min_idle_time`, or whose
    /// gateway is not usable, move to the keepalive's gateway.
    pub fn take_probe_batch(&mut self, first_index: u32, min_idle_time: Duration) -> Vec<FlowId> {
        let index_limit = self.get_index_limit();
        let end_index = index_limit.min(first_index.saturating_add(PROBE_BATCH_LENGTH));
        let ids = Vec::from_iter((first_index..end_index).filter_map(|index| {
            let flow = self.find_own_flow(index)?;
            (Self::needs_mapping(flow) && !flow.sequences.is_waiting()).then(|| flow.get_id(index))
        }));
        let (gateways, nat) = (&self.host.gateways, &mut self.host.nat);
        for id in ids.iter().filter(|_| gateways.is_usable(nat.gateway)) {
            let flow = &mut self.flows[id.index];
            if flow.sequences.get_idle_time(self.now) >= min_idle_time
                || !gateways.is_usable(flow.gateway)
            {
                (flow.gateway, flow.gateway_epoch) = (nat.gateway, gateways.epoch);
            }
        }
        nat.probe_cursor = Some(end_index).filter(|&index| index < index_limit);
        nat.deadline = self.now + PROBE_INTERVAL;
        ids
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;

    use pumice_wire::EndpointId;

    use super::*;
    use crate::cluster::discovery::{Gateway, GatewayKey};
    use crate::cluster::host::LOCAL_HOST;

    const IDLE_TIME: Duration = Duration::from_secs(20);

    /// Calls `check` for 300 flows that have been idle for [`IDLE_TIME`]. They use the first of two gateways,
    /// and the keepalive the second.
    fn with_device(check: impl FnOnce(DeviceFlows<'_>, [GatewayKey; 2])) {
        let gateways =
            [1, 2].map(|port| Gateway::from_seed(SocketAddr::from(([192, 0, 2, 1], port))));
        let mut host = Host::new(Arc::new(gateways.into_iter().collect()));
        let mut flows = FlowTable::with_idle_flows(300);
        for index in 0..300 {
            (flows[index].is_opener, flows[index].gateway) = (true, gateways[0].key);
        }
        host.nat.gateway = gateways[1].key;
        let device = DeviceFlows {
            now: Instant::ZERO + IDLE_TIME,
            flows: &mut flows,
            host: &mut host,
            host_index: LOCAL_HOST,
            is_steered: true,
        };
        check(device, gateways.map(|gateway| gateway.key));
    }

    #[test]
    fn keepalive_moves_only_to_the_gateway_of_an_idle_flow() {
        with_device(|mut device, keys| {
            let interval = 3 * IDLE_TIME;
            for (min_idle_time, expected_key, expected_expiry) in [
                (2 * IDLE_TIME, keys[1], Instant::ZERO + interval),
                (IDLE_TIME, keys[0], Instant::MAX),
            ] {
                let max_idle_time = device.select_keepalive_gateway(min_idle_time, interval);
                assert_eq!(max_idle_time, Some(IDLE_TIME));
                assert_eq!(device.host.nat.gateway, expected_key);
                assert_eq!(device.host.nat.mapping_expiry, expected_expiry);
            }
        });
    }

    #[test]
    fn pass_probes_each_opened_flow_of_the_host_through_the_gateway_of_the_keepalive() {
        with_device(|mut device, keys| {
            (device.flows[0].is_opener, device.flows[1].host_index) = (false, 1);
            let mut ids = device.take_probe_batch(0, IDLE_TIME);
            assert_eq!(device.host.nat.probe_cursor, Some(256));
            ids.extend(device.take_probe_batch(256, IDLE_TIME));
            assert_eq!(device.host.nat.probe_cursor, None);
            assert_eq!(ids, Vec::from_iter(device.flows.iter_ids().skip(2)));
            assert!(
                ids.iter()
                    .all(|id| device.flows[id.index].gateway == keys[1])
            );
        });
    }

    #[test]
    fn keepalive_names_each_holder_once_or_none_of_too_many() {
        with_device(|mut device, _| {
            for (holder_count, expected_count) in [(1, 1), (256, 256), (257, 0)] {
                for index in 0..300 {
                    device.flows[index].peer_id = EndpointId(1 + index % holder_count);
                }
                let expected_ids = (1..=expected_count).flat_map(|id| encode(&EndpointId(id)));
                assert_eq!(
                    device.encode_unchecked_holders(),
                    Vec::from_iter(expected_ids)
                );
            }
        });
    }
}
