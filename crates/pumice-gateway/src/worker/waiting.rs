//! Remembers the segments that wait on a silent holder, and answers them once it is evicted or has timed out.
//!
//! Their senders have backed off, and may not retransmit for a minute. When its wait ends, an entry counts
//! as a retransmission at that moment.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    EndpointId, Incarnation, Instant, Packet, PacketBuilder, SegmentHeader, SegmentSummary,
    SequenceNumber, SessionId, TcpFlags, Tuple,
};

use super::Turn;
use super::queries::{FINAL_ANSWER_LENGTH, QUERY_LENGTH};
use crate::DropReason;
use crate::plain::{Evidence, Lookup, add_denier};
use crate::recovery::{Purpose, Recovery, Source};
use crate::waiting_set::{Visit, WaitingSet};

/// With a batch each millisecond at most, this paces the RSTs for the device's queue.
const MAX_ANSWERS_PER_BATCH: usize = 128;
/// No waiting segment starts a recovery while this many are in progress, so live flows come first.
const MAX_RECOVERY_COUNT: usize = 8192;
/// For this long after an eviction, a denied segment waits even without a silent candidate. At other times
/// those are strays, and the table of lookups bounds the RSTs for them.
const EVICTION_BURST_DURATION: Duration = Duration::from_secs(60);

/// A plain peer's segment that every candidate in lease has denied, or whose lookup was postponed.
#[derive(Clone, Copy)]
struct DeniedSegment {
    sequence: u32,
    acknowledgment: u32,
    former_holder_id: Option<EndpointId>,
    denials: Denials,
    wait: Wait,
}

impl DeniedSegment {
    fn is_copy(&self, segment: &SegmentSummary) -> bool {
        (self.sequence, Some(self.acknowledgment)) == (segment.sequence, segment.acknowledgment)
    }
}

/// What the candidates have said about a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Denials {
    /// Those of this [`Lookup::denier_digest`] have denied it [for good](Lookup::is_denial_final).
    Final(u64),
    /// All have denied it, but one may still get its flow.
    Provisional,
    /// Its lookup [was postponed](Lookup::is_postponed) after the best `asked_count` of the candidates in lease,
    /// which have `candidate_digest`.
    Postponed {
        candidate_digest: u64,
        asked_count: u8,
        /// Whether all of those have denied it.
        is_answered: bool,
    },
}

#[derive(Clone, Copy)]
enum Wait {
    /// For the end of this candidate's silence.
    Holder(EndpointId),
    /// For a full history and a settled cluster.
    History,
    /// For evidence that is newer than this time, at which the other waits had ended. Evidence that is only
    /// newer than the segment may predate the discovery of its holder.
    Evidence(Instant),
}

/// An agent's segment whose holder has no lease.
#[derive(Clone, Copy)]
struct BlockedSegment {
    purpose: Purpose,
    source: Source,
    incarnation: Incarnation,
    /// See [`Recovery::reply_budget`].
    reply_budget: u32,
}

/// One worker's waiting segments.
pub(super) struct WaitingSegments {
    denied: WaitingSet<Tuple, DeniedSegment>,
    blocked: WaitingSet<(SessionId, SocketAddr), BlockedSegment>,
}

impl WaitingSegments {
    /// `capacity` applies to plain peers and to agents separately.
    pub fn new(capacity: usize) -> Self {
        Self {
            denied: WaitingSet::new(capacity),
            blocked: WaitingSet::new(capacity),
        }
    }

    pub fn len(&self) -> usize {
        self.denied.len() + self.blocked.len()
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [self.denied.get_deadline(), self.blocked.get_deadline()];
        deadlines.into_iter().flatten().min()
    }
}

impl Turn<'_> {
    /// Whether an eviction is recent, so that a denied segment is more likely of a lost flow than a stray.
    pub(super) fn expects_lost_flows(&self) -> bool {
        !self.state.waiting.denied.is_full()
            && (self.snapshot.directory.evicted_at)
                .is_some_and(|time| self.now - time < EVICTION_BURST_DURATION)
    }

    /// Remembers the segment of `lookup`, which has ended with neither a holder nor an RST.
    pub(super) fn keep_denied_segment(&mut self, lookup: &Lookup) {
        let segment = lookup.segment;
        let Some(acknowledgment) = lookup.get_denied_acknowledgment() else {
            return;
        };
        let old_entry = self.find_final_denials(&segment, lookup.denier_digest);
        if lookup.silent_id.is_some()
            || lookup.is_waiting
            || self.expects_lost_flows()
            || !self.has_full_history(&segment.tuple)
        {
            let entry = old_entry.unwrap_or(DeniedSegment {
                sequence: segment.sequence,
                acknowledgment,
                former_holder_id: lookup.former_holder_id,
                denials: self.summarize_denials(lookup),
                wait: lookup.silent_id.map_or(Wait::History, Wait::Holder),
            });
            (self.state.waiting.denied).insert(lookup.arrived_at, segment.tuple, entry);
        }
    }

    fn summarize_denials(&self, lookup: &Lookup) -> Denials {
        match (lookup.is_postponed(), lookup.is_denial_final()) {
            (true, _) => Denials::Postponed {
                candidate_digest: (lookup.remaining_ids.iter().chain([&lookup.pending_ids]))
                    .map(|ids| self.compute_leased_digest(ids))
                    .fold(lookup.denier_digest, u64::wrapping_add),
                asked_count: lookup.asked_count,
                is_answered: lookup.pending_ids.is_empty(),
            },
            (false, true) => Denials::Final(lookup.denier_digest),
            (false, false) => Denials::Provisional,
        }
    }

    /// The entry of `segment`, if exactly the endpoints of `digest` have denied it for good.
    fn find_final_denials(&self, segment: &SegmentSummary, digest: u64) -> Option<DeniedSegment> {
        (self.find_denied_copy(segment)).filter(|entry| entry.denials == Denials::Final(digest))
    }

    fn find_denied_copy(&self, segment: &SegmentSummary) -> Option<DeniedSegment> {
        (self.state.waiting.denied.get(&segment.tuple).copied()).filter(|own| own.is_copy(segment))
    }

    /// Returns whether all candidates have denied a copy of `segment` for good. It is an error if those that a
    /// lookup could ask before its postponement have denied one.
    pub(super) fn check_denied_copy(
        &self,
        segment: &SegmentSummary,
        holder_id: Option<EndpointId>,
    ) -> Result<bool, DropReason> {
        let compute_digest =
            || self.compute_leased_digest(&self.list_candidates(&segment.tuple, holder_id));
        match self.find_denied_copy(segment).map(|entry| entry.denials) {
            Some(Denials::Final(digest)) => Ok(digest == compute_digest()),
            Some(
                denials @ Denials::Postponed {
                    is_answered: true, ..
                },
            ) if self.is_still_postponed(denials, compute_digest) => {
                Err(DropReason::SpuriousRetransmission)
            }
            _ => Ok(false),
        }
    }

    /// Whether a new lookup among the candidates of `compute_digest` would be postponed with the same `denials`.
    fn is_still_postponed(&self, denials: Denials, compute_digest: impl FnOnce() -> u64) -> bool {
        matches!(denials, Denials::Postponed { candidate_digest, asked_count, .. }
            if self.state.plain.lookups.is_still_postponed(asked_count, self.get_load())
                && candidate_digest == compute_digest())
    }

    fn compute_leased_digest(&self, ids: &[EndpointId]) -> u64 {
        let find_leased = |&id| self.snapshot.directory.get_leased(self.now, id);
        ids.iter().filter_map(find_leased).fold(0, add_denier)
    }

    /// Gives the lookup `id` those of `candidate_ids` that it must ask: none if all in lease have already denied
    /// its segment. Returns `false` if another lookup is asking them about a copy of it, or if that was postponed
    /// and the worker is still busy.
    pub(super) fn start_round(&mut self, id: u64, mut candidate_ids: Vec<EndpointId>) -> bool {
        let Some(lookup) = self.state.plain.lookups.get_mut(id) else {
            return true;
        };
        let segment = lookup.segment;
        let former_digest = std::mem::take(&mut lookup.is_resumed)
            .then(|| std::mem::take(&mut lookup.denier_digest));
        let (is_final, is_answered) = (lookup.is_denial_final(), lookup.pending_ids.is_empty());
        let digest = self.compute_leased_digest(&candidate_ids);
        if (self.find_denied_copy(&segment))
            .is_some_and(|entry| self.is_still_postponed(entry.denials, || digest))
        {
            return false;
        }
        let is_waiting = is_answered && self.find_final_denials(&segment, digest).is_some();
        let is_denied = is_waiting || former_digest == Some(digest);
        let silent_id =
            is_denied.then(|| self.find_silent_candidate(&segment.tuple, &candidate_ids));
        let best_count = self.count_best_ids(&segment.tuple, &candidate_ids);
        let content = (
            segment.tuple,
            segment.sequence,
            segment.acknowledgment,
            digest,
        );
        let (key, lookups) = (
            self.state.digests.hash_content(content),
            &mut self.state.plain.lookups,
        );
        if is_final && !is_denied && !lookups.claim_search(id, key) {
            return false;
        }
        if let Some(lookup) = lookups.get_mut(id) {
            if let Some(silent_id) = silent_id {
                (lookup.silent_id, lookup.denier_digest) = (silent_id, digest);
                lookup.is_waiting = is_waiting;
                candidate_ids.clear();
            }
            lookup.set_candidates(candidate_ids, best_count);
        }
        true
    }

    fn find_silent_candidate(&self, tuple: &Tuple, ids: &[EndpointId]) -> Option<EndpointId> {
        (ids.iter().copied()).find(|&id| self.is_silent_candidate(tuple, id))
    }

    /// Remembers the source of `recovery`, which has been told that its holder is unreachable.
    pub(super) fn keep_blocked_segment(&mut self, recovery: &Recovery) {
        let (purpose, source) = (recovery.purpose, recovery.source);
        if let Some(holder) = self.snapshot.directory.get(purpose.get_peer_id())
            && !holder.is_leased(self.now)
            && !holder.is_departed
            // A `Redirect` may have preceded the `Unreachable`, but then a peer reaches the holder.
            && self.select_redirect_target(recovery).is_none()
        {
            // One short segment pays for its `Unreachable`, and only two for a later `Query` and `Reset`.
            let key = (purpose.get_session_id(), source.address);
            let old_budget =
                (self.state.waiting.blocked.get(&key)).map_or(0, |old| old.reply_budget);
            let entry = BlockedSegment {
                purpose,
                source,
                incarnation: holder.get_incarnation(),
                reply_budget: (recovery.reply_budget.saturating_sub(QUERY_LENGTH))
                    .saturating_add(old_budget),
            };
            self.state.waiting.blocked.insert(self.now, key, entry);
        }
    }

    /// Call it when the source of `recovery` is reset.
    pub(super) fn forget_blocked_segment(&mut self, recovery: &Recovery) {
        let key = (recovery.purpose.get_session_id(), recovery.source.address);
        self.state.waiting.blocked.remove(&key);
    }

    /// Starts the lookups and recoveries of a batch of segments whose wait has ended.
    pub(super) fn resume_waiting_segments(&mut self) {
        let now = self.now;
        if (self.state.waiting.get_deadline()).is_none_or(|deadline| now < deadline) {
            return;
        }
        let mut remaining_count = MAX_ANSWERS_PER_BATCH;
        let mut waiting = std::mem::replace(&mut self.state.waiting, WaitingSegments::new(0));
        (waiting.denied).visit_batch(now, |&tuple, entry| {
            self.visit_denied_segment(tuple, entry, &mut remaining_count)
        });
        (waiting.blocked).visit_batch(now, |_, entry| self.visit_blocked_segment(entry));
        self.state.waiting = waiting;
    }

    fn visit_denied_segment(
        &mut self,
        tuple: Tuple,
        entry: &mut DeniedSegment,
        remaining_count: &mut usize,
    ) -> Visit {
        let time = match entry.wait {
            Wait::Holder(id) if self.is_silent_candidate(&tuple, id) => return Visit::Keep,
            Wait::Evidence(time) => time,
            _ => self.now,
        };
        let segment = SegmentSummary {
            tuple,
            sequence: entry.sequence,
            acknowledgment: Some(entry.acknowledgment),
        };
        entry.wait = match self.evaluate_segment(&segment, time, false) {
            Evidence::Unavailable => Wait::History,
            Evidence::Pending => Wait::Evidence(time),
            _ if *remaining_count == 0 => return Visit::Repeat,
            evidence => {
                *remaining_count -= 1;
                let candidate_ids = self.list_candidates(&tuple, entry.former_holder_id);
                let silent_id = self.find_silent_candidate(&tuple, &candidate_ids);
                match silent_id.filter(|_| evidence != Evidence::Conclusive) {
                    Some(id) => Wait::Holder(id),
                    None => return self.answer_denied_segment(segment, entry, time, candidate_ids),
                }
            }
        };
        Visit::Keep
    }

    /// Resets the flow of `segment`, which the evidence for `time` covers, unless a candidate must be asked again.
    fn answer_denied_segment(
        &mut self,
        segment: SegmentSummary,
        entry: &DeniedSegment,
        time: Instant,
        candidate_ids: Vec<EndpointId>,
    ) -> Visit {
        let bytes = build_acknowledgment(segment.tuple, entry);
        if entry.denials == Denials::Final(self.compute_leased_digest(&candidate_ids))
            && let Ok(packet) = Packet::parse(&bytes)
        {
            self.reset_segment(&packet);
        } else if self.state.plain.lookups.can_search_deeply(self.get_load()) {
            let mut lookup = Lookup::for_confirmation(self.now, segment, &bytes, time);
            lookup.former_holder_id = entry.former_holder_id;
            // A confirmation needs a slot for every query.
            lookup.set_candidates(candidate_ids, 0);
            self.start_confirmation(lookup);
        } else {
            return Visit::Keep;
        }
        Visit::Remove
    }

    fn visit_blocked_segment(&mut self, entry: &BlockedSegment) -> Visit {
        let (directory, holder_id) = (&self.snapshot.directory, entry.purpose.get_peer_id());
        match directory.get(holder_id) {
            Some(holder)
                if holder.get_incarnation() == entry.incarnation && !holder.is_departed =>
            {
                [Visit::Keep, Visit::Remove][usize::from(holder.is_leased(self.now))]
            }
            _ if !directory.has_ended(holder_id, entry.incarnation) => Visit::Remove,
            _ if entry.reply_budget < FINAL_ANSWER_LENGTH => Visit::Remove,
            // The source has sent again.
            _ if !(self.state.recoveries.find(entry.purpose.get_session_id())).is_empty() => {
                Visit::Keep
            }
            _ if self.state.recoveries.len() >= MAX_RECOVERY_COUNT => Visit::Repeat,
            _ => {
                let recoveries = &mut self.state.recoveries;
                if let Ok(id) = recoveries.insert(self.now, entry.purpose, entry.source, holder_id)
                    && let Some(recovery) = recoveries.get_mut(id)
                {
                    (recovery.reply_budget, recovery.expects_answer) = (entry.reply_budget, true);
                    self.advance_recovery(id);
                }
                Visit::Remove
            }
        }
    }
}

/// A packet that draws the same RST as the segment of `entry`.
fn build_acknowledgment(tuple: Tuple, entry: &DeniedSegment) -> Vec<u8> {
    let header = SegmentHeader {
        sequence: SequenceNumber(entry.sequence),
        acknowledgment: SequenceNumber(entry.acknowledgment),
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
    };
    PacketBuilder::for_plain_header(tuple, &header).to_vec()
}
