//! Decides between two running processes that claim one identifier or one inner address.
//!
//! Every gateway must pick the same one, or each process is fenced by some gateway. So no rule
//! depends on which of them a gateway heard first.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use pumice_wire::{EndpointId, Precedence};

/// What a gateway knows of one process.
#[derive(Clone, Debug)]
pub(super) struct Contender {
    pub endpoint_id: EndpointId,
    pub address: SocketAddr,
    pub counter: u64,
    /// When its uptime was 0, in microseconds on this gateway's clock.
    pub start_bounds: RangeInclusive<i128>,
    pub precedence: Precedence,
    /// Whether the gateways' clocks have shown that it was never suspended.
    pub is_uptime_reliable: bool,
}

impl Contender {
    fn get_rank(&self) -> u64 {
        self.precedence.rank.unwrap_or(self.counter)
    }

    /// Whether this incarnation succeeds `other`, which is another one of its identifier.
    ///
    /// The lower uptime wins, since wall clocks step. If the heartbeats' delays leave that open, the
    /// counters decide.
    pub fn is_successor_of(&self, other: &Self) -> bool {
        let (own_bounds, other_bounds) = (&self.start_bounds, &other.start_bounds);
        let has_lower_uptime = own_bounds.start() > other_bounds.end()
            || own_bounds.end() >= other_bounds.start() && self.counter > other.counter;
        match has_lower_uptime {
            true => !self.was_suspended_before(other),
            false => other.was_suspended_before(self),
        }
    }

    /// Whether it succeeds `other` whatever the counters say. Only then may the flows of `other` be reset
    /// without asking a process, because a later heartbeat can overturn the order of the counters.
    pub fn is_proven_successor_of(&self, other: &Self) -> bool {
        let (own_bounds, other_bounds) = (&self.start_bounds, &other.start_bounds);
        self.is_successor_of(other)
            && (own_bounds.start() > other_bounds.end() || own_bounds.end() < other_bounds.start())
    }

    /// Whether this process has the lower uptime only because its clock stopped with its VM. Had it
    /// started while `other` held a lease, gateways would have raised its rank above that one's.
    ///
    /// Gateways that never knew `other` would not have, so two reliable uptimes decide alone. One is not
    /// enough, since a gateway may have been suspended with it.
    fn was_suspended_before(&self, other: &Self) -> bool {
        other.precedence.is_leased
            && !(self.is_uptime_reliable && other.is_uptime_reliable)
            && (self.precedence.rank).is_some_and(|rank| rank < other.get_rank())
    }

    /// Whether this process keeps an incarnation that `other` has too, as after the cloning of a VM.
    ///
    /// A copy raises its counter once it has held the incarnation unopposed for a lease, so the stale
    /// one that then returns loses. Before that, the one that has had its address for longer wins. Of
    /// copies that were made before any gateway answered, the one that has been serving wins.
    pub fn outranks_copy(&self, other: &Self) -> bool {
        let get_order = |process: &Self| {
            let Precedence {
                rank,
                moved_at_millis,
                is_leased,
            } = process.precedence;
            let seniority = Reverse((rank.is_some(), is_leased));
            (
                Reverse(process.counter),
                moved_at_millis,
                seniority,
                process.address,
            )
        };
        get_order(self) < get_order(other)
    }

    /// Whether this process keeps an inner address that `other` has under another identifier. The
    /// earlier one keeps it while it holds a lease, so a mistake in a new credential breaks no flow.
    pub fn keeps_inner_address_from(&self, other: &Self) -> bool {
        let get_order = |process: &Self| {
            let is_leased = process.precedence.is_leased;
            (!is_leased, process.get_rank(), process.endpoint_id)
        };
        get_order(self) < get_order(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every combination of a few values, each with its own identifier, address and counter.
    fn list_contenders() -> Vec<Contender> {
        let create = |bits: u16| Contender {
            endpoint_id: EndpointId(bits.into()),
            address: ([10, 0, 0, 1], bits).into(),
            counter: bits.into(),
            start_bounds: i128::from(bits % 4)..=i128::from(bits % 4 + 1),
            precedence: Precedence {
                rank: (bits & 4 != 0).then_some(u64::from(bits) / 2),
                moved_at_millis: (bits & 8).into(),
                is_leased: bits & 16 != 0,
            },
            is_uptime_reliable: bits & 32 != 0,
        };
        (0..128).map(create).collect()
    }

    #[test]
    fn exactly_one_of_any_two_processes_wins() {
        let contenders = list_contenders();
        for rule in [
            Contender::is_successor_of,
            Contender::outranks_copy,
            Contender::keeps_inner_address_from,
        ] {
            for (index, left) in contenders.iter().enumerate() {
                for right in &contenders[..index] {
                    assert_ne!(rule(left, right), rule(right, left), "{left:?} {right:?}");
                }
            }
        }
    }
}
