//! P2 for segments that reached the wrong endpoint and that it did not accept.

use std::collections::HashMap;

use super::Checker;
use crate::{EndRecord, Promise, Side, UnknownSessionRecord};

impl Checker<'_> {
    /// A late segment at its own endpoint, or at that endpoint's successor, is harmless. So an arrival
    /// counts only if this host has a record of its session that names two other ends.
    /// The plain flows of one tuple share a session, so a record expires once a later flow is established.
    pub(super) fn check_misdeliveries(
        &mut self,
        arrivals: &[UnknownSessionRecord],
        ends: &[EndRecord],
    ) {
        let mut session_ends: HashMap<_, Vec<&EndRecord>> =
            (arrivals.iter().map(|arrival| (arrival.session, Vec::new()))).collect();
        for end in ends {
            if let Some(known_ends) = session_ends.get_mut(&end.session) {
                known_ends.push(end);
            }
        }
        for &UnknownSessionRecord {
            receiver,
            session,
            at,
        } in arrivals
        {
            let excludes_receiver = |end: &&EndRecord| {
                let peer = match end.side {
                    Side::Opener => end.peer.map(|peer| peer.target),
                    Side::Acceptor => (end.flow.filter(|&flow| self.schedule.contains_flow(flow)))
                        .map(|flow| self.schedule.get_opener(flow)),
                };
                end.endpoint.target != receiver && peer.is_some_and(|peer| peer != receiver)
            };
            let known_ends = session_ends[&session].iter();
            let latest_opened_at = (known_ends.clone())
                .filter(|end| end.side == Side::Opener)
                .filter(|end| end.established_at.is_some_and(|time| time <= at))
                .map(|end| end.opened_at)
                .max();
            let mut current_ends = known_ends.filter(|end| Some(end.opened_at) >= latest_opened_at);
            if let Some(end) = current_ends.clone().next()
                && current_ends.all(excludes_receiver)
            {
                let detail = format_args!(
                    "a segment of session {session:#x} reached {receiver}, which is neither of its ends"
                );
                (self.summary).add_violation(Promise::P2, end.flow, at, detail);
            }
        }
    }
}
