//! The time until a change is in force, with 1,000 Services and 10,000 endpoints. See `docs/kubernetes.md`.
//!
//! The EndpointSlices are written directly. Each node has two pods, and each answers on a range of addresses.

#[allow(dead_code, reason = "the test uses the rest")]
#[path = "../tests/cluster/site/mod.rs"]
mod site;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use k8s_openapi::api::core::v1::Service;
use k8s_openapi::api::discovery::v1::EndpointSlice;
use kube::api::{Patch, PatchParams};
use kube::{Api, Client};
use pumice_testbed::{wait_for_value, wait_until};
use serde_json::{Value, json};

use crate::site::control_plane::create_admin_client;
use crate::site::echo::{BusyConnection, Connection, EchoServer, SERVER_PORT};
use crate::site::{NODE_COUNT, Site};

const SERVICE_COUNT: usize = 1000;
const ENDPOINTS_PER_SERVICE: usize = 10;
const SAMPLE_COUNT: usize = 30;
const POD_NAMES: [&str; 2] = ["old", "new"];

/// The Service with a number, and its EndpointSlice.
struct Objects {
    services: Api<Service>,
    slices: Api<EndpointSlice>,
}

impl Objects {
    fn new(client: Client) -> Self {
        Self {
            services: Api::default_namespaced(client.clone()),
            slices: Api::default_namespaced(client),
        }
    }

    async fn apply_service(&self, number: usize, source_ranges: Value) {
        let name = format!("s{number}");
        let patch = Patch::Apply(json!({
            "apiVersion": "v1", "kind": "Service", "metadata": {"name": name},
            "spec": {"type": "LoadBalancer", "allocateLoadBalancerNodePorts": false, "ports": [{"port": 80}], "loadBalancerSourceRanges": source_ranges},
        }));
        self.services
            .patch(&name, &PatchParams::apply("benchmark"), &patch)
            .await
            .unwrap();
    }

    async fn apply_slice(&self, number: usize, pod_index: usize) {
        let name = format!("s{number}");
        let endpoints = (number * ENDPOINTS_PER_SERVICE..).take(ENDPOINTS_PER_SERVICE).map(|index| {
            let node_index = index % NODE_COUNT;
            let ip = format!("10.{}.{}.{}", 244 + node_index, 128 + 64 * pod_index + index / 256, index % 256);
            json!({"addresses": [ip], "nodeName": format!("node{node_index}"), "conditions": {"ready": true}})
        });
        let patch = Patch::Apply(json!({
            "apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSlice",
            "metadata": {"name": name, "labels": {"kubernetes.io/service-name": name}},
            "addressType": "IPv4", "ports": [{"name": "", "port": SERVER_PORT}], "endpoints": Vec::from_iter(endpoints),
        }));
        self.slices
            .patch(&name, &PatchParams::apply("benchmark"), &patch)
            .await
            .unwrap();
    }

    async fn create_both(&self, number: usize) {
        self.apply_service(number, json!([])).await;
        self.apply_slice(number, 0).await;
    }

    async fn fetch_address(&self, number: usize) -> Option<SocketAddr> {
        let service = self.services.get(&format!("s{number}")).await.unwrap();
        let ip = service.status?.load_balancer?.ingress?.pop()?.ip?;
        Some(SocketAddr::new(ip.parse().unwrap(), 80))
    }
}

/// Runs `change`, which returns once it is in force, for Services across the whole range.
fn measure_change(description: &str, mut change: impl FnMut(usize)) {
    let mut durations = Vec::from_iter((0..SAMPLE_COUNT).map(|index| {
        let start_time = Instant::now();
        change(index * (SERVICE_COUNT / SAMPLE_COUNT) + 1);
        start_time.elapsed()
    }));
    durations.sort();
    println!(
        "{description}: median {:.1?}, maximum {:.1?}",
        durations[SAMPLE_COUNT / 2],
        durations[SAMPLE_COUNT - 1]
    );
}

fn main() {
    let site = Site::start().expect("expected root and the programs of .ci/kubernetes");
    site.router
        .run("ip route add 192.168.0.0/21 via 10.1.0.250");
    site.install_chart(json!({"pool": ["192.168.0.0/21"], "gateways": {"config": "[floating]\nnext_hops = '10.1.0.250'"}}));
    let mut pods = Vec::new();
    for (node_index, node) in site.nodes.iter().enumerate() {
        for (pod_index, name) in POD_NAMES.iter().enumerate() {
            let subnet = 2 + pod_index;
            let namespace = node.namespace.add_host(name, subnet);
            let prefix = format!("10.{}.{}.0/18", 244 + node_index, 128 + 64 * pod_index);
            node.namespace
                .run(&format!("ip route add {prefix} via 10.9.{subnet}.2"));
            namespace.run(&format!("ip route add local {prefix} dev lo"));
            pods.push((EchoServer::start(&namespace, name), namespace));
        }
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let objects = Objects::new(runtime.block_on(create_admin_client(site.directory.path())));
    let wait_for_address = |number| {
        wait_for_value("the Service has an address", || {
            runtime.block_on(objects.fetch_address(number))
        })
    };
    let connect = |number| Connection::wait_for(&site.outside, wait_for_address(number), |_| true);

    let start_time = Instant::now();
    runtime.block_on(
        stream::iter(0..SERVICE_COUNT).for_each_concurrent(8, |number| objects.create_both(number)),
    );
    let creation_time = start_time.elapsed();
    connect(SERVICE_COUNT - 1);
    println!(
        "{SERVICE_COUNT} Services: created in {creation_time:.1?}, the last answers after {:.1?}",
        start_time.elapsed()
    );
    (0..SERVICE_COUNT).for_each(|number| _ = connect(number));
    let connections = Vec::from_iter((0..SAMPLE_COUNT).map(|_| BusyConnection::start(connect(0))));

    let mut new_numbers = SERVICE_COUNT..;
    measure_change("a new Service answers", |_| {
        let number = new_numbers.next().unwrap();
        runtime.block_on(objects.create_both(number));
        connect(number);
    });
    measure_change("10 connections in a row reach new endpoints", |number| {
        runtime.block_on(objects.apply_slice(number, 1));
        let address = wait_for_address(number);
        wait_until("the old endpoints get no connection", || {
            let open = |_| Connection::wait_for(&site.outside, address, |_| true);
            (0..10)
                .map(open)
                .all(|own| own.greeting.server_name == POD_NAMES[1])
        });
    });
    measure_change("a source range refuses a client", |number| {
        runtime.block_on(objects.apply_service(number, json!(["192.0.2.0/24"])));
        site::echo::wait_for_refusal(&site.outside, wait_for_address(number));
    });
    println!(
        "the longest exchange meanwhile: {:.1?}",
        BusyConnection::wait_for_progress(&connections)
    );

    for name in site.list_pods("pumice-") {
        let process_id = site.pods.lock().unwrap()[&name]
            .process
            .as_ref()
            .unwrap()
            .get_id();
        let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        println!(
            "{name}: {}",
            status
                .lines()
                .find(|line| line.starts_with("VmHWM"))
                .unwrap()
        );
    }
    for name in ["pumice-agent", "pumice-gateway"]
        .into_iter()
        .flat_map(|prefix| site.list_pods(prefix))
    {
        site.kill_pod(&name);
        site.restart_pod(&name);
        // A gateway takes its addresses back after 1 s.
        std::thread::sleep(Duration::from_secs(2));
        let longest_exchange = BusyConnection::wait_for_progress(&connections);
        println!(
            "the longest exchange while {name} is killed and restarted: {longest_exchange:.1?}"
        );
    }
    connections.into_iter().for_each(BusyConnection::stop);
}
