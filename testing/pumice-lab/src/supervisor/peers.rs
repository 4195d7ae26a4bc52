//! What the supervisors of a run tell each other: authenticated UDP datagrams of observations.
//!
//! Each observation is idempotent and is sent several times. Losing one never hides a violation:
//! a burst takes more flows, the run lasts until its time limit, or a successor counts as ready
//! one lease after its start.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use pumice_check::Micros;
use pumice_wire::Instant;
use serde::{Deserialize, Serialize};

use super::Input;
use super::fault_log::Times;
use crate::spec::RunSpec;

const SEND_INTERVAL: Duration = Duration::from_millis(50);
const REPEAT_COUNT: u8 = 3;
/// A machine that misses every [`Observation::Ready`] never routes to that gateway, so they last for 10 s.
const READY_REPEAT_COUNT: u8 = 200;
/// At about 100 bytes each, they fit the smallest IPv6 MTU.
const OBSERVATIONS_PER_DATAGRAM: usize = 10;
const MAX_DATAGRAM_LENGTH: usize = 2048;
const KEY_CONTEXT: &str = "pumice lab supervisor datagrams v1";

/// One fact about the sender's machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Observation {
    /// When an event had its effect there.
    Fault { event: usize, times: Times },
    /// When the gateway that an event has started there became ready.
    Ready { event: usize, at: Micros },
    /// How many of its flows match the `via` of a burst.
    Candidates { event: usize, count: u64 },
    /// Whether the run may end as far as its endpoints are concerned.
    Settled(bool),
    /// It has seen every machine settled, and has stopped its load.
    Finished,
}

pub(super) struct Peers {
    socket: UdpSocket,
    key: [u8; 32],
    machine_index: usize,
    addresses: Vec<SocketAddr>,
    /// The observations to send, each with its remaining repeats.
    outbox: Vec<(Observation, u8)>,
    pub next_send: Instant,
    /// The other machines with endpoints whose last report, if any, was not "settled".
    pub unsettled_machines: BTreeSet<usize>,
    pub has_finished_peer: bool,
}

impl Peers {
    /// Binds the supervisor's address, and starts the thread that passes observations to `inputs`.
    ///
    /// The key depends on the scenario, the host list and `start_time`, so hosts that disagree on
    /// them, and the hosts of another run, ignore each other.
    pub fn start(
        spec: &RunSpec,
        start_time: SystemTime,
        inputs: Sender<Input>,
    ) -> anyhow::Result<Self> {
        let secret = pumice_node::keys::load_keys(&spec.key_file)?.cluster_secret;
        let material = serde_json::to_vec(&(secret.0, &spec.scenario, &spec.hosts, start_time))?;
        let key = blake3::derive_key(KEY_CONTEXT, &material);
        let address = spec.hosts.machines[spec.machine_index].address;
        let socket = UdpSocket::bind(address).with_context(|| {
            format!(
                "cannot bind {address}, the address of host {}",
                spec.machine_index
            )
        })?;
        let receiver = socket.try_clone()?;
        thread::spawn(move || {
            let mut buffer = [0; MAX_DATAGRAM_LENGTH];
            while let Ok(length) = receiver.recv(&mut buffer) {
                if let Some((machine, observations)) = decode_datagram(&key, &buffer[..length])
                    && inputs.send(Input::Peer(machine, observations)).is_err()
                {
                    break;
                }
            }
        });
        let others: BTreeMap<_, _> = (spec.hosts.machines.iter().enumerate())
            .filter(|&(index, machine)| index != spec.machine_index && !machine.is_external)
            .collect();
        Ok(Self {
            socket,
            key,
            machine_index: spec.machine_index,
            addresses: others.values().map(|machine| machine.address).collect(),
            outbox: Vec::new(),
            next_send: Instant::ZERO,
            unsettled_machines: (others.iter())
                .filter_map(|(&index, machine)| machine.has_endpoints().then_some(index))
                .collect(),
            has_finished_peer: false,
        })
    }

    /// Queues `observation` for the next few calls of [`Self::send_observations`].
    pub fn announce(&mut self, observation: Observation) {
        let repeat_count = match observation {
            Observation::Ready { .. } => READY_REPEAT_COUNT,
            _ => REPEAT_COUNT,
        };
        self.outbox.push((observation, repeat_count));
    }

    /// Sends the queued observations, and `current` ones once, to every other supervisor.
    pub fn send_observations(&mut self, now: Instant, mut current: Vec<Observation>) {
        self.next_send = now + SEND_INTERVAL;
        self.outbox.retain_mut(|(observation, repeat_count)| {
            current.push(*observation);
            *repeat_count -= 1;
            *repeat_count > 0
        });
        for observations in current.chunks(OBSERVATIONS_PER_DATAGRAM) {
            let datagram = encode_datagram(&self.key, self.machine_index, observations);
            for address in &self.addresses {
                // An unreachable peer is a fault that the run may be about.
                let _ = self.socket.send_to(&datagram, address);
            }
        }
    }
}

fn encode_datagram(key: &[u8; 32], machine: usize, observations: &[Observation]) -> Vec<u8> {
    let body = serde_json::to_vec(&(machine, observations)).expect("integers serialize");
    [blake3::keyed_hash(key, &body).as_bytes(), &body[..]].concat()
}

fn decode_datagram(key: &[u8; 32], datagram: &[u8]) -> Option<(usize, Vec<Observation>)> {
    let (tag, body) = datagram.split_first_chunk::<32>()?;
    (blake3::keyed_hash(key, body) == *tag).then(|| serde_json::from_slice(body).ok())?
}

#[cfg(test)]
mod tests {
    use pumice_check::NEVER;

    use super::*;

    #[test]
    fn only_an_intact_datagram_under_the_same_key_is_read() {
        let times = Times {
            stopped_at: Some(NEVER),
            applied_at: Some(NEVER),
        };
        let observations = vec![
            Observation::Fault {
                event: 99_999,
                times
            };
            OBSERVATIONS_PER_DATAGRAM
        ];
        let mut datagram = encode_datagram(&[1; 32], 7, &observations);
        assert!(datagram.len() <= 1232, "{} bytes", datagram.len());
        assert_eq!(
            decode_datagram(&[1; 32], &datagram),
            Some((7, observations))
        );
        assert_eq!(decode_datagram(&[2; 32], &datagram), None);
        assert_eq!(decode_datagram(&[1; 32], &datagram[..20]), None);
        datagram[33] = b'8';
        assert_eq!(decode_datagram(&[1; 32], &datagram), None);
    }
}
