//! `[floating]`: the gateways of a link answer ARP and neighbour discovery for shared addresses.
//!
//! No address is assigned to an interface, so a gateway that is killed or stopped answers nothing.

mod announcements;
mod arrivals;
#[cfg(feature = "fuzzing")]
mod dry_run;
mod election;
mod failback;
mod heartbeat;
mod link_plan;
mod neighbor;
mod sockets;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::{LinkPeer, LinkSocket, MulticastMemberships, read_clock};

#[cfg(feature = "fuzzing")]
pub use dry_run::run_election_without_link;
pub(crate) use heartbeat::{HeartbeatKeys, MAX_PREFIX_COUNT};

use self::election::{Election, ElectionSettings, LinkFault};
use self::heartbeat::GatewayId;
use self::link_plan::{LinkPlan, plan_links};
use self::neighbor::{FrameBuilder, Message, Request, get_solicited_node_group};
use self::sockets::{Input, Sockets};
use super::liveness::Publisher;
use super::rank::Rank;
use super::{Inputs, PublisherStatus};
use crate::config::{NodeConfig, Prefix};

/// On an overloaded core, each `sendto` also runs the kernel's receive path for milliseconds. A whole
/// burst of announcements would then delay the next heartbeat beyond the timeout.
const MAX_BURST_DURATION: Duration = Duration::from_millis(5);

pub(super) struct FloatingAddresses {
    id: GatewayId,
    keys: HeartbeatKeys,
    sockets: Sockets,
    /// By interface index.
    links: BTreeMap<u32, Link>,
    /// Those in force. They stay after a reload whose own cannot be served.
    next_hops: Option<Vec<IpNet>>,
    failure: Option<String>,
}

struct Link {
    plan: LinkPlan,
    election: Election,
    /// The solicited-node groups of all of the plan's addresses, so that a takeover waits for no switch.
    memberships: Option<MulticastMemberships>,
    logged_address_count: usize,
}

impl FloatingAddresses {
    pub fn open(config: &NodeConfig) -> io::Result<Self> {
        Ok(Self {
            id: GatewayId::from_listen_address(config.listen),
            keys: HeartbeatKeys::default(),
            sockets: Sockets::open()?,
            links: BTreeMap::new(),
            next_hops: None,
            failure: None,
        })
    }

    fn apply_plan(&mut self, index: u32, plan: LinkPlan, timeout: Duration) -> io::Result<()> {
        let settings = ElectionSettings {
            timeout,
            prefixes: plan.prefixes.clone(),
            has_router: !plan.router_queries.is_empty(),
        };
        let link = self.links.entry(index).or_insert_with(|| Link {
            plan: plan.clone(),
            election: Election::new(self.id, settings.clone(), read_clock()),
            memberships: None,
            logged_address_count: 0,
        });
        link.election.set_settings(settings);
        if link.plan.mac_address != plan.mac_address {
            link.election.handle_mac_change();
        }
        if link.memberships.is_some() && link.plan == plan {
            return Ok(());
        }
        let groups = BTreeSet::from_iter(
            (plan
                .prefixes
                .iter()
                .flat_map(|&prefix| Prefix(prefix).iter_addresses()))
            .filter_map(|ip| match ip {
                IpAddr::V4(_) => None,
                IpAddr::V6(ip) => Some(get_solicited_node_group(ip)),
            }),
        );
        let has_ipv6_router = (plan.router_queries.iter()).any(|query| query.target.is_ipv6());
        // The old groups are left after the new ones are joined. After a failure, the next call tries again.
        let _old_memberships = link.memberships.take();
        link.plan = plan;
        if !groups.is_empty() || has_ipv6_router {
            self.sockets.enable_ipv6()?;
        }
        link.memberships = Some(MulticastMemberships::join(index, &Vec::from_iter(groups))?);
        Ok(())
    }

    /// Returns the requests. They are answered after the heartbeats that queued beside them have taken effect.
    fn receive_frames(&mut self) -> Vec<(LinkPeer, Request)> {
        let (now, mut requests) = (read_clock(), Vec::new());
        self.sockets.receive_frames(|source, input| {
            let Some(link) = self.links.get_mut(&source.interface_index) else {
                return;
            };
            match input {
                Input::Heartbeat(frame) => {
                    if let Some(heartbeat) = self.keys.decode_frame(frame) {
                        link.election.handle_heartbeat(now, heartbeat);
                    }
                }
                Input::Neighbor(Some(Message::Reply(ip)))
                    if (link.plan.router_queries.iter()).any(|query| query.target == ip) =>
                {
                    link.election.handle_router_reply(now, ip);
                }
                Input::Neighbor(message) => {
                    link.election.handle_input(now);
                    if let Some(Message::Request(request)) = message {
                        requests.push((source, request));
                    }
                }
            }
        });
        requests
    }
}

impl Link {
    fn send_output(&mut self, index: u32, rank: Rank, keys: &HeartbeatKeys, sockets: &Sockets) {
        let (output, builder) = (
            self.election.poll_output(read_clock(), rank),
            FrameBuilder(self.plan.mac_address),
        );
        if let Some(heartbeat) = output.heartbeat {
            sockets.broadcast_heartbeat(index, &keys.encode_frame(&heartbeat));
        }
        let send_request = |request| {
            if let Some(frame) = builder.build_request(request) {
                sockets.send_frame(index, &frame);
            }
        };
        if output.should_query_routers {
            (self.plan.router_queries.iter().copied()).for_each(send_request);
        }
        let deadline = read_clock() + MAX_BURST_DURATION;
        for announcement in self.election.poll_announcements() {
            sockets.send_frame(index, &builder.build_announcement(announcement.ip));
            // A router that ignores announcements still learns from a request for its own address.
            let queries = (self.plan.router_queries.iter()).filter(|_| !announcement.is_periodic);
            for query in queries {
                send_request(Request {
                    source: announcement.ip,
                    ..*query
                });
            }
            if read_clock() >= deadline {
                break;
            }
        }
        let owned_count = self.election.count_addresses();
        if std::mem::replace(&mut self.logged_address_count, owned_count) != owned_count {
            tracing::info!(
                interface = self.plan.interface_name,
                owned_count,
                "floating addresses changed"
            );
        }
    }
}

impl Publisher for FloatingAddresses {
    fn apply_inputs(&mut self, inputs: &Inputs) {
        let Some(config) = &inputs.config.floating else {
            return;
        };
        self.keys = inputs.heartbeat_keys.clone();
        let plan_addresses = |next_hops: &Option<Vec<IpNet>>| match next_hops {
            Some(next_hops) => plan_links(next_hops, true, &inputs.links),
            None => plan_links(&inputs.plain_prefixes, false, &inputs.links),
        };
        let next_hops = config.list_next_hops();
        let (mut plans, mut failure) = plan_addresses(&next_hops);
        if failure.is_none() || self.links.is_empty() {
            self.next_hops = next_hops;
        } else {
            plans = plan_addresses(&self.next_hops).0;
        }
        self.links.retain(|index, _| plans.contains_key(index));
        for (index, plan) in plans {
            if let Err(error) = self.apply_plan(index, plan, config.timeout.0) {
                failure = Some(format!("cannot receive neighbour solicitations: {error}"));
            }
        }
        if let Some(cause) = failure.as_ref().filter(|_| failure != self.failure) {
            tracing::error!(%cause, "a floating address is not served");
        }
        self.failure = failure;
    }

    fn run_turn(&mut self, rank: Rank) -> Duration {
        let requests = self.receive_frames();
        for (&index, link) in &mut self.links {
            link.send_output(index, rank, &self.keys, &self.sockets);
        }
        for (source, request) in requests {
            let link = &self.links[&source.interface_index];
            if link.election.is_owner(request.target) {
                let reply =
                    FrameBuilder(link.plan.mac_address).build_reply(request, source.mac_address);
                self.sockets.send_frame(source.interface_index, &reply);
            }
        }
        let wait_time = self
            .links
            .values()
            .map(|link| link.election.get_wait_time());
        wait_time.min().unwrap_or(Duration::MAX)
    }

    fn get_sockets(&self) -> [Option<Arc<LinkSocket>>; 3] {
        self.sockets.get_all()
    }

    fn get_status(&self) -> PublisherStatus {
        let link_failure = self.links.values().find_map(|link| {
            let name = &link.plan.interface_name;
            link.election.get_link_fault().map(|fault| match fault {
                LinkFault::NoInput => format!("no neighbour on {name} answers"),
                LinkFault::Listening => format!("the gateway is listening for its peers on {name}"),
                LinkFault::NoRouter => format!("no default router on {name} answers"),
            })
        });
        PublisherStatus {
            failure: (self.failure.as_ref())
                .map(|cause| format!("a floating address is not served: {cause}"))
                .or(link_failure),
            rank: self
                .links
                .values()
                .map(|link| link.election.get_rank())
                .max(),
            floating_address_count: self
                .links
                .values()
                .map(|link| link.logged_address_count)
                .sum(),
            // A packet for a next hop itself, such as a router's advertisement, would otherwise circle
            // between the present and the former owner, whose kernels each know the other.
            discard_prefixes: (self.links.values().filter(|_| self.next_hops.is_some()))
                .flat_map(|link| link.plan.prefixes.iter().copied())
                .collect(),
        }
    }
}
