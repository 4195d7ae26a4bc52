//! etcd, the API server, the controller manager, the scheduler and kube-proxy.

use std::path::{Path, PathBuf};
use std::process::Command;

use kube::config::{KubeConfigOptions, Kubeconfig};
use pumice_testbed::{Process, wait_until};
use serde_json::{Value, json};

use super::Node;

const ADMIN_TOKEN: &str = "test-admin";

pub struct ControlPlane {
    directory: PathBuf,
    processes: Vec<Process>,
    pub api_server: Process,
    _etcd: Process,
}

/// A client's configuration for the API server whose files are in `directory`.
pub fn format_kubeconfig(directory: &Path, namespace: &str, token: &str) -> String {
    let certificate = directory.join("certificates/apiserver.crt");
    let config = json!({
        "apiVersion": "v1", "kind": "Config", "current-context": "test",
        "clusters": [{"name": "test", "cluster": {"server": "https://10.1.0.1:6443", "certificate-authority": certificate}}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": namespace}}],
    });
    config.to_string()
}

pub async fn create_admin_client(directory: &Path) -> kube::Client {
    let kubeconfig = Kubeconfig::read_from(directory.join("kubeconfig")).unwrap();
    let config =
        kube::Config::from_custom_kubeconfig(kubeconfig, &KubeConfigOptions::default()).await;
    config.unwrap().try_into().unwrap()
}

/// The environment has no proxy and no other cluster's settings.
fn create_command(directory: &Path, command_line: &str) -> Command {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    (command.args(words).current_dir(directory).env_clear())
        .env("PATH", std::env::var_os("PATH").unwrap())
        .env("HOME", directory)
        .env("KUBECONFIG", directory.join("kubeconfig"));
    command
}

impl ControlPlane {
    /// Starts etcd and the API server in the calling thread's network namespace.
    pub fn start(directory: &Path) -> Self {
        let spawn = |command_line| Process::spawn(&mut create_command(directory, command_line));
        let kubeconfig = format_kubeconfig(directory, "default", ADMIN_TOKEN);
        pumice_config::write_secret_file(
            &directory.join("kubeconfig"),
            &kubeconfig,
            pumice_config::ExistingFile::Refuse,
        )
        .unwrap();
        std::fs::write(
            directory.join("tokens.csv"),
            format!("{ADMIN_TOKEN},admin,admin,system:masters"),
        )
        .unwrap();
        let etcd = spawn(
            "etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 \
             --advertise-client-urls http://127.0.0.1:2379",
        );
        spawn("openssl genrsa -out accounts.key 2048").wait_for_success();
        let api_server = spawn(
            "kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates \
             --bind-address 10.1.0.1 --advertise-address 10.1.0.1 --token-auth-file tokens.csv \
             --service-cluster-ip-range 10.96.0.0/16,fd96::/112 --authorization-mode RBAC \
             --disable-admission-plugins TaintNodesByCondition --service-account-issuer https://kubernetes.default.svc \
             --service-account-key-file accounts.key --service-account-signing-key-file accounts.key",
        );
        Self {
            directory: directory.to_owned(),
            processes: Vec::new(),
            api_server,
            _etcd: etcd,
        }
    }

    /// Nothing renews the nodes' leases, so the controller that would mark them unreachable is off.
    pub fn start_controllers(&mut self) {
        wait_until("the API server is ready", || {
            assert!(self.api_server.is_running());
            std::thread::sleep(std::time::Duration::from_millis(200));
            let mut command = self.create_command("kubectl get --raw /readyz");
            self.directory.join("certificates/apiserver.crt").exists()
                && command.output().unwrap().status.success()
        });
        let options = "--kubeconfig kubeconfig --leader-elect=false --secure-port 0";
        for command_line in [
            format!(
                "kube-controller-manager {options} --controllers *,-node-lifecycle-controller --controller-start-interval 0s \
                 --flex-volume-plugin-dir plugins --service-account-private-key-file accounts.key \
                 --root-ca-file certificates/apiserver.crt"
            ),
            format!("kube-scheduler {options}"),
        ] {
            self.processes
                .push(Process::spawn(&mut self.create_command(&command_line)));
        }
    }

    /// Registers `node`, and returns its kube-proxy. The options keep that from changing the machine's settings.
    pub fn add_node(&self, node: &Node, index: usize) -> Process {
        self.apply_object(json!({
            "apiVersion": "v1", "kind": "Node",
            "metadata": {"name": node.name, "labels": {
                "kubernetes.io/hostname": node.name, "kubernetes.io/os": "linux", "pumice/gateway": "true",
                "topology.kubernetes.io/zone": "zone-a",
            }},
            "status": {
                "addresses": [{"type": "InternalIP", "address": node.address}, {"type": "InternalIP", "address": format!("fd01::{}", 11 + index)}],
                "capacity": {"pods": "110", "cpu": "8", "memory": "8Gi"},
                "conditions": [{"type": "Ready", "status": "True"}],
            },
        }));
        node.namespace.spawn(&mut self.create_command(&format!(
            "kube-proxy --kubeconfig kubeconfig --hostname-override {} --proxy-mode nftables \
             --cluster-cidr 10.244.0.0/14,fd44::/16 --oom-score-adj=0 --conntrack-max-per-core=0 \
             --conntrack-tcp-timeout-established=0 --conntrack-tcp-timeout-close-wait=0",
            node.name
        )))
    }

    pub fn create_command(&self, command_line: &str) -> Command {
        create_command(&self.directory, command_line)
    }

    #[track_caller]
    pub fn run_kubectl(&self, arguments: &str) -> String {
        Process::spawn(&mut self.create_command(&format!("kubectl {arguments}"))).wait_for_success()
    }

    pub fn apply_object(&self, object: Value) {
        std::fs::write(self.directory.join("object.json"), object.to_string()).unwrap();
        self.run_kubectl("apply --validate=false --filename object.json");
    }
}
