//! Counter-based random numbers: any draw is computable without the draws before it.

/// The SplitMix64 increment.
pub(crate) const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 finalizer, a bijection.
#[inline]
pub(crate) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Hashes `words` to 64 bits. Not cryptographic.
#[inline]
pub(crate) fn hash_words<const N: usize>(words: [u64; N]) -> u64 {
    words.into_iter().fold(0, |state, word| {
        mix_bits(state.wrapping_add(GOLDEN_GAMMA) ^ word)
    })
}

/// Separates the draws that share a seed and a counter.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    OpenTime,
    Destination,
    Phase,
    AnyTarget,
    OpenerPayload,
    AcceptorPayload,
}

/// Returns 64 random bits.
#[inline]
pub(crate) fn draw_bits(seed: u64, purpose: Purpose, counter: u64) -> u64 {
    hash_words([seed, purpose as u64, counter])
}

/// Maps 64 random `bits` uniformly to `0..bound`.
pub(crate) fn scale_bits(bits: u64, bound: u64) -> u64 {
    ((u128::from(bits) * u128::from(bound)) >> 64) as u64
}
