//! The runtime and the stop signals of the endpoint commands.

use std::process::ExitCode;
use std::time::Duration;

use pumice::{Endpoint, EndpointConfig};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// How long an endpoint may go unanswered before a warning says so.
const READY_WARNING_DELAY: Duration = Duration::from_secs(3);

/// Runs `command`, which gets the number of SIGTERMs and SIGINTs so far.
///
/// One thread carries all connections: they share the endpoint's one socket and lock, so more
/// threads would only add wake-ups.
pub fn run_with_stop_count(
    command: impl AsyncFnOnce(watch::Receiver<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<ExitCode> {
    // Each proxied connection and each health check has a descriptor.
    pumice_io::raise_open_file_limit()?;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(async {
        let (sender, stop_count) = watch::channel(0u8);
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signals, sender) = (signal(kind)?, sender.clone());
            tokio::spawn(async move {
                while signals.recv().await.is_some() {
                    sender.send_modify(|count| *count = count.saturating_add(1));
                }
            });
        }
        // Log rotation and a closing terminal send SIGHUP, whose default action would end every flow.
        let mut hangups = signal(SignalKind::hangup())?;
        tokio::spawn(async move {
            while hangups.recv().await.is_some() {
                tracing::info!("ignoring SIGHUP: an endpoint has nothing to reload");
            }
        });
        command(stop_count).await.map(|()| ExitCode::SUCCESS)
    });
    // A drop would wait for a DNS lookup in progress.
    runtime.shutdown_background();
    result
}

/// Lets the service manager start the units that are ordered after this one. It does nothing unless
/// `NOTIFY_SOCKET` is set.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot send READY=1 to NOTIFY_SOCKET");
    }
}

/// Completes once `stop_count` has reached `expected_count`.
pub async fn wait_for_signals(mut stop_count: watch::Receiver<u8>, expected_count: u8) {
    // The senders are dropped only with the runtime.
    let _ = stop_count.wait_for(|count| *count >= expected_count).await;
}

/// Like [`run_with_stop_count`], with an endpoint for `proxy`. The first signal cancels the start of
/// that endpoint, and the second cancels `proxy`.
pub fn run_proxy(
    config: EndpointConfig,
    proxy: impl AsyncFnOnce(Endpoint, watch::Receiver<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<ExitCode> {
    run_with_stop_count(async |stop_count| {
        let endpoint = tokio::select! {
            endpoint = start_endpoint(config) => endpoint?,
            () = wait_for_signals(stop_count.clone(), 1) => return Ok(()),
        };
        tokio::select! {
            result = proxy(endpoint.clone(), stop_count.clone()) => result,
            () = wait_for_signals(stop_count, 2) => {
                // A gateway without a flow's session passes its reset only after a query.
                let _ = endpoint.close(Duration::ZERO).await;
                anyhow::bail!("a second signal interrupted the drain")
            }
        }
    })
}

/// Starts an endpoint, and logs when the cluster has answered it or fails to.
async fn start_endpoint(config: EndpointConfig) -> anyhow::Result<Endpoint> {
    let endpoint = Endpoint::start(config).await?;
    let observed = endpoint.clone();
    tokio::spawn(async move {
        if tokio::time::timeout(READY_WARNING_DELAY, observed.wait_ready())
            .await
            .is_err()
        {
            tracing::warn!(
                "no gateway has answered yet; check the gateway addresses, and that the \
                 credential is from this cluster"
            );
        }
        if observed.wait_ready().await.is_ok() {
            tracing::info!(underlay = %observed.underlay_address(), "the endpoint is ready");
        }
    });
    Ok(endpoint)
}
