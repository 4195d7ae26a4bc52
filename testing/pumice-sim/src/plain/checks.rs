//! Checks the promises from what the applications of a run with plain peers have seen.

use pumice_check::{Micros, SECOND};

use super::{HOLDER_TIMEOUT, PlainRun, TAG_LENGTH};
use crate::{End, ProcessId};

/// From a lost flow's next segment to its RST, once no endpoint is silent.
const MAX_RESET_DELAY: Micros = 5 * SECOND;
/// Until then, a backend takes one segment in 1,024 for a cookie connection's, and vetoes its RST.
const MAX_COOKIE_AGE: Micros = 120 * SECOND;
const MAX_RETRANSMISSION_TIMEOUT: Micros = 60 * SECOND;
/// For an exchange through gateways with empty caches.
const MAX_RECOVERY_DELAY: Micros = 2 * SECOND;

impl PlainRun {
    /// Finds the acceptors that have read their tags. No tag may reach two connections (P2).
    pub(super) fn match_acceptors(&mut self) {
        let hosts = self.hosts.iter().map(|&(id, _)| id);
        for process in Vec::from_iter(hosts.chain(self.peers.iter().copied())) {
            self.match_acceptors_at(process);
        }
    }

    fn match_acceptors_at(&mut self, process: ProcessId) {
        let flows = self
            .cluster
            .get_endpoint(process)
            .map_or(&[][..], |endpoint| &endpoint.flows);
        for (index, log) in flows
            .iter()
            .enumerate()
            .filter(|(_, log)| log.origin.is_some())
        {
            let Some(tag) = log
                .received
                .first_chunk::<TAG_LENGTH>()
                .map(|&tag| u32::from_be_bytes(tag))
            else {
                continue;
            };
            let (stream, end) = (self.streams.get_mut(tag as usize), End { process, index });
            if stream.is_none_or(|stream| *stream.acceptor.get_or_insert(end) != end) {
                self.failures.push(format!(
                    "P2: stream {tag} reached a second connection, {end:?}"
                ));
            }
        }
    }

    /// Kills an endpoint. It may have been the acceptor of any stream whose tag has not been read.
    pub(super) fn kill_endpoint(&mut self, process: ProcessId) {
        self.match_acceptors();
        self.match_acceptors_at(process);
        self.cluster.kill(process);
        let is_peer = self.peers.contains(&process);
        for stream in self
            .streams
            .iter_mut()
            .filter(|stream| stream.acceptor.is_none())
        {
            stream.may_be_orphaned |= is_peer != stream.is_inbound;
        }
    }

    /// After the faults: lets every wait end, empties the caches, and makes every live end send.
    pub(super) fn check_streams(&mut self) {
        self.cluster.run_for(HOLDER_TIMEOUT + 20 * SECOND);
        let has_cookies = self.cluster.agent_config.max_unvalidated_count <= 1;
        self.cluster
            .run_for(MAX_COOKIE_AGE * u64::from(has_cookies));
        self.match_acceptors();
        for &gateway in &self.gateways {
            self.cluster
                .update_gateway(gateway, |gateway, _| gateway.workers[0].clear_cache());
        }
        self.update_routes();
        self.cluster.trace(format_args!("final exchange"));
        // A TCP that has backed off sends its next segment only at its next timeout.
        let (backed_off, idle): (Vec<_>, Vec<_>) = (0..self.streams.len()).partition(|&index| {
            self.get_live_ends(index).into_iter().flatten().any(|end| {
                let flow = self.cluster.get_flow(end).flow;
                self.cluster
                    .get_endpoint(end.process)
                    .is_some_and(|endpoint| endpoint.stack.is_awaiting_answer(flow))
            })
        });
        for index in 0..self.streams.len() {
            (0..2).for_each(|side| self.write_stream(index, side, 100));
        }
        self.cluster.run_for(MAX_RECOVERY_DELAY);
        (0..self.streams.len()).for_each(|index| self.check_live_stream(index));
        self.cluster.run_for(MAX_RESET_DELAY - MAX_RECOVERY_DELAY);
        self.match_acceptors();
        idle.into_iter()
            .for_each(|index| self.check_lost_stream(index));
        self.cluster
            .run_for(MAX_RETRANSMISSION_TIMEOUT * u64::from(!backed_off.is_empty()));
        // A SYN that had backed off may have been accepted only now.
        self.match_acceptors();
        backed_off
            .into_iter()
            .for_each(|index| self.check_lost_stream(index));
    }

    /// P1 and P4: with both ends alive, each has read exactly what the other wrote.
    fn check_live_stream(&mut self, index: usize) {
        let [Some(opener), Some(acceptor)] = self.get_live_ends(index) else {
            return;
        };
        let stream = &self.streams[index];
        for (end, expected) in [acceptor, opener].into_iter().zip(&stream.sent) {
            let log = self.cluster.get_flow(end);
            if log.received != *expected
                || log.error.is_some() && !(stream.is_superseded && stream.is_shut_down)
                || log.has_reached_end != stream.is_shut_down
            {
                self.failures.push(format!(
                    "P1: stream {index} at {:?} read {} of {} bytes, end {}, error {:?}",
                    log.tuple.map(|tuple| tuple.to_string()),
                    log.received.len(),
                    expected.len(),
                    log.has_reached_end,
                    log.error
                ));
            }
        }
        self.add_mark("live stream");
    }

    /// P5: the surviving end of a stream is reset, and has read only bytes that were written.
    fn check_lost_stream(&mut self, index: usize) {
        let (end, side) = match self.get_live_ends(index) {
            [Some(end), None] => (end, 0),
            [None, Some(end)] => (end, 1),
            _ => return,
        };
        let (stream, log) = (&self.streams[index], self.cluster.get_flow(end));
        let violation = if !stream.sent[1 - side].starts_with(&log.received) {
            "P1: wrong bytes"
        } else if log.session_id.is_none() {
            return self.add_mark("unestablished stream");
        } else if stream.acceptor.is_none() && !stream.may_be_orphaned {
            "P1: established, but never accepted"
        } else if log.error.is_none() && !stream.is_shut_down && !stream.is_superseded {
            "P5: no reset"
        } else {
            return self.add_mark("lost stream");
        };
        let tuple = log.tuple.map(|tuple| tuple.to_string());
        self.failures.push(format!(
            "{violation}: stream {index} at {tuple:?}, error {:?}",
            log.error
        ));
    }
}
