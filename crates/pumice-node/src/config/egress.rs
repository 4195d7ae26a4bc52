//! The `[[egress]]` tables.

use std::fmt;

use ipnet::IpNet;
use pumice_config::PortRange;
use pumice_gateway::{BlockSize, Destination, EgressRule};
use serde::de::value::SeqAccessDeserializer;
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{Prefix, is_default};

/// One `[[egress]]` table. The first that matches opens a flow to a plain server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EgressConfig {
    /// The inner addresses of the hosts.
    pub inner: PrefixList,
    /// The real addresses that the hosts share, of the same IP version. The public prefixes of two rules
    /// must not overlap.
    pub public: PrefixList,
    /// The ports of each public address, from which each host gets a block.
    #[serde(default = "EgressConfig::get_default_ports")]
    pub ports: PortRange,
    /// The size of each block, at least 16.
    ///
    /// Without this key, a rule with one prefix each in `inner` and `public` divides all ports equally. A
    /// rule with a list uses 1,024, halved until the new hosts take at most half of the free blocks.
    ///
    /// Default: see below
    #[serde(default, skip_serializing_if = "is_default")]
    pub ports_per_host: Option<u16>,
    /// The only servers that the rule reaches: prefixes with an optional port or range, such as
    /// `"198.51.100.0/24:443"` or `"[2001:db8::/32]:8000-8099"`.
    ///
    /// Default: any
    pub destinations: Option<Vec<DestinationConfig>>,
    /// Whether the rule keeps its flows but opens no new ones.
    #[serde(default)]
    pub draining: bool,
    /// Whether the rule refuses new flows while it drains. Otherwise a later rule takes them, with another
    /// public address.
    #[serde(default, skip_serializing_if = "is_default")]
    pub exclusive: bool,
    /// What the rule carries: any of `"tcp"`, `"udp"` and `"icmp"`.
    ///
    /// Default: `["tcp"]`
    #[serde(default, skip_serializing_if = "is_default")]
    pub protocols: Option<Vec<ProtocolName>>,
}

/// A protocol, written in any letter case.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ProtocolName(
    #[serde(deserialize_with = "pumice_config::deserialize_ignoring_case")]
    pub  pumice_wire::Protocol,
);

impl EgressConfig {
    /// A rule for every destination, with all unprivileged ports.
    pub fn new(inner: Prefix, public: Prefix) -> Self {
        Self::from(&EgressRule::new(
            inner.0,
            public.0,
            Self::get_default_ports().0,
        ))
    }

    /// The rule as `pumice-gateway` takes it.
    pub fn build_rule(&self) -> EgressRule {
        let convert_destination = |config: &DestinationConfig| Destination {
            prefix: config.prefix.to_canonical(),
            ports: (config.ports.clone()).map_or(Destination::ALL_PORTS, |ports| ports.0),
        };
        EgressRule {
            inner: self.inner.to_canonical(),
            public: self.public.to_canonical(),
            ports: self.ports.0.clone(),
            destinations: (self.destinations.as_ref())
                .map(|configs| configs.iter().map(convert_destination).collect()),
            is_draining: self.draining,
            is_exclusive: self.exclusive,
            protocols: (self.protocols.as_ref())
                .map_or_else(EgressRule::get_default_protocols, |names| {
                    names.iter().map(|name| name.0).collect()
                }),
            block_size: match (self.ports_per_host, &self.inner, &self.public) {
                (Some(size), ..) => BlockSize::Fixed(size),
                (None, PrefixList::One(_), PrefixList::One(_)) => BlockSize::EqualShare,
                (None, ..) => BlockSize::Automatic,
            },
        }
    }

    fn get_default_ports() -> PortRange {
        PortRange(1024..=65535)
    }
}

impl From<&EgressRule> for EgressConfig {
    fn from(rule: &EgressRule) -> Self {
        let convert_prefixes = |prefixes: &[IpNet]| match (rule.block_size, prefixes) {
            (BlockSize::EqualShare, &[prefix]) => PrefixList::One(Prefix(prefix)),
            _ => PrefixList::List(prefixes.iter().copied().map(Prefix).collect()),
        };
        let convert_destination = |Destination { prefix, ports }: &Destination| DestinationConfig {
            prefix: Prefix(*prefix),
            ports: (*ports != Destination::ALL_PORTS).then(|| PortRange(ports.clone())),
        };
        Self {
            inner: convert_prefixes(&rule.inner),
            public: convert_prefixes(&rule.public),
            ports: PortRange(rule.ports.clone()),
            ports_per_host: match rule.block_size {
                BlockSize::Fixed(size) => Some(size),
                BlockSize::EqualShare | BlockSize::Automatic => None,
            },
            destinations: (rule.destinations.as_ref())
                .map(|destinations| destinations.iter().map(convert_destination).collect()),
            draining: rule.is_draining,
            exclusive: rule.is_exclusive,
            protocols: (rule.protocols != EgressRule::get_default_protocols())
                .then(|| rule.protocols.iter().copied().map(ProtocolName).collect()),
        }
    }
}

/// One prefix, or a list of them.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum PrefixList {
    /// Written without brackets.
    One(Prefix),
    /// Written in brackets.
    List(Vec<Prefix>),
}

impl PrefixList {
    fn to_canonical(&self) -> Vec<IpNet> {
        match self {
            Self::One(prefix) => vec![prefix.to_canonical()],
            Self::List(prefixes) => prefixes
                .iter()
                .map(|prefix| prefix.to_canonical())
                .collect(),
        }
    }
}

impl fmt::Display for PrefixList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let texts = Vec::from_iter(self.to_canonical().iter().map(IpNet::to_string));
        formatter.write_str(&texts.join(", "))
    }
}

/// A derived implementation would replace the cause of an invalid prefix with a generic message.
impl<'a> Deserialize<'a> for PrefixList {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl<'a> de::Visitor<'a> for Visitor {
            type Value = PrefixList;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an IP prefix, or a list of them")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<PrefixList, E> {
                (Prefix::try_from(text.to_owned()).map(PrefixList::One)).map_err(E::custom)
            }

            fn visit_seq<A: de::SeqAccess<'a>>(self, items: A) -> Result<PrefixList, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(items)).map(PrefixList::List)
            }
        }
        deserializer.deserialize_any(Visitor)
    }
}

/// A prefix with optional ports, written `198.51.100.0/24:443` or `[2001:db8::/32]:8000-8099`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DestinationConfig {
    /// The servers' addresses.
    pub prefix: Prefix,
    /// If present, their only ports.
    pub ports: Option<PortRange>,
}

impl TryFrom<String> for DestinationConfig {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        // The last colon of a bare IPv6 address or prefix starts no port.
        let parts = (text.trim().rsplit_once(':'))
            .filter(|(prefix, _)| !prefix.contains(':') || prefix.contains(['/', ']']));
        let (prefix, ports) = parts.unzip();
        let prefix = prefix.unwrap_or(&text).replace(['[', ']'], "");
        Ok(Self {
            prefix: prefix.try_into()?,
            ports: (ports.map(str::parse).transpose())
                .map_err(|cause| format!("{cause}, found {text:?}"))?,
        })
    }
}

impl From<DestinationConfig> for String {
    fn from(config: DestinationConfig) -> Self {
        let ports = config.ports.map(|ports| match ports.0.len() {
            1 => ports.0.start().to_string(),
            _ => ports.to_string(),
        });
        match (config.prefix.0, ports) {
            (prefix, None) => prefix.to_string(),
            (IpNet::V4(prefix), Some(ports)) => format!("{prefix}:{ports}"),
            (IpNet::V6(prefix), Some(ports)) => format!("[{prefix}]:{ports}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn destination_takes_ports_in_each_usual_form_and_names_what_is_wrong() {
        for (text, expected) in [
            ("198.51.100.0/24", "198.51.100.0/24"),
            (" 198.51.100.7:443 ", "198.51.100.7/32:443"),
            ("198.51.100.0/24:80-90", "198.51.100.0/24:80-90"),
            ("2001:db8::443", "2001:db8::443/128"),
            ("2001:db8::/32", "2001:db8::/32"),
            ("::ffff:198.51.100.7", "::ffff:198.51.100.7/128"),
            ("2001:db8::/32:443", "[2001:db8::/32]:443"),
            ("[2001:db8::1]:443", "[2001:db8::1/128]:443"),
            ("[2001:db8::/32]:1-2", "[2001:db8::/32]:1-2"),
            ("198.51.100.7:0", "ports must be 1 to 65535"),
            ("198.51.100.7:", "ports must be 1 to 65535"),
            ("198.51.100.7/24:443", "198.51.100.7/24 has host bits set"),
            ("example.com:443", "expected an IP address or prefix"),
        ] {
            match DestinationConfig::try_from(text.to_owned()) {
                Ok(config) => assert_eq!(String::from(config), expected),
                Err(cause) => assert!(cause.starts_with(expected), "{text}: {cause}"),
            }
        }
    }
}
