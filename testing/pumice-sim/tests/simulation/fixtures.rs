//! Topologies and assertions that the failure cases and the trust tests share.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use pumice_sim::{
    ANYCAST, Connection, Datagram, End, FilterAction, Micros, ProcessId, SECOND, SERVICE,
    TestCluster,
};
use pumice_wire::{Frame, Horizon, InnerAddress};

/// Longer than an ended flow keeps its tuple.
pub const LINGER: Micros = SECOND + SECOND / 10;
/// Longer than a half-open flow, a tombstone and an idle cache entry last.
pub const EVERY_TIMEOUT: Micros = 700 * SECOND;

/// The horizon of 300,000 flows on four workers.
pub fn get_full_size_horizon() -> Horizon {
    Horizon::from_duration(std::time::Duration::from_secs(8))
}

type Routing = Box<dyn Fn(&Datagram) -> SocketAddr>;

/// Chooses the gateway for each datagram to the anycast address.
pub struct Router(Rc<RefCell<Routing>>);

impl Router {
    /// Routes to `gateway`. The endpoints that start afterwards use the anycast address.
    pub fn install(cluster: &mut TestCluster, gateway: ProcessId) -> Self {
        let address = cluster.get_address(gateway);
        let routing: Rc<RefCell<Routing>> = Rc::new(RefCell::new(Box::new(move |_| address)));
        let router = Self(Rc::clone(&routing));
        cluster.agent_config.anycast = Some(ANYCAST);
        cluster.network.add_rule(move |datagram| {
            if datagram.destination == ANYCAST {
                FilterAction::Redirect(routing.borrow()(datagram))
            } else {
                FilterAction::Pass
            }
        });
        router
    }

    pub fn set_routing(&self, routing: impl Fn(&Datagram) -> SocketAddr + 'static) {
        *self.0.borrow_mut() = Box::new(routing);
    }

    pub fn route_all(&self, address: SocketAddr) {
        self.set_routing(move |_| address);
    }
}

/// Adds backend 1 and a device, and connects them once the cluster is ready.
pub fn open_inbound_flow(cluster: &mut TestCluster) -> Connection {
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    exchange_all(cluster, &[connection]);
    connection
}

/// Opens `count` flows at the same instant.
pub fn open_flows(
    cluster: &mut TestCluster,
    opener: ProcessId,
    destination: InnerAddress,
    count: usize,
) -> Vec<Connection> {
    let ends: Vec<End> = (0..count)
        .map(|_| cluster.start_connect(opener, 0, destination))
        .collect();
    (ends.into_iter())
        .map(|end| cluster.finish_connect(end))
        .collect()
}

/// Sends a request on all `connections` at once, then a response, and checks every byte. Returns
/// the time that the requests took.
#[track_caller]
pub fn exchange_all(cluster: &mut TestCluster, connections: &[Connection]) -> Micros {
    let requests = connections.iter().map(|flow| (flow.opener, flow.acceptor));
    let responses = requests
        .clone()
        .map(|(opener, acceptor)| (acceptor, opener));
    let duration = transfer_all(cluster, requests.collect());
    transfer_all(cluster, responses.collect());
    // Lets the delayed ACKs pass.
    cluster.run_for(SECOND / 10);
    duration
}

/// Sends a distinct message from each first end to its second end. Returns the time that took.
#[track_caller]
pub fn transfer_all(cluster: &mut TestCluster, pairs: Vec<(End, End)>) -> Micros {
    let start = cluster.now();
    let mut expected_streams = Vec::new();
    for &(sender, receiver) in &pairs {
        let message = format!("{} at {start};", sender.index);
        cluster.send(sender, message.as_bytes());
        expected_streams.push([&cluster.get_flow(receiver).received, message.as_bytes()].concat());
    }
    for ((sender, receiver), expected) in pairs.into_iter().zip(expected_streams) {
        cluster.wait_until(|cluster| {
            let errors = [sender, receiver].map(|end| cluster.get_flow(end).error);
            assert_eq!(errors, [None; 2]);
            cluster.get_flow(receiver).received.len() >= expected.len()
        });
        assert_eq!(cluster.get_flow(receiver).received, expected);
    }
    cluster.now() - start
}

/// The translated source address of `connection`.
pub fn get_public_address(cluster: &TestCluster, connection: Connection) -> InnerAddress {
    let tuple = cluster.get_flow(connection.acceptor).tuple;
    tuple.expect("the flow was accepted").destination
}

/// Counts the recorded frames that satisfy `predicate`.
pub fn count_frames(
    cluster: &TestCluster,
    predicate: impl Fn(&Datagram, &Frame<'_>) -> bool,
) -> usize {
    let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
    datagrams
        .map(|datagram| {
            let frames = datagram.iter_frames();
            frames.filter(|frame| predicate(datagram, frame)).count()
        })
        .sum()
}

pub fn count_opens(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| matches!(frame, Frame::Open { .. }))
}

#[track_caller]
pub fn assert_no_reset(cluster: &TestCluster) {
    let reset_count = count_frames(cluster, |_, frame| matches!(frame, Frame::Reset { .. }));
    assert_eq!(reset_count, 0, "a gateway sent a Reset frame");
}

/// The flows of `process` that hold a tuple, a backup or a handle.
pub fn count_flows(cluster: &TestCluster, process: ProcessId) -> usize {
    let endpoint = cluster.get_endpoint(process).expect("the endpoint runs");
    endpoint.stack.get_status().flow_count
}

pub fn count_cached_flows(cluster: &TestCluster) -> usize {
    (cluster.iter_gateways())
        .map(|gateway| gateway.count_cached_flows())
        .sum()
}

pub fn clear_caches(cluster: &mut TestCluster, gateway: ProcessId) {
    cluster.update_gateway(gateway, |gateway, _| {
        for worker in &mut gateway.workers {
            worker.clear_cache();
        }
    });
}

/// Asserts that the backup of `end` is under the key that derives from the current cluster secret.
#[track_caller]
pub fn assert_current_key(cluster: &mut TestCluster, end: End) {
    let (key_id, secret) = cluster.settings.keys.iter_opening_keys().next().unwrap();
    let expected = pumice_wire::BackupKey::new(key_id, secret.derive_sealing_key().check);
    let key = cluster.update_flow(end, |stack, flow, _| stack.get_agent().get_backup_key(flow));
    assert_eq!(key, Some(expected));
}
