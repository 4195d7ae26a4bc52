//! The weight and the health that a backend reports, which change while it runs.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;

use crate::health::{Health, HealthCheck};

const WEIGHT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The flows of a restarted agent wait for the first read of the weight file.
const INITIAL_READ_TIMEOUT: Duration = Duration::from_secs(1);
const SERVICE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a backend tells gateways of one listener.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offer {
    /// Its share of new connections.
    pub weight: u16,
    /// Whether its server passes the health check.
    pub is_healthy: bool,
}

/// Which states of its [`Offer`] make a backend reset its connections. By default none does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResetPolicy {
    /// Whether it resets all when its server becomes unhealthy. UDP flows then end, and begin anew elsewhere.
    pub resets_when_unhealthy: bool,
    /// It resets those of TCP evenly over this time once its weight falls to 0, and stops if that rises again.
    pub drain_period: Option<Duration>,
}

impl ResetPolicy {
    /// The period for [`Endpoint::schedule_resets`](crate::Endpoint::schedule_resets) with `offer`. Call that when the
    /// result changes.
    pub fn get_period(self, offer: Offer) -> Option<Duration> {
        match self.resets_when_unhealthy && !offer.is_healthy {
            true => Some(Duration::ZERO),
            false => self.drain_period.filter(|_| offer.weight == 0),
        }
    }
}

/// Where the values of an [`Offer`] come from.
#[derive(Clone, Debug)]
pub struct OfferSource {
    /// The weight while `weight_file` does not exist.
    pub weight: u16,
    /// A file with the weight as a decimal number, which is read every second.
    pub weight_file: Option<PathBuf>,
    /// Without one, the server counts as healthy.
    pub health_check: Option<HealthCheck>,
}

impl OfferSource {
    /// The weight before the first health check or poll of `weight_file`. It reads that file, and
    /// is 0 if that blocks. `was_healthy` is the last health that a previous process has seen.
    pub fn read_initial_weight(&self, was_healthy: bool) -> u16 {
        match self.health_check.is_some() && !was_healthy {
            true => 0,
            false => self.read_current_weight().unwrap_or(0),
        }
    }

    /// Returns `None` if the read of `weight_file` blocks.
    fn read_current_weight(&self) -> Option<u16> {
        let Some(path) = self.weight_file.clone() else {
            return Some(self.weight);
        };
        let (sender, receiver) = std::sync::mpsc::channel();
        let _ = std::thread::Builder::new().spawn(move || sender.send(read_weight(&path)));
        let result = receiver.recv_timeout(INITIAL_READ_TIMEOUT).ok()?;
        Some(result.ok().flatten().unwrap_or(self.weight))
    }

    /// Follows the sources on a new task until every receiver is dropped. The weight is 0 until the
    /// first health check has ended.
    pub fn spawn(self) -> watch::Receiver<Offer> {
        OfferMonitor::new(false).spawn_mapped(self, |state| state.offer)
    }
}

/// An offer, and the evidence for a reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OfferState {
    /// What gateways are told.
    pub offer: Offer,
    /// Whether the server is unhealthy after [`HealthCheck::fall_count`] failures, and not only after a first one.
    pub has_failed: bool,
    /// Whether the weight is 0 only because the first health check or the first read of the weight file has not ended.
    pub is_provisional: bool,
}

/// Follows the sources of many listeners. Equal health checks run once, and so do the reads of one weight file.
#[derive(Debug)]
pub struct OfferMonitor {
    initial_health: Health,
    checks: HashMap<HealthCheck, watch::Receiver<Health>>,
    /// By the file and the default weight.
    weights: HashMap<(Option<PathBuf>, u16), watch::Receiver<Option<u16>>>,
}

impl OfferMonitor {
    /// With `was_healthy`, the last health that a previous process has seen, each server starts as healthy.
    pub fn new(was_healthy: bool) -> Self {
        Self {
            initial_health: if was_healthy {
                Health::Healthy
            } else {
                Health::Unknown
            },
            checks: HashMap::new(),
            weights: HashMap::new(),
        }
    }

    /// Starts `check`, which has passed in a previous process, as healthy. Call it before a source with it is spawned.
    pub fn resume_check(&mut self, check: HealthCheck) {
        (self.checks.entry(check)).or_insert_with_key(|check| check.clone().spawn(Health::Healthy));
    }

    /// Like [`OfferSource::spawn`]. The tasks outlive the monitor.
    pub fn spawn_source(&mut self, source: OfferSource) -> watch::Receiver<OfferState> {
        self.spawn_mapped(source, |state| state)
    }

    fn spawn_mapped<T: PartialEq + Copy + Send + Sync + 'static>(
        &mut self,
        source: OfferSource,
        map_state: fn(OfferState) -> T,
    ) -> watch::Receiver<T> {
        let weight_key = (source.weight_file.clone(), source.weight);
        let weight = self.weights.entry(weight_key).or_insert_with(|| {
            let (sender, receiver) = watch::channel(source.read_current_weight());
            if let Some(path) = source.weight_file.clone() {
                tokio::spawn(follow_weight_file(path, source.weight, sender));
            }
            receiver
        });
        let mut weight = weight.clone();
        let mut health = match source.health_check {
            None => watch::channel(Health::Healthy).1,
            Some(check) => (self.checks.entry(check))
                .or_insert_with_key(|check| check.clone().spawn(self.initial_health))
                .clone(),
        };
        let build_value = move |weight: Option<u16>, health| {
            let weight = weight.filter(|_| health != Health::Unknown);
            map_state(OfferState {
                offer: Offer {
                    weight: weight.unwrap_or(0),
                    is_healthy: health == Health::Healthy,
                },
                has_failed: health == Health::Failed,
                is_provisional: weight.is_none(),
            })
        };
        let (sender, receiver) = watch::channel(build_value(*weight.borrow(), *health.borrow()));
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    () = sender.closed() => return,
                    Ok(()) = health.changed() => {}
                    Ok(()) = weight.changed() => {}
                }
                let value = build_value(*weight.borrow(), *health.borrow());
                sender.send_if_modified(|old| std::mem::replace(old, value) != value);
            }
        });
        receiver
    }
}

/// Publishes the weight in the file at `path`, or `default_weight` while it does not exist.
async fn follow_weight_file(
    path: PathBuf,
    default_weight: u16,
    sender: watch::Sender<Option<u16>>,
) {
    let mut last_error = None;
    while !sender.is_closed() {
        // A hung file system must not block the endpoint's thread.
        let path = path.clone();
        match tokio::task::spawn_blocking(move || read_weight(&path)).await {
            Ok(Ok(weight)) => {
                sender.send_replace(Some(weight.unwrap_or(default_weight)));
                last_error = None;
            }
            Ok(Err(error)) if last_error.as_ref() != Some(&error) => {
                tracing::warn!(
                    error,
                    weight = sender.borrow().unwrap_or(0),
                    "keeping the weight"
                );
                last_error = Some(error);
            }
            _ => {}
        }
        tokio::time::sleep(WEIGHT_POLL_INTERVAL).await;
    }
}

/// The number in the file at `path`, or `None` if there is no such file.
fn read_weight(path: &Path) -> Result<Option<u16>, String> {
    match std::fs::read_to_string(path) {
        Ok(text) => (text.trim_start_matches('\u{feff}').trim().parse().map(Some))
            .map_err(|_| format!("{}: expected a number from 0 to 65535", path.display())),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(format!("{}: {error}", path.display())),
    }
}

/// Logs a warning each time that `is_unknown` becomes true for the service `name`. It never returns.
pub async fn warn_of_unknown_service(name: String, is_unknown: impl Fn(&str) -> bool) {
    let mut was_unknown = false;
    loop {
        tokio::time::sleep(SERVICE_POLL_INTERVAL).await;
        let is_unknown = is_unknown(&name);
        if !std::mem::replace(&mut was_unknown, is_unknown) && is_unknown {
            tracing::warn!(
                service = name,
                "no gateway has this service in `services` with this protocol, so it gets no connections"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_health_resets_at_once_and_weight_0_over_the_period() {
        let period = Duration::from_secs(9);
        let policy = ResetPolicy {
            resets_when_unhealthy: true,
            drain_period: Some(period),
        };
        for (weight, is_healthy, expected) in [
            (5, false, Some(Duration::ZERO)),
            (0, false, Some(Duration::ZERO)),
            (0, true, Some(period)),
            (1, true, None),
        ] {
            let offer = Offer { weight, is_healthy };
            assert_eq!(policy.get_period(offer), expected);
            assert_eq!(ResetPolicy::default().get_period(offer), None);
        }
    }

    /// A restarted agent offers this weight at once, so 0 would refuse connections.
    #[tokio::test]
    async fn first_offer_has_the_weight_of_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("weight");
        let source = OfferSource {
            weight: 5,
            weight_file: Some(path.clone()),
            health_check: None,
        };
        assert_eq!(source.read_initial_weight(false), 5);
        std::fs::write(path, "7\n").unwrap();
        assert_eq!(source.read_initial_weight(false), 7);
        assert_eq!(source.spawn().borrow().weight, 7);
    }
}
