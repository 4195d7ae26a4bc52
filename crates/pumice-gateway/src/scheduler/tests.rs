use super::*;

const FIRST: EndpointId = EndpointId(1);
const SECOND: EndpointId = EndpointId(2);

fn get_instant(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

/// Queues `count` requests, each of which is the identifier of its holder.
fn enqueue_requests(
    scheduler: &mut Scheduler<EndpointId>,
    millis: u64,
    id: EndpointId,
    class: Class,
    count: u64,
) {
    let digest = Default::default();
    for _ in 0..count {
        scheduler.enqueue(
            id,
            class,
            Entry {
                arrived_at: get_instant(millis),
                digest,
                request: id,
            },
        );
    }
}

/// Sends all that the windows allow.
fn send_requests(scheduler: &mut Scheduler<EndpointId>, now: Instant) -> Vec<EndpointId> {
    let (mut requests, mut run) = (Vec::new(), Vec::new());
    while let Some(class) = scheduler.get_sendable_class() {
        scheduler.take_run(now, class, u32::MAX, &mut run);
        for Entry { request, .. } in run.drain(..) {
            scheduler.acquire_slot(now, request);
            requests.push(request);
        }
    }
    requests
}

/// Queues 300,000 requests for one holder, and never lets its queue empty. Returns the size of each of 200
/// rounds, which lasts as many milliseconds as `get_round_trip` gives for its index and size.
fn run_rounds(get_round_trip: impl Fn(usize, u64) -> u64) -> Vec<u64> {
    let (mut scheduler, mut now) = (Scheduler::new(1024, 10), Instant::ZERO);
    enqueue_requests(&mut scheduler, 0, FIRST, Class::Inward, 300_000);
    let run_round = |index| {
        let (size, sent_at) = (send_requests(&mut scheduler, now).len() as u64, now);
        now += Duration::from_millis(get_round_trip(index, size));
        for _ in 0..size {
            scheduler.record_answer(now, FIRST, sent_at);
            scheduler.release_slot(now, FIRST);
        }
        let missing_count =
            1024u64.saturating_sub(scheduler.get_queued_count(Class::Inward) as u64);
        enqueue_requests(&mut scheduler, 0, FIRST, Class::Inward, missing_count);
        size
    };
    (0..200).map(run_round).collect()
}

#[test]
fn shortest_class_goes_first_with_its_oldest_queue_and_syns_go_last() {
    let mut scheduler = Scheduler::new(1024, 10);
    let requests = [
        (1, Class::Syn),
        (3, Class::Inward),
        (2, Class::Inward),
        (4, Class::Outward),
    ];
    for (millis, (id, class)) in (0..).zip(requests) {
        enqueue_requests(&mut scheduler, millis, EndpointId(id), class, 1);
    }
    assert!(!scheduler.can_send(Instant::ZERO, EndpointId(5), Class::Inward));
    assert_eq!(
        send_requests(&mut scheduler, Instant::ZERO),
        [4, 3, 2, 1].map(EndpointId)
    );
}

#[test]
fn full_window_of_one_holder_blocks_no_other() {
    let (mut scheduler, now) = (Scheduler::new(1024, 10), Instant::ZERO);
    enqueue_requests(&mut scheduler, 0, FIRST, Class::Inward, 100);
    assert_eq!(send_requests(&mut scheduler, now).len(), 64);
    assert!(
        scheduler.can_send(now, SECOND, Class::Syn)
            && !scheduler.can_send(now, FIRST, Class::Inward)
    );
    scheduler.release_slot(now, FIRST);
    assert_eq!(send_requests(&mut scheduler, now), [FIRST]);
    assert_eq!(scheduler.get_queued_count(Class::Inward), 35);
}

#[test]
fn announced_wait_is_that_of_the_older_requests_of_all_holders() {
    let mut scheduler = Scheduler::new(1024, 10);
    for (millis, id) in [(0, FIRST), (1, SECOND), (2, FIRST)] {
        enqueue_requests(&mut scheduler, millis, id, Class::Inward, 500);
    }
    while scheduler.poll_overdue(get_instant(201), |_| true).is_some() {}
    assert_eq!(
        scheduler.estimate_wait(SECOND, Class::Inward, 2000.0),
        Duration::from_millis(500)
    );
    assert_eq!(scheduler.get_deadline(), Some(get_instant(202)));
}

#[test]
fn syn_waits_out_a_short_backlog_but_not_a_lasting_one() {
    let mut scheduler = Scheduler::new(1024, 10);
    for (arrival_millis, refusal_millis) in [(0, 4000), (4500, 4700), (8700, 12_700)] {
        enqueue_requests(&mut scheduler, arrival_millis, FIRST, Class::Syn, 1);
        while let Some(overdue) = scheduler.poll_overdue(get_instant(refusal_millis - 1), |_| true)
        {
            assert!(matches!(overdue, Overdue::Delayed(..)));
        }
        let now = get_instant(refusal_millis);
        assert!(matches!(
            scheduler.poll_overdue(now, |_| true),
            Some(Overdue::Refused(_))
        ));
        assert!(scheduler.is_overloaded(now));
    }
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
    // The first is adopted on trial, and the second with the baseline's next period.
    for (millis, max_round_count) in [(400, 20), (1200, 72)] {
        let sizes = run_rounds(|index, _| if index == 0 { 1 } else { millis });
        let answer_count: u64 = sizes[..max_round_count].iter().sum();
        assert!(answer_count >= 300_000, "{sizes:?}");
        assert!(sizes[170..].iter().all(|&size| size >= 64), "{sizes:?}");
    }
}

#[test]
fn steady_delay_that_grows_with_the_window_is_no_longer_route() {
    // A request takes 5 ms, so the smallest shared window makes a queue of 320 ms. The rounds span
    // three periods of the baseline, and so three trials.
    let sizes = run_rounds(|index, size| if index == 0 { 1 } else { 1 + 5 * size });
    let large_count = sizes.iter().filter(|&&size| size > 64).count();
    assert!(
        large_count < 12 && sizes.iter().all(|&size| size <= 256),
        "{sizes:?}"
    );
}

#[test]
fn answers_to_syns_grow_the_shared_window_slowly() {
    let sizes = [Scheduler::record_answer, Scheduler::record_syn_answer].map(|record_answer| {
        let mut scheduler = Scheduler::<EndpointId>::new(64, 10);
        (0..200).for_each(|_| scheduler.acquire_slot(get_instant(1), FIRST));
        record_answer(&mut scheduler, get_instant(11), FIRST, get_instant(1));
        scheduler.shared_window.get_size()
    });
    assert_eq!(sizes, [129, 69]);
}

#[test]
fn syn_behind_an_unanswered_one_starts_before_it_is_refused() {
    let mut scheduler = Scheduler::<EndpointId>::new(1024, 10);
    for id in [FIRST, SECOND] {
        scheduler.record_syn_answer(get_instant(1), id, Instant::ZERO);
    }
    // Late answers shrink the window of `FIRST` below one request.
    for millis in (1000..9000).step_by(1000) {
        scheduler.record_syn_answer(get_instant(millis + 150), FIRST, get_instant(millis));
    }
    let sent_at = get_instant(10_000);
    scheduler.acquire_syn_slot(sent_at, FIRST);
    let timeout_at = sent_at + SYN_TIMEOUT / 2;
    let next_syn_at = scheduler.release_syn_slot(timeout_at, FIRST, sent_at);
    assert!(timeout_at < next_syn_at && next_syn_at < sent_at + SYN_TIMEOUT);
}

#[test]
fn syn_waits_while_only_the_forwarders_capacity_delays_a_miss() {
    let (mut scheduler, now) = (Scheduler::new(1024, 10), Instant::ZERO);
    scheduler.set_max_query_count(64);
    enqueue_requests(&mut scheduler, 0, FIRST, Class::Inward, 64);
    enqueue_requests(&mut scheduler, 1, SECOND, Class::Inward, 1);
    enqueue_requests(&mut scheduler, 2, EndpointId(3), Class::Syn, 1);
    assert_eq!(send_requests(&mut scheduler, now), [FIRST; 64]);
    scheduler.finish_queries(get_instant(3), FIRST, now, 1);
    assert_eq!(
        send_requests(&mut scheduler, get_instant(3)),
        [SECOND, EndpointId(3)]
    );
}

#[test]
fn answers_of_a_run_free_as_many_slots_as_single_ones() {
    for answer_count in [1, 2, 63, 64] {
        let [single_state, run_state] = [false, true].map(|is_run| {
            let (mut scheduler, now) = (Scheduler::<EndpointId>::new(1024, 10), get_instant(9));
            for (millis, id) in [(1, SECOND), (2, FIRST), (3, SECOND)] {
                (0..64).for_each(|_| scheduler.acquire_slot(get_instant(millis), id));
            }
            match is_run {
                true => scheduler.finish_queries(now, FIRST, get_instant(2), answer_count),
                false => (0..answer_count).for_each(|_| {
                    scheduler.record_answer(now, FIRST, get_instant(2));
                    scheduler.release_slot(now, FIRST);
                }),
            }
            let holder = &scheduler.holders[&FIRST];
            let sizes = [&holder.window, &scheduler.shared_window].map(Window::get_size);
            (holder.in_flight_count, sizes, scheduler.send_times)
        });
        assert_eq!(single_state, run_state, "answer_count = {answer_count}");
    }
}

#[test]
fn request_behind_silent_ones_draws_its_notice_on_time() {
    let mut scheduler = Scheduler::new(1024, 10);
    for (millis, needs_notice) in [(0, false), (5, false), (10, true), (15, false), (99, false)] {
        let entry = Entry {
            arrived_at: get_instant(millis),
            digest: Default::default(),
            request: needs_notice,
        };
        scheduler.enqueue(FIRST, Class::Inward, entry);
    }
    let mut events = Vec::new();
    while let Some(now) = scheduler.get_deadline() {
        while let Some(Overdue::Delayed(_, _, entry)) = scheduler.poll_overdue(now, |&own| own) {
            let needs_notice = entry.request;
            let delayed_count = scheduler.get_delayed_count(Class::Inward);
            events.push((now.as_millis(), needs_notice, delayed_count));
        }
    }
    assert_eq!(
        events,
        [
            (200, false, 2),
            (210, true, 3),
            (215, false, 4),
            (299, false, 5)
        ]
    );
}
