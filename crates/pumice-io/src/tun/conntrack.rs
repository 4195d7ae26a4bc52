//! Connections that the host's own NAT translates, so that their sockets have other tuples.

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
        match self.read_tcp_state(tuple) {
            None | Some(TCP_CONNTRACK_CLOSE) => SocketState::Absent,
            Some(TCP_CONNTRACK_TIME_WAIT) => SocketState::TranslatedClosing,
            Some(_) => SocketState::Open,
        }
    }

    fn read_tcp_state(&mut self, tuple: &Tuple) -> Option<u8> {
        let reply = self
            .0
            .as_mut()?
            .send_request(build_request(tuple), 0)
            .ok()?
            .pop()?;
        let NetfilterMessageInner::Conntrack(ConntrackMessage::New(attributes)) = reply.inner
        else {
            return None;
        };
        let (mut is_translated, mut state) = (false, None);
        for attribute in attributes {
            match attribute {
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
        state.filter(|_| is_translated)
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
