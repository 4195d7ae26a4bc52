//! Gateways that know from their last run that they may be stale, or that their wall clock is behind the cluster time.

use pumice_wire::EvictionTarget;

use super::discovery::REVOKED_ID;
use super::*;
use crate::fixtures::get_public_address;

#[derive(Clone, Default)]
pub(super) struct Disk {
    config: Option<Vec<u8>>,
    last_run: Option<Vec<u8>>,
}

impl Disk {
    /// The disk after a process that has started with `self` and has saved `changes`.
    pub(super) fn apply_changes(self, changes: Self) -> Self {
        Self {
            config: changes.config.or(self.config),
            last_run: changes.last_run.or(self.last_run),
        }
    }
}

impl Site {
    /// Ends the gateway, with a drain if `is_drained`, and returns what it has saved.
    pub(super) fn stop_gateway(&mut self, index: usize, is_drained: bool) -> Disk {
        if is_drained {
            self.call_gateway(index, |own, now| own.start_drain(now));
            self.cluster.run_for(SECOND);
            self.call_gateway(index, |own, now| own.record_stop(now));
        }
        let disk = self.call_gateway(index, |own, now| Disk {
            config: own.poll_config_to_save(),
            last_run: own.poll_last_run_to_save(now),
        });
        self.cluster.kill(self.gateways[index]);
        self.cluster.update_membership();
        disk
    }

    pub(super) fn start_gateway(&mut self, index: usize, disk: &Disk) {
        // A cluster's first gateway otherwise skips the discovery while no endpoint runs.
        self.cluster.gateway_config.discovery_timeout = pumice_gateway::DISCOVERY_TIMEOUT;
        self.gateways[index] = self.cluster.restart_gateway(self.gateways[index]);
        self.call_gateway(index, |own, now| {
            (disk.last_run.iter()).for_each(|bytes| own.restore_last_run(now, bytes).unwrap());
            (disk.config.iter()).for_each(|bytes| own.restore_config(now, bytes).unwrap());
        });
    }

    /// Whether a new backend with `endpoint_id` gets a connection through gateway `index` within 10 s.
    fn is_new_backend_served(&mut self, index: usize, endpoint_id: u32) -> bool {
        self.route_through(index);
        let backend = self.cluster.add_backend(endpoint_id);
        for _ in 0..10 {
            self.cluster.start_connect(self.peer, 0, SERVICE);
            self.cluster.run_for(SECOND);
        }
        let flow_count = self.count_flows(backend);
        self.cluster.kill(backend);
        flow_count > 0
    }
}

/// Gateway 1 stops, gateway 0 revokes a backend and crashes, and the only host with a copy is paused.
fn stop_gateways_around_a_change(is_drained: bool) -> (Site, ProcessId, [Disk; 2]) {
    let mut site = Site::new();
    let holder = site.cluster.add_client(40);
    site.cluster.run_for(5 * SECOND);
    let stale_disk = site.stop_gateway(1, is_drained);
    site.revoke_backend_and_move_block();
    site.cluster.set_paused(holder, true);
    let current_disk = site.stop_gateway(0, false);
    (site, holder, [current_disk, stale_disk])
}

#[test]
fn drained_gateway_opens_no_flow_until_it_hears_a_former_member() {
    for is_copy_heard in [false, true] {
        let (mut site, holder, disks) = stop_gateways_around_a_change(true);
        site.start_gateway(1, &disks[1]);
        assert!(!site.is_new_backend_served(1, REVOKED_ID));
        let awaited = site.call_gateway(1, |own, _| own.inspect().get_awaited_gateways().to_vec());
        assert_eq!(awaited, [site.cluster.get_address(site.gateways[0])]);
        assert_eq!(
            site.apply_edit(1, rename_service),
            Err(SettingsError::CatchingUp)
        );
        if is_copy_heard {
            // The copy is later than the gateway's, but need not be the latest.
            site.cluster.set_paused(holder, false);
            assert!(!site.is_new_backend_served(1, REVOKED_ID));
            assert!(!site.is_new_backend_served(1, 3));
        }
        site.start_gateway(0, &disks[0]);
        assert!(!site.is_new_backend_served(1, REVOKED_ID));
        assert!(site.is_new_backend_served(1, 2));
    }
}

#[test]
fn drained_gateway_carries_established_flows_while_it_waits() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let connection = site.connect_ends([site.peer, backend], SERVICE);
    let disk = site.stop_gateway(1, true);
    site.stop_gateway(0, false);
    site.start_gateway(1, &disk);
    site.route_through(1);
    site.cluster.run_for(30 * SECOND);
    let awaited = site.call_gateway(1, |own, _| own.inspect().get_awaited_gateways().len());
    assert_eq!(awaited, 1);
    site.assert_request_arrives(connection);
}

#[test]
fn drained_gateway_opens_flows_once_its_former_members_are_evicted() {
    let (mut site, _, disks) = stop_gateways_around_a_change(true);
    site.start_gateway(1, &disks[1]);
    assert!(!site.is_new_backend_served(1, 2));
    let target = EvictionTarget::Gateway(site.cluster.get_address(site.gateways[0]));
    site.cluster.evict(site.gateways[1], target);
    assert!(site.is_new_backend_served(1, 2));
}

/// The drained gateway's disk gives host 41 the block whose ports host 40 now uses. Host 40 has the only later copy,
/// and resumes before the eviction that ends the gateway's wait if `is_copy_heard`.
fn check_tuples_with_a_stale_block_assignment(is_copy_heard: bool) {
    const BLOCK_LENGTH: usize = 16;
    let mut site = Site::new();
    let (first_host, server) = (site.cluster.add_client(40), site.get_server_address());
    site.cluster.run_for(5 * SECOND);
    let stale_disk = site.stop_gateway(1, true);
    site.revoke_backend_and_move_block();
    let old_flows = [(); BLOCK_LENGTH].map(|()| site.connect_ends([first_host, site.peer], server));
    let old_sources = old_flows.map(|flow| get_public_address(&site.cluster, flow));
    site.cluster.set_paused(first_host, true);
    site.stop_gateway(0, false);
    site.start_gateway(1, &stale_disk);
    site.route_through(1);

    let second_host = site.cluster.add_client(41);
    for is_paused in [true, !is_copy_heard] {
        site.cluster.set_paused(first_host, is_paused);
        site.cluster.run_for(4 * SECOND);
        site.cluster.start_connect(second_host, 0, server);
        site.cluster.run_for(4 * SECOND);
        for flow in old_flows {
            assert_eq!(site.cluster.get_flow(flow.acceptor).error, None);
        }
        assert_eq!(site.count_flows(site.peer), BLOCK_LENGTH);
    }

    let target = EvictionTarget::Gateway(site.cluster.get_address(site.gateways[0]));
    site.cluster.evict(site.gateways[1], target);
    // The connects that are still pending get their answers first.
    site.cluster.run_for(30 * SECOND);
    let new_flow = site.connect_ends([second_host, site.peer], server);
    assert!(
        !old_sources.contains(&get_public_address(&site.cluster, new_flow)),
        "two flows share a public tuple"
    );
    site.cluster.set_paused(first_host, false);
    for flow in old_flows {
        site.cluster.exchange(flow.opener, flow.acceptor);
    }
}

#[test]
fn drained_gateway_with_a_stale_block_assignment_shares_no_tuple() {
    check_tuples_with_a_stale_block_assignment(true);
}

#[test]
#[should_panic(expected = "two flows share a public tuple")]
fn known_issue_eviction_that_ends_a_drained_gateways_wait_shares_no_tuple() {
    check_tuples_with_a_stale_block_assignment(false);
}

#[test]
#[should_panic(expected = "the revoked backend is served")]
fn known_issue_crashed_gateway_that_starts_alone_keeps_a_revocation_that_it_has_missed() {
    let (mut site, _, disks) = stop_gateways_around_a_change(false);
    site.start_gateway(1, &disks[1]);
    assert!(
        !site.is_new_backend_served(1, REVOKED_ID),
        "the revoked backend is served"
    );
}

/// The only running host has been paused since before the change, so its copy is as old as the gateway's.
#[test]
fn drained_gateway_keeps_a_revocation_that_its_first_endpoint_has_missed_too() {
    let mut site = Site::new();
    let holder = site.cluster.add_client(40);
    site.cluster.run_for(5 * SECOND);
    let stale_disk = site.stop_gateway(1, true);
    site.cluster.set_paused(holder, true);
    (site.apply_edit(0, |own| {
        _ = own
            .revoked_endpoints
            .insert(pumice_wire::EndpointId(REVOKED_ID))
    }))
    .unwrap();
    site.stop_gateway(0, false);
    site.cluster.run_for(SECOND);
    site.start_gateway(1, &stale_disk);
    assert!(!site.is_new_backend_served(1, REVOKED_ID));
    site.cluster.set_paused(holder, false);
    assert!(
        !site.is_new_backend_served(1, REVOKED_ID),
        "the revoked backend is served"
    );
}

/// A new gateway fetches the stale copy, and must neither use it nor confirm it.
#[test]
fn gateway_without_state_waits_with_a_drained_peer() {
    let (mut site, _, disks) = stop_gateways_around_a_change(true);
    site.start_gateway(1, &disks[1]);
    [site.gateways[0]] = site.cluster.add_gateways();
    for index in [0, 1] {
        assert!(!site.is_new_backend_served(index, REVOKED_ID));
    }
}

#[test]
fn whole_site_restarts_without_an_operator() {
    // Whether each gateway drains, and the gateways that start again.
    let cases: [(bool, &[usize]); 4] =
        [(false, &[0]), (false, &[1]), (true, &[1]), (true, &[0, 1])];
    for (is_drained, indexes) in cases {
        let mut site = Site::new();
        let host = site.cluster.add_client(40);
        site.cluster.run_for(5 * SECOND);
        site.cluster.kill(host);
        let disks = [0, 1].map(|index| site.stop_gateway(index, is_drained));
        (indexes.iter()).for_each(|&index| site.start_gateway(index, &disks[index]));
        for &index in indexes {
            assert!(
                site.is_new_backend_served(index, 2),
                "{is_drained} {indexes:?}"
            );
        }
    }
}

/// Each has missed the other's drain.
#[test]
fn gateways_that_await_each_other_both_open_flows() {
    let mut site = Site::new();
    let host = site.cluster.add_client(40);
    site.cluster.run_for(5 * SECOND);
    site.cluster.kill(host);
    for index in [0, 1] {
        site.call_gateway(index, |own, now| own.record_stop(now));
        site.cluster.run_for(SECOND / 10);
    }
    let disks = [0, 1].map(|index| site.stop_gateway(index, false));
    (0..2).for_each(|index| site.start_gateway(index, &disks[index]));
    (0..2).for_each(|index| assert!(site.is_new_backend_served(index, 2)));
}

/// The old process's clock has advanced the cluster time by an hour, and no other process knows that.
#[test]
fn successor_wins_after_a_restart_of_all_gateways_with_their_saved_cluster_time() {
    const HOUR_MILLIS: u64 = 3_600_000;
    let mut site = Site::new();
    site.cluster.wall_clock_millis += HOUR_MILLIS;
    let old_backend = site.cluster.add_backend(1);
    site.cluster.wall_clock_millis -= HOUR_MILLIS;
    site.cluster.run_for(5 * SECOND);
    site.cluster.set_paused(old_backend, true);
    // Its uptime at the first contact exceeds the time that the old process had run at the save.
    let address = site.cluster.create_address(1, 9);
    let successor = site.cluster.add_backend_at(1, address);
    let disks = [0, 1].map(|index| site.stop_gateway(index, false));
    site.cluster.run_for(30 * SECOND);
    (0..2).for_each(|index| site.start_gateway(index, &disks[index]));
    site.cluster.run_for(10 * SECOND);
    let connection = site.connect_ends([site.peer, successor], SERVICE);
    site.cluster.set_paused(old_backend, false);
    site.cluster.run_for(10 * SECOND);
    site.assert_request_arrives(connection);
}

/// The same happens to a disk from before a return to version 0.4.0.
#[test]
fn only_disk_of_a_lost_history_conflicts_with_the_next_one_and_keeps_its_revocation() {
    let mut site = Site::new();
    site.apply_edit(0, |own| {
        own.revoked_endpoints = [pumice_wire::EndpointId(REVOKED_ID)].into()
    })
    .unwrap();
    site.cluster.run_for(SECOND);
    let disk = site.stop_gateway(1, false);
    site.start_gateway(0, &Disk::default());
    site.cluster.run_for(5 * SECOND);
    site.apply_edit(0, rename_service).unwrap();
    site.start_gateway(1, &disk);
    site.cluster.run_for(5 * SECOND);
    assert!(
        [0, 1]
            .iter()
            .all(|&index| site.get_status(index).conflict.is_some())
    );
    assert!(!site.is_new_backend_served(0, REVOKED_ID));
    assert!(site.is_new_backend_served(0, 2));
}
