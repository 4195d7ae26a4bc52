//! Checks the promises from what the applications of a run with plain peers have seen.

use std::collections::HashMap;

use pumice_agent::FlowError;
use pumice_check::{Micros, SECOND};
use pumice_wire::Tuple;

use super::router::{is_reset, parse_tuple};
use super::{HOLDER_TIMEOUT, PlainRun, TAG_LENGTH};
use crate::{End, ProcessId};

/// From a lost flow's next segment to its RST, once no endpoint is silent.
const MAX_RESET_DELAY: Micros = 5 * SECOND;
/// The resolution of the time of a flow's next segment.
const POLL_INTERVAL: Micros = SECOND / 4;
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
        self.match_acceptors();
        for &gateway in &self.gateways {
            self.cluster
                .update_gateway(gateway, |gateway, _| gateway.workers[0].clear_cache());
        }
        self.update_routes();
        self.cluster.trace(format_args!("final exchange"));
        self.router.borrow_mut().history.clear();
        for index in 0..self.streams.len() {
            (0..2).for_each(|side| self.write_stream(index, side, 100));
        }
        let (start, mut send_times) = (self.cluster.now(), HashMap::new());
        let mut lost_indexes = Vec::from_iter(0..self.streams.len());
        // A TCP that has backed off sends its next segment only at its next timeout.
        while self.cluster.now() - start < MAX_RECOVERY_DELAY || !lost_indexes.is_empty() {
            let now = self.cluster.now();
            self.cluster.run_for(POLL_INTERVAL);
            for datagram in std::mem::take(&mut self.router.borrow_mut().history) {
                if !is_reset(&datagram) {
                    send_times.entry(parse_tuple(&datagram)).or_insert(now);
                }
            }
            // A SYN that had backed off may have been accepted only now.
            self.match_acceptors();
            if self.cluster.now() - start == MAX_RECOVERY_DELAY {
                (0..self.streams.len()).for_each(|index| self.check_live_stream(index));
            }
            lost_indexes.retain(|&index| !self.check_lost_stream(index, start, &send_times));
        }
    }

    /// P1 and P4: with both ends alive, each has read exactly what the other wrote.
    fn check_live_stream(&mut self, index: usize) {
        let [Some(opener), Some(acceptor)] = self.get_live_ends(index) else {
            return;
        };
        let stream = &self.streams[index];
        for (end, expected) in [acceptor, opener].into_iter().zip(&stream.sent) {
            let log = self.cluster.get_flow(end);
            let is_reset_in_last_ack = stream.is_superseded
                && stream.is_shut_down
                && log.error == Some(FlowError::ResetByPeer);
            if log.received != *expected
                || log.error.is_some() && !is_reset_in_last_ack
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

    /// P5: the surviving end of a stream is reset, and has read only bytes that were written. The final
    /// exchange began at `start`, and `send_times` has each peer's first segment since then.
    /// Returns whether the stream has its verdict.
    fn check_lost_stream(
        &mut self,
        index: usize,
        start: Micros,
        send_times: &HashMap<Option<Tuple>, Micros>,
    ) -> bool {
        let (end, side) = match self.get_live_ends(index) {
            [Some(end), None] => (end, 0),
            [None, Some(end)] => (end, 1),
            _ => return true,
        };
        let (stream, log) = (&self.streams[index], self.cluster.get_flow(end));
        let is_peer = self.peers.contains(&end.process);
        let send_time = send_times.get(&log.tuple).filter(|_| is_peer).copied();
        let deadline = send_time.unwrap_or(start + MAX_RETRANSMISSION_TIMEOUT) + MAX_RESET_DELAY;
        // An open stream has written in the final exchange, though a closed window may hold those bytes back.
        let is_waiting = !stream.is_shut_down
            || (self.cluster.get_endpoint(end.process))
                .is_some_and(|endpoint| endpoint.stack.is_awaiting_answer(log.flow));
        let is_reset = log.error == Some(FlowError::ResetByPeer);
        let is_unaccepted = stream.acceptor.is_none() && !stream.may_be_orphaned;
        let result = if !stream.sent[1 - side].starts_with(&log.received) {
            Err("P1: wrong bytes")
        } else if log.error.is_none() && is_waiting && self.cluster.now() < deadline {
            return false;
        } else if log.session_id.is_none() {
            Ok("unestablished stream")
        } else if is_unaccepted {
            Err("P1: established, but never accepted")
        } else if is_reset {
            Ok("lost stream")
        } else if log.error.is_none() && stream.is_shut_down && !is_waiting {
            Ok("lost stream with nothing to send")
        } else if is_peer
            && (log.tuple).is_some_and(|own| {
                self.is_address_released(own.destination) || self.is_server_released(own)
            })
        {
            // The address is no longer the cluster's.
            Ok("lost stream of a released address")
        } else {
            Err("P5: no reset")
        };
        match result {
            Ok(label) => self.add_mark(label),
            Err(violation) => self.failures.push(format!(
                "{violation}: stream {index} at {:?}, error {:?}",
                log.tuple.map(|tuple| tuple.to_string()),
                log.error
            )),
        }
        true
    }
}
