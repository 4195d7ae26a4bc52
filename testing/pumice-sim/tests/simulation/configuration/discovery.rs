//! Starts of all gateways with absent, stale or current state. The order of the copies' arrivals must not matter.

use pumice_gateway::{Affinity, Service};
use pumice_wire::EndpointId;

use super::*;
use crate::affinity_site::AffinitySite;
use crate::datagram_site::DatagramSite;
use crate::fixtures::get_public_address;

const BLOCK_LENGTH: usize = 16;
pub(super) const REVOKED_ID: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SavedState {
    Absent,
    Stale,
    Current,
}

impl Site {
    /// The configuration that gateway 0 would save. It must have changed since the last call.
    pub(super) fn save_config(&mut self) -> Vec<u8> {
        self.call_gateway(0, |own, _| own.poll_config_to_save().unwrap())
    }

    /// Kills both gateways, and starts each with its item of `saved_configs`.
    pub(super) fn start_all_with(&mut self, saved_configs: [Option<&Vec<u8>>; 2]) {
        self.cluster.kill(self.gateways[1]);
        for (index, bytes) in saved_configs.into_iter().enumerate() {
            self.gateways[index] = self.cluster.restart_gateway(self.gateways[index]);
            if let Some(bytes) = bytes {
                (self.call_gateway(index, |own, now| own.restore_config(now, bytes))).unwrap();
            }
        }
    }

    pub(super) fn count_flows(&self, endpoint: ProcessId) -> usize {
        self.cluster.get_endpoint(endpoint).unwrap().flows.len()
    }

    /// Revokes [`REVOKED_ID`], and gives host 40 the block that the file gives host 41.
    pub(super) fn revoke_backend_and_move_block(&mut self) {
        let mut rules = self.cluster.settings.egress_rules.clone();
        rules[0].ports = 1040..=2063;
        self.apply_edit(0, |own| own.egress_rules.clear()).unwrap();
        self.cluster.run_for(SECOND);
        (self.update_config(0, ConfigAction::ResetRetiredFlows)).unwrap();
        self.cluster.run_for(RELEASE_TIME);
        self.apply_edit(0, |own| {
            own.egress_rules = rules;
            own.revoked_endpoints.insert(EndpointId(REVOKED_ID));
        })
        .unwrap();
        self.cluster.run_for(2 * SECOND);
    }
}

pub(super) fn add_service_port(settings: &mut Settings, port_offset: u16) {
    let address = InnerAddress {
        port: SERVICE.port + port_offset,
        ..SERVICE
    };
    let service = Service::new_public(settings.services[0].service_id, address);
    settings.services.push(service);
}

/// The revoked backend has an older copy, and is heard 1.5 s before the backend with the latest generation.
#[test]
fn revoked_backend_gets_no_datagram_during_the_discovery() {
    for affinity in [Affinity::None, Affinity::Tuple] {
        let mut site = AffinitySite::new(0);
        site.site = DatagramSite::with_affinity(0, affinity);
        let (mut site, [gateway]) = site.start(2);
        let (revoked_backend, holder) = (site.backends[0], site.backends[1]);
        let cluster = &mut site.site.cluster;
        cluster.set_paused(revoked_backend, true);
        let mut shared = cluster.settings.shared.clone();
        shared.revoked_endpoints.insert(EndpointId(REVOKED_ID));
        let result = cluster.update_gateway(gateway, |own, now| {
            (own.controller).update_config(now, &ConfigAction::Apply(shared).into())
        });
        result.unwrap().unwrap();
        cluster.run_for(2 * SECOND);
        cluster.set_paused(holder, true);
        cluster.run_for(SECOND);
        let gateway = cluster.restart_gateway(gateway);
        cluster.set_paused(revoked_backend, false);
        let address = cluster.get_address(gateway);
        for step in 0..100 {
            site.site.cluster.set_paused(holder, step < 15);
            site.send_request(address, step, 8);
            site.run_for(SECOND / 10);
        }
        let backends = Vec::from_iter(site.take_deliveries().into_iter().map(|(_, id)| id));
        assert!(!backends.contains(&revoked_backend), "{affinity:?}");
        assert!(backends.contains(&holder), "{affinity:?}");
    }
}

/// Only `holder` has the latest generation. Before it is heard, the gateways meet a new host with a pending connect,
/// and a revoked backend, which may have an older copy.
#[test]
fn copy_within_the_discovery_timeout_protects_tuples_and_revocations() {
    use SavedState::{Absent, Current, Stale};
    let states = [
        [Absent, Absent],
        [Stale, Stale],
        [Absent, Stale],
        [Stale, Current],
    ];
    for (states, has_older_copy) in states
        .into_iter()
        .flat_map(|own| [(own, false), (own, true)])
    {
        for delay in [0, SECOND / 2, 3 * SECOND / 2] {
            let case = format!("states={states:?} has_older_copy={has_older_copy} delay={delay}");
            let mut site = Site::new();
            let (holder, server) = (site.cluster.add_client(40), site.get_server_address());
            let old_backend = has_older_copy.then(|| site.cluster.add_backend(REVOKED_ID));
            site.cluster.run_for(5 * SECOND);
            let stale_config = site.save_config();
            (old_backend.iter()).for_each(|&id| site.cluster.set_paused(id, true));
            site.revoke_backend_and_move_block();
            let current_config = site.save_config();
            let old_flows =
                [(); BLOCK_LENGTH].map(|()| site.connect_ends([holder, site.peer], server));

            site.cluster.set_paused(holder, true);
            site.start_all_with(states.map(|state| match state {
                Absent => None,
                Stale => Some(&stale_config),
                Current => Some(&current_config),
            }));
            let backend = old_backend.unwrap_or_else(|| site.cluster.add_backend(REVOKED_ID));
            site.cluster.set_paused(backend, false);
            let client = site.cluster.add_plain_peer(1);
            let new_host = site.cluster.add_client(41);
            let opener = site.cluster.start_connect(new_host, 0, server);
            for step in 0..40 {
                site.cluster.set_paused(holder, step * SECOND / 10 < delay);
                site.cluster.start_connect(client, 0, SERVICE);
                site.cluster.run_for(SECOND / 10);
            }
            site.cluster.run_for(5 * SECOND);

            assert_eq!(site.count_flows(backend), 0, "{case}");
            assert_eq!(site.count_flows(site.peer), BLOCK_LENGTH + 1, "{case}");
            let acceptor = End {
                process: site.peer,
                index: BLOCK_LENGTH,
            };
            let source = get_public_address(&site.cluster, Connection { opener, acceptor });
            for flow in old_flows {
                assert_ne!(get_public_address(&site.cluster, flow), source, "{case}");
                site.cluster.exchange(flow.opener, flow.acceptor);
            }
        }
    }
}

/// Two hosts have copies of different age, and the gateways start with a file that adds a third address.
fn check_entries_after_copies(state: SavedState, delays: [u64; 2]) {
    let case = format!("state={state:?} delays={delays:?}");
    let mut site = Site::new();
    let hosts = [40, 41].map(|id| site.cluster.add_client(id));
    site.cluster.run_for(5 * SECOND);
    let (stale_config, mut expected) = (site.save_config(), site.cluster.settings.clone());
    for (port_offset, host) in (1..).zip(hosts) {
        (site.apply_edit(0, |own| add_service_port(own, port_offset))).unwrap();
        add_service_port(&mut expected, port_offset);
        site.cluster.run_for(2 * SECOND);
        site.cluster.set_paused(host, true);
    }
    let current_config = site.save_config();
    add_service_port(&mut site.cluster.settings, 3);
    add_service_port(&mut expected, 3);
    site.start_all_with(
        [match state {
            SavedState::Absent => None,
            SavedState::Stale => Some(&stale_config),
            SavedState::Current => Some(&current_config),
        }; 2],
    );
    site.cluster.add_backend(2);
    for step in 0..150 {
        for (host, delay) in hosts.into_iter().zip(delays) {
            site.cluster.set_paused(host, step * SECOND / 10 < delay);
        }
        site.cluster.run_for(SECOND / 10);
    }
    for index in [0, 1] {
        assert_eq!(site.get_status(index).conflict, None, "{case}");
        let settings = site.call_gateway(index, |own, _| own.get_settings().clone());
        assert_eq!(expected.list_changes(&settings), [], "{case}");
    }
}

#[test]
fn entries_do_not_depend_on_when_copies_arrive() {
    let delays = [0, SECOND / 2, 3 * SECOND / 2, 5 * SECOND, 9 * SECOND];
    for state in [SavedState::Absent, SavedState::Stale, SavedState::Current] {
        for first_delay in delays {
            for second_delay in delays {
                check_entries_after_copies(state, [first_delay, second_delay]);
            }
        }
    }
}

/// The files, and the state of the paused gateway, still have the revocation.
#[test]
fn stale_gateway_ends_no_backend_whose_revocation_is_lifted() {
    for is_paused in [false, true] {
        let mut site = Site::with_config(|cluster| {
            (cluster.settings.revoked_endpoints).insert(EndpointId(REVOKED_ID));
        });
        let device = site.cluster.add_device();
        let other_host = site.cluster.add_client(40);
        site.cluster.run_for(5 * SECOND);
        site.cluster.kill(other_host);
        site.cluster.set_paused(site.gateways[1], is_paused);
        if is_paused {
            // It must learn the change from the backend.
            site.cluster.cut_link(site.gateways[0], site.gateways[1]);
        }
        let mut shared = site.cluster.settings.shared.clone();
        shared.revoked_endpoints.clear();
        let update = ConfigUpdate {
            expected_version: Some(site.get_status(0).version),
            ..ConfigAction::Apply(shared.clone()).into()
        };
        site.update_config(0, update).unwrap();
        site.cluster.run_for(SECOND);
        let backend = site.cluster.add_backend(REVOKED_ID);
        let client = site.cluster.add_client(41);
        site.cluster.run_for(3 * SECOND);
        let connections = [device, client].map(|opener| site.cluster.connect(opener, SERVICE));
        site.cluster.set_paused(client, true);
        match is_paused {
            true => site.cluster.set_paused(site.gateways[1], false),
            false => {
                site.cluster.set_paused(backend, true);
                site.start_all_with([None; 2]);
                site.cluster.send(connections[0].opener, b"early");
                site.cluster.run_for(SECOND);
                site.cluster.set_paused(backend, false);
            }
        }
        site.cluster.run_for(5 * SECOND);
        site.assert_in_force(&shared);
        site.cluster.set_paused(client, false);
        for connection in connections {
            site.assert_request_arrives(connection);
        }
    }
}

/// The API has removed the file's egress rule, and the only copy of that is late.
#[test]
fn late_copy_retires_a_released_rule_that_has_opened_flows_meanwhile() {
    for state in [SavedState::Absent, SavedState::Stale] {
        let mut site = Site::new();
        let (holder, server) = (site.cluster.add_client(40), site.get_server_address());
        site.cluster.run_for(70 * SECOND);
        let stale_config = Some(site.save_config()).filter(|_| state == SavedState::Stale);
        site.apply_edit(0, |own| own.egress_rules.clear()).unwrap();
        site.cluster.run_for(RELEASE_TIME);
        // Only a later generation gives the host a copy without the retired rule.
        site.apply_edit(0, |own| add_service_port(own, 1)).unwrap();
        let expected = site.call_gateway(0, |own, _| own.get_settings().clone());
        site.cluster.run_for(2 * SECOND);
        site.cluster.set_paused(holder, true);
        site.start_all_with([stale_config.as_ref(); 2]);
        let new_host = site.cluster.add_client(41);
        site.cluster.run_for(5 * SECOND);
        let connection = site.connect_ends([new_host, site.peer], server);
        site.cluster.set_paused(holder, false);
        site.cluster.run_for(10 * SECOND);
        site.assert_in_force(&expected);
        site.assert_request_arrives(connection);
        site.assert_connection_is_refused(new_host, server);
    }
}

/// Each gateway has registered a backend before the two meet.
#[test]
fn file_without_shared_keys_yields_to_any_other() {
    let mut site = Site::new();
    let expected = site.cluster.settings.clone();
    site.cluster.settings.shared = SharedConfig::default();
    site.gateways[1] = site.cluster.restart_gateway(site.gateways[1]);
    let [first, second] = site.gateways;
    let mut rules = vec![
        site.cluster.cut_link(first, second),
        site.cluster.cut_link(second, first),
    ];
    for (endpoint_id, unheard_gateway) in [(1, second), (2, first)] {
        let backend = site.cluster.add_backend(endpoint_id);
        rules.push(site.cluster.cut_link(backend, unheard_gateway));
    }
    site.cluster.run_for(5 * SECOND);
    assert_eq!(site.call_gateway(1, |own, _| own.get_leased_count()), 1);
    rules
        .into_iter()
        .for_each(|id| site.cluster.network.remove_rule(id));
    site.cluster.run_for(5 * SECOND);
    site.assert_in_force(&expected);
    for index in [0, 1] {
        let status = site.get_status(index);
        assert_eq!((status.conflict, status.version.generation), (None, 1));
    }
}

/// The service is not in the file. The gateway is still discovering, or has learnt the version and fetches it.
#[test]
fn gateway_that_may_be_stale_refuses_no_connection() {
    for is_restarted in [true, false] {
        let mut site = Site::new();
        site.cluster.add_backend(1);
        let device = site.cluster.add_device();
        site.cluster.run_for(5 * SECOND);
        let receiver_ip = site.cluster.get_address(site.gateways[1]).ip();
        let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            let is_page = |frame| matches!(frame, pumice_wire::Frame::ConfigPage { .. });
            datagram.destination.ip() == receiver_ip && datagram.iter_frames().any(is_page)
        });
        let mut address = SERVICE;
        address.port += 1;
        site.apply_edit(0, |own| add_service_port(own, 1)).unwrap();
        if is_restarted {
            site.gateways[1] = site.cluster.restart_gateway(site.gateways[1]);
        }
        site.cluster.run_for(SECOND / 100);
        site.cluster.cut_link(device, site.gateways[0]);
        let opener = site.cluster.start_connect(device, 0, address);
        site.cluster.run_for(SECOND);
        site.cluster.network.remove_rule(rule);
        site.cluster.finish_connect(opener);
    }
}
