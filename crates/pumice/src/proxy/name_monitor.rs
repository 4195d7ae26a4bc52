//! Whether the DNS name of a proxy's server has an address.
//!
//! A health check continues at the name's last addresses, but a new connection needs a lookup. A proxy whose lookups
//! fail would therefore stay healthy, and delay its share of all new connections.

use std::time::Duration;

use tokio::sync::watch;

use crate::HostAddress;
use crate::resolver::is_local_error;

/// The pause between two lookups, which is the default interval of a health check.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// Looks `server` up on a new task until the receiver is dropped. Its value is false from a lookup that has failed, or
/// has taken `timeout`, until the next successful one.
pub(super) fn spawn_name_monitor(server: HostAddress, timeout: Duration) -> watch::Receiver<bool> {
    let (sender, receiver) = watch::channel(true);
    if server.is_changeable() {
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                () = follow_name(server, timeout, &sender) => {}
            }
        });
    }
    receiver
}

async fn follow_name(server: HostAddress, timeout: Duration, sender: &watch::Sender<bool>) {
    loop {
        let was_resolved = *sender.borrow();
        let result = tokio::time::timeout(timeout, server.clone().resolve_addresses()).await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(_) if !was_resolved => {
                sender.send_replace(true);
                tracing::info!(%server, "the server's name has an address again");
            }
            Err(error) if was_resolved && !is_local_error(&error) => {
                sender.send_replace(false);
                tracing::warn!(%server, %error, "cannot look up the server's name; the backend is unhealthy, and keeps its connections");
            }
            _ => {}
        }
        tokio::time::sleep(LOOKUP_INTERVAL).await;
    }
}
