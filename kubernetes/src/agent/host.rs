//! Applying a plan to the node and to the gateways.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use pumice::offer::{Offer, OfferSource};
use pumice_tun::{TunListener, TunServices};
use pumice_wire::Tuple;

use super::plan::Plan;
use super::pod_identity::PodIdentity;
use super::routing::{MARK_MASK, get_mark, install_routes};
use super::ruleset::{TABLE_NAME, format_changes, format_table};
use super::tunnel::Tunnel;
use super::unanswered_flows::delete_unanswered_entries;
use crate::files::save_file;
use crate::programs::{run_nft, run_program};
use crate::settings::Settings;

/// The plan in force on this node.
pub struct Host<'a> {
    settings: &'a Settings,
    /// By group.
    tunnels: BTreeMap<u8, Tunnel>,
    plan_path: PathBuf,
    plan: Plan,
}

impl<'a> Host<'a> {
    /// Installs the predecessor's plan from `plan_path` without the rules of deleted pods, or an empty one.
    pub fn restore(
        settings: &'a Settings,
        tunnels: BTreeMap<u8, Tunnel>,
        plan_path: PathBuf,
    ) -> anyhow::Result<Self> {
        let mut host = Self {
            settings,
            tunnels,
            plan: Plan::load(&plan_path)?,
            plan_path,
        };
        host.install_all_routes()?;
        run_nft(&format_table(settings, &host.plan))?;
        let mut plan = host.plan.clone();
        plan.verify_pods(false, PodIdentity::is_deleted, PodIdentity::find);
        if plan != host.plan {
            host.install_rules(plan)?;
        }
        host.move_unanswered_flows();
        Ok(host)
    }

    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    /// The services with which the agent starts. It restores a UDP flow only for one of these.
    pub fn list_listeners(&self) -> Vec<TunListener> {
        let listeners = self
            .plan
            .services
            .iter()
            .map(|(name, service)| TunListener {
                port: service.local_port,
                protocol: service.protocol,
                service: Some(name.clone()),
                offer: OfferSource {
                    weight: service.get_weight(),
                    weight_file: None,
                    health_check: None,
                },
            });
        listeners.collect()
    }

    /// Saves `plan` and installs its rules. Returns the former plan.
    fn install_rules(&mut self, plan: Plan) -> anyhow::Result<Plan> {
        // Once `plan` is saved, a successor no longer knows these addresses.
        let released_egress = self.plan.list_released_egress(&plan);
        self.end_egress_flows(&released_egress);
        save_file(&self.plan_path, &serde_json::to_string(&plan)?)?;
        run_nft(&format_changes(self.settings, &self.plan, &plan)).or_else(|error| {
            tracing::warn!("replacing the nftables table: {error:#}");
            run_nft(&format_table(self.settings, &plan))
        })?;
        // Until now, the former rules could mark the flows of an address's next pod.
        self.end_egress_flows(&released_egress);
        let old_plan = std::mem::replace(&mut self.plan, plan);
        if old_plan.egress_pods != self.plan.egress_pods
            || old_plan.cluster_hosts != self.plan.cluster_hosts
        {
            self.move_unanswered_flows();
        }
        Ok(old_plan)
    }

    fn move_unanswered_flows(&self) {
        if let Err(error) = delete_unanswered_entries(self.settings, &self.plan) {
            tracing::warn!("cannot move unanswered flows to their egress rules: {error:#}");
        }
    }

    /// Deletes the tracking entries of each source address and group, whose NAT the address's next pod would inherit,
    /// and ends their TCP flows.
    fn end_egress_flows(&self, sources: &[(IpAddr, u8)]) {
        for &(ip, group) in sources {
            let mark = get_mark(group);
            let listing =
                delete_tracking_entries(&format!("--orig-src {ip} --mark {mark}/{MARK_MASK}"));
            if let Some(tunnel) = self.tunnels.get(&group) {
                tunnel
                    .report_deleted_sockets(listing.lines().filter_map(parse_tcp_entry).collect());
            }
        }
    }

    /// Saves `plan`, installs its rules, and only then offers its services.
    pub fn apply_plan(&mut self, plan: Plan, offers: &TunServices) -> anyhow::Result<()> {
        if plan == self.plan {
            return Ok(());
        }
        let old_plan = self.install_rules(plan)?;
        for (name, service) in &old_plan.services {
            if !self.plan.services.contains_key(name) {
                offers.remove_service(service.protocol, service.local_port);
            }
        }
        for (name, service) in &self.plan.services {
            let offer = Offer {
                weight: service.get_weight(),
                is_healthy: true,
            };
            if old_plan.services.get(name) != Some(service)
                && let Err(error) =
                    offers.set_service(name, service.protocol, service.local_port, offer)
            {
                tracing::error!(%error, "cannot offer a service");
            }
        }
        self.delete_stale_udp_entries(&old_plan);
        Ok(())
    }

    /// A UDP client that keeps sending would keep its tracking entry, and so its pod, after that is gone.
    fn delete_stale_udp_entries(&self, old_plan: &Plan) {
        for (name, service) in old_plan
            .services
            .iter()
            .filter(|(_, own)| !own.protocol.is_tcp())
        {
            let new_service = self.plan.services.get(name);
            for pod in service.pods.keys() {
                if new_service.is_some_and(|own| own.pods.contains_key(pod)) {
                    continue;
                }
                delete_tracking_entries(&format!(
                    "--proto udp --orig-port-dst {} --reply-src {} --reply-port-src {}",
                    service.local_port,
                    pod.ip(),
                    pod.port()
                ));
            }
        }
    }

    /// Restores the routes, and the table if another program has deleted or flushed it.
    pub fn repair(&self) -> anyhow::Result<()> {
        self.install_all_routes()?;
        let listing = run_program(&format!("nft list chain inet {TABLE_NAME} translate"), "");
        if !listing.is_ok_and(|text| text.contains("@services")) {
            tracing::warn!("restoring the nftables table");
            run_nft(&format_table(self.settings, &self.plan))?;
            self.move_unanswered_flows();
        }
        Ok(())
    }

    fn install_all_routes(&self) -> anyhow::Result<()> {
        (self.settings.iter_groups()).try_for_each(|group| install_routes(self.settings, group))
    }
}

/// Deletes the entries that match the `conntrack` options in `filter`, and returns a line for each.
fn delete_tracking_entries(filter: &str) -> String {
    run_program(&format!("conntrack --delete {filter}"), "").unwrap_or_else(|error| {
        // It also fails if no entry matches.
        if !error.to_string().contains(" 0 flow entries") {
            tracing::warn!("{error:#}");
        }
        String::new()
    })
}

/// The tuple after source NAT of the TCP entry in `line`. The reply's fields follow those of the original direction.
fn parse_tcp_entry(line: &str) -> Option<Tuple> {
    let words = line.strip_prefix("tcp ")?.split_whitespace();
    let find_reply_field = |key| words.clone().filter_map(|own| own.strip_prefix(key)).nth(1);
    let parse_address = |ip_key, port_key| {
        let ip = find_reply_field(ip_key)?.parse().ok()?;
        Some(SocketAddr::new(ip, find_reply_field(port_key)?.parse().ok()?).into())
    };
    Some(Tuple {
        source: parse_address("dst=", "dport=")?,
        destination: parse_address("src=", "sport=")?,
    })
}
