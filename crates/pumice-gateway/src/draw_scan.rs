//! Finds the backends with a low draw, with the widest vectors that the processor has.

use multiversion::multiversion;
use pumice_wire::DrawSeed;

/// The seeds of one step without a branch. The step with a match is repeated for each seed.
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
    let mut start = 0;
    for chunk in chunks {
        let mut has_low_draw = false;
        match max_draws {
            MaxDraws::Common(max_draw) => {
                for seed in chunk {
                    has_low_draw |= seed.is_low(flow_hash, max_draw);
                }
            }
            MaxDraws::Each(max_draws) => {
                for (seed, &max_draw) in chunk.iter().zip(&max_draws[start..][..CHUNK_LENGTH]) {
                    has_low_draw |= seed.is_low(flow_hash, max_draw);
                }
            }
        }
        if has_low_draw {
            break;
        }
        start += CHUNK_LENGTH;
    }
    (start..seeds.len()).find(|&index| match max_draws {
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
