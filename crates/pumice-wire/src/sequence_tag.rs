//! Decides whether a plain peer's payload may follow a cached entry, which outlives its connection.
//!
//! A payload passes if it acknowledges exactly the number that the holder's process has last sent or claimed,
//! which is as selective as a claim. Other numbers pass only while that connection is active, only within
//! the range that it has in transit, and only with a sequence number near the peer's latest.
//! So an idle or ended connection's entry passes one number in 2^32.

use crate::{HolderEntry, Incarnation, Packet, SequenceNumber, TcpFlags};

/// The base-2 logarithm of the unit of a range's length, in bytes.
const LENGTH_SHIFT: u32 = 10;
/// Linux's default limit of a send buffer is 4 MiB.
const MAX_LENGTH: u32 = (1 << 12) - 1;
/// The limit for a gateway that sees only the peer's segments: 256 KiB between two of its acknowledgments.
const MAX_ONE_WAY_LENGTH: u32 = 256;
/// A holder delivers a segment whose acknowledgment is up to 64 KiB behind the highest.
const REORDERING_LENGTH: u32 = 64;
/// A segment that ends at most this many bytes before `SND.NXT` is a retransmission.
const MAX_FLIGHT: u32 = 1 << 24;
/// The base-2 logarithm of the unit of time, in nanoseconds: 537 ms. A range lasts for one to two units.
const TIME_SHIFT: u32 = 29;
const TIME_MASK: u32 = (1 << 19) - 1;

/// What a gateway knows of the numbers that the peer of one connection may acknowledge, or 0 for nothing.
///
/// | bits | field |
/// |---|---|
/// | 0 to 31 | the highest such number, plus the incarnation of the holder's process |
/// | 32 to 43 | the length of the range before that number |
/// | 44 | whether the holder's segments take another gateway, so that the range also extends after the number |
/// | 45 to 63 | when the connection was last active |
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceTag(pub u64);

/// The time, and the incarnation of the cached holder.
#[derive(Clone, Copy, Debug)]
pub struct TagContext {
    /// In nanoseconds of the clock that workers and the XDP program share.
    pub now_nanos: u64,
    /// That of the directory.
    pub incarnation: Incarnation,
}

impl TagContext {
    #[inline(always)]
    fn get_time(self) -> u32 {
        (self.now_nanos >> TIME_SHIFT) as u32 & TIME_MASK
    }

    #[inline(always)]
    fn shift_number(self, number: SequenceNumber) -> u32 {
        number.0.wrapping_add(self.incarnation.0)
    }

    #[inline(always)]
    fn create_tag(self, number: u32, length: u32, is_one_way: bool) -> SequenceTag {
        let fields = length.min(MAX_LENGTH) | u32::from(is_one_way) << 12 | self.get_time() << 13;
        SequenceTag(u64::from(fields) << 32 | u64::from(number))
    }
}

/// What a [`TaggedEntry`] needs of a segment.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct SegmentNumbers {
    start: SequenceNumber,
    end: SequenceNumber,
    acknowledgment: SequenceNumber,
    flags: TcpFlags,
}

impl SegmentNumbers {
    /// The sequence and acknowledgment numbers.
    #[inline(always)]
    pub fn get_pair(self) -> [SequenceNumber; 2] {
        [self.start, self.acknowledgment]
    }
}

impl From<&Packet<'_>> for SegmentNumbers {
    #[inline(always)]
    fn from(packet: &Packet<'_>) -> Self {
        Self {
            start: packet.get_sequence(),
            end: packet.get_end_sequence(),
            acknowledgment: packet.get_acknowledgment(),
            flags: packet.get_flags(),
        }
    }
}

/// An entry and its tag, which together have the numbers of both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaggedEntry {
    /// It has the region of the peer's sequence numbers.
    pub entry: HolderEntry,
    /// It has the holder's sequence numbers.
    pub tag: SequenceTag,
}

impl TaggedEntry {
    /// The values after a peer's `segment`, if that is of the connection that they describe.
    #[inline(always)]
    pub fn record_received(self, context: TagContext, segment: SegmentNumbers) -> Option<Self> {
        let number = segment.acknowledgment;
        let update_tag = |entry| {
            (segment.flags.contains(TcpFlags::ACK) && self.tag.covers(context, number)).then(|| {
                let tag = self.tag.record_received(context, number);
                Self { entry, tag }
            })
        };
        match self.entry.count_regions_to(segment.start) {
            0 => update_tag(self.entry),
            ..=-2 | 2.. if self.tag.get_number() != context.shift_number(number) => None,
            _ => update_tag(self.entry.with_region(segment.start)),
        }
    }

    /// The values after the holder has claimed a segment with `sequence` and `acknowledgment`.
    #[inline(always)]
    #[must_use]
    pub fn record_claim(
        self,
        context: TagContext,
        [sequence, acknowledgment]: [SequenceNumber; 2],
    ) -> Self {
        Self {
            entry: self.entry.with_region(sequence),
            tag: self.tag.record_claim(context, acknowledgment),
        }
    }

    /// The values after the holder has sent `segment`. Its acknowledgment lags behind the peer's sequence number, so
    /// it sets only the region of a new entry or connection.
    #[inline(always)]
    #[must_use]
    pub fn record_sent(self, context: TagContext, segment: SegmentNumbers) -> Self {
        let entry = match self.tag.0 == 0 || segment.flags.contains(TcpFlags::SYN) {
            true => self.entry.with_region(segment.acknowledgment),
            false => self.entry,
        };
        let tag = self.tag.record_sent(context, segment);
        Self { entry, tag }
    }
}

/// The length of a range of at least `byte_count` bytes.
#[inline(always)]
fn convert_to_length(byte_count: u32) -> u32 {
    ((u64::from(byte_count) + (1 << LENGTH_SHIFT) - 1) >> LENGTH_SHIFT) as u32
}

impl SequenceTag {
    /// Whether a segment with `acknowledgment` is of the connection that the tag describes.
    #[inline(always)]
    fn covers(self, context: TagContext, acknowledgment: SequenceNumber) -> bool {
        let distance = (self.get_number()).wrapping_sub(context.shift_number(acknowledgment));
        let behind = self.get_active_length(context) << LENGTH_SHIFT;
        let ahead = if self.is_one_way() { behind } else { 0 };
        self.0 != 0 && distance.wrapping_add(ahead) <= behind + ahead
    }

    /// The tag after a peer's segment with `acknowledgment`, which it covers.
    #[inline(always)]
    #[must_use]
    fn record_received(self, context: TagContext, acknowledgment: SequenceNumber) -> Self {
        let number = context.shift_number(acknowledgment);
        let distance = self.get_number().wrapping_sub(number);
        if self.is_one_way() {
            let highest = match distance.cast_signed() < 0 {
                true => number,
                false => self.get_number(),
            };
            return context.create_tag(highest, self.get_length(), true);
        }
        // Another core may be recording the holder's segments, so this writes only to halve the range.
        let length = convert_to_length(distance) + REORDERING_LENGTH;
        match self.get_active_length(context) > 2 * length {
            true => context.create_tag(self.get_number(), length, false),
            false => self,
        }
    }

    /// The tag after the holder has claimed a segment with `acknowledgment`.
    #[inline(always)]
    #[must_use]
    fn record_claim(self, context: TagContext, acknowledgment: SequenceNumber) -> Self {
        let number = context.shift_number(acknowledgment);
        let distance = self.get_number().wrapping_sub(number).cast_signed();
        let length = convert_to_length(distance.unsigned_abs());
        if self.covers(context, acknowledgment) {
            self.record_received(context, acknowledgment)
        } else if self.0 == 0 || length > MAX_LENGTH {
            context.create_tag(number, 0, false)
        } else if self.is_one_way() {
            let length = (4 * length).max(self.get_length());
            context.create_tag(number, length.min(MAX_ONE_WAY_LENGTH), true)
        } else if distance < 0 {
            context.create_tag(number, (4 * length).min(MAX_ONE_WAY_LENGTH), true)
        } else {
            context.create_tag(self.get_number(), length, false)
        }
    }

    /// The tag after the holder has sent `range`.
    #[inline(always)]
    #[must_use]
    fn record_sent(self, context: TagContext, range: SegmentNumbers) -> Self {
        let [start, end] = [range.start, range.end].map(|number| context.shift_number(number));
        let length = match self.is_one_way() {
            true => 0,
            false => self.get_active_length(context),
        };
        // An RST takes its sequence number from the segment that it answers.
        if range.flags.contains(TcpFlags::RST) {
            self
        } else if range.flags.contains(TcpFlags::SYN) {
            context.create_tag(end, 0, false)
        } else if self.0 == 0 || self.get_number().wrapping_sub(end) > MAX_FLIGHT {
            let added_length = convert_to_length(end.wrapping_sub(start));
            context.create_tag(end, length + added_length, false)
        } else {
            let resent_length = convert_to_length(self.get_number().wrapping_sub(start));
            context.create_tag(self.get_number(), length.max(resent_length), false)
        }
    }

    /// The tag that covers only the highest number. A client's SYN shows that the connection may have ended.
    #[must_use]
    pub fn clear_range(self) -> Self {
        Self(self.get_number().into())
    }

    /// The incarnation whose `SND.NXT` is `acknowledgment`. For another connection's, it is random.
    pub fn derive_incarnation(self, acknowledgment: u32) -> Option<Incarnation> {
        (self.0 != 0).then_some(Incarnation(self.get_number().wrapping_sub(acknowledgment)))
    }

    #[inline(always)]
    fn get_number(self) -> u32 {
        self.0 as u32
    }

    #[inline(always)]
    fn get_length(self) -> u32 {
        (self.0 >> 32) as u32 & MAX_LENGTH
    }

    #[inline(always)]
    fn is_one_way(self) -> bool {
        self.0 >> 44 & 1 != 0
    }

    #[inline(always)]
    fn get_active_length(self, context: TagContext) -> u32 {
        // A worker reads the clock once in a turn, so the XDP program may have stored the next unit.
        let age = (context.get_time() + 1).wrapping_sub((self.0 >> 45) as u32) & TIME_MASK;
        if age <= 2 { self.get_length() } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Near the end of the sequence space, so that each test wraps.
    const INITIAL_NUMBER: SequenceNumber = SequenceNumber(u32::MAX - 500);

    fn create_context(now_millis: u64) -> TagContext {
        TagContext {
            now_nanos: now_millis * 1_000_000,
            incarnation: Incarnation(77),
        }
    }

    fn send_bytes(tag: SequenceTag, now_millis: u64, start: u32, end: u32) -> SequenceTag {
        let range = SegmentNumbers {
            start: INITIAL_NUMBER + start,
            end: INITIAL_NUMBER + end,
            acknowledgment: SequenceNumber(0),
            flags: TcpFlags::ACK,
        };
        tag.record_sent(create_context(now_millis), range)
    }

    /// The first and the last covered offset from [`INITIAL_NUMBER`], within 8 MiB of it.
    fn find_covered_offsets(tag: SequenceTag, now_millis: u64) -> (i32, i32) {
        let mut offsets = (-1 << 23..1 << 23).filter(|offset: &i32| {
            let acknowledgment = INITIAL_NUMBER + offset.cast_unsigned();
            tag.covers(create_context(now_millis), acknowledgment)
        });
        let first = offsets.next().unwrap();
        (first, offsets.next_back().unwrap_or(first))
    }

    #[test]
    fn range_is_what_the_holder_has_in_transit_and_ends_when_it_is_idle() {
        let tag = (0..1000).fold(SequenceTag(0), |tag, index| {
            send_bytes(tag, 0, index * 1024, (index + 1) * 1024)
        });
        assert_eq!(find_covered_offsets(tag, 536), (0, 1_024_000));
        assert_eq!(find_covered_offsets(tag, 1074), (1_024_000, 1_024_000));
        assert_eq!(
            find_covered_offsets(tag.clear_range(), 0),
            (1_024_000, 1_024_000)
        );
        let acknowledged = tag.record_received(create_context(0), INITIAL_NUMBER + 1_024_000);
        assert_eq!(find_covered_offsets(acknowledged, 0), (958_464, 1_024_000));
        let resent = send_bytes(tag, 5000, 1_021_952, 1_022_976);
        assert_eq!(find_covered_offsets(resent, 5000), (1_021_952, 1_024_000));
        let claimed = tag.record_claim(create_context(5000), INITIAL_NUMBER + 1024);
        assert_eq!(find_covered_offsets(claimed, 5000), (1024, 1_024_000));
    }

    #[test]
    fn region_follows_an_upload_and_its_retransmissions_and_excludes_distant_numbers() {
        let context = create_context(0);
        let receive_segment = |entry: TaggedEntry, offset: u32| {
            let segment = SegmentNumbers {
                start: INITIAL_NUMBER + offset,
                end: INITIAL_NUMBER + offset + 1,
                acknowledgment: INITIAL_NUMBER + 500,
                flags: TcpFlags::ACK,
            };
            entry.record_received(context, segment)
        };
        let mut entry = TaggedEntry {
            entry: HolderEntry(u64::MAX).with_region(INITIAL_NUMBER),
            tag: send_bytes(SequenceTag(0), 0, 0, 1024),
        };
        for offset in (0..5000_u32).map(|index| index.wrapping_mul(1_000_003)) {
            for offset in [offset, offset.wrapping_sub(4 << 20), offset] {
                entry = receive_segment(entry, offset).unwrap();
            }
            for distance in [8 << 20, -8 << 20, i32::MIN] {
                assert_eq!(
                    receive_segment(entry, offset.wrapping_add_signed(distance)),
                    None
                );
            }
            assert!(entry.entry.has_key_and_holder(HolderEntry(u64::MAX)));
        }
    }

    #[test]
    fn tag_covers_no_number_of_another_process() {
        let successor = TagContext {
            incarnation: Incarnation(78),
            ..create_context(0)
        };
        let tag = SequenceTag(0).record_claim(create_context(0), INITIAL_NUMBER);
        assert_eq!(find_covered_offsets(tag, 0), (0, 0));
        assert!(!tag.covers(successor, INITIAL_NUMBER));
        assert!(!SequenceTag(0).covers(successor, SequenceNumber(0) - 78));
    }

    #[test]
    fn gateway_that_sees_only_the_peer_needs_two_claims_for_any_number_of_exchanges() {
        let (mut tag, mut claim_count) = (SequenceTag(0), 0);
        for index in 0..100 {
            let (now_millis, number) = (u64::from(index) * 60_000, INITIAL_NUMBER + index * 1000);
            let context = create_context(now_millis);
            claim_count += u32::from(!tag.covers(context, number));
            tag = tag.record_claim(context, number);
            let context = create_context(now_millis + 300);
            if tag.covers(context, number + 1000) {
                tag = tag.record_received(context, number + 1000);
            }
        }
        assert_eq!(claim_count, 2);
        assert_eq!(find_covered_offsets(tag, 5_940_300), (95_904, 104_096));
        assert_eq!(find_covered_offsets(tag, 5_942_000), (100_000, 100_000));
    }
}
