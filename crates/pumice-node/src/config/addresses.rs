//! Address types that the configuration writes as text.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use ipnet::{IpAddrRange, IpNet, Ipv4AddrRange, Ipv6AddrRange};
use serde::{Deserialize, Serialize};

/// An IP prefix without host bits, written `192.0.2.0/24`, or one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Prefix(pub IpNet);

impl Prefix {
    /// The IPv4 form of an IPv4-mapped prefix, or else the prefix itself. Packets have only that form.
    pub fn to_canonical(self) -> IpNet {
        match (
            self.0.addr().to_canonical(),
            self.0.prefix_len().checked_sub(96),
        ) {
            (ip @ IpAddr::V4(_), Some(length)) => IpNet::new_assert(ip, length),
            _ => self.0,
        }
    }

    /// Every address of the prefix, the first and the last included.
    pub fn iter_addresses(&self) -> IpAddrRange {
        match self.0 {
            IpNet::V4(net) => Ipv4AddrRange::new(net.network(), net.broadcast()).into(),
            IpNet::V6(net) => Ipv6AddrRange::new(net.network(), net.broadcast()).into(),
        }
    }
}

impl From<IpAddr> for Prefix {
    fn from(address: IpAddr) -> Self {
        Self(address.into())
    }
}

impl TryFrom<String> for Prefix {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let prefix = (text.trim().parse::<IpNet>())
            .or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from))
            .map_err(|_| format!("expected an IP address or prefix, found {text:?}"))?;
        if prefix != prefix.trunc() {
            let (network, address) = (prefix.trunc(), prefix.addr());
            return Err(format!(
                "{prefix} has host bits set; expected {network} or {address}"
            ));
        }
        Ok(Self(prefix))
    }
}

impl From<Prefix> for String {
    fn from(prefix: Prefix) -> Self {
        prefix.0.to_string()
    }
}

/// The address of an admin API, written `127.0.0.1:7402` or `unix:PATH`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum AdminAddress {
    /// A TCP address.
    Tcp(SocketAddr),
    /// The path of a Unix stream socket.
    Unix(PathBuf),
}

impl FromStr for AdminAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':') {
            Some((scheme, path)) if scheme.eq_ignore_ascii_case("unix") && !path.is_empty() => {
                Ok(Self::Unix(path.into()))
            }
            _ => (text.trim().parse().map(Self::Tcp))
                .map_err(|_| format!("expected IP:PORT or unix:PATH, found {text:?}")),
        }
    }
}

impl TryFrom<String> for AdminAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for AdminAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(formatter),
            Self::Unix(path) => write!(formatter, "unix:{}", path.display()),
        }
    }
}

impl From<AdminAddress> for String {
    fn from(address: AdminAddress) -> Self {
        address.to_string()
    }
}
