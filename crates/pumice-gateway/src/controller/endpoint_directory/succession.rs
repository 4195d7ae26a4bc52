//! Decides between two running processes that claim one incarnation or one inner address.
//!
//! Every gateway must pick the same one, or each process is fenced by some gateway. So no rule
//! depends on which of them a gateway heard first.

use std::cmp::Reverse;
use std::net::SocketAddr;

use pumice_wire::{EndpointId, Precedence};

/// What a gateway knows of one process.
#[derive(Clone, Debug)]
pub(crate) struct ProcessOrder {
    pub endpoint_id: EndpointId,
    pub address: SocketAddr,
    pub epoch: u64,
    pub takeover_count: u64,
    pub precedence: Precedence,
}

impl ProcessOrder {
    /// Whether this process keeps an incarnation that `other` has too, as after the cloning of a VM.
    ///
    /// A copy raises its `takeover_count` once it has held the incarnation unopposed for a lease, so the stale
    /// one that then returns loses. Before that, the one that has had its address for longer wins. Of
    /// copies that were made before any gateway answered, the one that has been serving wins.
    pub fn outranks_copy(&self, other: &Self) -> bool {
        let get_order = |process: &Self| {
            let Precedence {
                settled_epoch,
                moved_at_millis,
                is_leased,
            } = process.precedence;
            let seniority = Reverse((settled_epoch.is_some(), is_leased));
            (
                Reverse(process.takeover_count),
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
            (!is_leased, process.epoch, process.endpoint_id)
        };
        get_order(self) < get_order(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every combination of a few values, each with its own identifier and address.
    fn list_processes() -> Vec<ProcessOrder> {
        let create = |bits: u16| ProcessOrder {
            endpoint_id: EndpointId(bits.into()),
            address: ([10, 0, 0, 1], bits).into(),
            epoch: (bits & 1).into(),
            takeover_count: (bits & 2).into(),
            precedence: Precedence {
                settled_epoch: (bits & 4 != 0).then_some(u64::from(bits) / 2),
                moved_at_millis: (bits & 8).into(),
                is_leased: bits & 16 != 0,
            },
        };
        (0..32).map(create).collect()
    }

    #[test]
    fn exactly_one_of_any_two_processes_wins() {
        let processes = list_processes();
        for rule in [
            ProcessOrder::outranks_copy,
            ProcessOrder::keeps_inner_address_from,
        ] {
            for (index, left) in processes.iter().enumerate() {
                for right in &processes[..index] {
                    assert_ne!(rule(left, right), rule(right, left), "{left:?} {right:?}");
                }
            }
        }
    }
}
