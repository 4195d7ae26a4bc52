//! The series of each backend of each service, from its heartbeats.

use std::collections::{BTreeSet, HashMap};

use pumice_gateway::{EndpointState, EndpointStatus};
use pumice_wire::{EndpointId, ServiceId};

use crate::admin::{Scrape, ServiceEntry};

/// The most pairs of a service and a backend. Each has at most five series, so a scrape grows by 400 kB.
const MAX_BACKEND_COUNT: usize = 1000;

impl Scrape {
    /// The backends that are not up come first, so that the limit hides no failure. `connection_counts` has the
    /// handshakes that this gateway has completed.
    pub(super) fn add_backends(
        &mut self,
        services: &[ServiceEntry],
        endpoints: &[EndpointStatus],
        connection_counts: &HashMap<EndpointId, u64>,
    ) {
        let names: HashMap<_, _> = (services.iter())
            .map(|service| (ServiceId::from_name(&service.name), &service.name))
            .collect();
        let mut rows = Vec::new();
        for endpoint in endpoints
            .iter()
            .filter(|own| own.state != EndpointState::Departed)
        {
            for offer in &endpoint.reported_offers {
                if let Some(&name) = names.get(&offer.service_id)
                    && endpoint.claims.allows_service(offer.service_id)
                {
                    let is_leased = endpoint.state == EndpointState::Leased;
                    rows.push((
                        (is_leased && offer.is_healthy, name, endpoint.endpoint_id),
                        is_leased,
                        offer,
                    ));
                }
            }
        }
        let omitted_count = rows.len().saturating_sub(MAX_BACKEND_COUNT);
        self.add_gauge("backends_omitted", [], omitted_count as f64);
        if omitted_count > 0 {
            rows.select_nth_unstable_by_key(MAX_BACKEND_COUNT, |row| row.0);
            rows.truncate(MAX_BACKEND_COUNT);
        }
        for &((is_up, name, id), is_leased, offer) in &rows {
            let labels = [("service", name.clone()), ("endpoint_id", id.0.to_string())];
            let (received, sent) = offer.payload_kibibytes;
            self.add_gauge("backend_up", labels.clone(), is_up.into());
            self.add_gauge(
                "backend_flows",
                labels.clone(),
                (offer.flow_count * u32::from(is_leased)).into(),
            );
            self.add_counter(
                "backend_received_bytes",
                labels.clone(),
                f64::from(received) * 1024.0,
            );
            self.add_counter("backend_sent_bytes", labels, f64::from(sent) * 1024.0);
        }
        for id in BTreeSet::from_iter(rows.iter().map(|((.., id), ..)| *id)) {
            let count = connection_counts.get(&id).copied().unwrap_or(0);
            self.add_counter(
                "backend_connections",
                [("endpoint_id", id.0.to_string())],
                count as f64,
            );
        }
    }
}
