//! Copies of the API server's objects, for a loop that blocks.

use std::fmt::Debug;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Context;
use futures_util::{FutureExt, StreamExt};
use kube::runtime::reflector::{self, Store};
use kube::runtime::{WatchStreamExt, watcher};
use kube::{Api, Client, Config, Resource};
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

/// The longest that a loop waits without a change. It then repairs what others have altered.
pub const RESYNC_INTERVAL: Duration = Duration::from_secs(10);
/// Collects the events of one edit, and bounds the rate of a loop.
const BATCH_DELAY: Duration = Duration::from_millis(20);
/// The API server ends each watch after this long, and `kube` replaces one that is silent for 5 s longer. A watch
/// sends nothing, so it gets no RST from a host that has rebooted.
const WATCH_TIMEOUT_SECONDS: u32 = 10;
/// Bounds the silence of every other request, such as the list that precedes a watch.
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// The least pause after a failed watch. The backoff of `kube` would leave a store stale for a minute after an outage.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A random pause up to this spreads the requests of all nodes.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The client of the API server, and the runtime that drives it.
pub struct ApiServer {
    pub runtime: Runtime,
    pub client: Client,
}

impl ApiServer {
    /// It sends no request, so it succeeds while the server is down.
    pub fn new() -> anyhow::Result<Self> {
        let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(2))
            .enable_all()
            .build()?;
        let create_client = async {
            let mut config = Config::infer().await?;
            (config.read_timeout, config.reset_reader_on_write) = (Some(READ_TIMEOUT), true);
            anyhow::Ok(Client::try_from(config)?)
        };
        let client = (runtime.block_on(create_client))
            .context("cannot configure the client of the API server")?;
        Ok(Self { runtime, client })
    }

    /// Blocks until `request` has ended, for at most `timeout`.
    pub fn send_request<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = kube::Result<T>>,
    ) -> anyhow::Result<T> {
        let result =
            (self.runtime).block_on(async { tokio::time::timeout(timeout, request).await });
        Ok(result.with_context(|| format!("no answer of the API server within {timeout:?}"))??)
    }

    /// At SIGTERM or SIGINT, awaits `last_action` and exits the process.
    pub fn exit_on_signal(
        &self,
        last_action: impl Future<Output = ()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let _guard = self.runtime.enter();
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        self.runtime.spawn(async move {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            last_action.await;
            std::process::exit(0);
        });
        Ok(())
    }
}

/// The watches of one loop.
pub struct Watches {
    sender: SyncSender<()>,
    receiver: Receiver<()>,
}

impl Watches {
    pub fn new() -> Self {
        let (sender, receiver) = sync_channel(1);
        Self { sender, receiver }
    }

    /// Follows the objects that match `field_selector`, in all namespaces. `prune` drops the fields that the
    /// loop does not read.
    pub fn add_watch<K>(
        &self,
        server: &ApiServer,
        field_selector: Option<String>,
        prune: impl Fn(&mut K) + Send + 'static,
    ) -> Store<K>
    where
        K: Resource<DynamicType = ()> + Clone + Debug + DeserializeOwned + Send + Sync + 'static,
    {
        let (store, writer) = reflector::store();
        let (api, sender) = (Api::<K>::all(server.client.clone()), self.sender.clone());
        let config = watcher::Config {
            field_selector,
            timeout: Some(WATCH_TIMEOUT_SECONDS),
            ..watcher::Config::default()
        };
        server.runtime.spawn(async move {
            let events = watcher(api, config).modify(move |object| {
                object.meta_mut().managed_fields = None;
                prune(object);
            });
            let mut events = std::pin::pin!(events.reflect(writer));
            while let Some(event) = events.next().await {
                match event {
                    // A full channel already has a notification.
                    Ok(_) => _ = sender.try_send(()),
                    Err(error) => {
                        tracing::warn!(kind = %K::kind(&()), %error, "cannot watch");
                        tokio::time::sleep(rand::random_range(MIN_RETRY_DELAY..MAX_RETRY_DELAY))
                            .await;
                    }
                }
            }
        });
        store
    }

    /// Waits until an object has changed, for at most `timeout`, and returns whether one has.
    pub fn wait_for_change(&self, timeout: Duration) -> bool {
        let has_changed = self.receiver.recv_timeout(timeout).is_ok();
        if has_changed {
            std::thread::sleep(BATCH_DELAY);
            _ = self.receiver.try_recv();
        }
        has_changed
    }
}

/// Whether `store` has had a complete list. Until then, a missing object proves nothing.
pub fn is_synced<K: Resource<DynamicType = ()> + Clone>(store: &Store<K>) -> bool {
    matches!(store.wait_until_ready().now_or_never(), Some(Ok(())))
}
