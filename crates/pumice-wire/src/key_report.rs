//! What gateways tell each other about a key rotation.

use core::net::SocketAddr;

use arrayvec::ArrayVec;

use crate::codec::Suffix;
use crate::{EndpointId, KeyId, wire_struct};

/// The most keys of one report. A rotation needs two.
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
    /// What an inside endpoint remembers of a ready gateway's keys, and repeats to every gateway.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct KeySummary {
        /// Every lower key id is retired.
        pub oldest_key_id: KeyId,
        /// The key that seals new backups.
        pub sealing_key: KeyFingerprint,
    }
}

wire_struct! {
    /// One gateway's keys, and its evidence on whether flows need those below `sealing_key_id`.
    ///
    /// An endpoint has **reported** if it sent a heartbeat at least one lease after every gateway
    /// began to seal with that key. No backup under an older key can reach it after that.
    #[derive(Clone, Debug, PartialEq, Eq)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct KeyReport {
        /// The gateway.
        pub data_address: SocketAddr,
        /// Random for each start of the gateway. `uptime_millis` orders the reports of one process.
        pub process_id: u64,
        /// For how long it has seen endpoints.
        pub uptime_millis: u64,
        /// The key that seals its backups.
        pub sealing_key_id: KeyId,
        /// The keys that open backups, newest first.
        pub keys: ArrayVec<KeyFingerprint, MAX_REPORTED_KEYS>,
        /// The fingerprints of the cluster secrets that it accepts, first the one that it uses.
        pub secrets: ArrayVec<u64, 2>,
        /// Whether the gateway has finished starting, and has found no conflict in its keys.
        pub is_confirmed: bool,
        /// Whether every gateway has sealed with `sealing_key_id` for one lease.
        pub is_settled: bool,
        /// The backups under older keys, in the latest heartbeats.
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
