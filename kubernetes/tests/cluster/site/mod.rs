//! A Kubernetes cluster in network namespaces, with the real control plane, kube-proxy and chart.
//!
//! The router has the control plane, the nodes' subnet and an outside host. [`kubelet`] runs the pods.

pub mod control_plane;
pub mod echo;
pub mod kubelet;

use std::process::Command;
use std::sync::{Arc, Mutex};

use pumice_testbed::{Namespace, NamespaceGuard, Process, check_requirements, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

use self::control_plane::ControlPlane;
use self::kubelet::{Kubelet, Pods};

pub const NODE_COUNT: usize = 3;
pub const OUTSIDE_IPS: [&str; 2] = ["10.9.1.2", "fd09:1::2"];
pub const RELEASE_NAMESPACE: &str = "pumice";
const PROGRAMS: [&str; 13] = [
    "conntrack",
    "curl",
    "etcd",
    "helm",
    "kube-apiserver",
    "kube-proxy",
    "kubectl",
    "nft",
    "openssl",
    "ping",
    "pumice",
    "setpriv",
    "ss",
];

pub struct Node {
    pub name: String,
    pub address: String,
    pub namespace: Namespace,
}

/// The fields are in the order in which they must stop.
pub struct Site {
    _kubelet: Kubelet,
    pub pods: Arc<Mutex<Pods>>,
    _proxies: Vec<Process>,
    pub control_plane: ControlPlane,
    pub nodes: Arc<Vec<Node>>,
    pub outside: Namespace,
    _router_guard: NamespaceGuard,
    pub router: Namespace,
    pub directory: TempDir,
}

impl Site {
    /// Moves the calling thread to the router's namespace. It returns `None` if the test is skipped.
    pub fn start() -> Option<Self> {
        if !check_requirements(&PROGRAMS) {
            return None;
        }
        let (directory, router) = (tempfile::tempdir().unwrap(), Namespace::create("router"));
        let router_guard = router.enter();
        router.enable_forwarding();
        router.run("ip link add nodes up type bridge");
        router.run("ip address add 10.1.0.1/24 dev nodes");
        router.run("ip address add fd01::1/64 dev nodes");
        let outside = router.add_host("outside", 1);
        let mut control_plane = ControlPlane::start(directory.path());
        let nodes = Arc::new(Vec::from_iter(
            (0..NODE_COUNT).map(|index| create_node(&router, index)),
        ));
        control_plane.start_controllers();
        let proxies = nodes
            .iter()
            .enumerate()
            .map(|(index, node)| control_plane.add_node(node, index));
        let proxies = proxies.collect();
        let pods = Arc::default();
        Some(Self {
            _kubelet: Kubelet::start(directory.path(), nodes.clone(), Arc::clone(&pods)),
            pods,
            _proxies: proxies,
            control_plane,
            nodes,
            outside,
            _router_guard: router_guard,
            router,
            directory,
        })
    }

    /// Installs or upgrades the chart with a gateway on every node, and waits until its pods are ready.
    pub fn install_chart(&self, mut values: Value) {
        values["image"] = json!("pumice");
        values["nodeSubnet"] = json!("10.1.0.0/24");
        values["clusterPrefixes"] =
            json!(["10.244.0.0/14", "fd44::/16", "10.96.0.0/16", "fd96::/112"]);
        values["gateways"]["addresses"] = self.nodes.iter().map(|own| &*own.address).collect();
        let path = self.directory.path().join("values.json");
        std::fs::write(&path, values.to_string()).unwrap();
        let chart = concat!(env!("CARGO_MANIFEST_DIR"), "/chart");
        let mut command = self
            .control_plane
            .create_command("helm upgrade --install --create-namespace pumice");
        command
            .args([chart, "--namespace", RELEASE_NAMESPACE, "--values"])
            .arg(path);
        Process::spawn(&mut command).wait_for_success();
        for workload in [
            "deployment/pumice-controller",
            "daemonset/pumice-gateway",
            "daemonset/pumice-agent",
            "daemonset/pumice-tuner",
        ] {
            self.run_kubectl(&format!(
                "rollout status --namespace {RELEASE_NAMESPACE} {workload}"
            ));
        }
    }

    #[track_caller]
    pub fn run_kubectl(&self, arguments: &str) -> String {
        self.control_plane.run_kubectl(arguments)
    }

    /// The names of the running pods that start with `prefix`, in the order of their nodes.
    pub fn list_pods(&self, prefix: &str) -> Vec<String> {
        let pods = self.pods.lock().unwrap();
        let mut names =
            Vec::from_iter(pods.keys().filter(|name| name.starts_with(prefix)).cloned());
        names.sort_by_key(|name| pods[name].node_index);
        names
    }

    pub fn get_pod_namespace(&self, name: &str) -> Arc<Namespace> {
        self.pods.lock().unwrap()[name].namespace.clone().unwrap()
    }

    /// Sends SIGKILL to the process of the pod `name`, which stays down until [`Self::restart_pod`].
    pub fn kill_pod(&self, name: &str) {
        self.pods.lock().unwrap().get_mut(name).unwrap().kill();
    }

    /// Starts the process again, and waits for its readiness probe.
    pub fn restart_pod(&self, name: &str) {
        self.pods.lock().unwrap().get_mut(name).unwrap().is_held = false;
        wait_until("the pod is ready", || {
            self.pods.lock().unwrap()[name].is_ready
        });
    }

    /// Runs `pumice` with the admin API of the gateway on the first node.
    pub fn run_pumice(&self, arguments: &str) -> String {
        self.start_pumice(arguments).wait_for_success()
    }

    /// Whether that gateway lists a lost peer, for which `pumice status` exits with an error.
    pub fn has_lost_gateway(&self) -> bool {
        let mut process = self.start_pumice("status");
        process.wait_for_exit();
        let output = process.read_output();
        assert!(output.contains(&self.nodes[0].address), "{output}");
        output.contains("Lost gateways")
    }

    fn start_pumice(&self, arguments: &str) -> Process {
        let name = &self.list_pods("pumice-gateway")[0];
        let path = self
            .directory
            .path()
            .join(format!("pods/{name}/output/gateway.toml"));
        let mut command = Command::new("pumice");
        Process::spawn(command.args(arguments.split(' ')).arg("--config").arg(path))
    }

    /// The directory that stands for `path` of the node with `index`.
    pub fn get_host_path(&self, index: usize, path: &str) -> std::path::PathBuf {
        kubelet::get_host_path(self.directory.path(), &self.nodes[index], path)
    }
}

/// A node with the routes, the masquerading and the filter of a simple CNI plugin. Its pods are in `10.(244+index).0.0/16`.
fn create_node(router: &Namespace, index: usize) -> Node {
    let (name, host) = (format!("node{index}"), 11 + index);
    let (namespace, address) = (Namespace::create(&name), format!("10.1.0.{host}"));
    let addresses = [&*format!("{address}/24"), &*format!("fd01::{host}/64")];
    router.connect(&name, &[], &namespace, "eth0", &addresses);
    router.run(&format!("ip link set {name} master nodes"));
    namespace.enable_forwarding();
    namespace.run("ip route add default via 10.1.0.1");
    namespace.run("ip route add default via fd01::1");
    for peer in (0..NODE_COUNT).filter(|&peer| peer != index) {
        namespace.run(&format!(
            "ip route add 10.{}.0.0/16 via 10.1.0.{}",
            244 + peer,
            11 + peer
        ));
    }
    namespace.run(
        "nft table inet cni { chain postrouting { type nat hook postrouting priority srcnat; \
         ip saddr 10.244.0.0/14 ip daddr != 10.244.0.0/14 masquerade; \
         ip6 saddr fd44::/16 ip6 daddr != fd44::/16 masquerade; }; \
         chain filter { type filter hook forward priority filter; ct state invalid drop; }; }",
    );
    Node {
        name,
        address,
        namespace,
    }
}
