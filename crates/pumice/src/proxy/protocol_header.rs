//! Headers of the PROXY protocol, version 2.

use std::net::{IpAddr, SocketAddr};

use ppp::v2::{Addresses, Builder, Command, Protocol, Version};

use crate::Stream;

/// Which address of the opener a PROXY header reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxySource {
    /// [`Stream::get_verified_address`], which no opener can choose.
    Verified,
    /// [`Stream::client_address`], which an outside opener chooses freely.
    Client,
    /// The opener's UDP address, which the handshake has proved.
    Underlay,
}

/// The header of a connection that the proxy itself opens, such as a health check.
pub fn encode_local_header() -> Vec<u8> {
    encode_header(
        Command::Local,
        Protocol::Unspecified,
        Addresses::Unspecified,
    )
}

pub(super) fn encode_proxy_header(stream: &Stream, source: ProxySource) -> Vec<u8> {
    let (source, destination) = match (stream.origin(), source) {
        (Some(origin), ProxySource::Verified) => {
            (stream.get_verified_address(), origin.service.into())
        }
        (Some(origin), ProxySource::Client) => (origin.client.into(), origin.service.into()),
        (Some(origin), ProxySource::Underlay) => (origin.underlay, origin.service.into()),
        (None, _) => (stream.peer_address(), stream.local_address()),
    };
    let addresses = match source.is_ipv4() == destination.is_ipv4() {
        true => (source, destination),
        false => (map_to_ipv6(source), map_to_ipv6(destination)),
    };
    encode_header(Command::Proxy, Protocol::Stream, addresses.into())
}

/// A header has one address family.
fn map_to_ipv6(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V4(ip) => (ip.to_ipv6_mapped(), address.port()).into(),
        IpAddr::V6(_) => address,
    }
}

fn encode_header(command: Command, protocol: Protocol, addresses: Addresses) -> Vec<u8> {
    (Builder::with_addresses(Version::Two | command, protocol, addresses).build())
        .expect("a header without TLVs is within the 16-bit length limit")
}
