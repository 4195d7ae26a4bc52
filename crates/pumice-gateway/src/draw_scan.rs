//! Finds the backends with a low draw, with the widest vectors that the processor has.

use multiversion::multiversion;
use pumice_wire::DrawSeed;

/// The seeds of one step without a branch.
const CHUNK_LENGTH: usize = 32;

/// The bound on each backend's draw.
#[derive(Clone, Copy)]
pub(crate) enum MaxDraws<'a> {
    Common(u32),
    /// Parallel to the seeds.
    Each(&'a [u32]),
}

/// The index of the first of `seeds` for which [`DrawSeed::is_low`] holds.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
#[allow(clippy::needless_lifetimes, reason = "the macro needs a named one")]
pub(crate) fn find_low_draw<'a>(
    seeds: &[DrawSeed],
    flow_hash: u64,
    max_draws: MaxDraws<'a>,
) -> Option<usize> {
    let (chunks, _) = seeds.as_chunks::<CHUNK_LENGTH>();
    for (chunk, start) in chunks.iter().zip((0..).step_by(CHUNK_LENGTH)) {
        let bounds = match max_draws {
            MaxDraws::Common(max_draw) => [max_draw; CHUNK_LENGTH],
            MaxDraws::Each(max_draws) => *max_draws[start..].first_chunk()?,
        };
        let mut low_mask = 0;
        for index in 0..CHUNK_LENGTH {
            low_mask |= u64::from(chunk[index].is_low(flow_hash, bounds[index])) << index;
        }
        if low_mask != 0 {
            return Some(start + low_mask.trailing_zeros() as usize);
        }
    }
    (chunks.len() * CHUNK_LENGTH..seeds.len()).find(|&index| match max_draws {
        MaxDraws::Common(max_draw) => seeds[index].is_low(flow_hash, max_draw),
        MaxDraws::Each(max_draws) => seeds[index].is_low(flow_hash, max_draws[index]),
    })
}

#[cfg(test)]
mod tests {
    use pumice_wire::{EndpointId, compute_draw, mix_bits};

    use super::*;

    #[test]
    fn scan_finds_the_first_draw_within_its_bound_at_any_index() {
        let seeds = Vec::from_iter((1..=100).map(|id| DrawSeed::new(EndpointId(id))));
        for (index, flow_hash) in (0..100).zip((0..).map(mix_bits)) {
            let draws = Vec::from_iter((1..=100).map(|id| compute_draw(flow_hash, EndpointId(id))));
            let mut max_draws = Vec::from_iter(draws.iter().map(|draw| draw - 2));
            assert_eq!(
                find_low_draw(&seeds, flow_hash, MaxDraws::Each(&max_draws)),
                None
            );
            max_draws[index] = draws[index];
            assert_eq!(
                find_low_draw(&seeds, flow_hash, MaxDraws::Each(&max_draws)),
                Some(index)
            );
            assert_eq!(
                find_low_draw(&seeds, flow_hash, MaxDraws::Common(draws[index])),
                draws.iter().position(|&draw| draw <= draws[index])
            );
        }
    }
}
