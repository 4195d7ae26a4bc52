use std::collections::BTreeMap;
use std::net::SocketAddr;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use pumice_wire::{AddressCounter, EndpointId, Incarnation, SessionFlags, Tuple};

use super::*;
use crate::Locator;

const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

fn create_session(session_id: u64, port: u16, is_ipv4: bool) -> Session {
    let ip = if is_ipv4 { "10.1.2.3" } else { "fd00::1" };
    let address = |offset| SocketAddr::new(ip.parse().unwrap(), port.wrapping_add(offset));
    let create_tuple = |offset| Tuple {
        source: address(offset).into(),
        destination: address(offset + 1).into(),
    };
    Session {
        session_id: SessionId(session_id),
        opener_tuple: create_tuple(0),
        public_tuple: create_tuple(2),
        opener: Locator::Outside(address(4)),
        acceptor: Locator::Inside {
            endpoint_id: EndpointId(7),
            incarnation: Incarnation(8),
        },
        address_counter: AddressCounter(port),
        flags: SessionFlags::from_bits_retain(port as u8),
    }
}

fn touch_session(cache: &mut SessionCache, now: Instant, session: &Session, usage: Usage) -> bool {
    let select = |cached| (cached == *session).then_some(());
    cache
        .touch(now, session.session_id, usage, select)
        .is_some()
}

/// Runs the sweeps that are due from `now` to `end`.
fn sweep_until(
    cache: &mut SessionCache,
    now: &mut Instant,
    end: Instant,
    check: fn(&SessionCache),
) {
    while let Some(deadline) = cache.get_deadline().filter(|&deadline| deadline <= end) {
        *now = deadline.max(*now);
        cache.sweep(*now);
        check(cache);
    }
    *now = end;
}

/// The constant is the index's 256 shards and the unused part of the last chunks.
fn assert_memory_bound(cache: &SessionCache) {
    let (bytes, length) = (cache.get_allocated_bytes(), cache.len());
    assert!(
        bytes <= 96 * length + 100_000,
        "{bytes} bytes for {length} flows"
    );
}

#[test]
fn only_a_later_address_counter_replaces_an_entry() {
    let mut cache = SessionCache::new(10, IDLE_TIMEOUT, 1);
    let first = create_session(1, u16::MAX, true);
    let second = Session {
        opener: Locator::Outside("[fd00::9]:9".parse().unwrap()),
        address_counter: AddressCounter(0),
        ..first
    };
    for (inserted, expected) in [(first, first), (second, second), (first, second)] {
        cache.insert(Instant::ZERO, &inserted);
        assert_eq!(Vec::from_iter(cache.iter()), [expected]);
    }
}

#[test]
fn memory_stays_within_96_bytes_a_flow_and_is_returned() {
    let mut cache = SessionCache::new(333_333, IDLE_TIMEOUT, 1);
    let mut session = create_session(0, 1, true);
    let mut now = Instant::ZERO;
    for index in 0..700_000 {
        session.session_id = SessionId(index);
        now += Duration::from_micros(200);
        cache.insert(now, &session);
        if index % 1000 == 0 {
            assert_memory_bound(&cache);
        }
    }
    assert_eq!(cache.len(), 333_333);
    let end = now + IDLE_TIMEOUT * 2;
    sweep_until(&mut cache, &mut now, end, assert_memory_bound);
    assert_eq!(
        (
            cache.len(),
            cache.get_allocated_bytes(),
            cache.get_deadline()
        ),
        (0, 0, None)
    );
}

#[test]
fn closing_sessions_leave_early_unless_they_are_used() {
    let mut cache = SessionCache::new(10, IDLE_TIMEOUT, 1);
    let [open, closed, half_closed] = [1, 2, 3].map(|id| create_session(id, 1, true));
    let mut now = Instant::ZERO;
    for (session, usage) in [
        (open, Usage::Open),
        (closed, Usage::Closing),
        (half_closed, Usage::Closing),
    ] {
        cache.insert(now, &session);
        touch_session(&mut cache, now, &session, usage);
    }
    for expected_count in [3, 2, 2, 2] {
        let end = now + Duration::from_millis(900);
        sweep_until(&mut cache, &mut now, end, |_| {});
        assert!(touch_session(&mut cache, now, &half_closed, Usage::Open));
        assert_eq!(cache.len(), expected_count);
    }
    assert!(touch_session(&mut cache, now, &open, Usage::Open));
}

#[test]
fn short_connections_do_not_accumulate() {
    let mut cache = SessionCache::new(4_000_000, IDLE_TIMEOUT, 1);
    let mut session = create_session(0, 1, true);
    let mut now = Instant::ZERO;
    for index in 0..500_000 {
        session.session_id = SessionId(index);
        cache.insert(now, &session);
        touch_session(&mut cache, now, &session, Usage::Closing);
        let end = now + Duration::from_micros(10);
        sweep_until(&mut cache, &mut now, end, |_| {});
        assert!(
            cache.len() < 150_000,
            "100,000 connections a second left {} entries",
            cache.len()
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Few ids, so that sessions share them.
    #[test]
    fn index_and_entries_agree(
        capacity in 1..40usize,
        operations in prop::collection::vec((0..4u8, 0..12u64, 0..3u16, any::<bool>()), 0..300),
    ) {
        let mut cache = SessionCache::new(capacity, Duration::from_secs(4), 1);
        let mut now = Instant::ZERO;
        for (operation, id, port, is_ipv4) in operations {
            let session = create_session(id, port, is_ipv4);
            let was_cached = cache.iter().any(|cached| cached == session);
            now += Duration::from_millis(40);
            match operation {
                0 => _ = cache.sweep(now),
                1 => prop_assert_eq!(touch_session(&mut cache, now, &session, Usage::Closing), was_cached),
                _ => {
                    let expected_length = (cache.len() + usize::from(!was_cached)).min(capacity);
                    cache.insert(now, &session);
                    prop_assert_eq!(cache.len(), expected_length);
                    prop_assert!(touch_session(&mut cache, now, &session, Usage::Open));
                }
            }
            let mut found = BTreeMap::new();
            for cached in cache.iter() {
                let select = |other| (other == cached).then_some(());
                prop_assert!(cache.find(cached.session_id, select).is_some());
                prop_assert!(found.insert((cached.session_id, cached.opener_tuple), ()).is_none());
            }
        }
    }
}

#[test]
fn scan_returns_every_flow_that_stays_cached_while_others_move() {
    let (mut cache, now) = (SessionCache::new(10_000, IDLE_TIMEOUT, 1), Instant::ZERO);
    let sessions = Vec::from_iter((0..1000).map(|id| create_session(id, 1, id % 2 == 0)));
    for session in &sessions {
        cache.insert(now, session);
    }
    let (mut cursor, mut seen_ids) = (Some(ScanCursor::START), std::collections::BTreeSet::new());
    let mut closing_sessions = sessions.iter().step_by(7);
    while let Some(position) = cursor {
        let flows;
        (flows, cursor) = cache.scan(now, position, 10);
        assert!(flows.len() <= 10);
        seen_ids.extend(flows.iter().map(|flow| flow.session.session_id));
        if let Some(session) = closing_sessions.next() {
            assert!(touch_session(&mut cache, now, session, Usage::Closing));
        }
    }
    assert_eq!(seen_ids.len(), sessions.len());
}

#[test]
fn entry_expires_after_a_pause_of_a_month() {
    let mut cache = SessionCache::new(10, IDLE_TIMEOUT, 1);
    cache.insert(Instant::ZERO, &create_session(0, 1, true));
    cache.sweep(Instant::ZERO + Duration::from_secs(30 * 24 * 3600));
    assert_eq!(cache.len(), 0);
}
