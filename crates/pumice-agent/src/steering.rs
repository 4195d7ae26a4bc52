//! One host's knowledge of the gateways, and the choice of a gateway for a flow.

mod gateway_list;
mod list_fetch;
mod probing;
mod search;
mod token;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use gateway_list::{Gateway, GatewayKey, GatewayList};
use list_fetch::ListFetch;
pub(crate) use list_fetch::ListPage;
pub(crate) use probing::Prober;
use pumice_wire::{DatagramFlags, DatagramHeader, Instant};
use search::Search;
pub(crate) use search::SearchScope;
use token::is_sent_since;
pub(crate) use token::{RequestKind, SHARED_VIEW, TokenCodec};

use crate::link::Target;

/// What this host has observed of one gateway.
#[derive(Clone, Copy, Debug)]
struct Health {
    key: GatewayKey,
    /// The latest time at which it was evidently alive.
    last_heard: Option<Instant>,
    /// The next probe, or the verdict when `remaining_probe_count` is 0.
    probe_deadline: Instant,
    /// When the pending probes were scheduled, or the suspicion arose without any.
    doubted_since: Instant,
    /// When the oldest of the `unanswered_count` segments was sent.
    first_unanswered: Instant,
    unanswered_count: u8,
    remaining_probe_count: u8,
    lane_count: u8,
    is_suspected: bool,
    /// From the gateway's latest datagram, which is fresher than the list.
    is_ready: Option<bool>,
}

/// The part of a view that a device allocates only once something has gone wrong.
#[derive(Debug, Default)]
struct Observations {
    /// Sorted by key. Only listed gateways have an entry.
    health: Vec<Health>,
    /// No `probe_deadline` is earlier.
    deadline: Option<Instant>,
    probe_round_trip: Duration,
    next_sweep: Instant,
    sweep_offset: usize,
    next_last_resort_probe: Instant,
    next_recheck: Instant,
    recheck_interval: Duration,
    search: Search,
    fetch: ListFetch,
}

impl Observations {
    fn get_health(&self, key: GatewayKey) -> Option<&Health> {
        let index = self.health.binary_search_by_key(&key, |health| health.key);
        index.ok().map(|index| &self.health[index])
    }

    fn get_or_insert_health(&mut self, key: GatewayKey) -> &mut Health {
        let index = self.health.binary_search_by_key(&key, |health| health.key);
        let index = index.unwrap_or_else(|index| {
            let health = Health {
                key,
                last_heard: None,
                probe_deadline: Instant::MAX,
                doubted_since: Instant::ZERO,
                first_unanswered: Instant::ZERO,
                unanswered_count: 0,
                remaining_probe_count: 0,
                lane_count: 0,
                is_suspected: false,
                is_ready: None,
            };
            self.health.insert(index, health);
            index
        });
        &mut self.health[index]
    }
}

/// What a frame says of its gateway's life. The network may deliver a copy after the gateway's death.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// A segment with a new acknowledgment or new content.
    Fresh,
    /// The answer to a request that was sent this long ago.
    Answer(Duration),
    /// Anything else, which may be such a copy.
    Repeatable,
}

/// Which gateways a choice may fall on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Candidates {
    /// The best non-empty class: ready and responsive, then responsive, then any.
    Preferred,
    /// Every listed gateway. A one-way partition can leave a suspected one as the only path.
    All,
}

#[derive(Debug)]
pub(crate) struct View {
    list: Arc<GatewayList>,
    observations: Option<Box<Observations>>,
    /// Changes whenever the preferred gateways do, so that flows choose again. Never 0.
    pub epoch: u32,
    /// The tag of a device's first suspect. In a storm, this saves every device an allocation.
    first_suspect: Option<NonZeroU32>,
}

impl View {
    /// The view of a host with many flows, which tracks every gateway from the start.
    pub fn new_shared(list: Arc<GatewayList>) -> Self {
        Self {
            observations: Some(Box::default()),
            ..Self::new_device(list)
        }
    }

    pub fn new_device(list: Arc<GatewayList>) -> Self {
        Self {
            list,
            observations: None,
            epoch: 1,
            first_suspect: None,
        }
    }

    pub fn get_list(&self) -> &GatewayList {
        &self.list
    }

    fn advance_epoch(&mut self) {
        self.epoch = self.epoch.wrapping_add(1).max(1);
    }

    fn get_health(&self, key: GatewayKey) -> Option<&Health> {
        self.observations.as_ref()?.get_health(key)
    }

    /// 0 if the gateway is ready and responsive, 1 if it is only responsive, else 2. One that a seed
    /// omits does not count as ready.
    fn get_class(&self, gateway: &Gateway) -> u8 {
        if self.is_suspected(gateway.key) {
            return 2;
        }
        let health = self.get_health(gateway.key);
        let is_ready = health.and_then(|health| health.is_ready);
        u8::from(!is_ready.unwrap_or(gateway.is_ready) || gateway.omitted_since.is_some())
    }

    pub fn is_usable(&self, key: GatewayKey) -> bool {
        self.list
            .find(key)
            .is_some_and(|gateway| self.get_class(gateway) == 0)
    }

    pub fn has_usable_gateway(&self) -> bool {
        self.list.iter().any(|gateway| self.get_class(gateway) == 0)
    }

    pub fn is_suspected(&self, key: GatewayKey) -> bool {
        self.first_suspect == Some(key.get_tag())
            || self
                .get_health(key)
                .is_some_and(|health| health.is_suspected)
    }

    pub fn was_heard_within(&self, now: Instant, key: GatewayKey, duration: Duration) -> bool {
        self.get_health(key)
            .and_then(|health| health.last_heard)
            .is_some_and(|last_heard| now - last_heard < duration)
    }

    /// The gateway with the highest rendezvous score for `flow_key` among the preferred ones.
    pub fn select_best(&self, flow_key: u32) -> GatewayKey {
        self.list
            .iter()
            .min_by_key(|gateway| (self.get_class(gateway), !gateway.key.get_score(flow_key)))
            .map_or(GatewayKey::NONE, |gateway| gateway.key)
    }

    /// The gateway at `rank` in rendezvous order, wrapping, or the next one if that is `current`.
    pub fn select_other(
        &self,
        flow_key: u32,
        current: GatewayKey,
        rank: usize,
        candidates: Candidates,
    ) -> GatewayKey {
        let others = self.list.iter().filter(|gateway| gateway.key != current);
        let max_class = match candidates {
            Candidates::Preferred => others.map(|gateway| self.get_class(gateway)).min(),
            Candidates::All => Some(u8::MAX),
        };
        // Leaving the only gateway that answers would waste a resend.
        if candidates == Candidates::Preferred
            && max_class == Some(2)
            && self.list.find(current).is_some()
            && !self.is_suspected(current)
        {
            return current;
        }
        if rank == 0 {
            let others = self.list.iter().filter(|gateway| {
                gateway.key != current && Some(self.get_class(gateway)) <= max_class
            });
            let keys = others.map(|gateway| gateway.key);
            return keys
                .max_by_key(|key| key.get_score(flow_key))
                .unwrap_or(current);
        }
        let mut keys: Vec<_> = self
            .list
            .iter()
            .filter(|gateway| Some(self.get_class(gateway)) <= max_class)
            .map(|gateway| gateway.key)
            .collect();
        keys.sort_unstable_by_key(|key| !key.get_score(flow_key));
        let rotation = keys.iter().cycle().skip(rank).take(2);
        rotation
            .copied()
            .find(|key| *key != current)
            .unwrap_or(current)
    }

    #[inline]
    pub fn get_target(&self, key: GatewayKey, flow_key: u32) -> Option<Target> {
        let gateway = self.list.find(key)?;
        let lane_count = match self.get_health(key) {
            Some(health) if health.lane_count > 0 => health.lane_count,
            _ => gateway.lane_count,
        };
        Some(Target {
            address: gateway.address,
            lane: get_lane(flow_key, lane_count),
        })
    }

    /// Records a valid datagram from the gateway `key`. A gateway that is suspected, or awaits its
    /// verdict, is cleared only by `evidence` that is newer than the doubt.
    #[inline]
    pub fn handle_heard(
        &mut self,
        now: Instant,
        key: GatewayKey,
        header: DatagramHeader,
        evidence: Evidence,
    ) {
        let is_ready = !header.flags.contains(DatagramFlags::NOT_READY);
        if header.flags.contains(DatagramFlags::CONGESTED) && self.list.find(key).is_some() {
            self.handle_congestion(now, key);
        }
        if self.first_suspect == Some(key.get_tag()) {
            if evidence == Evidence::Repeatable {
                return;
            }
            self.first_suspect = None;
            self.advance_epoch();
        }
        if is_ready && self.observations.is_none() {
            return;
        }
        let Some(gateway) = self.list.find(key).copied() else {
            return;
        };
        let old_class = self.get_class(&gateway);
        let health = self
            .observations
            .get_or_insert_default()
            .get_or_insert_health(key);
        let is_doubted = health.is_suspected
            || health.probe_deadline != Instant::MAX && health.remaining_probe_count == 0;
        match evidence {
            Evidence::Repeatable if is_doubted => return,
            Evidence::Answer(age)
                if is_doubted && !is_sent_since(now, age, health.doubted_since) =>
            {
                return;
            }
            _ => {}
        }
        health.last_heard = health.last_heard.max(match evidence {
            Evidence::Fresh => Some(now),
            Evidence::Answer(age) => Some(Instant::from_micros(
                now.as_micros() - age.as_micros() as u64 / 2,
            )),
            Evidence::Repeatable => None,
        });
        health.probe_deadline = Instant::MAX;
        health.unanswered_count = 0;
        health.lane_count = header.lane_count;
        health.is_suspected = false;
        health.is_ready = Some(is_ready);
        if old_class != self.get_class(&gateway) {
            self.advance_epoch();
            if !is_ready && gateway.is_ready {
                self.forget_list_version();
            }
        }
    }

    /// Replaces the list. The new one's readiness supersedes what datagrams have said.
    pub fn set_list(&mut self, list: GatewayList) {
        if let Some(observations) = &mut self.observations {
            observations.health.retain_mut(|health| {
                health.is_ready = None;
                list.find(health.key).is_some()
            });
        }
        self.list = Arc::new(list);
        self.advance_epoch();
    }
}

/// The lane of a flow. Reducing it lets the flows of one worker share datagrams.
#[inline]
pub(crate) fn get_lane(flow_key: u32, lane_count: u8) -> u8 {
    let lane = flow_key as u8;
    lane.checked_rem(lane_count).unwrap_or(lane)
}
