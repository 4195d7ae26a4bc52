//! A gateway that is paused under load. Without timestamps, a late segment can be valid again.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::wait_until;

use crate::fixture::*;

/// Longer than the 2 s after which a gateway discards what it holds.
const PAUSE: Duration = Duration::from_millis(2200);
/// Where a pause interrupts a worker is a matter of chance.
const PAUSE_COUNT: usize = 4;

#[test]
fn paused_gateway_sends_no_segment_that_it_held() {
    let Some(mut site) = Site::start(&["nft"]) else {
        return;
    };
    site.kill_gateway(1);
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    for _ in 0..PAUSE_COUNT {
        let stream = site.connect(SERVICES[0]).stream;
        std::thread::scope(|scope| {
            scope.spawn(|| while (&stream).write_all(&[7; 1 << 16]).is_ok() {});
            (&stream).read_exact(&mut vec![0; 4 << 20]).unwrap();
            scope.spawn(|| std::io::copy(&mut &stream, &mut std::io::sink()));
            std::thread::sleep(Duration::from_millis(20));
            site.gateways.get_mut(&0).unwrap().send_signal(Signal::STOP);
            std::thread::sleep(Duration::from_millis(100));
            stream.shutdown(Shutdown::Both).unwrap();
        });
        // No new segment reaches the gateway, so each long packet from it is an old one.
        for command in [
            "add table inet pause",
            "add chain inet pause forward { type filter hook forward priority 0 ; }",
            "add rule inet pause forward oifname link10 meta length gt 1000 drop",
        ] {
            site.router.run(&format!("nft {command}"));
        }
        std::thread::sleep(PAUSE);
        (site.router)
            .run("nft add rule inet pause forward iifname link10 oifname { link1, link21 } meta length gt 1000 counter");
        site.gateways.get_mut(&0).unwrap().send_signal(Signal::CONT);
        site.fetch_status(0);
        std::thread::sleep(Duration::from_millis(300));
        let rules = site.router.run("nft list table inet pause");
        assert!(rules.contains("counter packets 0 "), "{rules}");
        site.router.run("nft delete table inet pause");
        wait_until("the gateway serves the backend again", || {
            EchoConnection::open(&site.peer, SERVICES[0]).is_ok()
        });
    }
}
