//! Endpoints whose path to the anycast address differs from the one that gateways know.

use super::*;

#[test]
fn anycast_backend_works_behind_every_kind_of_nat() {
    for kind in NatKind::ALL {
        let (mut cluster, gateways) = create_cluster::<2>();
        Router::install(&mut cluster, gateways[0]);
        let backend = cluster.add_backend(1);
        let address = cluster.get_address(backend);
        (cluster.nats).push(Nat::new(kind, address, [10, 7, 0, 1].into()));
        cluster.update_stack(backend, |stack, now| stack.set_local_address(now, address));
        let device = cluster.add_device();
        cluster.wait_until_ready();
        let connections = open_flows(&mut cluster, device, SERVICE, 5);
        assert!(
            exchange_all(&mut cluster, &connections) <= ROUND_TRIP,
            "{kind:?}"
        );

        cluster.nats.clear();
        cluster.run_for(20 * SECOND);
        assert!(
            exchange_all(&mut cluster, &connections) <= ROUND_TRIP,
            "{kind:?}"
        );
    }
}
