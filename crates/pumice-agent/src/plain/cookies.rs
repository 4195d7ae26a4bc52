//! SYN cookies (RFC 4987, 3.6), below the transport so that both kinds of TCP get them.
//!
//! ```text
//! the client's ISN modulo 4, encrypted (2) | MAC of tuple, ISN, options and epoch (25) | options (5)
//! ```
//!
//! The SYN-ACK has a window of 0, so until this end has state the client's segments have one of three
//! sequence numbers. With an open window it would have thousands, and another connection's segment
//! would often pass for one of them and so block its own RST. The ISN's bits tell the three apart.
//! The MAC selects the keystream, as in SIV (RFC 5297), so a forgery must guess all 27 bits.
//!
//! The options give only a lower bound of the client's MSS. [`SegmentSizeCache`] usually has its value.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    InnerAddress, Instant, MacKey, PlainOffer, SegmentHeader, SegmentSummary, SequenceNumber,
    ServiceId, TcpFlags, Timestamps, Tuple,
};

use super::segment_size_cache::SegmentSizeCache;

const EPOCH_LENGTH: Duration = Duration::from_secs(60);
/// A cookie is valid in its own epoch and the next.
pub const MAX_COOKIE_AGE: Duration = EPOCH_LENGTH.saturating_mul(2);
/// The window scale of a cookie's SYN-ACK. The transport's windows are converted to it.
pub(super) const COOKIE_WINDOW_SCALE: u8 = 7;
/// The MSS of a client that announces none (RFC 9293, 3.7.1).
const DEFAULT_SEGMENT_SIZE: u16 = 536;
/// Neither Linux nor the built-in TCP uses a lower MSS.
const MIN_SEGMENT_SIZE: u16 = 48;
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
/// The options of a client whose MSS is below [`DEFAULT_SEGMENT_SIZE`], which gets neither SACK nor window
/// scaling. A process that reads them as SACK alone still accepts the cookie.
const SMALL_SEGMENT_OPTIONS: u32 = SACK_BIT;
const OPTIONS_MASK: u32 = (1 << 5) - 1;
const MAC_MASK: u32 = 0x1ff_ffff << 5;
const SEQUENCE_SHIFT: u32 = 30;
/// The offset from the client's ISN of an ACK that follows its SYN and either a FIN or a probe's byte.
const MAX_OFFSET: u32 = 2;

/// What the valid cookies of one service address stand for.
#[derive(Clone, Copy, Debug)]
pub struct CookieOffer {
    /// The address to which the clients connect.
    pub address: InnerAddress,
    /// The gateway's offer with the highest draw.
    pub offer: PlainOffer,
    /// No cookie is accepted from then on.
    pub expiry_time: Instant,
}

/// What a segment proves.
pub(crate) enum CookieMatch {
    /// It is the final ACK or a window probe. The header is that of the SYN, without timestamps.
    First(PlainOffer, SegmentHeader),
    /// It follows a FIN or a probe's byte, which the client will retransmit.
    Later,
}

#[derive(Debug)]
pub(crate) struct CookieJar {
    pub key: MacKey,
    /// Set whenever a cookie is issued.
    has_issued_cookie: bool,
    /// For each service address, the highest offer that a valid cookie may stand for, and its expiry.
    /// Without an entry no cookie is accepted, so none can be guessed outside a flood.
    offers: BTreeMap<InnerAddress, (PlainOffer, Instant)>,
    segment_sizes: SegmentSizeCache,
}

impl CookieJar {
    pub fn new(key: MacKey) -> Self {
        Self {
            key,
            has_issued_cookie: false,
            offers: BTreeMap::new(),
            segment_sizes: SegmentSizeCache::default(),
        }
    }

    /// Every address's offer, if a cookie has been issued since the last call.
    #[inline]
    pub fn poll_offers(&mut self) -> Option<Vec<CookieOffer>> {
        std::mem::take(&mut self.has_issued_cookie).then(|| {
            let offers = self.offers.iter();
            Vec::from_iter(offers.map(|(&address, &(offer, expiry_time))| CookieOffer {
                address,
                offer,
                expiry_time,
            }))
        })
    }

    /// Accepts the cookies that an earlier process with the same key has issued for `saved`.
    pub fn restore_offer(&mut self, saved: CookieOffer) {
        (self.offers).insert(saved.address, (saved.offer, saved.expiry_time));
    }

    pub fn has_valid_cookie(
        &self,
        now: Instant,
        address: InnerAddress,
        service_id: ServiceId,
    ) -> bool {
        (self.offers.get(&address)).is_some_and(|(offer, expiry_time)| {
            offer.threshold.service_id == service_id && now < *expiry_time
        })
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
            // A cookie does not say which kind of hash placed it, and a draw of one kind bounds no other.
            offer.threshold.max_draw = match earlier.threshold.kind == offer.threshold.kind {
                true => offer.threshold.max_draw.max(earlier.threshold.max_draw),
                false => u32::MAX,
            };
        }
        self.offers
            .insert(tuple.destination, (offer, now + MAX_COOKIE_AGE));
        self.has_issued_cookie = true;
        let options = encode_options(syn, segment_limit);
        let cookie = self.compute_cookie(get_epoch(now), tuple, syn.sequence.0, options);
        let mut agreed = decode_options(options, segment_limit);
        if let Some(size) = syn.max_segment_size
            && options & FULL_SEGMENT_BIT == 0
            && Some(size) > agreed.max_segment_size
        {
            (self.segment_sizes).insert(self.hash_cookie(tuple, cookie), size);
        }
        (agreed.sequence, agreed.timestamps) = (syn.sequence, syn.timestamps);
        Self::build_syn_ack(cookie, &agreed, segment_limit)
    }

    /// The SYN-ACK that carries `cookie`, as its sequence number and as its timestamp.
    pub fn build_syn_ack(cookie: u32, syn: &SegmentHeader, segment_limit: u16) -> SegmentHeader {
        SegmentHeader {
            sequence: SequenceNumber(cookie),
            acknowledgment: syn.sequence + 1,
            flags: TcpFlags::SYN | TcpFlags::ACK,
            window: 0,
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
        let (cookie, tuple) = (segment.acknowledgment?.wrapping_sub(1), &segment.tuple);
        let epochs = [get_epoch(now), get_epoch(now).wrapping_sub(1)];
        let offsets = epochs.into_iter().filter_map(|epoch| {
            let sequence_bits = self.apply_keystream(epoch, tuple, cookie) >> SEQUENCE_SHIFT;
            let offset = segment.sequence.wrapping_sub(sequence_bits) & u32::MAX >> SEQUENCE_SHIFT;
            let sequence = segment.sequence.wrapping_sub(offset);
            (offset <= MAX_OFFSET
                && cookie == self.compute_cookie(epoch, tuple, sequence, cookie & OPTIONS_MASK))
            .then_some(offset)
        });
        let offset = offsets.min_by_key(|&offset| offset != 1)?;
        let mut syn = decode_options(cookie & OPTIONS_MASK, segment_limit);
        syn.sequence = SequenceNumber(segment.sequence.wrapping_sub(offset));
        syn.max_segment_size =
            (self.segment_sizes.get(self.hash_cookie(tuple, cookie))).or(syn.max_segment_size);
        Some(if offset <= 1 {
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
        let mac = self.compute_mac(epoch, tuple, Some(sequence), options) & MAC_MASK;
        self.apply_keystream(epoch, tuple, sequence << SEQUENCE_SHIFT | mac | options)
    }

    /// Encrypts or decrypts the ISN's bits in `cookie`.
    fn apply_keystream(&self, epoch: u64, tuple: &Tuple, cookie: u32) -> u32 {
        let nonce = cookie & (MAC_MASK | OPTIONS_MASK);
        cookie ^ self.compute_mac(epoch, tuple, None, nonce) << SEQUENCE_SHIFT
    }

    /// The key of `cookie` in `segment_sizes`.
    fn hash_cookie(&self, tuple: &Tuple, cookie: u32) -> u64 {
        let mut message = [0; 48];
        (cookie, *tuple).write(&mut &mut message[..]);
        self.key.compute_hash(&message)
    }

    fn compute_mac(&self, epoch: u64, tuple: &Tuple, sequence: Option<u32>, bits: u32) -> u32 {
        let mut message = [0; 56];
        ((epoch, bits), (sequence, *tuple)).write(&mut &mut message[..]);
        self.key.compute_hash(&message) as u32
    }
}

/// The option bits for `syn`. They overstate none of its options.
fn encode_options(syn: &SegmentHeader, segment_limit: u16) -> u32 {
    let segment_size = syn.max_segment_size.unwrap_or(DEFAULT_SEGMENT_SIZE);
    let scale_index = WINDOW_SCALES.partition_point(|&scale| scale <= syn.window_scale) - 1;
    let options = scale_index as u32
        + SACK_BIT * u32::from(syn.sack_permitted)
        + FULL_SEGMENT_BIT * u32::from(segment_size >= segment_limit);
    match options {
        _ if segment_size < DEFAULT_SEGMENT_SIZE => SMALL_SEGMENT_OPTIONS,
        SMALL_SEGMENT_OPTIONS => 0,
        options => options,
    }
}

/// A SYN with the `options` of [`encode_options`].
fn decode_options(options: u32, segment_limit: u16) -> SegmentHeader {
    SegmentHeader {
        flags: TcpFlags::SYN,
        window: DEFAULT_SEGMENT_SIZE,
        max_segment_size: Some(match options {
            SMALL_SEGMENT_OPTIONS => MIN_SEGMENT_SIZE,
            _ if options & FULL_SEGMENT_BIT != 0 => segment_limit,
            _ => DEFAULT_SEGMENT_SIZE,
        }),
        window_scale: WINDOW_SCALES[options as usize % WINDOW_SCALES.len()],
        sack_permitted: options & SACK_BIT != 0 && options != SMALL_SEGMENT_OPTIONS,
        ..SegmentHeader::default()
    }
}

fn get_epoch(now: Instant) -> u64 {
    now.as_millis() / EPOCH_LENGTH.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{FlowHashKind, Threshold};

    use super::*;

    const KEY: MacKey = MacKey([7; 16]);

    fn create_connection() -> (Tuple, PlainOffer) {
        let address = SocketAddr::from(([192, 0, 2, 1], 80)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let offer = PlainOffer {
            attempt: 0,
            port: 80,
            threshold: Threshold {
                service_id: ServiceId::from_name("web"),
                kind: FlowHashKind::Tuple,
                max_draw: 0,
            },
            quota: None,
        };
        (tuple, offer)
    }

    /// The SYN that `jar` restores from the final ACK of the client with the ISN 1000.
    fn restore_syn(jar: &CookieJar, cookie: u32) -> SegmentHeader {
        let segment = SegmentSummary {
            tuple: create_connection().0,
            sequence: 1001,
            acknowledgment: Some(cookie.wrapping_add(1)),
        };
        match jar.check_cookie(Instant::ZERO, &segment, 1400) {
            Some(CookieMatch::First(_, syn)) => syn,
            _ => panic!("cookie {cookie:#x} is not accepted"),
        }
    }

    #[test]
    fn successor_accepts_the_cookies_of_a_polled_offer_until_it_expires() {
        let ((tuple, offer), mut jar) = (create_connection(), CookieJar::new(KEY));
        assert!(jar.poll_offers().is_none());
        let syn = SegmentHeader {
            sequence: SequenceNumber(1000),
            ..SegmentHeader::default()
        };
        let cookie = jar
            .issue_cookie(Instant::ZERO, offer, &tuple, &syn, 1400)
            .sequence
            .0;
        let [saved] = jar.poll_offers().unwrap()[..] else {
            panic!("expected one offer");
        };
        assert!(jar.poll_offers().is_none());
        let mut successor = CookieJar::new(KEY);
        successor.restore_offer(saved);
        assert_eq!(restore_syn(&successor, cookie).sequence, syn.sequence);
        let is_valid =
            |now| successor.has_valid_cookie(now, saved.address, offer.threshold.service_id);
        assert!(is_valid(Instant::ZERO) && !is_valid(saved.expiry_time));
    }

    #[test]
    fn restored_options_match_the_syn_ack_and_never_exceed_the_clients_segment_size() {
        let (tuple, offer) = create_connection();
        let option_sets = [
            (None, false),
            (None, true),
            (Some(7), false),
            (Some(7), true),
        ];
        for size in MIN_SEGMENT_SIZE..=1460 {
            for (window_scale, sack_permitted) in option_sets {
                let syn = SegmentHeader {
                    sequence: SequenceNumber(1000),
                    max_segment_size: Some(size),
                    window_scale,
                    sack_permitted,
                    ..SegmentHeader::default()
                };
                let mut jar = CookieJar::new(KEY);
                let syn_ack = jar.issue_cookie(Instant::ZERO, offer, &tuple, &syn, 1400);
                let restored = restore_syn(&jar, syn_ack.sequence.0);
                assert_eq!(restored.max_segment_size, Some(size.min(1400)));
                assert_eq!(restored.sack_permitted, syn_ack.sack_permitted);
                assert_eq!(
                    restored.window_scale,
                    syn_ack.window_scale.and(window_scale)
                );
                assert!(sack_permitted || !syn_ack.sack_permitted);
                // A restart or a flood loses the cache's entry.
                jar.segment_sizes = SegmentSizeCache::default();
                let expected_size = match size {
                    ..536 => 48,
                    536..1400 => 536,
                    1400.. => 1400,
                };
                let restored = restore_syn(&jar, syn_ack.sequence.0);
                assert_eq!(restored.max_segment_size, Some(expected_size));
            }
        }
    }

    /// A TUN agent accepts the cookies of its predecessor, in an upgrade and in a rollback.
    #[test]
    fn cookies_are_those_of_version_0_3_1() {
        let (tuple, offer) = create_connection();
        let mut jar = CookieJar::new(KEY);
        jar.offers.insert(tuple.destination, (offer, Instant::MAX));
        for (cookie, size, window_scale, expected_size) in [
            (0x64f9_cafd, 1460, Some(7), 1400),
            (0x62fc_e1cd, 1360, Some(7), 536),
            (0xa0c8_d248, 256, None, 48),
        ] {
            let restored = restore_syn(&jar, cookie);
            assert_eq!(restored.max_segment_size, Some(expected_size));
            assert_eq!(restored.window_scale, window_scale);
            let syn = SegmentHeader {
                sequence: SequenceNumber(1000),
                max_segment_size: Some(size),
                window_scale,
                sack_permitted: true,
                ..SegmentHeader::default()
            };
            let syn_ack = jar.issue_cookie(Instant::ZERO, offer, &tuple, &syn, 1400);
            assert_eq!(syn_ack.sequence.0, cookie);
        }
    }

    #[test]
    fn only_the_segments_of_a_closed_window_match_a_cookie() {
        let (mut jar, (tuple, offer)) = (CookieJar::new(KEY), create_connection());
        for initial_sequence in (0..40).map(|index| u32::MAX - index * 1001) {
            let syn = SegmentHeader {
                sequence: SequenceNumber(initial_sequence),
                ..SegmentHeader::default()
            };
            let syn_ack = jar.issue_cookie(Instant::ZERO, offer, &tuple, &syn, 1400);
            for offset in 0..20_000 {
                let segment = SegmentSummary {
                    tuple,
                    sequence: (syn.sequence + offset).0,
                    acknowledgment: Some((syn_ack.sequence + 1).0),
                };
                let result = jar.check_cookie(Instant::ZERO + EPOCH_LENGTH, &segment, 1400);
                let is_first = result.map(|result| matches!(result, CookieMatch::First(..)));
                assert_eq!(
                    is_first,
                    (offset <= MAX_OFFSET).then_some(offset <= 1),
                    "offset {offset} from ISN {initial_sequence}"
                );
            }
        }
    }
}
