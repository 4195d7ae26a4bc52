//! A cold start, or the end of a partition: fetches a peer's directory, challenges the endpoints that it names,
//! and learns which incarnations have ended.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{DirectoryEntry, EndpointHint, EndpointId, Frame, GatewayState, Instant, Outbox};

use super::peers::Peers;
use crate::DropReason;
use crate::controller::MAX_HEARTBEAT_RATE;
use crate::controller::context::{Context, send_to_peer};
use crate::controller::endpoint_directory::{FIRST_ID, Receiver, Registry, record_revoked_host};
use crate::directory::create_signer;
use crate::keys::derive_credential;

/// How long a request or a challenge waits for its answer before it is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without progress, the peers that are not ready are taken to be the whole cluster. Once the wait
/// is over, the endpoints that have not answered are then taken to be dead.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(300);

fn get_retry_interval(context: &Context<'_>) -> Duration {
    match context.leases.is_congested {
        true => context.leases.heartbeat_period,
        false => RETRY_INTERVAL,
    }
}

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
pub(crate) struct CatchUp {
    /// Random for each process, and new for each catch-up, so that pages for an earlier one are ignored.
    token: u64,
    transfer: Option<Transfer>,
    progress: Progress,
    /// The hinted endpoints that have not registered yet.
    challenged: BTreeMap<EndpointId, Receiver>,
    /// The challenges that the controller has yet to send.
    pub due_challenges: Vec<Receiver>,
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

    /// Discards all progress, and waits again until `wait_deadline` at most.
    pub fn restart(&mut self, wait_deadline: Instant) {
        *self = Self::new(self.token.wrapping_add(1), Some(wait_deadline));
    }

    /// Whether the gateway must not be preferred yet.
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
    /// Moves the end of the wait, unless that has passed.
    pub fn set_wait_deadline(&mut self, deadline: Instant) {
        self.wait_deadline = self.wait_deadline.and(Some(deadline));
    }

    /// Starts or repeats what is due, and decides whether the wait is over. A transfer from a ready
    /// peer is made even after the wait, since it finds endpoints that do not know this gateway.
    ///
    /// Returns whether the wait has just ended with the whole directory of a ready peer.
    pub fn advance(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        outbox: &mut Outbox,
        is_fetching_config: bool,
    ) -> bool {
        let now = context.now;
        if self
            .transfer
            .is_none_or(|transfer| transfer.retry_at <= now)
        {
            self.choose_peer(context, peers, outbox);
        }
        let is_settled = self.transfer.is_none() && now - self.last_progress_at >= SETTLE_TIMEOUT;
        // A peer has their leases, so they may only be slow.
        if is_settled && !self.is_waiting() {
            self.challenged.clear();
        }
        let is_caught_up = match self.progress {
            _ if is_fetching_config => false,
            Progress::Nothing => false,
            Progress::Partial => is_settled && self.challenged.is_empty(),
            Progress::Complete => self.challenged.is_empty(),
        };
        let has_wait_ended = self
            .wait_deadline
            .take_if(|deadline| is_caught_up || *deadline <= now)
            .is_some();
        if self.challenge_at <= now {
            self.schedule_challenges(context);
            self.due_challenges.extend(self.challenged.values());
        }
        has_wait_ended && self.progress == Progress::Complete && is_caught_up
    }

    /// The repeats draw at most twice as many heartbeats as the period allows.
    fn schedule_challenges(&mut self, context: &Context<'_>) {
        let round_duration =
            Duration::from_secs(self.challenged.len() as u64) / (2 * MAX_HEARTBEAT_RATE);
        self.challenge_at = context.now + get_retry_interval(context).max(round_duration);
    }

    /// Starts a transfer if one would add anything, or moves a stalled one to the next peer.
    fn choose_peer(&mut self, context: &Context<'_>, peers: &Peers, outbox: &mut Outbox) {
        if self.progress == Progress::Complete {
            return;
        }
        let stalled = self.transfer.take();
        let mut peers: Vec<_> = peers.iter().collect();
        let is_ready = peers
            .iter()
            .any(|peer| peer.state != GatewayState::Starting);
        if peers.is_empty() || !is_ready && self.progress == Progress::Partial {
            return;
        }
        peers.retain(|peer| (peer.state != GatewayState::Starting) == is_ready);
        self.peer_index += 1;
        let resumed = stalled.filter(|transfer| transfer.is_complete == is_ready);
        let peer_address = peers[self.peer_index % peers.len()].control_address;
        let next_id = resumed.map_or(FIRST_ID, |transfer| transfer.next_id);
        self.request_pages(
            context,
            outbox,
            Transfer {
                peer_address,
                is_complete: is_ready,
                next_id,
                retry_at: context.now,
            },
        );
    }

    fn request_pages(&mut self, context: &Context<'_>, outbox: &mut Outbox, transfer: Transfer) {
        self.transfer = Some(Transfer {
            retry_at: context.now + get_retry_interval(context),
            ..transfer
        });
        let frame = Frame::DirectoryRequest {
            token: self.token,
            requester: context.config.control_address,
            first_id: transfer.next_id,
        };
        send_to_peer(outbox, context.policy, transfer.peer_address, &frame);
    }

    /// Returns whether `page` ends the transfer.
    pub fn handle_page(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        outbox: &mut Outbox,
        page: &Frame<'_>,
    ) -> Result<bool, DropReason> {
        let now = context.now;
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
        let mut transfer = self
            .transfer
            .filter(|transfer| token == self.token && first_id == transfer.next_id)
            .ok_or(DropReason::StaleAnswer)?;
        while !entries.is_empty() {
            let entry = DirectoryEntry::read(&mut entries)?;
            if registry.known_ids.len() < context.config.max_endpoint_count {
                registry.add_former_incarnations(entry.endpoint_id, &entry.former_incarnations);
            }
            if let Some(hint) = entry.hint {
                self.challenge_hint(context, registry, hint);
            }
        }
        self.last_progress_at = now;
        transfer.next_id = next_id;
        if !next_id.is_inside() {
            self.transfer = None;
            self.progress = if transfer.is_complete {
                Progress::Complete
            } else {
                Progress::Partial
            };
        } else if is_continued {
            self.transfer = Some(Transfer {
                retry_at: now + get_retry_interval(context),
                ..transfer
            });
        } else {
            self.request_pages(context, outbox, transfer);
        }
        Ok(!next_id.is_inside())
    }

    fn challenge_hint(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        hint: EndpointHint,
    ) {
        let now = context.now;
        let endpoint_id = hint.claims.endpoint_id;
        if registry.directory.get_leased(now, endpoint_id).is_some()
            || context.policy.is_revoked(endpoint_id)
            || self.challenged.len() >= context.config.max_endpoint_count
        {
            return;
        }
        let Some(secret) = context.policy.find_secret(hint.secret_fingerprint) else {
            return;
        };
        let credential = derive_credential(secret, hint.claims, hint.member, hint.address.ip());
        if context.policy.is_credential_revoked(&credential) {
            record_revoked_host(context, registry, endpoint_id, hint.incarnation);
        }
        let receiver = Receiver {
            secret_fingerprint: hint.secret_fingerprint,
            address: hint.address,
            signer: create_signer(&credential, hint.incarnation),
        };
        if self.challenged.is_empty() {
            self.schedule_challenges(context);
        }
        self.challenged.insert(endpoint_id, receiver);
        self.due_challenges.push(receiver);
    }
}
