//! The addresses of an endpoint's plain flows, as its heartbeat reports them.

use std::sync::Arc;

use crate::codec::Field;
use crate::control::MAX_HEARTBEAT_LENGTH;
use crate::{
    AddressFilter, Heartbeat, InnerAddress, MAX_FILTER_WORDS, ServiceId, hash_underlay_address,
};

/// With one word for each address, false positives are 4 in 100 million.
const BITS_PER_ADDRESS: u32 = 8;

/// Both Bloom filters of a heartbeat. The default is unknown, and may contain every address.
#[derive(Clone, Debug, Default)]
pub struct PlainAddresses {
    filter: AddressFilter,
    words: Option<Arc<[u64]>>,
}

impl PlainAddresses {
    /// Takes the filters of `heartbeat`.
    pub fn from_heartbeat(heartbeat: &Heartbeat) -> Self {
        let words = &heartbeat.filter_words;
        Self {
            filter: heartbeat.plain_addresses,
            words: (!words.is_empty()).then(|| words.as_slice().into()),
        }
    }

    /// Whether the sender has reported its addresses.
    pub fn is_known(&self) -> bool {
        self.filter.is_known()
    }

    /// False only if the sender has no plain flow of `address` and `service_id`. An outbound flow has no service.
    pub fn may_contain(&self, address: InnerAddress, service_id: Option<ServiceId>) -> bool {
        self.filter.may_contain(address)
            && self.words.as_ref().is_none_or(|words| {
                iter_bits((address, service_id), words.len())
                    .all(|(index, mask)| words[index] & mask != 0)
            })
    }
}

impl Heartbeat {
    /// Sets both filters to `addresses`, of which the second includes the services. Call it last, since the second takes the room that other fields leave.
    pub fn set_plain_addresses(
        &mut self,
        addresses: impl ExactSizeIterator<Item = (InnerAddress, Option<ServiceId>)> + Clone,
    ) {
        self.plain_addresses =
            AddressFilter::from_addresses(addresses.clone().map(|(address, _)| address));
        // The first filter confuses one address with 2 in a million.
        if addresses.len() < 2 {
            return;
        }
        let room = MAX_HEARTBEAT_LENGTH.saturating_sub(self.get_length());
        let word_count = (addresses.len().min(room / size_of::<u64>())).clamp(1, MAX_FILTER_WORDS);
        let words = &mut self.filter_words;
        *words = std::iter::repeat_n(0, word_count).collect();
        for (index, mask) in addresses.flat_map(|address| iter_bits(address, word_count)) {
            words[index] |= mask;
        }
    }
}

/// The word index and the mask of each bit of `address` and `service_id`, in a filter of `word_count` words.
fn iter_bits(
    (address, service_id): (InnerAddress, Option<ServiceId>),
    word_count: usize,
) -> impl Iterator<Item = (usize, u64)> {
    let hash = hash_underlay_address(address.into());
    let service_key = service_id.map_or(0, |id| id.0);
    (0..BITS_PER_ADDRESS).map(move |round| {
        let hasher = siphasher::sip::SipHasher24::new_with_keys(round.into(), service_key);
        let bit = hasher.hash(&hash.to_be_bytes()) % (word_count as u64 * 64);
        ((bit / 64) as usize, 1 << (bit % 64))
    })
}
