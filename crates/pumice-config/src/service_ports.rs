//! The ports of one name. Each is a service of its own, named `NAME:PORT` or `NAME:udp/PORT`.

use std::fmt;
use std::str::FromStr;

use pumice_wire::Protocol;

use crate::{PortRange, parse_name};

/// A port or a range of ports of TCP or UDP, written `443`, `"tcp/443"` or `"udp/5683-5684"`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServicePorts {
    /// TCP or UDP.
    pub protocol: Protocol,
    /// The ports.
    pub range: PortRange,
}

impl ServicePorts {
    /// Each port, with the name of its service under `base_name`.
    pub fn iter_services(&self, base_name: &str) -> impl Iterator<Item = (String, u16)> {
        let prefix = self.get_prefix();
        (self.range.0.clone()).map(move |port| (format!("{base_name}:{prefix}{port}"), port))
    }

    fn get_prefix(&self) -> &'static str {
        if self.protocol.is_tcp() { "" } else { "udp/" }
    }
}

impl FromStr for ServicePorts {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (protocol, range) = text.split_once('/').unwrap_or(("tcp", text));
        Ok(Self {
            protocol: (protocol.trim().parse().ok())
                .filter(|&own| own != Protocol::Icmp)
                .ok_or("the protocol must be `tcp` or `udp`")?,
            range: range.parse()?,
        })
    }
}

impl fmt::Display for ServicePorts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.get_prefix(), self.range)
    }
}

/// Checks the syntax of `NAME`, `NAME:PORT` or `NAME:udp/PORT`, and returns it in lower case.
pub fn parse_service_name(name: &str) -> Result<String, String> {
    let Some((base_name, suffix)) = name.split_once(':') else {
        return parse_name(name);
    };
    let (base_name, ports) = (parse_name(base_name)?, suffix.parse::<ServicePorts>().ok());
    (ports.and_then(|ports| Some(ports.iter_services(&base_name).next()?.0)))
        .filter(|canonical_name| canonical_name.eq_ignore_ascii_case(name))
        .ok_or_else(|| format!("expected NAME, NAME:PORT or NAME:udp/PORT, found {name:?}"))
}

#[cfg(test)]
mod tests {
    use pumice_wire::ServiceId;

    use super::*;

    #[test]
    fn name_has_at_most_one_port() {
        assert_eq!(
            parse_service_name("Web:UDP/53").as_deref(),
            Ok("web:udp/53")
        );
        for name in [
            "web:",
            "web:0",
            "web:1-2",
            "web:tcp/1",
            "web:icmp/1",
            ":1",
            "*",
        ] {
            assert!(parse_service_name(name).is_err(), "{name}");
        }
    }

    #[test]
    fn claim_covers_the_distinct_services_of_its_own_ports() {
        let ids = ["web", "web:53", "web:udp/53", "web:54"].map(ServiceId::from_name);
        let expected = [
            0x1c06_39f3_3ddb_e99f,
            0x1c1c_b9f3_3ddb_e99f,
            0x9c1c_b9f3_3ddb_e99f,
            0x1c1d_39f3_3ddb_e99f,
        ];
        assert_eq!(ids, expected.map(ServiceId));
        assert!(
            ids.iter()
                .all(|&id| ids[0].covers(id) && !ServiceId::from_name("api").covers(id))
        );
    }
}
