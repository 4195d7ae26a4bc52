//! Tests of the owners that outbound flows keep through changes and conflicts.

use std::collections::BTreeSet;
use std::net::IpAddr;

use pumice_wire::{FlowKey, Protocol, Tuple};

use super::*;
use crate::config::coverage::tests::generate_shared;
use crate::policy::Policy;

const HOST_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
/// The saved copy of [`create_store_with_removed_protocol`].
const PROTOCOLS_COPY: &[u8] =
    include_bytes!("../../../../../../golden/v3/cluster-config-protocols.bin");

fn create_flow(
    protocol: Protocol,
    (host, port): (u8, u16),
    (peer_host, peer_port): (u8, u16),
) -> FlowKey {
    let tuple = Tuple {
        source: InnerAddress {
            ip: [203, 0, 113, host].into(),
            port,
        },
        destination: InnerAddress {
            ip: [198, 51, 100, peer_host].into(),
            port: peer_port,
        },
    };
    FlowKey { protocol, tuple }
}

/// A rule for `HOST_IP` with every protocol, and the UDP flow `create_udp_flow` on it.
fn create_egress_file() -> Settings {
    let mut file = create_file(&[]);
    file.public_addresses = vec![[203, 0, 113, 9].into()];
    file.egress_rules.push(EgressRule {
        protocols: [Protocol::Tcp, Protocol::Udp, Protocol::Icmp].into(),
        ..EgressRule::new(
            HOST_IP.into(),
            "203.0.113.1/32".parse().unwrap(),
            1024..=2047,
        )
    });
    file
}

fn create_udp_flow() -> FlowKey {
    create_flow(Protocol::Udp, (1, 2000), (1, 53))
}

fn apply_edit(
    store: &mut ConfigStore,
    edit: impl FnOnce(&mut SharedConfig),
) -> Result<(), SettingsError> {
    let mut shared = store.settings.shared.clone();
    shared.egress_blocks = None;
    edit(&mut shared);
    apply_action(store, ConfigAction::Apply(shared))
}

/// The hosts that get the replies of `flow`. Each of them may send it too.
fn list_owners(policy: &Policy, flow: &FlowKey) -> BTreeSet<IpAddr> {
    if flow.protocol.is_tcp() {
        let owners = policy.iter_owners(flow.tuple.source, flow.tuple.destination);
        return BTreeSet::from_iter(owners.filter_map(|owner| match owner {
            Owner::Host(ip) => Some(ip),
            Owner::Service(_) => None,
        }));
    }
    let owners = policy.iter_reply_receivers(flow).collect();
    assert_eq!(
        BTreeSet::from_iter(policy.iter_mapping_owners(flow)),
        owners
    );
    owners
}

/// The protocols of which `HOST_IP` may hold a flow with the tuple of `create_udp_flow`.
fn list_protocols(store: &ConfigStore) -> Vec<Protocol> {
    let (policy, tuple) = (Policy::new(store), create_udp_flow().tuple);
    ([Protocol::Tcp, Protocol::Udp, Protocol::Icmp].into_iter())
        .filter(|&protocol| list_owners(&policy, &FlowKey { protocol, tuple }).contains(&HOST_IP))
        .collect()
}

fn remove_udp(shared: &mut SharedConfig) {
    shared.egress_rules[0].protocols.remove(&Protocol::Udp);
}

fn change_public_address(shared: &mut SharedConfig) {
    shared.egress_rules[0].public = vec!["203.0.113.2/32".parse().unwrap()];
}

fn create_route(port: u16) -> OutsideRoute {
    OutsideRoute {
        prefix: "198.51.100.0/24".parse().unwrap(),
        underlay: ([10, 3, 0, 1], port).into(),
    }
}

fn create_store_with_removed_protocol() -> ConfigStore {
    let mut store = create_store(create_egress_file());
    apply_edit(&mut store, change_public_address).unwrap();
    apply_edit(&mut store, remove_udp).unwrap();
    store
}

#[test]
fn removed_protocol_ends_on_the_retired_ports_of_its_rule() {
    let edits: [fn(&mut SharedConfig); 4] = [
        change_public_address,
        |own| {
            own.egress_rules[0].destinations = Some(vec![
                "100.64.0.0/10".parse::<ipnet::IpNet>().unwrap().into(),
            ])
        },
        |own| own.egress_rules[0].ports = 3000..=3999,
        |own| {
            own.egress_rules[0].ports = 3000..=3999;
            own.egress_rules[0].inner = vec!["10.0.0.2/32".parse().unwrap()];
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        for is_one_change in [true, false] {
            let mut store = create_store(create_egress_file());
            if !is_one_change {
                apply_edit(&mut store, edit).unwrap();
                assert_eq!(list_protocols(&store).len(), 3);
            }
            let result = apply_edit(&mut store, |own| {
                edit(own);
                remove_udp(own);
            });
            result.unwrap();
            let peer = start_beside(&mut store, create_egress_file());
            for store in [&store, &peer] {
                assert_eq!(
                    list_protocols(store),
                    [Protocol::Tcp, Protocol::Icmp],
                    "{index}"
                );
            }
        }
    }
}

#[test]
fn removed_rule_keeps_its_protocols_beside_a_rule_of_its_host_that_lacks_them() {
    let mut file = create_egress_file();
    let public = "203.0.113.2/32".parse().unwrap();
    (file.egress_rules).push(EgressRule::new(HOST_IP.into(), public, 1024..=2047));
    let mut store = create_store(file);
    apply_edit(&mut store, |own| _ = own.egress_rules.remove(0)).unwrap();
    apply_edit(&mut store, |own| own.egress_rules[0].ports = 3000..=3999).unwrap();
    assert_eq!(list_protocols(&store).len(), 3);
}

#[test]
fn saved_copy_keeps_the_protocols_of_its_retired_entries() {
    let mut store = ConfigStore::new(create_egress_file(), 0).unwrap();
    store.restore_copy(PROTOCOLS_COPY).unwrap();
    assert_eq!(store.config, create_store_with_removed_protocol().config);
    assert_eq!(list_protocols(&store), [Protocol::Tcp, Protocol::Icmp]);
}

#[test]
fn saved_copy_with_a_waiting_reservation_still_waits() {
    let mut store = ConfigStore::new(create_egress_file(), 0).unwrap();
    let bytes = include_bytes!("../../../../../../golden/v3/cluster-config-waiting.bin");
    store.restore_copy(bytes).unwrap();
    assert!(store.is_awaiting_acceptance());
    let versions = [store.get_accepted_version(), store.get_version()];
    assert_eq!(versions.map(|version| version.generation), [1, 3]);
}

#[test]
fn udp_to_a_routed_prefix_keeps_its_ports_and_no_other_host_gets_them() {
    let mut file = create_egress_file();
    file.routes.push(create_route(1));
    file.egress_rules[0].destinations = Some(vec![create_route(1).prefix.into()]);
    let mut store = create_store(file);
    let result = apply_edit(&mut store, |own| {
        own.egress_rules[0].inner = vec!["10.0.0.2/32".parse().unwrap()]
    });
    assert!(matches!(result, Err(SettingsError::SharedTuples { .. })));
    apply_edit(&mut store, change_public_address).unwrap();
    assert_eq!(list_protocols(&store), [Protocol::Udp, Protocol::Icmp]);
}

/// The flows that `policy` may open, each with its host. Routes take TCP first.
fn list_openable_flows(policy: &Policy) -> Vec<(FlowKey, IpAddr)> {
    let mut flows = Vec::new();
    for protocol in [Protocol::Tcp, Protocol::Udp, Protocol::Icmp] {
        for (index, peer_port) in (0..16u8).flat_map(|index| [53, 55, 80].map(|port| (index, port)))
        {
            let (ip, peer) = (IpAddr::from([10, 0, 0, index % 4]), (index / 4, peer_port));
            let destination = create_flow(protocol, (0, 0), peer).tuple.destination;
            let is_routed = protocol.is_tcp() && policy.find_route(destination.ip).is_some();
            let rule = policy.egress.find_rule(protocol, ip, destination);
            let block = rule
                .filter(|_| !is_routed)
                .and_then(|(_, range)| range.find_block(ip));
            flows.extend(block.iter().flat_map(|block| {
                [*block.ports.start(), *block.ports.end()].map(|port| {
                    let tuple = Tuple {
                        source: InnerAddress { ip: block.ip, port },
                        destination,
                    };
                    (FlowKey { protocol, tuple }, ip)
                })
            }));
        }
    }
    flows
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Each step updates one of two stores, or gives it the other's copy. All rules have `protocols`, so no
    /// change removes one.
    #[test]
    fn every_flow_keeps_its_owner_and_only_a_conflict_adds_a_second(
        protocols in prop::sample::subsequence(vec![Protocol::Tcp, Protocol::Udp, Protocol::Icmp], 1..=3),
        steps in prop::collection::vec((0..2usize, prop::option::weighted(0.8, generate_shared())), 1..8),
    ) {
        let mut stores = [(); 2].map(|()| create_store(create_file(&[])));
        let (mut flows, mut has_joined) = ([Vec::new(), Vec::new()], false);
        for (index, shared) in steps {
            let [store, other] = stores.get_disjoint_mut([index, 1 - index]).unwrap();
            if let Some(mut shared) = shared {
                (shared.egress_rules.iter_mut()).for_each(|rule| rule.protocols = protocols.iter().copied().collect());
                let update = ConfigUpdate { resolves_conflict: true, ..ConfigAction::Apply(shared).into() };
                let result = store.apply_update(&update, &CONTEXT);
                let is_expected = matches!(result, Ok(()) | Err(SettingsError::SharedTuples { .. }));
                prop_assert!(is_expected, "{:?}", result);
            } else {
                copy_config(other, store);
                flows[index] = flows.concat();
                has_joined = true;
            }
            let policy = Policy::new(store);
            flows[index].extend(list_openable_flows(&policy));
            for (flow, ip) in &flows[index] {
                let owners = list_owners(&policy, flow);
                prop_assert!(owners.contains(ip), "{:?} of {}", flow, ip);
                prop_assert!(has_joined || owners.len() == 1 || flow.protocol.is_tcp());
            }
        }
    }
}
