//! The status and the Events of each Service.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::{StreamExt, stream};
use k8s_openapi::api::core::v1::Service;
use k8s_openapi::apimachinery::pkg::apis::meta::v1::Time;
use k8s_openapi::jiff::Timestamp;
use kube::api::{Patch, PatchParams};
use kube::runtime::events::{Event, EventType, Recorder};
use kube::{Api, Resource, ResourceExt};
use serde_json::json;

use super::allocation::{Allocation, list_status_addresses};
use super::update::Entries;
use super::{CONTROLLER_NAME, REQUEST_TIMEOUT};
use crate::service_spec::{ACCEPTED_CONDITION, BalancedService};
use crate::watches::ApiServer;

const MAX_CONCURRENT_REQUESTS: usize = 16;
/// The API server deletes an Event after an hour.
const EVENT_INTERVAL: Duration = Duration::from_secs(600);
/// The API server's limit, in bytes.
const MAX_NOTE_LENGTH: usize = 1024;

#[derive(Default)]
pub struct Reports {
    /// The time of the latest Event, by the Service's UID and the message.
    event_times: HashMap<(Option<String>, String), Instant>,
}

impl Reports {
    /// Tells the `services` that wait for an address or have a pending edit why nothing can be changed.
    pub fn report_failure(
        &mut self,
        server: &ApiServer,
        services: &[BalancedService],
        is_pending: impl Fn(&str) -> bool,
        error: &anyhow::Error,
    ) {
        for service in (services.iter())
            .filter(|own| list_status_addresses(own).is_empty() || is_pending(&own.owner))
        {
            self.publish_warning(server, service, "GatewayError", format!("{error:#}"));
        }
    }

    /// Gives each status the addresses and ports in force, and publishes the causes of refusals.
    pub fn report_services(
        &mut self,
        server: &ApiServer,
        services: &[BalancedService],
        entries: &Entries,
        allocation: &Allocation,
    ) -> anyhow::Result<()> {
        let mut requests = Vec::new();
        for service in services {
            let mut status = serde_json::Map::new();
            let requested_settings = service.build_requested_settings();
            if let Some(cause) = allocation.causes.get(&service.owner) {
                self.publish_warning(server, service, "Refused", cause.clone());
            } else if service.parse_accepted_settings().as_ref() != Some(&requested_settings) {
                let condition = json!({
                    "type": ACCEPTED_CONDITION, "status": "True", "reason": "Accepted",
                    "message": serde_json::to_string(&requested_settings)?,
                    "lastTransitionTime": Time(Timestamp::now()),
                });
                status.insert("conditions".into(), json!([condition]));
            }
            let entries = entries.get_services(&service.owner).iter();
            let addresses = BTreeSet::from_iter(entries.map(|entry| entry.address.ip()));
            // The gateways can refuse the change that reverts an edited address.
            if status.is_empty() && addresses.iter().eq(&list_status_addresses(service))
                || !(addresses.iter()).all(|&ip| allocation.is_allotted(service, ip))
            {
                continue;
            }
            // With the default mode, kube-proxy on a gateway's node would take the address's packets.
            let ingress = addresses
                .iter()
                .map(|ip| json!({"ip": ip, "ipMode": "Proxy"}));
            status.insert(
                "loadBalancer".into(),
                json!({"ingress": Vec::from_iter(ingress)}),
            );
            // A strategic merge keeps the conditions of other controllers. The version keeps a stale object from
            // replacing an address.
            let patch = Patch::Strategic(json!({
                "metadata": {"uid": service.object.uid(), "resourceVersion": service.object.resource_version()},
                "status": status,
            }));
            let namespace = service.object.namespace().unwrap_or_default();
            let api = Api::<Service>::namespaced(server.client.clone(), &namespace);
            requests.push(async move {
                let (name, parameters) = (service.object.name_any(), PatchParams::default());
                let request = async {
                    match api.patch_status(&name, &parameters, &patch).await {
                        // The watch delivers the later version, which starts another pass.
                        Err(kube::Error::Api(status)) if status.is_conflict() => Ok(()),
                        result => result.map(drop),
                    }
                };
                (async { anyhow::Ok(tokio::time::timeout(REQUEST_TIMEOUT, request).await??) }.await)
                    .with_context(|| format!("cannot write the status of {namespace}/{name}"))
            });
        }
        let results = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let results: Vec<_> = server.runtime.block_on(results.collect());
        results.into_iter().collect()
    }

    fn publish_warning(
        &mut self,
        server: &ApiServer,
        service: &BalancedService,
        reason: &str,
        mut note: String,
    ) {
        note.truncate(note.floor_char_boundary(MAX_NOTE_LENGTH));
        let key = (service.object.uid(), note.clone());
        let is_recent = |time: &Instant| time.elapsed() < EVENT_INTERVAL;
        if self.event_times.get(&key).is_some_and(is_recent) {
            return;
        }
        self.event_times.retain(|_, time| is_recent(time));
        self.event_times.insert(key, Instant::now());
        tracing::warn!(service = service.owner, reason, note);
        let event = Event {
            type_: EventType::Warning,
            reason: reason.to_owned(),
            note: Some(note),
            action: "Balance".to_owned(),
            secondary: None,
        };
        // A shared recorder would count the Event as a repeat of one with another note.
        let recorder = Recorder::new(server.client.clone(), CONTROLLER_NAME.into());
        let reference = service.object.object_ref(&());
        server.runtime.spawn(async move {
            if let Err(error) = recorder.publish(&event, &reference).await {
                tracing::warn!(%error, "cannot publish an Event");
            }
        });
    }
}
