//! Connects the discovery of gateways to the transport and to the flows.

use std::net::SocketAddr;

use pumice_wire::{Instant, ListKeyId};

use super::{Agent, Arrival};
use crate::cluster::discovery::ListPage;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::{DropReason, FlowSummary};
use crate::failover::Evidence;

impl Agent {
    /// Replaces the seed addresses, for example after resolving their names again.
    pub fn set_seeds(&mut self, now: Instant, seeds: &[SocketAddr]) {
        if self.cluster.set_seeds(now, seeds) {
            self.config.seeds = seeds.to_vec();
        }
    }

    /// The data addresses of the gateways that this endpoint may contact, with repeats. Unlike
    /// [`Self::iter_gateways`], it has those that have not answered an inside endpoint yet.
    pub fn iter_known_gateways(&self) -> impl Iterator<Item = SocketAddr> {
        (self.cluster.iter_fetched_gateways())
            .chain(self.config.seeds.iter().copied())
            .chain(self.iter_gateways())
    }

    /// Whether a DNS lookup of the seeds may be useful. An outside endpoint whose gateways answer
    /// learns of every change from their list.
    pub fn may_need_new_seeds(&self) -> bool {
        self.cluster.may_need_new_seeds()
    }

    /// The key that must have signed the gateway list of an unknown sender, or the default if there is none.
    pub fn get_list_key_id(&self) -> ListKeyId {
        self.cluster.hosts[LOCAL_HOST as usize].list_fetch.key_id
    }

    /// Continues with an earlier process's [`Self::get_list_key_id`].
    pub fn restore_list_key_id(&mut self, key_id: ListKeyId) {
        self.cluster.hosts[LOCAL_HOST as usize].list_fetch.key_id = key_id;
    }

    /// Asks a seed for the gateway list at once.
    pub fn refresh_gateways(&mut self, now: Instant) {
        self.cluster.refresh_gateways(now);
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        arrival: &Arrival,
        token: u64,
        list_version: u64,
    ) -> Result<(), DropReason> {
        let has_backups = !self.key_usages.get_report().is_empty();
        let (host_index, evidence) = (self.cluster).accept_probe_reply(
            arrival,
            token,
            list_version,
            has_backups,
            &mut self.rng,
        )?;
        if let Evidence::AliveSince(send_time) = evidence {
            self.probe_downloads_on_idle_link(arrival.now, host_index, send_time);
        }
        let has_flows = self.flows.active_count > 0;
        (self.cluster).handle_list_version(
            arrival,
            host_index,
            list_version,
            has_flows,
            &mut self.rng,
        );
        Ok(())
    }

    pub(super) fn handle_list_page(
        &mut self,
        arrival: &Arrival,
        token: u64,
        page: ListPage<'_>,
    ) -> Result<(), DropReason> {
        let flows = FlowSummary {
            has_flows: self.flows.active_count > 0,
            has_backups: !self.key_usages.get_report().is_empty(),
        };
        (self.cluster).handle_list_page(arrival, token, page, flows, &mut self.rng)
    }

    /// Looks for a newer list, because a gateway that the host would not choose has delivered a segment.
    #[cold]
    pub(super) fn handle_stale_list(
        &mut self,
        arrival: &Arrival,
        host_index: u32,
        may_ask_sender: bool,
    ) {
        (self.cluster).handle_stale_list(arrival, host_index, may_ask_sender, &mut self.rng);
        self.update_inside_list(arrival.now);
    }
}
