//! Copies of multipath routes that use resilient next-hop groups (Linux 5.13).
//!
//! When a member leaves such a group, only its own flows change their next hop. The kernel holds all
//! state, so a new process continues with the groups of the former one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};
use netlink_packet_route::AddressFamily;
use netlink_packet_route::RouteNetlinkMessage::{self, GetRoute, NewRoute};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteType};

use super::device::get_destination;
use super::netlink::Netlink;
use super::next_hop_objects::{NextHopObject, NextHopObjects};
use super::routes::{RoutePath, build_route, list_paths};
use super::settings::MAIN_TABLE;

/// Marks the copies and their next hops. No registered routing protocol has this number.
const PROTOCOL: u8 = 74;
/// Below the metrics of BIRD (32) and FRR (20), so that a copy is preferred to the daemon's own route.
const METRIC: u32 = 10;
/// Linux replaces an IPv6 multipath route hop by hop, and a dump can see it in between. So the source
/// table is read until two dumps this far apart agree.
const DUMP_INTERVAL: Duration = Duration::from_millis(2);
const MAX_DUMP_COUNT: usize = 10;
/// The kernel takes milliseconds to change a group. After this time, a failover gets its turn.
const MAX_STEP_TIME: Duration = Duration::from_millis(10);

/// Takes a step toward a resilient copy in the main table of each route of `source_table`, and no other
/// copies. Returns whether that is reached. An error for one route does not hold up the others.
pub fn copy_resilient_routes(source_table: u32) -> io::Result<bool> {
    let mut netlink = Netlink::open()?;
    netlink.enable_dump_filters()?;
    let sources = read_stable_routes(&mut netlink, source_table)?;
    let mut objects = NextHopObjects::read(PROTOCOL)?;
    // Deleting a dead gateway's path removes it from all groups in one request.
    let used_paths = BTreeSet::from_iter(sources.values().flatten());
    let is_used = |_, object: &NextHopObject| match object {
        NextHopObject::Path(path) => used_paths.contains(path),
        NextHopObject::Group(_) => true,
    };
    if objects.retain_objects(is_used)? {
        return Ok(false);
    }
    let group_ids = read_group_ids(&mut netlink)?;
    let (mut kept_ids, mut result) = (BTreeSet::new(), Ok(true));
    let deadline = Instant::now() + MAX_STEP_TIME;
    for (&prefix, paths) in &sources {
        // This fails for a link without carrier, which the daemon may not have noticed yet.
        let member_ids = (paths.iter()).filter_map(|&path| {
            objects
                .insert_path(path)
                .map_err(|error| result = Err(error))
                .ok()
        });
        let (group, old_id) = (
            NextHopObject::Group(member_ids.collect()),
            group_ids.get(&prefix).copied(),
        );
        if let Some(id) = old_id.filter(|&id| objects.get_object(id) == Some(&group)) {
            kept_ids.insert(id);
            continue;
        }
        let copy = objects
            .insert_object(old_id, group)
            .and_then(|id| match old_id {
                Some(_) => Ok(id),
                None => add_copy(&mut netlink, prefix, id).map(|()| id),
            });
        match copy {
            Ok(_) if Instant::now() >= deadline => return Ok(false),
            Ok(id) => _ = kept_ids.insert(id),
            Err(error) => result = Err(error),
        }
    }
    objects.retain_objects(|id, object| {
        matches!(object, NextHopObject::Path(_)) || kept_ids.contains(&id)
    })?;
    result
}

/// Deletes the copies of [`copy_resilient_routes`].
pub fn delete_resilient_routes() -> io::Result<()> {
    (NextHopObjects::read(PROTOCOL)?.retain_objects(|_, _| false)).map(drop)
}

fn read_stable_routes(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    table: u32,
) -> io::Result<BTreeMap<IpNet, Vec<RoutePath>>> {
    let mut read_routes = || {
        let routes = list_routes(netlink, table, RouteProtocol::Unspec)?;
        // The kernel lists the preferred route of a prefix first.
        let entries = (routes.iter().rev())
            .filter_map(|route| Some((get_destination(route)?, list_paths(&route.attributes))));
        io::Result::Ok(BTreeMap::from_iter(entries))
    };
    let mut routes = read_routes()?;
    for _ in 1..MAX_DUMP_COUNT {
        std::thread::sleep(DUMP_INTERVAL);
        if std::mem::replace(&mut routes, read_routes()?) == routes {
            break;
        }
    }
    Ok(routes)
}

/// The group of each copy.
fn read_group_ids(netlink: &mut Netlink<RouteNetlinkMessage>) -> io::Result<BTreeMap<IpNet, u32>> {
    let copies = list_routes(netlink, MAIN_TABLE, PROTOCOL.into())?;
    Ok(BTreeMap::from_iter(copies.iter().filter_map(|route| {
        let id = route
            .attributes
            .iter()
            .find_map(|attribute| match attribute {
                RouteAttribute::NhId(id) => Some(*id),
                _ => None,
            });
        get_destination(route).zip(id)
    })))
}

fn add_copy(
    netlink: &mut Netlink<RouteNetlinkMessage>,
    prefix: IpNet,
    group_id: u32,
) -> io::Result<()> {
    let mut route = build_route(prefix, MAIN_TABLE, METRIC);
    route.header.protocol = PROTOCOL.into();
    route.attributes.push(RouteAttribute::NhId(group_id));
    (netlink.apply_change(NewRoute(route), NLM_F_CREATE | NLM_F_REPLACE, libc::EEXIST)).map(drop)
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
