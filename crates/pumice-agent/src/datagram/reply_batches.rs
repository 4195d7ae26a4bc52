//! Saves flows at their first request. Most end soon after it, like a DNS query, so consecutive ones share an entry.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use pumice_wire::codec::{Field, List};
use pumice_wire::{Instant, wire_struct};

use super::{DatagramNotice, EntryKey, SavedEntry, SavedReply};

/// The encoding fits a slot of the state file, and has 14 flows with IPv4.
const MAX_BATCH_LENGTH: usize = 480;
/// A batch takes further flows for this long.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(100);
/// A batch also covers the datagrams that follow a flow's first within this time.
pub(super) const EXCHANGE_DURATION: Duration = Duration::from_millis(100);
/// Their slots take 50 MB. A further batch displaces the oldest.
const MAX_BATCH_COUNT: usize = 100_000;

wire_struct! {
    /// The flows whose first requests have arrived together. It lasts as long as their records do without later datagrams.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct SavedReplyBatch {
        /// No other batch of the state file has it.
        pub id: u64,
        /// The flows.
        pub replies: List<SavedReply>,
    }
}

#[derive(Debug, Default)]
pub(super) struct ReplyBatches {
    /// The changes that the state file needs.
    pub notices: VecDeque<DatagramNotice>,
    /// The end and the id of each batch, which both order them.
    timers: BTreeSet<(Instant, u64)>,
    /// The latest batch, and when it began.
    open_batch: Option<(Instant, SavedReplyBatch)>,
    next_id: u64,
}

impl ReplyBatches {
    pub fn save_reply(&mut self, now: Instant, reply: SavedReply) {
        if let Some((start_time, batch)) = &mut self.open_batch
            && now - *start_time < MAX_BATCH_DURATION
            && batch.get_length() + reply.get_length() <= MAX_BATCH_LENGTH
            && batch.replies.0[0].reply_seconds == reply.reply_seconds
        {
            batch.replies.0.push(reply);
            // The latest notice that is not a removal is this batch's.
            match self.notices.back_mut() {
                Some(DatagramNotice::Save(SavedEntry::ReplyBatch(own))) => {
                    own.replies.0.push(reply)
                }
                _ => (self.notices)
                    .push_back(DatagramNotice::Save(SavedEntry::ReplyBatch(batch.clone()))),
            }
            return;
        }
        if self.timers.len() >= MAX_BATCH_COUNT {
            self.remove_oldest_batch();
        }
        let batch = SavedReplyBatch {
            id: self.next_id,
            replies: List(vec![reply]),
        };
        self.insert_batch(now, &batch);
        self.open_batch = Some((now, batch.clone()));
        (self.notices).push_back(DatagramNotice::Save(SavedEntry::ReplyBatch(batch)));
    }

    /// Starts the timer of a new or a restored `batch`.
    pub fn insert_batch(&mut self, now: Instant, batch: &SavedReplyBatch) {
        let lifetime = batch.replies.0.first().map(SavedReply::get_lifetime);
        let end_time = now + MAX_BATCH_DURATION + EXCHANGE_DURATION + lifetime.unwrap_or_default();
        self.timers.insert((end_time, batch.id));
        self.next_id = self.next_id.max(batch.id.saturating_add(1));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        while self.get_deadline().is_some_and(|time| time <= now) {
            self.remove_oldest_batch();
        }
    }

    fn remove_oldest_batch(&mut self) {
        let key = (self.timers.pop_first()).map(|(_, id)| EntryKey::ReplyBatch(id));
        self.notices.extend(key.map(DatagramNotice::Remove));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::Tuple;

    use super::*;

    #[test]
    fn consecutive_replies_share_entries_that_end_with_their_records() {
        let address = SocketAddr::from(([192, 0, 2, 1], 53)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let reply = SavedReply {
            inner_tuple: tuple,
            outer_tuple: tuple,
            reply_seconds: 5,
            is_internal: false,
        };
        let create_instant = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut batches = ReplyBatches::default();
        (0..=20).for_each(|index| batches.save_reply(create_instant(index / 20), reply));
        let lengths = batches.notices.drain(..).map(|notice| match notice {
            DatagramNotice::Save(SavedEntry::ReplyBatch(batch)) => batch.replies.0.len(),
            notice => panic!("expected a batch, found {notice:?}"),
        });
        assert_eq!(Vec::from_iter(lengths), [14, 6, 1]);
        batches.save_reply(create_instant(1), reply);
        let batch = SavedReplyBatch {
            id: 2,
            replies: List(vec![reply; 2]),
        };
        assert_eq!(
            batches.notices.pop_front(),
            Some(DatagramNotice::Save(SavedEntry::ReplyBatch(batch)))
        );
        let margin = MAX_BATCH_DURATION + EXCHANGE_DURATION;
        batches.remove_expired(create_instant(5) + margin);
        let expected = [0, 1].map(|id| DatagramNotice::Remove(EntryKey::ReplyBatch(id)));
        assert_eq!(batches.notices, expected);
        assert_eq!(batches.get_deadline(), Some(create_instant(6) + margin));
    }
}
