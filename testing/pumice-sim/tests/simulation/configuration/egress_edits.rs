//! Edits of egress rules apply at once, and only to new flows.

use std::net::IpAddr;

use ipnet::IpNet;
use pumice_gateway::{BlockSize, Destination, EgressRule};

use super::*;

const PARTNER_RULE_IP: [u8; 4] = [192, 0, 2, 200];

/// A partner's rule for host 40, before the site's general rule, and a flow on it.
fn create_partner_site() -> (Site, Connection) {
    let mut site = Site::with_config(|cluster| {
        let public = IpAddr::from(PARTNER_RULE_IP).into();
        let rule = EgressRule {
            block_size: BlockSize::Fixed(16),
            ..EgressRule::new(get_host_prefix(40), public, 1024..=1071)
        };
        cluster.settings.egress_rules.insert(0, rule);
    });
    let ends = [site.cluster.add_client(40), site.peer];
    let connection = site.connect_ends(ends, site.get_server_address());
    (site, connection)
}

fn get_host_prefix(host: u8) -> IpNet {
    IpAddr::from([172, 16, 0, host]).into()
}

impl Site {
    /// Opens a flow from `host`, and returns it with the source that the server sees.
    fn open_egress_flow(&mut self, host: ProcessId) -> (Connection, InnerAddress) {
        let connection = self.connect_ends([host, self.peer], self.get_server_address());
        let tuple = self.cluster.get_flow(connection.acceptor).tuple.unwrap();
        (connection, tuple.destination)
    }

    fn list_retired_flow_counts(&mut self) -> Vec<u64> {
        Vec::from_iter(self.get_status(1).retired.iter().map(|own| own.flow_count))
    }
}

/// A first allocation for the new list would give host 39 the block of host 40.
#[test]
fn added_host_moves_no_block_even_after_a_restart_of_all_gateways() {
    let (mut site, old) = create_partner_site();
    site.cluster.settings.egress_rules[0].inner = [39, 40].map(get_host_prefix).into();
    (0..2).for_each(|index| site.reload_gateway(index).unwrap());
    assert_eq!(site.count_retired(), [0, 0]);
    let new_host = site.cluster.add_client(39);
    site.cluster.run_for(3 * SECOND);
    site.restart_all_gateways();
    site.route_through(1);
    site.assert_request_arrives(old);
    for (host, ports) in [(old.opener.process, 1024..1040), (new_host, 1040..1056)] {
        let (_, source) = site.open_egress_flow(host);
        assert!(source.ip == IpAddr::from(PARTNER_RULE_IP) && ports.contains(&source.port));
    }
    assert_eq!(site.get_status(0).version.generation, 2);
}

#[test]
fn replaced_host_keeps_its_flow_and_gets_its_block_back_by_a_rollback() {
    let (mut site, old) = create_partner_site();
    let new_host = site.cluster.add_client(39);
    (site.apply_edit(0, |own| {
        own.egress_rules[0].inner = vec![get_host_prefix(39)]
    }))
    .unwrap();
    let (new, source) = site.open_egress_flow(new_host);
    assert!((1040..1056).contains(&source.port));
    let (_, source) = site.open_egress_flow(old.opener.process);
    assert_ne!(source.ip, IpAddr::from(PARTNER_RULE_IP));
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(site.list_retired_flow_counts(), [1]);
    site.update_config(1, ConfigAction::Rollback(1)).unwrap();
    let (_, source) = site.open_egress_flow(old.opener.process);
    assert!(source.ip == IpAddr::from(PARTNER_RULE_IP) && source.port < 1040);
    site.assert_request_arrives(old);
    site.assert_request_arrives(new);
}

#[test]
fn removed_hosts_of_a_prefix_are_released_while_the_others_have_flows() {
    let (mut site, connection) = create_outbound_site();
    let inner = "172.16.0.32/27".parse().unwrap();
    (site.apply_edit(0, |own| own.egress_rules[0].inner = vec![inner])).unwrap();
    assert_eq!(site.get_status(0).retired.len(), 2);
    site.cluster.run_for(RELEASE_TIME);
    assert_eq!(site.count_retired(), [0, 0]);
    site.assert_request_arrives(connection);
}

#[test]
fn narrowed_ports_retire_only_the_flows_to_other_ports() {
    for (port_offset, expected_counts) in [(0, &[][..]), (1, &[1])] {
        let (mut site, old) = create_partner_site();
        let server = site.get_server_address();
        let destination = Destination {
            prefix: server.ip.into(),
            ports: server.port + port_offset..=server.port + port_offset,
        };
        (site.apply_edit(0, |own| {
            own.egress_rules[0].destinations = Some(vec![destination])
        }))
        .unwrap();
        let (_, source) = site.open_egress_flow(old.opener.process);
        assert_eq!(source.ip == IpAddr::from(PARTNER_RULE_IP), port_offset == 0);
        site.cluster.run_for(RELEASE_TIME);
        assert_eq!(site.list_retired_flow_counts(), expected_counts);
        site.assert_request_arrives(old);
        (site.update_config(0, ConfigAction::ResetRetiredFlows)).unwrap();
        site.cluster.run_for(RELEASE_TIME);
        assert_eq!(
            site.cluster.get_flow(old.opener).error.is_some(),
            port_offset == 1
        );
    }
}

#[test]
fn draining_rule_leaves_its_flows_to_a_later_one_unless_it_is_exclusive() {
    let (mut site, old) = create_partner_site();
    (site.apply_edit(0, |own| own.egress_rules[0].is_draining = true)).unwrap();
    let (_, source) = site.open_egress_flow(old.opener.process);
    assert_ne!(source.ip, IpAddr::from(PARTNER_RULE_IP));
    (site.apply_edit(0, |own| own.egress_rules[0].is_exclusive = true)).unwrap();
    site.cluster.run_for(SECOND / 10);
    site.assert_connection_is_refused(old.opener.process, site.get_server_address());
    let other_host = site.cluster.add_client(41);
    site.open_egress_flow(other_host);
    site.assert_request_arrives(old);
}
