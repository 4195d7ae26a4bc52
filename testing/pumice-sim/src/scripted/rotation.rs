//! The steps of a rotation of the cluster secret.

use pumice_agent::Stack;
use pumice_check::SECOND;
use pumice_gateway::{Secret, issue_credential};
use pumice_wire::Instant;
use rand::Rng;

use super::TestCluster;
use crate::ProcessId;

/// Gives `stack` a credential from `secret`, if it is inside.
pub(crate) fn renew_credential(stack: &mut Stack, now: Instant, secret: &Secret) {
    if let Some(old) = &stack.get_agent().get_config().credential {
        let credential = issue_credential(secret, old.claims.clone());
        stack.replace_keys(now, &credential);
    }
}

impl TestCluster {
    /// Gives a running gateway the current `settings`.
    #[track_caller]
    pub fn reload_gateway(&mut self, gateway: ProcessId) {
        let settings = self.settings.clone();
        let result = self.update_gateway(gateway, |gateway, now| {
            gateway.controller.replace_settings(now, settings)
        });
        result
            .expect("the gateway runs")
            .expect("the settings are valid");
    }

    /// Gives every running gateway the current `settings`.
    #[track_caller]
    pub fn reload_gateways(&mut self) {
        for gateway in self.list_gateways() {
            self.reload_gateway(gateway);
        }
    }

    /// Adds a next cluster secret to `settings`.
    pub fn add_secret(&mut self) {
        (self.settings.keys).add_secret(|| Secret(self.random.random()));
    }

    /// Adds and activates a cluster secret at every running gateway.
    pub fn activate_secret(&mut self) {
        self.add_secret();
        self.settings.keys.activate_secret();
        self.reload_gateways();
    }

    /// Gives an inside endpoint a credential from the current cluster secret.
    pub fn renew_credential(&mut self, id: ProcessId) {
        let secret = self.settings.keys.cluster_secret.clone();
        self.update_endpoint(id, |endpoint, now| {
            renew_credential(&mut endpoint.stack, now, &secret)
        });
    }

    /// Renews the credential of every running inside endpoint.
    pub fn renew_credentials(&mut self) {
        for id in self.endpoints.clone() {
            self.renew_credential(id);
        }
    }

    /// Retires the previous secret at every running gateway, without the checks of `pumice key retire`.
    pub fn retire_secret(&mut self) {
        self.settings.keys.retire_outdated_keys();
        self.reload_gateways();
    }

    /// Runs a whole rotation, which takes 10 s.
    pub fn rotate_secret(&mut self) {
        self.activate_secret();
        self.renew_credentials();
        self.run_for(5 * SECOND);
        self.retire_secret();
        self.run_for(5 * SECOND);
    }
}
