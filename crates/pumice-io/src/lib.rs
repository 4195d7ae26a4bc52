//! Batched UDP and the other raw Linux system calls of Pumice. Only [`tun`] needs privileges.
//!
//! ```
//! use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket, wait_readable};
//! use std::os::fd::AsFd;
//!
//! let socket = UdpSocket::bind("127.0.0.1:0".parse()?, SocketOptions::default())?;
//! let transmit = Transmit {
//!     destination: socket.local_address(),
//!     payload: b"datagram",
//!     is_coalescible: false,
//! };
//! assert_eq!(SendBatch::new().send(&socket, [transmit]).sent_count, 1);
//!
//! wait_readable([socket.as_fd()], None)?;
//! let mut batch = ReceiveBatch::new(64, 2048);
//! assert_eq!(batch.receive(&socket)?, 1);
//! for (source, payload) in batch.iter() {
//!     assert_eq!((source, payload), (socket.local_address(), &b"datagram"[..]));
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
#![allow(unsafe_code)]

mod bpf;
mod busy_poll;
mod clock;
mod ephemeral_ports;
mod frame_injector;
mod link_socket;
mod message;
mod packet_socket;
mod poll;
mod port_change;
mod port_reservation;
mod process;
#[cfg(feature = "tokio")]
mod readiness;
mod receive;
mod receive_queue;
mod send;
mod send_deadline;
mod send_queue;
mod socket;
mod socket_group;
mod thread_clock;
pub mod tun;
#[cfg(feature = "xdp")]
pub mod xdp;
#[cfg(feature = "xdp")]
mod xsk;

pub use busy_poll::BusyPoll;
pub use clock::read_clock;
pub use ephemeral_ports::disable_port_parity;
pub use frame_injector::{FrameBuffer, FrameInjector, open_tap};
pub use link_socket::{LinkPeer, LinkSocket, MulticastMemberships};
pub use packet_socket::{Fanout, PacketSocket, attach_redirect};
pub use poll::{Poller, Waker, wait_readable};
pub use port_change::{bind_changeable_port, change_port};
pub use port_reservation::PortReservation;
pub use process::{
    ResourceUsage, Signal, get_resource_usage, ignore_signal, kill_on_parent_exit,
    raise_open_file_limit, release_free_memory, restrict_to_alternate_cores, send_signal,
    set_realtime_priority, set_shortest_time_slice,
};
#[cfg(feature = "tokio")]
pub use readiness::ReadReadiness;
pub use receive::{MAX_MESSAGE_BYTES, ReceiveBatch};
pub use receive_queue::{
    get_receive_queue_length, get_response_duration, has_completed_connect, has_failed_at_probe,
    has_peer_closed, has_received_fin,
};
pub use send::{SendBatch, SendReport, Transmit};
pub use send_deadline::{SendDeadline, write_before_deadline};
pub use send_queue::get_send_queue_length;
pub use socket::{ReceiveQueueStatus, SocketOptions, SourceTable, UdpSocket};
pub use socket_group::{MAX_WORKER_COUNT, SocketGroup, Steering, WorkerSockets, bind_socket_group};
pub use thread_clock::ThreadClock;
