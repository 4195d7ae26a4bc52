//! The evictions that a gateway knows: the latest one of each target, in a bounded set that joins by union.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{Eviction, EvictionTarget, Heartbeat};
use siphasher::sip::SipHasher24;

use crate::{Secret, SettingsError};

/// Beyond this many endpoints, the oldest eviction is forgotten. At one a second, that takes 4.5 hours.
const MAX_ENDPOINT_COUNT: usize = 16_384;
/// The same for gateways and zones together, so that the churn of endpoints displaces none of them.
const MAX_OTHER_COUNT: usize = 1024;
/// A process that the ordering gateway does not know is evicted if it has started this long before the order.
/// A later one may be the replacement, since a reading of the cluster time lags by a path's delay.
pub(super) const START_MARGIN: Duration = Duration::from_secs(1);
const FILE_VERSION: u8 = 1;

/// Every gateway forgets the same evictions, so the contents do not depend on the order of insertions.
#[derive(Default)]
pub(crate) struct EvictionLog {
    /// By sequence number.
    entries: BTreeMap<u64, Eviction>,
    sequences: BTreeMap<EvictionTarget, u64>,
    /// The endpoints, and then the other targets, by the time of the order.
    ages: [BTreeSet<(u64, EvictionTarget)>; 2],
    last_sequence: u64,
    digest: u64,
}

impl EvictionLog {
    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn find(&self, target: EvictionTarget) -> Option<&Eviction> {
        self.entries.get(self.sequences.get(&target)?)
    }

    /// The lowest epoch with which the sender of `heartbeat`, which arrives at `cluster_time_millis`, is not evicted.
    pub fn get_min_epoch(&self, heartbeat: &Heartbeat, cluster_time_millis: u64) -> u64 {
        let start_millis = cluster_time_millis.saturating_sub(heartbeat.uptime_millis);
        let targets = [
            EvictionTarget::Endpoint(heartbeat.claims.endpoint_id),
            EvictionTarget::Zone(heartbeat.zone),
        ];
        let evictions = targets.into_iter().filter_map(|target| self.find(target));
        evictions.fold(0, |epoch, eviction| {
            epoch.max(compute_min_epoch(
                eviction,
                (heartbeat.epoch, start_millis),
                heartbeat.zone_changed_at_millis,
            ))
        })
    }

    /// The evictions with a higher number than `sequence`, in order, each after its number.
    pub fn iter_after(&self, sequence: u64) -> impl Iterator<Item = (u64, Eviction)> {
        (self
            .entries
            .range((Bound::Excluded(sequence), Bound::Unbounded)))
        .map(|(&sequence, &eviction)| (sequence, eviction))
    }

    /// Joins `eviction` with that of its target, and returns whether the log has changed.
    pub fn insert(&mut self, mut eviction: Eviction) -> bool {
        let (target, (index, max_count)) = (eviction.target, get_class(eviction.target));
        if let Some(&old) = self.find(target) {
            eviction.ordered_at_millis = eviction.ordered_at_millis.max(old.ordered_at_millis);
            eviction.min_epoch = eviction.min_epoch.max(old.min_epoch);
            if eviction == old {
                return false;
            }
            self.remove(target);
        }
        let age = (eviction.ordered_at_millis, target);
        if let Some(&oldest) = self.ages[index].first()
            && self.ages[index].len() == max_count
        {
            if age < oldest {
                return false;
            }
            self.remove(oldest.1);
        }
        self.last_sequence += 1;
        self.entries.insert(self.last_sequence, eviction);
        self.sequences.insert(target, self.last_sequence);
        self.ages[index].insert(age);
        self.digest ^= compute_hash(&eviction);
        true
    }

    fn remove(&mut self, target: EvictionTarget) {
        let sequence = self.sequences.remove(&target);
        if let Some(eviction) = sequence.and_then(|sequence| self.entries.remove(&sequence)) {
            self.ages[get_class(target).0].remove(&(eviction.ordered_at_millis, target));
            self.digest ^= compute_hash(&eviction);
        }
    }

    /// A version byte, the evictions, and a tag over both.
    pub fn encode_file(&self, hash_secret: &Secret) -> Vec<u8> {
        let mut bytes = vec![FILE_VERSION];
        bytes.extend(self.entries.values().flat_map(encode));
        bytes.extend(compute_file_tag(&bytes, hash_secret).as_bytes());
        bytes
    }
}

/// The lowest epoch that `eviction` leaves to a process whose uptime began at `start_millis`. That is read on
/// the clock of a gateway that has the eviction, whereas the epoch may be from one that was behind.
/// An incarnation that has changed its zone has kept its epoch, so only the time of the change counts for a zone.
/// The time of the order tells a restarted TUN agent whether only its state file is evicted.
pub(super) fn compute_min_epoch(
    eviction: &Eviction,
    (epoch, start_millis): (u64, u64),
    zone_changed_at_millis: u64,
) -> u64 {
    let (start_millis, min_epoch) = match eviction.target {
        EvictionTarget::Zone(_) if zone_changed_at_millis != 0 => {
            (start_millis.saturating_add(zone_changed_at_millis), 0)
        }
        _ => (start_millis, eviction.min_epoch),
    };
    let age_millis = eviction.ordered_at_millis.saturating_sub(start_millis);
    match Duration::from_millis(age_millis) > START_MARGIN {
        true => eviction.ordered_at_millis.max(epoch.saturating_add(1)),
        false => min_epoch,
    }
}

/// The evictions in the result of [`EvictionLog::encode_file`].
pub(crate) fn decode_file(
    bytes: &[u8],
    hash_secret: &Secret,
) -> Result<Vec<Eviction>, SettingsError> {
    let body = (bytes.split_last_chunk::<{ blake3::OUT_LEN }>())
        .filter(|(body, tag)| compute_file_tag(body, hash_secret) == **tag)
        .and_then(|(body, _)| body.strip_prefix(&[FILE_VERSION]));
    Ok(iter_evictions(body.ok_or(SettingsError::InvalidEvictionFile)?).collect())
}

/// Decodes consecutive evictions.
pub(crate) fn iter_evictions(mut bytes: &[u8]) -> impl Iterator<Item = Eviction> {
    std::iter::from_fn(move || Eviction::read(&mut bytes).ok())
}

/// `hash_secret` outlasts a rotation. The tag detects damage, and the file of another cluster.
fn compute_file_tag(body: &[u8], hash_secret: &Secret) -> blake3::Hash {
    let secret = hash_secret.derive_secret("pumice v3 eviction file");
    blake3::keyed_hash(&secret.0, body)
}

/// The index of `target` in [`EvictionLog::ages`], and the limit of that set.
fn get_class(target: EvictionTarget) -> (usize, usize) {
    match target {
        EvictionTarget::Endpoint(_) => (0, MAX_ENDPOINT_COUNT),
        _ => (1, MAX_OTHER_COUNT),
    }
}

fn compute_hash(eviction: &Eviction) -> u64 {
    SipHasher24::new().hash(&encode(eviction))
}

#[cfg(test)]
pub(super) mod tests {
    use pumice_wire::{EndpointId, ZoneId};

    use super::*;

    const GOLDEN_FILE: &[u8] = include_bytes!("../../../../../golden/v3/evictions.bin");
    const ZONE: ZoneId = ZoneId(9);

    pub fn create_eviction(endpoint_id: u32, millis: u64) -> Eviction {
        Eviction {
            target: EvictionTarget::Endpoint(EndpointId(endpoint_id)),
            ordered_at_millis: millis,
            min_epoch: millis,
        }
    }

    pub fn create_log(evictions: impl IntoIterator<Item = Eviction>) -> EvictionLog {
        let mut log = EvictionLog::default();
        (evictions.into_iter()).for_each(|eviction| _ = log.insert(eviction));
        log
    }

    /// The cluster time is 100 s.
    fn get_min_epoch(log: &EvictionLog, id: u32, zone: ZoneId, uptime_millis: u64) -> u64 {
        let mut heartbeat = Heartbeat::new(
            crate::controller::fixture::create_claims(1),
            0,
            uptime_millis,
        );
        (heartbeat.claims.endpoint_id, heartbeat.zone) = (EndpointId(id), zone);
        log.get_min_epoch(&heartbeat, 100_000)
    }

    #[test]
    fn process_that_started_over_a_second_before_the_order_is_evicted_with_any_epoch() {
        let eviction = Eviction {
            min_epoch: 80_000,
            ..create_eviction(7, 90_000)
        };
        let epochs = [(95_000, 89_000), (95_000, 88_999), (85_000, 88_999)]
            .map(|process| compute_min_epoch(&eviction, process, 0));
        assert_eq!(epochs, [80_000, 95_001, 90_000]);
    }

    fn create_zone_eviction(millis: u64) -> Eviction {
        Eviction {
            target: EvictionTarget::Zone(ZONE),
            ..create_eviction(0, millis)
        }
    }

    #[test]
    fn eviction_of_a_zone_spares_an_incarnation_that_joins_it_later() {
        let log = create_log([create_zone_eviction(50_000), create_eviction(7, 50_000)]);
        let cases = [(8, 0), (8, 40_000), (8, 60_000), (7, 60_000)];
        let epochs = cases.map(|(id, changed_at_millis)| {
            let claims = crate::controller::fixture::create_claims(1);
            let mut heartbeat = Heartbeat::new(claims, 0, 100_000);
            (heartbeat.claims.endpoint_id, heartbeat.zone) = (EndpointId(id), ZONE);
            heartbeat.zone_changed_at_millis = changed_at_millis;
            log.get_min_epoch(&heartbeat, 100_000)
        });
        assert_eq!(epochs, [50_000, 50_000, 0, 50_000]);
    }

    #[test]
    fn daily_evictions_of_one_target_keep_one_entry() {
        let mut log = create_log((1..=1000).map(|day| create_eviction(7, day)));
        assert!(!log.insert(create_eviction(7, 500)));
        assert!(log.iter_after(0).eq([(1000, create_eviction(7, 1000))]));
    }

    #[test]
    fn min_epoch_is_the_higher_of_the_identifier_and_the_zone() {
        let log = create_log([create_eviction(7, 10), create_zone_eviction(20)]);
        let cases = [(7, ZoneId::NONE), (7, ZONE), (8, ZONE), (8, ZoneId::NONE)];
        let epochs = cases.map(|(id, zone)| get_min_epoch(&log, id, zone, 0));
        assert_eq!(epochs, [10, 20, 20, 0]);
    }

    #[test]
    fn full_log_keeps_the_latest_endpoints_and_every_zone_in_any_order() {
        let endpoints = (1..=20_000).map(|id| create_eviction(id, id.into()));
        let evictions = [create_zone_eviction(0)].into_iter().chain(endpoints);
        let logs = [create_log(evictions.clone()), create_log(evictions.rev())];
        assert_eq!(logs[0].get_digest(), logs[1].get_digest());
        for log in logs {
            assert_eq!(log.iter_after(0).count(), MAX_ENDPOINT_COUNT + 1);
            assert!(log.find(EvictionTarget::Zone(ZONE)).is_some());
            let epochs = [3616, 3617].map(|id| get_min_epoch(&log, id, ZoneId::NONE, 0));
            assert_eq!(epochs, [0, 3617]);
        }
    }

    #[test]
    fn file_has_its_golden_bytes_and_refuses_any_damage() {
        let gateway = Eviction {
            target: EvictionTarget::Gateway(([192, 0, 2, 10], 7400).into()),
            ..create_eviction(0, 30)
        };
        let evictions = [create_eviction(7, 10), create_zone_eviction(20), gateway];
        let secret = Secret([1; 32]);
        assert_eq!(create_log(evictions).encode_file(&secret), GOLDEN_FILE);
        assert_eq!(decode_file(GOLDEN_FILE, &secret).unwrap(), evictions);
        assert!(decode_file(GOLDEN_FILE, &Secret([2; 32])).is_err());
        for index in 0..GOLDEN_FILE.len() {
            let mut bytes = GOLDEN_FILE.to_vec();
            bytes[index] ^= 1;
            assert!(decode_file(&bytes, &secret).is_err());
            assert!(decode_file(&GOLDEN_FILE[..index], &secret).is_err());
        }
    }
}
