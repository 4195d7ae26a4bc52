//! The quick set of seeds, the seeds that have failed before, and determinism.

use std::collections::BTreeSet;

use pumice_gateway::Event;
use pumice_sim::{
    FIRST_PLAIN_SEED, NAT_OFFSET, OFFLOAD_OFFSET, OTHER_SIZE_OFFSET, STORM_SEEDS, VANISH_OFFSET,
    run_seed, run_seeds,
};

const QUICK_SEED_COUNT: u64 = 2000;

#[test]
fn quick_seeds_keep_every_promise_and_reach_every_outcome() {
    let result = run_seeds(0..QUICK_SEED_COUNT, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    for outcome in Event::OUTCOMES {
        assert!(
            result.marks[&("event", outcome.get_name())] > 0,
            "no seed reached {outcome:?}"
        );
    }
    assert!(result.marks[&("flow", "swept")] > QUICK_SEED_COUNT);
    assert!(result.marks[&("event", Event::CookieSent.get_name())] > 0);
    for label in [
        "retired_keys",
        "wrong_key_files",
        "fenced_processes",
        "closed_windows",
    ] {
        assert!(result.marks[&("run", label)] > 0, "no seed has {label}");
    }
}

#[test]
fn seeds_keep_every_promise_behind_nats() {
    let result = run_seeds(NAT_OFFSET..NAT_OFFSET + QUICK_SEED_COUNT / 2, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    assert!(result.marks[&("event", Event::SessionMigrated.get_name())] > QUICK_SEED_COUNT / 2);
}

#[test]
fn seeds_with_storms_keep_every_promise_behind_nats() {
    let first_seed = NAT_OFFSET + STORM_SEEDS.start;
    let result = run_seeds(first_seed..first_seed + 100, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    assert!(result.marks[&("event", Event::SessionMigrated.get_name())] > 1000);
}

#[test]
fn seeds_with_vanished_devices_keep_every_promise() {
    let seeds = (0..300).chain(STORM_SEEDS.start..STORM_SEEDS.start + 50);
    let result = run_seeds(
        Vec::from_iter(seeds.map(|seed| seed + VANISH_OFFSET)),
        |_, _| {},
    );
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    assert!(result.marks[&("flow", "vanished")] > 1000);
}

#[test]
fn seeds_keep_every_promise_if_a_forwarder_handles_the_answers() {
    let seeds = (0..500)
        .chain(NAT_OFFSET..NAT_OFFSET + 200)
        .chain(STORM_SEEDS.take(100));
    let result = run_seeds(
        Vec::from_iter(seeds.map(|seed| seed + OFFLOAD_OFFSET)),
        |_, _| {},
    );
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
}

#[test]
fn seeds_with_zones_and_evictions_keep_every_promise() {
    let seeds = (0..500)
        .chain(STORM_SEEDS.take(20))
        .map(|seed| seed + pumice_sim::ZONE_OFFSET);
    let result = run_seeds(Vec::from_iter(seeds), |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    assert!(result.marks[&("run", "evictions")] > 200);
}

#[test]
fn seeds_with_plain_peers_zones_and_evictions_keep_every_promise() {
    let first_seed = pumice_sim::FIRST_PLAIN_ZONE_SEED;
    let result = run_seeds(first_seed..first_seed + 1000, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    for label in [
        "live stream",
        "lost stream",
        "evict zone",
        "fenced host",
        "fenced gateway",
    ] {
        let count = result.marks[&("plain", label)];
        assert!(count > 100, "{label}: {count}");
    }
}

#[test]
fn seeds_with_configuration_updates_keep_every_promise_and_lose_no_edit() {
    let seeds = [0, NAT_OFFSET].into_iter().flat_map(|offset| {
        let first_seed = pumice_sim::UPDATE_OFFSET + offset;
        first_seed..first_seed + 500
    });
    let result = run_seeds(Vec::from_iter(seeds), |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    for label in ["apply", "rollback", "conflict", "refused"] {
        let count = result.marks[&("update", label)];
        assert!(count > 10, "{label}: {count}");
    }
}

#[test]
fn seeds_with_plain_peers_list_edits_and_partitions_keep_every_promise() {
    let first_seed = pumice_sim::FIRST_PLAIN_UPDATE_SEED;
    let result = run_seeds(first_seed..first_seed + 1000, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    for label in [
        "live stream",
        "apply",
        "rollback",
        "conflict",
        "cut link between gateways",
    ] {
        let count = result.marks[&("plain", label)];
        assert!(count > 100, "{label}: {count}");
    }
}

#[test]
fn regression_seeds_keep_every_promise() {
    let lines = include_str!("regression_seeds.txt").lines();
    let words = lines
        .filter(|line| !line.starts_with('#'))
        .flat_map(str::split_whitespace);
    let seeds: Vec<u64> = words
        .map(|word| word.parse().unwrap())
        .flat_map(|seed| [seed, seed + OTHER_SIZE_OFFSET])
        .collect();
    let result = run_seeds(seeds, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
}

#[test]
fn a_seed_sends_the_same_bytes_at_the_same_times() {
    for seed in 0..200 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    assert_ne!(run_seed(0).digest, run_seed(1).digest);
}

#[test]
fn seeds_with_plain_peers_keep_every_promise() {
    let result = run_seeds(FIRST_PLAIN_SEED..FIRST_PLAIN_SEED + 2000, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    for mark in [
        ("plain", "live stream"),
        ("plain", "lost stream"),
        ("plain", "audited payload"),
        ("plain", "apply"),
        ("plain", "rollback"),
        ("plain", "conflict"),
        ("event", "packet_returned"),
        ("event", "unclaimed_segment_reset"),
    ] {
        let count = result.marks[&mark];
        assert!(count > 200, "{mark:?}: {count}");
    }
}

#[test]
fn payload_does_not_follow_a_syn_that_its_backend_never_accepted() {
    assert_seeds_pass(&[FIRST_PLAIN_SEED + 1803]);
}

#[test]
fn seeds_with_storms_keep_every_promise() {
    let result = run_seeds(STORM_SEEDS.start..STORM_SEEDS.start + 100, |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
    assert!(result.marks[&("event", Event::QueryQueued.get_name())] > 0);
}

/// Panics with the violations of `seeds`, if there are any.
fn assert_seeds_pass(seeds: &[u64]) {
    let result = run_seeds(seeds.to_vec(), |_, _| {});
    assert!(result.failures.is_empty(), "{:#?}", result.failures);
}

/// `journal/cluster-configuration.md` has their causes: SYN cookies, and hosts that a new gateway has not heard.
#[test]
fn seeds_with_early_releases_keep_every_promise() {
    let numbers = [997, 7643, 10_307, 10_954, 23_965, 34_463, 41_549, 44_893];
    assert_seeds_pass(&numbers.map(|number| FIRST_PLAIN_SEED + number));
}

// journal/bugs/fresh-seeds-are-late.md has the schedule and the cause of each seed below.

#[test]
fn receiving_device_behind_a_symmetric_nat_outlives_a_one_way_loss() {
    assert_seeds_pass(&[4_830_073_906]);
}

#[test]
fn ack_of_a_devices_probe_draws_no_further_probe() {
    assert_seeds_pass(&[4_565_125_218]);
}

#[test]
fn resend_is_prompt_after_routers_withdraw_a_failed_gateway() {
    assert_seeds_pass(&[810_000_027, 810_264_347, 1_820_084_000, 4_830_160_967]);
}

#[test]
fn resend_is_prompt_after_an_outage_with_long_delays() {
    assert_seeds_pass(&[810_354_887]);
}

#[test]
#[should_panic(expected = "P4 at")]
fn known_issue_acks_leave_a_dead_gateway_within_2_s() {
    assert_seeds_pass(&[
        2_000_690_005_671,
        563_111_307,
        1_564_135_386,
        1_000_569_034_261,
        4_000_567_094_595,
        8_000_563_031_415,
        8_000_568_088_431,
    ]);
}

#[test]
#[should_panic(expected = "P4 at")]
fn known_issue_resends_skip_dead_gateways_after_a_slow_handshake_or_repeated_restarts() {
    assert_seeds_pass(&[2_000_690_104_291, 2_000_000_009_500]);
}

#[test]
#[should_panic(expected = "P4 at")]
fn known_issue_gateway_that_was_paused_during_a_key_rotation_recovers_flows_within_2_s() {
    assert_seeds_pass(&[563_148_967]);
}

#[test]
fn queued_after_an_outage_leaves_the_backoff_short() {
    assert_seeds_pass(&[
        4_563_069_656,
        4_565_089_145,
        2_000_566_092_914,
        2_000_690_056_829,
    ]);
}

#[test]
fn gateway_with_an_unset_clock_resets_a_flow_promptly_before_the_first_config_copy() {
    assert_seeds_pass(&[
        563_199_694,
        1_564_085_982,
        2_000_690_167_010,
        2_000_934_004_609,
    ]);
}

#[test]
#[should_panic(expected = "after its deadline")]
fn known_issue_holder_without_a_backup_is_reset_if_its_device_has_forgotten_the_flow() {
    assert_seeds_pass(&[4_563_052_346]);
}

/// An eviction is 51 s old. Two retransmissions each find a new candidate, which restarts the wait for evidence.
#[test]
#[should_panic(expected = "P5: no reset")]
fn known_issue_lost_plain_flow_is_reset_within_5_s_while_its_candidates_change() {
    assert_seeds_pass(&[9_000_004_000_398_001_969]);
}

/// The only host keeps requesting the new generation across a cut link, and ignores the other gateway's offers.
#[test]
#[should_panic(expected = "P1: stream")]
fn known_issue_host_fetches_a_generation_from_the_gateway_that_it_reaches() {
    assert_seeds_pass(&[9_000_000_000_367_004_073]);
}

#[test]
#[should_panic(expected = "P4 at")]
fn known_issue_acks_of_a_device_leave_drained_gateways_within_2_s() {
    assert_seeds_pass(&[361_015_562]);
}

#[test]
fn seed_with_vanished_devices_and_a_small_recovery_table_keeps_every_promise() {
    assert_seeds_pass(&[1_000_569_020_466]);
}

#[test]
fn late_config_copy_keeps_the_flows_of_a_rule_that_it_has_released() {
    assert_seeds_pass(&[9_000_000_000_563_044_351]);
}

/// The gateway's discovery outlasts the time in which it hears only the superseded process.
#[test]
fn restarted_gateway_gives_no_flow_to_a_superseded_process_that_it_hears_first() {
    assert_seeds_pass(&[563_090_254, 1_564_090_896, 650_000_354]);
}

#[test]
#[should_panic(expected = "although backend:0 listens")]
fn known_issue_checker_allows_a_refusal_of_a_removed_service() {
    assert_seeds_pass(&[8_000_563_002_450]);
}

/// The link to the backend drops everything until 65 ms before the reset. The gateway sends no reset to an endpoint
/// without a lease, so no dropped datagram has the session, and no waiver applies.
#[test]
#[should_panic(expected = "after its deadline")]
fn known_issue_checker_allows_a_late_reset_of_a_backend_that_hears_no_gateway() {
    assert_seeds_pass(&[8_000_000_501_583]);
}

/// Every gateway settles on the older process of one identity, and no promise fails.
fn assert_older_process_wins(seed: u64) {
    let mut failures = run_seed(seed).failures;
    let last_failure = failures.pop().unwrap_or_default();
    assert!(
        last_failure.starts_with("divergence: a superseded") && last_failure.ends_with("is Ready"),
        "seed {seed}: {last_failure}"
    );
    let directories = BTreeSet::from_iter(failures.iter().map(|failure| {
        let parts = failure.split_once("is Ready and serves");
        parts.unwrap_or_else(|| panic!("seed {seed}: {failure}")).1
    }));
    assert_eq!(directories.len(), 1, "seed {seed}: {failures:#?}");
}

/// Only the predecessor has the cluster time, and a restarted gateway hears the successor first.
#[test]
fn successor_wins_although_the_first_survivor_has_missed_a_jump_of_the_cluster_time() {
    assert_seeds_pass(&[620_033_508, 650_054_149, 4_670_003_220, 2_000_566_093_727]);
}

/// The processes start 22 ms apart, and the round trip takes 24 ms.
#[test]
fn older_process_can_win_after_a_jump_if_both_start_within_a_round_trip() {
    assert_older_process_wins(891_010_712);
}

// journal/bugs/eviction-fences-a-replacement.md has the causes of the seeds below.

#[test]
fn eviction_of_a_young_endpoint_spares_a_replacement_whose_clock_is_behind() {
    assert_seeds_pass(&[4_000_891_201_470]);
}

#[test]
#[should_panic(expected = "gateway:3 is Draining")]
fn known_issue_eviction_spares_a_paused_gateway_after_a_jump_of_the_cluster_time() {
    assert_seeds_pass(&[4_000_700_009_376]);
}

#[test]
#[should_panic(expected = "gateway:1 is Draining")]
fn known_issue_eviction_spares_a_paused_gateway_with_an_unset_clock() {
    assert_seeds_pass(&[4_000_891_202_555]);
}
