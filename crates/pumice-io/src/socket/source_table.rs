//! The source addresses of an endpoint's socket that is bound to a wildcard address.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use pumice_wire::{Datagram, Frame, Instant};

/// Several times the gateways of the largest cluster. A further destination is left to the routing table.
const MAX_DESTINATION_COUNT: usize = 4096;
/// A source that has had no answer for this long may have lost its route, so the routing table chooses again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Overrides the routing table's choice, where gateways know an endpoint by its address.
#[derive(Debug)]
pub enum SourceTable {
    /// Sends to each gateway from the address at which that gateway was last heard.
    Inside(BTreeMap<IpAddr, Destination>),
    /// Sends from the address at which SYNs arrive, which the gateways' routes name. Without any, as
    /// on a device, the routing table chooses and the flows migrate.
    Outside {
        /// That address.
        server_ip: Option<IpAddr>,
        /// Whether flows depend on `server_ip`, so that a SYN at another address must not replace it.
        is_locked: bool,
    },
}

/// What an inside endpoint knows of one gateway's IP address.
#[derive(Debug, Default)]
pub struct Destination {
    source_ip: Option<IpAddr>,
    unanswered_since: Option<Instant>,
}

impl Destination {
    fn has_timed_out(&self, now: Instant) -> bool {
        (self.unanswered_since).is_some_and(|time| now - time >= ANSWER_TIMEOUT)
    }
}

impl SourceTable {
    /// The table of an endpoint that has received nothing.
    pub fn new(is_inside: bool) -> Self {
        match is_inside {
            true => Self::Inside(BTreeMap::new()),
            false => Self::Outside {
                server_ip: None,
                is_locked: false,
            },
        }
    }

    /// The `server_ip` of an outside endpoint's table.
    pub fn get_server_ip_mut(&mut self) -> Option<&mut Option<IpAddr>> {
        match self {
            Self::Outside { server_ip, .. } => Some(server_ip),
            Self::Inside(_) => None,
        }
    }

    /// The source of a datagram to `remote_ip`, or `None` if the routing table chooses it.
    pub(crate) fn select_source(&mut self, now: Instant, remote_ip: IpAddr) -> Option<IpAddr> {
        match self {
            Self::Outside { server_ip, .. } => {
                server_ip.filter(|ip| ip.is_ipv4() == remote_ip.is_ipv4())
            }
            Self::Inside(destinations) => {
                if destinations.len() >= MAX_DESTINATION_COUNT
                    && !destinations.contains_key(&remote_ip)
                {
                    destinations.retain(|_, destination| !destination.has_timed_out(now));
                    return None;
                }
                let destination = destinations.entry(remote_ip).or_default();
                destination.unanswered_since.get_or_insert(now);
                (destination.source_ip).filter(|_| !destination.has_timed_out(now))
            }
        }
    }

    /// Records that `payloads` from `remote_ip` have arrived at `local_ip`.
    pub(crate) fn record_arrival<'a>(
        &mut self,
        remote_ip: IpAddr,
        local_ip: IpAddr,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) {
        match self {
            Self::Inside(destinations) => {
                if let Some(destination) = destinations.get_mut(&remote_ip) {
                    destination.source_ip = Some(local_ip);
                    destination.unanswered_since = None;
                }
            }
            Self::Outside {
                server_ip,
                is_locked,
            } => {
                let mut frames = (payloads.flat_map(Datagram::parse))
                    .flat_map(|datagram| datagram.iter_frames());
                if server_ip.is_none_or(|ip| ip != local_ip && !*is_locked)
                    && frames.any(|frame| matches!(frame, Ok(Frame::Syn { .. })))
                {
                    *server_ip = Some(local_ip);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inside_source_lasts_while_the_gateway_answers() {
        let (gateway_ip, local_ip) = ([192, 0, 2, 1].into(), [192, 0, 2, 2].into());
        let (mut table, start) = (SourceTable::new(true), Instant::ZERO);
        assert_eq!(table.select_source(start, gateway_ip), None);
        table.record_arrival(gateway_ip, local_ip, std::iter::empty());
        let later = start + 100 * ANSWER_TIMEOUT;
        assert_eq!(table.select_source(later, gateway_ip), Some(local_ip));
        assert_eq!(
            table.select_source(later + ANSWER_TIMEOUT, gateway_ip),
            None
        );
    }
}
