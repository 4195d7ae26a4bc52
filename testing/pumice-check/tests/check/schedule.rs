//! The flows and events that a seed produces.

use pumice_check::*;

use crate::fixture::*;

fn create_schedule(text: &str) -> Schedule {
    Schedule::new(parse_scenario(text)).unwrap()
}

fn list_actions(schedule: &Schedule) -> Vec<(Action, Target)> {
    let operations = schedule.events().iter().map(|event| &event.operation);
    operations
        .filter_map(|operation| match *operation {
            Operation::Process { action, target } => Some((action, target)),
            _ => None,
        })
        .collect()
}

#[test]
fn shards_partition_a_class_in_time_order_with_exponential_gaps() {
    let schedule = create_schedule(&SCENARIO.replace("rate = 20", "rate = 15000"));
    let all: Vec<_> = schedule.iter_opens(1, 0, 1).collect();
    assert_eq!(all.len(), 150_000);
    assert!(all.last().unwrap().0 < 10 * SECOND);
    let mut merged = Vec::new();
    for shard in 0..7 {
        let opens: Vec<_> = schedule.iter_opens(1, shard, 7).collect();
        assert!(opens.is_sorted() && opens.iter().all(|(_, flow)| flow.index() % 7 == shard));
        merged.extend(opens);
    }
    merged.sort();
    assert!(merged == all);
    // Three times the mean gap is 200 us, which a Poisson process exceeds with probability e^-3.
    let long_gap_count = all
        .windows(2)
        .filter(|pair| pair[1].0 - pair[0].0 > 200)
        .count();
    assert!((7000..7900).contains(&long_gap_count), "{long_gap_count}");
}

#[test]
fn long_flows_open_evenly_and_exchange_periodically() {
    let schedule = create_schedule(SCENARIO);
    for (opened_at, flow) in schedule.iter_opens(0, 0, 1) {
        assert_eq!(opened_at, flow.index() * 125 * MILLISECOND);
        let get_next = |&after: &Micros| schedule.get_next_exchange_time(flow, after);
        let times: Vec<_> = std::iter::successors(get_next(&opened_at), get_next).collect();
        assert!(
            times[0] <= opened_at + 4 * SECOND && times.last().unwrap() + 4 * SECOND >= 10 * SECOND
        );
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] == 4 * SECOND));
        assert_eq!(
            schedule.count_periodic_exchanges(flow, opened_at, NEVER),
            times.len() as u64
        );
        assert_eq!(
            schedule.count_periodic_exchanges(flow, opened_at, times[1]),
            1
        );
    }
}

#[test]
fn destinations_follow_zipf() {
    let text = SCENARIO
        .replace("servers = 1", "servers = 3")
        .replace("rate = 20", "rate = 11000\nskew = 1");
    let schedule = create_schedule(&text);
    let mut counts = [0_u32; 3];
    (0..110_000)
        .for_each(|index| counts[schedule.get_destination(FlowId::new(1, index)) as usize] += 1);
    for (count, expected) in counts.into_iter().zip([60_000, 30_000, 20_000]) {
        assert!(count.abs_diff(expected) < 700, "{counts:?}");
    }
}

#[test]
fn any_draws_only_eligible_targets_and_depends_on_the_seed() {
    let events = "
        [[events]]\nat = '1s'\naction = 'add'\ntargets = ['gateway:any', 'gateway:any']
        [[events]]\nat = '2s'\naction = 'pause'\ntargets = ['gateway:any']
        [[events]]\nat = '3s'\naction = 'resume'\ntargets = ['gateway:any', 'gateway:any']
        [[events]]\nat = '4s'\nevery = '1s'\naction = 'kill'\ntargets = ['gateway:any']";
    let list_for_seed = |seed: u64| {
        list_actions(&create_schedule(
            &(SCENARIO.replace("seed = 1", &format!("seed = {seed}")) + events),
        ))
    };
    for seed in 0..20 {
        let actions = list_for_seed(seed);
        assert_eq!(actions, list_for_seed(seed));
        let mut indices: Vec<_> = actions.iter().map(|(_, target)| target.index).collect();
        assert_eq!((&indices[..2], indices[2]), (&[2, 3][..], indices[3]));
        indices[4..].sort();
        assert_eq!(indices[4..], [0, 1, 2, 3]);
    }
    assert!((1..20).any(|seed| list_for_seed(seed) != list_for_seed(0)));
}

#[test]
fn until_is_inclusive_and_via_leaves_the_range_open() {
    let burst = "[[events]]\naction = 'burst'\nflows = 'device'\noffset = 2\ncount = 3";
    let text = format!(
        "{SCENARIO}{burst}\nat = '2s'\nevery = '1s'\nuntil = '3s'\n{burst}\nat = '2s'\nvia = ['gateway:1']"
    );
    let schedule = create_schedule(&text);
    let events = schedule.events().iter();
    let ranges: Vec<_> = events
        .map(|event| {
            (
                event.at / SECOND,
                event.operation.get_flows().unwrap().indices.clone(),
            )
        })
        .collect();
    assert_eq!(ranges, [(2, 2..5), (2, 2..8), (3, 2..5)]);
}
