//! The idle flows of a departed backend are reset wherever a gateway has had the evidence.

use pumice_agent::FlowError;
use pumice_sim::{SECOND, TestCluster};
use pumice_wire::ResetCause;

use crate::fixtures::*;

/// What follows the crash of the backend. Each new process also crashes, 1 s after its start.
#[derive(Clone, Copy, Debug)]
enum Step {
    Restart,
    RestartElsewhere,
    OtherIdentityTakesAddress,
    ReplaceGateway,
}

#[test]
fn idle_flow_of_a_departed_backend_is_reset_within_two_seconds() {
    use Step::*;
    for steps in [
        &[Restart, OtherIdentityTakesAddress][..],
        &[OtherIdentityTakesAddress, ReplaceGateway, ReplaceGateway],
        &[Restart, Restart, ReplaceGateway],
        &[RestartElsewhere],
    ] {
        let mut cluster = TestCluster::new();
        let [mut gateway] = cluster.add_gateways();
        let router = Router::install(&mut cluster, gateway);
        let flow = open_inbound_flow(&mut cluster);
        let address = cluster.get_address(flow.acceptor.process);
        cluster.kill(flow.acceptor.process);
        for step in steps {
            let ending_process = match step {
                Restart => cluster.add_backend_at(1, address),
                RestartElsewhere => cluster.add_backend(1),
                OtherIdentityTakesAddress => cluster.add_backend_at(2, address),
                ReplaceGateway => std::mem::replace(&mut gateway, cluster.add_gateways::<1>()[0]),
            };
            cluster.run_for(SECOND);
            cluster.kill(ending_process);
            cluster.update_membership();
        }
        router.route_all(cluster.get_address(gateway));
        cluster.run_for(EVERY_TIMEOUT);
        let start = cluster.now();
        cluster.send(flow.opener, b"after a long silence");
        let error = cluster.wait_for_error(flow.opener);
        assert_eq!(
            error,
            FlowError::Reset(ResetCause::PeerDeparted),
            "{steps:?}"
        );
        assert!(cluster.now() - start < 2 * SECOND, "{steps:?}");
    }
}
