//! Leader election on a Lease.

use std::sync::Arc;
use std::time::{Duration, Instant};

use k8s_openapi::api::coordination::v1::Lease;
use k8s_openapi::apimachinery::pkg::apis::meta::v1::MicroTime;
use k8s_openapi::jiff::Timestamp;
use kube::Api;
use kube::api::PostParams;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use crate::watches::ApiServer;

/// A standby takes a Lease that it has seen unchanged for this long, so no clocks are compared.
const LEASE_DURATION: Duration = Duration::from_secs(10);
/// The leader acts for this long after it has sent a successful renewal.
const TERM_DURATION: Duration = Duration::from_secs(7);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Election {
    term_end: watch::Receiver<Instant>,
}

impl Election {
    /// Competes for the Lease `name`. At SIGTERM the process releases it and exits. It also exits once it has lost
    /// the Lease, since its stores may lack the changes that the next leader applies.
    pub fn start(server: &ApiServer, name: &str, identity: &str) -> anyhow::Result<Self> {
        let (sender, term_end) = watch::channel(Instant::now());
        let candidate = Arc::new(Mutex::new(Candidate {
            api: Api::default_namespaced(server.client.clone()),
            name: name.to_owned(),
            identity: identity.to_owned(),
            last_change: (None, Instant::now()),
            term_end: sender,
            has_led: false,
        }));
        let shared_candidate = candidate.clone();
        let renewal = server.runtime.spawn(async move {
            loop {
                let mut candidate = shared_candidate.lock().await;
                match timeout(REQUEST_TIMEOUT, candidate.acquire_lease()).await {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => tracing::warn!(%error, "cannot update the Lease"),
                    Err(error) => tracing::warn!(%error, "cannot update the Lease"),
                }
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
        });
        server.exit_on_signal(async move {
            renewal.abort();
            // After a failure, the Lease expires.
            _ = timeout(REQUEST_TIMEOUT, candidate.lock().await.release_lease()).await;
        })?;
        Ok(Self { term_end })
    }

    pub fn is_leader(&self) -> bool {
        Instant::now() < *self.term_end.borrow()
    }
}

struct Candidate {
    api: Api<Lease>,
    name: String,
    identity: String,
    /// The Lease's resource version, and when this process first saw it.
    last_change: (Option<String>, Instant),
    term_end: watch::Sender<Instant>,
    has_led: bool,
}

impl Candidate {
    async fn acquire_lease(&mut self) -> kube::Result<()> {
        let mut lease = self.api.get(&self.name).await?;
        let now = Instant::now();
        if self.last_change.0 != lease.metadata.resource_version {
            self.last_change = (lease.metadata.resource_version.clone(), now);
        }
        let spec = lease.spec.get_or_insert_default();
        if self.has_led && spec.holder_identity.as_ref() != Some(&self.identity) {
            tracing::error!(
                holder = spec.holder_identity,
                "this controller has lost the Lease"
            );
            std::process::exit(1);
        }
        let is_foreign = (spec.holder_identity.as_ref()).is_some_and(|own| *own != self.identity);
        if is_foreign && now < self.last_change.1 + LEASE_DURATION {
            return Ok(());
        }
        spec.holder_identity = Some(self.identity.clone());
        spec.lease_duration_seconds = Some(LEASE_DURATION.as_secs() as i32);
        spec.renew_time = Some(MicroTime(Timestamp::now()));
        // The resource version makes all but one of several simultaneous updates fail.
        (self.api.replace(&self.name, &PostParams::default(), &lease)).await?;
        self.has_led = true;
        if self.term_end.send_replace(now + TERM_DURATION) <= now {
            tracing::info!("this controller is the leader");
        }
        Ok(())
    }

    async fn release_lease(&mut self) -> kube::Result<()> {
        self.term_end.send_replace(Instant::now());
        let mut lease = self.api.get(&self.name).await?;
        let holder = lease.spec.get_or_insert_default().holder_identity.take();
        if holder.as_ref() == Some(&self.identity) {
            (self.api.replace(&self.name, &PostParams::default(), &lease)).await?;
        }
        Ok(())
    }
}
