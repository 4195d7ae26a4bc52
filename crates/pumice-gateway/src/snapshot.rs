//! What the controller publishes to the workers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashMap;
use pumice_wire::{
    Backup, BackupContents, DatagramFlags, EndpointId, GatewayState, Instant, ServiceId,
    wire_struct,
};

use crate::Algorithm;
use crate::balancer::Balancer;
use crate::directory::{Directory, Endpoint};
use crate::gateway_list::GatewayList;
use crate::plain::PlainSnapshot;
use crate::policy::Policy;
use crate::record::{Record, Session, Side};
use crate::sealer::{BackupBuffer, ExpandedKey, OpenError};

wire_struct! {
    /// A service and the IP version of its flows.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub(crate) struct BalancerKey {
        pub service_id: ServiceId,
        pub is_ipv4: bool,
    }
}

/// One consistent view of everything that workers read.
pub(crate) struct Snapshot {
    pub directory: Directory,
    /// Has no entry for a service without backends.
    pub balancers: Arc<HashMap<BalancerKey, Arc<Balancer>>>,
    /// The services that have a healthy backend at a ready peer, and none here, and those whose placement
    /// must wait for the directory to fill.
    pub remote_services: BTreeSet<BalancerKey>,
    pub policy: Arc<Policy>,
    pub plain: Arc<PlainSnapshot>,
    pub datagram_holders: Arc<crate::datagram::DatagramHolders>,
    /// Whether a peer still has a key that this gateway lacks, and endpoints may have backups under it.
    pub has_peer_with_old_key: bool,
    pub gateway_list: Arc<GatewayList>,
    /// The flags of every datagram that a worker sends.
    pub datagram_flags: DatagramFlags,
    pub state: GatewayState,
    /// Until then, a missing backend may only be missing from this gateway's directory.
    pub first_lease_end: Instant,
    /// Whether another gateway may have an endpoint in lease that this one lacks.
    pub has_partial_directory: bool,
    /// The backends that may have just fallen silent here, and that a peer may still hear.
    pub late_backends: Arc<BTreeSet<(ServiceId, EndpointId)>>,
    /// Since then, `policy` has had the latest generation that the gateway knows of. It is [`Instant::MAX`]
    /// during the discovery, and while a later one is fetched.
    pub config_current_since: Instant,
    /// Whether the gateway has started and may lack the latest generation, so that it must open no flow.
    pub is_discovering: bool,
    /// Whether the directory is complete enough for the release of a retired entry.
    pub knows_all_holders: bool,
    pub relay_groups: crate::controller::RelayGroups,
    /// For the packets that name no endpoint.
    pub merged_relay_groups: crate::controller::RelayGroups,
    pub missing_backends: crate::controller::MissingBackends,
    pub redirect_targets: crate::controller::RedirectTargets,
    /// Starts at a random value, and advances after any lease has lapsed.
    pub lapse_counter: u16,
}

impl Snapshot {
    /// Opens a backup. Its key counts as retired only if no other gateway could open it either.
    #[inline]
    pub fn open_backup(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        (self.policy.sealer.open(contents)).map_err(|error| match error {
            OpenError::Retired if self.has_peer_with_old_key => OpenError::NotKnownYet,
            _ => error,
        })
    }

    /// The entry of `endpoint_id`, unless it is evicted, its credential revoked or its secret retired. A
    /// sender needs no lease, but an entry with one is valid: the reload that invalidates it ends that.
    #[inline]
    pub fn find_sender(&self, now: Instant, endpoint_id: EndpointId) -> Option<&Endpoint> {
        self.directory.get(endpoint_id).filter(|endpoint| {
            endpoint.is_leased(now)
                || !endpoint.is_evicted.load(Ordering::Relaxed)
                    && !self.policy.is_credential_revoked(&endpoint.credential)
                    && (self.policy.find_secret(endpoint.secret_fingerprint)).is_some()
        })
    }

    /// Whether every running endpoint has had the time to register, and no other gateway knows more.
    pub fn is_directory_complete(&self, now: Instant) -> bool {
        self.state == GatewayState::Ready
            && now >= self.first_lease_end
            && !self.has_partial_directory
    }

    /// Whether the gateway has had the cluster's configuration since `time`, as far as it knows. Only then is
    /// the absence of a flow evidence.
    pub fn has_current_config(&self, time: Instant) -> bool {
        self.state != GatewayState::Starting && self.config_current_since <= time
    }

    /// Whether placement skips a backend of `service_id` that may be running.
    pub fn has_overdue_backend(&self, now: Instant, service_id: ServiceId) -> bool {
        (self
            .late_backends
            .range((service_id, EndpointId(0))..=(service_id, EndpointId(u32::MAX))))
        .filter_map(|&(_, endpoint_id)| self.directory.get(endpoint_id))
        .any(|backend| !backend.is_departed && backend.overdue_at.load() <= now)
    }

    /// Whether the source with `flow_hash` may belong to a backend that only peers reach, and not to `selected_id`.
    #[inline]
    pub fn is_source_remote(
        &self,
        now: Instant,
        (key, balancer): (&BalancerKey, &Balancer),
        flow_hash: u64,
        selected_id: EndpointId,
    ) -> bool {
        balancer.algorithm == Algorithm::SourceAffinity
            && self.missing_backends.get(key).is_some_and(|pool| {
                let weights = pool.weights.iter().map(|(&id, &weight)| (id, weight));
                (balancer.iter_preferred_ids(flow_hash, selected_id, weights))
                    .any(|id| self.directory.get_leased(now, id).is_none())
            })
    }

    /// The key of the backup that the end `receiver` of `session` holds. It derives from the secret of that end's
    /// credential, or for an outside end of its peer's, so a gateway that authenticates the holder has it.
    #[inline]
    pub fn find_sealing_key(&self, session: &Session, receiver: Side) -> Option<&ExpandedKey> {
        let holder = [receiver, receiver.get_opposite()]
            .into_iter()
            .map(|side| session.get_locator(side).get_endpoint_id())
            .find(|endpoint_id| endpoint_id.is_inside())?;
        (self.policy.sealer).find_derived_key(self.directory.get(holder)?.secret_fingerprint)
    }

    /// Seals `record` for its end `receiver`.
    #[inline]
    pub fn seal_backup<'a>(
        &self,
        record: &Record,
        receiver: Side,
        buffer: &'a mut BackupBuffer,
    ) -> Option<Backup<'a>> {
        Some((self.find_sealing_key(&record.session, receiver)?).seal(record, buffer))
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

    pub fn load_snapshot(&self) -> arc_swap::Guard<Arc<Snapshot>> {
        self.snapshot.load()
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
    #[cfg(feature = "fault-injection")]
    pub fn load_shared(&self) -> Arc<Snapshot> {
        self.publisher.snapshot.load_full()
    }
}
