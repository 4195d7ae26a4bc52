use super::*;

const FIRST: EndpointId = EndpointId(1);
const SECOND: EndpointId = EndpointId(2);

fn get_instant(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

/// Sends all that the windows allow. Each request is the identifier of its holder.
fn send_requests(scheduler: &mut Scheduler<EndpointId>, now: Instant) -> Vec<EndpointId> {
    let mut requests = Vec::new();
    while let Some(holder_id) = scheduler.poll_request(Class::Syn) {
        scheduler.acquire_slot(now, holder_id);
        requests.push(holder_id);
    }
    scheduler.finish_turn();
    requests
}

/// Keeps one holder's queue full. Returns the size of each of 200 rounds, which lasts as many
/// milliseconds as `get_round_trip` gives for its index and size.
fn run_rounds(get_round_trip: impl Fn(usize, u64) -> u64) -> Vec<u64> {
    let (mut scheduler, mut now) = (Scheduler::new(1024), Instant::ZERO);
    (0..300_000).for_each(|_| scheduler.enqueue(now, FIRST, Class::Query, FIRST));
    let run_round = |index| {
        let (size, sent_at) = (send_requests(&mut scheduler, now).len() as u64, now);
        now += Duration::from_millis(get_round_trip(index, size));
        for _ in 0..size {
            scheduler.record_answer(now, FIRST, sent_at);
            scheduler.release_slot(FIRST);
        }
        size
    };
    (0..200).map(run_round).collect()
}

#[test]
fn queries_precede_syns_and_older_queues_precede_newer_ones() {
    let mut scheduler = Scheduler::new(1024);
    for (id, class) in [(1, Class::Syn), (3, Class::Query), (2, Class::Query)] {
        let now = get_instant(scheduler.queued_count as u64);
        scheduler.enqueue(now, EndpointId(id), class, EndpointId(id));
    }
    assert!(!scheduler.can_send(EndpointId(4), Class::Query));
    assert_eq!(
        send_requests(&mut scheduler, Instant::ZERO),
        [3, 2, 1].map(EndpointId)
    );
}

#[test]
fn full_window_of_one_holder_blocks_no_other() {
    let mut scheduler = Scheduler::new(1024);
    (0..100).for_each(|_| scheduler.enqueue(Instant::ZERO, FIRST, Class::Query, FIRST));
    assert_eq!(send_requests(&mut scheduler, Instant::ZERO).len(), 64);
    assert!(scheduler.can_send(SECOND, Class::Syn) && !scheduler.can_send(FIRST, Class::Query));
    scheduler.release_slot(FIRST);
    assert_eq!(send_requests(&mut scheduler, Instant::ZERO), [FIRST]);
    assert_eq!(scheduler.cancel_queries(Instant::ZERO, FIRST).count(), 35);
}

#[test]
fn window_settles_at_the_target_delay_of_a_bottleneck() {
    // Two requests take a millisecond.
    let sizes = run_rounds(|index, size| if index == 0 { 1 } else { 1 + size / 2 });
    assert!(
        sizes[50..].iter().all(|size| (96..=112).contains(size)),
        "{sizes:?}"
    );
}

#[test]
fn delay_that_does_not_depend_on_the_load_throttles_only_until_it_is_the_baseline() {
    let sizes = run_rounds(|index, _| if index == 0 { 1 } else { 400 });
    assert!(sizes[170..].iter().all(|&size| size >= 64), "{sizes:?}");
}
