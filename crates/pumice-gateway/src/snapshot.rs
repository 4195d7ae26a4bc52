//! What the controller publishes to the workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashMap;
use pumice_wire::{DatagramFlags, GatewayState, Instant, ServiceId};

use crate::balancer::Balancer;
use crate::directory::Directory;
use crate::gateway_list::GatewayList;
use crate::policy::Policy;

/// A service and the IP version of its flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct BalancerKey {
    pub service_id: ServiceId,
    pub is_ipv4: bool,
}

/// One consistent view of everything that workers read.
pub(crate) struct Snapshot {
    pub directory: Directory,
    /// Has no entry for a service without backends.
    pub balancers: Arc<HashMap<BalancerKey, Arc<Balancer>>>,
    pub policy: Arc<Policy>,
    pub gateway_list: Arc<GatewayList>,
    /// The flags of every datagram that a worker sends.
    pub datagram_flags: DatagramFlags,
    /// Under congestion, new connections are deferred until then, and afterwards refused.
    pub deferral_end: Instant,
    pub state: GatewayState,
    /// Until then, a missing backend may only be missing from this gateway's directory.
    pub first_lease_end: Instant,
}

impl Snapshot {
    pub fn is_congested(&self) -> bool {
        self.datagram_flags.contains(DatagramFlags::CONGESTED)
    }
}

/// The latest snapshot.
pub(crate) struct Publisher {
    snapshot: ArcSwap<Snapshot>,
    generation: AtomicU64,
}

impl Publisher {
    pub fn new(snapshot: Snapshot) -> Self {
        Self {
            snapshot: ArcSwap::from_pointee(snapshot),
            generation: AtomicU64::new(0),
        }
    }

    /// Every later [`Subscriber::load`] returns `snapshot` or a newer one.
    pub fn publish(&self, snapshot: Snapshot) {
        self.snapshot.store(Arc::new(snapshot));
        self.generation.fetch_add(1, Ordering::Release);
    }
}

/// A worker's reference to the latest snapshot. While nothing changes, it costs one atomic read.
pub(crate) struct Subscriber {
    publisher: Arc<Publisher>,
    generation: u64,
    snapshot: Arc<Snapshot>,
}

impl Subscriber {
    pub fn new(publisher: Arc<Publisher>) -> Self {
        Self {
            generation: publisher.generation.load(Ordering::Acquire),
            snapshot: publisher.snapshot.load_full(),
            publisher,
        }
    }

    #[inline]
    pub fn load(&mut self) -> &Snapshot {
        let generation = self.publisher.generation.load(Ordering::Acquire);
        if generation != self.generation {
            self.generation = generation;
            self.snapshot = self.publisher.snapshot.load_full();
        }
        &self.snapshot
    }

    /// Like [`Self::load`], but slower, and without exclusive access.
    pub fn load_shared(&self) -> Arc<Snapshot> {
        self.publisher.snapshot.load_full()
    }
}
