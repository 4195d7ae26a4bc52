//! The settings of this thread's network namespace on which a device's routing depends.

use std::collections::BTreeSet;

use super::policy_rules::ALL_PORTS;

const DEFAULT_EPHEMERAL_PORTS: (u16, u16) = (32_768, 60_999);
const STRICT_RP_FILTER: u32 = 1;
pub(super) const LOOSE_RP_FILTER: u32 = 2;

/// The text of the IPv4 setting `name`, which is empty if it cannot be read.
fn read_setting(name: &str) -> String {
    std::fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).unwrap_or_default()
}

/// Whether `rp_filter` is strict on `device_name`. Linux uses the greater of its value and that of `all`.
pub(super) fn is_rp_filter_strict(device_name: &str) -> bool {
    let read_mode = |name| {
        read_setting(&format!("conf/{name}/rp_filter"))
            .trim()
            .parse()
            .ok()
    };
    read_mode("all").max(read_mode(device_name)) == Some(STRICT_RP_FILTER)
}

/// Whether the host forwards packets and tracks connections, as one that masquerades containers does. An
/// agent's own datagrams have an entry then.
pub fn is_forwarding_tracked() -> bool {
    let is_positive = |name| {
        read_setting(name)
            .trim()
            .parse()
            .is_ok_and(|value: u64| value > 0)
    };
    (is_positive("ip_forward") || is_positive("../ipv6/conf/all/forwarding"))
        && is_positive("../netfilter/nf_conntrack_count")
}

/// The ranges of ports that Linux gives to unbound sockets of both IP versions.
pub fn read_ephemeral_ports() -> Vec<(u16, u16)> {
    parse_ephemeral_ports(
        &read_setting("ip_local_port_range"),
        &read_setting("ip_local_reserved_ports"),
    )
}

fn parse_range(text: &str) -> Option<(u16, u16)> {
    let mut ports = text.trim().split(['\t', '-']).map(str::parse);
    let first = ports.next()?.ok()?;
    Some((first, ports.next().unwrap_or(Ok(first)).ok()?))
}

fn parse_ephemeral_ports(range_text: &str, reserved_text: &str) -> Vec<(u16, u16)> {
    let (mut first, last) = parse_range(range_text).unwrap_or(DEFAULT_EPHEMERAL_PORTS);
    let (last, mut ranges) = (last.min(ALL_PORTS.1), Vec::new());
    for (start, end) in BTreeSet::from_iter(reserved_text.split(',').filter_map(parse_range)) {
        ranges.push((first, last.min(start.saturating_sub(1))));
        first = first.max(end.saturating_add(1));
    }
    ranges.push((first, last));
    ranges.retain(|(first, last)| first <= last);
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ephemeral_ports_exclude_the_reserved_ones() {
        let parse_ports = |reserved_text| parse_ephemeral_ports("2000\t65535\n", reserved_text);
        assert_eq!(parse_ports("\n"), [(2000, 65_534)]);
        let expected = [(2001, 2999), (4001, 65_533)];
        assert_eq!(parse_ports("0-80,2000,3000-4000,65534-65535\n"), expected);
        assert_eq!(parse_ports("1-65535\n"), []);
        assert_eq!(parse_ephemeral_ports("", ""), [DEFAULT_EPHEMERAL_PORTS]);
    }
}
