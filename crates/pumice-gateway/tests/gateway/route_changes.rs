//! Reloads that give an inner address a second acceptor, which knows nothing of the first one's tuples.

use pumice_gateway::{OutsideRoute, Settings};

use crate::fixture::*;

type PoolEdit = fn(&mut Settings);

fn create_route(prefix: &str, port: u16) -> OutsideRoute {
    OutsideRoute {
        prefix: prefix.parse().unwrap(),
        underlay: get_underlay(port),
    }
}

#[test]
fn routed_address_gets_another_acceptor_only_with_other_public_tuples() {
    let (outer, inner) = ("203.0.113.0/24", "203.0.113.128/25");
    for (old_routes, new_routes, is_accepted) in [
        (&[(outer, 1)][..], &[(outer, 2)][..], false),
        (&[(outer, 1)], &[(outer, 1), (inner, 2)], false),
        (&[(outer, 1), (inner, 2)], &[(outer, 1)], false),
        (&[(inner, 1)], &[(outer, 2)], false),
        (&[(inner, 1)], &[(outer, 2), (inner, 1)], true),
        (&[(outer, 1), (inner, 2)], &[(inner, 2)], true),
        (&[(outer, 1)], &[(inner, 1), ("100.64.0.0/10", 2)], true),
    ] {
        let build_routes = |routes: &[(&str, u16)]| {
            Vec::from_iter(
                routes
                    .iter()
                    .map(|&(prefix, port)| create_route(prefix, port)),
            )
        };
        let edits: [(PoolEdit, bool); 4] = [
            (|_| {}, is_accepted),
            (|settings| settings.public_ports = 2999..=4000, is_accepted),
            (|settings| settings.public_ports = 3000..=4000, true),
            (
                |settings| settings.public_addresses[0] = [198, 51, 100, 2].into(),
                true,
            ),
        ];
        for (edit, is_accepted) in edits {
            let mut settings = create_settings();
            (settings.routes, settings.public_ports) = (build_routes(old_routes), 2000..=2999);
            let mut gateway = Gateway::with_settings(10, settings.clone(), |_| {});
            settings.routes = build_routes(new_routes);
            edit(&mut settings);
            let result = gateway.controller.replace_settings(gateway.now, settings);
            assert_eq!(result.is_ok(), is_accepted, "{old_routes:?} {new_routes:?}");
        }
    }
}
