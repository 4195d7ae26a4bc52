//! The weight and the health that a backend reports, which change while it runs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;

use crate::health::HealthCheck;

const WEIGHT_POLL_INTERVAL: Duration = Duration::from_secs(1);
const SERVICE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a backend tells gateways of one listener.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offer {
    /// Its share of new connections.
    pub weight: u16,
    /// Whether its server passes the health check.
    pub is_healthy: bool,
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
    /// Follows the sources on a new task until every receiver is dropped. The weight is 0 until the
    /// first health check has ended.
    pub fn spawn(mut self) -> watch::Receiver<Offer> {
        let mut is_checked = self.health_check.is_none();
        let check = self.health_check.take();
        let mut health = check.map_or_else(|| watch::channel(true).1, HealthCheck::spawn);
        let (sender, receiver) = watch::channel(Offer::default());
        let (mut weight, mut last_error) = (self.weight, None);
        tokio::spawn(async move {
            loop {
                match self.weight_file.as_deref().map_or(Ok(None), read_weight) {
                    Ok(value) => (weight, last_error) = (value.unwrap_or(self.weight), None),
                    Err(error) if last_error.as_ref() != Some(&error) => {
                        tracing::warn!(error, weight, "keeping the weight");
                        last_error = Some(error);
                    }
                    Err(_) => {}
                }
                let offer = Offer {
                    weight: if is_checked { weight } else { 0 },
                    is_healthy: *health.borrow(),
                };
                sender.send_if_modified(|old| std::mem::replace(old, offer) != offer);
                tokio::select! {
                    () = sender.closed() => return,
                    Ok(()) = health.changed() => is_checked = true,
                    () = tokio::time::sleep(WEIGHT_POLL_INTERVAL), if self.weight_file.is_some() => {}
                }
            }
        });
        receiver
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
                "no gateway has this service in `services`, so it gets no connections"
            );
        }
    }
}
