//! Registration, the configuration copy, discovery, gateway health and the NAT keepalive.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, DatagramFlags, EndpointId, Frame, Heartbeat, HeartbeatAck, Horizon, Incarnation,
    Instant, ServiceId, Signer, Verdict, iter_config_pages,
};
use rand::Rng;
use slab::Slab;

use super::config_copy::ConfigCopy;
use super::discovery::{
    Gateway, GatewayKey, GatewayList, GatewaySetReplacement, ListPage, Prober, ProberConfig,
    RefreshTimer, RequestKind, TOKEN_PERIOD, TokenCodec,
};
use super::host::{Host, LOCAL_HOST};
use super::link::{Link, Target};
use super::nat_keepalive::{NatPresence, STALL_TIMEOUT};
use super::registration::Registration;
use super::service_report::ServiceReport;
use super::{Arrival, DropReason};
use crate::failover::Evidence;
use crate::timer_queue::TimerQueue;
use crate::{AgentConfig, AgentState, Identity};

/// An inside endpoint probes the seeds that have not accepted it at intervals that double from the
/// first of these to the second or, once a gateway is usable, to [`ACTIVE_REFRESH_INTERVAL`].
const FIRST_JOIN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_JOIN_INTERVAL: Duration = Duration::from_millis(400);
/// An opener with several seeds can fail over without a list, so a process that ends within this time
/// costs no fetch. It is also the first retry interval of an outside host's refresh.
const FIRST_REFRESH_DELAY: Duration = Duration::from_millis(500);
/// A host refreshes this soon after 256 frames, or after a gateway has failed or drained.
const ACTIVE_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// An idle device then sends and receives under 4 MB a month.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(180);
/// Longer than [`IDLE_REFRESH_INTERVAL`], because NAT keepalives already detect a drained or failed
/// gateway, and use most of an idle device's budget of 10 MB a month.
const NAT_REFRESH_INTERVAL: Duration = Duration::from_secs(3600);
/// A host without flows changes clusters after its own has been silent for twice this time.
const CLUSTER_CHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// How long no listed gateway must have answered a search before a seed counts as the alias of one.
const MIN_ALIAS_SILENCE: Duration = Duration::from_secs(1);
/// A watch is not acknowledged, so a lost one is missing for this long.
const WATCH_RENEWAL_INTERVAL: Duration = Duration::from_secs(3000);

/// What the owner of the flows must do after a `HeartbeatAck`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AckEffects {
    /// A gateway has restarted or has reported a failure of its host, so flows may have lost segments.
    pub has_new_failure: bool,
    /// The gateway has accepted a running endpoint, so the keys that it names are current.
    pub is_accepted: bool,
    /// The endpoint has just stopped in this state, and its flows must fail.
    pub final_state: Option<AgentState>,
}

/// What a list page's handler needs to know about the flows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FlowSummary {
    pub has_flows: bool,
    pub has_backups: bool,
}

/// The host's latest `ListWatch`, until it is answered.
#[derive(Clone, Copy, Debug)]
struct ListWatch {
    gateway: GatewayKey,
    send_time: Instant,
}

/// The fields of [`AgentConfig`] with these names, none of which ever changes.
#[derive(Debug)]
struct ClientConfig {
    is_plain_peer: bool,
    assume_nat: bool,
    user_timeout: Duration,
    list_refresh_interval: Option<Duration>,
    nat_keepalive_interval: Duration,
}

/// Everything that an endpoint knows about the gateways, and its output to them.
///
/// It has no access to flows. What it needs to know about them is an argument, and what they must do is a
/// return value or a field of a [`Host`]. Frames for gateways collect in `link`.
#[derive(Debug)]
pub(crate) struct ClusterClient {
    pub link: Link,
    pub hosts: Slab<Host>,
    pub host_timers: TimerQueue,
    /// Present at an inside endpoint.
    pub registration: Option<Registration>,
    pub config_copy: ConfigCopy,
    pub service_report: ServiceReport,
    /// Present once the endpoint is fenced, revoked or departed.
    pub final_state: Option<AgentState>,
    /// The source of this host's datagrams before any NAT, if the runtime reports it.
    pub local_address_hash: Option<u32>,
    config: ClientConfig,
    incarnation: Incarnation,
    probers: ProberConfig,
    last_fetched_list: Arc<GatewayList>,
    list_watch: Option<ListWatch>,
    gateway_set_replacement: GatewaySetReplacement,
}

fn build_seed_list(seeds: &[SocketAddr]) -> Arc<GatewayList> {
    Arc::new(seeds.iter().copied().map(Gateway::from_seed).collect())
}

impl ClusterClient {
    /// Starts the discovery of gateways. `token_key` authenticates their answers, and must be secret.
    pub fn new(
        now: Instant,
        config: &AgentConfig,
        identity: &Identity,
        token_key: [u8; 16],
    ) -> Self {
        let credential = config.credential.as_ref();
        let signer = credential.map(|credential| Signer {
            endpoint_id: credential.claims.endpoint_id,
            incarnation: identity.incarnation,
            key: credential.endpoint_key,
        });
        let seeds = build_seed_list(&config.seeds);
        // An inside endpoint uses only the gateways that have accepted it.
        let host = Host::new(credential.map_or_else(|| seeds.clone(), |_| Arc::default()));
        let mut client = Self {
            link: Link::new(config, signer),
            hosts: Slab::from_iter([(LOCAL_HOST as usize, host)]),
            host_timers: TimerQueue::default(),
            registration: credential.map(|credential| {
                Registration::new(credential.claims.clone(), config.zone, identity)
            }),
            config_copy: ConfigCopy::default(),
            service_report: ServiceReport::default(),
            final_state: None,
            local_address_hash: None,
            config: ClientConfig {
                is_plain_peer: config.is_plain_peer,
                assume_nat: config.assume_nat,
                user_timeout: config.user_timeout,
                list_refresh_interval: config.list_refresh_interval,
                nat_keepalive_interval: config.nat_keepalive_interval,
            },
            incarnation: identity.incarnation,
            last_fetched_list: seeds.clone(),
            probers: ProberConfig {
                seeds,
                codec: TokenCodec(token_key),
            },
            list_watch: None,
            gateway_set_replacement: GatewaySetReplacement::default(),
        };
        client.start_discovery(now, LOCAL_HOST);
        client
    }

    /// When a heartbeat, a host's timer or a configuration request is due, or [`Instant::MAX`].
    pub fn get_deadline(&self) -> Instant {
        let heartbeat_deadline = self.registration.as_ref().map(|state| state.deadline);
        (heartbeat_deadline
            .into_iter()
            .chain(self.config_copy.get_deadline()))
        .fold(self.host_timers.get_deadline(), Instant::min)
    }

    /// Adds an emulated device that knows only the seeds, and returns its host index.
    pub fn add_device_host(&mut self) -> u32 {
        // Real devices cannot share a datagram, so emulated ones do not bundle.
        self.link.stop_bundling();
        // `LOCAL_HOST` is not one of the emulated devices, so it must add no list refreshes to their load.
        self.hosts[LOCAL_HOST as usize].refresh_timer = RefreshTimer::STOPPED;
        self.hosts.insert(Host::new(self.probers.seeds.clone())) as u32
    }

    pub fn remove_device_host(&mut self, host_index: u32) {
        let mut host = self.hosts.remove(host_index as usize);
        (self.host_timers).schedule(&mut host.timer, host_index, Instant::MAX);
    }

    pub fn get_host_and_prober(
        &mut self,
        now: Instant,
        host_index: u32,
    ) -> (&mut Host, Prober<'_>) {
        let prober = self.probers.build_prober(now, &mut self.link, host_index);
        (&mut self.hosts[host_index as usize], prober)
    }

    pub fn send_probe(&mut self, now: Instant, host_index: u32, address: SocketAddr) {
        (self.probers.build_prober(now, &mut self.link, host_index)).send_probe(address);
    }

    /// Queues the timer of the host at `host_index`. Call it after any change to its deadlines.
    pub fn schedule_host(&mut self, host_index: u32) {
        let host = &mut self.hosts[host_index as usize];
        let deadline = host.get_deadline();
        self.host_timers
            .schedule(&mut host.timer, host_index, deadline);
    }

    // Registration.

    /// Whether another process, or none, speaks for this identity.
    #[inline]
    pub fn is_silenced(&self) -> bool {
        matches!(
            self.final_state,
            Some(AgentState::Fenced | AgentState::Revoked)
        )
    }

    /// The number of seeds and known gateways that have failed or have not answered yet.
    pub fn count_silent_gateways(&self) -> usize {
        let gateways = &self.hosts[LOCAL_HOST as usize].gateways;
        let seed_keys = self.probers.seeds.iter().map(|seed| seed.key);
        match &self.registration {
            Some(registration) => {
                let answering_count = usize::from(registration.count_answering_gateways());
                let is_unknown = |&key: &_| registration.find_gateway_address(key).is_none();
                registration.get_gateway_count() - answering_count
                    + seed_keys.filter(is_unknown).count()
            }
            None => {
                let list = gateways.get_list();
                let unlisted_keys = seed_keys.filter(|&key| list.find(key).is_none());
                let keys = list.iter().map(|gateway| gateway.key).chain(unlisted_keys);
                keys.filter(|&key| gateways.is_failed(key)).count()
            }
        }
    }

    /// Whether gateways have accepted this endpoint, and none of them has an address for `service`.
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        (self.registration.as_ref()).is_some_and(|state| state.is_service_unknown(service))
    }

    /// Tells a gateway that addresses an earlier incarnation about this one.
    pub fn handle_stale_frame(
        &mut self,
        arrival: &Arrival,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        if let (Some(registration), None) = (&mut self.registration, self.final_state) {
            match *frame {
                Frame::HeartbeatAck { mut body } => {
                    registration.add_gateway(arrival.now, HeartbeatAck::read(&mut body)?.gateway)
                }
                _ => registration.expedite_heartbeat(arrival.now, arrival.key),
            }
        }
        Err(DropReason::Unexpected)
    }

    /// Takes an authenticated `ack`. Call [`Self::update_inside_list`] afterwards.
    pub fn handle_heartbeat_ack(
        &mut self,
        arrival: &Arrival,
        ack: &HeartbeatAck,
        rng: &mut impl Rng,
    ) -> Result<AckEffects, DropReason> {
        let now = arrival.now;
        let is_silenced = self.is_silenced();
        let registration = self
            .registration
            .as_mut()
            .filter(|_| !is_silenced)
            .ok_or(DropReason::Unexpected)?;
        self.link.priority_token = arrival.header.token;
        if let Some(round_trip) = registration.get_round_trip_time(now, ack) {
            let gateways = &mut self.hosts[LOCAL_HOST as usize].gateways;
            gateways.add_round_trip_sample(now, round_trip);
            gateways.clear_suspicion(arrival.key, now - round_trip);
        }
        let final_state = registration.handle_ack(now, rng, ack);
        let has_new_failure = std::mem::take(&mut registration.has_new_failure);
        self.final_state = final_state.or(self.final_state);
        let is_accepted = ack.verdict == Verdict::Accepted && self.final_state.is_none();
        if is_accepted {
            let mut prober = self.probers.build_prober(now, &mut self.link, LOCAL_HOST);
            self.hosts[LOCAL_HOST as usize].handle_list_version(
                &mut prober,
                ack.gateway.data_address,
                ack.list_version,
            );
            (self.config_copy).record_period(Duration::from_millis(ack.period_millis.into()));
        }
        Ok(AckEffects {
            has_new_failure,
            is_accepted,
            final_state,
        })
    }

    /// A heartbeat to which the caller adds what concerns its flows, if this is an inside endpoint.
    pub fn build_heartbeat(&self, now: Instant) -> Option<Heartbeat> {
        let registration = self.registration.as_ref()?;
        Some(Heartbeat {
            answering_gateway_count: registration.count_answering_gateways(),
            max_leased_count: registration.get_max_leased_count(),
            config: Some(self.config_copy.get_report().clone()),
            ..registration.build_heartbeat(now)
        })
    }

    /// Sends `heartbeat` where one is due. Call [`Self::update_inside_list`] afterwards.
    pub fn send_heartbeats(&mut self, now: Instant, heartbeat: Heartbeat) {
        if let Some(registration) = &mut self.registration {
            let horizon = self.hosts[LOCAL_HOST as usize].get_horizon();
            registration.send_heartbeats(
                now,
                &mut self.link,
                (heartbeat, self.service_report.table.as_ref()),
                horizon,
                self.config.user_timeout,
            );
        }
    }

    /// Lists the gateways that have accepted an inside endpoint. If they have replaced all gateways that
    /// the peers of its flows may know, returns the age of the oldest.
    pub fn update_inside_list(
        &mut self,
        now: Instant,
        has_flows: bool,
        rng: &mut impl Rng,
    ) -> Option<Duration> {
        let registration = (self.registration.as_mut()).filter(|state| state.is_list_stale)?;
        let host = &mut self.hosts[LOCAL_HOST as usize];
        host.set_list(now, Arc::new(registration.build_list()));
        let is_known = |key| registration.find_gateway_address(key).is_some();
        let age = (self.gateway_set_replacement).handle_list(
            now,
            host.gateways.get_list(),
            has_flows,
            is_known,
        );
        self.expedite_refresh(now, LOCAL_HOST, rng);
        age
    }

    // The configuration copy.

    /// Returns the copy that `frame` completes. Call [`Self::request_config_pages`] afterwards.
    pub fn handle_config_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
        credential: Option<&Credential>,
    ) -> Result<Option<Vec<u8>>, DropReason> {
        match *frame {
            Frame::ConfigOffer {
                gateway,
                replaced_version,
            } => {
                if !(self.config_copy).handle_offer(now, gateway, replaced_version)
                    && let Some(registration) = &mut self.registration
                {
                    registration.expedite_heartbeat(now, GatewayKey::from_address(gateway));
                }
            }
            Frame::ConfigPage { header, bytes } => {
                return Ok(self.config_copy.add_page(now, header, bytes));
            }
            Frame::ConfigRequest {
                token,
                gateway,
                first_index,
            } => {
                let copy = Arc::clone(self.config_copy.get_bytes().ok_or(DropReason::Unexpected)?);
                for page in iter_config_pages(&copy, token, first_index) {
                    self.send_to_controller(gateway, page, credential);
                }
            }
            _ => return Err(DropReason::Unexpected),
        }
        Ok(None)
    }

    /// Sends the request of a download, if one is due.
    pub fn request_config_pages(&mut self, now: Instant, credential: Option<&Credential>) {
        if let Some((gateway, request)) = self.config_copy.poll_request(now) {
            self.send_to_controller(gateway, request, credential);
        }
    }

    fn send_to_controller(
        &mut self,
        gateway: SocketAddr,
        frame: Frame<'_>,
        credential: Option<&Credential>,
    ) {
        if let Some(credential) = credential {
            (self.link).push_to_controller(gateway, (&credential.claims, credential.member), frame);
        }
    }

    /// Handles a [`Frame::ServiceRequest`].
    pub fn handle_service_request(
        &mut self,
        now: Instant,
        gateway: SocketAddr,
        sequence: u64,
    ) -> Result<(), DropReason> {
        let (table, registration) = (self.service_report.table.as_mut())
            .zip(self.registration.as_mut())
            .ok_or(DropReason::Unexpected)?;
        table.skip_to(sequence);
        registration.request_service_pages(now, GatewayKey::from_address(gateway), sequence);
        Ok(())
    }

    // Discovery.

    /// Replaces the seed addresses, and returns whether they have changed.
    pub fn set_seeds(&mut self, now: Instant, seeds: &[SocketAddr]) -> bool {
        let list = build_seed_list(seeds);
        let has_changed = list != self.probers.seeds;
        if has_changed {
            self.probers.seeds = list;
            let list = self.hosts[LOCAL_HOST as usize].gateways.get_list();
            if self.final_state.is_none() && self.link.anycast.is_none() {
                self.probers
                    .build_prober(now, &mut self.link, LOCAL_HOST)
                    .probe_unlisted_seeds(list);
            }
            self.refresh_gateways(now);
        }
        has_changed
    }

    /// The data addresses in the latest list that any host has fetched, or else the seeds.
    pub fn iter_fetched_gateways(&self) -> impl Iterator<Item = SocketAddr> {
        self.last_fetched_list.iter().map(|gateway| gateway.address)
    }

    /// Whether a DNS lookup of the seeds may be useful. An outside endpoint whose gateways answer
    /// learns of every change from their list.
    pub fn may_need_new_seeds(&self) -> bool {
        let host = &self.hosts[LOCAL_HOST as usize];
        self.registration.is_some()
            || host.search.unanswered_since != Instant::MAX
            || host.gateways.has_suspected_gateway()
            || (self.probers.seeds.iter()).any(|seed| !host.gateways.is_usable(seed.key))
    }

    /// Asks a seed for the gateway list at once.
    pub fn refresh_gateways(&mut self, now: Instant) {
        self.set_refresh_deadline(LOCAL_HOST, now);
    }

    /// Starts a refresh of the local host's list at the listed gateway `key`. Retries ask any gateway.
    fn refresh_from_gateway(&mut self, now: Instant, key: GatewayKey) {
        let max_interval = self.get_refresh_interval(LOCAL_HOST);
        let host = &mut self.hosts[LOCAL_HOST as usize];
        if let Some(address) = host.gateways.get_address(key) {
            let min_interval = FIRST_REFRESH_DELAY.max(host.get_horizon() / 4);
            (host.refresh_timer).start_attempt(now, min_interval, max_interval);
            self.probers
                .build_prober(now, &mut self.link, LOCAL_HOST)
                .send_probe(address);
        }
        self.schedule_host(LOCAL_HOST);
    }

    pub fn start_discovery(&mut self, now: Instant, host_index: u32) {
        self.set_refresh_deadline(
            host_index,
            now + FIRST_REFRESH_DELAY * u32::from(!self.is_list_urgent()),
        );
    }

    /// Schedules the first list fetch of a host whose first handshake took `duration`.
    pub fn schedule_first_refresh(&mut self, now: Instant, host_index: u32, duration: Duration) {
        // In proportion to `duration`, so that under overload a short connection still ends before it.
        let delay = (16 * duration).min(self.get_refresh_interval(host_index));
        let is_urgent = self.registration.is_none() && self.is_list_urgent();
        let timer = &mut self.hosts[host_index as usize].refresh_timer;
        match is_urgent && timer.is_pending() {
            true => self.set_refresh_deadline(host_index, now),
            false => timer.postpone(now + delay),
        }
    }

    /// Whether a host cannot fail over until it has a list.
    fn is_list_urgent(&self) -> bool {
        self.registration.is_some() || self.link.anycast.is_none() && self.probers.seeds.len() < 2
    }

    fn set_refresh_deadline(&mut self, host_index: u32, deadline: Instant) {
        if self.final_state.is_none() && !self.config.is_plain_peer {
            self.hosts[host_index as usize].refresh_timer = RefreshTimer::new(deadline);
            self.schedule_host(host_index);
        }
    }

    /// Brings a host's refresh forward, to a time when a storm that begins now is over.
    pub fn expedite_refresh(&mut self, now: Instant, host_index: u32, rng: &mut impl Rng) {
        let host = &mut self.hosts[host_index as usize];
        let delay = match self.registration.is_some() && !host.gateways.has_usable_gateway() {
            true => FIRST_JOIN_INTERVAL.max(host.get_horizon() / 4),
            false => ACTIVE_REFRESH_INTERVAL.max(16 * host.get_horizon()),
        };
        (host.refresh_timer).expedite(now + delay.mul_f32(rng.random_range(0.5..1.0)));
        self.schedule_host(host_index);
    }

    fn get_refresh_interval(&self, host_index: u32) -> Duration {
        let default_interval = match self.hosts[host_index as usize].nat.presence {
            NatPresence::Present => NAT_REFRESH_INTERVAL,
            _ => IDLE_REFRESH_INTERVAL,
        };
        (self.config.list_refresh_interval).unwrap_or(default_interval)
    }

    /// Asks one seed for the list's version, and on a retry searches for any gateway.
    pub fn start_refresh(&mut self, now: Instant, host_index: u32, rng: &mut impl Rng) {
        let refresh_interval = self.get_refresh_interval(host_index);
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.probers.build_prober(now, &mut self.link, host_index);
        let horizon = host.get_horizon();
        if self.final_state.is_some() {
            host.refresh_timer = RefreshTimer::STOPPED;
            return;
        }
        if self.registration.is_some() {
            let max_interval = match host.gateways.has_usable_gateway() {
                true => ACTIVE_REFRESH_INTERVAL,
                false => MAX_JOIN_INTERVAL,
            };
            (host.refresh_timer).start_attempt(now, FIRST_JOIN_INTERVAL, max_interval);
            prober.probe_unlisted_seeds(host.gateways.get_list());
            if !host.gateways.has_usable_gateway() {
                self.probe_fallback(now, host_index);
            }
            return;
        }
        (host.refresh_timer).start_attempt(
            now,
            FIRST_REFRESH_DELAY.max(horizon / 4),
            refresh_interval,
        );
        match prober.link.anycast {
            // Behind routers a host needs no list. It probes only to learn that the cluster exists.
            Some(_) if host.horizon.is_some() => host.refresh_timer = RefreshTimer::STOPPED,
            // The answer to its SYN shows that too. In an overload, probes would displace those answers.
            Some(_) if host.connect_limiter.is_first_handshake_pending() => {}
            Some(address) => prober.send_probe(address),
            // The SYNs of a new host already try one seed after another. With one seed, it first awaits
            // their answer, since a refused host needs no list.
            None if host.connect_limiter.is_first_handshake_pending()
                && (prober.seeds.len() > 1 || !host.refresh_timer.is_retrying()) =>
            {
                prober.probe_unlisted_seeds(host.gateways.get_list())
            }
            None => {
                let selector: u16 = rng.random();
                let seed = (usize::from(selector).checked_rem(prober.seeds.len()))
                    .map(|index| prober.seeds[index]);
                // A seed address may no longer have a gateway, so a listed gateway substitutes for an
                // unusable `seed`.
                let substitute = match seed.is_some_and(|seed| host.gateways.is_usable(seed.key)) {
                    true => None,
                    false => host
                        .gateways
                        .get_list()
                        .find(host.gateways.select_best(selector.into()))
                        .copied(),
                };
                if host.refresh_timer.is_retrying() {
                    prober.probe_unlisted_seeds(host.gateways.get_list());
                    host.start_search(now, selector);
                    return self.probe_fallback(now, host_index);
                }
                for gateway in seed.into_iter().chain(substitute) {
                    prober.send_probe(gateway.address);
                }
            }
        }
    }

    /// Probes the addresses outside the list of a host that has a stalled flow or no answer, if that is due.
    pub fn probe_fallback(&mut self, now: Instant, host_index: u32) {
        let host = &mut self.hosts[host_index as usize];
        let Some(fallback) = &mut host.fallback else {
            return;
        };
        let mut prober = self.probers.build_prober(now, &mut self.link, host_index);
        let Some(former_addresses) = fallback.poll_round(now) else {
            return;
        };
        for &address in former_addresses {
            // Seeds get their own probes, and the gateways that an inside endpoint knows get heartbeats.
            let key = GatewayKey::from_address(address);
            let lease = (self.registration.as_ref()).and_then(|own| own.find_gateway_address(key));
            if !prober.is_seed(key) && lease.is_none() {
                prober.send_probe(address);
            }
        }
        if let Some(address) = fallback.unlisted_sender {
            host.try_probe_unlisted_sender(&mut prober, address);
        }
    }

    fn finish_refresh(
        &mut self,
        now: Instant,
        host_index: u32,
        has_flows: bool,
        rng: &mut impl Rng,
    ) {
        if self.registration.is_none() {
            let interval =
                (self.get_refresh_interval(host_index)).mul_f32(rng.random_range(0.9..1.0));
            (self.hosts[host_index as usize].refresh_timer).finish_attempt(now + interval);
            self.watch_list(now, host_index, has_flows);
        }
    }

    /// Verifies the `token` of an answer, and returns the index of the host that sent the request.
    fn accept_answer(
        &mut self,
        arrival: &Arrival,
        (kind, token): (RequestKind, u64),
        list_version: u64,
        has_backups: bool,
        rng: &mut impl Rng,
    ) -> Result<(u32, Evidence), DropReason> {
        // An inside endpoint's seed may be the anycast address, for which a gateway answers from its own.
        let seeds = (self.probers.seeds.iter()).filter(|_| self.registration.is_some());
        let (host_index, age) = (std::iter::once(arrival.sender.address)
            .chain(seeds.map(|seed| seed.address)))
        .flat_map(|address| self.probers.codec.decode(arrival.now, kind, address, token))
        .find(|&(host_index, age)| {
            // An older token counts only on a path so slow that no later request has been answered.
            self.hosts.get(host_index as usize).is_some_and(|host| {
                age < TOKEN_PERIOD || host.gateways.is_newest_answer(arrival.now - age)
            })
        })
        .ok_or(DropReason::Unauthenticated)?;
        // A change of cluster loses every flow that has a backup, so with such flows it waits for
        // `user_timeout`.
        let min_interval = match has_backups {
            true => self.config.user_timeout / 2,
            false => CLUSTER_CHANGE_INTERVAL,
        };
        let is_ready_seed = !arrival.header.flags.contains(DatagramFlags::NOT_READY)
            && self.probers.seeds.find(arrival.key).is_some();
        let cluster = &mut self.hosts[host_index as usize].list_fetch.cluster;
        // An inside endpoint uses only the gateways that accept its credential.
        if self.registration.is_none()
            && !cluster.accept_answer(arrival.now, list_version, is_ready_seed, min_interval)
        {
            return Err(DropReason::Unauthenticated);
        }
        let host = &mut self.hosts[host_index as usize];
        if host.gateways.add_round_trip_sample(arrival.now, age) {
            host.queue_delay.handle_probe_reply(age);
        }
        let evidence = Evidence::AliveSince(arrival.now - age);
        self.record_gateway_heard(arrival, host_index, evidence, rng);
        Ok((host_index, evidence))
    }

    /// Lists a former gateway of an outside host that has answered as ready. It counts as omitted, and so
    /// gets only the flows that the others cannot carry. A seed's answer leads to a new list instead.
    fn relist_former_gateway(&mut self, arrival: &Arrival, host_index: u32, evidence: Evidence) {
        let (host, address) = (&mut self.hosts[host_index as usize], arrival.sender.address);
        if (host.fallback.as_ref()).is_some_and(|fallback| fallback.is_former_gateway(address))
            && !arrival.header.flags.contains(DatagramFlags::NOT_READY)
            && self.probers.seeds.find(arrival.key).is_none()
            && self.registration.is_none()
        {
            let gateway = Gateway {
                omitted_since: Some(arrival.now),
                ..Gateway::from_seed(address)
            };
            let list = host.gateways.get_list().iter().copied().chain([gateway]);
            host.set_list(arrival.now, Arc::new(list.collect()));
            (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
            self.schedule_host(host_index);
        }
    }

    /// Lists the seed that has answered a probe, if no listed gateway answers although that seed's
    /// `list_version` shows it to be one of them, as through NAT64.
    fn list_gateway_alias(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        list_version: u64,
        evidence: Evidence,
    ) {
        let (now, host) = (arrival.now, &mut self.hosts[host_index as usize]);
        if self.registration.is_some()
            || arrival.header.flags.contains(DatagramFlags::NOT_READY)
            || self.probers.seeds.find(arrival.key).is_none()
            || host.gateways.get_list().find(arrival.key).is_some()
            || !host.list_fetch.is_known_version(list_version)
            || now - host.search.unanswered_since < MIN_ALIAS_SILENCE
        {
            return;
        }
        host.gateways.suspect_all_gateways(now);
        let alias = Gateway::from_seed(arrival.sender.address);
        let list = host.gateways.get_list().iter().copied().chain([alias]);
        host.set_list(now, Arc::new(list.collect()));
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        self.schedule_host(host_index);
    }

    /// Verifies a probe reply, and returns the index of its host. Call [`Self::handle_list_version`] afterwards.
    pub fn accept_probe_reply(
        &mut self,
        arrival: &Arrival,
        token: u64,
        list_version: u64,
        has_backups: bool,
        rng: &mut impl Rng,
    ) -> Result<(u32, Evidence), DropReason> {
        let (host_index, evidence) = self.accept_answer(
            arrival,
            (RequestKind::Probe, token),
            list_version,
            has_backups,
            rng,
        )?;
        self.relist_former_gateway(arrival, host_index, evidence);
        self.list_gateway_alias(arrival, host_index, list_version, evidence);
        Ok((host_index, evidence))
    }

    /// Fetches the list of the sender of an accepted probe reply, if `list_version` shows a need.
    pub fn handle_list_version(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        list_version: u64,
        has_flows: bool,
        rng: &mut impl Rng,
    ) {
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self
            .probers
            .build_prober(arrival.now, &mut self.link, host_index);
        let is_listed = host.gateways.get_list().find(arrival.key).is_some();
        if let Some(registration) = &mut self.registration {
            if !is_listed {
                registration.expedite_heartbeat(arrival.now, arrival.key);
            }
        } else if prober.link.anycast == Some(arrival.sender.address) {
            // Behind routers a host needs no list.
            self.finish_refresh(arrival.now, host_index, has_flows, rng);
            return;
        } else {
            // A starting gateway's list is incomplete, so it is fetched only if it may add something.
            // In a storm, a fetch also waits for the refresh.
            let is_redundant = (arrival.header.flags.contains(DatagramFlags::NOT_READY)
                || host.search.is_early(arrival.now) && !host.refresh_timer.is_pending())
                && is_listed
                && host.gateways.has_usable_gateway();
            if is_redundant || !host.is_list_source(&prober, arrival.key) {
                return;
            }
        }
        if host.handle_list_version(&mut prober, arrival.sender.address, list_version) {
            self.finish_refresh(arrival.now, host_index, has_flows, rng);
        }
    }

    pub fn handle_list_page(
        &mut self,
        arrival: &Arrival,
        token: u64,
        page: ListPage<'_>,
        FlowSummary {
            has_flows,
            has_backups,
        }: FlowSummary,
        rng: &mut impl Rng,
    ) -> Result<(), DropReason> {
        let (host_index, evidence) = self.accept_answer(
            arrival,
            (RequestKind::List, token),
            page.version,
            has_backups,
            rng,
        )?;
        let (now, refresh_interval) = (arrival.now, self.get_refresh_interval(host_index));
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.probers.build_prober(now, &mut self.link, host_index);
        if self.registration.is_none() && !host.is_list_source(&prober, arrival.key) {
            return Ok(());
        }
        let Some(gateways) =
            (host.list_fetch).handle_page(&mut prober, arrival.sender.address, page)
        else {
            return Ok(());
        };
        if let Some(registration) = &mut self.registration {
            if self.final_state.is_none() {
                registration.set_listed_gateways(now, &gateways);
            }
            let addresses = Vec::from_iter(gateways.iter().map(|info| info.data_address));
            self.last_fetched_list = build_seed_list(&addresses);
            return Ok(());
        }
        let is_newly_alone = host.list_fetch.record_gateway_count(gateways.len());
        let is_complete = !arrival.header.flags.contains(DatagramFlags::NOT_READY);
        let list = host.merge_list(
            &prober,
            arrival.key,
            is_complete,
            &gateways,
            refresh_interval,
        );
        // Hosts whose lists are equal share one copy.
        if *self.last_fetched_list != list {
            self.last_fetched_list = Arc::new(list);
        }
        host.set_list(now, self.last_fetched_list.clone());
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        if is_complete {
            self.finish_refresh(now, host_index, has_flows, rng);
        }
        // A restarted gateway without `peers` is ready before the others have found it.
        if is_newly_alone {
            self.expedite_refresh(now, host_index, rng);
        }
        self.schedule_host(host_index);
        Ok(())
    }

    /// Looks for a newer list, because a gateway that the host would not choose has delivered a segment.
    /// Call [`Self::update_inside_list`] afterwards.
    #[cold]
    pub fn handle_stale_list(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        may_ask_sender: bool,
        rng: &mut impl Rng,
    ) {
        let now = arrival.now;
        if let Some(registration) = &mut self.registration {
            registration.expedite_heartbeat(now, arrival.key);
            return registration.infer_acceptance(now, arrival.key);
        }
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.probers.build_prober(now, &mut self.link, host_index);
        let is_due = host.try_probe_unlisted_seeds(&mut prober);
        let sender = arrival.sender.address;
        if may_ask_sender {
            host.fallback.get_or_insert_default().unlisted_sender = Some(sender);
        }
        if !(may_ask_sender && host.try_probe_unlisted_sender(&mut prober, sender)) && is_due {
            // A gateway has just delivered a segment, so overload does not explain the missing answers, and
            // the search starts at once.
            host.search.start(now, rng.random(), now);
        }
        self.schedule_host(host_index);
    }

    // Gateway health.

    /// Records a valid frame for the host at `host_index`.
    #[inline]
    pub fn record_gateway_heard(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        evidence: Evidence,
        rng: &mut impl Rng,
    ) {
        if let Evidence::AliveSince(time) = evidence {
            self.link.heard_time = time;
        }
        if (self.hosts[host_index as usize].nat).try_expedite(arrival.now) {
            self.schedule_host(host_index);
        }
        let (host, flags) = (&mut self.hosts[host_index as usize], arrival.header.flags);
        self.link.is_unbundled_requested = flags.contains(DatagramFlags::UNBUNDLED);
        host.horizon = Some(Horizon::from_flags(flags));
        if self.link.anycast.is_some() {
            host.anycast_lane_count = arrival.header.lane_count;
            if let Evidence::AliveSince(time) = evidence {
                host.gateways.heard_time = time;
            }
            return;
        }
        host.frame_count = host.frame_count.wrapping_add(1);
        if host.frame_count.is_multiple_of(16) {
            let mut prober = self
                .probers
                .build_prober(arrival.now, &mut self.link, host_index);
            let send_probe = |address| prober.send_probe(address);
            let min_interval = host.get_horizon() / 2;
            (host.gateways).recheck_suspects(arrival.now, min_interval, send_probe);
        }
        let (old_epoch, old_heard_time) = (host.gateways.epoch, host.gateways.heard_time);
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        let has_search_ended = host.gateways.heard_time > old_heard_time && host.search.stop();
        let has_class_changed = host.gateways.epoch != old_epoch;
        if has_search_ended || has_class_changed || host.frame_count == 0 {
            host.is_flow_scan_due |= has_search_ended || has_class_changed;
            if has_class_changed && flags.contains(DatagramFlags::NOT_READY) {
                host.list_fetch.forget_version();
            }
            match host.frame_count == 0 || has_class_changed {
                true => self.expedite_refresh(arrival.now, host_index, rng),
                false => self.schedule_host(host_index),
            }
        }
    }

    // The NAT keepalive.

    /// False until the runtime has reported the host's own address, and always for an inside endpoint.
    #[inline]
    pub fn can_detect_nat(&self) -> bool {
        (self.local_address_hash.is_some() || self.config.assume_nat) && self.registration.is_none()
    }

    /// Whether this host has detected a NAT, or has moved and may have one.
    pub fn is_behind_nat(&self) -> bool {
        let presence = self.hosts[LOCAL_HOST as usize].nat.presence;
        matches!(presence, NatPresence::Present | NatPresence::Moved)
    }

    /// Starts the keepalive timer of a device, unless it runs or is not needed.
    pub fn start_nat_timer(&mut self, now: Instant, host_index: u32) {
        if self.can_detect_nat() && self.hosts[host_index as usize].nat.deadline == Instant::MAX {
            self.restart_nat_timer(now, host_index);
        }
    }

    /// Records the address that the backup of a device's new flow names.
    pub fn record_handshake_address(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        address_hash: u32,
        active_flow_count: usize,
        rng: &mut impl Rng,
    ) {
        let presence = self.detect_nat(address_hash);
        let is_only_flow = host_index != LOCAL_HOST || active_flow_count == 1;
        if self.can_detect_nat() {
            let nat = &mut self.hosts[host_index as usize].nat;
            nat.handle_handshake(presence, (arrival.key, address_hash), is_only_flow);
            self.start_nat_timer(arrival.now, host_index);
        }
        // The watch follows a refresh, so that a short connection costs none.
        if self.is_watch_due(arrival.now, host_index, active_flow_count > 0) {
            self.expedite_refresh(arrival.now, host_index, rng);
        }
    }

    /// What follows from a gateway's hash of the host's address.
    fn detect_nat(&self, address_hash: u32) -> NatPresence {
        match self.local_address_hash {
            _ if self.config.assume_nat => NatPresence::Present,
            None => NatPresence::Unknown,
            Some(hash) if hash == address_hash => NatPresence::Absent,
            Some(_) => NatPresence::Present,
        }
    }

    /// Records that a gateway has seen the host at a new address.
    pub fn record_address_change(&mut self, now: Instant, host_index: u32) {
        let nat = &mut self.hosts[host_index as usize].nat;
        if nat.presence == NatPresence::Absent {
            nat.presence = NatPresence::Unknown;
        }
        nat.forget_mapping();
        self.start_nat_timer(now, host_index);
    }

    pub fn restart_nat_timer(&mut self, start_time: Instant, host_index: u32) {
        let interval = self.get_keepalive_interval(host_index);
        let nat = &mut self.hosts[host_index as usize].nat;
        nat.deadline = match interval.is_zero() || nat.presence == NatPresence::Absent {
            true => Instant::MAX,
            false if nat.mapping_expiry > start_time => {
                nat.mapping_expiry.min(start_time + interval)
            }
            false => start_time + interval,
        };
        self.schedule_host(host_index);
    }

    /// Brings a running NAT timer forward to the next check, if any download needs one.
    pub fn schedule_download_check(&mut self, now: Instant, host_index: u32) {
        let nat = &mut self.hosts[host_index as usize].nat;
        if nat.deadline == Instant::MAX {
            nat.download = None;
        } else if nat.download.is_some() {
            nat.deadline = nat.deadline.min(now + STALL_TIMEOUT);
            self.schedule_host(host_index);
        }
    }

    pub fn get_keepalive_target(&self, host_index: u32, selector: u32) -> Option<Target> {
        let host = &self.hosts[host_index as usize];
        match self.link.anycast {
            Some(address) => Some(Target::for_flow(address, host.anycast_lane_count, selector)),
            None => host.gateways.get_target(host.nat.gateway, selector),
        }
    }

    /// Counts a keepalive that is about to be sent, and takes another gateway if earlier ones had no reply.
    pub fn start_keepalive_attempt(&mut self, now: Instant, host_index: u32, selector: u32) {
        let host = &mut self.hosts[host_index as usize];
        let interval = self.config.nat_keepalive_interval;
        let (is_retry, is_steered) = (host.nat.is_awaiting_reply(), self.link.anycast.is_none());
        if (is_retry || host.nat.presence == NatPresence::Moved) && is_steered {
            // By the next attempt, the search has found a gateway that answers.
            host.start_search(now, selector as u16);
            host.try_probe_unlisted_seeds(&mut self.probers.build_prober(
                now,
                &mut self.link,
                host_index,
            ));
        }
        let retry_limit = if interval.is_zero() {
            self.config.user_timeout / 4
        } else {
            interval
        };
        let must_move = host.nat.start_attempt(now, retry_limit)
            || host.gateways.get_list().find(host.nat.gateway).is_none();
        if must_move && is_steered {
            let answer_time = host.gateways.heard_time - Duration::from_millis(1);
            host.nat.gateway =
                (host.gateways).select_next(selector, host.nat.gateway, 1, answer_time);
            host.nat.forget_mapping();
        }
    }

    /// The interval begins at a receipt, but a NAT counts from the host's last datagram, which is up to a
    /// round trip earlier.
    pub fn get_keepalive_interval(&self, host_index: u32) -> Duration {
        match self.hosts[host_index as usize].nat.is_reply_late {
            true => self.config.nat_keepalive_interval * 3 / 4,
            false => self.config.nat_keepalive_interval,
        }
    }

    /// The slack bounds how often a host with many flows scans them.
    pub fn get_min_idle_time(&self, host_index: u32) -> Duration {
        self.get_keepalive_interval(host_index) * 3 / 4
    }

    pub fn handle_nat_keepalive(
        &mut self,
        arrival: &Arrival,
        address_hash: u32,
        lapse_counter: u16,
        mut holder_ids: &[u8],
        has_flows: bool,
        rng: &mut impl Rng,
    ) -> Result<(), DropReason> {
        let (host_index, presence) = (
            self.incarnation.0 ^ arrival.header.token.0,
            self.detect_nat(address_hash),
        );
        let nat = &mut (self.hosts.get_mut(host_index as usize))
            .ok_or(DropReason::Unexpected)?
            .nat;
        let has_new_address = (nat.handle_reply(address_hash)).ok_or(DropReason::Unexpected)?;
        let has_moved = std::mem::replace(&mut nat.presence, presence) == NatPresence::Moved;
        let mut has_changed = has_new_address;
        self.record_gateway_heard(arrival, host_index, Evidence::None, rng);
        let host = &mut self.hosts[host_index as usize];
        let (mut is_check_due, old_gateway) = (false, host.nat.gateway);
        if self.link.anycast.is_none() {
            // A flow on a gateway that drains chooses another when it probes.
            let gateway = if host.gateways.is_usable(arrival.key) {
                arrival.key
            } else {
                GatewayKey::NONE
            };
            has_changed |= std::mem::replace(&mut host.nat.gateway, gateway) != gateway;
            has_changed |= host.nat.is_other_process(lapse_counter);
            match EndpointId::read(&mut holder_ids) {
                Ok(lapsed_id) => has_changed |= lapsed_id.is_inside(),
                // The probes that follow a change test each holder themselves.
                Err(_) => {
                    is_check_due = !has_changed && host.nat.lapse_counter != Some(lapse_counter)
                }
            }
        }
        let old_counter = std::mem::replace(
            &mut host.nat.lapse_counter,
            (!is_check_due).then_some(lapse_counter),
        );
        if has_moved || has_new_address || presence != NatPresence::Absent && has_changed {
            (host.nat.probe_cursor, host.nat.deadline) =
                (Some(host.flow_indexes.start), arrival.now);
            self.schedule_host(host_index);
        } else if is_check_due && presence == NatPresence::Present && old_counter.is_some() {
            host.nat.deadline = arrival.now;
            self.schedule_host(host_index);
        } else {
            self.restart_nat_timer(arrival.now, host_index);
            self.schedule_download_check(arrival.now, host_index);
        }
        if has_changed && host_index == LOCAL_HOST {
            self.list_watch = None;
        }
        // After a failover the list has changed too, and a watch would bring its fetch into the storm.
        if arrival.key == old_gateway {
            self.watch_list(arrival.now, host_index, has_flows);
        }
        Ok(())
    }

    /// Whether the gateway of the host's idle flows lacks a recent watch. Emulated devices share an address,
    /// and a gateway keeps one watch for each, so they send none.
    fn is_watch_due(&self, now: Instant, host_index: u32, has_flows: bool) -> bool {
        let nat = &self.hosts[host_index as usize].nat;
        host_index == LOCAL_HOST
            && self.link.anycast.is_none()
            // After a restart, the first keepalive's reply can precede the report of the host's address.
            && matches!(nat.presence, NatPresence::Present | NatPresence::Unknown)
            && nat.deadline != Instant::MAX
            && has_flows
            && (self.list_watch).is_none_or(|watch| {
                watch.gateway != nat.gateway || now - watch.send_time >= WATCH_RENEWAL_INTERVAL
            })
    }

    /// Asks the gateway of the host's idle flows to report a new gateway or its own drain, if that is due.
    /// The NAT may admit no other gateway, and this one may be gone before the next keepalive.
    fn watch_list(&mut self, now: Instant, host_index: u32, has_flows: bool) {
        let host = &self.hosts[host_index as usize];
        let (gateway, token) = (host.nat.gateway, self.incarnation.0);
        if self.is_watch_due(now, host_index, has_flows)
            && host.gateways.is_usable(gateway)
            && let Some(list_version) = host.list_fetch.get_known_version()
            // With a fixed lane, a renewal replaces the former watch.
            && let Some(target) = host.gateways.get_target(gateway, token)
        {
            self.list_watch = Some(ListWatch {
                gateway,
                send_time: now,
            });
            self.link.push_frame(
                target,
                &Frame::ListWatch {
                    token,
                    list_version,
                },
            );
        }
    }

    /// Sends a watch, unless one went to the same gateway within about a keepalive interval.
    pub fn renew_watch(&mut self, now: Instant, host_index: u32, has_flows: bool) {
        let min_age = self.get_min_idle_time(host_index);
        (self.list_watch).take_if(|watch| now - watch.send_time >= min_age);
        self.watch_list(now, host_index, has_flows);
    }

    pub fn handle_list_watch(
        &mut self,
        arrival: &Arrival,
        token: u32,
        rng: &mut impl Rng,
    ) -> Result<(), DropReason> {
        (self.list_watch)
            .take_if(|watch| watch.gateway == arrival.key && token == self.incarnation.0)
            .ok_or(DropReason::Unexpected)?;
        self.record_gateway_heard(arrival, LOCAL_HOST, Evidence::None, rng);
        let (now, host) = (arrival.now, &mut self.hosts[LOCAL_HOST as usize]);
        let is_leaving = arrival.header.flags.contains(DatagramFlags::NOT_READY);
        if is_leaving && host.nat.gateway == arrival.key && host.nat.deadline != Instant::MAX {
            // The holders learn the new gateway from the flows' probes.
            host.nat.gateway = host.gateways.select_best(rng.random());
            host.nat.lapse_counter = None;
            (host.nat.probe_cursor, host.nat.deadline) = (Some(host.flow_indexes.start), now);
        }
        // The answer is not authenticated, so the list comes from an ordinary refresh, which renews the watch.
        let gateway = if is_leaving {
            host.nat.gateway
        } else {
            arrival.key
        };
        self.refresh_from_gateway(now, gateway);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
