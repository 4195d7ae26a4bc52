//! Async streams and listeners whose connections survive the loss of any Pumice gateway.
//!
//! An [`Endpoint`] owns one UDP socket and runs the agent and the built-in TCP on a tokio task.
//! With a credential it is an *inside* endpoint: a backend or an outbound client. Without one it is
//! an *outside* endpoint: a device or a remote server. Nothing needs privileges.
//!
//! A client:
//!
//! ```no_run
//! use std::time::Duration;
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let endpoint = pumice::Endpoint::builder()
//!     .gateway("127.0.0.1:7400".parse()?)
//!     .start()
//!     .await?;
//! let mut stream = endpoint.connect("192.0.2.1:80".parse()?).await?;
//! stream.write_all(b"request").await?;
//! stream.shutdown().await?;
//! let mut response = Vec::new();
//! stream.read_to_end(&mut response).await?;
//! endpoint.close(Duration::from_secs(5)).await?;
//! # Ok(())
//! # }
//! ```
//!
//! A backend of the service `web`:
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let config = pumice::EndpointConfig::load("backend.toml".as_ref())?;
//! let endpoint = pumice::Endpoint::start(config).await?;
//! let mut listener = endpoint.listen_service("web", pumice::DEFAULT_WEIGHT)?;
//! loop {
//!     let stream = listener.accept().await?;
//!     println!("connection from {}", stream.client_address());
//!     tokio::spawn(async move {
//!         let (mut reader, mut writer) = stream.into_split();
//!         tokio::io::copy(&mut reader, &mut writer).await
//!     });
//! }
//! # }
//! ```
//!
//! An inside endpoint also carries UDP, with a [`DatagramSocket`].
//!
//! The [`proxy`] module carries the connections of unmodified TCP programs over these streams.

mod config;
mod credential;
mod datagram_ports;
mod datagram_socket;
mod driver;
mod endpoint;
mod error;
pub mod health;
mod listener;
pub mod offer;
pub mod proxy;
mod resolver;
mod state;
mod stream;
pub mod underlay;
mod uplink;

pub use config::{EndpointBuilder, EndpointConfig};
pub use datagram_socket::DatagramSocket;
pub use endpoint::Endpoint;
pub use error::{StartError, get_flow_error};
pub use listener::{DEFAULT_WEIGHT, Listener};
pub use pumice_agent::{AgentState, FlowError, GatewayCounts, ServiceCounts, Statistics, Status};
pub use pumice_wire::{Origin, RefuseReason, ResetCause};
pub use resolver::HostAddress;
pub use stream::{OwnedReadHalf, OwnedWriteHalf, ReadHalf, ReuniteError, Stream, WriteHalf};
