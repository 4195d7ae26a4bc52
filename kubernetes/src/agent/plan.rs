//! What a node should deliver and send, as a function of the API server's objects.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::Context;
use k8s_openapi::api::core::v1::{Namespace, Node, Pod, Service, ServicePort};
use k8s_openapi::api::discovery::v1::EndpointSlice;
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use kube::ResourceExt;
use pumice_wire::Protocol;
use serde::{Deserialize, Serialize};

use super::pod_identity::PodIdentity;
use crate::nodes::list_node_addresses;
use crate::service_spec::{BalancedService, parse_protocol};
use crate::settings::Settings;

const EGRESS_ANNOTATION: &str = "pumice/egress";
const SERVICE_NAME_LABEL: &str = "kubernetes.io/service-name";
/// Ports of the inner addresses, so they collide with no socket. They end below the NodePorts, and
/// are as many as an agent may have services.
const LOCAL_PORTS: RangeInclusive<u16> = 10_000..=26_383;

/// The file `plan.json`, with which a successor continues while the API server is down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// By the name of the gateways' entry.
    pub services: BTreeMap<String, LocalService>,
    /// For each annotated pod, its rule's group, or `None` if it may not use that rule.
    pub egress_pods: BTreeMap<IpAddr, Option<u8>>,
    /// For each address whose pod serves a Service, or has or had an egress annotation, that pod.
    #[serde(default, rename = "egress_owners")]
    owners: BTreeMap<IpAddr, AddressOwner>,
    /// The addresses in `nodeSubnet` that no egress rule takes. While none is known, that is all of them.
    #[serde(default)]
    pub cluster_hosts: BTreeSet<IpAddr>,
    /// Ports are allotted in rotation, so that one is reused long after its flows have ended.
    last_port: u16,
}

/// A pod whose address can have marked tracking entries. They outlast a change of its annotation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct AddressOwner {
    uid: Option<String>,
    /// The groups of all rules that it has used.
    groups: BTreeSet<u8>,
    /// The pod has the address for as long as this exists.
    #[serde(flatten)]
    identity: Option<PodIdentity>,
    /// The `resourceVersion` of the pod's latest object that was not terminating.
    version: Option<String>,
    /// Whether `version` has changed since [`Plan::verify_pods`].
    #[serde(skip)]
    is_updated: bool,
    /// Whether the latest exchange with the API server has shown that the pod has the address.
    #[serde(skip)]
    is_confirmed: bool,
}

impl AddressOwner {
    /// Whether it has used a rule, and only the API server can tell that it still has its address.
    fn needs_confirmation(&self) -> bool {
        self.identity.is_none() && !self.groups.is_empty()
    }
}

/// One port and IP version of a Service that has pods on this node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalService {
    pub protocol: Protocol,
    pub local_port: u16,
    pub has_affinity: bool,
    /// Whether each pod takes new flows.
    pub pods: BTreeMap<SocketAddr, bool>,
}

impl LocalService {
    pub fn iter_ready_pods(&self) -> impl Iterator<Item = SocketAddr> {
        (self.pods.iter()).filter_map(|(&pod, &is_ready)| is_ready.then_some(pod))
    }

    pub fn get_weight(&self) -> u16 {
        u16::try_from(self.iter_ready_pods().count()).unwrap_or(u16::MAX)
    }
}

impl Plan {
    /// Reads the file at `path`, without which the plan is empty.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Self::default()),
            result => (result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)))
                .with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// The addresses of the pods that can have flows.
    pub fn list_pod_addresses(&self) -> BTreeSet<IpAddr> {
        let pods = self.services.values().flat_map(|own| own.pods.keys());
        BTreeSet::from_iter((pods.map(SocketAddr::ip)).chain(self.owners.keys().copied()))
    }

    /// Replaces the cluster's hosts with `nodes` and the endpoints of the API servers' `slices`.
    pub fn update_cluster_hosts<'a>(
        &mut self,
        settings: &Settings,
        nodes: impl Iterator<Item = &'a Node>,
        slices: impl Iterator<Item = &'a EndpointSlice>,
    ) {
        let api_servers = (slices.flat_map(|slice| &slice.endpoints))
            .filter_map(|endpoint| endpoint.addresses.first()?.parse::<IpAddr>().ok())
            .filter(|ip| settings.node_subnet.0.contains(ip));
        self.cluster_hosts = (api_servers.chain(list_node_addresses(settings, nodes))).collect();
    }

    /// Replaces the services, which keep their local ports. `slices` have only this node's endpoints.
    /// The ports are those that the gateways have accepted, so a refused edit withdraws none.
    /// A slice can be older than the node's `pods`, so a pod that is not live there takes no new flows.
    pub fn update_services<'a>(
        &mut self,
        settings: &Settings,
        objects: impl Iterator<Item = &'a Service>,
        slices: impl Iterator<Item = &'a EndpointSlice>,
        pods: impl Iterator<Item = &'a Pod>,
    ) {
        let live_uids = HashSet::from_iter(
            (pods.filter(|pod| pod.metadata.deletion_timestamp.is_none() && !is_finished(pod)))
                .filter_map(|pod| pod.metadata.uid.as_ref()),
        );
        let mut slices_by_service = HashMap::<_, Vec<_>>::new();
        for slice in slices {
            let key = (
                &slice.metadata.namespace,
                slice.labels().get(SERVICE_NAME_LABEL),
            );
            slices_by_service.entry(key).or_default().push(slice);
        }
        let former_services = std::mem::take(&mut self.services);
        let mut used_ports =
            BTreeSet::from_iter(former_services.values().map(|own| own.local_port));
        for service in objects.filter_map(|object| BalancedService::new(settings, object)) {
            let metadata = &service.object.metadata;
            let slices = slices_by_service.get(&(&metadata.namespace, metadata.name.as_ref()));
            let port_settings = (service.parse_accepted_settings())
                .unwrap_or_else(|| service.build_requested_settings());
            for port in &port_settings.ports {
                let Some((protocol, slices)) = parse_protocol(port).zip(slices) else {
                    continue;
                };
                let pods = slices.iter().flat_map(|slice| {
                    iter_pods(slice, find_target_port(&service, port, slice), &live_uids)
                });
                for (pod, is_ready) in pods {
                    let name = service.format_entry_name(pod.is_ipv4(), protocol, port.port);
                    let known_service = self.services.get(&name).or(former_services.get(&name));
                    let Some(local_port) = (known_service.map(|own| own.local_port))
                        .or_else(|| self.allot_port(&mut used_ports))
                    else {
                        tracing::error!(name, "all local ports are in use");
                        continue;
                    };
                    let local_service = self.services.entry(name).or_insert(LocalService {
                        protocol,
                        local_port,
                        has_affinity: port_settings.has_affinity,
                        pods: BTreeMap::new(),
                    });
                    // An endpoint can be in two slices while it moves between them.
                    *local_service.pods.entry(pod).or_default() |= is_ready;
                }
            }
        }
    }

    /// The address and each group of the egress pods that no longer have that address in `new_plan`.
    pub fn list_released_egress(&self, new_plan: &Self) -> Vec<(IpAddr, u8)> {
        let sources = self.owners.iter().flat_map(|(&ip, owner)| {
            let new_owner = (new_plan.owners.get(&ip)).filter(|own| own.uid == owner.uid);
            (owner.groups.iter())
                .filter(move |group| new_owner.is_none_or(|own| !own.groups.contains(group)))
                .map(move |&group| (ip, group))
        });
        sources.collect()
    }

    /// Whether any egress pod has no identity, and so depends on [`Self::confirm_egress_pods`].
    pub fn needs_confirmation(&self) -> bool {
        (self.owners.values()).any(AddressOwner::needs_confirmation)
    }

    /// Confirms exactly the egress pods that have their address in `pods`, a current list from the API server.
    pub fn confirm_egress_pods(&mut self, pods: &[Pod]) {
        let mut uids = HashMap::new();
        for pod in sort_by_precedence(pods.iter()) {
            for ip in list_pod_addresses(pod) {
                uids.insert(ip, &pod.metadata.uid);
            }
        }
        for (ip, owner) in &mut self.owners {
            owner.is_confirmed = uids.get(ip) == Some(&&owner.uid);
        }
    }

    /// The addresses with a rule or its flows that may belong to another pod by now.
    pub fn list_unconfirmed_addresses(&self) -> BTreeSet<IpAddr> {
        (self.owners.iter())
            .filter(|(_, owner)| owner.needs_confirmation() && !owner.is_confirmed)
            .map(|(&ip, _)| ip)
            .collect()
    }

    /// Takes the rule and the services from each address whose pod's identity has been deleted, whatever the last
    /// known object says. Only a later version of that object binds the address to another identity, as after a restart
    /// of the pod's sandbox. If `is_retry`, it also looks for the missing identities of confirmed pods.
    pub fn verify_pods(
        &mut self,
        is_retry: bool,
        is_deleted: impl Fn(&PodIdentity) -> bool,
        find_identity: impl Fn(IpAddr) -> Option<PodIdentity>,
    ) {
        for (&ip, owner) in &mut self.owners {
            let is_updated = std::mem::take(&mut owner.is_updated);
            match owner.identity.as_ref().map(&is_deleted) {
                Some(true) | None if is_updated => owner.identity = find_identity(ip),
                None if is_retry && owner.is_confirmed => owner.identity = find_identity(ip),
                Some(true) => {
                    self.egress_pods.remove(&ip);
                    owner.groups.clear();
                    for service in self.services.values_mut() {
                        service.pods.retain(|pod, _| pod.ip() != ip);
                    }
                }
                Some(false) | None => {}
            }
        }
    }

    fn allot_port(&mut self, used_ports: &mut BTreeSet<u16>) -> Option<u16> {
        let next_port = (self.last_port + 1).max(*LOCAL_PORTS.start());
        let mut ports = (next_port..=*LOCAL_PORTS.end()).chain(LOCAL_PORTS);
        self.last_port = ports.find(|&port| used_ports.insert(port))?;
        Some(self.last_port)
    }

    /// Replaces the owners and the egress pods with those of this node's `pods`, after [`Self::update_services`].
    /// A pod's annotation overrides its namespace's, and an empty one selects no rule.
    pub fn update_pods<'a>(
        &mut self,
        settings: &Settings,
        pods: impl Iterator<Item = &'a Pod>,
        namespaces: impl Iterator<Item = &'a Namespace>,
    ) {
        let defaults =
            HashMap::<_, _>::from_iter(namespaces.filter_map(|own| {
                Some((own.name_any(), own.annotations().get(EGRESS_ANNOTATION)?))
            }));
        let former_pods = std::mem::take(&mut self.egress_pods);
        let former_owners = std::mem::take(&mut self.owners);
        let service_addresses = self.list_pod_addresses();
        for pod in sort_by_precedence(pods) {
            let namespace = pod.namespace().unwrap_or_default();
            let annotation = pod.annotations().get(EGRESS_ANNOTATION);
            let name =
                (annotation.or(defaults.get(&namespace).copied())).map_or("", |own| own.trim());
            let rule = (settings.egress.iter().find(|rule| rule.name == name)).filter(|rule| {
                (rule.namespaces.as_ref()).is_none_or(|own| own.contains(&namespace))
            });
            for ip in list_pod_addresses(pod) {
                let uid = pod.uid();
                let former_owner = former_owners.get(&ip).filter(|own| own.uid == uid);
                let mut owner = former_owner.cloned().unwrap_or_default();
                owner.uid = uid;
                owner.groups.extend(rule.map(|rule| rule.id));
                let version = pod.resource_version();
                if pod.metadata.deletion_timestamp.is_none() && owner.version != version {
                    (owner.version, owner.is_updated, owner.is_confirmed) = (version, true, true);
                }
                if name.is_empty() && owner.groups.is_empty() && !service_addresses.contains(&ip) {
                    self.owners.remove(&ip);
                } else {
                    self.owners.insert(ip, owner);
                }
                if name.is_empty() {
                    self.egress_pods.remove(&ip);
                    continue;
                }
                if rule.is_none() && former_pods.get(&ip) != Some(&None) {
                    tracing::warn!(
                        namespace, pod = pod.name_any(), %ip,
                        "refusing outbound flows: no egress rule {name:?} exists for this namespace"
                    );
                }
                self.egress_pods.insert(ip, rule.map(|rule| rule.id));
            }
        }
    }
}

/// Sorts `pods` so that the last one with an address has it. That of a deleted pod can be a newer one's already.
fn sort_by_precedence<'a>(pods: impl Iterator<Item = &'a Pod>) -> Vec<&'a Pod> {
    let mut pods = Vec::from_iter(pods);
    pods.sort_by_key(|pod| {
        (
            pod.metadata.deletion_timestamp.is_none(),
            pod.creation_timestamp(),
        )
    });
    pods
}

/// The port on which the endpoints of `slice` serve the accepted `port`. Slices follow the spec, so a numeric
/// `targetPort` takes precedence once the spec differs. Without a selector, `targetPort` has no effect.
fn find_target_port(
    service: &BalancedService,
    port: &ServicePort,
    slice: &EndpointSlice,
) -> Option<u16> {
    let is_in_spec = service.iter_ports().any(|own| own == port);
    let number = match port.target_port {
        Some(IntOrString::Int(number)) if !is_in_spec && service.spec.selector.is_some() => number,
        _ => {
            (slice.ports.iter().flatten())
                .find(|own| {
                    own.name.as_deref().unwrap_or("") == port.name.as_deref().unwrap_or("")
                })?
                .port?
        }
    };
    u16::try_from(number).ok()
}

/// The address of each endpoint of `slice` with `port`, and whether it takes new flows.
fn iter_pods(
    slice: &EndpointSlice,
    port: Option<u16>,
    live_uids: &HashSet<&String>,
) -> impl Iterator<Item = (SocketAddr, bool)> {
    slice.endpoints.iter().filter_map(move |endpoint| {
        let address = SocketAddr::new(endpoint.addresses.first()?.parse().ok()?, port?);
        let is_ready = (endpoint.conditions.as_ref())
            .is_none_or(|own| own.ready != Some(false) && own.terminating != Some(true));
        let pod = (endpoint.target_ref.as_ref()).filter(|own| own.kind.as_deref() == Some("Pod"));
        let is_live =
            (pod.and_then(|own| own.uid.as_ref())).is_none_or(|uid| live_uids.contains(uid));
        Some((address, is_ready && is_live))
    })
}

fn is_finished(pod: &Pod) -> bool {
    let phase = pod.status.as_ref().and_then(|own| own.phase.as_deref());
    matches!(phase, Some("Succeeded" | "Failed"))
}

/// The addresses that belong to `pod` alone. A finished pod's status has some that it has given up.
fn list_pod_addresses(pod: &Pod) -> Vec<IpAddr> {
    let has_host_network = pod.spec.as_ref().and_then(|spec| spec.host_network) == Some(true);
    let status = (pod.status.as_ref()).filter(|_| !has_host_network && !is_finished(pod));
    let entries = status.into_iter().flat_map(|own| &own.pod_ips).flatten();
    entries.filter_map(|entry| entry.ip.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;
    use crate::agent::pod_interface::PodInterface;
    use crate::service_spec::tests::create_service;
    use crate::settings::tests::create_settings;

    fn create_slice(service_name: &str, conditions: &[Value]) -> EndpointSlice {
        let endpoints = (conditions.iter().zip(1..))
            .map(|(own, n)| json!({"addresses": [format!("10.244.0.{n}")], "conditions": own}));
        from_value(json!({
            "metadata": {"namespace": "a", "labels": {SERVICE_NAME_LABEL: service_name}},
            "addressType": "IPv4", "ports": [{"name": "other", "port": 1}, {"name": "", "port": 8080}],
            "endpoints": Vec::from_iter(endpoints),
        }))
        .unwrap()
    }

    #[test]
    fn service_keeps_its_port_and_counts_only_ready_pods() {
        let mut plan = Plan::default();
        let objects = ["a", "b", "c"].map(|name| create_service("a", name, json!({})));
        let mut update = |slices: &[EndpointSlice]| {
            plan.update_services(&create_settings(), objects.iter(), slices.iter(), [].iter());
            assert!(
                (plan.services.values().flat_map(|own| own.pods.keys()))
                    .all(|pod| pod.port() == 8080)
            );
            Vec::from_iter(
                (plan.services.iter())
                    .map(|(name, own)| format!("{name} {} {}", own.local_port, own.get_weight())),
            )
        };
        let conditions = [
            json!({}),
            json!({"ready": false}),
            json!({"ready": true, "terminating": true}),
        ];
        assert_eq!(
            update(&[
                create_slice("b", &conditions),
                create_slice("c", &conditions[1..])
            ]),
            ["k8s.a.b:80 10000 1", "k8s.a.c:80 10001 0"]
        );
        assert_eq!(
            update(&[create_slice("c", &conditions)]),
            ["k8s.a.c:80 10001 1"]
        );
        assert_eq!(
            update(&[create_slice("a", &conditions), create_slice("c", &[])]),
            ["k8s.a.a:80 10002 1"]
        );
    }

    #[test]
    fn accepted_settings_take_precedence_over_the_spec() {
        for (name, target_port, selector, expected_port) in [
            ("", json!(7070), json!({"app": "a"}), 7070),
            ("removed", json!(7070), json!({"app": "a"}), 7070),
            ("", json!("http"), json!({"app": "a"}), 8080),
            ("", json!(7070), Value::Null, 8080),
        ] {
            let spec = json!({"ports": [{"port": 81}], "selector": selector});
            let mut object = create_service("a", "b", spec);
            let port = json!({"name": name, "port": 80, "targetPort": target_port});
            object.status = from_value(json!({"conditions": [{
                "type": "pumice/Accepted", "status": "True", "reason": "Accepted",
                "message": json!({"ports": [port], "hasAffinity": true}).to_string(),
                "lastTransitionTime": "2026-01-01T00:00:00Z",
            }]}))
            .unwrap();
            let (mut plan, slice) = (Plan::default(), create_slice("b", &[json!({})]));
            plan.update_services(
                &create_settings(),
                [&object].into_iter(),
                [&slice].into_iter(),
                [].iter(),
            );
            assert_eq!(Vec::from_iter(plan.services.keys()), ["k8s.a.b:80"]);
            let service = &plan.services["k8s.a.b:80"];
            assert!(service.has_affinity);
            assert_eq!(
                Vec::from_iter(service.iter_ready_pods().map(|pod| pod.port())),
                [expected_port]
            );
        }
    }

    #[test]
    fn annotation_selects_a_rule_that_the_namespace_may_use() {
        let metadata = json!({"name": "payments", "annotations": {EGRESS_ANNOTATION: "partner"}});
        let namespaces: [Namespace; 1] = [from_value(json!({"metadata": metadata})).unwrap()];
        for (namespace, annotation, phase, has_host_network, expected) in [
            ("payments", None, "Running", false, Some(Some(3))),
            ("payments", Some(""), "Running", false, None),
            ("payments", Some("typo"), "Running", false, Some(None)),
            ("payments", None, "Succeeded", false, None),
            ("payments", None, "Running", true, None),
            ("other", Some("partner"), "Running", false, Some(None)),
            ("other", None, "Running", false, None),
        ] {
            let annotations = annotation.map(|name| json!({EGRESS_ANNOTATION: name}));
            let pods: [Pod; 1] = [from_value(json!({
                "metadata": {"name": "a", "namespace": namespace, "annotations": annotations},
                "spec": {"hostNetwork": has_host_network, "containers": []},
                "status": {"phase": phase, "podIPs": [{"ip": "10.244.0.1"}]},
            }))
            .unwrap()];
            let mut plan = Plan::default();
            plan.update_pods(&create_settings(), pods.iter(), namespaces.iter());
            assert_eq!(plan.egress_pods.into_values().next(), expected, "{pods:?}");
        }
    }

    #[test]
    fn egress_is_released_when_the_address_changes_its_pod() {
        let mut plan = Plan::default();
        for (uid, annotation, is_released) in [
            ("a", "partner", false),
            ("a", "", false),
            ("b", "partner", true),
            ("c", "partner", true),
            ("d", "", true),
            ("e", "", false),
        ] {
            let pods: [Pod; 1] = [from_value(json!({
                "metadata": {"uid": uid, "namespace": "payments", "annotations": {EGRESS_ANNOTATION: annotation}},
                "status": {"podIPs": [{"ip": "10.244.0.1"}]},
            }))
            .unwrap()];
            let old_plan = plan.clone();
            plan.update_pods(&create_settings(), pods.iter(), [].iter());
            let expected =
                Vec::from_iter(is_released.then_some((IpAddr::from([10, 244, 0, 1]), 3)));
            assert_eq!(old_plan.list_released_egress(&plan), expected, "{uid}");
        }
    }

    #[test]
    fn only_a_later_object_restores_the_rule_of_a_deleted_interface() {
        let mut plan = Plan::default();
        for (version, is_terminating, index, has_rule, is_released) in [
            ("1", false, 10, true, false),
            ("2", false, 10, true, false),
            ("2", false, 11, false, true),
            ("2", false, 11, false, false),
            ("3", false, 11, true, false),
            ("4", true, 11, true, false),
            ("5", true, 12, false, true),
        ] {
            let pods: [Pod; 1] = [from_value(json!({
                "metadata": {
                    "uid": "a", "resourceVersion": version, "namespace": "payments",
                    "deletionTimestamp": is_terminating.then_some("2026-01-01T00:00:00Z"),
                    "annotations": {EGRESS_ANNOTATION: "partner"},
                },
                "status": {"podIPs": [{"ip": "10.244.0.1"}]},
            }))
            .unwrap()];
            let (old_plan, name) = (plan.clone(), "pod".to_owned());
            let interface = PodIdentity::Interface(PodInterface { name, index });
            plan.update_pods(&create_settings(), pods.iter(), [].iter());
            plan.verify_pods(false, |own| *own != interface, |_| Some(interface.clone()));
            assert_eq!(
                (
                    plan.egress_pods.len(),
                    old_plan.list_released_egress(&plan).len()
                ),
                (has_rule.into(), is_released.into()),
                "version {version}, index {index}"
            );
        }
    }

    #[test]
    fn known_issue_pod_without_an_identity_loses_its_rule_between_two_confirmations() {
        const MESSAGE: &str = "the next pod has the deleted pod's rule";
        let pods: [Pod; 1] = [from_value(json!({
            "metadata": {
                "uid": "a", "resourceVersion": "1", "namespace": "payments",
                "annotations": {EGRESS_ANNOTATION: "partner"},
            },
            "status": {"podIPs": [{"ip": "10.244.0.1"}]},
        }))
        .unwrap()];
        let count_usable_rules =
            |plan: &Plan| plan.egress_pods.len() - plan.list_unconfirmed_addresses().len();
        let mut plan = Plan::default();
        plan.update_pods(&create_settings(), pods.iter(), [].iter());
        plan.verify_pods(true, |_| false, |_| None);
        assert_eq!(count_usable_rules(&plan), 1);
        // The API server falls silent, and another pod gets the address. No device or namespace shows either.
        plan.verify_pods(true, |_| false, |_| None);
        let rule_count = count_usable_rules(&plan);
        plan.confirm_egress_pods(&[]);
        assert_eq!(count_usable_rules(&plan), 0);
        pumice_testbed::expect_failure(MESSAGE, || assert_eq!(rule_count, 0, "{MESSAGE}"));
    }

    #[test]
    fn pod_without_a_veth_leaves_no_rule_to_the_next_pod_with_its_address() {
        if !pumice_testbed::check_requirements(&[]) {
            return;
        }
        let node = pumice_testbed::Namespace::create("node");
        let _guard = node.enter();
        let [pods, next_pods]: [[Pod; 1]; 2] = ["a", "b"].map(|uid| {
            [from_value(json!({
                "metadata": {
                    "uid": uid, "resourceVersion": "1", "namespace": "payments",
                    "annotations": {EGRESS_ANNOTATION: "partner"},
                },
                "status": {"podIPs": [{"ip": "10.244.0.1"}]},
            }))
            .unwrap()]
        });
        let count_usable_rules =
            |plan: &Plan| plan.egress_pods.len() - plan.list_unconfirmed_addresses().len();
        for (add_command, prefix, is_shared) in [
            ("ip tuntap add pod mode tap", "10.244.0.1", false),
            ("ip tuntap add pod mode tap", "10.244.0.0/24", true),
            ("ip link add pod type veth", "10.244.0.1", true),
            ("ip link add pod type bridge", "10.244.0.0/24", true),
        ] {
            let mut plan = Plan::default();
            plan.update_pods(&create_settings(), pods.iter(), [].iter());
            // The API server reports neither the first pod's deletion nor the second pod.
            let rule_counts = [&pods[..], &[]].map(|listed_pods| {
                node.run(add_command);
                node.run("ip link set pod up");
                node.run(&format!("ip route add {prefix} dev pod"));
                plan.confirm_egress_pods(listed_pods);
                plan.verify_pods(true, PodIdentity::is_deleted, PodIdentity::find);
                node.run("ip link delete pod");
                assert_eq!(plan.needs_confirmation(), is_shared, "{add_command}");
                count_usable_rules(&plan)
            });
            assert_eq!(rule_counts, [1, 0], "{add_command}");
            plan.confirm_egress_pods(&next_pods);
            assert_eq!(count_usable_rules(&plan), 0);
            plan.confirm_egress_pods(&pods);
            assert_eq!(count_usable_rules(&plan), usize::from(is_shared));
            let saved_plan = from_value(serde_json::to_value(&plan).unwrap()).unwrap();
            assert_eq!(count_usable_rules(&saved_plan), 0);
        }
    }

    #[test]
    fn saved_plan_keeps_the_interfaces() {
        let text = include_str!("../../../golden/v3/kubernetes-plan-interfaces.json");
        let mut plan: Plan = serde_json::from_str(text).unwrap();
        let (name, index) = ("pod1".to_owned(), 7);
        let expected = PodIdentity::Interface(PodInterface { name, index });
        plan.verify_pods(false, |own| *own == expected, |_| None);
        assert_eq!(Vec::from_iter(plan.egress_pods.into_values()), [None]);
    }

    #[test]
    fn saved_plan_keeps_the_addresses_and_the_cluster_hosts() {
        let text = include_str!("../../../golden/v3/kubernetes-plan-addresses.json");
        let mut plan: Plan = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&plan).unwrap(), text.trim());
        assert_eq!(plan.cluster_hosts.len(), 2);
        // Version 0.4.0 writes a missing identity as null.
        let text = text.replace("\"groups\":[],", "\"groups\":[],\"interface\":null,");
        assert_eq!(serde_json::from_str::<Plan>(&text).unwrap(), plan);
        plan.verify_pods(
            false,
            |own| matches!(own, PodIdentity::Address { .. }),
            |_| None,
        );
        assert_eq!(Vec::from_iter(plan.egress_pods.into_values()), [None]);
    }

    #[test]
    fn stale_slice_leads_to_no_pod_that_has_ended() {
        let objects = [create_service("a", "b", json!({}))];
        let mut slice = create_slice("b", &[json!({})]);
        slice.endpoints[0].target_ref = from_value(json!({"kind": "Pod", "uid": "a"})).unwrap();
        for (metadata, phase, expected_weight) in [
            (json!({"uid": "a"}), "Running", 1),
            (json!({"uid": "a"}), "Succeeded", 0),
            (
                json!({"uid": "a", "deletionTimestamp": "2026-01-01T00:00:00Z"}),
                "Running",
                0,
            ),
            (json!({"uid": "next"}), "Running", 0),
        ] {
            let pod = json!({"metadata": metadata, "status": {"phase": phase}});
            let (mut plan, pods) = (Plan::default(), [from_value(pod).unwrap()]);
            plan.update_services(
                &create_settings(),
                objects.iter(),
                [&slice].into_iter(),
                pods.iter(),
            );
            assert_eq!(
                plan.services["k8s.a.b:80"].get_weight(),
                expected_weight,
                "{pods:?}"
            );
        }
    }

    #[test]
    fn saved_plan_keeps_the_egress_owners() {
        let text = include_str!("../../../golden/v3/kubernetes-plan-owners.json");
        let (plan, ip): (Plan, _) = (
            serde_json::from_str(text).unwrap(),
            IpAddr::from([10, 244, 0, 4]),
        );
        assert_eq!(
            plan.list_released_egress(&Plan::default()),
            [(ip, 3), (ip, 7)]
        );
    }

    #[test]
    fn saved_plan_of_the_first_format_loads() {
        let plan: Plan =
            serde_json::from_str(include_str!("../../../golden/v3/kubernetes-plan.json")).unwrap();
        assert_eq!(plan.services["k8s.default.dns:udp/53"].get_weight(), 1);
        assert_eq!(
            Vec::from_iter(plan.egress_pods.into_values()),
            [Some(3), None]
        );
    }
}
