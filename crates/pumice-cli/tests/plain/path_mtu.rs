//! A path to a plain peer that is narrower than the tunnel.

use crate::fixture::*;

#[test]
fn one_icmp_error_serves_every_flow_to_its_destination() {
    for kind in [HostKind::Tun, HostKind::Proxy] {
        let Some(site) = Site::start(&["nft"]) else {
            return;
        };
        let _backend = site.add_echo_backend(1, kind);
        let idle = site.connect(SERVICES[0]);
        (site.router).run(&format!(
            "ip route add {} dev link1 mtu lock 900",
            PEER_IPS[0]
        ));
        assert_echoes(&[site.connect(SERVICES[0])]);
        for command in [
            "add table ip loss",
            "add chain ip loss output { type filter hook output priority 0 ; }",
            "add rule ip loss output icmp type destination-unreachable drop",
        ] {
            site.router.run(&format!("nft {command}"));
        }
        assert_echoes(&[idle, site.connect(SERVICES[0])]);
    }
}
