//! The ports on which the agent accepts flows, and the offer of each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pumice::health::HealthCheck;
use pumice::offer::{Offer, OfferState, ResetPolicy};
use pumice_agent::{Agent, Listener};
use pumice_wire::{InnerAddress, Instant, Protocol, ServiceId, Tuple};
use tokio::sync::watch;

use crate::data_path::{DataPath, Output};
use crate::{TunError, TunListener};

/// A protocol and a local port.
type PortKey = (Protocol, u16);

/// Each of these makes every weight 0.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Availability {
    pub is_draining: bool,
    /// This one resets no flow.
    pub has_host_error: bool,
}

struct PortState {
    service_id: Option<ServiceId>,
    offer: Offer,
    /// That of the health check that `offer` follows.
    check_id: Option<u64>,
    /// See [`OfferState::has_failed`].
    has_failed: bool,
    /// See [`OfferState::is_provisional`].
    is_provisional: bool,
    /// The offer that the agent has.
    applied_offer: Option<Offer>,
    /// The period of the resets that the agent has scheduled.
    applied_period: Option<Duration>,
    reset_policy: ResetPolicy,
    /// Whether `offer` still follows the source of its [`TunListener`].
    is_followed: bool,
}

#[derive(Default)]
struct State {
    ports: BTreeMap<PortKey, PortState>,
    availability: Availability,
}

/// Changes the services of a running [`TunAgent`](crate::TunAgent), from any thread. Gateways have a change within
/// about one round trip. The state file does not have it, so a successor needs its services in its
/// [`listeners`](crate::TunConfig::listeners).
#[derive(Clone)]
pub struct TunServices {
    path: Arc<DataPath>,
    /// It is locked before the bridge.
    state: Arc<Mutex<State>>,
    has_datagrams: bool,
}

impl TunServices {
    pub(crate) fn new(path: Arc<DataPath>, has_datagrams: bool) -> Self {
        Self {
            path,
            state: Arc::default(),
            has_datagrams,
        }
    }

    /// Takes the offers of `listener`, which the agent has from its start, from `source`. The result follows them.
    pub(crate) fn follow_source(
        &self,
        listener: &TunListener,
        mut source: watch::Receiver<OfferState>,
    ) -> impl Future<Output = ()> + use<> {
        let (key, services) = ((listener.protocol, listener.port), self.clone());
        let state = *source.borrow_and_update();
        let port = PortState {
            service_id: listener.service.as_deref().map(ServiceId::from_name),
            offer: state.offer,
            check_id: (listener.offer.health_check.as_ref()).map(HealthCheck::compute_id),
            has_failed: state.has_failed,
            is_provisional: state.is_provisional,
            applied_offer: None,
            applied_period: None,
            reset_policy: ResetPolicy::default(),
            is_followed: true,
        };
        self.state.lock().ports.insert(key, port);
        async move {
            while source.changed().await.is_ok() {
                match services.state.lock().ports.get_mut(&key) {
                    Some(port) if port.is_followed => {
                        let state = *source.borrow();
                        (port.offer, port.has_failed, port.is_provisional) =
                            (state.offer, state.has_failed, state.is_provisional)
                    }
                    _ => return,
                }
                services.path.tick_request.notify_one();
            }
        }
    }

    /// Offers the service `name` with the local server on `port`, or changes its offer. At weight 0 it drains: it
    /// keeps its flows and takes no new ones. `offer` replaces the source that a listener had at the start.
    ///
    /// A port has one service, and a service one port. To change either, call [`Self::remove_service`] first.
    pub fn set_service(
        &self,
        name: &str,
        protocol: Protocol,
        port: u16,
        offer: Offer,
    ) -> Result<(), TunError> {
        let (key, service_id) = ((protocol, port), Some(ServiceId::from_name(name)));
        if port == 0 || !(protocol.is_tcp() || protocol == Protocol::Udp && self.has_datagrams) {
            return Err(TunError::InvalidSetting(format!(
                "{name} on port {port}: expected a port above 0, of TCP or, with `accepts_udp`, of UDP"
            )));
        }
        let mut state = self.state.lock();
        let availability = state.availability;
        let known = (state.ports.get(&key)).filter(|own| own.service_id == service_id);
        let mut new_state = PortState {
            service_id,
            offer,
            check_id: None,
            has_failed: !offer.is_healthy,
            is_provisional: false,
            applied_offer: known.and_then(|own| own.applied_offer),
            applied_period: known.and_then(|own| own.applied_period),
            reset_policy: known.map(|own| own.reset_policy).unwrap_or_default(),
            is_followed: false,
        };
        let is_new = known.is_none();
        (self.path).update_bridge(&mut Output::default(), |bridge, now, _| {
            if is_new {
                add_listener(&mut bridge.agent, now, Some(name), key, 0)?;
            }
            new_state.apply_offer(&mut bridge.agent, now, key, availability);
            Ok::<_, TunError>(())
        })?;
        state.ports.insert(key, new_state);
        Ok(())
    }

    /// Sets which states of the offer on the TCP `port` reset its flows. It does nothing without a service there.
    pub fn set_reset_policy(&self, port: u16, policy: ResetPolicy) {
        if let Some(own) = self.state.lock().ports.get_mut(&(Protocol::Tcp, port)) {
            own.reset_policy = policy;
        }
    }

    /// The same for the UDP `port`, whose flows only [`ResetPolicy::resets_when_unhealthy`] ends.
    pub fn set_udp_reset_policy(&self, port: u16, policy: ResetPolicy) {
        if let Some(own) = self.state.lock().ports.get_mut(&(Protocol::Udp, port)) {
            own.reset_policy.resets_when_unhealthy = policy.resets_when_unhealthy;
        }
    }

    /// Withdraws the service on `port`, if there is one. Its flows continue.
    pub fn remove_service(&self, protocol: Protocol, port: u16) {
        let (mut state, address) = (self.state.lock(), get_listener_address(port));
        if state.ports.remove(&(protocol, port)).is_some() {
            (self.path).update_bridge(&mut Output::default(), |bridge, now, _| match protocol {
                Protocol::Tcp => bridge.agent.stop_listening(now, address),
                _ => bridge.agent.stop_listening_for_datagrams(now, address),
            });
        }
    }

    /// Ends the TCP flows of `tuples`, whose sources are the local ends. The caller knows that their sockets behind
    /// the host's NAT are gone, which a missing tracking entry does not prove to the agent.
    pub fn report_deleted_sockets(&self, tuples: &[Tuple]) {
        for tuple in tuples {
            (self.path).update_bridge(&mut Output::default(), |bridge, now, _| {
                bridge.handle_deleted_socket(now, tuple)
            });
        }
    }

    /// Gives the agent the offers that have changed. `save_health` first gets whether all are healthy, and the ids of
    /// the checks that pass, so that no gateway learns of a health that a restart would forget.
    pub(crate) fn apply_offers(
        &self,
        output: &mut Output,
        availability: Availability,
        save_health: impl FnOnce(bool, BTreeSet<u64>),
    ) {
        let mut state = self.state.lock();
        let healthy_ports = state.ports.values().filter(|own| own.offer.is_healthy);
        save_health(
            (state.ports.values()).all(|own| own.offer.is_healthy || !own.is_followed),
            healthy_ports.filter_map(|own| own.check_id).collect(),
        );
        state.availability = availability;
        let mut changed_ports = (state.ports.iter_mut())
            .filter(|(_, own)| {
                own.compute_settings(availability) != (own.applied_offer, own.applied_period)
            })
            .peekable();
        if changed_ports.peek().is_some() {
            self.path.update_bridge(output, |bridge, now, _| {
                for (&key, port) in changed_ports {
                    port.apply_offer(&mut bridge.agent, now, key, availability);
                }
            });
        }
    }

    pub(crate) fn list_tcp_ports(&self) -> Vec<u16> {
        let state = self.state.lock();
        let keys = state.ports.keys().filter(|(protocol, _)| protocol.is_tcp());
        keys.map(|&(_, port)| port).collect()
    }
}

impl PortState {
    /// The values that `applied_offer` and `applied_period` should have.
    fn compute_settings(&self, availability: Availability) -> (Option<Offer>, Option<Duration>) {
        let mut offer = self.offer;
        offer.weight *= u16::from(!availability.is_draining);
        let mut policy = self.reset_policy;
        if self.is_provisional && !availability.is_draining {
            policy.drain_period = None;
        }
        let period = policy.get_period(Offer {
            is_healthy: !self.has_failed,
            ..offer
        });
        offer.weight *= u16::from(!availability.has_host_error);
        (Some(offer), period)
    }

    fn apply_offer(
        &mut self,
        agent: &mut Agent,
        now: Instant,
        key: PortKey,
        availability: Availability,
    ) {
        let (offer, period) = self.compute_settings(availability);
        if std::mem::replace(&mut self.applied_period, period) != period {
            match key.0 {
                Protocol::Tcp => agent.schedule_resets(key.1, period),
                _ if period.is_some() => agent.end_datagram_flows(key.1),
                _ => {}
            }
        }
        let is_changed = std::mem::replace(&mut self.applied_offer, offer) != offer;
        let Some(offer) = offer.filter(|_| is_changed) else {
            return;
        };
        let address = get_listener_address(key.1);
        if key.0.is_tcp() {
            agent.set_healthy(now, address, offer.is_healthy);
            agent.set_weight(now, address, offer.weight);
        } else {
            agent.set_datagram_offer(now, address, offer.weight, offer.is_healthy);
        }
    }
}

/// The address under which the agent knows the listener on `port`.
fn get_listener_address(port: u16) -> InnerAddress {
    std::net::SocketAddr::from((std::net::Ipv4Addr::UNSPECIFIED, port)).into()
}

pub(crate) fn add_listener(
    agent: &mut Agent,
    now: Instant,
    name: Option<&str>,
    (protocol, port): PortKey,
    weight: u16,
) -> Result<(), TunError> {
    let listener = Listener {
        address: get_listener_address(port),
        service: name.map(ServiceId::from_name),
        weight,
    };
    let result = match protocol {
        Protocol::Tcp => agent.listen(now, listener),
        _ => agent.listen_for_datagrams(now, listener),
    };
    result.map_err(|error| {
        let name = name.unwrap_or("listener");
        TunError::InvalidSetting(format!("{name} on port {port}: {error}"))
    })
}
