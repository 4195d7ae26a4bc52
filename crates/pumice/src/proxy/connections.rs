//! The tasks of a proxy's connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::task::JoinSet;

use crate::{Endpoint, get_flow_error};

/// After the drain, only flows that were reset or lie in their linger period remain.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A connection's error, with what the proxy was doing.
#[derive(Debug, thiserror::Error)]
#[error("{operation}: {cause}")]
pub(super) struct ConnectionError {
    operation: &'static str,
    pub cause: io::Error,
}

/// For `map_err`.
pub(super) fn describe_error(operation: &'static str) -> impl Fn(io::Error) -> ConnectionError {
    move |cause| ConnectionError { operation, cause }
}

/// One task for each flow, so the endpoint's `max_flows` bounds them.
#[derive(Default)]
pub(super) struct Connections(JoinSet<()>);

impl Connections {
    pub fn spawn(
        &mut self,
        client: SocketAddr,
        connection: impl Future<Output = Result<(), ConnectionError>> + Send + 'static,
    ) {
        while self.0.try_join_next().is_some() {}
        self.0.spawn(async move {
            match connection.await {
                Ok(()) => tracing::debug!(%client, "connection closed"),
                Err(error) => tracing::warn!(%client, %error, "connection reset"),
            }
        });
    }

    /// Waits up to `timeout` for the connections, resets the rest and closes `endpoint`. Fails
    /// if `endpoint` is fenced or revoked meanwhile.
    pub async fn drain(mut self, endpoint: &Endpoint, timeout: Duration) -> io::Result<()> {
        while self.0.try_join_next().is_some() {}
        tracing::info!(connection_count = self.0.len(), ?timeout, "draining");
        let join_all = async { while self.0.join_next().await.is_some() {} };
        if tokio::time::timeout(timeout, join_all).await.is_err() {
            let connection_count = self.0.len();
            tracing::warn!(
                connection_count,
                "the drain timed out; resetting connections"
            );
            self.0.shutdown().await;
        }
        if let Err(error) = endpoint.check_open()
            && get_flow_error(&error).is_some()
        {
            return Err(error);
        }
        // Every stream was closed completely or reset, and its task has logged that.
        let _ = endpoint.close(CLOSE_TIMEOUT).await;
        Ok(())
    }
}
