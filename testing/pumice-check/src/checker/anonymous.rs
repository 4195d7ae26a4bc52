//! Connections that an acceptor accepted and on which it never read the name of a flow.
//!
//! Such a connection is either a second session of some flow (P2), or its opener was established and
//! then failed before its first bytes arrived (P1). Only the opener's record tells which, and that
//! may be on another host, so the merge decides.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Checker;
use super::losses::ClassifiedEnd;
use crate::random::hash_words;
use crate::{EndRecord, Micros, Outcome, Promise, Role, SECOND, Side, Summary, Target};

/// The anonymous connections that one host lists. Further ones count as violations of P2.
const MAX_CONNECTION_COUNT: usize = 1000;
/// The broken openers that one host lists, in about 3 MB of JSON. Further ones explain no connection.
const MAX_OPENER_COUNT: usize = 150_000;

/// What a host contributes to the decision. It is empty in a run that passes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AnonymousEvidence {
    connections: Vec<AnonymousConnection>,
    /// The keys of established openers that broke P1 before they read a byte.
    opener_keys: BTreeSet<u64>,
    unlisted_opener_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct AnonymousConnection {
    acceptor: Target,
    session: u64,
    accepted_at: Micros,
}

impl AnonymousEvidence {
    pub(crate) fn merge(&mut self, other: Self) {
        self.connections.extend(other.connections);
        self.opener_keys.extend(other.opener_keys);
        self.unlisted_opener_count += other.unlisted_opener_count;
    }
}

fn compute_key(session: u64, acceptor: Target) -> u64 {
    hash_words([session, acceptor.role as u64, acceptor.index.into()])
}

impl Checker<'_> {
    /// An opener names its flow as soon as it is established. So an anonymous connection needs an
    /// explanation, unless a fault silenced an opener or stopped the acceptor.
    pub(super) fn check_unidentified_end(&mut self, record: &EndRecord) {
        if record.mismatch_count > 0 {
            return self.report_unknown_flow(record);
        }
        let window = record.opened_at.saturating_sub(self.user_timeout)..record.ended_at + SECOND;
        let has_cause = record.outcome == Outcome::Provisional
            || self
                .faults
                .was_unavailable(record.endpoint.target, &(record.opened_at..window.end))
            || self.faults.has_long_outage([], &window, self.user_timeout)
            || (self.faults.iter_targets(Role::Client))
                .any(|client| self.faults.was_unavailable(client, &window))
            || (self.faults.flow_faults.iter())
                .any(|fault| fault.started_at <= window.end && fault.finished_at >= window.start);
        if has_cause {
            return;
        }
        let connection = AnonymousConnection {
            acceptor: record.endpoint.target,
            session: record.session,
            accepted_at: record.opened_at,
        };
        let connections = &mut self.summary.anonymous.connections;
        if connections.len() < MAX_CONNECTION_COUNT {
            connections.push(connection);
        } else {
            let defect = "whose opener is unknown, because too many connections stayed anonymous";
            self.summary.report_connection(connection, defect);
        }
    }

    /// Lists `end` if it explains an anonymous connection. Its own verdict must be complete.
    pub(super) fn record_broken_opener(&mut self, end: &ClassifiedEnd) {
        let (record, summary) = (end.record, &mut self.summary);
        if record.side == Side::Opener
            && record.established_at.is_some()
            && record.bytes_received == 0
            && (summary.broken_flows.get(&end.flow)).is_some_and(|set| set.contains(Promise::P1))
            && let Some(peer) = end.peer
        {
            let evidence = &mut summary.anonymous;
            if evidence.opener_keys.len() < MAX_OPENER_COUNT {
                (evidence.opener_keys).insert(compute_key(record.session, peer.target));
            } else {
                evidence.unlisted_opener_count += 1;
            }
        }
    }

    /// No opener explains an anonymous connection whose session the acceptor also accepted by name.
    pub(super) fn check_repeated_sessions(&mut self, ends: &[EndRecord]) {
        let connections = std::mem::take(&mut self.summary.anonymous.connections);
        if connections.is_empty() {
            return;
        }
        let sessions = BTreeSet::from_iter(connections.iter().map(|connection| connection.session));
        let named_sessions: BTreeSet<_> = (ends.iter())
            .filter(|end| end.flow.is_some() && sessions.contains(&end.session))
            .map(|end| end.session)
            .collect();
        for connection in connections {
            match named_sessions.contains(&connection.session) {
                true => (self.summary).report_connection(connection, "which was accepted twice"),
                false => self.summary.anonymous.connections.push(connection),
            }
        }
    }
}

impl Summary {
    /// Counts each anonymous connection under P2, unless its flow already counts under P1. An opener
    /// explains one connection at most.
    pub(crate) fn evaluate_anonymous_connections(&mut self) {
        let mut evidence = std::mem::take(&mut self.anonymous);
        let defect = match evidence.unlisted_opener_count {
            0 => "which no opener used".into(),
            count => {
                format!("which no opener used, unless one of {count} unlisted broken ones did")
            }
        };
        for connection in evidence.connections {
            let key = compute_key(connection.session, connection.acceptor);
            if !evidence.opener_keys.remove(&key) {
                self.report_connection(connection, &defect);
            }
        }
    }

    fn report_connection(&mut self, connection: AnonymousConnection, defect: &str) {
        let (acceptor, session) = (connection.acceptor, connection.session);
        let detail = format_args!("{acceptor} accepted session {session:#x}, {defect}");
        self.add_violation(Promise::P2, None, connection.accepted_at, detail);
    }
}
