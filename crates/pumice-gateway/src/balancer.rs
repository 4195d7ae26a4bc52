//! Weighted consistent hashing by descent through a binary trie of backend identifiers.
//!
//! Each branch splits its backends on one bit of their mixed identifiers. A flow goes left if its
//! hash for that bit is below the left side's share of the weight. So shares are exact, a pick
//! takes O(log n), and a change shifts only the thresholds on one path.
//!
//! Such a shift also moves some flows between backends that did not change. Source affinity must
//! not do that, so it uses weighted rendezvous hashing, which takes O(n).

use pumice_wire::{Candidate, DrawSeed, EndpointId, FlowHashKind, compute_draw, mix_bits};

use crate::Algorithm;
use crate::draw_scan::{MaxDraws, find_low_draw};

/// Gives a backend of weight 1 room for fractions.
pub(crate) const WEIGHT_SCALE: f64 = 256.0;
/// Independent picks before a scan. With half of the backends unusable, 0.4% of flows scan.
const PICK_COUNT: u64 = 8;
/// Bounds the cost of a SYN while nearly every backend is unusable.
const MAX_SCAN_LENGTH: usize = 256;
/// A low draw is at most this multiple of the mean with which the heaviest backend wins.
const LOW_DRAW_RATIO: f64 = 64.0;
/// The number of values of [`compute_draw`].
const DRAW_COUNT: f64 = (1u64 << 32) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Backend {
    pub endpoint_id: EndpointId,
    pub port: u16,
    /// Above 0.
    pub weight: u32,
    /// `weight` before the scaling for zones. The gateways of the backend's own zone place flows in this proportion.
    pub unscaled_weight: u32,
}

/// The branch between two neighbouring backends.
#[derive(Clone, Copy, Default)]
struct Branch {
    bit_index: u32,
    left_share: u32,
    children: [Node; 2],
}

#[derive(Clone, Copy)]
enum Node {
    Leaf(u32),
    Branch(u32),
}

impl Default for Node {
    fn default() -> Self {
        Self::Leaf(0)
    }
}

/// The backends of one service and IP version.
pub(crate) struct Balancer {
    pub algorithm: Algorithm,
    /// Sorted by [`get_trie_key`].
    backends: Vec<Backend>,
    /// Parallel to `backends`.
    seeds: Vec<DrawSeed>,
    /// The backends that have far fewer flows than their share, in order.
    pub underloaded_ids: Vec<EndpointId>,
    /// Whether the backends are unhealthy, and get flows because no other is healthy.
    pub is_failing_open: bool,
    branches: Vec<Branch>,
    root: Node,
    max_weight: u32,
    max_unscaled_weight: u32,
    /// Whether all backends have the same `unscaled_weight`.
    has_equal_weights: bool,
    /// For 98% of the flows, a rendezvous score is within this distance of the previous one.
    likely_score_gap: f64,
    max_low_draw: u32,
}

impl Balancer {
    /// `backends` have distinct identifiers.
    pub fn new(mut backends: Vec<Backend>, algorithm: Algorithm) -> Self {
        backends.sort_unstable_by_key(get_trie_key);
        let mut branches = Vec::with_capacity(backends.len());
        let (root, total_weight) = build_node(&backends, 0, &mut branches);
        let max_weight = (backends.iter().map(|backend| backend.weight)).fold(0, u32::max);
        Self {
            algorithm,
            max_weight,
            max_low_draw: (LOW_DRAW_RATIO * f64::from(max_weight) / total_weight as f64
                * DRAW_COUNT) as u32,
            max_unscaled_weight: (backends.iter().map(|own| own.unscaled_weight)).fold(0, u32::max),
            has_equal_weights: backends
                .windows(2)
                .all(|pair| pair[0].unscaled_weight == pair[1].unscaled_weight),
            seeds: (backends
                .iter()
                .map(|backend| DrawSeed::new(backend.endpoint_id)))
            .collect(),
            likely_score_gap: 4.0 / total_weight as f64,
            backends,
            underloaded_ids: Vec::new(),
            is_failing_open: false,
            branches,
            root,
        }
    }

    /// The first backend, in an order that depends on `flow_hash`, that `select` accepts.
    pub fn pick<T>(&self, flow_hash: u64, select: impl FnMut(&Backend) -> Option<T>) -> Option<T> {
        if self.algorithm == Algorithm::SourceAffinity {
            return self.pick_by_rendezvous(flow_hash, (f64::MIN, u32::MAX), select);
        }
        let picks =
            (0..PICK_COUNT).filter_map(|index| self.search_tree(mix_bits(flow_hash ^ index)));
        let scan_start = (flow_hash as usize).checked_rem(self.backends.len())?;
        let (head, tail) = self.backends.split_at(scan_start);
        picks
            .chain(tail.iter().chain(head).take(MAX_SCAN_LENGTH))
            .find_map(select)
    }

    /// The first backend after `previous_id`, in the weighted rendezvous order of `flow_hash`, that
    /// `select` accepts. Repeated calls visit each backend once, with no state but the last result.
    pub fn pick_next<T>(
        &self,
        flow_hash: u64,
        previous_id: Option<EndpointId>,
        select: impl FnMut(&Backend) -> Option<T>,
    ) -> Option<T> {
        let previous_score = self.find_score(flow_hash, previous_id);
        self.pick_by_rendezvous(flow_hash, (previous_score, u32::MAX), select)
    }

    /// Like [`Self::pick_next`], among the backends whose draw is low. A flow with a high one makes its backend a
    /// candidate for as large a share of all lookups, for as long as it lives.
    pub fn pick_next_with_low_draw<T>(
        &self,
        flow_hash: u64,
        previous_id: Option<EndpointId>,
        select: impl FnMut(&Backend) -> Option<T>,
    ) -> Option<T> {
        let previous_score = self.find_score(flow_hash, previous_id);
        self.pick_by_rendezvous(flow_hash, (previous_score, self.max_low_draw), select)
    }

    /// Those of `others`, each with the weight of its offer, that would precede `selected_id` in the weighted
    /// rendezvous order of `flow_hash`.
    pub fn iter_preferred_ids(
        &self,
        flow_hash: u64,
        selected_id: EndpointId,
        others: impl Iterator<Item = (EndpointId, u16)>,
    ) -> impl Iterator<Item = EndpointId> {
        let selected_score = self.find_score(flow_hash, Some(selected_id));
        others.filter_map(move |(endpoint_id, weight)| {
            let draw = compute_draw(flow_hash, endpoint_id);
            let max_score = selected_score * f64::from(weight) * WEIGHT_SCALE;
            (f64::from(draw) / DRAW_COUNT < max_score && compute_exponential_draw(draw) < max_score)
                .then_some(endpoint_id)
        })
    }

    /// Whether new flows avoid a backend that has missed a heartbeat. A source keeps its backend while that may run.
    pub fn skips_overdue_backends(&self) -> bool {
        self.algorithm != Algorithm::SourceAffinity
    }

    /// The score of `endpoint_id`, or one below any.
    fn find_score(&self, flow_hash: u64, endpoint_id: Option<EndpointId>) -> f64 {
        endpoint_id
            .and_then(|id| (self.backends.iter()).find(|backend| backend.endpoint_id == id))
            .map_or(f64::MIN, |backend| {
                compute_score(draw_uniform(flow_hash, backend), backend)
            })
    }

    /// What the hash of a plain flow covers.
    pub fn get_hash_kind(&self) -> FlowHashKind {
        match self.algorithm {
            Algorithm::SourceAffinity => FlowHashKind::Source,
            _ => FlowHashKind::Tuple,
        }
    }

    /// The result of [`Candidate::invert_weight`] for the `unscaled_weight` of `endpoint_id`. One that takes no new flows counts with the
    /// highest weight.
    pub fn get_inverse_weight(&self, endpoint_id: EndpointId) -> u16 {
        let backends = if self.has_equal_weights {
            &[][..]
        } else {
            &self.backends
        };
        match backends.binary_search_by_key(&compute_trie_key(endpoint_id), get_trie_key) {
            Ok(index) => {
                Candidate::invert_weight(backends[index].unscaled_weight, self.max_unscaled_weight)
            }
            Err(_) => Candidate::MIN_INVERSE_WEIGHT,
        }
    }

    /// Whether `endpoint_id` is as likely to hold an old flow as its weight says.
    pub fn is_established(&self, endpoint_id: EndpointId) -> bool {
        self.underloaded_ids.binary_search(&endpoint_id).is_err()
    }

    pub fn get_backends(&self) -> &[Backend] {
        &self.backends
    }

    pub fn len(&self) -> usize {
        self.backends.len()
    }

    /// Whether there is no backend but `endpoint_id`.
    pub fn has_only(&self, endpoint_id: EndpointId) -> bool {
        matches!(self.backends[..], [backend] if backend.endpoint_id == endpoint_id)
    }

    /// The backend with the least score above `previous_score`, and a draw up to `draw_limit`, that `select` accepts.
    fn pick_by_rendezvous<T>(
        &self,
        flow_hash: u64,
        (previous_score, draw_limit): (f64, u32),
        mut select: impl FnMut(&Backend) -> Option<T>,
    ) -> Option<T> {
        // Each new best backend costs a logarithm and a `select`, and a low limit skips most of them.
        let likely_limit = previous_score.max(0.0) + self.likely_score_gap;
        [likely_limit, f64::MAX]
            .into_iter()
            .find_map(|mut best_score| {
                let (mut best, mut start) = (None, 0);
                // -ln(1 - draw) is at least draw, so most backends lose by one comparison of integers.
                while let max_draw = (best_score * f64::from(self.max_weight) * DRAW_COUNT) as u32
                    && let Some(offset) = find_low_draw(
                        &self.seeds[start..],
                        flow_hash,
                        MaxDraws::Common(max_draw.min(draw_limit)),
                    )
                {
                    let backend = &self.backends[start + offset];
                    start += offset + 1;
                    let draw = draw_uniform(flow_hash, backend);
                    if draw >= best_score * f64::from(backend.weight) {
                        continue;
                    }
                    let score = compute_score(draw, backend);
                    if previous_score < score
                        && score < best_score
                        && let Some(selected) = select(backend)
                    {
                        (best_score, best) = (score, Some(selected));
                    }
                }
                best
            })
    }

    fn search_tree(&self, flow_hash: u64) -> Option<&Backend> {
        let mut node = self.root;
        loop {
            match node {
                Node::Leaf(index) => return self.backends.get(index as usize),
                Node::Branch(index) => {
                    let branch = self.branches.get(index as usize)?;
                    let draw = mix_bits(flow_hash ^ u64::from(branch.bit_index)) as u32;
                    node = branch.children[usize::from(draw >= branch.left_share)];
                }
            }
        }
    }
}

/// A number in `0.0..1.0`.
fn draw_uniform(flow_hash: u64, backend: &Backend) -> f64 {
    f64::from(compute_draw(flow_hash, backend.endpoint_id)) / DRAW_COUNT
}

/// The score of a backend of weight 1 whose draw is `draw`.
pub(crate) fn compute_exponential_draw(draw: u32) -> f64 {
    -(-f64::from(draw) / DRAW_COUNT).ln_1p()
}

/// An exponential variable with the weight as its rate, so the least of them follows the weights.
fn compute_score(draw: f64, backend: &Backend) -> f64 {
    -(-draw).ln_1p() / f64::from(backend.weight)
}

/// Builds the subtree of `backends`, which start at `offset`, and returns it with its weight.
fn build_node(backends: &[Backend], offset: usize, branches: &mut Vec<Branch>) -> (Node, u64) {
    let [first, .., last] = backends else {
        let weight = backends.first().map_or(0, |backend| backend.weight);
        return (Node::Leaf(offset as u32), weight.into());
    };
    let bit_index = (get_trie_key(first) ^ get_trie_key(last)).ilog2();
    let left_count =
        backends.partition_point(|backend| get_trie_key(backend) >> bit_index & 1 == 0);
    let (left, left_weight) = build_node(&backends[..left_count], offset, branches);
    let (right, right_weight) = build_node(&backends[left_count..], offset + left_count, branches);
    let weight = left_weight + right_weight;
    branches.push(Branch {
        bit_index,
        left_share: ((u128::from(left_weight) << 32) / u128::from(weight)) as u32,
        children: [left, right],
    });
    (Node::Branch(branches.len() as u32 - 1), weight)
}

fn get_trie_key(backend: &Backend) -> u32 {
    compute_trie_key(backend.endpoint_id)
}

/// A bijection of the identifier that spreads consecutive ones evenly, so the trie is shallow.
fn compute_trie_key(endpoint_id: EndpointId) -> u32 {
    endpoint_id.0.wrapping_mul(0x9e37_79b9)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOW_COUNT: u64 = 200_000;

    const ALGORITHMS: [Algorithm; 2] = [Algorithm::ConsistentHash, Algorithm::SourceAffinity];

    fn create_balancer(
        algorithm: Algorithm,
        ids: impl Iterator<Item = u32>,
        get_weight: fn(u32) -> u32,
    ) -> Balancer {
        let create_backend = |id| Backend {
            endpoint_id: EndpointId(id),
            port: 80,
            weight: get_weight(id),
            unscaled_weight: get_weight(id),
        };
        Balancer::new(ids.map(create_backend).collect(), algorithm)
    }

    fn pick_all(balancer: &Balancer, is_usable: fn(u32) -> bool) -> Vec<u32> {
        let select = |backend: &Backend| Some(backend.endpoint_id.0).filter(|&id| is_usable(id));
        (0..FLOW_COUNT)
            .map(|flow| balancer.pick(mix_bits(flow), select).unwrap())
            .collect()
    }

    #[test]
    fn pick_next_visits_the_backends_in_order_of_score() {
        let balancer = create_balancer(Algorithm::ConsistentHash, 1..=50, |id| 1 + id % 7 * 100);
        for flow_hash in (0..500).map(mix_bits) {
            let get_score =
                |backend: &Backend| compute_score(draw_uniform(flow_hash, backend), backend);
            let (mut expected, mut previous_id) = (balancer.backends.clone(), None);
            expected.sort_by(|first, second| get_score(first).total_cmp(&get_score(second)));
            for backend in expected {
                previous_id =
                    balancer.pick_next(flow_hash, previous_id, |backend| Some(backend.endpoint_id));
                assert_eq!(previous_id, Some(backend.endpoint_id));
            }
        }
    }

    #[test]
    fn search_for_a_low_draw_visits_a_bounded_number_of_backends() {
        let balancer = create_balancer(Algorithm::ConsistentHash, 1..=1500, |_| 100);
        for flow_hash in (0..500).map(mix_bits) {
            let mut visit_count = 0;
            balancer.pick_next_with_low_draw(flow_hash, None, |_| {
                visit_count += 1;
                None::<()>
            });
            assert!((32..128).contains(&visit_count), "{visit_count}");
            let select = |backend: &Backend| Some(backend.endpoint_id).filter(|id| id.0 % 3 == 0);
            assert_eq!(
                balancer.pick_next_with_low_draw(flow_hash, None, select),
                balancer.pick_next(flow_hash, None, select)
            );
        }
    }

    fn count_moves(algorithm: Algorithm, backend_count: u32) -> (usize, usize) {
        let [before, after] = [1, 2].map(|first_id| {
            let balancer = create_balancer(algorithm, first_id..=backend_count, |_| 1);
            pick_all(&balancer, |_| true)
        });
        let moved_count = before.iter().zip(&after).filter(|(a, b)| a != b).count();
        let orphan_count = before.iter().filter(|&&id| id == 1).count();
        println!("{algorithm:?}, {backend_count}: {moved_count} moved, {orphan_count} had to");
        (moved_count, orphan_count)
    }

    #[test]
    fn shares_follow_weights() {
        for algorithm in ALGORITHMS {
            let picks = pick_all(&create_balancer(algorithm, 1..=10, |id| id), |_| true);
            for id in 1..=10 {
                let count = picks.iter().filter(|&&pick| pick == id).count() as f64;
                let expected = FLOW_COUNT as f64 * f64::from(id) / 55.0;
                assert!((count / expected - 1.0).abs() < 0.05, "{id}: {count}");
            }
        }
    }

    #[test]
    fn removing_one_of_200_backends_moves_few_flows() {
        let (moved_count, _) = count_moves(Algorithm::ConsistentHash, 200);
        assert!(moved_count < FLOW_COUNT as usize * 3 / 100);
    }

    #[test]
    fn removing_a_backend_moves_only_its_sources() {
        let (moved_count, orphan_count) = count_moves(Algorithm::SourceAffinity, 200);
        assert_eq!(moved_count, orphan_count);
    }

    #[test]
    fn skipping_a_backend_moves_only_its_flows() {
        for algorithm in ALGORITHMS {
            let balancer = create_balancer(algorithm, 1..=20, |_| 1);
            let before = pick_all(&balancer, |_| true);
            let after = pick_all(&balancer, |id| id != 7);
            assert!((before.iter().zip(&after)).all(|(&a, &b)| (a == 7) == (a != b)));
            assert!(pick_all(&balancer, |id| id == 7).iter().all(|&id| id == 7));
        }
    }
}
