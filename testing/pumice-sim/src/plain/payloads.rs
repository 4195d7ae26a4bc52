//! P2 on the wire: a peer's payload goes only to a host that has had a connection on its tuple.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hashbrown::HashSet;
use pumice_wire::{Frame, Packet, TcpFlags, Tuple};

use crate::Datagram;
use crate::cluster::PLAIN_PEER_PORT;

/// Observes every datagram that is sent. All tuples are those of the peers' packets.
#[derive(Default)]
pub(super) struct PayloadAudit {
    peer_tuples: HashSet<Tuple>,
    /// The hosts that have sent a segment other than an RST on a tuple, or taken over its cookie. A
    /// former holder stays, since a gateway's cache may outlive its connection.
    holders: HashSet<(Tuple, SocketAddr)>,
    pub payload_count: u64,
    pub failures: BTreeSet<String>,
}

impl PayloadAudit {
    pub fn inspect_datagram(&mut self, datagram: &Datagram) {
        let (source, destination) = (datagram.source, datagram.destination);
        if destination.port() == PLAIN_PEER_PORT {
            return;
        }
        for frame in datagram.iter_frames() {
            let (Frame::Plain { packet, .. } | Frame::CookieSyn { packet, .. }) = frame else {
                continue;
            };
            let Ok(packet) = Packet::parse(packet) else {
                continue;
            };
            let tuple = packet.tuple;
            if source.port() == PLAIN_PEER_PORT {
                self.peer_tuples.insert(tuple);
            } else if matches!(frame, Frame::CookieSyn { .. }) {
                self.holders.insert((tuple, destination));
            } else if !self.peer_tuples.contains(&tuple) {
                let is_reset = packet.get_flags().contains(TcpFlags::RST);
                (self.holders).extend((!is_reset).then(|| (tuple.reverse(), source)));
            } else if !packet.payload.is_empty() {
                self.payload_count += 1;
                if !self.holders.contains(&(tuple, destination)) {
                    self.failures.insert(format!(
                        "P2: {source} sent a payload of {tuple} to {destination}, which has had no connection on it"
                    ));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::OnceCell;
    use std::rc::Rc;

    use pumice_check::SECOND;

    use super::*;
    use crate::plain::PlainRun;
    use crate::{FIRST_PLAIN_SEED, FilterAction, TestCluster};

    /// The other host returns the segment and the stream stays intact, so only the audit can tell.
    #[test]
    fn one_payload_at_another_backend_violates_p2() {
        let mut cluster = TestCluster::with_seed(FIRST_PLAIN_SEED);
        let host_addresses = Rc::new(OnceCell::<Vec<SocketAddr>>::new());
        let known_addresses = host_addresses.clone();
        let mut is_pending = true;
        cluster.network.add_rule(move |datagram| {
let hosts = known_addresses.get().map_or(&[][..], Vec::as_slice);
            let has_payload = datagram.iter_frames().any(|frame| {
                matches!(frame, Frame::Plain { packet, .. } if !Packet::parse(packet).unwrap().payload.is_empty())
            });
            match hosts.iter().position(|&host| host == datagram.destination) {
                Some(index) if has_payload && std::mem::take(&mut is_pending) => {
                    FilterAction::Redirect(hosts[(index + 1) % hosts.len()])
                }
                _ => FilterAction::Pass,
            }
        });
        let mut run = PlainRun::new(FIRST_PLAIN_SEED, cluster);
        run.add_host();
        run.cluster.run_for(3 * SECOND);
        host_addresses.get_or_init(|| {
            Vec::from_iter((run.hosts.iter()).map(|&(id, _)| run.cluster.get_address(id)))
        });
        let failures = run.run_to_end().failures;
        assert!(
            matches!(&failures[..], [failure] if failure.contains("sent a payload")),
            "{failures:#?}"
        );
    }
}
