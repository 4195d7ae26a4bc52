//! Joins IP fragments, or the parts of a frame, in bounded memory.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;

/// An incomplete message is dropped this long after its latest piece, well before an IPv4 identification repeats
/// (RFC 4963).
pub const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(2);
/// Further pieces keep a message only this long after its first, which is Linux's `ipfrag_time`.
const MAX_REASSEMBLY_DURATION: Duration = Duration::from_secs(30);
/// Holds 60 datagrams of the greatest length. Beyond it, the messages with the earliest deadlines are dropped.
const MAX_USED_BYTES: usize = 4 << 20;
/// An upper bound on the memory that the maps take for one piece.
const PIECE_OVERHEAD: usize = 256;
/// The same for one message, which has the first node of a map.
const MESSAGE_OVERHEAD: usize = 1024;
/// Above the longest IP packet in a frame.
const MAX_MESSAGE_LENGTH: usize = (1 << 16) + 256;

/// One part of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The offset of its payload in the message.
    pub offset: usize,
    /// Whether it ends the message.
    pub is_last: bool,
    /// The offset of the payload in `bytes`.
    pub header_length: usize,
    /// Its header and payload.
    pub bytes: Vec<u8>,
}

impl Piece {
    /// Its part of the message.
    pub fn get_payload(&self) -> &[u8] {
        &self.bytes[self.header_length..]
    }

    fn get_end(&self) -> usize {
        self.offset + self.get_payload().len()
    }
}

#[derive(Debug)]
struct Message {
    /// Its key in `Reassembler::deadlines`.
    deadline: (Instant, u64),
    max_deadline: Instant,
    /// Disjoint, by offset. Only the highest may be the last.
    pieces: BTreeMap<usize, Piece>,
    payload_length: usize,
    used_bytes: usize,
}

impl Message {
    fn conflicts_with(&self, piece: &Piece) -> bool {
        let previous = self.pieces.range(..piece.offset).next_back();
        let next = self.pieces.range(piece.offset..).next();
        previous.is_some_and(|(_, other)| other.is_last || other.get_end() > piece.offset)
            || next.is_some_and(|(&offset, _)| piece.is_last || offset < piece.get_end())
    }
}

/// The incomplete messages, by a key that their pieces share.
#[derive(Debug)]
pub struct Reassembler<K> {
    timeout: Duration,
    messages: BTreeMap<K, Message>,
    deadlines: BTreeMap<(Instant, u64), K>,
    message_count: u64,
    used_bytes: usize,
    dropped_count: u64,
}

impl<K: Ord + Copy> Reassembler<K> {
    /// A message must get each piece within `timeout` after the previous one.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            messages: BTreeMap::new(),
            deadlines: BTreeMap::new(),
            message_count: 0,
            used_bytes: 0,
            dropped_count: 0,
        }
    }

    /// Adds `piece`, and returns all pieces in order if it completes its message. An exact copy of a piece is
    /// ignored, and any other overlap drops the message (RFC 5722). Call [`Self::pop_expired`] first.
    pub fn insert_piece(&mut self, now: Instant, key: K, piece: Piece) -> Option<Vec<Piece>> {
        let message = self.messages.entry(key).or_insert_with(|| {
            let deadline = (now + self.timeout, self.message_count);
            self.deadlines.insert(deadline, key);
            self.message_count += 1;
            self.used_bytes += MESSAGE_OVERHEAD;
            Message {
                deadline,
                max_deadline: now + MAX_REASSEMBLY_DURATION,
                pieces: BTreeMap::new(),
                payload_length: 0,
                used_bytes: MESSAGE_OVERHEAD,
            }
        });
        if (message.pieces.get(&piece.offset)).is_some_and(|other| {
            (other.is_last, other.get_payload()) == (piece.is_last, piece.get_payload())
        }) {
            return None;
        }
        if !(piece.offset + 1..=MAX_MESSAGE_LENGTH).contains(&piece.get_end())
            || message.conflicts_with(&piece)
        {
            self.drop_message(key);
            return None;
        }
        let used_bytes = piece.bytes.len() + PIECE_OVERHEAD;
        message.payload_length += piece.get_payload().len();
        message.used_bytes += used_bytes;
        self.used_bytes += used_bytes;
        message.pieces.insert(piece.offset, piece);
        if (message.pieces.last_key_value())
            .is_some_and(|(_, last)| last.is_last && last.get_end() == message.payload_length)
        {
            return self.remove_message(key);
        }
        let deadline = (now + self.timeout).min(message.max_deadline);
        if deadline > message.deadline.0 {
            self.deadlines.remove(&message.deadline);
            message.deadline.0 = deadline;
            self.deadlines.insert(message.deadline, key);
        }
        while self.used_bytes > MAX_USED_BYTES
            && let Some((_, &oldest_key)) = self.deadlines.first_key_value()
        {
            self.drop_message(oldest_key);
        }
        None
    }

    /// When [`Self::pop_expired`] next returns a message.
    pub fn get_deadline(&self) -> Option<Instant> {
        (self.deadlines.first_key_value()).map(|(&(deadline, _), _)| deadline)
    }

    /// Removes a message whose timeout has passed, and returns its key and pieces.
    pub fn pop_expired(&mut self, now: Instant) -> Option<(K, Vec<Piece>)> {
        let (_, &key) =
            (self.deadlines.first_key_value()).filter(|&(&(deadline, _), _)| deadline <= now)?;
        Some((key, self.remove_message(key)?))
    }

    /// Drops the messages whose timeout has passed.
    pub fn drop_expired(&mut self, now: Instant) {
        while self.pop_expired(now).is_some() {
            self.dropped_count += 1;
        }
    }

    /// The number of incomplete messages dropped since the last call.
    pub fn take_dropped_count(&mut self) -> u64 {
        std::mem::take(&mut self.dropped_count)
    }

    /// The memory of the incomplete messages.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    fn drop_message(&mut self, key: K) {
        self.remove_message(key);
        self.dropped_count += 1;
    }

    fn remove_message(&mut self, key: K) -> Option<Vec<Piece>> {
        let message = self.messages.remove(&key)?;
        self.deadlines.remove(&message.deadline);
        self.used_bytes -= message.used_bytes;
        Some(message.pieces.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_piece(offset: usize, length: usize, is_last: bool) -> Piece {
        Piece {
            offset,
            is_last,
            header_length: 0,
            bytes: vec![offset as u8; length],
        }
    }

    #[test]
    fn reordered_and_repeated_pieces_complete_a_message_once() {
        let mut reassembler = Reassembler::new(REASSEMBLY_TIMEOUT);
        let pieces = [(0, 8, false), (8, 8, false), (16, 1, true)]
            .map(|(offset, length, is_last)| create_piece(offset, length, is_last));
        let results = [2, 0, 2, 1, 1]
            .map(|index| reassembler.insert_piece(Instant::ZERO, 0, pieces[index].clone()));
        assert_eq!(results, [None, None, None, Some(pieces.to_vec()), None]);
    }

    #[test]
    fn conflicting_piece_drops_its_message() {
        for (first, second) in [
            ((0, 16, false), (8, 16, true)),
            ((8, 8, true), (0, 9, false)),
            ((8, 8, true), (16, 8, false)),
            ((16, 8, false), (8, 8, true)),
            ((0, 8, false), (8, 0, true)),
            ((0, 8, false), (MAX_MESSAGE_LENGTH, 8, true)),
        ] {
            let mut reassembler = Reassembler::new(REASSEMBLY_TIMEOUT);
            for (offset, length, is_last) in [first, second] {
                let piece = create_piece(offset, length, is_last);
                assert_eq!(reassembler.insert_piece(Instant::ZERO, 0, piece), None);
            }
            assert_eq!(reassembler.take_dropped_count(), 1, "{first:?} {second:?}");
            assert_eq!(reassembler.get_used_bytes(), 0);
        }
    }

    #[test]
    fn only_new_pieces_prolong_a_message_and_only_up_to_the_limit() {
        let mut reassembler = Reassembler::new(REASSEMBLY_TIMEOUT);
        let create_instant = |seconds| Instant::ZERO + Duration::from_secs(seconds as u64);
        for index in 0..29 {
            for seconds in [index, index + 1] {
                let piece = create_piece(index * 8, 8, false);
                reassembler.insert_piece(create_instant(seconds), 0, piece);
                assert_eq!(reassembler.get_deadline(), Some(create_instant(index + 2)));
            }
        }
        reassembler.insert_piece(create_instant(29), 0, create_piece(29 * 8, 8, false));
        reassembler.drop_expired(create_instant(30));
        assert_eq!(reassembler.get_deadline(), None);
        assert_eq!(reassembler.get_used_bytes(), 0);
    }

    #[test]
    fn flood_stays_within_the_limit_and_expires() {
        let mut reassembler = Reassembler::new(REASSEMBLY_TIMEOUT);
        for key in 0..100_000 {
            reassembler.insert_piece(Instant::ZERO, key, create_piece(0, 8, false));
            assert!(reassembler.get_used_bytes() <= MAX_USED_BYTES);
        }
        let last_piece = create_piece(8, 8, true);
        assert!((reassembler.insert_piece(Instant::ZERO, 99_999, last_piece)).is_some());
        reassembler.drop_expired(Instant::ZERO + REASSEMBLY_TIMEOUT);
        assert_eq!(reassembler.take_dropped_count(), 99_999);
        assert_eq!(reassembler.get_used_bytes(), 0);
    }
}
