//! Connections that the host's own NAT translates, so that their sockets have other tuples.

use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_core::NLM_F_DUMP;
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
const TCP_CONNTRACK_TIME_WAIT: u8 = 7;
const TCP_CONNTRACK_CLOSE: u8 = 8;

/// Queries the connection tracking table of one network namespace.
pub(super) struct ConnectionTracker(Option<Netlink<NetfilterMessage>>);

impl ConnectionTracker {
    /// On a kernel without netfilter's netlink interface, every lookup finds nothing.
    pub fn open() -> Self {
        Self(Netlink::open().ok())
    }

    /// The state of the translated connection that has `tuple` on the wire.
    pub fn find_translated(&mut self, tuple: &Tuple) -> SocketState {
        match self.read_entry(tuple).map(|entry| entry.tcp_state) {
            None | Some(TCP_CONNTRACK_CLOSE) => SocketState::Absent,
            Some(TCP_CONNTRACK_TIME_WAIT) => SocketState::TranslatedClosing,
            Some(_) => SocketState::Open,
        }
    }

    fn read_entry(&mut self, tuple: &Tuple) -> Option<TranslatedEntry> {
        let replies = self.0.as_mut()?.send_request(build_request(tuple), 0);
        TranslatedEntry::from_reply(replies.ok()?.pop()?)
    }
}

/// The tuples on the wire, from one of `local_addresses`, of the connections that the host's NAT
/// translates. It reads the whole table, and finds none on a kernel without netfilter's netlink interface.
pub fn list_translated_tuples(local_addresses: &[IpAddr]) -> Vec<Tuple> {
    let header = NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, 0);
    let request = NetfilterMessage::new(header, ConntrackMessage::Get(Vec::new()));
    let mut tuples = Vec::new();
    let handle_reply = |reply: io::Result<_>| {
        let entry = (reply.ok().and_then(TranslatedEntry::from_reply))
            .filter(|entry| entry.tcp_state != TCP_CONNTRACK_CLOSE);
        let outbound_tuples = entry.into_iter().flat_map(|entry| entry.tuples);
        tuples.extend(
            (outbound_tuples.map(|tuple| tuple.reverse()))
                .filter(|tuple| local_addresses.contains(&tuple.source.ip)),
        );
    };
    let _ = Netlink::open()
        .and_then(|mut netlink| netlink.send_requests([request], NLM_F_DUMP, handle_reply));
    tuples
}

/// A TCP connection with source or destination NAT.
struct TranslatedEntry {
    tcp_state: u8,
    /// Of each direction, before translation.
    tuples: Vec<Tuple>,
}

impl TranslatedEntry {
    fn from_reply(reply: NetfilterMessage) -> Option<Self> {
        let NetfilterMessageInner::Conntrack(ConntrackMessage::New(attributes)) = reply.inner
        else {
            return None;
        };
        let (mut is_translated, mut state, mut tuples) = (false, None, Vec::new());
        for attribute in attributes {
            match attribute {
                ConntrackAttribute::CtaTupleOrig(key) | ConntrackAttribute::CtaTupleReply(key) => {
                    tuples.extend(parse_key(&key));
                }
                ConntrackAttribute::CtaStatus(status) => {
                    is_translated = status.intersects(Status::SrcNat | Status::DstNat);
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
        Some(Self { tcp_state, tuples })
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
fn build_request(tuple: &Tuple) -> NetfilterMessage {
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
    let request = ConntrackMessage::Get(vec![ConntrackAttribute::CtaTupleOrig(key)]);
    NetfilterMessage::new(NetfilterHeader::new(family, 0, 0), request)
}
