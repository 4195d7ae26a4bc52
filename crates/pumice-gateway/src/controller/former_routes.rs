//! Keeps a second server from getting the tuples of routed flows, after a start without a running peer.
//!
//! If a plan backup has no room for the routes, the flows' own records show the `via` of each address in
//! use. If it shows another `via` that no known flow needs, new flows wait for the hosts that have yet to register.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use pumice_wire::codec::Field;
use pumice_wire::{Backup, EndpointId, Frame, Instant, Route};

use super::Controller;
use crate::prefix_map::PrefixMap;
use crate::{DropReason, Locator, OutsideRoute, Session, Settings, SettingsError};

/// Former routes. An address that has another `via` in them takes no new flow.
pub(crate) struct DisputedPlan {
    /// Their encoding with the pool, which plan backups carry meanwhile.
    pub route_plan: Vec<u8>,
    pub vias: PrefixMap<SocketAddr>,
}

pub(crate) type DisputedRoutes = Vec<Arc<DisputedPlan>>;

#[derive(Default)]
pub(super) struct FormerRoutes {
    /// For each endpoint whose routed flows are being fetched, the first destination of its next page.
    cursors: BTreeMap<EndpointId, IpAddr>,
    /// The destinations whose flows have another `via` than the settings had.
    used_vias: BTreeMap<IpAddr, SocketAddr>,
    has_unapplied_vias: bool,
    pub disputed: DisputedRoutes,
}

impl FormerRoutes {
    pub fn start_fetch(&mut self, endpoint_id: EndpointId) {
        (self.cursors).insert(endpoint_id, Ipv4Addr::UNSPECIFIED.into());
    }

    /// Whether the flows of `endpoint_id` or of an unregistered host may yet change the settings.
    pub fn is_undecided(&self, endpoint_id: EndpointId) -> bool {
        !self.disputed.is_empty()
            || self.has_unapplied_vias
            || self.cursors.contains_key(&endpoint_id)
    }

    /// Gives `settings` a host route for each of `used_vias`, and returns one refusal.
    pub fn revert_changes(&self, settings: &mut Settings) -> Option<SettingsError> {
        let (&first_ip, _) = self.used_vias.first_key_value()?;
        settings.routes.retain(|OutsideRoute { prefix, .. }| {
            prefix.prefix_len() < prefix.max_prefix_len()
                || !self.used_vias.contains_key(&prefix.addr())
        });
        (settings.routes).extend(self.used_vias.iter().map(|(&ip, &underlay)| OutsideRoute {
            prefix: ip.into(),
            underlay,
        }));
        Some(SettingsError::ChangedRoute(first_ip.into()))
    }
}

impl Controller {
    /// Asks `endpoint_id` for the next page of its routed flows, if one is awaited.
    pub(super) fn request_routed_flows(&mut self, route: &Route<'_>, endpoint_id: EndpointId) {
        if let Some(&first_ip) = self.former_routes.cursors.get(&endpoint_id) {
            let gateway = self.config.data_address;
            (self.ack_outbox).push_frame(route, &Frame::RoutedFlowsRequest { gateway, first_ip });
        }
    }

    /// Handles a page of `endpoint_id`, which `route` reaches.
    pub(super) fn handle_routed_flows(
        &mut self,
        route: &Route<'_>,
        endpoint_id: EndpointId,
        (first_ip, next_ip): (IpAddr, Option<IpAddr>),
        mut backups: &[u8],
    ) -> Result<(), DropReason> {
        let cursors = &mut self.former_routes.cursors;
        if cursors.get(&endpoint_id) != Some(&first_ip) || self.start_check.is_final() {
            return Err(DropReason::StaleAnswer);
        }
        cursors.remove(&endpoint_id);
        cursors.extend(
            next_ip
                .filter(|&ip| ip > first_ip)
                .map(|ip| (endpoint_id, ip)),
        );
        self.request_routed_flows(route, endpoint_id);
        while !backups.is_empty() {
            let contents = Backup::read(&mut backups)?.parse()?;
            if let Ok(record) = self.policy.sealer.open(&contents)
                && record.session.opener.get_endpoint_id() == endpoint_id
            {
                self.check_routed_flow(&record.session);
            }
        }
        Ok(())
    }

    fn check_routed_flow(&mut self, session: &Session) {
        let Locator::Outside(via) = session.acceptor else {
            return;
        };
        let (policy, tuple) = (self.get_configured_policy(), session.public_tuple);
        let is_captured = self.is_captured(policy, via.ip());
        let pool = policy.get_public_addresses(tuple.source.ip);
        if (policy.find_route(tuple.destination.ip)).is_some_and(|own_via| own_via != via)
            && policy.settings.public_ports.contains(&tuple.source.port)
            && pool.binary_search(&tuple.source.ip).is_ok()
        {
            let routes = &mut self.former_routes;
            routes.used_vias.entry(tuple.destination.ip).or_insert(via);
            routes.has_unapplied_vias = true;
        }
        if is_captured {
            self.captured_hosts.add_via(via.ip());
        }
    }

    /// Call it after each pass over the directory. Applying each page would take time linear in the settings.
    pub(super) fn apply_former_routes(&mut self, now: Instant) {
        if self.start_check.is_final() {
            self.is_snapshot_stale |= !std::mem::take(&mut self.former_routes).disputed.is_empty();
        } else if std::mem::take(&mut self.former_routes.has_unapplied_vias) {
            let mut settings = self.policy.settings.clone();
            let refusal = self.former_routes.revert_changes(&mut settings);
            self.apply_kept_settings(now, settings, refusal);
        }
    }
}
