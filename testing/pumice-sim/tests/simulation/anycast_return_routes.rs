//! Inside endpoints that choose their gateways, and whose outside peers use the anycast address.

use pumice_sim::{ANYCAST, Connection, SECOND, SERVER, SERVICE};

use crate::plain_site::Site;

#[test]
fn inside_endpoint_leaves_a_gateway_that_cannot_send_to_its_anycast_peer() {
    for (is_device, is_upload) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut site = Site::new();
        site.cluster.add_gateways::<2>();
        let cluster = &mut site.cluster;
        let inside = match is_device {
            true => cluster.add_backend(1),
            false => cluster.add_client(1),
        };
        cluster.agent_config.anycast = Some(ANYCAST);
        let outside = match is_device {
            true => cluster.add_device(),
            false => cluster.add_server(),
        };
        let (client, destination) = match is_device {
            true => (outside, SERVICE),
            false => (inside, SERVER),
        };
        cluster.wait_until_ready();
        let connections = [(); 8].map(|()| cluster.connect(client, destination));
        for Connection { opener, acceptor } in connections {
            cluster.exchange(opener, acceptor);
        }
        cluster.run_for(5 * SECOND);
        cluster.cut_link(site.gateways[0], outside);
        for Connection { opener, acceptor } in connections {
            let (sender, receiver) = match is_upload {
                true => (opener, acceptor),
                false => (acceptor, opener),
            };
            let length = cluster.get_flow(receiver).received.len();
            cluster.send(sender, &[7; 1_000_000]);
            cluster.run_for(6 * SECOND);
            let new_length = cluster.get_flow(receiver).received.len() - length;
            assert_eq!(
                new_length, 1_000_000,
                "is_device={is_device} is_upload={is_upload}"
            );
        }
    }
}
