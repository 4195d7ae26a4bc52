use super::KeyConflict::*;
use super::*;

const START_TIME: Instant = Instant::ZERO;

/// Each key is written as ten times its id plus a variant.
fn create_set(keys: &[u64], sealing_key_id: u16) -> KeySet {
    let fingerprints = keys.iter().map(|&fingerprint| KeyFingerprint {
        key_id: KeyId(fingerprint as u16 / 10),
        fingerprint,
    });
    KeySet::new(fingerprints.collect(), KeyId(sealing_key_id)).unwrap()
}

fn create_peer(keys: &[u64], sealing_key_id: u16) -> PeerKeys {
    PeerKeys {
        keys: create_set(keys, sealing_key_id),
        is_confirmed: true,
        is_older: true,
    }
}

fn compare_sets(own: &KeySet, peer: &KeySet) -> Option<KeyConflict> {
    own.compare_with_peer(own.summary.sealing_key, peer)
}

/// The key with which `arbiter` seals after hearing `peers` at `now`, or its conflict.
fn select_key(
    arbiter: &mut KeyArbiter,
    now: Instant,
    peers: &[&PeerKeys],
) -> Result<u64, KeyConflict> {
    let endpoint = create_set(&[10], 1).summary;
    arbiter.update(
        now,
        arbiter.conflict.is_none(),
        peers,
        [endpoint].into_iter(),
    );
    (arbiter.conflict).map_or(Ok(arbiter.keys.summary.sealing_key.fingerprint), Err)
}

#[test]
fn adjacent_phases_of_a_rotation_do_not_conflict() {
    let phases = [(&[10][..], 1), (&[10, 20], 1), (&[10, 20], 2), (&[20], 2)];
    let sets = phases.map(|(keys, sealing_key_id)| create_set(keys, sealing_key_id));
    for pair in sets.windows(2) {
        assert_eq!(compare_sets(&pair[0], &pair[1]), None);
        assert_eq!(compare_sets(&pair[1], &pair[0]), None);
    }
}

#[test]
fn each_side_of_a_wrong_file_names_the_key() {
    #[rustfmt::skip]
    let cases = [
        (create_set(&[10], 1), create_set(&[20], 2), Some(Retired(KeyId(1))), None),
        (create_set(&[10], 1), create_set(&[10, 20], 2), Some(Missing(KeyId(2))), Some(Unshared(KeyId(2)))),
        (create_set(&[10, 21], 1), create_set(&[10, 20], 2), Some(Different(KeyId(2))), Some(Different(KeyId(2)))),
    ];
    for (left, right, expected_left, expected_right) in cases {
        assert_eq!(compare_sets(&left, &right), expected_left);
        assert_eq!(compare_sets(&right, &left), expected_right);
    }
}

#[test]
fn own_vote_breaks_a_tie_unless_the_key_is_retired() {
    for (conflict, expected) in [(Different(KeyId(1)), false), (Retired(KeyId(1)), true)] {
        let count_votes =
            |has_own_vote| find_majority_conflict([Some(conflict)].into_iter(), has_own_vote);
        assert_eq!(count_votes(false), Some(conflict));
        assert_eq!(count_votes(true).is_some(), expected);
    }
}

#[test]
fn new_key_seals_once_every_peer_has_it_and_a_stale_newcomer_does_not_revert_it() {
    let mut arbiter = KeyArbiter::new(START_TIME, create_set(&[10], 1));
    arbiter.replace_keys(START_TIME, create_set(&[10, 20], 2));
    let (updated, mut stale) = (create_peer(&[10, 20], 1), create_peer(&[10], 1));
    stale.is_confirmed = false;
    assert_eq!(
        select_key(&mut arbiter, START_TIME, &[&updated, &stale]),
        Ok(10)
    );
    assert_eq!(select_key(&mut arbiter, START_TIME, &[&updated]), Ok(20));
    assert_eq!(
        select_key(&mut arbiter, START_TIME, &[&updated, &stale]),
        Ok(20)
    );
}

#[test]
fn last_gateway_rotates_alone_and_reverts_if_its_peers_return_without_the_key() {
    let mut arbiter = KeyArbiter::new(START_TIME, create_set(&[10], 1));
    let peer = create_peer(&[10], 1);
    assert_eq!(select_key(&mut arbiter, START_TIME, &[&peer]), Ok(10));
    arbiter.replace_keys(START_TIME, create_set(&[10, 20], 2));
    assert_eq!(select_key(&mut arbiter, START_TIME, &[]), Ok(20));
    assert_eq!(select_key(&mut arbiter, START_TIME, &[&peer]), Ok(10));
}

#[test]
fn verdict_of_a_peer_outlasts_that_peer_and_reloads_until_the_probation_ends() {
    let mut arbiter = KeyArbiter::new(START_TIME, create_set(&[11], 1));
    let conflict = Err(Different(KeyId(1)));
    assert_eq!(
        select_key(&mut arbiter, START_TIME, &[&create_peer(&[10], 1)]),
        conflict
    );
    arbiter.replace_keys(START_TIME, create_set(&[11, 20], 1));
    assert_eq!(select_key(&mut arbiter, START_TIME, &[]), conflict);
    arbiter.replace_keys(START_TIME, create_set(&[10, 21], 2));
    assert_eq!(select_key(&mut arbiter, START_TIME, &[]), Ok(10));
    assert_eq!(
        select_key(&mut arbiter, START_TIME + PROBATION_DURATION, &[]),
        Ok(21)
    );
}

#[test]
fn wrong_new_key_is_a_conflict_before_the_cluster_seals_with_that_id() {
    let mut arbiter = KeyArbiter::new(START_TIME, create_set(&[10, 21], 2));
    let peer = create_peer(&[10, 20], 1);
    for peers in [&[&peer][..], &[]] {
        assert_eq!(
            select_key(&mut arbiter, START_TIME, peers),
            Err(Different(KeyId(2)))
        );
    }
}
