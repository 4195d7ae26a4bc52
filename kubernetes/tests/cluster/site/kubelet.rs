//! A substitute for every node's kubelet and CNI plugin, since a kubelet changes the whole machine's settings.
//!
//! A pod with a `command` is a process with the pod's arguments, capabilities, volumes, service account and
//! readiness probe. Any other is an [`EchoServer`], which ends after its last connection once it is deleted.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use k8s_openapi::api::authentication::v1::TokenRequest;
use k8s_openapi::api::core::v1::{ConfigMap, Container, Pod, Secret, ServiceAccount, Volume};
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use kube::api::{DeleteParams, Patch};
use kube::{Api, Client, ResourceExt};
use pumice_io::Signal;
use pumice_testbed::{Namespace, Process};
use serde_json::json;

use super::Node;
use super::control_plane::{create_admin_client, format_kubeconfig};
use super::echo::EchoServer;

const NAMESPACE_DIRECTORY: &str = "/run/netns";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// By name, which the tests keep unique across namespaces.
pub type Pods = BTreeMap<String, RunningPod>;

#[derive(Default)]
pub struct RunningPod {
    pub node_index: usize,
    /// `None` on the host's network.
    pub namespace: Option<Arc<Namespace>>,
    pub addresses: Vec<String>,
    /// The node's end of the veth pair, or `None` on the host's network.
    device: Option<String>,
    pub is_ready: bool,
    /// Whether a test has killed the process, and it must not start yet.
    pub is_held: bool,
    pub process: Option<Process>,
    /// The command and its readiness probe.
    commands: Option<(Command, Command)>,
    server: Option<EchoServer>,
    is_reported: bool,
    is_terminating: bool,
}

impl RunningPod {
    pub fn kill(&mut self) {
        (self.process, self.is_held, self.is_ready) = (None, true, false);
    }

    /// Starts a process that is missing, and probes one that has not been ready.
    fn advance(&mut self, node: &Node) {
        let Some((command, probe)) = &mut self.commands else {
            return;
        };
        if let Some(process) = self.process.take_if(|process| !process.is_running()) {
            eprintln!(
                "{} has exited:\n{}",
                process.get_description(),
                process.read_last_lines(5).join("\n")
            );
            self.is_ready = false;
        }
        if self.process.is_none() && !self.is_held {
            let namespace = self.namespace.as_deref().unwrap_or(&node.namespace);
            // `Process::spawn` would add its hooks to a reused command again.
            let mut copy = Command::new(command.get_program());
            copy.args(command.get_args()).env_clear();
            copy.envs(
                command
                    .get_envs()
                    .filter_map(|(key, value)| Some((key, value?))),
            );
            self.process = Some(namespace.spawn(&mut copy));
        } else if self.process.is_some() && !self.is_ready {
            self.is_ready = node
                .namespace
                .call(|| probe.output())
                .unwrap()
                .status
                .success();
        }
    }

    /// Asks the pod to stop, and returns whether it has.
    fn terminate(&mut self) -> bool {
        if !std::mem::replace(&mut self.is_terminating, true) {
            self.process
                .iter_mut()
                .for_each(|process| process.send_signal(Signal::TERM));
            return false;
        }
        self.process
            .as_mut()
            .is_none_or(|process| !process.is_running())
            && self.server.as_ref().is_none_or(EchoServer::is_idle)
    }
}

pub fn get_binary_path() -> String {
    std::env::var("CARGO_BIN_EXE_pumice-kubernetes").expect("expected to be run by cargo")
}

pub fn get_host_path(directory: &Path, node: &Node, path: &str) -> PathBuf {
    directory.join(format!("{}{path}", node.name))
}

/// The thread that runs the pods, which stops on drop.
pub struct Kubelet {
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
    pods: Arc<Mutex<Pods>>,
}

impl Kubelet {
    pub fn start(directory: &Path, nodes: Arc<Vec<Node>>, pods: Arc<Mutex<Pods>>) -> Self {
        let (directory, is_stopping) = (directory.to_owned(), Arc::new(AtomicBool::new(false)));
        let (thread_pods, thread_flag) = (pods.clone(), is_stopping.clone());
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            let mut state = State {
                client: runtime.block_on(create_admin_client(&directory)),
                directory,
                nodes,
                pods: thread_pods,
                subnet_count: 0,
            };
            while !thread_flag.load(Ordering::Relaxed) {
                for pod in state
                    .pods
                    .lock()
                    .unwrap()
                    .values_mut()
                    .filter(|pod| !pod.is_terminating)
                {
                    pod.advance(&state.nodes[pod.node_index]);
                }
                // The API server may be stopped.
                _ = runtime.block_on(async {
                    tokio::time::timeout(REQUEST_TIMEOUT, state.sync_pods()).await
                });
                std::thread::sleep(POLL_INTERVAL);
            }
        });
        Self {
            is_stopping,
            thread: Some(thread),
            pods,
        }
    }
}

impl Drop for Kubelet {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        _ = self.thread.take().unwrap().join();
        // On this thread, the processes print their output if the test has failed.
        self.pods
            .lock()
            .unwrap_or_else(|error| error.into_inner())
            .clear();
    }
}

struct State {
    client: Client,
    directory: PathBuf,
    nodes: Arc<Vec<Node>>,
    pods: Arc<Mutex<Pods>>,
    subnet_count: usize,
}

impl State {
    async fn sync_pods(&mut self) -> anyhow::Result<()> {
        for pod in Api::<Pod>::all(self.client.clone())
            .list(&Default::default())
            .await?
        {
            // A volume may not exist yet, and the next turn tries again.
            _ = self.sync_pod(&pod).await;
        }
        Ok(())
    }

    async fn sync_pod(&mut self, pod: &Pod) -> anyhow::Result<()> {
        let (name, spec) = (pod.name_any(), pod.spec.as_ref().unwrap());
        let node_index = (self
            .nodes
            .iter()
            .position(|node| spec.node_name.as_ref() == Some(&node.name)))
        .context("the pod is not scheduled")?;
        let api = Api::<Pod>::namespaced(self.client.clone(), &pod.namespace().unwrap());
        if pod.metadata.deletion_timestamp.is_some() {
            if (self.pods.lock().unwrap().get_mut(&name)).is_none_or(RunningPod::terminate) {
                let device =
                    (self.pods.lock().unwrap().get(&name)).and_then(|own| own.device.clone());
                // A CNI plugin deletes it at once, whereas the kernel destroys a namespace asynchronously.
                if let Some(device) = device {
                    (self.nodes[node_index].namespace).run(&format!("ip link delete {device}"));
                }
                // Tests take a pod that is not listed for one that cannot answer.
                self.pods.lock().unwrap().remove(&name);
                api.delete(&name, &DeleteParams::default().grace_period(0))
                    .await?;
            }
            return Ok(());
        }
        let is_known = self
            .pods
            .lock()
            .unwrap()
            .get(&name)
            .map(|own| own.is_reported);
        if is_known.is_none() {
            let running_pod = self.create_pod(pod, node_index).await?;
            self.pods.lock().unwrap().insert(name.clone(), running_pod);
        }
        let (is_ready, addresses) = {
            let running_pod = &self.pods.lock().unwrap()[&name];
            (running_pod.is_ready, running_pod.addresses.clone())
        };
        if is_ready && is_known != Some(true) {
            let ips = Vec::from_iter(addresses.iter().map(|ip| json!({"ip": ip})));
            let now = k8s_openapi::jiff::Timestamp::now()
                .strftime("%FT%TZ")
                .to_string();
            let conditions =
                json!([{"type": "Ready", "status": "True", "lastTransitionTime": now}]);
            let status = json!({"phase": "Running", "podIP": addresses[0], "podIPs": ips, "conditions": conditions});
            api.patch_status(
                &name,
                &Default::default(),
                &Patch::Merge(json!({"status": status})),
            )
            .await?;
            self.pods
                .lock()
                .unwrap()
                .get_mut(&name)
                .unwrap()
                .is_reported = true;
        }
        Ok(())
    }

    async fn create_pod(&mut self, pod: &Pod, node_index: usize) -> anyhow::Result<RunningPod> {
        let (nodes, spec) = (self.nodes.clone(), pod.spec.as_ref().unwrap());
        let (node, container) = (&nodes[node_index], &spec.containers[0]);
        let substitutions = match container.command {
            Some(_) => Some(self.prepare_container(pod, node).await?),
            None => None,
        };
        let mut running_pod = RunningPod {
            node_index,
            addresses: vec![node.address.clone()],
            ..RunningPod::default()
        };
        if spec.host_network != Some(true) {
            self.subnet_count += 1;
            let (device, namespace) = (
                format!("pod{}", self.subnet_count),
                Namespace::create("pod"),
            );
            let ipv4 = format!("10.{}.{}.", 244 + node_index, self.subnet_count);
            let ipv6 = format!("fd44:{}:{}::", node_index + 1, self.subnet_count);
            let [near, far] =
                [1, 2].map(|host| [format!("{ipv4}{host}/24"), format!("{ipv6}{host}/64")]);
            (node.namespace).connect(
                &device,
                &[&near[0], &near[1]],
                &namespace,
                "eth0",
                &[&far[0], &far[1]],
            );
            namespace.run(&format!("ip route add default via {ipv4}1"));
            namespace.run(&format!("ip route add default via {ipv6}1"));
            let directory = get_host_path(&self.directory, node, NAMESPACE_DIRECTORY);
            std::fs::create_dir_all(&directory)?;
            let target = Path::new(NAMESPACE_DIRECTORY).join(namespace.get_name());
            std::os::unix::fs::symlink(target, directory.join(&device))?;
            running_pod.addresses = vec![format!("{ipv4}2"), format!("{ipv6}2")];
            running_pod.namespace = Some(Arc::new(namespace));
            running_pod.device = Some(device);
        }
        if let Some(substitutions) = substitutions {
            let pod_directory = self.directory.join("pods").join(pod.name_any());
            let commands = build_commands(
                container,
                &substitutions,
                &running_pod.addresses[0],
                &pod_directory,
            );
            running_pod.commands = Some(commands);
        } else {
            let namespace = running_pod.namespace.as_deref().unwrap_or(&node.namespace);
            running_pod.server = Some(EchoServer::start(namespace, &pod.name_any()));
            running_pod.is_ready = true;
        }
        Ok(running_pod)
    }

    /// Writes the pod's volumes and its kubeconfig. Returns what replaces each mount path and each variable.
    async fn prepare_container(
        &self,
        pod: &Pod,
        node: &Node,
    ) -> anyhow::Result<Vec<(String, String)>> {
        let (namespace, spec) = (pod.namespace().unwrap(), pod.spec.as_ref().unwrap());
        let (container, mut substitutions) = (&spec.containers[0], Vec::new());
        let pod_directory = self.directory.join("pods").join(pod.name_any());
        for mount in container.volume_mounts.iter().flatten() {
            let volume = spec
                .volumes
                .iter()
                .flatten()
                .find(|own| own.name == mount.name)
                .unwrap();
            let path = match &volume.host_path {
                Some(source) => get_host_path(&self.directory, node, &source.path),
                None => pod_directory.join(&volume.name),
            };
            std::fs::create_dir_all(&path)?;
            self.write_volume(&namespace, volume, &path).await?;
            substitutions.push((mount.mount_path.clone(), path.display().to_string()));
        }
        for variable in container.env.iter().flatten() {
            let source = variable
                .value_from
                .as_ref()
                .and_then(|own| own.field_ref.as_ref());
            let value = match &*source.unwrap().field_path {
                "metadata.name" => pod.name_any(),
                "spec.nodeName" => node.name.clone(),
                "status.hostIP" => node.address.clone(),
                path => panic!("unknown field {path}"),
            };
            substitutions.push((format!("$({})", variable.name), value));
        }
        let accounts = Api::<ServiceAccount>::namespaced(self.client.clone(), &namespace);
        let account = spec.service_account_name.as_ref().unwrap();
        let answer = accounts
            .create_token_request(account, &Default::default(), &TokenRequest::default())
            .await?;
        let token = json!(answer.status)["token"].as_str().unwrap().to_owned();
        std::fs::write(
            pod_directory.join("kubeconfig"),
            format_kubeconfig(&self.directory, &namespace, &token),
        )?;
        Ok(substitutions)
    }

    async fn write_volume(
        &self,
        namespace: &str,
        volume: &Volume,
        directory: &Path,
    ) -> anyhow::Result<()> {
        if let Some(source) = &volume.config_map {
            let api = Api::<ConfigMap>::namespaced(self.client.clone(), namespace);
            for (name, text) in api.get(&source.name).await?.data.unwrap() {
                std::fs::write(directory.join(name), text)?;
            }
        }
        if let Some(source) = &volume.secret {
            let api = Api::<Secret>::namespaced(self.client.clone(), namespace);
            let mode = PermissionsExt::from_mode(source.default_mode.unwrap() as u32);
            for (name, bytes) in api
                .get(source.secret_name.as_ref().unwrap())
                .await?
                .data
                .unwrap()
            {
                std::fs::write(directory.join(&name), bytes.0)?;
                std::fs::set_permissions(directory.join(name), std::fs::Permissions::clone(&mode))?;
            }
        }
        Ok(())
    }
}

/// The command of `container`, and that of its readiness probe.
fn build_commands(
    container: &Container,
    substitutions: &[(String, String)],
    pod_ip: &str,
    pod_directory: &Path,
) -> (Command, Command) {
    let substitute = |word: &String| {
        let rule = substitutions
            .iter()
            .find(|(pattern, _)| word.contains(pattern));
        rule.map_or(word.clone(), |(pattern, value)| {
            word.replacen(pattern, value, 1)
        })
    };
    let capabilities = container
        .security_context
        .as_ref()
        .unwrap()
        .capabilities
        .as_ref()
        .unwrap();
    let additions = capabilities
        .add
        .iter()
        .flatten()
        .map(|name| format!(",+{}", name.to_lowercase()));
    let words = container.command.as_ref().unwrap();
    assert_eq!(words[0], "pumice-kubernetes");
    let mut command = Command::new("setpriv");
    (command.arg(format!(
        "--bounding-set=-all{}",
        String::from_iter(additions)
    )))
    .args(["--inh-caps=-all", "--no-new-privs", &get_binary_path()])
    .args(
        words[1..]
            .iter()
            .chain(container.args.iter().flatten())
            .map(substitute),
    )
    .env("PATH", std::env::var_os("PATH").unwrap())
    .env("KUBECONFIG", pod_directory.join("kubeconfig"));
    // The machine's own directory has the namespaces of all nodes and tests.
    if let Some((_, path)) = (substitutions.iter()).find(|(own, _)| own == NAMESPACE_DIRECTORY) {
        command.args(["--namespace-directory", path]);
    }

    let source = container.readiness_probe.as_ref().unwrap();
    let probe_words = match (&source.exec, &source.http_get) {
        (Some(action), _) => action.command.iter().flatten().map(substitute).collect(),
        (None, action) => {
            let action = action.as_ref().unwrap();
            let IntOrString::Int(port) = action.port else {
                panic!("expected a numeric port");
            };
            let (host, path) = (
                action.host.as_deref().unwrap_or(pod_ip),
                action.path.as_ref().unwrap(),
            );
            let command_line =
                format!("curl --fail --max-time 1 --noproxy * http://{host}:{port}{path}");
            Vec::from_iter(command_line.split(' ').map(String::from))
        }
    };
    let mut probe = Command::new(&probe_words[0]);
    probe.args(&probe_words[1..]);
    (command, probe)
}
