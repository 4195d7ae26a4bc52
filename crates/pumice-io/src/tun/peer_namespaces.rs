//! The addresses of other network namespaces, which `CAP_NET_ADMIN` may read without entering them.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, BorrowedFd};

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::RouteNetlinkMessage::{GetAddress, GetNsId, NewAddress, NewNsId};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::nsid::{NsIdAttribute, NsIdMessage};

use super::netlink::Netlink;

/// The identifier by which this thread's network namespace knows another. Linux assigns one to the namespace of
/// each veth's other end, and reuses that of a deleted namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerNamespace(pub i32);

impl PeerNamespace {
    /// Gives the namespace of `file` an identifier, unless it has one.
    pub fn assign_id(file: BorrowedFd) -> io::Result<()> {
        let mut message = NsIdMessage::default();
        message.attributes = vec![
            NsIdAttribute::Fd(file.as_raw_fd() as u32),
            // The kernel chooses the value.
            NsIdAttribute::Id(-1),
        ];
        (Netlink::open()?.apply_change(NewNsId(message), 0, libc::EEXIST)).map(drop)
    }

    /// The namespaces that have an identifier.
    pub fn list_all() -> io::Result<Vec<Self>> {
        let replies = Netlink::open()?.send_request(GetNsId(NsIdMessage::default()), NLM_F_DUMP)?;
        let namespaces = replies.into_iter().filter_map(|reply| {
            let NewNsId(message) = reply else {
                return None;
            };
            (message.attributes.iter()).find_map(|attribute| match attribute {
                NsIdAttribute::Id(id) => Some(Self(*id)),
                _ => None,
            })
        });
        Ok(namespaces.collect())
    }

    /// When a device of this namespace got `ip`, in hundredths of a second on a wrapping clock. It is `None` if no
    /// device has `ip`, or the namespace is deleted.
    pub fn find_assignment_time(self, ip: IpAddr) -> io::Result<Option<u32>> {
        let mut request = AddressMessage::default();
        request.header.family = match ip {
            IpAddr::V4(_) => AddressFamily::Inet,
            IpAddr::V6(_) => AddressFamily::Inet6,
        };
        request.attributes = vec![AddressAttribute::TargetNetNsId(self.0)];
        let mut netlink = Netlink::open()?;
        netlink.enable_dump_filters()?;
        let replies = match netlink.send_request(GetAddress(request), NLM_F_DUMP) {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => return Ok(None),
            result => result?,
        };
        Ok(replies.into_iter().find_map(|reply| {
            let NewAddress(message) = reply else {
                return None;
            };
            let (mut address, mut time) = (None, None);
            for attribute in message.attributes {
                match attribute {
                    AddressAttribute::Local(own) => address = Some(own),
                    // Beside `Local`, it is the peer of a point-to-point link.
                    AddressAttribute::Address(own) => address = address.or(Some(own)),
                    AddressAttribute::CacheInfo(info) => time = Some(info.cstamp),
                    _ => {}
                }
            }
            time.filter(|_| address == Some(ip))
        }))
    }
}
