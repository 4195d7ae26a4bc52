//! Exhaustive checks of small models of `docs/development/protocol.md`.
//!
//! In each, the network is a set that only grows. Any message in it can be delivered at any time,
//! or never, which covers loss, duplication, reordering, delay and partitions.

mod acceptance;
mod evictions;
mod handshake;
mod migration;
mod plain_resets;
mod release;
mod reset_rules;
mod tuple_affinity;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Explores every state: each `always` property holds and each `sometimes` property is reached.
fn assert_properties<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Debug + Clone + PartialEq,
    M::Action: Debug + Clone + PartialEq,
{
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
}

/// Finds a shortest execution that violates `property`.
fn assert_counterexample<M>(model: M, property: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Debug + Clone + PartialEq,
    M::Action: Debug + Clone + PartialEq,
{
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{property}: {} steps: {actions:?}", actions.len());
}
