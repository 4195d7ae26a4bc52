//! A process's finite CPU, and the sockets in which its input waits.

use std::collections::VecDeque;

use pumice_check::Micros;
use pumice_wire::{DatagramFlags, Frame};

use super::Datagram;

/// The datagrams that one turn reads.
const BATCH_LENGTH: usize = 8;
/// The sockets for SYNs and for probes hold those of a few turns.
const OPENING_CAPACITY: usize = 2 * BATCH_LENGTH;
/// A frame costs this fraction of a datagram, since most of the time is in system calls.
const FRAME_COST_DIVISOR: u64 = 4;

/// What a turn has left unread.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// Whether any datagram is.
    pub has_input: bool,
    /// Whether one of an established flow is.
    pub has_packets: bool,
    /// Whether a socket is at least half full.
    pub is_half_full: bool,
}

/// One thread. A turn takes time for what it reads and sends, and the next cannot start meanwhile.
#[derive(Debug)]
pub struct Processor {
    datagram_time: Micros,
    socket_capacity: usize,
    /// A worker's sockets. An endpoint gets only `outside` datagrams.
    priority: VecDeque<Datagram>,
    outside: VecDeque<Datagram>,
    opening: VecDeque<Datagram>,
    probing: VecDeque<Datagram>,
    pub(super) busy_until: Micros,
}

impl Processor {
    /// Reading or sending a datagram takes `datagram_time`, and a quarter of that for each frame. A
    /// socket holds `socket_capacity` datagrams, and drops further ones.
    pub fn new(datagram_time: Micros, socket_capacity: usize) -> Self {
        Self {
            datagram_time,
            socket_capacity,
            priority: VecDeque::new(),
            outside: VecDeque::new(),
            opening: VecDeque::new(),
            probing: VecDeque::new(),
            busy_until: 0,
        }
    }

    pub(super) fn enqueue_datagram(&mut self, datagram: Datagram) {
        let (socket, capacity) = match datagram.iter_frames().collect::<Vec<_>>()[..] {
            _ if datagram.has_flags(DatagramFlags::PRIORITY) => {
                (&mut self.priority, self.socket_capacity)
            }
            [Frame::Open { .. }] => (&mut self.opening, OPENING_CAPACITY),
            [Frame::Probe { .. } | Frame::ListRequest { .. }] => {
                (&mut self.probing, OPENING_CAPACITY)
            }
            _ => (&mut self.outside, self.socket_capacity),
        };
        if socket.len() < capacity {
            socket.push_back(datagram);
        }
    }

    /// Appends the input of one turn to `inbox`, with a real worker's shares of the first two sockets.
    /// SYNs are read only once those are empty, whereas a real worker reads one batch regardless. Like
    /// that worker, it reads fewer while the process `has_backlog`, and its full share if it `should_drain_syns`.
    pub(super) fn read_batch(
        &mut self,
        inbox: &mut Vec<Datagram>,
        has_backlog: bool,
        should_drain_syns: bool,
    ) -> Backlog {
        let mut read_socket = |socket: &mut VecDeque<Datagram>, limit: usize| {
            inbox.extend(socket.drain(..limit.min(socket.len())));
            socket.len()
        };
        let longest = read_socket(&mut self.priority, 4 * BATCH_LENGTH)
            .max(read_socket(&mut self.outside, BATCH_LENGTH));
        let open_limit = match (should_drain_syns, longest, has_backlog) {
            (true, ..) => BATCH_LENGTH / 3,
            (_, 1.., _) => 0,
            (.., true) => 1,
            _ => BATCH_LENGTH / 2,
        };
        let open_count = read_socket(&mut self.opening, open_limit);
        let probe_count = read_socket(&mut self.probing, 1);
        Backlog {
            has_input: longest + open_count + probe_count > 0,
            has_packets: longest > 0,
            is_half_full: 2 * longest >= self.socket_capacity || 2 * open_count >= OPENING_CAPACITY,
        }
    }

    /// Charges the turn that began at `now` for `datagrams`.
    pub(super) fn charge_turn<'a>(
        &mut self,
        now: Micros,
        datagrams: impl Iterator<Item = &'a Datagram>,
    ) {
        let cost: u64 = datagrams
            .map(|datagram| FRAME_COST_DIVISOR + datagram.iter_frames().count() as u64)
            .sum();
        self.busy_until = now + cost * self.datagram_time / FRAME_COST_DIVISOR;
    }
}
