//! The resets with which a backend ends the flows of a listener.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pumice_wire::Instant;

use crate::FlowId;

#[derive(Debug, Default)]
pub(crate) struct ResetSchedule {
    /// The new period of each local port. They wait for a timeout, so that one pass over the flows serves them all.
    requests: BTreeMap<u16, Option<Duration>>,
    /// The latest first.
    resets: Vec<(Instant, u16, FlowId)>,
    /// Those that have reset all flows at once, and have issued no SYN cookie since.
    reset_ports: BTreeSet<u16>,
}

impl ResetSchedule {
    /// Replaces the resets of `port`. A request without delay is final.
    pub fn set_period(&mut self, port: u16, period: Option<Duration>) {
        let request = self.requests.entry(port).or_default();
        if *request != Some(Duration::ZERO) {
            *request = period;
        }
        (self.reset_ports).extend((period == Some(Duration::ZERO)).then_some(port));
    }

    /// Whether a client that returns a SYN cookie of `port` was established when all its flows were reset.
    pub fn covers_cookies(&self, port: u16) -> bool {
        self.reset_ports.contains(&port)
    }

    pub fn record_cookie(&mut self, port: u16) {
        self.reset_ports.remove(&port);
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.requests.is_empty() {
            true => self.resets.last().map(|&(deadline, ..)| deadline),
            false => Some(Instant::ZERO),
        }
    }

    /// Takes the flows whose reset is due. `flows` are the active accepted ones with their local ports, and are read
    /// only after a request.
    pub fn take_due(
        &mut self,
        now: Instant,
        flows: impl Iterator<Item = (u16, FlowId)>,
    ) -> Vec<FlowId> {
        if !self.requests.is_empty() {
            let requests = std::mem::take(&mut self.requests);
            self.resets
                .retain(|(_, port, _)| !requests.contains_key(port));
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for (port, id) in flows {
                if let Some(&Some(period)) = requests.get(&port) {
                    groups.entry((port, period)).or_default().push(id);
                }
            }
            for ((port, period), ids) in groups {
                // The last reset precedes a drain timeout of the same length.
                let interval = period / (ids.len() as u32 + 1);
                (self.resets).extend(
                    (1..)
                        .zip(ids)
                        .map(|(index, id)| (now + interval * index, port, id)),
                );
            }
            self.resets.sort_unstable_by(|left, right| right.cmp(left));
        }
        let pending_count = self
            .resets
            .partition_point(|&(deadline, ..)| now < deadline);
        self.resets
            .drain(pending_count..)
            .map(|(.., id)| id)
            .collect()
    }
}
