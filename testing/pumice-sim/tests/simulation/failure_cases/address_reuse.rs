//! An inside endpoint gets the address that another one, which still runs, had before.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use pumice_agent::AgentState;
use pumice_sim::{FilterAction, ProcessId, SECOND, SERVICE, TestCluster};

use crate::fixtures::{assert_no_reset, clear_caches, exchange_all, open_flows};
use crate::plain_site::Site;

/// Two backends behind a NAT that gives each one of their two addresses.
struct SharedNat {
    backends: [ProcessId; 2],
    addresses: [SocketAddr; 2],
    is_exchanged: Rc<Cell<bool>>,
}

impl SharedNat {
    fn install(cluster: &mut TestCluster) -> Self {
        let backends = [1, 2].map(|endpoint_id| {
            cluster.agent_config.socket_identity = endpoint_id.into();
            cluster.add_backend(endpoint_id)
        });
        let addresses = backends.map(|backend| cluster.get_address(backend));
        let is_exchanged = Rc::new(Cell::new(false));
        let flag = Rc::clone(&is_exchanged);
        cluster.network.add_rule(move |datagram| {
            match (addresses.iter()).position(|&address| address == datagram.destination) {
                Some(index) if flag.get() => FilterAction::Redirect(addresses[1 - index]),
                _ => FilterAction::Pass,
            }
        });
        Self {
            backends,
            addresses,
            is_exchanged,
        }
    }

    fn exchange_addresses(&self, cluster: &mut TestCluster) {
        let is_exchanged = !self.is_exchanged.get();
        self.is_exchanged.set(is_exchanged);
        for (index, backend) in self.backends.into_iter().enumerate() {
            let address = self.addresses[index ^ usize::from(is_exchanged)];
            cluster.update_endpoint(backend, |endpoint, _| endpoint.address = address);
        }
    }
}

#[test]
fn backends_that_exchange_their_addresses_keep_their_flows() {
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        cluster.add_gateways::<2>();
        let nat = SharedNat::install(&mut cluster);
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let flows = open_flows(&mut cluster, device, SERVICE, 20);
        for delay in [0, SECOND / 10, SECOND, 10 * SECOND] {
            nat.exchange_addresses(&mut cluster);
            cluster.run_for(delay);
            assert!(exchange_all(&mut cluster, &flows) < 5 * SECOND);
        }
        cluster.run_for(10 * SECOND);
        for backend in nat.backends {
            let state = cluster.update_stack(backend, |stack, _| stack.get_status().state);
            assert_eq!(state, AgentState::Ready);
        }
        assert_no_reset(&cluster);
    }
}

#[test]
fn backend_that_has_lost_its_address_remains_a_possible_holder_of_plain_flows() {
    let mut site = Site::new();
    let nat = SharedNat::install(&mut site.cluster);
    site.cluster.run_for(70 * SECOND);
    let openers = [(); 20].map(|()| site.cluster.start_connect(site.peer, 0, SERVICE));
    site.cluster.run_for(5 * SECOND);
    nat.exchange_addresses(&mut site.cluster);
    // No gateway hears the first backend at its new address.
    let cuts = (site.gateways).map(|gateway| site.cluster.cut_link(nat.backends[0], gateway));
    site.cluster.run_for(5 * SECOND);
    clear_caches(&mut site.cluster, site.gateways[0]);
    for opener in openers {
        site.cluster.send(opener, b"request");
    }
    site.cluster.run_for(10 * SECOND);
    (cuts.into_iter()).for_each(|cut| site.cluster.network.remove_rule(cut));
    site.cluster.run_for(30 * SECOND);
    let flows = (nat.backends.iter()).flat_map(|&id| &site.cluster.get_endpoint(id).unwrap().flows);
    let received_count = flows.filter(|flow| flow.received == b"request").count();
    assert_eq!(received_count, openers.len());
}
