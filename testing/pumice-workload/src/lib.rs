//! The load of a scenario and the network that it crosses, without sockets, threads or a clock.
//!
//! A [`Plan`] is what every party derives from the scenario: who exists when, and at which inner
//! address. A [`Host`] is everything behind one UDP socket: a [`Stack`](pumice_agent::Stack), the
//! [`Application`] above it and the emulated [`EmulatedLink`] below it. The lab drives hosts on real
//! sockets, and the simulator on a virtual clock.
//!
//! A host applies `burst`, `forget`, `vanish`, `damage_backups`, `isolate`, `heal` and the emulated routers
//! by itself. Its driver starts, stops and pauses it as the [`Timeline`] says.

mod application;
mod host;
mod network;
mod plan;
mod tally;
mod timeline;
mod transport;

pub use application::{Application, BURST_LEAD_TIME, Progress};
pub use host::{Host, Notice, Traffic};
pub use network::{
    Departure, EmulatedLink, IncomingDatagram, OutgoingDatagram, Routes, StrayDetector,
    is_plain_peer_datagram, iter_frames, iter_sessions, unwrap_plain_packets, wrap_plain_packet,
    wrap_udp_packet,
};
pub use plan::{GatewayAddresses, HostId, LISTEN_PORT, Plan, PlanOptions, SocketId};
pub use tally::{MemoryTally, Tally, TallyPosition};
pub use timeline::{Lifetime, Timeline};
pub use transport::Transport;
