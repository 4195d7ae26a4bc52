//! Checks that an inside endpoint reaches the anycast address from the source that it has registered.
//!
//! Gateways take its segments from no other. A NAT with a port for each destination, or a second local
//! address, can make the two differ, and the endpoint then chooses gateways itself.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{DatagramToken, HeartbeatAck, Verdict, hash_underlay_address};

use crate::agent::input::DropReason;
use crate::agent::{Agent, Arrival};
use crate::link::Target;

/// The least time between two checks. It is below a heartbeat period, whose answers drive them.
const CHECK_INTERVAL: Duration = Duration::from_millis(700);
/// Every gateway answers a heartbeat within this many periods, so one that disagrees extends the suspension.
const SUSPENSION_PERIOD_COUNT: u32 = 3;

impl Agent {
    /// The configured anycast address, which an inside endpoint may have stopped using.
    pub fn get_anycast_address(&self) -> Option<SocketAddr> {
        self.io.link.anycast_check.address
    }

    /// Compares the address in the `HeartbeatAck` `body` with that of the last check, and sends the next.
    pub(in crate::agent) fn check_anycast_source(&mut self, arrival: &Arrival, mut body: &[u8]) {
        let (now, check) = (arrival.now, &mut self.io.link.anycast_check);
        let Some(address) = check.address else { return };
        let Ok(ack) = HeartbeatAck::read(&mut body) else {
            return;
        };
        let registered_hash = hash_underlay_address(ack.observed_address);
        // If gateways see the routing table's source for the anycast address, the two paths agree.
        let may_differ = (self.local_address_hash).is_some_and(|hash| hash != registered_hash);
        if !may_differ {
            check.source_hash = None;
        } else if ack.verdict == Verdict::Accepted
            && check
                .source_hash
                .is_some_and(|hash| hash != registered_hash)
        {
            let period = Duration::from_millis(ack.period_millis.into());
            check.suspension_end = now + SUSPENSION_PERIOD_COUNT * period;
        }
        let anycast = (check.suspension_end <= now).then_some(address);
        if may_differ && check.next_check_time <= now {
            check.next_check_time = now + CHECK_INTERVAL;
            let token = DatagramToken(self.incarnation.0);
            (self.io.link).push_nat_keepalive(Target { address, lane: 0 }, token, &[]);
        }
        (self.config.anycast, self.io.link.anycast) = (anycast, anycast);
    }

    /// Handles the reply to a check, which has no tag.
    pub(in crate::agent) fn handle_anycast_reply(
        &mut self,
        arrival: &Arrival,
        source_hash: u32,
    ) -> Result<(), DropReason> {
        let check = &mut self.io.link.anycast_check;
        if check.address != Some(arrival.sender.address)
            || arrival.header.token.0 != self.incarnation.0
        {
            return Err(DropReason::Unauthenticated);
        }
        check.source_hash = Some(source_hash);
        Ok(())
    }
}
