//! Refreshing a host's gateway list, and the answers to its requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{DatagramFlags, Instant};
use rand::Rng;

use super::input::DropReason;
use super::{Agent, Arrival, build_seed_list};
use crate::discovery::{Gateway, GatewayKey, ListPage, RefreshTimer, RequestKind, TOKEN_PERIOD};
use crate::failover::Evidence;
use crate::host::LOCAL_HOST;
use crate::nat_keepalive::NatPresence;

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

impl Agent {
    /// Replaces the seed addresses, for example after resolving their names again.
    pub fn set_seeds(&mut self, now: Instant, seeds: &[SocketAddr]) {
        let list = build_seed_list(seeds);
        if list != self.io.seeds {
            self.config.seeds = seeds.to_vec();
            self.io.seeds = list;
            let list = self.hosts[LOCAL_HOST as usize].gateways.get_list();
            if self.final_state.is_none()
                && (self.config.anycast.is_none() || self.registration.is_some())
            {
                self.io
                    .get_prober(now, LOCAL_HOST)
                    .probe_unlisted_seeds(list);
            }
            self.refresh_gateways(now);
        }
    }

    /// The data addresses of the gateways that this endpoint may contact, with repeats. Unlike
    /// [`Self::iter_gateways`], it has those that have not answered an inside endpoint yet.
    pub fn iter_known_gateways(&self) -> impl Iterator<Item = SocketAddr> {
        (self.last_fetched_list.iter().map(|gateway| gateway.address))
            .chain(self.config.seeds.iter().copied())
            .chain(self.iter_gateways())
    }

    /// Whether a DNS lookup of the seeds may be useful. An outside endpoint whose gateways answer
    /// learns of every change from their list.
    pub fn may_need_new_seeds(&self) -> bool {
        let host = &self.hosts[LOCAL_HOST as usize];
        self.registration.is_some()
            || host.search.unanswered_since != Instant::MAX
            || host.gateways.has_suspected_gateway()
            || (self.io.seeds.iter()).any(|seed| !host.gateways.is_usable(seed.key))
    }

    /// Asks a seed for the gateway list at once.
    pub fn refresh_gateways(&mut self, now: Instant) {
        self.set_refresh_deadline(LOCAL_HOST, now);
    }

    /// Starts a refresh of the local host's list at the listed gateway `key`. Retries ask any gateway.
    pub(super) fn refresh_from_gateway(&mut self, now: Instant, key: GatewayKey) {
        let max_interval = self.get_refresh_interval(LOCAL_HOST);
        let host = &mut self.hosts[LOCAL_HOST as usize];
        if let Some(address) = host.gateways.get_address(key) {
            let min_interval = FIRST_REFRESH_DELAY.max(host.get_horizon() / 4);
            (host.refresh_timer).start_attempt(now, min_interval, max_interval);
            self.io.get_prober(now, LOCAL_HOST).send_probe(address);
        }
        self.schedule_host(LOCAL_HOST);
    }

    pub(super) fn start_discovery(&mut self, now: Instant, host_index: u32) {
        self.set_refresh_deadline(
            host_index,
            now + FIRST_REFRESH_DELAY * u32::from(!self.is_list_urgent()),
        );
    }

    /// Schedules the first list fetch of a host whose first handshake took `duration`.
    pub(super) fn schedule_first_refresh(
        &mut self,
        now: Instant,
        host_index: u32,
        duration: Duration,
    ) {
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
        self.registration.is_some() || self.config.anycast.is_none() && self.io.seeds.len() < 2
    }

    fn set_refresh_deadline(&mut self, host_index: u32, deadline: Instant) {
        if self.final_state.is_none() && !self.config.is_plain_peer {
            self.hosts[host_index as usize].refresh_timer = RefreshTimer::new(deadline);
            self.schedule_host(host_index);
        }
    }

    /// Brings a host's refresh forward, to a time when a storm that begins now is over.
    pub(super) fn expedite_refresh(&mut self, now: Instant, host_index: u32) {
        let host = &mut self.hosts[host_index as usize];
        let delay = match self.registration.is_some() && !host.gateways.has_usable_gateway() {
            true => FIRST_JOIN_INTERVAL.max(host.get_horizon() / 4),
            false => ACTIVE_REFRESH_INTERVAL.max(16 * host.get_horizon()),
        };
        (host.refresh_timer).expedite(now + delay.mul_f32(self.rng.random_range(0.5..1.0)));
        self.schedule_host(host_index);
    }

    pub(super) fn get_refresh_interval(&self, host_index: u32) -> Duration {
        let default_interval = match self.hosts[host_index as usize].nat.presence {
            NatPresence::Present => NAT_REFRESH_INTERVAL,
            _ => IDLE_REFRESH_INTERVAL,
        };
        (self.config.list_refresh_interval).unwrap_or(default_interval)
    }

    /// Asks one seed for the list's version, and on a retry searches for any gateway.
    pub(super) fn start_refresh(&mut self, now: Instant, host_index: u32) {
        let refresh_interval = self.get_refresh_interval(host_index);
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.io.get_prober(now, host_index);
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
        match self.config.anycast {
            // Behind routers a host needs no list. It probes only to learn that the cluster exists.
            Some(_) if host.horizon.is_some() => host.refresh_timer = RefreshTimer::STOPPED,
            Some(address) => prober.send_probe(address),
            // The SYNs of a new host already try one seed after another. With one seed, it first awaits
            // their answer, since a refused host needs no list.
            None if host.connect_limiter.is_first_handshake_pending()
                && (prober.seeds.len() > 1 || !host.refresh_timer.is_retrying()) =>
            {
                prober.probe_unlisted_seeds(host.gateways.get_list())
            }
            None => {
                let selector: u16 = self.rng.random();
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
    pub(super) fn probe_fallback(&mut self, now: Instant, host_index: u32) {
        let host = &mut self.hosts[host_index as usize];
        let Some(fallback) = &mut host.fallback else {
            return;
        };
        let mut prober = self.io.get_prober(now, host_index);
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

    fn finish_refresh(&mut self, now: Instant, host_index: u32) {
        if self.registration.is_none() {
            let interval =
                (self.get_refresh_interval(host_index)).mul_f32(self.rng.random_range(0.9..1.0));
            (self.hosts[host_index as usize].refresh_timer).finish_attempt(now + interval);
            self.watch_list(now, host_index);
        }
    }

    /// Verifies the `token` of an answer, and returns the index of the host that sent the request.
    fn accept_answer(
        &mut self,
        arrival: &Arrival,
        kind: RequestKind,
        token: u64,
        list_version: u64,
    ) -> Result<(u32, Evidence), DropReason> {
        // A gateway answers an inside endpoint's request to the anycast address from its own.
        let (host_index, age) = (std::iter::once(arrival.sender.address)
            .chain(self.config.anycast))
        .flat_map(|address| self.io.codec.decode(arrival.now, kind, address, token))
        .find(|&(host_index, age)| {
            // An older token counts only on a path so slow that no later request has been answered.
            self.hosts.get(host_index as usize).is_some_and(|host| {
                age < TOKEN_PERIOD || host.gateways.is_newest_answer(arrival.now - age)
            })
        })
        .ok_or(DropReason::Unauthenticated)?;
        // A change of cluster loses every flow that has a backup, so with such flows it waits for
        // `user_timeout`.
        let min_interval = match self.key_usages.get_report().is_empty() {
            true => CLUSTER_CHANGE_INTERVAL,
            false => self.config.user_timeout / 2,
        };
        let is_ready_seed = !arrival.header.flags.contains(DatagramFlags::NOT_READY)
            && self.io.seeds.find(arrival.key).is_some();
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
        self.record_gateway_heard_by_host(arrival, host_index, evidence);
        Ok((host_index, evidence))
    }

    /// Lists a former gateway of an outside host that has answered as ready. It counts as omitted, and so
    /// gets only the flows that the others cannot carry. A seed's answer leads to a new list instead.
    fn relist_former_gateway(&mut self, arrival: &Arrival, host_index: u32, evidence: Evidence) {
        let (host, address) = (&mut self.hosts[host_index as usize], arrival.sender.address);
        if (host.fallback.as_ref()).is_some_and(|fallback| fallback.is_former_gateway(address))
            && !arrival.header.flags.contains(DatagramFlags::NOT_READY)
            && self.io.seeds.find(arrival.key).is_none()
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

    pub(super) fn handle_probe_reply(
        &mut self,
        arrival: &Arrival,
        token: u64,
        list_version: u64,
    ) -> Result<(), DropReason> {
        let (host_index, evidence) =
            self.accept_answer(arrival, RequestKind::Probe, token, list_version)?;
        self.relist_former_gateway(arrival, host_index, evidence);
        self.list_gateway_alias(arrival, host_index, list_version, evidence);
        if let Evidence::AliveSince(send_time) = evidence {
            self.probe_downloads_on_idle_link(arrival.now, host_index, send_time);
        }
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.io.get_prober(arrival.now, host_index);
        let is_listed = host.gateways.get_list().find(arrival.key).is_some();
        if let Some(registration) = &mut self.registration {
            if !is_listed {
                registration.expedite_heartbeat(arrival.now, arrival.key);
            }
        } else if self.config.anycast == Some(arrival.sender.address) {
            // Behind routers a host needs no list.
            self.finish_refresh(arrival.now, host_index);
            return Ok(());
        } else {
            // A starting gateway's list is incomplete, so it is fetched only if it may add something.
            // In a storm, a fetch also waits for the refresh.
            let is_redundant = (arrival.header.flags.contains(DatagramFlags::NOT_READY)
                || host.search.is_early(arrival.now) && !host.refresh_timer.is_pending())
                && is_listed
                && host.gateways.has_usable_gateway();
            if is_redundant || !host.is_list_source(&prober, arrival.key) {
                return Ok(());
            }
        }
        if host.handle_list_version(&mut prober, arrival.sender.address, list_version) {
            self.finish_refresh(arrival.now, host_index);
        }
        Ok(())
    }

    pub(super) fn handle_list_page(
        &mut self,
        arrival: &Arrival,
        token: u64,
        page: ListPage<'_>,
    ) -> Result<(), DropReason> {
        let (host_index, evidence) =
            self.accept_answer(arrival, RequestKind::List, token, page.version)?;
        let (now, refresh_interval) = (arrival.now, self.get_refresh_interval(host_index));
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.io.get_prober(now, host_index);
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
            self.finish_refresh(now, host_index);
        }
        // A restarted gateway without `peers` is ready before the others have found it.
        if is_newly_alone {
            self.expedite_refresh(now, host_index);
        }
        self.schedule_host(host_index);
        Ok(())
    }

    /// Looks for a newer list, because a gateway that the host would not choose has delivered a segment.
    #[cold]
    pub(super) fn handle_stale_list(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        may_ask_sender: bool,
    ) {
        let now = arrival.now;
        if let Some(registration) = &mut self.registration {
            registration.expedite_heartbeat(now, arrival.key);
            registration.infer_acceptance(now, arrival.key);
            return self.update_inside_list(now);
        }
        let host = &mut self.hosts[host_index as usize];
        let mut prober = self.io.get_prober(now, host_index);
        let is_due = host.try_probe_unlisted_seeds(&mut prober);
        let sender = arrival.sender.address;
        if may_ask_sender {
            host.fallback.get_or_insert_default().unlisted_sender = Some(sender);
        }
        if !(may_ask_sender && host.try_probe_unlisted_sender(&mut prober, sender)) && is_due {
            // A gateway has just delivered a segment, so overload does not explain the missing answers, and
            // the search starts at once.
            host.search.start(now, self.rng.random(), now);
        }
        self.schedule_host(host_index);
    }
}
