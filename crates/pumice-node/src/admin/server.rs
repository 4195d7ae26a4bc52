//! The listener of the admin API.

use std::collections::VecDeque;
use std::fs::{self, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use axum::serve::Listener;
use axum::{Router, middleware};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::task::{AbortHandle, JoinHandle, JoinSet};

use super::access::{LoopbackConnection, check_access, check_local_user};
use super::routes::build_router;
use super::scrape::Scrape;
use crate::config::{AdminAddress, AdminToken, AdminTokens};
use crate::runtime::Node;

/// Far above a few scrapers, probes and operators. A further connection closes the oldest one, so
/// that clients that never read their responses cannot keep a probe out.
const MAX_CONNECTION_COUNT: usize = 256;
/// A connection that sends no complete request head for this long is closed.
const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_HEAD_BYTES: usize = 16 << 10;

/// Serves the API on the current tokio runtime until it is dropped.
pub struct AdminServer {
    address: AdminAddress,
    task: JoinHandle<()>,
}

impl AdminServer {
    pub(crate) async fn start(
        address: &AdminAddress,
        tokens: Option<AdminTokens>,
        node: Arc<Node>,
    ) -> io::Result<Self> {
        let key_path = node.get_config().key_file.clone();
        let router = (build_router().with_state(node))
            .layer(middleware::from_fn_with_state(key_path, check_local_user));
        Self::serve_router(address, tokens, router).await
    }

    /// Serves only `/metrics`, with the results of `collect` and the access rules of a gateway's API.
    pub async fn serve_metrics(
        address: &AdminAddress,
        token: Option<AdminToken>,
        collect: impl Fn() -> Scrape + Clone + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let router = Router::new().route("/metrics", get(move || std::future::ready(collect())));
        let tokens = token.map(|full| AdminTokens {
            full,
            read_only: None,
        });
        Self::serve_router(address, tokens, router).await
    }

    async fn serve_router(
        address: &AdminAddress,
        tokens: Option<AdminTokens>,
        router: Router,
    ) -> io::Result<Self> {
        let is_authenticated = tokens.is_some();
        let router = router.layer(middleware::from_fn_with_state(tokens, check_access));
        let server = match address {
            AdminAddress::Tcp(address) => {
                let listener = TcpListener::bind(address).await?;
                let find_connection = move |stream: &TcpStream| {
                    let duplicate = || stream.as_fd().try_clone_to_owned().map(Into::into);
                    (!is_authenticated).then(|| LoopbackConnection(Arc::new(duplicate())))
                };
                Self {
                    address: AdminAddress::Tcp(listener.local_addr()?),
                    task: tokio::spawn(serve_connections(listener, router, find_connection)),
                }
            }
            AdminAddress::Unix(path) => Self {
                address: address.clone(),
                task: tokio::spawn(serve_connections(bind_unix(path)?, router, |_| None)),
            },
        };
        tracing::info!(address = %server.address, is_authenticated, "admin API listening");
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

async fn serve_connections<L: Listener>(
    mut listener: L,
    router: Router,
    find_connection: impl Fn(&L::Io) -> Option<LoopbackConnection>,
) {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
        .max_buf_size(MAX_REQUEST_HEAD_BYTES);
    let mut connections = JoinSet::new();
    let mut abort_handles = VecDeque::<AbortHandle>::new();
    loop {
        tokio::select! {
            (stream, _) = listener.accept() => {
                abort_handles.retain(|handle| !handle.is_finished());
                if abort_handles.len() >= MAX_CONNECTION_COUNT
                    && let Some(oldest) = abort_handles.pop_front()
                {
                    oldest.abort();
                }
                let loopback_connection = find_connection(&stream);
                let router = TowerToHyperService::new(router.clone());
                let service = service_fn(move |mut request| {
                    if let Some(connection) = &loopback_connection {
                        request.extensions_mut().insert(connection.clone());
                    }
                    router.call(request)
                });
                let connection = builder.serve_connection(TokioIo::new(stream), service);
                abort_handles.push_back(connections.spawn(connection));
            }
            // A failed connection concerns only its client.
            Some(_) = connections.join_next() => {}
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
