//! The kernel's next-hop objects (`ip-nexthop(8)`), for which `netlink-packet-route` has no messages.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};
use netlink_packet_core_09::{
    DecodeError, DefaultNla, Emitable, NLA_F_NESTED, NetlinkDeserializable, NetlinkHeader,
    NetlinkSerializable, NlasIterator,
};

use super::netlink::{Core09Message, Netlink};
use super::routes::RoutePath;

/// From `linux/rtnetlink.h` and `linux/nexthop.h`.
const RTM_NEWNEXTHOP: u16 = 104;
const RTM_DELNEXTHOP: u16 = 105;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_GROUP_TYPE: u16 = 3;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
const NHA_RES_GROUP: u16 = 12;
const NHA_RES_GROUP_BUCKETS: u16 = 1;
const NHA_RES_GROUP_IDLE_TIMER: u16 = 2;
const NEXTHOP_GRP_TYPE_RES: u16 = 1;
/// The lengths of `struct nhmsg` and `struct nexthop_grp`.
const HEADER_LENGTH: usize = 8;
const MEMBER_LENGTH: usize = 8;
const PROTOCOL_OFFSET: usize = 2;

/// With 40 members, their shares differ by 4%.
const BUCKET_COUNT: u16 = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum NextHopObject {
    Path(RoutePath),
    /// A resilient group, with the identifiers of its members.
    Group(BTreeSet<u32>),
}

/// The objects of one routing protocol.
pub(super) struct NextHopObjects {
    netlink: Netlink<NextHopMessage>,
    protocol: u8,
    objects: BTreeMap<u32, NextHopObject>,
    /// The identifiers of other protocols' objects.
    foreign_ids: BTreeSet<u32>,
}

impl NextHopObjects {
    /// Above the identifiers that the kernel, FRR and operators usually assign.
    const FIRST_ID: u32 = 0x5055_0000;

    pub fn read(protocol: u8) -> io::Result<Self> {
        let mut netlink = Netlink::open()?;
        let (mut objects, mut foreign_ids) = (BTreeMap::new(), BTreeSet::new());
        for reply in netlink.send_request(NextHopMessage::new(RTM_GETNEXTHOP), NLM_F_DUMP)? {
            let id = reply.get_number(NHA_ID).unwrap_or(0);
            match reply.parse_object() {
                Some(object) if reply.header[PROTOCOL_OFFSET] == protocol => {
                    objects.insert(id, object);
                }
                _ => _ = foreign_ids.insert(id),
            }
        }
        Ok(Self {
            netlink,
            protocol,
            objects,
            foreign_ids,
        })
    }

    /// The identifier of the object for `path`, which is created if there is none.
    pub fn insert_path(&mut self, path: RoutePath) -> io::Result<u32> {
        let object = NextHopObject::Path(path);
        let entry = self.objects.iter().find(|(_, other)| **other == object);
        self.insert_object(entry.map(|(id, _)| *id), object)
    }

    /// Makes `object` the value of `id`, or of a new identifier, and returns the identifier.
    pub fn insert_object(&mut self, id: Option<u32>, object: NextHopObject) -> io::Result<u32> {
        let is_free = |id: &u32| !self.objects.contains_key(id) && !self.foreign_ids.contains(id);
        let id = (id.or_else(|| (Self::FIRST_ID..u32::MAX).find(is_free)))
            .ok_or(io::ErrorKind::StorageFull)?;
        if self.objects.get(&id) != Some(&object) {
            let request = NextHopMessage::from_object(id, &object, self.protocol);
            (self.netlink).apply_change(request, NLM_F_CREATE | NLM_F_REPLACE, libc::EEXIST)?;
            self.objects.insert(id, object);
        }
        Ok(id)
    }

    pub fn get_object(&self, id: u32) -> Option<&NextHopObject> {
        self.objects.get(&id)
    }

    /// Deletes the objects that fail `predicate`, and returns whether there were any. The kernel then
    /// removes them from groups, and deletes empty groups and their routes, so this value is stale.
    pub fn retain_objects(
        &mut self,
        predicate: impl Fn(u32, &NextHopObject) -> bool,
    ) -> io::Result<bool> {
        let mut has_deleted = false;
        for (id, _) in self
            .objects
            .iter()
            .filter(|(id, object)| !predicate(**id, object))
        {
            let mut request = NextHopMessage::new(RTM_DELNEXTHOP);
            request.attributes.insert(NHA_ID, id.to_ne_bytes().into());
            has_deleted |= self.netlink.apply_change(request, 0, libc::ENOENT)?;
        }
        Ok(has_deleted)
    }
}

struct NextHopMessage {
    message_type: u16,
    header: [u8; HEADER_LENGTH],
    attributes: BTreeMap<u16, Vec<u8>>,
}

impl NextHopMessage {
    fn new(message_type: u16) -> Self {
        Self {
            message_type,
            header: [0; HEADER_LENGTH],
            attributes: BTreeMap::new(),
        }
    }

    fn from_object(id: u32, object: &NextHopObject, protocol: u8) -> Self {
        let mut message = Self::new(RTM_NEWNEXTHOP);
        message.header[PROTOCOL_OFFSET] = protocol;
        let attributes = &mut message.attributes;
        attributes.insert(NHA_ID, id.to_ne_bytes().into());
        match object {
            NextHopObject::Path(path) => {
                attributes.insert(NHA_OIF, path.interface_index.to_ne_bytes().into());
                let (family, octets) = match path.router {
                    Some(IpAddr::V4(ip)) => (libc::AF_INET, Some(ip.octets().into())),
                    Some(IpAddr::V6(ip)) => (libc::AF_INET6, Some(ip.octets().into())),
                    None => (libc::AF_INET6, None),
                };
                message.header[0] = family as u8;
                attributes.extend(octets.map(|octets| (NHA_GATEWAY, octets)));
            }
            NextHopObject::Group(member_ids) => {
                let members = member_ids.iter().flat_map(|id| [id.to_ne_bytes(), [0; 4]]);
                attributes.insert(NHA_GROUP, members.flatten().collect());
                attributes.insert(NHA_GROUP_TYPE, NEXTHOP_GRP_TYPE_RES.to_ne_bytes().into());
                // With an idle timer, a new member would get no busy bucket.
                let settings = [
                    DefaultNla::new(NHA_RES_GROUP_BUCKETS, BUCKET_COUNT.to_ne_bytes().into()),
                    DefaultNla::new(NHA_RES_GROUP_IDLE_TIMER, 0u32.to_ne_bytes().into()),
                ];
                attributes.insert(NHA_RES_GROUP | NLA_F_NESTED, encode_attributes(&settings));
            }
        }
        message
    }

    fn get_number(&self, kind: u16) -> Option<u32> {
        Some(u32::from_ne_bytes(
            *self.attributes.get(&kind)?.first_chunk()?,
        ))
    }

    fn parse_object(&self) -> Option<NextHopObject> {
        if let Some(members) = self.attributes.get(&NHA_GROUP) {
            let ids = members
                .chunks(MEMBER_LENGTH)
                .filter_map(<[u8]>::first_chunk);
            return Some(NextHopObject::Group(
                ids.copied().map(u32::from_ne_bytes).collect(),
            ));
        }
        let router = self.attributes.get(&NHA_GATEWAY).and_then(|octets| {
            (<[u8; 4]>::try_from(&octets[..]).map(IpAddr::from))
                .or_else(|_| <[u8; 16]>::try_from(&octets[..]).map(IpAddr::from))
                .ok()
        });
        Some(NextHopObject::Path(RoutePath {
            interface_index: self.get_number(NHA_OIF)?,
            router,
        }))
    }

    fn encode_payload(&self) -> Vec<u8> {
        let attributes =
            (self.attributes.iter()).map(|(kind, value)| DefaultNla::new(*kind, value.clone()));
        [
            &self.header[..],
            &encode_attributes(&Vec::from_iter(attributes)),
        ]
        .concat()
    }
}

fn encode_attributes(attributes: &[DefaultNla]) -> Vec<u8> {
    let mut bytes = vec![0; attributes.buffer_len()];
    attributes.emit(&mut bytes);
    bytes
}

impl Core09Message for NextHopMessage {
    const PROTOCOL: libc::c_int = libc::NETLINK_ROUTE;
}

impl NetlinkSerializable for NextHopMessage {
    fn message_type(&self) -> u16 {
        self.message_type
    }

    fn buffer_len(&self) -> usize {
        self.encode_payload().len()
    }

    fn serialize(&self, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.encode_payload());
    }
}

impl NetlinkDeserializable for NextHopMessage {
    type Error = DecodeError;

    fn deserialize(header: &NetlinkHeader, payload: &[u8]) -> Result<Self, DecodeError> {
        let (fixed_part, rest) = (payload.split_first_chunk()).ok_or("truncated next hop")?;
        let attributes = NlasIterator::new(rest)
            .map(|result| result.map(|attribute| (attribute.kind(), attribute.value().to_vec())));
        Ok(Self {
            message_type: header.message_type,
            header: *fixed_part,
            attributes: attributes.collect::<Result<_, _>>()?,
        })
    }
}
