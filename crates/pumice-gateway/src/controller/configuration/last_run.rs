//! What a gateway process saves for its successor, apart from the configuration and the evictions.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, List, encode};
use pumice_wire::{EvictionTarget, ZoneId, wire_struct};

use crate::controller::eviction::EvictionLog;
use crate::{Secret, SettingsError};

const FILE_VERSION: u8 = 1;
/// A smaller lead of the cluster time over the wall clock is ordinary skew, and is not saved.
const MIN_LEAD_MILLIS: u64 = 1000;
/// A lead is saved again at this interval, so that only a downtime can exceed [`MAX_DOWNTIME_MILLIS`].
const REFRESH_INTERVAL_MILLIS: u64 = 86_400_000;
/// If the wall clock has advanced by more, it was unset at the save.
const MAX_DOWNTIME_MILLIS: u64 = 365 * 86_400_000;

wire_struct! {
    /// A peer of the process that has saved a [`LastRun`].
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) struct FormerMember {
        pub data_address: SocketAddr,
        pub control_address: SocketAddr,
        pub zone: ZoneId,
    }
}

impl FormerMember {
    /// The cluster time of the latest eviction of this gateway or of its zone.
    pub fn find_eviction_time_millis(&self, evictions: &EvictionLog) -> Option<u64> {
        let targets = [
            EvictionTarget::Gateway(self.data_address),
            EvictionTarget::Gateway(self.control_address),
            EvictionTarget::Zone(self.zone),
        ];
        (targets.into_iter().filter_map(|own| evictions.find(own)))
            .map(|eviction| eviction.ordered_at_millis)
            .max()
    }
}

wire_struct! {
    /// Simultaneous readings of a gateway's two clocks.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(crate) struct ClockReading {
        pub wall_clock_millis: u64,
        pub cluster_time_millis: u64,
    }
}

impl ClockReading {
    fn get_lead_millis(self) -> u64 {
        (self.cluster_time_millis).saturating_sub(self.wall_clock_millis)
    }

    /// The cluster time that a process which had kept running would have at `wall_clock_millis`.
    pub fn estimate_cluster_time(self, wall_clock_millis: u64) -> u64 {
        let downtime_millis = (wall_clock_millis.checked_sub(self.wall_clock_millis))
            .filter(|&millis| millis <= MAX_DOWNTIME_MILLIS);
        (self.cluster_time_millis).saturating_add(downtime_millis.unwrap_or(0))
    }

    /// Whether [`Self::estimate_cluster_time`] no longer follows the clocks that have given `current`.
    pub fn is_outdated(self, current: Self) -> bool {
        let age_millis = (current.wall_clock_millis).abs_diff(self.wall_clock_millis);
        self.get_lead_millis().abs_diff(current.get_lead_millis()) >= MIN_LEAD_MILLIS
            || current.get_lead_millis() >= MIN_LEAD_MILLIS && age_millis >= REFRESH_INTERVAL_MILLIS
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LastRun {
    /// With `former_members`, it is the time of the stop.
    pub clocks: ClockReading,
    /// The peers that were running and not draining at the stop. Empty unless the process has stopped after a drain.
    pub former_members: Vec<FormerMember>,
    /// The gateways that had neither drained nor been evicted at the save, including silent ones.
    pub known_members: Vec<FormerMember>,
}

impl LastRun {
    /// The cluster time after which `former_members` may have made changes, or 0 if there are none.
    pub fn get_stop_time_millis(&self) -> u64 {
        self.clocks.cluster_time_millis * u64::from(!self.former_members.is_empty())
    }

    /// Whether an operator has declared `member` dead since the save.
    pub fn is_evicted(&self, member: &FormerMember, evictions: &EvictionLog) -> bool {
        member.find_eviction_time_millis(evictions) >= Some(self.clocks.cluster_time_millis)
    }

    /// A version byte, the fields, and a tag over both.
    pub fn encode_file(&self, hash_secret: &Secret) -> Vec<u8> {
        let members = List(self.former_members.clone());
        let known_members = List(self.known_members.clone());
        let mut bytes = encode(&(FILE_VERSION, ((self.clocks, members), known_members)));
        bytes.extend(compute_file_tag(&bytes, hash_secret).as_bytes());
        bytes
    }

    pub fn decode_file(bytes: &[u8], hash_secret: &Secret) -> Result<Self, SettingsError> {
        let ((clocks, List(former_members)), List(known_members)) = (bytes
            .split_last_chunk::<{ blake3::OUT_LEN }>())
        .filter(|(body, tag)| compute_file_tag(body, hash_secret) == **tag)
        .and_then(|(body, _)| body.strip_prefix(&[FILE_VERSION]))
        .and_then(|mut fields| Field::read(&mut fields).ok())
        .ok_or(SettingsError::InvalidLastRunFile)?;
        Ok(Self {
            clocks,
            former_members,
            known_members,
        })
    }
}

/// `hash_secret` outlasts a rotation. The tag detects damage, and the file of another cluster.
fn compute_file_tag(body: &[u8], hash_secret: &Secret) -> blake3::Hash {
    let secret = hash_secret.derive_secret("pumice v3 last run file");
    blake3::keyed_hash(&secret.0, body)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_FILE: &[u8] = include_bytes!("../../../../../golden/v3/last-run.bin");

    #[test]
    fn file_has_its_golden_bytes_and_refuses_any_damage() {
        let last_run = LastRun {
            clocks: ClockReading {
                wall_clock_millis: 1000,
                cluster_time_millis: 5000,
            },
            former_members: vec![FormerMember {
                data_address: ([192, 0, 2, 10], 7400).into(),
                control_address: ([192, 0, 2, 10], 7401).into(),
                zone: ZoneId(9),
            }],
            known_members: vec![FormerMember {
                data_address: ([192, 0, 2, 11], 7400).into(),
                control_address: ([192, 0, 2, 11], 7401).into(),
                zone: ZoneId(8),
            }],
        };
        let secret = Secret([1; 32]);
        assert_eq!(last_run.encode_file(&secret), GOLDEN_FILE);
        assert_eq!(LastRun::decode_file(GOLDEN_FILE, &secret), Ok(last_run));
        assert!(LastRun::decode_file(GOLDEN_FILE, &Secret([2; 32])).is_err());
        for index in 0..GOLDEN_FILE.len() {
            let mut bytes = GOLDEN_FILE.to_vec();
            bytes[index] ^= 1;
            assert!(LastRun::decode_file(&bytes, &secret).is_err());
            assert!(LastRun::decode_file(&GOLDEN_FILE[..index], &secret).is_err());
        }
    }

    #[test]
    fn estimate_adds_the_downtime_unless_a_wall_clock_is_unset() {
        let reading = ClockReading {
            wall_clock_millis: 1000,
            cluster_time_millis: 5000,
        };
        let estimates = [0, 3000, 1001 + MAX_DOWNTIME_MILLIS]
            .map(|wall_clock_millis| reading.estimate_cluster_time(wall_clock_millis));
        assert_eq!(estimates, [5000, 7000, 5000]);
    }
}
