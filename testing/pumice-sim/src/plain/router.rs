//! The routers in front of the gateways, and the impairments of every link.

use std::cell::RefCell;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;

use pumice_wire::{Packet, TcpFlags, Tuple, hash_tuple};
use pumice_workload::unwrap_plain_packets;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ANYCAST, Datagram, FilterAction, TestCluster};

#[derive(Default)]
pub(super) struct Router {
    /// The gateways that get the peers' packets. Some may be dead.
    pub next_hops: Vec<SocketAddr>,
    pub hash_seed: u64,
    pub is_lossy: bool,
    /// The source and destination of each direction that drops everything.
    pub cut_links: Vec<(IpAddr, IpAddr)>,
    /// What the peers have sent, for replays.
    pub history: Vec<Datagram>,
}

impl Router {
    pub fn install(cluster: &mut TestCluster, seed: u64) -> Rc<RefCell<Self>> {
        let router = Rc::<RefCell<Self>>::default();
        let (routes, links, mut random) = (
            router.clone(),
            router.clone(),
            ChaCha8Rng::seed_from_u64(seed),
        );
        cluster.network.add_rule(move |datagram| {
            let mut router = routes.borrow_mut();
            if datagram.destination != ANYCAST {
                return FilterAction::Pass;
            }
            router.history.push(datagram.clone());
            router
                .select_next_hop(datagram)
                .map_or(FilterAction::Drop, FilterAction::Redirect)
        });
        cluster.network.add_rule(move |datagram| {
            let router = links.borrow();
            match random.random_range(0..100) {
                _ if router
                    .cut_links
                    .contains(&(datagram.source.ip(), datagram.destination.ip())) =>
                {
                    FilterAction::Drop
                }
                _ if !router.is_lossy => FilterAction::Pass,
                0..3 => FilterAction::Drop,
                3..5 => FilterAction::Duplicate,
                5..10 => FilterAction::Delay(random.random_range(0..300_000)),
                _ => FilterAction::Pass,
            }
        });
        router
    }

    pub fn select_next_hop(&self, datagram: &Datagram) -> Option<SocketAddr> {
        let tuple = parse_tuple(datagram)?;
        let index =
            (hash_tuple(self.hash_seed, &tuple) as usize).checked_rem(self.next_hops.len())?;
        Some(self.next_hops[index])
    }
}

/// The tuple of a plain peer's `datagram`.
pub(super) fn parse_tuple(datagram: &Datagram) -> Option<Tuple> {
    let packet = unwrap_plain_packets(&datagram.bytes).next()?;
    Some(Packet::parse(&packet).ok()?.tuple)
}

/// Whether a plain peer's `datagram` has only RSTs, which nothing answers.
pub(super) fn is_reset(datagram: &Datagram) -> bool {
    unwrap_plain_packets(&datagram.bytes).all(|bytes| {
        Packet::parse(&bytes).is_ok_and(|packet| packet.get_flags().contains(TcpFlags::RST))
    })
}
