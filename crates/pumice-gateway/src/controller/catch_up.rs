//! A cold start: fetches a peer's directory, challenges the endpoints that it names, and learns
//! which incarnations have ended.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    DirectoryEntry, EndpointHint, EndpointId, Frame, GatewayState, HEADER_LENGTH, Instant,
    TRAILER_LENGTH, Verdict, get_datagram_limit,
};

use super::Controller;
use super::acks::Receiver;
use super::registry::Entry;
use crate::DropReason;
use crate::directory::create_signer;
use crate::keys::derive_credential;

/// The pages that answer one request: about 300 endpoints, which also paces the challenges.
const PAGES_PER_REQUEST: usize = 8;
/// A `DirectoryPage` frame without entries.
const EMPTY_PAGE_LENGTH: usize = 3 + 8 + 4 + 4 + 1;
/// How long a request or a challenge waits for its answer before it is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without progress, the endpoints that have not answered are taken to be dead,
/// and the peers that are not ready are taken to be the whole cluster.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(300);
const FIRST_ID: EndpointId = EndpointId(1);

/// A transfer in progress.
#[derive(Clone, Copy)]
struct Transfer {
    peer_address: SocketAddr,
    /// Whether every page so far came from a ready peer.
    is_complete: bool,
    next_id: EndpointId,
    retry_at: Instant,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Nothing,
    /// A directory was fetched, but its gateway was not ready itself.
    Partial,
    Complete,
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// Random for each process, so that pages for an earlier one are ignored.
    token: u64,
    transfer: Option<Transfer>,
    progress: Progress,
    /// The hinted endpoints that have not registered yet.
    challenged: BTreeMap<EndpointId, Receiver>,
    challenge_at: Instant,
    last_progress_at: Instant,
    /// Selects the peer, and changes with each retry.
    peer_index: usize,
    /// When the gateway stops waiting, or `None` once it has.
    wait_deadline: Option<Instant>,
}

impl CatchUp {
    pub fn new(token: u64, wait_deadline: Option<Instant>) -> Self {
        Self {
            token,
            peer_index: token as u16 as usize,
            wait_deadline,
            ..Self::default()
        }
    }

    /// Whether the gateway must not be ready yet.
    pub fn is_waiting(&self) -> bool {
        self.wait_deadline.is_some()
    }

    /// Whether `token` is that of a transfer in progress.
    pub fn is_expected(&self, token: u64) -> bool {
        token == self.token && self.transfer.is_some()
    }

    pub fn is_active(&self) -> bool {
        self.is_waiting() || self.transfer.is_some() || !self.challenged.is_empty()
    }

    pub fn record_registration(&mut self, now: Instant, endpoint_id: EndpointId) {
        if self.challenged.remove(&endpoint_id).is_some() {
            self.last_progress_at = now;
        }
    }
}

impl Controller {
    /// Counts `catch_up_timeout` from `now`. Call it before the first turn if that follows the creation by
    /// a long time, as after an XDP attach. The gateway would otherwise be ready with an empty directory.
    pub fn restart_catch_up_timeout(&mut self, now: Instant) {
        if let Some(deadline) = &mut self.discovery_deadline {
            *deadline = now + self.config.discovery_timeout;
        }
        if let Some(deadline) = &mut self.catch_up.wait_deadline {
            *deadline = now + self.config.catch_up_timeout;
        }
    }

    /// Starts or repeats what is due, and decides whether the wait is over. A transfer from a ready
    /// peer is made even after the wait, since it finds endpoints that do not know this gateway.
    pub(super) fn advance_catch_up(&mut self, now: Instant) {
        if self
            .catch_up
            .transfer
            .is_none_or(|transfer| transfer.retry_at <= now)
        {
            self.choose_peer(now);
        }
        let catch_up = &mut self.catch_up;
        let is_settled =
            catch_up.transfer.is_none() && now - catch_up.last_progress_at >= SETTLE_TIMEOUT;
        if is_settled {
            catch_up.challenged.clear();
        }
        let is_caught_up = match catch_up.progress {
            _ if self.config_sync.is_fetching() => false,
            Progress::Nothing => false,
            Progress::Partial => is_settled,
            Progress::Complete => catch_up.challenged.is_empty(),
        };
        let has_wait_ended = (catch_up.wait_deadline)
            .take_if(|deadline| is_caught_up || *deadline <= now)
            .is_some();
        // A ready peer that has only just started lacks the same endpoints.
        if has_wait_ended
            && catch_up.progress == Progress::Complete
            && is_caught_up
            && self.key_coordinator.get_longest_peer_uptime() >= self.config.heartbeat_period
        {
            self.is_snapshot_stale |= self.visibility.end_filling();
        }
        if catch_up.challenge_at <= now {
            catch_up.challenge_at = now + RETRY_INTERVAL;
            for receiver in Vec::from_iter(catch_up.challenged.values().copied()) {
                self.send_ack(now, &receiver, Verdict::Challenge, None);
            }
        }
        self.update_state(now);
    }

    /// Starts a transfer if one would add anything, or moves a stalled one to the next peer.
    fn choose_peer(&mut self, now: Instant) {
        let catch_up = &mut self.catch_up;
        if catch_up.progress == Progress::Complete {
            return;
        }
        let stalled = catch_up.transfer.take();
        let mut peers: Vec<_> = self.peers.iter().collect();
        let is_ready = peers
            .iter()
            .any(|peer| peer.state != GatewayState::Starting);
        if peers.is_empty() || !is_ready && catch_up.progress == Progress::Partial {
            return;
        }
        peers.retain(|peer| (peer.state != GatewayState::Starting) == is_ready);
        catch_up.peer_index += 1;
        let resumed = stalled.filter(|transfer| transfer.is_complete == is_ready);
        let peer_address = peers[catch_up.peer_index % peers.len()].control_address;
        let next_id = resumed.map_or(FIRST_ID, |transfer| transfer.next_id);
        self.request_pages(
            now,
            Transfer {
                peer_address,
                is_complete: is_ready,
                next_id,
                retry_at: now,
            },
        );
    }

    fn request_pages(&mut self, now: Instant, transfer: Transfer) {
        self.catch_up.transfer = Some(Transfer {
            retry_at: now + RETRY_INTERVAL,
            ..transfer
        });
        let frame = Frame::DirectoryRequest {
            token: self.catch_up.token,
            requester: self.config.control_address,
            first_id: transfer.next_id,
        };
        self.send_to_peer(transfer.peer_address, &frame);
    }

    /// Answers to `requester`, which the tag covers, so a replay cannot aim the pages elsewhere.
    pub(super) fn handle_directory_request(
        &mut self,
        now: Instant,
        token: u64,
        requester: SocketAddr,
        mut first_id: EndpointId,
    ) {
        // The requester must not become ready before it has the configuration.
        if first_id == FIRST_ID {
            self.send_config_summary(requester);
            self.send_silent_sockets(now, token, requester);
        }
        let max_length = get_datagram_limit(self.config.path_mtu)
            - HEADER_LENGTH
            - EMPTY_PAGE_LENGTH
            - TRAILER_LENGTH;
        for page_number in 1..=PAGES_PER_REQUEST {
            let (mut entries, mut next_id) = (Vec::new(), EndpointId::OUTSIDE);
            let known_ids = self.registry.known_ids.range(first_id..);
            for entry in known_ids.filter_map(|&id| self.build_directory_entry(now, id)) {
                if entries.len() + entry.get_length() > max_length {
                    next_id = entry.endpoint_id;
                    break;
                }
                entries.extend(encode(&entry));
            }
            let is_continued = next_id.is_inside() && page_number < PAGES_PER_REQUEST;
            self.send_to_peer(
                requester,
                &Frame::DirectoryPage {
                    token,
                    first_id,
                    next_id,
                    is_continued,
                    entries: &entries,
                },
            );
            if !is_continued {
                return;
            }
            first_id = next_id;
        }
    }

    fn build_directory_entry(
        &self,
        now: Instant,
        endpoint_id: EndpointId,
    ) -> Option<DirectoryEntry> {
        let directory = &self.registry.directory;
        let leased =
            (self.registry.entries.get(&endpoint_id)).filter(|entry| entry.endpoint.is_leased(now));
        let entry = DirectoryEntry {
            endpoint_id,
            hint: leased.map(
                |Entry {
                     endpoint, report, ..
                 }| EndpointHint {
                    claims: endpoint.credential.claims.clone(),
                    member: endpoint.credential.member,
                    secret_fingerprint: report.secret_fingerprint,
                    incarnation: endpoint.get_incarnation(),
                    address: endpoint.address,
                },
            ),
            former_incarnations: (directory
                .get_former_incarnations(endpoint_id)
                .iter()
                .copied())
            .filter(|&incarnation| directory.has_ended(endpoint_id, incarnation))
            .collect(),
        };
        (entry.hint.is_some() || !entry.former_incarnations.is_empty()).then_some(entry)
    }

    pub(super) fn handle_directory_page(
        &mut self,
        now: Instant,
        page: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let &Frame::DirectoryPage {
            token,
            first_id,
            next_id,
            is_continued,
            mut entries,
        } = page
        else {
            return Err(DropReason::UnexpectedFrame);
        };
        let mut transfer = (self.catch_up.transfer)
            .filter(|transfer| token == self.catch_up.token && first_id == transfer.next_id)
            .ok_or(DropReason::StaleAnswer)?;
        while !entries.is_empty() {
            let entry = DirectoryEntry::read(&mut entries)?;
            if self.registry.known_ids.len() < self.config.max_endpoint_count {
                (self.registry)
                    .add_former_incarnations(entry.endpoint_id, &entry.former_incarnations);
            }
            if let Some(hint) = entry.hint {
                self.challenge_hint(now, hint);
            }
        }
        self.catch_up.last_progress_at = now;
        transfer.next_id = next_id;
        if !next_id.is_inside() {
            self.catch_up.transfer = None;
            self.catch_up.progress = if transfer.is_complete {
                Progress::Complete
            } else {
                Progress::Partial
            };
            self.advance_catch_up(now);
        } else if is_continued {
            self.catch_up.transfer = Some(Transfer {
                retry_at: now + RETRY_INTERVAL,
                ..transfer
            });
        } else {
            self.request_pages(now, transfer);
        }
        Ok(())
    }

    fn challenge_hint(&mut self, now: Instant, hint: EndpointHint) {
        let endpoint_id = hint.claims.endpoint_id;
        if self
            .registry
            .directory
            .get_leased(now, endpoint_id)
            .is_some()
            || self.policy.is_revoked(endpoint_id)
            || self.catch_up.challenged.len() >= self.config.max_endpoint_count
        {
            return;
        }
        let Some(secret) = self.policy.find_secret(hint.secret_fingerprint) else {
            return;
        };
        let credential = derive_credential(secret, hint.claims, hint.member, hint.address.ip());
        if self.policy.is_credential_revoked(&credential) {
            self.record_revoked_host(endpoint_id, hint.incarnation);
        }
        let receiver = Receiver {
            secret_fingerprint: hint.secret_fingerprint,
            address: hint.address,
            signer: create_signer(&credential, hint.incarnation),
        };
        if self.catch_up.challenged.is_empty() {
            self.catch_up.challenge_at = now + RETRY_INTERVAL;
        }
        self.catch_up.challenged.insert(endpoint_id, receiver);
        self.send_ack(now, &receiver, Verdict::Challenge, None);
    }
}
