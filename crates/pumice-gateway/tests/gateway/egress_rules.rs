//! The egress rules that a gateway refuses at a reload.

use pumice_gateway::{EgressRule, Settings, SettingsError};

use crate::fixture::*;

/// An address of the fixture's pool.
const POOL_ADDRESS: &str = "198.51.100.1/32";

fn parse_prefix(text: &str) -> ipnet::IpNet {
    text.parse().unwrap()
}

fn create_rule(public: &str, destinations: Option<&[&str]>) -> EgressRule {
    EgressRule {
        destinations: destinations
            .map(|prefixes| Vec::from_iter(prefixes.iter().map(|text| parse_prefix(text).into()))),
        ..EgressRule::new(
            "10.0.0.7/32".parse().unwrap(),
            public.parse().unwrap(),
            1024..=2047,
        )
    }
}

/// Returns the retired entry with which the edit could share a tuple, if it is refused.
fn try_reload(gateway: &mut Gateway, edit: impl FnOnce(&mut Settings)) -> Option<String> {
    let mut settings = gateway.controller.get_settings().clone();
    edit(&mut settings);
    match gateway.controller.replace_settings(gateway.now, settings) {
        Ok(()) => None,
        Err(SettingsError::SharedTuples { retired, .. }) => Some(retired),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn rule_shares_no_port_with_the_pool_toward_a_routed_server() {
    for (public, destinations, first_pool_port, is_valid) in [
        (POOL_ADDRESS, None, 2047, false),
        (POOL_ADDRESS, Some(&["203.0.113.5/32"][..]), 1024, false),
        (POOL_ADDRESS, Some(&["203.0.0.0/16"]), 1024, false),
        (POOL_ADDRESS, Some(&["203.0.114.0/24"]), 1024, true),
        (POOL_ADDRESS, None, 2048, true),
        ("198.51.100.2/32", None, 1024, true),
    ] {
        let mut settings = create_settings();
        settings.egress_rules = vec![create_rule(public, destinations)];
        settings.public_ports = first_pool_port..=u16::MAX;
        // A destination is either routed or plain, so only a change of routes can mix the two kinds.
        assert_eq!(settings.validate(), Ok(()));
        let mut unrouted = settings.clone();
        unrouted.routes.clear();
        for (old, new, expected) in [
            (&unrouted, &settings, is_valid),
            (&settings, &unrouted, is_valid),
            (&settings, &settings, true),
        ] {
            let mut gateway = Gateway::with_settings(10, old.clone(), |_| {});
            let error = try_reload(&mut gateway, |current| *current = new.clone());
            assert_eq!(
                error.is_none(),
                expected,
                "{public} {destinations:?} {first_pool_port}"
            );
        }
    }
}

#[test]
fn rule_takes_no_port_of_the_flows_of_a_route_that_the_same_reload_removes() {
    let error = try_reload(&mut Gateway::new(10, |_| {}), |settings| {
        settings.routes.clear();
        settings.egress_rules = vec![create_rule(POOL_ADDRESS, None)];
    });
    assert!(error.is_some());
}

#[test]
fn rule_retires_exactly_the_destinations_that_it_loses() {
    let mut gateway = Gateway::new(10, |_| {});
    for (destinations, expected_ranges) in [
        (&["100.64.0.0/24"][..], &[][..]),
        (&["100.64.0.0/25"], &["100.64.0.128-100.64.0.255"]),
        (&["100.64.0.128/25", "100.64.0.0/25"], &[]),
        (
            &["100.64.0.128/25", "100.65.0.0/16"],
            &["100.64.0.0-100.64.0.127"],
        ),
        (
            &["100.64.0.0/26", "100.64.0.128/25", "100.65.0.0/16"],
            &["100.64.0.64-100.64.0.127"],
        ),
        (&["100.64.0.0/10"], &[]),
    ] {
        gateway.replace_settings(|settings| {
            settings.egress_rules = vec![create_rule("198.51.100.2/32", Some(destinations))];
        });
        let retired = gateway
            .controller
            .inspect()
            .get_config_status(gateway.now)
            .retired;
        let ranges = (retired.iter()).map(|own| own.description.rsplit_once(' ').unwrap().1);
        assert_eq!(Vec::from_iter(ranges), expected_ranges, "{destinations:?}");
    }
}

#[test]
fn rule_without_destinations_equals_one_with_the_default_route() {
    let mut gateway = Gateway::new(10, |_| {});
    for (destinations, has_retired_entry) in [
        (Some(&["100.64.0.0/10"][..]), false),
        (None, false),
        (Some(&["100.64.0.0/10"]), true),
        (Some(&["0.0.0.0/0"]), false),
    ] {
        gateway.replace_settings(|settings| {
            settings.egress_rules = vec![create_rule("198.51.100.2/32", destinations)];
        });
        let retired = gateway
            .controller
            .inspect()
            .get_config_status(gateway.now)
            .retired;
        assert_eq!(!retired.is_empty(), has_retired_entry, "{destinations:?}");
    }
}

/// A comparison of every pair would take 10^11 steps, and the test would not end.
#[test]
fn reload_finds_the_one_change_among_300_000_prefixes() {
    let create_prefix = |index: u32| {
        ipnet::IpNet::new_assert(
            std::net::Ipv4Addr::from_bits(20 << 24 | index << 2).into(),
            31,
        )
    };
    let mut settings = create_settings();
    let prefixes = Vec::from_iter((0..300_000).map(create_prefix));
    settings.egress_rules = vec![create_rule(POOL_ADDRESS, None)];
    settings.egress_rules[0].destinations = Some(prefixes.iter().map(|&own| own.into()).collect());
    let route = settings.routes[0];
    settings.routes = Vec::from_iter(
        (prefixes.into_iter()).map(|prefix| pumice_gateway::OutsideRoute { prefix, ..route }),
    );
    let mut gateway = Gateway::with_settings(10, settings, |_| {});
    let error = try_reload(&mut gateway, |settings| {
        (settings.routes).retain(|route| route.prefix != create_prefix(299_999))
    });
    assert!(
        error
            .unwrap()
            .contains(&format!(" to {}-", create_prefix(299_999).addr()))
    );
    gateway.replace_settings(|settings| {
        (settings.egress_rules[0].destinations.as_mut().unwrap()).pop();
    });
    // The route has always taken that prefix, so no flow of the rule can go there.
    assert_eq!(
        gateway
            .controller
            .inspect()
            .get_config_status(gateway.now)
            .retired,
        []
    );
}
