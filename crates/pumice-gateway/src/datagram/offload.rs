//! Writes the tables by which an XDP program forwards UDP.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use pumice_wire::{
    BackendList, Candidate, Claims, DatagramTable, DirectOffer, EndpointId, FlowHashKind, FlowKey,
    InnerAddress, Instant, ListedBackend, Protocol, ServiceRoute, derive_datagram_seed,
    hash_inner_prefix, hash_service_address, hash_tuple,
};

use crate::balancer::Balancer;
use crate::directory::Directory;
use crate::plain::{HolderSlots, ProgramTable, ProgramTableMemory, UdpHolderCache};
use crate::snapshot::{BalancerKey, Snapshot};
use crate::{Access, Affinity, DatagramService};

/// The program avoids a suspected backend at most this much later than the workers.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(50);

type TableMemory = Arc<dyn AsRef<DatagramTable<AtomicU64>> + Send + Sync>;

/// A handle of the tables. Clones share them, and only the controller's publishes services.
#[derive(Clone)]
pub struct DatagramOffload {
    memory: TableMemory,
    pub(crate) grants: ProgramTable,
    pub(crate) holders: UdpHolderCache,
    seed: u64,
    revision: Option<u64>,
    balancers: Weak<HashMap<BalancerKey, Arc<Balancer>>>,
    next_publish_time: Instant,
    /// A program that is scanning the previous lists finds them intact.
    is_second_region: bool,
}

impl DatagramOffload {
    /// `grants` and `plain_seed` are those of the [`ProgramTable`] of TCP.
    pub fn new(
        memory: TableMemory,
        grants: ProgramTableMemory,
        holders: HolderSlots,
        plain_seed: u64,
    ) -> Self {
        let seed = derive_datagram_seed(plain_seed);
        Self {
            memory,
            grants: ProgramTable::new(grants, seed),
            holders: UdpHolderCache::from_slots(holders, seed),
            seed,
            revision: None,
            balancers: Weak::new(),
            next_publish_time: Instant::ZERO,
            is_second_region: false,
        }
    }

    /// Makes the program leave outside packets from the inner addresses of `claims` to the workers.
    pub fn insert_inner_addresses(&self, claims: &Claims) {
        let ips = [claims.ipv4.map(Into::into), claims.ipv6.map(Into::into)];
        for ip in ips.into_iter().flatten() {
            (self.get_table()).insert_inner_prefix(hash_inner_prefix(self.seed, ip));
        }
    }

    /// The same for the packets from `ips`, until the next call.
    pub(crate) fn set_traced_ips(&self, ips: impl Iterator<Item = std::net::IpAddr>) {
        (self.get_table()).set_traced_prefixes(ips.map(|ip| hash_inner_prefix(self.seed, ip)));
    }

    /// Stores the route of each UDP service, if the configuration or a balancer has changed or the time has come.
    pub(crate) fn publish_services(&mut self, now: Instant, snapshot: &Snapshot) {
        let services = &snapshot.policy.settings.datagram_services;
        let compute_key =
            |own: &DatagramService| hash_service_address(self.seed, own.service.address);
        let table = (*self.memory).as_ref();
        if self.revision.replace(snapshot.policy.revision) != Some(snapshot.policy.revision) {
            let keys: HashSet<_> = services.iter().map(compute_key).collect();
            table.retain_services(|key| keys.contains(&key));
        } else if now < self.next_publish_time
            && self.balancers.as_ptr() == Arc::as_ptr(&snapshot.balancers)
        {
            return;
        }
        self.balancers = Arc::downgrade(&snapshot.balancers);
        self.next_publish_time = now + PUBLISH_INTERVAL;
        self.is_second_region ^= true;
        let (mut lists, mut offset) = (HashMap::new(), 0);
        let mut store_list = |key: BalancerKey| {
            *lists.entry(key).or_insert_with(|| {
                let balancer = (snapshot.balancers.get(&key))
                    .filter(|_| {
                        !snapshot.is_discovering && !snapshot.remote_services.contains(&key)
                    })
                    .filter(|_| !snapshot.missing_backends.contains_key(&key))?;
                let position = (self.is_second_region, offset);
                let list = store_backends(table, position, balancer, &snapshot.directory)?;
                offset += balancer.len();
                let has_tag = balancer.get_backends().iter().all(|backend| {
                    (snapshot.directory.get(backend.endpoint_id))
                        .is_none_or(|own| own.reads_service_tags)
                });
                Some(match has_tag {
                    true => list.with_service_tag(DirectOffer::compute_service_tag(key.service_id)),
                    false => list,
                })
            })
        };
        for own @ DatagramService { service, .. } in services {
            let has_rate = (service.limits.rate.or(service.limits.rate_per_source)).is_some();
            let route = match own.affinity {
                _ if service.access != Access::Public || service.allowed_sources.is_some() => None,
                Affinity::Tuple => Some(ServiceRoute::Holder(service.service_id)),
                Affinity::None if !has_rate => store_list(BalancerKey {
                    service_id: service.service_id,
                    is_ipv4: service.address.ip.is_ipv4(),
                })
                .map(ServiceRoute::Backends),
                _ => None,
            };
            table.set_route(compute_key(own), route.unwrap_or(ServiceRoute::Worker));
        }
    }

    /// Lets the program forward the packets that `endpoint_id` sends on `flow` until `end`, despite a flow log.
    pub(crate) fn record_logged_flow(&self, flow: &FlowKey, endpoint_id: EndpointId, end: Instant) {
        if flow.protocol == Protocol::Udp {
            let tuple_hash = hash_tuple(self.seed, &flow.tuple.reverse());
            let end_seconds = end.as_micros() / 1_000_000;
            (self.get_table()).record_logged_flow(tuple_hash, endpoint_id, end_seconds);
        }
    }

    /// The datagrams that the program has forwarded for the service at `address` since the last call.
    pub(crate) fn take_forwarded_count(&self, address: InnerAddress) -> u64 {
        let table = self.get_table();
        (table.find_service_index(hash_service_address(self.seed, address)))
            .into_iter()
            .flat_map(|index| table.iter_counters(index))
            .map(|counter| counter.swap(0, Relaxed))
            .sum()
    }

    fn get_table(&self) -> &DatagramTable<AtomicU64> {
        (*self.memory).as_ref()
    }
}

fn store_backends(
    table: &DatagramTable<AtomicU64>,
    position: (bool, usize),
    balancer: &Balancer,
    directory: &Directory,
) -> Option<BackendList> {
    let backends = Some(balancer.get_backends())
        .filter(|all| all.len() <= pumice_wire::MAX_LISTED_BACKEND_COUNT)?;
    let max_weight = backends.iter().map(|own| own.weight).fold(0, u32::max);
    let listed_backends = Vec::from_iter(backends.iter().map(|backend| {
        let endpoint = directory.get(backend.endpoint_id);
        let overdue_at = endpoint.map_or(Instant::ZERO, |own| own.overdue_at.load());
        ListedBackend {
            endpoint_id: backend.endpoint_id,
            port: backend.port,
            inverse_weight: Candidate::invert_weight(backend.weight, max_weight),
            overdue_nanos: overdue_at.as_micros().saturating_mul(1000),
        }
    }));
    let is_weighted = backends.iter().any(|own| own.weight != backends[0].weight);
    let has_source_affinity = balancer.get_hash_kind() == FlowHashKind::Source;
    table.store_backends(position, &listed_backends, is_weighted, has_source_affinity)
}

#[cfg(test)]
mod tests {
    use pumice_wire::mix_bits;

    use super::*;
    use crate::Algorithm;
    use crate::balancer::Backend;

    const FLOW_COUNT: u64 = 100_000;

    fn run_with_table(check: fn(&DatagramTable<AtomicU64>)) {
        let builder = std::thread::Builder::new().stack_size(64 << 20);
        let thread = builder.spawn(move || check(&DatagramTable::default()));
        thread.unwrap().join().unwrap();
    }

    #[test]
    fn table_selects_the_balancers_backend_or_none() {
        run_with_table(|table| {
            let slow_start = Vec::from_iter((1..=40).map(|index| index * index));
            for (weights, min_percent) in [
                (&[7][..], 100),
                (&[100; 3], 100),
                (&[1; 1024], 100),
                (&[100, 101], 80),
                (&[100, 300], 70),
                (&[1, 1, 65_535], 70),
                (&slow_start, 90),
            ] {
                let backends = (1..).zip(weights).map(|(number, &weight)| Backend {
                    endpoint_id: EndpointId(number),
                    port: 1000 + number as u16,
                    weight,
                    unscaled_weight: weight,
                });
                let balancer = Balancer::new(backends.collect(), Algorithm::default());
                let list = store_backends(table, (true, 5), &balancer, &Directory::default());
                let (list, mut selected_count) = (list.unwrap(), 0);
                for hash in (0..FLOW_COUNT).map(mix_bits) {
                    let offset = match list.is_weighted() {
                        true => table.select_backend::<true>(list, hash, |value| value),
                        false => table.select_backend::<false>(list, hash, |value| value),
                    };
                    if let Some(actual) = offset.map(|offset| table.get_backend(list, offset)) {
                        let expected =
                            balancer.pick_next(hash, None, |own| Some((own.endpoint_id, own.port)));
                        assert_eq!(Some((actual.endpoint_id, actual.port)), expected);
                        selected_count += 1;
                    }
                }
                let percent = 100 * selected_count / FLOW_COUNT;
                assert!(percent >= min_percent, "{percent}% with {weights:?}");
            }
        });
    }

    #[test]
    fn logged_flow_counts_for_one_endpoint_until_its_end() {
        run_with_table(|table| {
            let end_seconds = (1 << 24) + 60;
            table.record_logged_flow(7, EndpointId(1), end_seconds);
            let is_logged = |hash, id, seconds| table.is_logged(hash, EndpointId(id), seconds);
            assert!(is_logged(7, 1, end_seconds - 120) && is_logged(7, 1, end_seconds - 1));
            assert!(!is_logged(7, 1, end_seconds) && !is_logged(7, 1, end_seconds + 1));
            assert!(!is_logged(7, 2, end_seconds - 1) && !is_logged(9, 1, end_seconds - 1));
        });
    }

    #[test]
    fn removed_service_frees_its_slot_and_its_counts() {
        run_with_table(|table| {
            let keys = [1, 2, 3, 4, 5].map(|number| number << 32);
            (keys.iter()).for_each(|&key| table.set_route(key, ServiceRoute::Worker));
            assert_eq!(table.find_service_index(keys[4]), None);
            let index = table.find_service_index(keys[1]).unwrap();
            table.get_counter(3, index).store(9, Relaxed);
            table.retain_services(|key| key != keys[1]);
            table.set_route(keys[4], ServiceRoute::Worker);
            let indexes = [keys[1], keys[4]].map(|key| table.find_service_index(key));
            assert_eq!(indexes, [None, Some(index)]);
            assert_eq!(table.get_counter(3, index).load(Relaxed), 0);
        });
    }
}
