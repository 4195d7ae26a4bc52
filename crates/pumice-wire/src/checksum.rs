//! The Internet checksum (RFC 1071) and its incremental update (RFC 1624).
//!
//! Sums are in native byte order, which RFC 1071 section 2 shows to be equivalent.

/// The unfolded sum of `bytes`, which start at an even offset of the checksummed data.
#[inline(always)]
pub fn sum_bytes(bytes: &[u8]) -> u64 {
    let (words, remainder) = bytes.as_chunks::<4>();
    let mut last_word = [0; 4];
    for (target, byte) in last_word.iter_mut().zip(remainder) {
        *target = *byte;
    }
    let widen = |word: &[u8; 4]| u64::from(u32::from_ne_bytes(*word));
    // A slice iterator subtracts pointers for its length, which the BPF verifier cannot bound.
    let sum: u64 = (0..words.len()).map(|index| widen(&words[index])).sum();
    sum + widen(&last_word)
}

/// Folds `sum` to 16 bits with end-around carry. It has no branch, since BPF has no carry flag.
#[inline(always)]
pub(crate) fn fold_sum(sum: u64) -> u16 {
    // The upper half of a value plus its rotation is the one's complement sum of its halves.
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16
}

/// The checksum field for data whose other fields add up to `sum`. It is zero if `sum` includes
/// a correct checksum.
#[inline(always)]
pub fn finish_checksum(sum: u64) -> [u8; 2] {
    (!fold_sum(sum)).to_ne_bytes()
}

/// Updates the `checksum` field after words that add up to `old_sum` became `new_sum`.
#[inline(always)]
pub(crate) fn update_checksum(checksum: &mut [u8], old_sum: u64, new_sum: u64) {
    let old_checksum = u16::from_ne_bytes([checksum[0], checksum[1]]);
    let sum = u64::from(!old_checksum) + u64::from(!fold_sum(old_sum)) + new_sum;
    checksum.copy_from_slice(&finish_checksum(sum));
}
