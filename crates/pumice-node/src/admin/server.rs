//! The listener and routes of the admin API.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use tokio::net::{TcpListener, UnixListener};
use tokio::task::JoinHandle;

use super::status::{Status, collect_status};
use crate::config::AdminAddress;
use crate::runtime::{Node, RequestError};
use pumice_wire::GatewayState;

/// Serves the API on the current tokio runtime until it is dropped.
pub(crate) struct AdminServer {
    address: AdminAddress,
    task: JoinHandle<io::Result<()>>,
}

impl AdminServer {
    pub(crate) async fn start(address: &AdminAddress, node: Arc<Node>) -> io::Result<Self> {
        let router = Router::new()
            .route("/live", get("live\n"))
            .route("/ready", get(get_readiness))
            .route("/status", get(get_status))
            .with_state(node);
        let server = match address {
            AdminAddress::Tcp(address) => {
                let listener = TcpListener::bind(address).await?;
                Self {
                    address: AdminAddress::Tcp(listener.local_addr()?),
                    task: tokio::spawn(axum::serve(listener, router).into_future()),
                }
            }
            AdminAddress::Unix(path) => Self {
                address: address.clone(),
                task: tokio::spawn(axum::serve(bind_unix(path)?, router).into_future()),
            },
        };
        tracing::info!(address = %server.address, "admin API listening");
        Ok(server)
    }
}

impl Drop for AdminServer {
    fn drop(&mut self) {
        self.task.abort();
        if let AdminAddress::Unix(path) = &self.address {
            // A socket file that remains is replaced at the next start.
            let _ = fs::remove_file(path);
        }
    }
}

/// Binds `path` with mode 0600, replacing a socket that a killed process left there.
fn bind_unix(path: &Path) -> io::Result<UnixListener> {
    let is_socket =
        fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
    if is_socket
        && std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o600))?;
    Ok(listener)
}

impl IntoResponse for RequestError {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, format!("{self}\n")).into_response()
    }
}

async fn get_readiness(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, RequestError> {
    let state = node.control.call(|control| control.controller.get_state());
    Ok(match state.await? {
        GatewayState::Starting => (StatusCode::SERVICE_UNAVAILABLE, "starting\n"),
        GatewayState::Ready => (StatusCode::OK, "ready\n"),
        GatewayState::Draining => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
    })
}

async fn get_status(State(node): State<Arc<Node>>) -> Result<Json<Status>, RequestError> {
    collect_status(&node).await.map(Json)
}
