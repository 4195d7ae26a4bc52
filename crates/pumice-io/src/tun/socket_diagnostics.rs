//! Which tuples have a TCP socket in the kernel (`sock_diag(7)`).

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use pumice_wire::{InnerAddress, Tuple};

use super::netlink::{Netlink, Request, encode_ip, read_array};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_SYN_SENT: u8 = 2;
const TCP_TIME_WAIT: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// `TCP_ESTABLISHED` to `TCP_NEW_SYN_RECV`.
const ALL_STATES: u32 = 0x1ffe;
/// Each answer takes about 1 KiB of a receive buffer whose default size is 208 KiB.
const BATCH_LENGTH: usize = 64;

/// What the kernel has on a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketState {
    /// Nothing, or only a listener.
    Absent,
    /// A socket whose close is complete.
    TimeWait,
    /// A socket in any other state.
    Open,
}

/// Queries the TCP sockets of one network namespace. A tuple's source is its local end.
pub struct SocketDiagnostics {
    netlink: Netlink,
    device_index: u32,
}

impl SocketDiagnostics {
    /// Lookups also find the sockets that are bound to the device `device_index`.
    pub fn open(device_index: u32) -> io::Result<Self> {
        Ok(Self {
            netlink: Netlink::open(libc::NETLINK_SOCK_DIAG)?,
            device_index,
        })
    }

    /// The state of each of `tuples`.
    pub fn find_sockets(&mut self, tuples: &[Tuple]) -> io::Result<Vec<SocketState>> {
        let mut results = Vec::with_capacity(tuples.len());
        for batch in tuples.chunks(BATCH_LENGTH) {
            let requests = batch.iter().map(|tuple| {
                let family = encode_ip(tuple.source.ip).0;
                build_request(0, family, ALL_STATES, &encode_id(tuple, self.device_index))
            });
            self.netlink.call_all(requests, |answer| {
                results.push(match answer {
                    Ok([_, TCP_LISTEN, ..]) => Ok(SocketState::Absent),
                    Ok([_, TCP_TIME_WAIT, ..]) => Ok(SocketState::TimeWait),
                    Ok(_) => Ok(SocketState::Open),
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        Ok(SocketState::Absent)
                    }
                    Err(error) => Err(error),
                });
            })?;
        }
        results.into_iter().collect()
    }

    /// The tuples of all sockets that have received a segment. It fails on a kernel without TCP
    /// diagnostics, where [`find_sockets`](Self::find_sockets) would find none.
    pub fn list_sockets(&mut self) -> io::Result<Vec<Tuple>> {
        let states = ALL_STATES & !(1 << TCP_LISTEN | 1 << TCP_SYN_SENT);
        let mut tuples = Vec::new();
        for family in [libc::AF_INET, libc::AF_INET6] {
            let request = build_request(libc::NLM_F_DUMP, family as u8, states, &[0; 48]);
            self.netlink.call_all([request], |answer| {
                tuples.push(answer.and_then(decode_tuple));
            })?;
        }
        tuples.into_iter().collect()
    }
}

/// `struct inet_diag_req_v2`.
fn build_request(flags: libc::c_int, family: u8, states: u32, id: &[u8; 48]) -> Request {
    let fields = [family, libc::IPPROTO_TCP as u8, 0, 0];
    let fields: [&[u8]; 3] = [&fields, &states.to_ne_bytes(), id];
    Request::new(SOCK_DIAG_BY_FAMILY, flags, &fields)
}

/// `struct inet_diag_sockid`, with `INET_DIAG_NOCOOKIE`.
fn encode_id(tuple: &Tuple, device_index: u32) -> [u8; 48] {
    let mut id = [0; 48];
    for (index, address) in [tuple.source, tuple.destination].into_iter().enumerate() {
        let octets = encode_ip(address.ip).1;
        id[2 * index..][..2].copy_from_slice(&address.port.to_be_bytes());
        id[4 + 16 * index..][..octets.len()].copy_from_slice(&octets);
    }
    id[36..40].copy_from_slice(&device_index.to_ne_bytes());
    id[40..].fill(u8::MAX);
    id
}

/// The tuple of a `struct inet_diag_msg`. IPv4-mapped addresses become IPv4.
fn decode_tuple(body: &[u8]) -> io::Result<Tuple> {
    let decode_address = |index: usize| {
        let offset = 8 + 16 * index;
        let ip: IpAddr = match read_array(body, 0)? == [libc::AF_INET as u8] {
            true => Ipv4Addr::from(read_array::<4>(body, offset)?).into(),
            false => Ipv6Addr::from(read_array::<16>(body, offset)?).to_canonical(),
        };
        let port = u16::from_be_bytes(read_array(body, 4 + 2 * index)?);
        io::Result::Ok(InnerAddress { ip, port })
    };
    Ok(Tuple {
        source: decode_address(0)?,
        destination: decode_address(1)?,
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn connection_is_found_in_any_state_and_listener_is_not() {
        const LOOPBACK_INDEX: u32 = 1;
        let mut diagnostics = SocketDiagnostics::open(LOOPBACK_INDEX).unwrap();
        // A machine may lack IPv6.
        for listener in ["127.0.0.1:0", "[::1]:0"]
            .iter()
            .flat_map(TcpListener::bind)
        {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (server, peer) = listener.accept().unwrap();
            let connected = Tuple {
                source: server.local_addr().unwrap().into(),
                destination: peer.into(),
            };
            let mut listening = connected;
            listening.destination.port = 1;
            let tuples = [connected, listening, listening.reverse()].repeat(BATCH_LENGTH);
            let repeat =
                |state| [state, SocketState::Absent, SocketState::Absent].repeat(BATCH_LENGTH);
            assert_eq!(
                diagnostics.find_sockets(&tuples).unwrap(),
                repeat(SocketState::Open)
            );
            drop(server);
            assert_eq!(client.read(&mut [0]).unwrap(), 0);
            drop(client);
            let mut attempts = (0..1000).map(|_| {
                std::thread::sleep(std::time::Duration::from_millis(10));
                diagnostics.find_sockets(&tuples).unwrap()
            });
            assert!(attempts.any(|states| states == repeat(SocketState::TimeWait)));
        }
    }
}
