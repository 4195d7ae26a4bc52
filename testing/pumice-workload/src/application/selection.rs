//! Finding the flows of a burst or of the sweep.
//!
//! A selection scans the flow table in small steps, starting [`LEAD_TIME`] early, so that neither
//! the burst nor other flows wait for the scan. Flows established behind the scan are added singly.

use pumice_check::{Burst, ExchangeKind, Micros, NEVER, Operation, Side};
use rand::Rng;

use super::{Application, TURN_BUDGET, TimerKind, is_burst};
use crate::transport::Transport;

/// How long before a burst its flows are selected and its [`Tally`](crate::Tally) is published.
pub const LEAD_TIME: Micros = 300_000;
/// Flows examined in one turn: about 0.1 ms of work.
const SCAN_STEP: usize = 2048;

pub(super) struct Selection<'a> {
    at: Micros,
    /// The event's index and the burst, or `None` for the sweep.
    burst: Option<(usize, &'a Burst)>,
    /// The next flow index to examine, until the scan is complete.
    scan_index: Option<usize>,
    /// With `via`: the tokens of the matching flows. From `at` on, this host's share is at the
    /// end, and the others stand in for flows that end before their turn.
    candidates: Vec<u64>,
    published_count: u64,
    /// With `via`, from `at` on: this host's share, and how much of it has started.
    share: Option<u64>,
    started_count: u64,
    /// Shifts this host's exchanges within their spacing, so that hosts do not send in step.
    phase: f64,
}

impl Selection<'_> {
    fn get_deadline(&self) -> Micros {
        match (self.scan_index, self.burst, self.share) {
            (Some(_), ..) => 0,
            // The sweep stays open for flows that are established late.
            (None, None, _) => NEVER,
            (None, Some(_), None) => self.at,
            (None, Some((_, burst)), Some(share)) => {
                let fraction = (self.started_count as f64 + self.phase) / share as f64;
                self.at + (burst.over as f64 * fraction) as Micros
            }
        }
    }
}

impl<'a> Application<'a> {
    pub(super) fn get_selection_deadline(&self) -> Micros {
        let next =
            (self.get_next_selection()).map_or(NEVER, |(at, _)| at.saturating_sub(LEAD_TIME));
        (self.selections.iter().map(Selection::get_deadline)).fold(next, Micros::min)
    }

    pub(super) fn advance_selections(&mut self, transport: &mut Transport) {
        while let Some((at, burst)) = self.get_next_selection()
            && at <= self.time + LEAD_TIME
        {
            let event = self.next_selection_event;
            self.next_selection_event = self
                .find_event(event + 1, is_burst)
                .max(event + usize::from(burst.is_none()));
            if burst.is_some_and(|burst| self.is_stopped_during(at, burst)) {
                continue;
            }
            self.selections.push(Selection {
                at,
                burst: burst.map(|burst| (event, burst)),
                scan_index: Some(0),
                candidates: Vec::new(),
                published_count: 0,
                share: None,
                started_count: 0,
                phase: self.random.random(),
            });
        }
        let mut selections = std::mem::take(&mut self.selections);
        selections.retain_mut(|selection| {
            self.scan_flows(selection);
            selection.get_deadline() > self.time
                || selection.scan_index.is_some()
                || self.start_due_exchanges(transport, selection)
        });
        self.selections = selections;
    }

    /// Whether this host's lifetime ends before it could start all of its share of `burst`, which is
    /// due `at`. No other host would take over the rest, so it leaves the whole `count` to them.
    fn is_stopped_during(&self, at: Micros, burst: &Burst) -> bool {
        let lifetime = self.plan.find_lifetime(self.host.endpoint);
        !burst.via.is_empty()
            && burst.count.is_some()
            && lifetime.is_some_and(|lifetime| lifetime.end <= at + burst.over)
    }

    /// Lets the selections whose scan has passed `index` consider that newly live flow.
    pub(super) fn offer_to_selections(&mut self, index: usize) {
        let mut selections = std::mem::take(&mut self.selections);
        for selection in &mut selections {
            if selection
                .scan_index
                .is_none_or(|scan_index| index < scan_index)
            {
                self.evaluate_candidate(selection, index);
            }
        }
        self.selections = selections;
    }

    /// Returns the time of the next selection to prepare, and its burst unless it is the sweep.
    fn get_next_selection(&self) -> Option<(Micros, Option<&'a Burst>)> {
        let schedule = &self.plan.schedule;
        match schedule.events().get(self.next_selection_event) {
            Some(event) => match &event.operation {
                Operation::Burst(burst) => Some((event.at, Some(burst))),
                _ => None,
            },
            None => (self.next_selection_event == schedule.events().len())
                .then_some((schedule.duration(), None)),
        }
    }

    fn scan_flows(&mut self, selection: &mut Selection<'_>) {
        let Some(first) = selection.scan_index else {
            return;
        };
        let end = (first + SCAN_STEP).min(self.flows.get_index_limit());
        for index in first..end {
            self.evaluate_candidate(selection, index);
        }
        selection.scan_index = (end < self.flows.get_index_limit()).then_some(end);
        if let (None, Some((event, burst))) = (selection.scan_index, selection.burst)
            && burst.count.is_some()
            && !selection.candidates.is_empty()
        {
            selection.published_count = selection.candidates.len() as u64;
            (self.tally).publish_count(event, self.get_tally_key(), selection.published_count);
        }
    }

    fn evaluate_candidate(&mut self, selection: &mut Selection<'_>, index: usize) {
        let schedule = &self.plan.schedule;
        let Some((flow, id)) =
            (self.flows.get(index)).and_then(|flow| Some((flow, flow.get_live_id()?)))
        else {
            return;
        };
        let is_short = schedule.get_class(id).is_short();
        let Some((event, burst)) = selection.burst else {
            if !is_short && schedule.get_sweep_initiator(id) == self.side {
                self.set_timer(index, self.plan.get_sweep_time(id), TimerKind::Sweep);
            }
            return;
        };
        // Only the end that closes a short flow knows whether a request can still be answered.
        let is_initiator = burst.initiator.get_side(id) == self.side
            && (!is_short || schedule.get_initiator(id) == self.side);
        if !is_initiator || !burst.flows.contains(id) {
            return;
        }
        if burst.via.is_empty() {
            let indices = &burst.flows.indices;
            let delay = burst.get_delay(id.index() - indices.start, indices.end - indices.start);
            return self.set_timer(index, selection.at + delay, TimerKind::Burst(event as u32));
        }
        // What the opener last sent to is what the acceptor last received from.
        let gateway = match self.side {
            Side::Opener => flow.path.send,
            Side::Acceptor => flow.path.receive,
        };
        if burst.via.contains(&gateway.into()) {
            selection.candidates.push(self.get_token(index));
        }
    }

    /// Starts the due exchanges of a `via` burst. Returns whether more remain.
    fn start_due_exchanges(
        &mut self,
        transport: &mut Transport,
        selection: &mut Selection<'_>,
    ) -> bool {
        let Some((event, burst)) = selection.burst else {
            return true;
        };
        let share = *selection.share.get_or_insert_with(|| {
            let count = burst.count.filter(|_| !selection.candidates.is_empty());
            let share = count.and_then(|count| {
                let position = self.tally.get_position(event, self.get_tally_key());
                position.get_share(selection.published_count, count)
            });
            let share = share.unwrap_or(selection.candidates.len() as u64);
            move_share_to_end(&mut selection.candidates, share);
            share
        });
        let due_share = (self.time - selection.at) as f64 / burst.over.max(1) as f64;
        let due_count = ((due_share * share as f64) as u64).saturating_sub(selection.started_count);
        let due_tokens = selection
            .candidates
            .iter()
            .rev()
            .take(TURN_BUDGET.min(due_count as usize));
        due_tokens
            .clone()
            .for_each(|&token| self.prefetch_flow(token));
        transport.stack.prefetch_handles(
            due_tokens.filter_map(|&token| self.flows[self.find_index(token)?].handle.to_tcp()),
        );
        for _ in 0..TURN_BUDGET {
            if selection.started_count == share {
                return false;
            }
            let scheduled_at = selection.get_deadline();
            if scheduled_at > self.time {
                break;
            }
            let Some(token) = selection.candidates.pop() else {
                return false;
            };
            if let Some(index) = self.find_index(token) {
                selection.started_count += 1;
                self.start_exchange(
                    transport,
                    index,
                    ExchangeKind::Burst(event as u32),
                    scheduled_at,
                );
            }
        }
        true
    }

    fn get_tally_key(&self) -> u64 {
        self.plan.hash_with_seed(self.host)
    }
}

/// Moves `share` evenly spaced `candidates` to the end. They stay in table order, which is
/// unrelated to any other party's and lets this host read its own tables sequentially.
fn move_share_to_end(candidates: &mut Vec<u64>, share: u64) {
    let candidate_count = candidates.len() as u64;
    let mut remainder = 0;
    let (selected, spares): (Vec<u64>, Vec<u64>) = candidates.iter().partition(|_| {
        remainder += share;
        let is_selected = remainder >= candidate_count;
        remainder %= candidate_count;
        is_selected
    });
    *candidates = spares
        .into_iter()
        .chain(selected.into_iter().rev())
        .collect();
}
