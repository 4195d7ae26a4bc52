//! One network interface, and the XDP program that stays attached to it between processes.
//!
//! Several drivers reset their link when a program comes or goes, but not when it is replaced. Only
//! `CAP_SYS_ADMIN` may read another process's program, so an alternative name of the interface
//! records that a program is Pumice's.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use netlink_packet_route::RouteNetlinkMessage::{
    DelLinkProp, GetLink, NewLink, NewLinkProp, SetLink,
};
use netlink_packet_route::link::{
    InfoKind, LinkAttribute, LinkInfo, LinkMessage, LinkXdp, Prop, XdpFlags,
};

use super::netlink::{apply_change, dump_table};

/// The interface's index and the program's identifier follow.
const MARKER_PREFIX: &str = "pumice-xdp-";

pub(super) type MacAddress = [u8; 6];

/// An interface, as it was when it was listed.
#[derive(Clone, Debug, Default)]
pub(super) struct Link {
    pub index: u32,
    pub name: String,
    pub mac_address: Option<MacAddress>,
    pub mtu: u32,
    /// The bond, or other device, of which it is a member.
    pub controller_index: Option<u32>,
    /// For a VLAN device, the interface that carries it.
    pub vlan_parent_index: Option<u32>,
    /// The attached program's identifier and mode.
    program: Option<(u32, XdpFlags)>,
    markers: Vec<String>,
}

impl Link {
    pub fn list_all() -> io::Result<Vec<Self>> {
        let mut links = Vec::new();
        dump_table(GetLink(LinkMessage::default()), |message| {
            if let NewLink(message) = message {
                links.push(Self::parse(message));
            }
        })?;
        Ok(links)
    }

    fn parse(message: LinkMessage) -> Self {
        let mut link = Self {
            index: message.header.index,
            ..Self::default()
        };
        let mut is_vlan = false;
        for attribute in message.attributes {
            match attribute {
                LinkAttribute::IfName(name) => link.name = name,
                LinkAttribute::Mtu(mtu) => link.mtu = mtu,
                LinkAttribute::Address(bytes) => link.mac_address = bytes.try_into().ok(),
                LinkAttribute::Controller(index) => link.controller_index = Some(index),
                LinkAttribute::Link(index) => link.vlan_parent_index = Some(index),
                LinkAttribute::LinkInfo(info) => {
                    is_vlan = info.contains(&LinkInfo::Kind(InfoKind::Vlan));
                }
                LinkAttribute::Xdp(values) => {
                    link.program = values.iter().find_map(|value| match *value {
                        LinkXdp::DrvProgId(id) => Some((id, XdpFlags::DrvMode)),
                        LinkXdp::SkbProgId(id) => Some((id, XdpFlags::SkbMode)),
                        _ => None,
                    });
                }
                LinkAttribute::PropList(properties) => {
                    (link.markers).extend(properties.into_iter().filter_map(|value| match value {
                        Prop::AltIfName(name) if name.starts_with(MARKER_PREFIX) => Some(name),
                        _ => None,
                    }));
                }
                _ => {}
            }
        }
        link.vlan_parent_index = link.vlan_parent_index.filter(|_| is_vlan);
        link
    }

    /// Attaches `program`, whose identifier is `id`, in place of a former process's. Returns whether
    /// that was necessary. The caller holds the result of [`lock_interface`].
    pub fn attach_program(
        &self,
        (program, id): (BorrowedFd<'_>, u32),
        mode: XdpFlags,
    ) -> io::Result<bool> {
        let mut flags = mode;
        match self.program {
            Some(attached) if attached == (id, mode) => return Ok(false),
            Some((old_id, _)) if !self.has_own_program() => {
                let message = format!("it has another XDP program, with the id {old_id}");
                return Err(io::Error::other(message));
            }
            Some((_, old_mode)) if old_mode != mode => self.set_program(None, old_mode)?,
            Some(_) => {}
            None => flags |= XdpFlags::UpdateIfNoExist,
        }
        // In this order, a process that is killed leaves no program without its marker.
        let marker = format!("{MARKER_PREFIX}{}-{id}", self.index);
        if !self.markers.contains(&marker) {
            apply_change(NewLinkProp(self.build_name_request(&marker)))?;
        }
        if let Err(error) = self.set_program(Some(program), flags) {
            self.delete_markers([&marker])?;
            let message = format!("its driver refuses XDP at the MTU {}: {error}", self.mtu);
            return Err(match (error.kind(), mode == XdpFlags::DrvMode) {
                (io::ErrorKind::PermissionDenied, _) | (_, false) => error,
                _ => io::Error::other(format!("{message}; `xdp.generic = true` needs no driver")),
            });
        }
        self.delete_markers(self.markers.iter().filter(|name| **name != marker))?;
        Ok(true)
    }

    fn has_own_program(&self) -> bool {
        self.program.is_some_and(|(id, _)| {
            (self.markers.iter()).any(|name| name.ends_with(&format!("-{id}")))
        })
    }

    fn set_program(&self, program: Option<BorrowedFd<'_>>, flags: XdpFlags) -> io::Result<()> {
        let descriptor = program.map_or(-1, |program| program.as_raw_fd());
        let values = vec![LinkXdp::Fd(descriptor), LinkXdp::Flags(flags)];
        apply_change(SetLink(self.build_request(LinkAttribute::Xdp(values))))
    }

    fn delete_markers<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> io::Result<()> {
        (names.into_iter())
            .try_for_each(|name| apply_change(DelLinkProp(self.build_name_request(name))))
    }

    fn build_name_request(&self, name: &str) -> LinkMessage {
        self.build_request(LinkAttribute::PropList(vec![Prop::AltIfName(name.into())]))
    }

    fn build_request(&self, attribute: LinkAttribute) -> LinkMessage {
        let mut request = LinkMessage::default();
        (request.header.index, request.attributes) = (self.index, vec![attribute]);
        request
    }
}

/// Reserves the interface `name` of this network namespace, until the result is dropped.
pub(super) fn lock_interface(name: &str) -> io::Result<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("{MARKER_PREFIX}{name}"))?;
    UnixDatagram::bind_addr(&address).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => {
            io::Error::other(format!("a running gateway uses the interface `{name}`"))
        }
        _ => error,
    })
}

/// Detaches the programs that gateways have left in this network namespace. It fails at an
/// interface whose gateway is running.
pub fn detach_programs() -> io::Result<()> {
    for link in (Link::list_all()?.iter()).filter(|link| !link.markers.is_empty()) {
        let _lock = lock_interface(&link.name)?;
        if let Some((_, mode)) = link.program.filter(|_| link.has_own_program()) {
            link.set_program(None, mode)?;
        }
        link.delete_markers(&link.markers)?;
    }
    Ok(())
}
