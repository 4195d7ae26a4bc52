//! Which tuples have a TCP socket in the kernel (`sock_diag(7)`).

use std::collections::BTreeSet;
use std::io;
use std::panic::resume_unwind;
use std::thread::Builder;
use std::time::Duration;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_core_09::Nla as _;
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{
    AF_INET, AF_INET6, IPPROTO_TCP, IPPROTO_UDP, TCP_CLOSE_WAIT, TCP_CLOSING, TCP_FIN_WAIT1,
    TCP_FIN_WAIT2, TCP_LAST_ACK, TCP_LISTEN, TCP_SYN_RECV, TCP_SYN_SENT, TCP_TIME_WAIT,
};
use netlink_packet_sock_diag::inet::{
    ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags, Timer, nlas::Nla,
};
use pumice_wire::{InnerAddress, Tuple};

use super::conntrack::{ConnectionTracker, TrackingEntry};
use super::netlink::Netlink;

/// `INET_DIAG_NOCOOKIE`: a lookup by tuple alone.
const NO_COOKIE: [u8; 8] = [u8::MAX; 8];
/// The offsets of `tcpi_bytes_acked` and `tcpi_bytes_received` in `struct tcp_info`.
const BYTE_COUNT_OFFSETS: [usize; 2] = [120, 128];
/// The offsets of `tcpi_rto`, in microseconds, and of `tcpi_last_data_sent` and `tcpi_last_ack_recv`,
/// in milliseconds.
const TIME_OFFSETS: [usize; 3] = [8, 44, 56];
/// The offset of `tcpi_retransmits`, the timeouts since the last acknowledged byte.
const TIMEOUT_COUNT_OFFSET: usize = 2;
/// The offset of `tcpi_notsent_bytes`.
const UNSENT_LENGTH_OFFSET: usize = 144;
/// The offset of `tcpi_backoff`.
const BACKOFF_OFFSET: usize = 4;
/// `INET_DIAG_SOCKOPT` (Linux 5.10), and the first of its bit fields, which is `recverr`.
const SOCKET_OPTIONS_KIND: u16 = 22;
const ERROR_QUEUE_BIT: u8 = if cfg!(target_endian = "little") {
    0x01
} else {
    0x80
};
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
    /// Connection tracking is in TIME_WAIT. It takes a retransmitted FIN for the peer's, so the
    /// socket may be only half-closed.
    TranslatedClosing,
    /// Connection tracking has seen an RST, which it remembers for 10 s.
    TranslatedReset,
}

/// One socket of [`SocketDiagnostics::list_sockets`].
#[derive(Clone, Copy, Debug)]
pub struct SocketInfo {
    /// From the local end to the remote one.
    pub tuple: Tuple,
    /// The sequence numbers that the peer has acknowledged, of which only an opener counts its SYN,
    /// and those received after the peer's SYN. A socket in TIME_WAIT or SYN-RECEIVED has none.
    pub byte_counts: Option<(u64, u64)>,
    /// `SND.NXT` less `SND.UNA`, for a socket with `byte_counts`.
    pub in_flight_length: u32,
    /// The bytes that the program has written and the socket has not sent, and its FIN.
    pub unsent_length: u32,
    /// Whether it is in SYN-RECEIVED.
    pub is_half_open: bool,
    /// Whether it has sent its FIN, which is acknowledged if `in_flight_length` is 0.
    pub has_sent_fin: bool,
    /// Whether it has received the peer's FIN, and is not in TIME_WAIT.
    pub has_received_fin: bool,
    /// How often its retransmission timeout has doubled.
    pub backoff: u8,
    /// A lower bound of the time since its oldest unacknowledged segment was first sent, during which
    /// no ACK has arrived. It is `None` before the first retransmission timeout.
    pub unanswered_duration: Option<Duration>,
    /// Present while it has data or a FIN in flight.
    pub retransmission_timer: Option<RetransmissionTimer>,
    /// Whether no program has a descriptor of it.
    pub is_orphan: bool,
    /// Whether it has `IP_RECVERR`, with which each ICMP error fails its next call. Linux does not report
    /// `IPV6_RECVERR`.
    pub has_error_queue: bool,
}

/// The running retransmission timer of a socket.
#[derive(Clone, Copy, Debug)]
pub struct RetransmissionTimer {
    /// Its whole duration, with the backoff.
    pub timeout: Duration,
    /// The time until it expires.
    pub remaining_duration: Duration,
    /// The timeouts since the last acknowledged byte.
    pub timeout_count: u8,
}

/// Looks up TCP sockets by tuple, whose source is the local end.
pub struct SocketFinder {
    netlink: Netlink<SockDiagMessage>,
    /// Lookups also find the sockets that are bound to this device.
    pub device_index: u32,
}

impl SocketFinder {
    /// Opens a netlink socket in this thread's network namespace.
    pub fn open(device_index: u32) -> io::Result<Self> {
        Ok(Self {
            netlink: Netlink::open()?,
            device_index,
        })
    }

    /// The state of each of `tuples`.
    pub fn find_sockets(&mut self, tuples: &[Tuple]) -> io::Result<Vec<SocketState>> {
        self.query_sockets(tuples, ExtensionFlags::empty(), |socket| {
            match socket.map(|socket| socket.header.state) {
                None | Some(TCP_LISTEN) => SocketState::Absent,
                Some(TCP_TIME_WAIT) => SocketState::TimeWait,
                Some(_) => SocketState::Open,
            }
        })
    }

    /// The socket of each of `tuples`, which may be a listener.
    pub fn describe_sockets(&mut self, tuples: &[Tuple]) -> io::Result<Vec<Option<SocketInfo>>> {
        self.query_sockets(tuples, ExtensionFlags::INFO, |socket| {
            socket.map(convert_response)
        })
    }

    fn query_sockets<T>(
        &mut self,
        tuples: &[Tuple],
        extensions: ExtensionFlags,
        convert: impl Fn(Option<&InetResponse>) -> T,
    ) -> io::Result<Vec<T>> {
        let mut results = Vec::with_capacity(tuples.len());
        for batch in tuples.chunks(BATCH_LENGTH) {
            let requests = batch.iter().map(|tuple| {
                let id = SocketId {
                    source_port: tuple.source.port,
                    destination_port: tuple.destination.port,
                    source_address: tuple.source.ip,
                    destination_address: tuple.destination.ip,
                    interface_id: self.device_index,
                    cookie: NO_COOKIE,
                };
                build_request(StateFlags::all(), extensions.clone(), id)
            });
            self.netlink.send_requests(requests, 0, |reply| {
                results.push(match reply {
                    Ok(SockDiagMessage::InetResponse(socket)) => Ok(convert(Some(&socket))),
                    Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                    _ => Ok(convert(None)),
                });
            })?;
        }
        results.into_iter().collect()
    }
}

/// Queries the TCP sockets of one network namespace, and the connections that its NAT translates.
pub struct SocketDiagnostics {
    /// Finds the sockets that are not translated.
    pub finder: SocketFinder,
    tracker: ConnectionTracker,
}

impl std::fmt::Debug for SocketDiagnostics {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("SocketDiagnostics")
            .finish_non_exhaustive()
    }
}

impl SocketDiagnostics {
    /// Opens the netlink sockets in this thread's network namespace.
    pub fn open(device_index: u32) -> io::Result<Self> {
        Ok(Self {
            finder: SocketFinder::open(device_index)?,
            tracker: ConnectionTracker::open(),
        })
    }

    /// Whether the socket of a new connection has `tuple`, which is that on the wire. An opener is in SYN-SENT.
    ///
    /// A socket's tuple is that before the host's NAT, so one with `tuple` may belong to another connection.
    /// This never reads the whole tracking table, so in an unknown zone only the socket's state shows that.
    pub fn has_untranslated_socket(&mut self, tuple: &Tuple, is_opener: bool) -> io::Result<bool> {
        let is_match = |socket: Option<&InetResponse>| match socket.map(|own| own.header.state) {
            None | Some(TCP_LISTEN | TCP_TIME_WAIT) => false,
            Some(state) => (state == TCP_SYN_SENT) == is_opener,
        };
        let matches = (self.finder).query_sockets(&[*tuple], ExtensionFlags::empty(), is_match)?;
        Ok(matches == [true] && self.tracker.read_entry(tuple).is_none())
    }

    /// The state of the connection that the host's own NAT translates to `tuple`. Its socket has
    /// another tuple, and may be in another network namespace. One that was reset is absent.
    pub fn find_translated_connection(&mut self, tuple: &Tuple) -> SocketState {
        let state = (self.tracker.find_translated(tuple, false)).map(|entry| entry.state);
        match state {
            None | Some(SocketState::TranslatedReset) => SocketState::Absent,
            Some(state) => state,
        }
    }

    /// Like [`Self::find_translated_connection`], for a flow that has not ended. It also reports a
    /// reset, and finds a connection in a tracking zone that is new, for which it may read the whole table.
    pub fn find_tracking_entry(&mut self, tuple: &Tuple) -> Option<TrackingEntry> {
        self.tracker.find_translated(tuple, true)
    }

    /// Makes `entry` expire after `timeout`, unless another packet of its connection comes first.
    pub fn set_entry_timeout(
        &mut self,
        entry: &TrackingEntry,
        timeout: Duration,
    ) -> io::Result<()> {
        self.tracker.set_timeout(entry, timeout)
    }

    /// The local addresses of all UDP sockets. That of a wildcard socket is unspecified.
    pub fn list_udp_addresses(&mut self) -> io::Result<BTreeSet<InnerAddress>> {
        let mut addresses = Vec::new();
        for id in [SocketId::new_v4(), SocketId::new_v6()] {
            let mut request = build_request(StateFlags::all(), ExtensionFlags::empty(), id);
            if let SockDiagMessage::InetRequest(request) = &mut request {
                request.protocol = IPPROTO_UDP;
            }
            (self.finder.netlink).send_requests([request], NLM_F_DUMP, |reply| match reply {
                Ok(SockDiagMessage::InetResponse(socket)) => {
                    addresses.push(Ok(convert_response(&socket).tuple.source))
                }
                Ok(_) => {}
                Err(error) => addresses.push(Err(error)),
            })?;
        }
        addresses.into_iter().collect()
    }

    /// All sockets that have received a segment. It fails on a kernel without TCP
    /// diagnostics, where [`find_sockets`](SocketFinder::find_sockets) would find none.
    pub fn list_sockets(&mut self) -> io::Result<Vec<SocketInfo>> {
        // Each dump visits every socket of the host, whatever its family and network namespace.
        std::thread::scope(|scope| {
            let ipv6_dump = Builder::new().spawn_scoped(scope, || {
                dump_sockets(&mut Netlink::open()?, SocketId::new_v6())
            })?;
            let mut sockets = dump_sockets(&mut self.finder.netlink, SocketId::new_v4())?;
            sockets.append(
                &mut ipv6_dump
                    .join()
                    .unwrap_or_else(|cause| resume_unwind(cause))?,
            );
            Ok(sockets)
        })
    }
}

/// The sockets of the family of `id`.
fn dump_sockets(
    netlink: &mut Netlink<SockDiagMessage>,
    id: SocketId,
) -> io::Result<Vec<SocketInfo>> {
    let states = StateFlags::all() - StateFlags::LISTEN - StateFlags::SYN_SENT;
    let request = build_request(states, ExtensionFlags::INFO, id);
    let (mut sockets, mut result) = (Vec::new(), Ok(()));
    netlink.send_requests([request], NLM_F_DUMP, |reply| match reply {
        Ok(SockDiagMessage::InetResponse(socket)) => sockets.push(convert_response(&socket)),
        Ok(_) => {}
        Err(error) => result = Err(error),
    })?;
    result.map(|()| sockets)
}

fn build_request(
    states: StateFlags,
    extensions: ExtensionFlags,
    socket_id: SocketId,
) -> SockDiagMessage {
    SockDiagMessage::InetRequest(InetRequest {
        family: if socket_id.source_address.is_ipv4() {
            AF_INET
        } else {
            AF_INET6
        },
        protocol: IPPROTO_TCP,
        extensions,
        states,
        socket_id,
    })
}

/// IPv4-mapped addresses become IPv4.
fn convert_response(socket: &InetResponse) -> SocketInfo {
    let id = &socket.header.socket_id;
    let tcp_info = socket.nlas.iter().find_map(|attribute| match attribute {
        Nla::TcpInfo(bytes) => Some(bytes),
        _ => None,
    });
    let unsent_length = tcp_info
        .and_then(|bytes| bytes.get(UNSENT_LENGTH_OFFSET..)?.first_chunk())
        .map_or(0, |bytes| u32::from_ne_bytes(*bytes));
    let state = socket.header.state;
    let timeout_micros = tcp_info.and_then(|bytes| bytes.get(TIME_OFFSETS[0]..)?.first_chunk());
    SocketInfo {
        is_orphan: socket.header.inode == 0,
        has_error_queue: socket.nlas.iter().any(|attribute| {
            let mut options = [0; 2];
            if attribute.kind() == SOCKET_OPTIONS_KIND && attribute.value_len() == options.len() {
                attribute.emit_value(&mut options);
            }
            options[0] & ERROR_QUEUE_BIT != 0
        }),
        retransmission_timer: match (&socket.header.timer, timeout_micros) {
            (&Some(Timer::Retransmit(remaining_duration, timeout_count)), Some(&micros)) => {
                Some(RetransmissionTimer {
                    timeout: Duration::from_micros(u32::from_ne_bytes(micros).into()),
                    remaining_duration,
                    timeout_count,
                })
            }
            _ => None,
        },
        unsent_length,
        is_half_open: state == TCP_SYN_RECV,
        has_sent_fin: unsent_length == 0
            && matches!(
                state,
                TCP_FIN_WAIT1 | TCP_FIN_WAIT2 | TCP_CLOSING | TCP_LAST_ACK
            ),
        has_received_fin: matches!(state, TCP_CLOSE_WAIT | TCP_CLOSING | TCP_LAST_ACK),
        in_flight_length: socket.header.send_queue.saturating_sub(unsent_length),
        tuple: Tuple {
            source: InnerAddress {
                ip: id.source_address.to_canonical(),
                port: id.source_port,
            },
            destination: InnerAddress {
                ip: id.destination_address.to_canonical(),
                port: id.destination_port,
            },
        },
        backoff: (tcp_info.and_then(|bytes| bytes.get(BACKOFF_OFFSET).copied())).unwrap_or(0),
        unanswered_duration: tcp_info.and_then(|bytes| compute_unanswered_duration(bytes)),
        byte_counts: tcp_info.and_then(|bytes| {
            let [acknowledged, received] = BYTE_COUNT_OFFSETS
                .map(|offset| Some(u64::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?)));
            acknowledged.zip(received)
        }),
    }
}

/// Sums the expired timeouts, each half of the next, and the time since the last retransmission.
fn compute_unanswered_duration(tcp_info: &[u8]) -> Option<Duration> {
    let [timeout_micros, send_age_millis, ack_age_millis] = TIME_OFFSETS
        .map(|offset| Some(u32::from_ne_bytes(*tcp_info.get(offset..)?.first_chunk()?).into()));
    let (timeout_micros, send_age_millis): (u64, u64) = timeout_micros.zip(send_age_millis)?;
    let doubling_count = tcp_info[TIMEOUT_COUNT_OFFSET].min(tcp_info[BACKOFF_OFFSET]);
    let expired_micros = timeout_micros - timeout_micros.unbounded_shr(doubling_count.into());
    let millis = (expired_micros / 1000 + send_age_millis).min(ack_age_millis?);
    (doubling_count > 0).then_some(Duration::from_millis(millis))
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn connection_is_found_in_any_state_and_listener_is_not() {
        const LOOPBACK_INDEX: u32 = 1;
        let mut finder = SocketFinder::open(LOOPBACK_INDEX).unwrap();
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
                finder.find_sockets(&tuples).unwrap(),
                repeat(SocketState::Open)
            );
            drop(server);
            assert_eq!(client.read(&mut [0]).unwrap(), 0);
            drop(client);
            let mut attempts = (0..1000).map(|_| {
                std::thread::sleep(std::time::Duration::from_millis(10));
                finder.find_sockets(&tuples).unwrap()
            });
            assert!(attempts.any(|states| states == repeat(SocketState::TimeWait)));
        }
    }

    #[test]
    fn udp_socket_is_listed_until_it_is_closed() {
        let mut diagnostics = super::SocketDiagnostics::open(0).unwrap();
        let socket = std::net::UdpSocket::bind("127.0.0.77:0").unwrap();
        let address = socket.local_addr().unwrap().into();
        assert!(diagnostics.list_udp_addresses().unwrap().contains(&address));
        drop(socket);
        assert!(!diagnostics.list_udp_addresses().unwrap().contains(&address));
    }
}
