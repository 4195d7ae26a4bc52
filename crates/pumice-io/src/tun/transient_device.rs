//! A TUN device that lasts as long as its descriptor, so that its routes cannot outlive the process.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};

use ipnet::IpNet;
use netlink_packet_core::NLM_F_CREATE;
use netlink_packet_route::RouteNetlinkMessage::{self, DelRoute, NewLink, NewRoute};
use netlink_packet_route::link::{LinkFlags, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteScope};

use super::device::transit::DISCARD_TABLE;
use super::netlink::Netlink;
use super::routes::build_route;
use super::settings::MAIN_TABLE;

/// A route to a [`TransientDevice`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeviceRoute {
    /// The number of the routing table.
    pub table: u32,
    /// The destination.
    pub prefix: IpNet,
    /// The lowest metric of a prefix is preferred.
    pub metric: u32,
}

impl DeviceRoute {
    /// A route for only the forwarded packets that a gateway's plain device does not take.
    pub fn for_forwarded_packets(prefix: IpNet, metric: u32) -> Self {
        Self {
            table: DISCARD_TABLE,
            ..Self::in_main_table(prefix, metric)
        }
    }

    /// A route of the main table.
    pub fn in_main_table(prefix: IpNet, metric: u32) -> Self {
        let table = MAIN_TABLE;
        Self {
            table,
            prefix,
            metric,
        }
    }
}

/// The kernel drops the packets that are routed to the device and not read.
pub struct TransientDevice {
    file: File,
    index: u32,
    netlink: Netlink<RouteNetlinkMessage>,
}

impl TransientDevice {
    /// Creates a device whose name is `name_prefix` and the lowest free number, and brings it up.
    pub fn create(name_prefix: &str) -> io::Result<Self> {
        let builder = tun_rs::DeviceBuilder::new().name(format!("{name_prefix}%d"));
        let device = builder.build_sync()?;
        device.set_nonblocking(true)?;
        Ok(Self {
            file: device.as_fd().try_clone_to_owned()?.into(),
            index: device.if_index()?,
            netlink: Netlink::open()?,
        })
    }

    /// Brings the device up again. It fails if the device has been deleted.
    pub fn set_up(&mut self) -> io::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = self.index;
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        (self.netlink.apply_change(NewLink(link), 0, libc::EEXIST)).map(drop)
    }

    /// Adds `route`, unless the device has it.
    pub fn add_route(&mut self, route: DeviceRoute) -> io::Result<()> {
        let request = NewRoute(self.build_message(route));
        (self.netlink).apply_change(request, NLM_F_CREATE, libc::EEXIST)?;
        Ok(())
    }

    /// Deletes `route`, if the device has it.
    pub fn delete_route(&mut self, route: DeviceRoute) -> io::Result<()> {
        let request = DelRoute(self.build_message(route));
        (self.netlink.apply_change(request, 0, libc::ESRCH)).map(drop)
    }

    /// Reads one IP packet, or `None` if none is queued.
    pub fn read_packet<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        match (&self.file).read(buffer) {
            Ok(length) => Ok(buffer.get(..length)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn build_message(&self, route: DeviceRoute) -> RouteMessage {
        let mut message = build_route(route.prefix, route.table, route.metric);
        // The owner of the plain device deletes the static routes of its table that are not its own.
        message.header.protocol = match route.table {
            DISCARD_TABLE => RouteProtocol::Boot,
            _ => RouteProtocol::Static,
        };
        message.header.scope = RouteScope::Link;
        message.attributes.push(RouteAttribute::Oif(self.index));
        message
    }
}

impl AsFd for TransientDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
