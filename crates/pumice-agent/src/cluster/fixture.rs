//! Inputs for the unit tests of the types that borrow one host.

use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::Instant;

use super::discovery::{Gateway, GatewayList, Prober, ProberConfig, TokenCodec};
use super::host::{Host, LOCAL_HOST};
use super::link::Link;
use crate::AgentConfig;
use crate::timer_queue::TimerQueue;

/// An outside host at time zero, which knows only its seeds.
pub(super) struct HostFixture {
    pub host: Host,
    link: Link,
    probers: ProberConfig,
    timers: TimerQueue,
}

impl HostFixture {
    pub fn new(seed_count: u8) -> Self {
        let addresses = (1..=seed_count).map(|index| SocketAddr::from(([192, 0, 2, index], 7000)));
        let seeds = Arc::new(GatewayList::from_iter(addresses.map(Gateway::from_seed)));
        Self {
            host: Host::new(seeds.clone()),
            link: Link::new(&AgentConfig::default(), None),
            probers: ProberConfig {
                seeds,
                codec: TokenCodec([1; 16]),
            },
            timers: TimerQueue::default(),
        }
    }

    pub fn borrow_parts(&mut self) -> (&mut Host, Prober<'_>, &mut TimerQueue) {
        let prober = (self.probers).build_prober(Instant::ZERO, &mut self.link, LOCAL_HOST);
        (&mut self.host, prober, &mut self.timers)
    }
}
