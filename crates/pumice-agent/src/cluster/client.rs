//! Registration, the configuration copy, discovery, gateway health and the NAT keepalive.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, DatagramFlags, Frame, Heartbeat, HeartbeatAck, Horizon, Instant, ServiceId, Signer,
    Verdict, iter_config_pages,
};
use rand::Rng;
use slab::Slab;

use super::config_copy::ConfigCopy;
use super::discovery::{
    Gateway, GatewayKey, GatewayList, GatewaySetReplacement, ListPage, Prober, ProberConfig,
    RefreshTimer, Refresher, RequestKind, TOKEN_PERIOD, TokenCodec,
};
use super::host::{Host, LOCAL_HOST};
use super::keepalive::Keepalive;
use super::link::Link;
use super::nat_keepalive::NatPresence;
use super::nat_monitor::NatMonitor;
use super::registration::Registration;
use super::service_report::ServiceReport;
use super::{Arrival, DropReason};
use crate::failover::Evidence;
use crate::timer_queue::TimerQueue;
use crate::{AgentConfig, AgentState, Identity};

/// A host without flows changes clusters after its own has been silent for twice this time.
const CLUSTER_CHANGE_INTERVAL: Duration = Duration::from_secs(1);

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
    pub nat_monitor: NatMonitor,
    is_plain_peer: bool,
    user_timeout: Duration,
    list_refresh_interval: Option<Duration>,
    probers: ProberConfig,
    last_fetched_list: Arc<GatewayList>,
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
            nat_monitor: NatMonitor::new(config, identity.incarnation),
            is_plain_peer: config.is_plain_peer,
            user_timeout: config.user_timeout,
            list_refresh_interval: config.list_refresh_interval,
            last_fetched_list: seeds.clone(),
            probers: ProberConfig {
                seeds,
                codec: TokenCodec(token_key),
            },
            gateway_set_replacement: GatewaySetReplacement::default(),
        };
        client.open_refresher(now, LOCAL_HOST).start_discovery();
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
        self.hosts[host_index as usize].schedule(&mut self.host_timers, host_index);
    }

    /// The refresh of the list of the host at `host_index`.
    pub fn open_refresher(&mut self, now: Instant, host_index: u32) -> Refresher<'_> {
        Refresher {
            now,
            host: &mut self.hosts[host_index as usize],
            prober: self.probers.build_prober(now, &mut self.link, host_index),
            timers: &mut self.host_timers,
            registration: self.registration.as_ref(),
            configured_interval: self.list_refresh_interval,
            is_stopped: self.final_state.is_some() || self.is_plain_peer,
        }
    }

    /// The NAT keepalive of the host at `host_index`.
    pub fn open_keepalive(&mut self, now: Instant, host_index: u32) -> Keepalive<'_> {
        Keepalive {
            now,
            host: &mut self.hosts[host_index as usize],
            prober: self.probers.build_prober(now, &mut self.link, host_index),
            timers: &mut self.host_timers,
            monitor: &mut self.nat_monitor,
        }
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
                self.user_timeout,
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
        self.open_refresher(now, LOCAL_HOST).expedite(rng);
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

    pub fn send_to_controller(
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
        self.open_refresher(now, LOCAL_HOST).set_deadline(now);
    }

    fn finish_refresh(
        &mut self,
        now: Instant,
        host_index: u32,
        has_flows: bool,
        rng: &mut impl Rng,
    ) {
        if self.registration.is_none() {
            self.open_refresher(now, host_index).finish_attempt(rng);
            self.open_keepalive(now, host_index).watch_list(has_flows);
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
            true => self.user_timeout / 2,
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
        let mut refresher = self.open_refresher(arrival.now, host_index);
        refresher.relist_former_gateway(arrival, evidence);
        refresher.list_gateway_alias(arrival, list_version, evidence);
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
        let now = arrival.now;
        let refresh_interval = self.open_refresher(now, host_index).get_interval();
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.probers.build_prober(now, &mut self.link, host_index);
        if self.registration.is_none() && !host.is_list_source(&prober, arrival.key) {
            return Ok(());
        }
        // Anyone who has captured a segment can make an outside host ask for its list.
        let is_sender_known = self.registration.is_some()
            || prober.is_seed(arrival.key)
            || host.gateways.get_list().find(arrival.key).is_some();
        let address = arrival.sender.address;
        let Some(gateways) =
            (host.list_fetch).handle_page(&mut prober, address, is_sender_known, page)?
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
            self.open_refresher(now, host_index).expedite(rng);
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
        (self.open_refresher(now, host_index)).search_after_stale_list(
            arrival.sender.address,
            may_ask_sender,
            rng,
        );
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
                true => self.open_refresher(arrival.now, host_index).expedite(rng),
                false => self.schedule_host(host_index),
            }
        }
    }

    // The NAT keepalive.

    /// Whether this host has detected a NAT, or has moved and may have one.
    pub fn is_behind_nat(&self) -> bool {
        let presence = self.hosts[LOCAL_HOST as usize].nat.presence;
        matches!(presence, NatPresence::Present | NatPresence::Moved)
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
        let mut keepalive = self.open_keepalive(arrival.now, host_index);
        keepalive.record_handshake(
            (arrival.key, address_hash),
            host_index != LOCAL_HOST || active_flow_count == 1,
        );
        // The watch follows a refresh, so that a short connection costs none.
        if keepalive.is_watch_due(active_flow_count > 0) {
            self.open_refresher(arrival.now, host_index).expedite(rng);
        }
    }

    pub fn handle_nat_keepalive(
        &mut self,
        arrival: &Arrival,
        address_hash: u32,
        lapse_counter: u16,
        holder_ids: &[u8],
        has_flows: bool,
        rng: &mut impl Rng,
    ) -> Result<(), DropReason> {
        let (now, host_index) = (arrival.now, self.nat_monitor.token ^ arrival.header.token.0);
        self.hosts
            .get(host_index as usize)
            .ok_or(DropReason::Unexpected)?;
        let change = (self
            .open_keepalive(now, host_index)
            .accept_reply(address_hash))
        .ok_or(DropReason::Unexpected)?;
        self.record_gateway_heard(arrival, host_index, Evidence::None, rng);
        let reply = (arrival.key, lapse_counter, holder_ids);
        self.open_keepalive(now, host_index)
            .handle_reply(change, reply, has_flows);
        Ok(())
    }

    pub fn handle_list_watch(
        &mut self,
        arrival: &Arrival,
        token: u32,
        rng: &mut impl Rng,
    ) -> Result<(), DropReason> {
        let monitor = &mut self.nat_monitor;
        (monitor.list_watch)
            .take_if(|watch| watch.gateway == arrival.key && token == monitor.token)
            .ok_or(DropReason::Unexpected)?;
        self.record_gateway_heard(arrival, LOCAL_HOST, Evidence::None, rng);
        let gateway = match arrival.header.flags.contains(DatagramFlags::NOT_READY) {
            true => (self.open_keepalive(arrival.now, LOCAL_HOST)).leave_gateway(arrival.key, rng),
            false => arrival.key,
        };
        // The answer is not authenticated, so the list comes from an ordinary refresh, which renews the watch.
        (self.open_refresher(arrival.now, LOCAL_HOST)).start_at_gateway(gateway);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
