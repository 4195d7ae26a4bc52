//! Follows the host's own addresses and routes.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use pumice_agent::Agent;
use pumice_io::tun::{NextHops, RoutingMonitor};
use pumice_io::{ReadReadiness, SourceTable, UdpSocket, change_port};
use pumice_wire::Instant;

/// The least time between two checks, unless the kernel reports a change.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A device tries another port after this part of `user_timeout` without an answer, and again after
/// each three such parts.
const SILENCE_DIVISOR: u32 = 12;

/// Looks up the host's source address, which needs no privilege.
#[derive(Default)]
pub struct AddressMonitor {
    next_check_time: Instant,
    is_check_deferred: bool,
    next_hops: Option<NextHops>,
    has_route_changed: bool,
    /// The socket's port, once it has changed.
    port: Option<u16>,
    /// When to change the port, while nothing is received.
    port_change_time: Option<Instant>,
    /// [`Agent::get_heard_time`] at the previous check.
    heard_time: Instant,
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
        // Gateways tell an inside endpoint its address.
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
        self.check_port(now, socket, agent);
        // A name may have addresses of an IP version for which the host has no route.
        let (gateway, mut source) = (config.anycast.into_iter())
            .chain(config.seeds.iter().copied())
            .chain(agent.iter_gateways())
            .find_map(|gateway| Some((gateway, socket.find_routed_source(gateway).ok()?)))?;
        if let Ok(next_hops) = NextHops::find(gateway.ip().to_canonical()) {
            self.has_route_changed |= self.next_hops.as_ref().is_some_and(|old| *old != next_hops);
            self.next_hops = Some(next_hops);
        }
        source.set_port(self.port.unwrap_or(source.port()));
        Some(source)
    }

    /// Returns whether [`Agent::handle_route_change`] is due. Another router may have a NAT.
    pub fn take_route_change(&mut self) -> bool {
        std::mem::take(&mut self.has_route_changed)
    }

    /// Leaves a port whose NAT entry may be broken, since every retry would keep that entry alive.
    fn check_port(&mut self, now: Instant, socket: &UdpSocket, agent: &Agent) {
        // On a slow link, every check can fall between a burst and its answer.
        let heard_time = agent.get_heard_time();
        if std::mem::replace(&mut self.heard_time, heard_time) != heard_time {
            self.port_change_time = None;
        }
        if !agent.may_need_new_port() {
            self.port_change_time = None;
            return;
        }
        let delay = agent.get_config().user_timeout / SILENCE_DIVISOR;
        if *self.port_change_time.get_or_insert(now + delay) <= now {
            self.port_change_time = Some(now + 3 * delay);
            match change_port(socket) {
                Ok(port) => self.port = Some(port),
                Err(error) => tracing::warn!(%error, "cannot change the UDP port"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_agent::AgentConfig;
    use pumice_io::SocketOptions;
    use pumice_wire::{DEFAULT_PATH_MTU, Datagram, DatagramHeader, Frame, Outbox, Route};

    use super::*;

    /// Gives `agent` the reply of `gateway` to the probe in `datagram`.
    fn answer_probe(agent: &mut Agent, now: Instant, gateway: SocketAddr, datagram: &[u8]) {
        let mut frames = Datagram::parse(datagram).unwrap().iter_frames();
        let reply = frames.find_map(|frame| match frame {
            Ok(Frame::Probe { token, .. }) => Some(Frame::ProbeReply {
                token,
                list_version: 1,
            }),
            _ => None,
        });
        let route = Route {
            address: gateway,
            header: DatagramHeader::default(),
            is_bundled: false,
            signer: None,
        };
        let mut outbox = Outbox::new(DEFAULT_PATH_MTU.into());
        outbox.push_frame(&route, &reply.unwrap());
        for datagram in outbox.finish() {
            agent.handle_datagram(now, gateway, datagram.bytes, &mut |_| {});
        }
    }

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

    #[test]
    fn port_changes_only_if_no_answer_arrives_between_the_checks() {
        for is_answered in [true, false] {
            let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), SocketOptions::default());
            let (socket, gateway) = (socket.unwrap(), SocketAddr::from(([127, 0, 0, 1], 7400)));
            let config = AgentConfig {
                assume_nat: true,
                ..AgentConfig::default()
            };
            let mut agent = Agent::new(config, [0; 32], 0, Instant::ZERO);
            let mut monitor = AddressMonitor::default();
            for second in 1..=15 {
                let (now, mut datagram) = (Instant::ZERO + second * CHECK_INTERVAL, Vec::new());
                // Each check falls between a burst and its answer.
                for _ in 0..10 {
                    // A change of the seeds makes the agent probe them.
                    agent.set_seeds(now, &[]);
                    agent.set_seeds(now, &[gateway]);
                    agent.flush(|transmits| datagram = transmits.next().unwrap().bytes.to_vec());
                }
                assert!(agent.may_need_new_port());
                monitor.poll_local_address(now, &socket, &agent);
                if is_answered {
                    answer_probe(&mut agent, now, gateway, &datagram);
                }
            }
            assert_eq!(monitor.port.is_none(), is_answered);
        }
    }
}
