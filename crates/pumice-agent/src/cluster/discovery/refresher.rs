//! When a host asks for the gateway list, and whom.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{DatagramFlags, Instant};
use rand::Rng;

use super::{Gateway, GatewayKey, Prober, RefreshTimer};
use crate::cluster::Arrival;
use crate::cluster::host::Host;
use crate::cluster::nat_keepalive::NatPresence;
use crate::cluster::registration::Registration;
use crate::failover::Evidence;
use crate::timer_queue::TimerQueue;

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
pub(crate) const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(180);
/// Longer than [`IDLE_REFRESH_INTERVAL`], because NAT keepalives already detect a drained or failed
/// gateway, and use most of an idle device's budget of 10 MB a month.
const NAT_REFRESH_INTERVAL: Duration = Duration::from_secs(3600);
/// The search for an unanswered refresh probes every gateway only after this many horizons, or once a flow waits.
/// An overload is the likely cause, and a sweep at each retry would prolong it.
const REFRESH_SWEEP_HORIZON_COUNT: u32 = 8;
/// How long no listed gateway must have answered a search before a seed counts as the alias of one.
const MIN_ALIAS_SILENCE: Duration = Duration::from_secs(1);

/// Borrows one host for the refresh of its list.
pub(crate) struct Refresher<'a> {
    pub now: Instant,
    pub host: &'a mut Host,
    pub prober: Prober<'a>,
    pub timers: &'a mut TimerQueue,
    /// Present at an inside endpoint.
    pub registration: Option<&'a Registration>,
    pub configured_interval: Option<Duration>,
    /// Whether the host needs no list any more.
    pub is_stopped: bool,
}

impl Refresher<'_> {
    pub fn start_discovery(&mut self) {
        self.set_deadline(self.now + FIRST_REFRESH_DELAY * u32::from(!self.is_list_urgent()));
    }

    /// Schedules the first list fetch of a host whose first handshake took `duration`.
    pub fn schedule_first(&mut self, duration: Duration) {
        // In proportion to `duration`, so that under overload a short connection still ends before it.
        let delay = (16 * duration).min(self.get_interval());
        let is_urgent = self.registration.is_none() && self.is_list_urgent();
        let timer = &mut self.host.refresh_timer;
        match is_urgent && timer.is_pending() {
            true => self.set_deadline(self.now),
            false => timer.postpone(self.now + delay),
        }
    }

    /// Whether a host cannot fail over until it has a list.
    fn is_list_urgent(&self) -> bool {
        self.registration.is_some()
            || self.prober.link.anycast.is_none() && self.prober.seeds.len() < 2
    }

    pub fn set_deadline(&mut self, deadline: Instant) {
        if !self.is_stopped {
            self.host.refresh_timer = RefreshTimer::new(deadline);
            self.schedule_host();
        }
    }

    /// Brings a host's refresh forward, to a time when a storm that begins now is over.
    pub fn expedite(&mut self, rng: &mut impl Rng) {
        let host = &mut *self.host;
        let delay = match self.registration.is_some() && !host.gateways.has_usable_gateway() {
            true => FIRST_JOIN_INTERVAL.max(host.get_horizon() / 4),
            false => ACTIVE_REFRESH_INTERVAL.max(16 * host.get_horizon()),
        };
        (host.refresh_timer).expedite(self.now + delay.mul_f32(rng.random_range(0.5..1.0)));
        self.schedule_host();
    }

    pub fn get_interval(&self) -> Duration {
        let default_interval = match self.host.nat.presence {
            NatPresence::Present => NAT_REFRESH_INTERVAL,
            _ => IDLE_REFRESH_INTERVAL,
        };
        self.configured_interval.unwrap_or(default_interval)
    }

    /// Starts a refresh of the list at the listed gateway `key`. Retries ask any gateway.
    pub fn start_at_gateway(&mut self, key: GatewayKey) {
        let max_interval = self.get_interval();
        let host = &mut *self.host;
        if let Some(address) = host.gateways.get_address(key) {
            let min_interval = FIRST_REFRESH_DELAY.max(host.get_horizon() / 4);
            (host.refresh_timer).start_attempt(self.now, min_interval, max_interval);
            self.prober.send_probe(address);
        }
        self.schedule_host();
    }

    /// Asks one seed for the list's version, and on a retry searches for any gateway.
    pub fn start_attempt(&mut self, rng: &mut impl Rng) {
        let refresh_interval = self.get_interval();
        let host = &mut *self.host;
        let prober = &mut self.prober;
        let horizon = host.get_horizon();
        if self.is_stopped {
            host.refresh_timer = RefreshTimer::STOPPED;
            return;
        }
        if self.registration.is_some() {
            let max_interval = match host.gateways.has_usable_gateway() {
                true => ACTIVE_REFRESH_INTERVAL,
                false => MAX_JOIN_INTERVAL,
            };
            (host.refresh_timer).start_attempt(self.now, FIRST_JOIN_INTERVAL, max_interval);
            prober.probe_unlisted_seeds(host.gateways.get_list());
            if !host.gateways.has_usable_gateway() {
                self.probe_fallback();
            }
            return;
        }
        (host.refresh_timer).start_attempt(
            self.now,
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
                    let sweep_time = self.now + REFRESH_SWEEP_HORIZON_COUNT * horizon;
                    host.search.start(self.now, selector, sweep_time);
                    return self.probe_fallback();
                }
                for gateway in seed.into_iter().chain(substitute) {
                    prober.send_probe(gateway.address);
                }
            }
        }
    }

    /// Probes the addresses outside the list of a host that has a stalled flow or no answer, if that is due.
    pub fn probe_fallback(&mut self) {
        let host = &mut *self.host;
        let Some(fallback) = &mut host.fallback else {
            return;
        };
        let prober = &mut self.prober;
        let Some(former_addresses) = fallback.poll_round(self.now) else {
            return;
        };
        for &address in former_addresses {
            // Seeds get their own probes, and the gateways that an inside endpoint knows get heartbeats.
            let key = GatewayKey::from_address(address);
            let lease = self
                .registration
                .and_then(|own| own.find_gateway_address(key));
            if !prober.is_seed(key) && lease.is_none() {
                prober.send_probe(address);
            }
        }
        if let Some(address) = fallback.unlisted_sender {
            host.try_probe_unlisted_sender(prober, address);
        }
    }

    /// Lists a former gateway of an outside host that has answered as ready. It counts as omitted, and so
    /// gets only the flows that the others cannot carry. A seed's answer leads to a new list instead.
    pub fn relist_former_gateway(&mut self, arrival: &Arrival, evidence: Evidence) {
        let (host, address) = (&mut *self.host, arrival.sender.address);
        if (host.fallback.as_ref()).is_some_and(|fallback| fallback.is_former_gateway(address))
            && !arrival.header.flags.contains(DatagramFlags::NOT_READY)
            && self.prober.seeds.find(arrival.key).is_none()
            && self.registration.is_none()
        {
            let gateway = Gateway {
                omitted_since: Some(self.now),
                ..Gateway::from_seed(address)
            };
            let list = host.gateways.get_list().iter().copied().chain([gateway]);
            host.set_list(self.now, Arc::new(list.collect()));
            (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
            self.schedule_host();
        }
    }

    /// Lists the seed that has answered a probe, if no listed gateway answers although that seed's
    /// `list_version` shows it to be one of them, as through NAT64.
    pub fn list_gateway_alias(&mut self, arrival: &Arrival, list_version: u64, evidence: Evidence) {
        let host = &mut *self.host;
        if self.registration.is_some()
            || arrival.header.flags.contains(DatagramFlags::NOT_READY)
            || self.prober.seeds.find(arrival.key).is_none()
            || host.gateways.get_list().find(arrival.key).is_some()
            || !host.list_fetch.is_known_version(list_version)
            || self.now - host.search.unanswered_since < MIN_ALIAS_SILENCE
        {
            return;
        }
        host.gateways.suspect_all_gateways(self.now);
        let alias = Gateway::from_seed(arrival.sender.address);
        let list = host.gateways.get_list().iter().copied().chain([alias]);
        host.set_list(self.now, Arc::new(list.collect()));
        (host.gateways).handle_heard(arrival.key, arrival.header, evidence);
        self.schedule_host();
    }

    /// Ends an outside host's refresh, and schedules the next.
    pub fn finish_attempt(&mut self, rng: &mut impl Rng) {
        let interval = self.get_interval().mul_f32(rng.random_range(0.9..1.0));
        self.host.refresh_timer.finish_attempt(self.now + interval);
    }

    /// Looks for a newer list, because `sender` has delivered a segment to an outside host that would not choose it.
    pub fn search_after_stale_list(
        &mut self,
        sender: SocketAddr,
        may_ask_sender: bool,
        rng: &mut impl Rng,
    ) {
        let (host, prober) = (&mut *self.host, &mut self.prober);
        let is_due = host.try_probe_unlisted_seeds(prober);
        if may_ask_sender {
            host.fallback.get_or_insert_default().unlisted_sender = Some(sender);
        }
        if !(may_ask_sender && host.try_probe_unlisted_sender(prober, sender)) && is_due {
            // A gateway has just delivered a segment, so overload does not explain the missing answers, and
            // the search starts at once.
            host.search.start(self.now, rng.random(), self.now);
        }
        self.schedule_host();
    }

    fn schedule_host(&mut self) {
        self.host.schedule(self.timers, self.prober.host_index);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::cluster::fixture::HostFixture;

    fn open_refresher(fixture: &mut HostFixture, is_stopped: bool) -> Refresher<'_> {
        let (host, prober, timers) = fixture.borrow_parts();
        Refresher {
            now: prober.now,
            host,
            prober,
            timers,
            registration: None,
            configured_interval: None,
            is_stopped,
        }
    }

    #[test]
    fn first_refresh_waits_only_if_the_host_can_fail_over_without_a_list() {
        for (seed_count, is_stopped, expected) in [
            (1, false, Instant::ZERO),
            (2, false, Instant::ZERO + FIRST_REFRESH_DELAY),
            (1, true, Instant::MAX),
        ] {
            let mut fixture = HostFixture::new(seed_count);
            open_refresher(&mut fixture, is_stopped).start_discovery();
            assert_eq!(fixture.host.refresh_timer.deadline, expected);
        }
    }

    #[test]
    fn host_behind_a_nat_refreshes_less_often() {
        for (presence, interval) in [
            (NatPresence::Absent, IDLE_REFRESH_INTERVAL),
            (NatPresence::Present, NAT_REFRESH_INTERVAL),
        ] {
            let mut fixture = HostFixture::new(1);
            fixture.host.nat.presence = presence;
            let (mut refresher, rng) = (
                open_refresher(&mut fixture, false),
                &mut ChaCha8Rng::seed_from_u64(1),
            );
            refresher.start_discovery();
            refresher.start_attempt(rng);
            refresher.finish_attempt(rng);
            let delay = fixture.host.refresh_timer.deadline - Instant::ZERO;
            assert!((interval * 9 / 10..=interval).contains(&delay), "{delay:?}");
        }
    }
}
