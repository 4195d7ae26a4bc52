//! The HTTP server for the kubelet's probes.

use std::net::SocketAddr;

use anyhow::anyhow;
use tiny_http::{Response, Server};

/// Answers `/live` once `is_ready` has returned, and `/ready` with its result.
pub fn serve_probes(
    address: SocketAddr,
    is_ready: impl Fn() -> bool + Send + 'static,
) -> anyhow::Result<()> {
    let server =
        Server::http(address).map_err(|error| anyhow!("cannot listen on {address}: {error}"))?;
    std::thread::spawn(move || {
        for request in server.incoming_requests() {
            let status = match (request.url(), is_ready()) {
                ("/live", _) | ("/ready", true) => 200,
                ("/ready", false) => 503,
                _ => 404,
            };
            // The prober may have timed out.
            _ = request.respond(Response::empty(status));
        }
    });
    Ok(())
}
