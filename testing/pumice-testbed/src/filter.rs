//! Loss, reordering and duplication on a router's link, without `netem`.

use std::os::fd::AsFd;
use std::sync::mpsc::{self, Sender, TryRecvError};
use std::time::{Duration, Instant};

use pumice_io::tun::{OFFLOAD_HEADER_LENGTH, TunQueue};
use pumice_io::wait_readable;

use crate::Namespace;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The start of the UDP payload in an IPv4 packet without options. The checksum precedes it.
const PAYLOAD_OFFSET: usize = 28;

/// What happens to a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterAction {
    /// It is forwarded.
    Pass,
    /// It is lost.
    Drop,
    /// It is forwarded twice.
    Duplicate,
    /// It is forwarded after later ones.
    Delay(Duration),
}

/// Decides the action for each IPv4 UDP datagram that a router forwards from or to one host.
pub struct LinkFilter {
    /// The thread ends when this is dropped.
    _stop_sender: Sender<()>,
}

impl LinkFilter {
    /// Diverts the traffic of `host_ip` in `router`, which can have one filter. `decide` gets each
    /// UDP payload.
    pub fn start(
        router: &Namespace,
        host_ip: &str,
        mut decide: impl FnMut(&[u8]) -> FilterAction + Send + 'static,
    ) -> Self {
        let queue = router.call(|| TunQueue::open("filter")).unwrap();
        router.set_sysctl("net/ipv4/conf/all/rp_filter", "0");
        router.set_sysctl("net/ipv4/conf/filter/rp_filter", "0");
        // With one segment a packet, the kernel splits each GSO run before the device.
        router.run("ip link set filter txqueuelen 10000 gso_max_segs 1 up");
        router.run("ip route add default dev filter table 100");
        router.run("ip rule add priority 1 iif filter lookup main");
        router.run(&format!("ip rule add priority 2 from {host_ip} lookup 100"));
        router.run(&format!("ip rule add priority 2 to {host_ip} lookup 100"));
        let (stop_sender, stop_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let (mut buffer, mut pending) = (vec![0; 1 << 17], Vec::new());
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                let Ok(packet) = queue.read_packet(&mut buffer) else {
                    return;
                };
                let now = Instant::now();
                match packet {
                    Some(packet @ [0x45, _, _, _, _, _, _, _, _, 17, ..]) => {
                        let mut bytes = [&[0; OFFLOAD_HEADER_LENGTH], packet].concat();
                        // The offloaded checksum is incomplete, and IPv4 allows none.
                        bytes[OFFLOAD_HEADER_LENGTH + PAYLOAD_OFFSET - 2..][..2].fill(0);
                        match decide(&packet[PAYLOAD_OFFSET..]) {
                            FilterAction::Pass => pending.push((now, bytes)),
                            FilterAction::Drop => {}
                            FilterAction::Duplicate => {
                                pending.extend([(now, bytes.clone()), (now, bytes)])
                            }
                            FilterAction::Delay(delay) => pending.push((now + delay, bytes)),
                        }
                    }
                    Some(_) => {}
                    None => drop(wait_readable([queue.as_fd()], Some(POLL_INTERVAL))),
                }
                for (_, bytes) in pending.extract_if(.., |(time, _)| *time <= now) {
                    // A write fails only while the namespace is being deleted.
                    let _ = queue.write_packet(&bytes);
                }
            }
        });
        Self {
            _stop_sender: stop_sender,
        }
    }
}
