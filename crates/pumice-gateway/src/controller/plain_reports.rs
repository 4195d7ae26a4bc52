//! Publishes the index of plain flows' holders, and compares its inputs with the peers'.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{Frame, Instant};

use super::Controller;
use super::context::borrow_context;
use super::membership::Peers;
use super::registry::Registry;
use crate::plain::{DigestMember, PlainSnapshot};

/// The bytes of 85 entries, which fit the smallest datagram.
const MAX_BOUNDS_LENGTH: usize = 85 * 12;

impl Controller {
    pub(super) fn update_plain_snapshot(&mut self, now: Instant) {
        let is_partitioned = self
            .membership
            .get_visibility()
            .is_partitioned(borrow_context!(self, now))
            || self.has_empty_directory()
            || self
                .membership
                .get_peers()
                .configured
                .has_hidden_endpoints(now);
        if let Some(directory_digest) = &mut self.directory_digest {
            let members = iter_members(&self.registry, self.membership.get_peers());
            self.plain_snapshot = Arc::new(PlainSnapshot {
                holders: directory_digest.build_index(
                    now,
                    self.config.heartbeat_period,
                    is_partitioned,
                    self.membership.get_visibility().all_heard_at,
                    members,
                ),
            });
            self.is_snapshot_stale = true;
        }
    }

    /// Reports a changed list before workers can use it, so that no peer resets the flows of an
    /// endpoint that only this gateway has heard, even if this gateway dies at once.
    pub(super) fn report_digest_change(&mut self, now: Instant) {
        let (period, members) = (
            self.config.heartbeat_period,
            iter_members(&self.registry, self.membership.get_peers()),
        );
        if (self.directory_digest.as_mut())
            .is_some_and(|directory_digest| directory_digest.update_digest(now, period, members))
        {
            self.send_plain_reports(now);
        }
    }

    pub(super) fn send_plain_reports(&mut self, now: Instant) {
        let Some(directory_digest) = &self.directory_digest else {
            return;
        };
        let process_id = self.seed_hasher.hash(&self.config.data_address);
        let partial_hashes = Vec::from_iter(
            directory_digest
                .iter_partial_hashes()
                .flat_map(|hash| encode(&hash)),
        );
        let mut frames = vec![Frame::DirectoryDigest {
            process_id,
            digest: directory_digest.get_digest(),
            history_wait_millis: directory_digest
                .get_history_wait(now)
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
            partial_hashes: &partial_hashes,
        }];
        let bounds = Vec::from_iter(
            (directory_digest.iter_silent_bounds(
                now,
                iter_members(&self.registry, self.membership.get_peers()),
            ))
            .flat_map(|bound| encode(&bound)),
        );
        frames.extend(
            (bounds.chunks(MAX_BOUNDS_LENGTH))
                .map(|bounds| Frame::SilentBackends { process_id, bounds }),
        );
        for address in Vec::from_iter(
            self.membership
                .get_peers()
                .iter()
                .map(|peer| peer.control_address),
        ) {
            frames
                .iter()
                .for_each(|frame| self.send_to_peer(address, frame));
        }
    }

    pub(super) fn handle_plain_report(
        &mut self,
        now: Instant,
        source: SocketAddr,
        frame: &Frame<'_>,
    ) {
        let period = self.config.heartbeat_period;
        match (frame, &mut self.directory_digest) {
            (
                &Frame::DirectoryDigest {
                    process_id,
                    digest,
                    history_wait_millis,
                    mut partial_hashes,
                },
                Some(directory_digest),
            ) => {
                let mut history_wait = Duration::from_millis(history_wait_millis.into());
                // The peer may not have noticed yet that the unheard member is lost.
                if self.membership.get_peers().has_unheard_member() {
                    history_wait = history_wait.max(self.config.holder_timeout.unwrap_or_default());
                }
                let hashes =
                    Vec::from_iter(std::iter::from_fn(|| u64::read(&mut partial_hashes).ok()));
                directory_digest.handle_report(
                    now,
                    period,
                    (process_id, source),
                    (digest, &hashes),
                    history_wait,
                );
            }
            (
                &Frame::SilentBackends {
                    process_id,
                    mut bounds,
                },
                Some(directory_digest),
            ) => {
                let bounds = std::iter::from_fn(|| Field::read(&mut bounds).ok());
                directory_digest.handle_silent_bounds(now, period, process_id, bounds);
            }
            _ => {}
        }
    }
}

fn iter_members<'a>(
    registry: &'a Registry,
    peers: &Peers,
) -> impl Iterator<Item = DigestMember<'a>> + use<'a> {
    let gateway_count = 1 + peers.iter().count();
    let entries = registry
        .entries
        .values()
        .flat_map(|entry| entry.silent_successors.iter().chain([entry]))
        .filter(|entry| !entry.endpoint.is_departed);
    entries.map(move |entry| DigestMember {
        endpoint_id: entry.endpoint.get_id(),
        incarnation: entry.endpoint.get_incarnation(),
        services: &entry.endpoint.credential.claims.services,
        lease_end: entry.endpoint.lease_end.load(),
        lacks_gateway: usize::from(entry.report.answering_gateway_count) < gateway_count,
        reported_at: entry.report.proven_at,
        thresholds: &entry.report.thresholds,
        accepted_draws: &entry.endpoint.accepted_draws,
    })
}
