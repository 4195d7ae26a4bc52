//! The sans-I/O Pumice gateway, which follows `docs/development/protocol.md`.
//!
//! A gateway is one [`Controller`], on the control socket, and one [`Worker`] for each thread on
//! the data address. The controller keeps the directory and publishes it as an immutable snapshot.
//! Workers read that snapshot without locks and share no session state. Given the same seed and
//! the same calls, both produce the same datagrams.

mod admission;
mod backup_counts;
mod balancer;
mod config;
mod controller;
mod counters;
mod datagram;
mod digests;
mod directory;
mod draw_scan;
mod flow_events;
mod gateway_list;
mod handle_cipher;
mod input_backlog;
mod keys;
mod limits;
mod list_watches;
mod load_meter;
mod offload;
mod plain;
mod policy;
mod pool_use;
mod prefix_map;
mod record;
mod recovery;
mod recovery_rate;
mod rotation;
mod scheduler;
mod sealer;
mod service_filter;
mod session_cache;
mod settings;
mod snapshot;
mod statistics;
mod token_bucket;
mod trace;
mod waiting_set;
mod wake;
mod worker;

pub use backup_counts::BackupCounts;
pub use config::{
    ConfigAction, ConfigChange, ConfigConflict, ConfigOrigin, ConfigStatus, ConfigUpdate,
    GenerationSummary, MAX_PUBLIC_ADDRESS_COUNT, RetiredStatus, UpdatePreview, decode_config_entry,
};
pub use controller::{
    Controller, ControllerStatus, DirectoryEvent, DirectoryEventKind, EndpointState,
    EndpointStatus, EvictedEndpoint, EvictedGateway, EvictionPreview, HolderPage, HolderRequest,
    Inspector, MAX_CLOSED_FLOW_COUNT, PeerSummaries, UnreadyCause, compute_min_lease,
};
pub use counters::{Counters, DropReason, Event, get_refusal_label, get_reset_label};
pub use datagram::{Affinity, DatagramOffload, DatagramService, IdLayout, ServerIdField};
pub use flow_events::{FlowEvent, FlowEventKind, FlowLogMode, FlowOutcome};
pub use handle_cipher::HandleCipher;
pub use keys::{
    ClusterKeys, Secret, StandbySecret, format_fingerprint, issue_credential,
    issue_group_credential,
};
pub use limits::Limits;
pub use offload::{FinSource, Lease, SynRefuser};
pub use plain::{
    BlockAllocation, BlockRange, BlockSize, BlockUse, Destination, EgressError, EgressRule,
    EgressStatus, HolderCache, HolderSlots, PortBlock, ProgramTable, ProgramTableMemory,
};
pub use pool_use::OfferCounts;
pub use pumice_wire::ConfigVersion;
pub use record::{Locator, Session};
pub use rotation::{ClusterKeyReports, EndpointCoverage, KeyInUse, RotationBlocker};
pub use service_filter::{ServiceFilter, ServiceMatch};
pub use session_cache::{CachedFlow, Position, Region, ScanCursor, SessionStore};
pub use settings::{
    Access, Algorithm, Balancing, DISCOVERY_TIMEOUT, GatewayConfig, OutsideRoute, Service,
    Settings, SettingsError, SharedConfig,
};
pub use statistics::{
    BackendCounts, CONNECTED, DATAGRAM_FAMILY, FlowSample, ResultName, TrafficStatistics,
};
pub use trace::{Decision, MAX_TRACE_COUNT, MAX_TRACE_EVENT_COUNT, TraceBatch, TraceEvent};
pub use wake::WakeDatagram;
pub use worker::{
    Forwarder, OffloadedQuery, Prediction, QueriedMiss, RecoveredSession, RecoveryOrigin,
    ScheduledQuery, Worker, WorkerGauges,
};
