//! Merges the entries of services back into tables with `addresses` and `ports`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use pumice_config::{PortRange, ServicePorts};

use crate::config::validate::{MAX_EXPANDED_PREFIX_COUNT, MAX_PORT_ENTRY_COUNT};
use crate::config::{ServiceConfig, get_absent_address};

/// The inverse of [`ServiceConfig::expand_ports`]. An entry that has no equal among the others stays as it is.
pub(super) fn merge_entries(entries: &[ServiceConfig]) -> Vec<ServiceConfig> {
    // The indexes of the entries that differ only in their address, by port.
    let mut groups = BTreeMap::<_, BTreeMap<u16, Vec<usize>>>::new();
    for (index, entry) in entries.iter().enumerate() {
        if let Some(template) = build_template(entry) {
            let key = serde_json::to_string(&template).expect("a table has only string keys");
            let ports = groups.entry(key).or_default();
            ports.entry(entry.address.port()).or_default().push(index);
        }
    }
    let mut candidates = Vec::new();
    for ports in groups.into_values() {
        let mut address_groups = BTreeMap::<BTreeSet<IpAddr>, Vec<usize>>::new();
        for indexes in ports.into_values() {
            let addresses = indexes.iter().map(|&index| entries[index].address.ip());
            (address_groups.entry(addresses.collect()).or_default()).extend(indexes);
        }
        candidates.extend(address_groups);
    }
    // A file's limits count only tables with `ports`, so the longest entries are merged first, and the excess not at all.
    let count_sources = |index: usize| entries[index].allowed_sources.as_ref().map_or(0, Vec::len);
    candidates.sort_by_key(|(_, indexes)| Reverse(count_sources(indexes[0])));
    let (mut entry_budget, mut prefix_budget) = (MAX_PORT_ENTRY_COUNT, MAX_EXPANDED_PREFIX_COUNT);
    let mut tables = Vec::from_iter(entries.iter().map(|_| None));
    let mut merged_indexes = BTreeSet::new();
    for (addresses, mut indexes) in candidates {
        let source_count = count_sources(indexes[0]);
        let max_count = entry_budget.min(
            prefix_budget
                .checked_div(source_count)
                .unwrap_or(usize::MAX),
        );
        indexes.truncate(max_count - max_count % addresses.len());
        if indexes.len() < 2 {
            continue;
        }
        entry_budget -= indexes.len();
        prefix_budget -= indexes.len() * source_count;
        let ports = indexes.iter().map(|&index| entries[index].address.port());
        let first_entry = &entries[indexes[0]];
        tables[indexes[0]] = build_template(first_entry).map(|template| ServiceConfig {
            addresses: addresses.into_iter().collect(),
            ports: list_ranges(first_entry, &Vec::from_iter(ports)),
            protocol: Default::default(),
            ..template
        });
        merged_indexes.extend(indexes);
    }
    (tables.into_iter().zip(entries).enumerate())
        .filter_map(|(index, (table, entry))| {
            table.or_else(|| (!merged_indexes.contains(&index)).then(|| entry.clone()))
        })
        .collect()
}

/// `entry` without its address and with its base name, if `ports` would give it its name.
fn build_template(entry: &ServiceConfig) -> Option<ServiceConfig> {
    let (base_name, _) = entry.name.split_once(':')?;
    let ports = list_ranges(entry, &[entry.address.port()]);
    let (name, _) = ports[0].iter_services(base_name).next()?;
    (name == entry.name).then(|| ServiceConfig {
        name: base_name.into(),
        address: get_absent_address(),
        ..entry.clone()
    })
}

/// `ports` are sorted, and have the protocol of `entry`.
fn list_ranges(entry: &ServiceConfig, ports: &[u16]) -> Vec<ServicePorts> {
    let runs = ports.chunk_by(|left, right| right - left <= 1);
    Vec::from_iter(runs.map(|run| ServicePorts {
        protocol: entry.protocol,
        range: PortRange(run[0]..=run[run.len() - 1]),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::SharedKeys;

    #[test]
    fn merged_tables_stay_within_the_limits_of_a_file() {
        for (port_count, source_count) in [(16_384, 0), (256, 2048)] {
            let sources = Vec::from_iter(
                (0..source_count).map(|index| format!("10.{}.{}.0/24", index / 256, index % 256)),
            );
            let text = format!(
                "[[services]]\nname = 'a'\naddresses = ['192.0.2.1', '192.0.2.2']\nports = ['1-{}']\nallowed_sources = {sources:?}",
                port_count + 1
            );
            // As if the last port had come from tables with `address`.
            let entries = toml::from_str::<SharedKeys>(&text).unwrap().services[0].expand_ports();
            let tables = merge_entries(&entries);
            let counts = Vec::from_iter(tables.iter().map(|table| table.expand_ports().len()));
            assert_eq!(counts, [2 * port_count, 1, 1]);
        }
    }
}
