//! The state of a network interface.

use std::io;

use netlink_packet_route::RouteNetlinkMessage::{GetLink, NewLink};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};

use super::netlink::Netlink;

/// An interface, as it was when it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    /// What `ip link` calls it.
    pub name: String,
    /// Whether it is up and its link works.
    pub has_carrier: bool,
    /// Present for Ethernet.
    pub mac_address: Option<[u8; 6]>,
}

impl Interface {
    /// The interface with `index`.
    pub fn find(index: u32) -> io::Result<Self> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        let Some(NewLink(link)) = Netlink::open()?.send_request(GetLink(request), 0)?.pop() else {
            return Err(io::ErrorKind::NotFound.into());
        };
        let mut interface = Self {
            name: String::new(),
            has_carrier: link.header.flags.contains(LinkFlags::LowerUp),
            mac_address: None,
        };
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::IfName(name) => interface.name = name,
                LinkAttribute::Address(bytes)
                    if link.header.link_layer_type == LinkLayerType::Ether =>
                {
                    interface.mac_address = bytes.try_into().ok();
                }
                _ => {}
            }
        }
        Ok(interface)
    }
}
