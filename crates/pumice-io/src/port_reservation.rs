//! UDP ports that stay free while the process that binds them is down.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

/// Below Linux's default ephemeral range, so that no `bind` to port 0 takes one of them.
const PORTS: Range<u16> = 20_000..32_768;
const MAX_ATTEMPT_COUNT: usize = 100;

/// Two adjacent ports that no other reservation in this network namespace gets until this one is
/// dropped. It binds neither: an abstract Unix socket is the lock.
#[derive(Debug)]
pub struct PortReservation {
    first_port: u16,
    _lock: UnixDatagram,
}

impl PortReservation {
    /// Reserves a random pair, so that a pair that was just released is unlikely to be reused.
    pub fn acquire() -> io::Result<Self> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let first_port = rand::random_range(PORTS) & !1;
            let name = net::SocketAddr::from_abstract_name(format!("pumice-port-{first_port}"))?;
            match UnixDatagram::bind_addr(&name) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result.map(|_lock| Self { first_port, _lock }),
            }
        }
        let message = format!("{MAX_ATTEMPT_COUNT} random ports in {PORTS:?} are all reserved");
        Err(io::Error::new(io::ErrorKind::AddrInUse, message))
    }

    /// The first port on `ip`. The second is a gateway's default control port.
    pub fn get_address(&self, ip: impl Into<IpAddr>) -> SocketAddr {
        SocketAddr::new(ip.into(), self.first_port)
    }
}
