//! Connections that the host's own NAT translates, so that their sockets have other tuples.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use netlink_packet_core::{NLM_F_ACK, NLM_F_DUMP};
use netlink_packet_core_09::{DefaultNla, Nla};
use netlink_packet_netfilter::conntrack::{
    self, ConntrackAttribute, ConntrackMessage, IPTuple, ProtoInfo, ProtoInfoTCP, ProtoTuple,
    Protocol, Status,
};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use pumice_wire::Tuple;

use super::SocketState;
use super::netlink::Netlink;

/// From `linux/netfilter/nf_conntrack_tcp.h`.
const TCP_CONNTRACK_ESTABLISHED: u8 = 3;
const TCP_CONNTRACK_FIN_WAIT: u8 = 4;
const TCP_CONNTRACK_TIME_WAIT: u8 = 7;
const TCP_CONNTRACK_CLOSE: u8 = 8;
/// From `linux/netfilter/nfnetlink_conntrack.h`.
const CTA_ZONE: u16 = 18;
const CTA_TUPLE_ZONE: u16 = 3;
const DEFAULT_ZONE: u16 = 0;

/// The pause after a search for zones, as a multiple of its duration.
const ZONE_SEARCH_PAUSE_FACTOR: u32 = 20;
/// Below the age at which an open flow's socket is first checked.
const MAX_ZONE_SEARCH_PAUSE: Duration = Duration::from_secs(30);

/// The tracking entry of a TCP connection that the host's NAT translates.
#[derive(Clone, Copy, Debug)]
pub struct TrackingEntry {
    /// What it shows of the socket.
    pub state: SocketState,
    /// Whether it has seen a FIN and no RST. Each packet then sets its timeout to 30 to 120 s by default.
    pub is_closing: bool,
    tuple: Tuple,
    zone: u16,
}

/// Queries the connection tracking table of one network namespace.
pub(super) struct ConnectionTracker {
    netlink: Option<Netlink<NetfilterMessage>>,
    /// Those that had a translated connection at the last search. A lookup covers only one zone.
    zones: BTreeSet<u16>,
    /// The earliest time of the next search, after the first.
    next_search_time: Option<Instant>,
}

impl ConnectionTracker {
    /// On a kernel without netfilter's netlink interface, every lookup finds nothing.
    pub fn open() -> Self {
        Self {
            netlink: Netlink::open().ok(),
            zones: BTreeSet::new(),
            next_search_time: None,
        }
    }

    /// The entry of the translated connection that has `tuple` on the wire. If it `is_expected` and
    /// in no known zone, the whole table is searched for other zones.
    pub fn find_translated(&mut self, tuple: &Tuple, is_expected: bool) -> Option<TrackingEntry> {
        let entry = self.read_entry(tuple);
        let start_time = Instant::now();
        let is_search_due =
            (self.next_search_time).is_none_or(|time| is_expected && time <= start_time);
        if entry.is_some() || !is_search_due {
            return entry;
        }
        self.netlink = self.netlink.take().or_else(|| Netlink::open().ok());
        self.zones.clear();
        visit_translated_entries(|entry| self.zones.extend(entry.zones));
        let pause = (start_time.elapsed() * ZONE_SEARCH_PAUSE_FACTOR).min(MAX_ZONE_SEARCH_PAUSE);
        self.next_search_time = Some(Instant::now() + pause);
        self.read_entry(tuple)
    }

    /// Like [`Self::find_translated`], but only in the known zones.
    pub fn read_entry(&mut self, tuple: &Tuple) -> Option<TrackingEntry> {
        let read_zone = |&zone: &u16| {
            let request = build_request(tuple, zone, ConntrackMessage::Get);
            let replies = self.netlink.as_mut()?.send_request(request, 0);
            // Linux would try to load the missing module again for each request, so only a search retries.
            if (replies.as_ref()).is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL)) {
                self.netlink = None;
            }
            let tcp_state = TranslatedEntry::from_reply(replies.ok()?.pop()?)?.tcp_state;
            Some(TrackingEntry {
                state: match tcp_state {
                    TCP_CONNTRACK_CLOSE => SocketState::TranslatedReset,
                    TCP_CONNTRACK_TIME_WAIT => SocketState::TranslatedClosing,
                    _ => SocketState::Open,
                },
                is_closing: (TCP_CONNTRACK_FIN_WAIT..TCP_CONNTRACK_CLOSE).contains(&tcp_state),
                tuple: *tuple,
                zone,
            })
        };
        [DEFAULT_ZONE].iter().chain(&self.zones).find_map(read_zone)
    }

    /// Makes `entry` expire after `timeout`, unless another packet of its connection comes first.
    pub fn set_timeout(&mut self, entry: &TrackingEntry, timeout: Duration) -> io::Result<()> {
        let seconds = timeout.as_secs().try_into().unwrap_or(u32::MAX);
        let request = build_request(&entry.tuple, entry.zone, |mut attributes| {
            attributes.push(ConntrackAttribute::CtaTimeout(seconds));
            ConntrackMessage::New(attributes)
        });
        let netlink = self.netlink.as_mut().ok_or(io::ErrorKind::Unsupported)?;
        netlink.send_request(request, NLM_F_ACK).map(drop)
    }
}

/// The tuples on the wire, from one of `local_addresses`, of the connections that the host's NAT
/// translates. It reads the whole table, and finds none on a kernel without netfilter's netlink interface.
pub fn list_translated_tuples(local_addresses: &[IpAddr]) -> Vec<Tuple> {
    let mut tuples = Vec::new();
    visit_translated_entries(|entry| {
        tuples.extend(
            (entry.tuples.into_iter().map(Tuple::reverse))
                .filter(|tuple| local_addresses.contains(&tuple.source.ip)),
        );
    });
    tuples
}

/// Calls `visit` for each translated connection of any zone that has not been reset.
fn visit_translated_entries(mut visit: impl FnMut(TranslatedEntry)) {
    let header = NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, 0);
    let request = NetfilterMessage::new(header, ConntrackMessage::Get(Vec::new()));
    let handle_reply = |reply: io::Result<_>| {
        if let Some(entry) = reply.ok().and_then(TranslatedEntry::from_reply)
            && entry.tcp_state != TCP_CONNTRACK_CLOSE
        {
            visit(entry);
        }
    };
    let _ = Netlink::open()
        .and_then(|mut netlink| netlink.send_requests([request], NLM_F_DUMP, handle_reply));
}

/// The zone in `attribute`, if that is of type `kind`.
fn parse_zone(attribute: &DefaultNla, kind: u16) -> Option<u16> {
    let mut bytes = [0; 2];
    (attribute.kind() == kind && attribute.value_len() == bytes.len()).then(|| {
        attribute.emit_value(&mut bytes);
        u16::from_be_bytes(bytes)
    })
}

/// A TCP connection with source or destination NAT.
struct TranslatedEntry {
    tcp_state: u8,
    /// Of each direction, before translation.
    tuples: Vec<Tuple>,
    /// Of both directions or of each, unless it is the default one.
    zones: Vec<u16>,
}

impl TranslatedEntry {
    fn from_reply(reply: NetfilterMessage) -> Option<Self> {
        let NetfilterMessageInner::Conntrack(ConntrackMessage::New(attributes)) = reply.inner
        else {
            return None;
        };
        let (mut is_translated, mut state, mut tuples) = (false, None, Vec::new());
        let mut zones = Vec::new();
        for attribute in attributes {
            match attribute {
                ConntrackAttribute::CtaTupleOrig(key) | ConntrackAttribute::CtaTupleReply(key) => {
                    tuples.extend(parse_key(&key));
                    if let Some(conntrack::Tuple::Other(field)) = key.last() {
                        zones.extend(parse_zone(field, CTA_TUPLE_ZONE));
                    }
                }
                ConntrackAttribute::Other(field) => zones.extend(parse_zone(&field, CTA_ZONE)),
                ConntrackAttribute::CtaStatus(status) => {
                    is_translated = status.intersects(Status::SrcNat | Status::DstNat);
                    // Linux reports no state for a connection in a flowtable.
                    state = state.or(status
                        .contains(Status::Offload)
                        .then_some(TCP_CONNTRACK_ESTABLISHED));
                }
                ConntrackAttribute::CtaProtoInfo(protocols) => {
                    if let [ProtoInfo::TCP(fields)] = &protocols[..] {
                        state = fields.iter().find_map(|field| match field {
                            ProtoInfoTCP::State(state) => Some(*state),
                            _ => None,
                        });
                    }
                }
                _ => {}
            }
        }
        let tcp_state = state.filter(|_| is_translated)?;
        Some(Self {
            tcp_state,
            tuples,
            zones,
        })
    }
}

fn parse_key(key: &[conntrack::Tuple]) -> Option<Tuple> {
    let [
        conntrack::Tuple::Ip(addresses),
        conntrack::Tuple::Proto(ports),
        ..,
    ] = key
    else {
        return None;
    };
    match (&addresses[..], &ports[..]) {
        (
            &[
                IPTuple::SourceAddress(source_ip),
                IPTuple::DestinationAddress(destination_ip),
            ],
            &[
                _,
                ProtoTuple::SourcePort(source_port),
                ProtoTuple::DestinationPort(destination_port),
            ],
        ) => Some(Tuple {
            source: SocketAddr::new(source_ip, source_port).into(),
            destination: SocketAddr::new(destination_ip, destination_port).into(),
        }),
        _ => None,
    }
}

/// The table has each direction's tuple as it was before translation, so the key is the inbound
/// one. A lookup matches either direction.
fn build_request(
    tuple: &Tuple,
    zone: u16,
    build_message: impl FnOnce(Vec<ConntrackAttribute>) -> ConntrackMessage,
) -> NetfilterMessage {
    let Tuple {
        source,
        destination,
    } = tuple.reverse();
    let key = vec![
        conntrack::Tuple::Ip(vec![
            IPTuple::SourceAddress(source.ip),
            IPTuple::DestinationAddress(destination.ip),
        ]),
        conntrack::Tuple::Proto(vec![
            ProtoTuple::Protocol(Protocol::Tcp),
            ProtoTuple::SourcePort(source.port),
            ProtoTuple::DestinationPort(destination.port),
        ]),
    ];
    let family = match source.ip.is_ipv4() {
        true => NetfilterProtoFamily::IPv4,
        false => NetfilterProtoFamily::IPv6,
    };
    let mut attributes = vec![ConntrackAttribute::CtaTupleOrig(key)];
    // A kernel without zones refuses the attribute.
    if zone != DEFAULT_ZONE {
        attributes.push(ConntrackAttribute::Other(DefaultNla::new(
            CTA_ZONE,
            zone.to_be_bytes().into(),
        )));
    }
    NetfilterMessage::new(
        NetfilterHeader::new(family, 0, 0),
        build_message(attributes),
    )
}
