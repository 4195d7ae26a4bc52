//! SYN cookies (RFC 4987, 3.6), below the transport so that both kinds of TCP get them.
//!
//! ```text
//! MAC of tuple, options and epoch (11) | the same with the client's sequence number (16) | options (5)
//! ```
//!
//! The first MAC recognizes a later segment whose predecessors were lost. Its client is
//! established, so it must not be reset, and the segment must not open the flow either.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    InnerAddress, Instant, MacKey, PlainOffer, SegmentHeader, SegmentSummary, SequenceNumber,
    TcpFlags, Timestamps, Tuple,
};

const EPOCH_LENGTH: Duration = Duration::from_secs(60);
/// A cookie is valid in its own epoch and the next.
pub(super) const MAX_COOKIE_AGE: Duration = EPOCH_LENGTH.saturating_mul(2);
/// The window scale of a cookie's SYN-ACK. The transport's windows are converted to it.
pub(super) const COOKIE_WINDOW_SCALE: u8 = 7;
/// No transport starts with a smaller receive buffer.
const COOKIE_WINDOW: u16 = 16_384;
/// The MSS of a client that announces less than the path allows (RFC 9293, 3.7.1).
const DEFAULT_SEGMENT_SIZE: u16 = 536;
/// A client's scale is rounded down to one of these, which understates its window.
const WINDOW_SCALES: [Option<u8>; 8] = [
    None,
    Some(0),
    Some(2),
    Some(5),
    Some(6),
    Some(7),
    Some(8),
    Some(10),
];
const SACK_BIT: u32 = 1 << 3;
const FULL_SEGMENT_BIT: u32 = 1 << 4;
const OPTIONS_MASK: u32 = (1 << 5) - 1;
const SEQUENCE_MAC_MASK: u32 = 0xffff << 5;

/// What a segment proves.
pub(crate) enum CookieMatch {
    /// It directly follows a cookie's SYN-ACK. The header is that of the SYN, without timestamps.
    First(PlainOffer, SegmentHeader),
    /// It is a later segment of such a connection.
    Later,
}

#[derive(Debug)]
pub(crate) struct CookieJar {
    key: MacKey,
    /// For each service address, the highest offer that a valid cookie may stand for, and its expiry.
    /// Without an entry no cookie is accepted, so none can be guessed outside a flood.
    offers: BTreeMap<InnerAddress, (PlainOffer, Instant)>,
}

impl CookieJar {
    pub fn new(key: MacKey) -> Self {
        Self {
            key,
            offers: BTreeMap::new(),
        }
    }

    /// The SYN-ACK for `syn`, whose tuple is `tuple`. `segment_limit` is the MSS of the path.
    pub fn issue_cookie(
        &mut self,
        now: Instant,
        mut offer: PlainOffer,
        tuple: &Tuple,
        syn: &SegmentHeader,
        segment_limit: u16,
    ) -> SegmentHeader {
        if let Some(earlier) = self.find_offer(now, tuple) {
            offer.threshold.max_draw = offer.threshold.max_draw.max(earlier.threshold.max_draw);
        }
        self.offers
            .insert(tuple.destination, (offer, now + MAX_COOKIE_AGE));
        let scale_index = WINDOW_SCALES.partition_point(|&scale| scale <= syn.window_scale) - 1;
        let options = scale_index as u32
            + SACK_BIT * u32::from(syn.sack_permitted)
            + FULL_SEGMENT_BIT * u32::from(syn.max_segment_size >= Some(segment_limit));
        let cookie = self.compute_cookie(get_epoch(now), tuple, syn.sequence.0, options);
        Self::build_syn_ack(cookie, syn, segment_limit)
    }

    /// The SYN-ACK that carries `cookie`, as its sequence number and as its timestamp.
    pub fn build_syn_ack(cookie: u32, syn: &SegmentHeader, segment_limit: u16) -> SegmentHeader {
        SegmentHeader {
            sequence: SequenceNumber(cookie),
            acknowledgment: syn.sequence + 1,
            flags: TcpFlags::SYN | TcpFlags::ACK,
            window: COOKIE_WINDOW,
            max_segment_size: Some(segment_limit),
            window_scale: syn.window_scale.and(Some(COOKIE_WINDOW_SCALE)),
            sack_permitted: syn.sack_permitted,
            timestamps: syn.timestamps.map(|peer| Timestamps {
                value: cookie,
                echo: peer.value,
            }),
            ..SegmentHeader::default()
        }
    }

    pub fn check_cookie(
        &self,
        now: Instant,
        segment: &SegmentSummary,
        segment_limit: u16,
    ) -> Option<CookieMatch> {
        let offer = self.find_offer(now, &segment.tuple)?;
        let (cookie, sequence) = (
            segment.acknowledgment?.wrapping_sub(1),
            segment.sequence.wrapping_sub(1),
        );
        let difference = [get_epoch(now), get_epoch(now).wrapping_sub(1)]
            .into_iter()
            .map(|epoch| {
                cookie ^ self.compute_cookie(epoch, &segment.tuple, sequence, cookie & OPTIONS_MASK)
            })
            .min()
            .filter(|difference| difference & !SEQUENCE_MAC_MASK == 0)?;
        let syn = SegmentHeader {
            sequence: SequenceNumber(sequence),
            flags: TcpFlags::SYN,
            window: DEFAULT_SEGMENT_SIZE,
            max_segment_size: Some(if cookie & FULL_SEGMENT_BIT != 0 {
                segment_limit
            } else {
                DEFAULT_SEGMENT_SIZE
            }),
            window_scale: WINDOW_SCALES[cookie as usize % WINDOW_SCALES.len()],
            sack_permitted: cookie & SACK_BIT != 0,
            ..SegmentHeader::default()
        };
        Some(if difference == 0 {
            CookieMatch::First(offer, syn)
        } else {
            CookieMatch::Later
        })
    }

    fn find_offer(&self, now: Instant, tuple: &Tuple) -> Option<PlainOffer> {
        let &(offer, expires_at) = self.offers.get(&tuple.destination)?;
        (now < expires_at).then_some(offer)
    }

    fn compute_cookie(&self, epoch: u64, tuple: &Tuple, sequence: u32, options: u32) -> u32 {
        let compute_mac = |sequence: Option<u32>| {
            let mut message = [0; 56];
            ((epoch, options), (sequence, *tuple)).write(&mut &mut message[..]);
            self.key.compute_hash(&message) as u32
        };
        compute_mac(None) & !(SEQUENCE_MAC_MASK | OPTIONS_MASK)
            | compute_mac(Some(sequence)) & SEQUENCE_MAC_MASK
            | options
    }
}

fn get_epoch(now: Instant) -> u64 {
    now.as_millis() / EPOCH_LENGTH.as_millis() as u64
}
