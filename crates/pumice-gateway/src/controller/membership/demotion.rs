//! Keeps a gateway the last resort from the end of a partition until it has caught up.
//!
//! The first message that crosses the healed network ends the symptom, but most leases are then still lapsed.

/// Why routers should prefer another gateway, in the order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Demotion {
    #[default]
    None,
    /// The gateway is ready, but may be on the small side of a partition.
    Partitioned,
    Isolated,
}

#[derive(Default)]
pub(super) struct DemotionHold {
    /// The result of the latest lease check.
    observed: Demotion,
    /// A former demotion, which lasts until the end of the catch-up that it has started.
    pub held: Demotion,
}

impl DemotionHold {
    /// Only [`Self::update`] ends a demotion, so that the results of the same lease check are in force by then.
    pub fn is_demoted(&self) -> bool {
        self.observed.max(self.held) != Demotion::None
    }

    /// Takes the result of a lease check, and returns whether a catch-up must start. `is_catching_up` says whether
    /// one is in progress, and `has_better_peer` whether another gateway may serve the flows meanwhile.
    pub fn update(
        &mut self,
        observed: Demotion,
        is_catching_up: bool,
        has_better_peer: bool,
    ) -> bool {
        if !is_catching_up {
            self.held = Demotion::None;
        } else if self.held == Demotion::None {
            // The process has just started, and hears nothing for that reason.
            return false;
        }
        let previous = std::mem::replace(&mut self.observed, observed);
        let needs_catch_up = observed < previous && has_better_peer;
        if needs_catch_up {
            self.held = self.held.max(previous);
        }
        needs_catch_up
    }
}
