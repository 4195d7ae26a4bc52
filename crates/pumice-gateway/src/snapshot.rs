//! What the controller publishes to the workers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashMap;
use pumice_wire::{
    Backup, BackupContents, DatagramFlags, EndpointId, GatewayState, Instant, KeyId, ServiceId,
    wire_struct,
};

use crate::balancer::Balancer;
use crate::directory::{Directory, Endpoint};
use crate::gateway_list::GatewayList;
use crate::plain::PlainSnapshot;
use crate::policy::Policy;
use crate::record::Record;
use crate::sealer::{BackupBuffer, FALLBACK_KEY_ID, OpenError};

wire_struct! {
    /// A service and the IP version of its flows.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub(crate) struct BalancerKey {
        pub service_id: ServiceId,
        pub is_ipv4: bool,
    }
}

/// Whether a gateway's keys are the cluster's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum KeyAgreement {
    /// The key file is wrong, so the gateway seals with none of its keys and no failed seal is evidence.
    Conflict {
        /// Whether it opens flows under [`FALLBACK_KEY_ID`].
        has_fallback: bool,
        /// Whether the cluster has retired its keys. It moves all their backups to [`FALLBACK_KEY_ID`].
        is_retired: bool,
        /// An id under which the cluster has another key. It moves its own key's backups to [`FALLBACK_KEY_ID`].
        unshared_key_id: Option<KeyId>,
    },
    Shared {
        /// The newest activated key that the other gateways have too, or the fallback key if that is unknown.
        sealing_key_id: KeyId,
        /// The ids under which another gateway uses a key that this one lacks.
        foreign_key_ids: BTreeSet<KeyId>,
    },
}

impl KeyAgreement {
    pub fn get_sealing_key_id(&self) -> Option<KeyId> {
        match *self {
            Self::Conflict { .. } => None,
            Self::Shared { sealing_key_id, .. } => Some(sealing_key_id),
        }
    }

    /// The key under which a holder's backup under `key_id` is resealed. A gateway that is behind in a
    /// rotation must not move it to an older key, other than the fallback key if only that is shared.
    pub fn get_resealing_key_id(&self, key_id: KeyId) -> Option<KeyId> {
        match *self {
            Self::Conflict {
                is_retired,
                unshared_key_id,
                ..
            } => (is_retired || unshared_key_id == Some(key_id)).then_some(FALLBACK_KEY_ID),
            Self::Shared { sealing_key_id, .. } => {
                (key_id <= sealing_key_id).then_some(sealing_key_id)
            }
        }
    }

    /// The key that seals new backups. Unlike [`Self::get_sealing_key_id`], it covers a conflict's fallback key.
    pub fn get_active_key_id(&self) -> Option<KeyId> {
        match *self {
            Self::Conflict { has_fallback, .. } => has_fallback.then_some(FALLBACK_KEY_ID),
            Self::Shared { sealing_key_id, .. } => Some(sealing_key_id),
        }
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
    pub key_agreement: KeyAgreement,
    pub gateway_list: Arc<GatewayList>,
    /// The flags of every datagram that a worker sends.
    pub datagram_flags: DatagramFlags,
    pub state: GatewayState,
    /// Until then, a missing backend may only be missing from this gateway's directory.
    pub first_lease_end: Instant,
    /// Whether another gateway may have an endpoint in lease that this one lacks.
    pub has_partial_directory: bool,
    /// The backends that may have just fallen silent here, and that a peer may still hear.
    pub late_backends: BTreeSet<(ServiceId, EndpointId)>,
    pub disputed_routes: crate::controller::DisputedRoutes,
    pub relay_groups: crate::controller::RelayGroups,
    pub redirect_targets: crate::controller::RedirectTargets,
    /// Starts at a random value, and advances after any lease has lapsed.
    pub lapse_counter: u16,
}

impl Snapshot {
    /// Opens a backup. It is unverifiable only if no other gateway could open it either.
    pub fn open_backup(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        (self.policy.sealer.open(contents)).map_err(|error| match &self.key_agreement {
            KeyAgreement::Shared {
                foreign_key_ids, ..
            } if !foreign_key_ids.contains(&contents.key_id) => error,
            _ => OpenError::NotKnownYet,
        })
    }

    /// The entry of `endpoint_id`, unless its credential is revoked or its cluster secret retired. A
    /// sender needs no lease, but an entry with one is valid: the reload that invalidates it ends that.
    #[inline]
    pub fn find_sender(&self, now: Instant, endpoint_id: EndpointId) -> Option<&Endpoint> {
        self.directory.get(endpoint_id).filter(|endpoint| {
            endpoint.is_leased(now)
                || !self.policy.is_credential_revoked(&endpoint.credential)
                    && (self.policy.find_secret(endpoint.secret_fingerprint)).is_some()
        })
    }

    /// Whether every running endpoint has had the time to register, and no other gateway knows more.
    pub fn is_directory_complete(&self, now: Instant) -> bool {
        self.state == GatewayState::Ready
            && now >= self.first_lease_end
            && !self.has_partial_directory
    }

    /// Whether placement skips a backend of `service_id` that may be running.
    pub fn has_overdue_backend(&self, now: Instant, service_id: ServiceId) -> bool {
        (self
            .late_backends
            .range((service_id, EndpointId(0))..=(service_id, EndpointId(u32::MAX))))
        .filter_map(|&(_, endpoint_id)| self.directory.get(endpoint_id))
        .any(|backend| !backend.is_departed && backend.overdue_at.load() <= now)
    }

    /// Whether this gateway's key file is the cluster's.
    pub fn has_shared_keys(&self) -> bool {
        matches!(self.key_agreement, KeyAgreement::Shared { .. })
    }

    /// Seals `record`, if this gateway has a key that the others have too.
    pub fn seal_backup<'a>(
        &self,
        record: &Record,
        buffer: &'a mut BackupBuffer,
    ) -> Option<Backup<'a>> {
        self.seal_under_key(self.key_agreement.get_active_key_id()?, record, buffer)
    }

    /// Seals `record`, if this gateway has the key `key_id`. The fallback key is that of the secret that
    /// issued an inside end's credential, since the cluster may have retired this gateway's own secret.
    #[inline]
    pub fn seal_under_key<'a>(
        &self,
        key_id: KeyId,
        record: &Record,
        buffer: &'a mut BackupBuffer,
    ) -> Option<Backup<'a>> {
        let sealer = &self.policy.sealer;
        if key_id != FALLBACK_KEY_ID {
            return sealer.seal(key_id, record, buffer);
        }
        let holder = [record.session.acceptor, record.session.opener]
            .into_iter()
            .find_map(|end| self.directory.get(end.get_endpoint_id()))?;
        sealer.seal_with_fallback_key(holder.secret_fingerprint, record, buffer)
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
    #[cfg(feature = "fault-injection")]
    pub fn load_shared(&self) -> Arc<Snapshot> {
        self.publisher.snapshot.load_full()
    }
}
