//! What the controller and the agents must read alike from a Service.

use k8s_openapi::api::core::v1::{Service, ServicePort, ServiceSpec};
use kube::ResourceExt;
use pumice_wire::{Protocol, ServiceId};
use serde::{Deserialize, Serialize};

use crate::settings::Settings;

const LOAD_BALANCER_CLASS: &str = "pumice/load-balancer";
/// The type of the status condition whose message is the JSON of the latest accepted [`PortSettings`].
pub const ACCEPTED_CONDITION: &str = "pumice/Accepted";
const IPV6_SUFFIX: &str = ".v6";
/// Pumice's limit for a name, less the suffix.
const MAX_OWNER_LENGTH: usize = 63 - IPV6_SUFFIX.len();

/// The fields of a Service's spec on which the gateways and the agents must agree.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PortSettings {
    pub ports: Vec<ServicePort>,
    pub has_affinity: bool,
}

/// The protocol of `port`, or `None` if Pumice does not carry it.
pub fn parse_protocol(port: &ServicePort) -> Option<Protocol> {
    match port.protocol.as_deref() {
        None | Some("TCP") => Some(Protocol::Tcp),
        Some("UDP") => Some(Protocol::Udp),
        Some(_) => None,
    }
}

/// A Service that Pumice balances.
#[derive(Clone)]
pub struct BalancedService<'a> {
    pub object: &'a Service,
    pub spec: &'a ServiceSpec,
    /// `CLUSTER.NAMESPACE.NAME`, with which the names of its entries at the gateways start.
    pub owner: String,
}

impl<'a> BalancedService<'a> {
    /// `None` if `object` has another type or class.
    pub fn new(settings: &Settings, object: &'a Service) -> Option<Self> {
        let spec = object.spec.as_ref()?;
        let has_class = (spec.load_balancer_class.as_ref())
            .map_or(settings.is_default_class, |own| own == LOAD_BALANCER_CLASS);
        if spec.type_.as_deref() != Some("LoadBalancer") || !has_class {
            return None;
        }
        let (namespace, name) = (object.namespace()?, object.name_any());
        let mut owner = format!("{}.{namespace}.{name}", settings.cluster_name);
        if owner.len() > MAX_OWNER_LENGTH {
            // No name in Kubernetes has an underscore.
            let suffix = format!("_{:016x}", ServiceId::from_name(&owner).0);
            owner.replace_range(MAX_OWNER_LENGTH - suffix.len().., &suffix);
        }
        Some(Self {
            object,
            spec,
            owner,
        })
    }

    pub fn iter_ports(&self) -> impl Iterator<Item = &'a ServicePort> + use<'a> {
        self.spec.ports.iter().flatten()
    }

    pub fn build_requested_settings(&self) -> PortSettings {
        PortSettings {
            ports: self.iter_ports().cloned().collect(),
            has_affinity: self.has_affinity(),
        }
    }

    /// The settings that are in force at the gateways, or `None` until the controller has reported some.
    pub fn parse_accepted_settings(&self) -> Option<PortSettings> {
        let conditions = self.object.status.as_ref()?.conditions.as_ref()?;
        let condition = (conditions.iter()).find(|own| own.type_ == ACCEPTED_CONDITION)?;
        serde_json::from_str(&condition.message).ok()
    }

    pub fn has_affinity(&self) -> bool {
        self.spec.session_affinity.as_deref() == Some("ClientIP")
    }

    /// Each IP version is a service of its own, since it has its own EndpointSlices.
    pub fn format_entry_name(&self, is_ipv4: bool, protocol: Protocol, port: i32) -> String {
        let suffix = if is_ipv4 { "" } else { IPV6_SUFFIX };
        let prefix = if protocol.is_tcp() { "" } else { "udp/" };
        format!("{}{suffix}:{prefix}{port}", self.owner)
    }
}

/// The owner of the gateways' entry `name`, unless that is foreign to this Kubernetes cluster.
pub fn find_owner<'a>(settings: &Settings, name: &'a str) -> Option<&'a str> {
    let (base_name, _) = name.split_once(':')?;
    let rest = (base_name.strip_prefix(&settings.cluster_name)?).strip_prefix('.')?;
    // A Service may itself be named `v6`.
    let stem = (rest.strip_suffix(IPV6_SUFFIX)).filter(|stem| stem.contains(['.', '_']));
    Some(&base_name[..base_name.len() - stem.map_or(0, |_| IPV6_SUFFIX.len())])
}

#[cfg(test)]
pub mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::settings::tests::create_settings;

    /// A Service with the TCP port 80, unless `spec` has other ports.
    pub fn create_service(namespace: &str, name: &str, mut spec: Value) -> Service {
        spec["type"] = json!("LoadBalancer");
        if spec["ports"].is_null() {
            spec["ports"] = json!([{"port": 80}]);
        }
        let metadata = json!({"namespace": namespace, "name": name});
        serde_json::from_value(json!({"metadata": metadata, "spec": spec})).unwrap()
    }

    #[test]
    fn entry_names_are_valid_and_lead_back_to_distinct_owners() {
        let (settings, long_name) = (create_settings(), "a".repeat(63));
        let mut owners = std::collections::BTreeSet::new();
        for (namespace, name) in [
            ("a", "b"),
            ("a", "v6"),
            (&long_name, "b"),
            (&long_name, "c"),
        ] {
            let object = create_service(namespace, name, json!({}));
            let service = BalancedService::new(&settings, &object).unwrap();
            for (is_ipv4, protocol) in [(true, Protocol::Tcp), (false, Protocol::Udp)] {
                let entry_name = service.format_entry_name(is_ipv4, protocol, 53);
                pumice_config::parse_service_name(&entry_name).unwrap();
                assert_eq!(find_owner(&settings, &entry_name), Some(&*service.owner));
            }
            assert!(owners.insert(service.owner));
        }
        for foreign_name in ["web", "k8s.a.b", "k8s-2.a.b:80", "k8s:80"] {
            assert_eq!(find_owner(&settings, foreign_name), None);
        }
    }

    #[test]
    fn class_selects_the_services() {
        let mut settings = create_settings();
        for (is_default_class, expected) in
            [(true, [true, true, false]), (false, [false, true, false])]
        {
            settings.is_default_class = is_default_class;
            let results = [None, Some(LOAD_BALANCER_CLASS), Some("other/class")].map(|class| {
                let object = create_service("a", "b", json!({"loadBalancerClass": class}));
                BalancedService::new(&settings, &object).is_some()
            });
            assert_eq!(results, expected);
        }
    }
}
