//! The gateways' admin API.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pumice_gateway::ConfigVersion;
use pumice_node::admin::{AdminClient, AdminError, AdminToken, ConfigRequest, UpdateOptions};
use pumice_node::config::{AdminAddress, SharedKeys};

use super::update::Verdict;
use crate::settings::{ADMIN_PORT, Settings};

const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway may delay a change until it has released a retired entry.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
const PRECONDITION_FAILED: u16 = 412;
const UNPROCESSABLE_CONTENT: u16 = 422;

/// Uses one gateway until it fails, since simultaneous changes through two would conflict.
pub struct Gateways {
    clients: Vec<AdminClient>,
    current_index: AtomicUsize,
}

impl Gateways {
    pub fn new(settings: &Settings, token: AdminToken) -> Self {
        let clients = settings.gateway_addresses.iter().map(|&ip| AdminClient {
            address: AdminAddress::Tcp(SocketAddr::new(ip, ADMIN_PORT)),
            token: Some(token.clone()),
            timeout: READ_TIMEOUT,
        });
        Self {
            clients: clients.collect(),
            current_index: AtomicUsize::new(0),
        }
    }

    /// Sends `request` to the current gateway, and then to each other one until it succeeds.
    pub fn read_from_any<T>(
        &self,
        request: impl Fn(&AdminClient) -> Result<T, AdminError>,
    ) -> anyhow::Result<T> {
        let first_index = self.current_index.load(Ordering::Relaxed);
        let first_error = match request(&self.clients[first_index]) {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        for index in (first_index + 1..self.clients.len()).chain(0..first_index) {
            if let Ok(value) = request(&self.clients[index]) {
                self.current_index.store(index, Ordering::Relaxed);
                return Ok(value);
            }
        }
        Err(anyhow::Error::new(first_error).context("no gateway answers"))
    }

    /// The client of the gateway that answered the last read.
    pub fn create_change_client(&self) -> AdminClient {
        AdminClient {
            timeout: CHANGE_TIMEOUT,
            ..self.clients[self.current_index.load(Ordering::Relaxed)].clone()
        }
    }

    pub fn fetch_config(&self) -> anyhow::Result<(SharedKeys, ConfigVersion)> {
        self.read_from_any(AdminClient::fetch_config)
    }

    /// Replaces the keys of `version`, and updates that.
    pub fn put_config(
        &self,
        keys: SharedKeys,
        version: &mut ConfigVersion,
    ) -> anyhow::Result<Verdict> {
        let (request, options) = (ConfigRequest::Apply(keys), UpdateOptions::default());
        match (self.create_change_client()).update_config(&request, options, Some(*version)) {
            Ok(outcome) => {
                *version = outcome.version;
                tracing::info!(%version, "changed the cluster configuration");
                Ok(Verdict::Accepted)
            }
            Err(error) if error.get_status_code() == Some(UNPROCESSABLE_CONTENT) => {
                let cause = anyhow::Error::new(error).root_cause().to_string();
                Ok(Verdict::Refused(cause))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Whether `error` only says that someone else has changed the configuration since it was read.
pub fn is_version_mismatch(error: &anyhow::Error) -> bool {
    (error.downcast_ref()).and_then(AdminError::get_status_code) == Some(PRECONDITION_FAILED)
}
