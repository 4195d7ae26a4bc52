//! A non-blocking UDP socket.

mod source_table;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::{Mutex, MutexGuard, PoisonError};

use socket2::{Domain, Socket, Type};

pub use self::source_table::SourceTable;

/// How [`UdpSocket::bind`] configures a socket.
#[derive(Clone, Copy, Debug)]
pub struct SocketOptions {
    /// The requested size of each kernel buffer, which uses memory only while datagrams are
    /// queued. Without `CAP_NET_ADMIN`, `net.core.rmem_max` and `wmem_max` limit it.
    pub buffer_bytes: usize,
    /// Lets the kernel deliver a run of datagrams as one message (`UDP_GRO`). The socket must then
    /// be read with a [`ReceiveBatch::for_gro`](crate::ReceiveBatch::for_gro).
    pub enable_gro: bool,
}

impl Default for SocketOptions {
    /// 32 MiB, which queues about 80,000 small datagrams, without GRO.
    fn default() -> Self {
        Self {
            buffer_bytes: 32 << 20,
            enable_gro: false,
        }
    }
}

/// The state of a socket's receive queue. Sizes include the kernel's overhead for each datagram.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceiveQueueStatus {
    /// The memory in use. The kernel releases it in steps of up to a quarter of `capacity_bytes`,
    /// and fully when the queue is empty.
    pub queued_bytes: u32,
    /// The limit, above which the kernel drops arriving datagrams.
    pub capacity_bytes: u32,
    /// The datagrams that the kernel has dropped, modulo 2^32.
    pub dropped_count: u32,
}

/// A bound, non-blocking UDP socket, for use with [`ReceiveBatch`](crate::ReceiveBatch) and
/// [`SendBatch`](crate::SendBatch).
#[derive(Debug)]
pub struct UdpSocket {
    socket: Socket,
    local_address: SocketAddr,
    source_table: Option<Mutex<SourceTable>>,
    /// Present in a group: the socket that sends in place of `socket`, once that one's buffer has filled.
    spare_socket: Option<Mutex<Option<Socket>>>,
    allows_fragmentation: bool,
}

/// Creates an unbound socket for `address`. An IPv6 one serves IPv4 too, whatever `net.ipv6.bindv6only` is.
fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::DGRAM.nonblocking(),
        None,
    )?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

fn clear_dont_fragment(socket: &Socket) -> io::Result<()> {
    set_option(
        socket,
        libc::IPPROTO_IP,
        libc::IP_MTU_DISCOVER,
        &libc::IP_PMTUDISC_DONT,
    )
}

impl UdpSocket {
    /// Binds `address`. Port 0 picks a free port, and `[::]` serves both IP versions.
    pub fn bind(address: SocketAddr, options: SocketOptions) -> io::Result<Self> {
        Self::bind_with(address, options, |_| Ok(()))
    }

    pub(crate) fn bind_with(
        address: SocketAddr,
        options: SocketOptions,
        configure: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> io::Result<Self> {
        let socket = create_socket(address)?;
        let buffer_bytes = options.buffer_bytes.try_into().unwrap_or(libc::c_int::MAX);
        for (privileged_name, name) in [
            (libc::SO_RCVBUFFORCE, libc::SO_RCVBUF),
            (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF),
        ] {
            set_option(&socket, libc::SOL_SOCKET, privileged_name, &buffer_bytes)
                .or_else(|_| set_option(&socket, libc::SOL_SOCKET, name, &buffer_bytes))?;
        }
        if options.enable_gro {
            // A kernel without GRO delivers the same datagrams one at a time.
            let _ = set_option::<libc::c_int>(&socket, libc::SOL_UDP, libc::UDP_GRO, &1);
        }
        configure(&socket)?;
        socket.bind(&address.into())?;
        let bound_address = socket.local_addr()?.as_socket();
        Ok(Self {
            socket,
            local_address: bound_address.unwrap_or(address),
            source_table: None,
            spare_socket: None,
            allows_fragmentation: false,
        })
    }

    /// Enables [`Self::replace_send_buffer`]. The socket's group has a program that selects none of the
    /// sockets that join it later.
    pub(crate) fn allow_spare_socket(&mut self) {
        self.spare_socket = Some(Mutex::default());
    }

    /// Calls `send` with the descriptor through which this socket's datagrams leave.
    #[inline]
    pub(crate) fn call_with_sender<T>(&self, send: impl FnOnce(RawFd) -> T) -> T {
        let spare = (self.spare_socket.as_ref())
            .map(|spare| spare.lock().unwrap_or_else(PoisonError::into_inner));
        let socket = spare.as_deref().and_then(Option::as_ref);
        send(socket.unwrap_or(&self.socket).as_raw_fd())
    }

    /// Continues with an empty send buffer, on a new socket of the same address, and returns whether it
    /// could. Datagrams for an unresolved neighbour occupy their buffer for seconds, and one such
    /// neighbour can hold all that `net.core.wmem_max` allows by default.
    #[cold]
    pub(crate) fn replace_send_buffer(&self) -> bool {
        let Some(spare) = &self.spare_socket else {
            return false;
        };
        let result = self.socket.send_buffer_size().and_then(|doubled_bytes| {
            let options = SocketOptions {
                buffer_bytes: doubled_bytes / 2,
                enable_gro: false,
            };
            Self::bind_with(self.local_address, options, |socket| {
                if self.allows_fragmentation {
                    clear_dont_fragment(socket)?;
                }
                socket.set_reuse_port(true)
            })
        });
        let is_replaced = result.is_ok();
        if let Ok(new) = result {
            *spare.lock().unwrap_or_else(PoisonError::into_inner) = Some(new.socket);
        }
        is_replaced
    }

    /// Lets routers fragment this socket's IPv4 datagrams, for an address whose ICMP errors reach another host.
    pub fn allow_fragmentation(&mut self) -> io::Result<()> {
        self.allows_fragmentation = true;
        clear_dont_fragment(&self.socket)
    }

    /// The bound address, with the port that the kernel picked.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Lets `table` choose the source of each datagram, unless the socket is bound to one address.
    pub fn set_source_table(&mut self, table: SourceTable) -> io::Result<()> {
        if self.local_address.ip().is_unspecified() {
            let (level, name) = match self.local_address {
                SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_PKTINFO),
                SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO),
            };
            set_option::<libc::c_int>(&self.socket, level, name, &1)?;
            self.source_table = Some(Mutex::new(table));
        }
        Ok(())
    }

    /// The table of [`Self::set_source_table`], if it is in force.
    #[inline]
    pub fn lock_source_table(&self) -> Option<MutexGuard<'_, SourceTable>> {
        Some((self.source_table.as_ref()?.lock()).unwrap_or_else(PoisonError::into_inner))
    }

    /// The source that the routing table now gives a datagram to `destination`.
    pub fn find_routed_source(&self, destination: SocketAddr) -> io::Result<SocketAddr> {
        let address = SocketAddr::new(self.local_address.ip(), 0);
        let socket = create_socket(address)?;
        socket.bind(&address.into())?;
        let socket = std::net::UdpSocket::from(socket);
        socket.connect(destination)?;
        Ok((
            socket.local_addr()?.ip().to_canonical(),
            self.local_address.port(),
        )
            .into())
    }

    /// Reads the state of the receive queue with one system call.
    pub fn get_receive_queue_status(&self) -> io::Result<ReceiveQueueStatus> {
        let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes to `values`.
        let result = unsafe {
            libc::getsockopt(
                self.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                values.as_mut_ptr().cast(),
                &mut length,
            )
        };
        check_result(result)?;
        Ok(ReceiveQueueStatus {
            queued_bytes: values[libc::SK_MEMINFO_RMEM_ALLOC as usize],
            capacity_bytes: values[libc::SK_MEMINFO_RCVBUF as usize],
            dropped_count: values[libc::SK_MEMINFO_DROPS as usize],
        })
    }
}

impl AsFd for UdpSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for UdpSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

pub(crate) fn set_option<T>(
    socket: &Socket,
    level: libc::c_int,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as _);
    // SAFETY: the kernel only reads `length` bytes at `pointer`, and validates what they refer to.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) };
    check_result(result).map(drop)
}

/// Converts the return value of a system call that sets `errno`.
#[inline]
pub(crate) fn check_result(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
