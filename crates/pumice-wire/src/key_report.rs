//! What gateways tell each other about a key rotation.

use core::net::SocketAddr;
use core::num::NonZeroU16;

use arrayvec::ArrayVec;

use crate::codec::Suffix;
use crate::{EndpointId, KeyId, wire_struct};

/// The id of every key that derives from a cluster secret. Their key checks tell them apart. Higher ids
/// are the **numbered keys** of version 0.3, which only open backups.
pub const DERIVED_KEY_ID: KeyId = KeyId(0);
/// The most numbered keys of one report.
pub const MAX_REPORTED_KEYS: usize = 32;
/// The most unreported endpoints that one report names.
pub const MAX_UNREPORTED_IDS: usize = 16;

wire_struct! {
    /// Identifies a sealing key without revealing it.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct KeyFingerprint {
        /// The key's number.
        pub key_id: KeyId,
        /// A hash that the key determines.
        pub fingerprint: u64,
    }
}

wire_struct! {
    /// What a gateway tells an inside endpoint about the keys of its backups.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct KeySummary {
        /// Backups under lower numbered keys are outdated.
        pub oldest_key_id: KeyId,
        /// The key that seals the endpoint's backups. The fingerprint of [`DERIVED_KEY_ID`] is its key check.
        pub sealing_key: KeyFingerprint,
    }
}

wire_struct! {
    /// Names the key that has sealed a backup.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub struct BackupKey {
        /// The key id of the envelope.
        pub key_id: KeyId,
        /// The key check, where 0 reads as 1.
        pub check: NonZeroU16,
    }
}

impl BackupKey {
    /// The key with `key_id` and the key check `check`.
    pub fn new(key_id: KeyId, check: [u8; 2]) -> Self {
        let check = NonZeroU16::new(u16::from_be_bytes(check)).unwrap_or(NonZeroU16::MIN);
        Self { key_id, check }
    }
}

impl KeySummary {
    /// The summary of a gateway that seals with the derived key `sealing_key`.
    pub fn new(oldest_key_id: KeyId, sealing_key: BackupKey) -> Self {
        Self {
            oldest_key_id,
            sealing_key: KeyFingerprint {
                key_id: sealing_key.key_id,
                fingerprint: sealing_key.check.get().into(),
            },
        }
    }

    /// False for a gateway of version 0.3, which announces a numbered key or no key check.
    pub fn has_derived_key(&self) -> bool {
        self.sealing_key.key_id == DERIVED_KEY_ID && self.sealing_key.fingerprint != 0
    }

    /// Whether a backup under `key` must be resealed.
    pub fn is_outdated(&self, key: BackupKey) -> bool {
        match key.key_id {
            DERIVED_KEY_ID => u64::from(key.check.get()) != self.sealing_key.fingerprint,
            key_id => key_id < self.oldest_key_id,
        }
    }
}

wire_struct! {
    /// One gateway's keys, and its evidence on whether flows need the outdated ones.
    ///
    /// An endpoint has **reported** if it sent a heartbeat at least one lease after every gateway
    /// began to use the same secret. No backup under an outdated key can reach it after that.
    #[derive(Clone, Debug, PartialEq, Eq)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct KeyReport {
        /// The gateway.
        pub data_address: SocketAddr,
        /// Random for each start of the gateway. `uptime_millis` orders the reports of one process.
        pub process_id: u64,
        /// For how long it has seen endpoints.
        pub uptime_millis: u64,
        /// The oldest numbered key that is not outdated, or 0 if all are. Version 0.3 seals with it.
        pub sealing_key_id: KeyId,
        /// The numbered keys, newest first.
        pub keys: ArrayVec<KeyFingerprint, MAX_REPORTED_KEYS>,
        /// The fingerprints of the cluster secrets that it accepts, first the one that it uses.
        pub secrets: ArrayVec<u64, 2>,
        /// Whether the gateway votes on its peers' numbered keys. Only version 0.3 does.
        pub is_confirmed: bool,
        /// Whether every gateway has had this first secret and `sealing_key_id` for one lease.
        pub is_settled: bool,
        /// The backups under outdated keys, in the latest heartbeats.
        pub old_backup_count: u64,
        /// The endpoints that have reported.
        pub reported_count: u32,
        /// The endpoints that have neither reported nor departed.
        pub unreported_count: u32,
        /// The lowest identifiers of those.
        pub unreported_ids: ArrayVec<EndpointId, MAX_UNREPORTED_IDS>,
        /// The lowest identifiers of the endpoints whose credentials are not from its first secret.
        pub old_credential_ids: ArrayVec<EndpointId, MAX_UNREPORTED_IDS>,
        /// The endpoints in lease.
        pub leased_count: u32,
        /// The shortest silence of the endpoints that have not reported, or have an old backup or an
        /// old credential. It is 0 if one of them is in lease, or there is none.
        pub min_silence_millis: u64,
        /// The latest uptime at which another gateway may have had an endpoint that this one never heard.
        #[cfg_attr(feature = "serde", serde(default))]
        pub coverage_start_millis: Suffix<u64>,
    }
}

impl KeyReport {
    /// The fingerprint of the cluster secret, and `sealing_key_id`.
    pub fn get_keys_in_use(&self) -> Option<(u64, KeyId)> {
        Some((*self.secrets.first()?, self.sealing_key_id))
    }
}
