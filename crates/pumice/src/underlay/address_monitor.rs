//! Follows the host's own addresses and routes, for an outside endpoint.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use pumice_agent::Agent;
use pumice_io::tun::RoutingMonitor;
use pumice_io::{ReadReadiness, SourceTable, UdpSocket};
use pumice_wire::Instant;

/// The least time between two checks, unless the kernel reports a change.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Looks up the host's source address, which needs no privilege.
#[derive(Default)]
pub struct AddressMonitor {
    next_check_time: Instant,
    is_check_deferred: bool,
    notifications: Option<(RoutingMonitor, ReadReadiness)>,
}

impl AddressMonitor {
    /// A monitor for a caller that sleeps while it is idle. In a sandbox without netlink, it notices
    /// a change at the caller's next turn.
    pub(crate) fn with_notifications() -> Self {
        let notifications = RoutingMonitor::open().and_then(|monitor| {
            let readiness = ReadReadiness::register(&monitor)?;
            Ok((monitor, readiness))
        });
        Self {
            notifications: notifications.ok(),
            ..Self::default()
        }
    }

    /// Makes a check due if the routing has changed, and wakes `context` at the next change.
    pub(crate) fn poll_notifications(&mut self, context: &mut Context<'_>) {
        while let Some((monitor, readiness)) = &self.notifications
            && let Poll::Ready(Ok(mut guard)) = readiness.poll_ready(context)
        {
            guard.clear_ready();
            if monitor.take_changes() {
                self.next_check_time = Instant::ZERO;
            }
        }
    }

    /// When to repeat [`Self::poll_local_address`], if its last call came before a check was due.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.is_check_deferred.then_some(self.next_check_time)
    }

    /// Updates the socket's source table, if a check is due, and then returns the argument for
    /// [`Agent::set_local_address`].
    pub fn poll_local_address(
        &mut self,
        now: Instant,
        socket: &UdpSocket,
        agent: &Agent,
    ) -> Option<SocketAddr> {
        let config = agent.get_config();
        if config.credential.is_some() {
            return None;
        }
        self.is_check_deferred = now < self.next_check_time;
        if self.is_check_deferred {
            return None;
        }
        self.next_check_time = now + CHECK_INTERVAL;
        let status = agent.get_status();
        if let Some(SourceTable::Outside {
            server_ip,
            is_locked,
        }) = socket.lock_source_table().as_deref_mut()
        {
            // Anyone can send a device a SYN, which must not tie it to one address.
            server_ip.take_if(|_| !agent.has_accepted_flow());
            *is_locked = status.active_flow_count > status.handshake_count;
        }
        // A name may have addresses of an IP version for which the host has no route.
        (config.anycast.into_iter())
            .chain(config.seeds.iter().copied())
            .chain(agent.iter_gateways())
            .find_map(|gateway| socket.find_routed_source(gateway).ok())
    }
}

#[cfg(test)]
mod tests {
    use pumice_agent::AgentConfig;
    use pumice_io::SocketOptions;

    use super::*;

    #[test]
    fn local_address_is_that_of_the_first_seed_with_a_route() {
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), SocketOptions::default()).unwrap();
        let config = AgentConfig {
            seeds: ["[::1]:7400", "127.0.0.1:7400"]
                .map(|seed| seed.parse().unwrap())
                .into(),
            ..AgentConfig::default()
        };
        let agent = Agent::new(config, [0; 32], 0, Instant::ZERO);
        let address = AddressMonitor::default().poll_local_address(Instant::ZERO, &socket, &agent);
        assert_eq!(address, Some(socket.local_address()));
    }
}
