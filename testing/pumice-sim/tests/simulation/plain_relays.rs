//! Plain flows that routers send to a gateway that cannot serve them itself.

use pumice_sim::{ANYCAST, End, ProcessId, SECOND, SERVICE};
use pumice_wire::{Frame, InnerAddress};

use crate::fixtures::count_frames;
use crate::plain_site::Site;

impl Site {
    /// Opens the first flow of `acceptor`.
    fn open_first_flow(
        &mut self,
        opener: ProcessId,
        acceptor: ProcessId,
        destination: InnerAddress,
    ) -> [End; 2] {
        self.cluster.wait_until_ready();
        let opener = self.cluster.start_connect(opener, 0, destination);
        self.cluster.run_for(SECOND);
        let acceptor = End {
            process: acceptor,
            index: 0,
        };
        self.cluster.exchange(opener, acceptor);
        [opener, acceptor]
    }
}

#[test]
fn gateway_that_does_not_know_an_anycast_backend_relays_its_segments() {
    let mut site = Site::new();
    site.cluster.agent_config.anycast = Some(ANYCAST);
    let backend = site.cluster.add_backend(1);
    let [opener, acceptor] = site.open_first_flow(site.peer, backend, SERVICE);
    site.cluster.cut_link(site.gateways[0], backend);
    site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.run_for(5 * SECOND);
    site.cluster.exchange(opener, acceptor);
}

#[test]
fn gateway_that_restarts_with_another_egress_rule_sends_no_segment_to_its_owner() {
    for anycast in [None, Some(ANYCAST)] {
        let mut site = Site::new();
        site.cluster.agent_config.anycast = anycast;
        let [other_host, host] = [1, 2].map(|id| site.cluster.add_client(id));
        let [opener, acceptor] = site.open_first_flow(host, site.peer, site.get_server_address());
        // Each host's ports now belong to the previous one.
        site.cluster.settings.egress_rules[0].ports = 1040..=2063;
        let gateway = site.cluster.restart_gateway(site.gateways[0]);
        site.cluster.send(acceptor, b"early");
        site.cluster.run_for(5 * SECOND);
        let controller = &site.cluster.get_gateway(gateway).unwrap().controller;
        assert!(controller.inspect().get_start_refusal().is_some());
        site.cluster.exchange(acceptor, opener);
        let other_address = site.cluster.get_address(other_host);
        let segment_count = count_frames(&site.cluster, |datagram, frame| {
            datagram.destination == other_address && matches!(frame, Frame::Plain { .. })
        });
        assert_eq!(segment_count, 0);
    }
}
