//! Flows that began before their egress rule applied, and have had no answer.
//!
//! The table marks each of their packets as that of a new flow, but their tracking entries have fixed the former
//! source. Linux replaces such an entry only if the node masquerades, so the agent deletes it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use pumice_io::tun::list_host_addresses;
use pumice_node::config::DestinationConfig;
use pumice_wire::Protocol;

use super::plan::Plan;
use crate::programs::run_program;
use crate::settings::Settings;

/// Deletes the unanswered entries that a rule of `plan` takes, unless their source is already an inner address.
pub fn delete_unanswered_entries(settings: &Settings, plan: &Plan) -> anyhow::Result<()> {
    if plan.egress_pods.is_empty() {
        return Ok(());
    }
    let local_ips = Vec::from_iter(list_host_addresses()?.iter().map(|own| own.prefix.addr()));
    let listing = run_program("conntrack --dump --status UNREPLIED", "")?;
    let entries = (listing.lines().filter_map(Entry::parse))
        .filter(|entry| !local_ips.contains(&entry.server_ip) && entry.is_stale(settings, plan));
    let commands = BTreeSet::from_iter(entries.map(|entry| entry.format_deletion()));
    if !commands.is_empty() {
        run_program("conntrack --load-file -", &String::from_iter(commands))?;
    }
    Ok(())
}

/// A line of `conntrack --dump`.
struct Entry<'a> {
    protocol: Protocol,
    protocol_name: &'a str,
    pod_ip: IpAddr,
    /// The source after source NAT.
    translated_ip: IpAddr,
    /// The destination after destination NAT.
    server_ip: IpAddr,
    server_port: Option<u16>,
}

impl<'a> Entry<'a> {
    /// The reply's fields follow those of the original direction.
    fn parse(line: &'a str) -> Option<Self> {
        let words = line.split_whitespace();
        let find_field =
            |key, index| (words.clone().filter_map(|own| own.strip_prefix(key))).nth(index);
        let protocol_name = words.clone().next()?;
        Some(Self {
            protocol: match protocol_name {
                "tcp" => Protocol::Tcp,
                "udp" => Protocol::Udp,
                "icmp" | "icmpv6" => Protocol::Icmp,
                _ => return None,
            },
            protocol_name,
            pod_ip: find_field("src=", 0)?.parse().ok()?,
            translated_ip: find_field("dst=", 1)?.parse().ok()?,
            server_ip: find_field("src=", 1)?.parse().ok()?,
            server_port: find_field("sport=", 1).and_then(|text| text.parse().ok()),
        })
    }

    /// Whether the chain `select-egress` marks its packets although its source is no inner address.
    fn is_stale(&self, settings: &Settings, plan: &Plan) -> bool {
        let group = plan.egress_pods.get(&self.pod_ip).copied().flatten();
        let Some(rule) = settings.egress.iter().find(|rule| Some(rule.id) == group) else {
            return false;
        };
        let ip = &self.server_ip;
        let has_server = |destination: &DestinationConfig| {
            destination.prefix.to_canonical().contains(ip)
                && (destination.ports.as_ref())
                    .is_none_or(|ports| self.server_port.is_some_and(|own| ports.0.contains(&own)))
        };
        let is_cluster_host = settings.node_subnet.0.contains(ip)
            && (plan.cluster_hosts.is_empty() || plan.cluster_hosts.contains(ip));
        !(settings.inner_prefixes.iter()).any(|own| own.0.contains(&self.translated_ip))
            && !settings
                .iter_exempt_prefixes()
                .any(|own| own.0.contains(ip))
            && !is_cluster_host
            && rule.list_protocols().contains(&self.protocol)
            && (rule.destinations.as_ref()).is_none_or(|own| own.iter().any(has_server))
    }

    /// The status spares an entry that has been answered since the dump.
    fn format_deletion(&self) -> String {
        let port_option =
            (self.server_port).map_or(String::new(), |port| format!(" --reply-port-src {port}"));
        format!(
            "-D --status UNREPLIED --orig-src {} --reply-dst {} --reply-src {} --proto {}{port_option}\n",
            self.pod_ip, self.translated_ip, self.server_ip, self.protocol_name
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::tests::create_settings;

    #[test]
    fn only_an_entry_that_the_rule_takes_from_another_source_is_stale() {
        let (mut settings, mut plan) = (create_settings(), Plan::default());
        let rule = &mut settings.egress[0];
        rule.protocols = Some(vec![Protocol::Udp]);
        rule.destinations = Some(vec!["0.0.0.0/0:514".to_owned().try_into().unwrap()]);
        (plan.egress_pods).insert("10.244.0.2".parse().unwrap(), Some(rule.id));
        plan.cluster_hosts.insert("10.1.0.4".parse().unwrap());
        let pool_ip = settings.pool[0].0.addr().to_string();
        for (protocol, pod, source, server, port, expected) in [
            ("udp", "10.244.0.2", "10.1.0.4", "10.9.0.1", 514, true),
            ("udp", "10.244.0.2", "10.244.0.2", "10.1.0.50", 514, true),
            ("tcp", "10.244.0.2", "10.1.0.4", "10.9.0.1", 514, false),
            ("udp", "10.244.0.3", "10.1.0.4", "10.9.0.1", 514, false),
            ("udp", "10.244.0.2", "240.0.3.4", "10.9.0.1", 514, false),
            ("udp", "10.244.0.2", "10.1.0.4", "10.9.0.1", 53, false),
            ("udp", "10.244.0.2", "10.1.0.4", "10.244.1.2", 514, false),
            ("udp", "10.244.0.2", "10.1.0.4", "10.1.0.4", 514, false),
            ("udp", "10.244.0.2", "10.1.0.4", &pool_ip, 514, false),
        ] {
            let line = format!(
                "{protocol} 17 29 src={pod} dst=10.96.0.9 sport=5000 dport=80 [UNREPLIED] \
                 src={server} dst={source} sport={port} dport=5000 mark=0 use=1"
            );
            let entry = Entry::parse(&line).unwrap();
            assert_eq!(entry.is_stale(&settings, &plan), expected, "{line}");
        }
    }
}
