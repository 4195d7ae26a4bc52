//! A host whose routes give each gateway another source address, and then change.

use pumice_node::config::RouteConfig;

use super::*;
use crate::fixture::SERVICE_ADDRESS;

const SERVER_ADDRESS: &str = "198.51.100.1:443";

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Device,
    Backend,
    Client,
    Server,
}

fn set_sources(network: &Network, family: Family, source_numbers: [u8; 2]) {
    for (gateway_number, source_number) in [2, 3].into_iter().zip(source_numbers) {
        network.host.namespace.run(&format!(
            "ip route replace {} via {} src {}",
            family.get_ip(CLUSTER_SUBNET, gateway_number),
            family.get_ip(HOST_SUBNET, 1),
            family.get_ip(HOST_SUBNET, source_number),
        ));
    }
}

fn check_role(role: Role, family: Family) {
    let via = SocketAddr::new(family.get_ip(HOST_SUBNET, 3), 7500);
    let Some(mut network) = Network::start(family, |_, config| {
        let prefix = "198.51.100.0/24".to_owned().try_into().unwrap();
        config.routes.push(RouteConfig { prefix, via });
    }) else {
        return;
    };
    set_sources(&network, family, [2, 3]);
    let (opener_site, acceptor_site) = match role {
        Role::Backend | Role::Server => (&network.cluster, &network.host),
        _ => (&network.host, &network.cluster),
    };
    let fixture = &mut network.fixture;
    let (credential, destination, _acceptor) = if matches!(role, Role::Client | Role::Server) {
        let wildcard = match family {
            Family::Ipv4 => "0.0.0.0:7500",
            Family::Ipv6 => "[::]:7500",
        };
        let server = network.host.start_endpoint(EndpointConfig {
            bind: wildcard.parse().ok(),
            ..fixture.create_config(None)
        });
        let address = SERVER_ADDRESS.parse().unwrap();
        (network.host.runtime).spawn(serve_echo(server.listen(address).unwrap()));
        (Some(fixture.issue_credential()), address, server)
    } else {
        (None, SERVICE_ADDRESS, acceptor_site.start_backend(fixture))
    };
    let opener = opener_site.start_endpoint(fixture.create_config(credential.as_deref()));
    let runtime = &opener_site.runtime;
    let mut streams = open_streams(runtime, &opener, destination, 20);
    assert_echoes(runtime, &mut streams);
    set_sources(&network, family, [3, 2]);
    assert_echoes(runtime, &mut streams);
    network.fixture.cluster.kill_gateway(0).unwrap();
    assert_echoes(runtime, &mut streams);
    if role == Role::Backend {
        // The survivor knows the host by this address.
        let address = family.format_address(HOST_SUBNET, 3);
        (network.host.namespace).run(&format!("ip address delete {address} dev eth0"));
        assert_echoes(runtime, &mut streams);
    }
}

#[test]
fn every_role_keeps_its_flows_on_ipv4() {
    for role in [Role::Device, Role::Backend, Role::Client, Role::Server] {
        check_role(role, Family::Ipv4);
    }
}

#[test]
fn every_role_keeps_its_flows_on_ipv6() {
    for role in [Role::Device, Role::Backend, Role::Client, Role::Server] {
        check_role(role, Family::Ipv6);
    }
}
