//! The secrets of `rotate_secret`. Each follows from its predecessor, so all hosts of a run agree on them.

use pumice_check::{Command, Micros, Operation, RotationStep, Schedule};
use pumice_gateway::{ClusterKeys, Secret};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Changes `keys` as the gateways' key file does at `step`. Returns whether that step changes the file.
pub(crate) fn apply_rotation_step(keys: &mut ClusterKeys, step: RotationStep) -> bool {
    match step {
        RotationStep::Add => {
            let mut random = StdRng::from_seed(keys.cluster_secret.0);
            keys.add_secret(|| Secret(random.random()));
        }
        RotationStep::Activate => keys.activate_secret(),
        RotationStep::Renew => return false,
        RotationStep::Retire => keys.retire_outdated_keys(),
    }
    true
}

/// The secrets from which inside endpoints have their credentials, each with the time from which they do.
pub(crate) struct CredentialSecrets(Vec<(Micros, Secret)>);

impl CredentialSecrets {
    pub fn new(schedule: &Schedule, mut keys: ClusterKeys) -> Self {
        let mut secrets = vec![(0, keys.cluster_secret.clone())];
        for event in schedule.events() {
            if let Operation::Command(Command::RotateSecret(step)) = event.operation
                && !apply_rotation_step(&mut keys, step)
            {
                secrets.push((event.at, keys.cluster_secret.clone()));
            }
        }
        Self(secrets)
    }

    /// Returns the secret at `time`, and the time of the next renewal if there is one.
    pub fn get_secret(&self, time: Micros) -> (&Secret, Option<Micros>) {
        let count = self.0.partition_point(|&(at, _)| at <= time);
        (&self.0[count - 1].1, self.0.get(count).map(|&(at, _)| at))
    }
}
