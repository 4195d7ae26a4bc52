//! Copies of multipath routes that use resilient next-hop groups (Linux 5.13).
//!
//! When a member leaves such a group, only its own flows change their next hop. The kernel holds all
//! state, so a new process continues with the groups of the former one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};
use netlink_packet_route::AddressFamily;
use netlink_packet_route::RouteNetlinkMessage::{self, GetRoute, NewRoute};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteType};

use super::device::get_destination;
use super::netlink::Netlink;
use super::next_hop_objects::{NextHopObject, NextHopObjects};
use super::routes::{build_route, list_paths};
use super::settings::MAIN_TABLE;

/// Marks the copies and their next hops. No registered routing protocol has this number.
const PROTOCOL: u8 = 74;
/// Below the metrics of BIRD (32) and FRR (20), so that a copy is preferred to the daemon's own route.
const METRIC: u32 = 10;

/// Gives the main table a resilient copy of each route of `source_table`, and deletes all other copies.
/// An error for one route does not keep the others from being copied.
pub fn copy_resilient_routes(source_table: u32) -> io::Result<()> {
    let mut netlink = Netlink::open()?;
    netlink.enable_dump_filters()?;
    let sources = list_routes(&mut netlink, source_table, RouteProtocol::Unspec)?;
    let copies = list_routes(&mut netlink, MAIN_TABLE, PROTOCOL.into())?;
    let group_ids = BTreeMap::from_iter(copies.iter().filter_map(|route| {
        let id = route
            .attributes
            .iter()
            .find_map(|attribute| match attribute {
                RouteAttribute::NhId(id) => Some(*id),
                _ => None,
            });
        get_destination(route).zip(id)
    }));
    // The kernel lists the preferred route of a prefix first.
    let prefix_paths = BTreeMap::from_iter(
        sources
            .iter()
            .rev()
            .filter_map(|route| Some((get_destination(route)?, list_paths(&route.attributes)))),
    );
    let mut objects = NextHopObjects::read(PROTOCOL)?;
    let (mut used_ids, mut result) = (BTreeSet::new(), Ok(()));
    for (prefix, paths) in prefix_paths {
        let mut member_ids = BTreeSet::new();
        for path in paths {
            // This fails for a link without carrier, which the daemon may not have noticed yet.
            match objects.insert_path(path) {
                Ok(id) => _ = member_ids.insert(id),
                Err(error) => result = Err(error),
            }
        }
        used_ids.extend(&member_ids);
        let copy_route = || {
            let old_id = group_ids.get(&prefix).copied();
            let id = objects.insert_object(old_id, NextHopObject::Group(member_ids))?;
            if old_id.is_none() {
                let mut route = build_route(prefix, MAIN_TABLE, METRIC);
                route.header.protocol = PROTOCOL.into();
                route.attributes.push(RouteAttribute::NhId(id));
                netlink.apply_change(
                    NewRoute(route),
                    NLM_F_CREATE | NLM_F_REPLACE,
                    libc::EEXIST,
                )?;
            }
            used_ids.insert(id);
            io::Result::Ok(())
        };
        result = result.and({ copy_route }());
    }
    objects.retain_objects(&used_ids).and(result)
}

/// Deletes the copies of [`copy_resilient_routes`].
pub fn delete_resilient_routes() -> io::Result<()> {
    NextHopObjects::read(PROTOCOL)?.retain_objects(&BTreeSet::new())
}

/// The unicast routes of `table` with `protocol`, or with any if it is unspecified.
fn list_routes(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: u32,
    protocol: RouteProtocol,
) -> io::Result<Vec<RouteMessage>> {
    let mut routes = Vec::new();
    for family in [AddressFamily::Inet, AddressFamily::Inet6] {
        let mut request = RouteMessage::default();
        (request.header.address_family, request.header.protocol) = (family, protocol);
        request.header.kind = RouteType::Unicast;
        request.attributes.push(RouteAttribute::Table(table));
        match netlink.send_request(GetRoute(request), NLM_F_DUMP) {
            // A table exists from its first route on.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            replies => routes.extend(replies?.into_iter().filter_map(|reply| match reply {
                NewRoute(route) if route.header.address_family == family => Some(route),
                _ => None,
            })),
        }
    }
    Ok(routes)
}
