//! The evidence for P6: flow traffic that arrives at a departed inside endpoint's address.

use std::ops::Range;

use pumice_check::{Endpoint, Micros, SECOND, StrayRecord};
use pumice_wire::SessionId;

use super::{find_packet, iter_frames};
use crate::plan::{get_inside_address, shorten_address};
use crate::{Lifetime, Plan, SocketId};

/// Datagrams that a process reads this soon after it resumes may have queued during its pause.
const BACKLOG_TIME: Micros = SECOND;

/// Inspects what arrives at one underlay address. Each identity has its own inner address, so a
/// packet's inner destination shows which identity the gateway meant.
#[derive(Debug)]
pub struct StrayDetector<'a> {
    /// The inside lifetimes that hold the address, in order.
    lifetimes: &'a [Lifetime],
    pauses: &'a [Range<Micros>],
}

impl<'a> StrayDetector<'a> {
    /// The detector of `socket`.
    pub fn new(plan: &'a Plan, socket: SocketId) -> Self {
        let all_lifetimes = plan.timeline.get_lifetimes(socket.target);
        let mut groups = all_lifetimes.chunk_by(|a, b| a.address_index == b.address_index);
        let lifetimes = groups.nth(socket.address_index as usize);
        Self {
            lifetimes: (lifetimes.filter(|lifetimes| lifetimes[0].endpoint_id.is_inside()))
                .unwrap_or(&[]),
            pauses: plan.timeline.get_pauses(socket.target),
        }
    }

    /// Yields a record for each packet of `datagram`, read at `time`, that is meant for a departed
    /// identity. `holder` is the lifetime that reads it, if any, and `has_session` tells whether that
    /// lifetime's agent has a session after it has handled `datagram`.
    pub fn find_strays(
        &self,
        time: Micros,
        datagram: &[u8],
        holder: Option<Endpoint>,
        has_session: impl Fn(SessionId) -> bool,
    ) -> impl Iterator<Item = StrayRecord> {
        let holder_lifetime =
            (self.lifetimes.iter()).find(|lifetime| Some(lifetime.endpoint) == holder);
        let earlier_lifetimes = match holder_lifetime {
            Some(holder) => (self.lifetimes)
                .partition_point(|lifetime| lifetime.endpoint_id < holder.endpoint_id),
            None => self
                .lifetimes
                .partition_point(|lifetime| lifetime.end <= time),
        };
        let departed_lifetimes = &self.lifetimes[..earlier_lifetimes];
        let inspected = if departed_lifetimes.is_empty() {
            &[]
        } else {
            datagram
        };
        iter_frames(inspected).filter_map(move |frame| {
            let packet = find_packet(&frame)?;
            let destination = shorten_address(packet.tuple.destination.ip);
            // An identity that has restarted here is the rightful receiver, even before it reads.
            let started_lifetimes = self
                .lifetimes
                .iter()
                .take_while(|lifetime| lifetime.start <= time);
            let departed = started_lifetimes
                .filter(|lifetime| get_inside_address(lifetime.endpoint_id) == destination)
                .last()
                .filter(|lifetime| departed_lifetimes.contains(lifetime))?;
            let session_id = packet.get_session_option().ok()?.session_id;
            Some(StrayRecord {
                departed: departed.endpoint,
                session: session_id.0,
                at: self.get_earliest_arrival(time),
                accepted_by: holder.filter(|_| has_session(session_id)),
            })
        })
    }

    fn get_earliest_arrival(&self, time: Micros) -> Micros {
        (self.pauses.iter())
            .find(|pause| (pause.start..pause.end + BACKLOG_TIME).contains(&time))
            .map_or(time, |pause| pause.start)
    }
}
