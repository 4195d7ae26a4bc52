//! Picks the public port of a flow to a plain server, and remembers how the last flow on it has ended.
//!
//! A server in TIME-WAIT accepts a SYN whose sequence number and timestamp are above the former
//! connection's (RFC 6191). So a closed port is free at once, and a block limits only simultaneous flows.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use pumice_wire::{Instant, SequenceNumber, Tuple, hash_tuple, mix_bits};

/// An unused pool lasts for at least this long, which covers the TIME-WAIT of Linux, BSD and Windows.
const GENERATION_DURATION: Duration = Duration::from_secs(120);
/// More servers end a generation early. A SYN to a forgotten one may then need a second round trip.
const MAX_GENERATION_LENGTH: usize = 1 << 16;

/// The highest numbers that a server has got on a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FinalNumbers {
    pub send_next: SequenceNumber,
    pub timestamp: Option<u32>,
}

impl FinalNumbers {
    /// Whether a TIME-WAIT with the numbers `old` accepts a SYN with these.
    pub fn is_after(&self, old: &Self) -> bool {
        let is_timestamp_later =
            |old| (self.timestamp).is_some_and(|own| own.wrapping_sub(old).cast_signed() > 0);
        self.send_next.is_after(old.send_next) && old.timestamp.is_none_or(is_timestamp_later)
    }
}

#[derive(Debug)]
struct ClosedPort {
    /// Absent if the flow has sent nothing through this process.
    numbers: Option<FinalNumbers>,
    generation: u32,
    is_queued: bool,
}

/// The ports of one public address toward one server.
#[derive(Debug)]
struct Pool {
    block: RangeInclusive<u16>,
    /// The offsets into `block`, modulo its length, that no search has tried.
    untried_offsets: std::ops::Range<u64>,
    closed_ports: HashMap<u16, ClosedPort, FixedState>,
    /// The longest closed first.
    queue: VecDeque<u16>,
}

#[derive(Debug)]
pub(crate) struct PortPools {
    /// The current and the previous generation, by the outer tuple with 0 as its source port.
    pools: [HashMap<Tuple, Pool, FixedState>; 2],
    generation: u32,
    generation_end: Instant,
    hash_seed: u64,
}

fn get_key(mut outer_tuple: Tuple) -> Tuple {
    outer_tuple.source.port = 0;
    outer_tuple
}

impl PortPools {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            pools: [(); 2].map(|()| HashMap::with_hasher(FixedState::with_seed(hash_seed))),
            generation: 0,
            generation_end: Instant::ZERO,
            hash_seed,
        }
    }

    fn get_pool(&mut self, outer_tuple: Tuple) -> &mut Pool {
        let ([current, previous], key) = (&mut self.pools, get_key(outer_tuple));
        current.entry(key).or_insert_with(|| {
            previous.remove(&key).unwrap_or_else(|| Pool {
                block: 0..=0,
                untried_offsets: 0..0,
                closed_ports: HashMap::with_hasher(FixedState::with_seed(self.hash_seed)),
                queue: VecDeque::new(),
            })
        })
    }

    /// Records that the flow with `outer_tuple` has ended. A later call for that flow updates its `numbers`.
    pub fn release_port(&mut self, outer_tuple: Tuple, numbers: Option<FinalNumbers>) {
        let (generation, port) = (self.generation, outer_tuple.source.port);
        let pool = self.get_pool(outer_tuple);
        let closed = pool.closed_ports.entry(port).or_insert(ClosedPort {
            numbers,
            generation,
            is_queued: false,
        });
        closed.numbers = numbers.or(closed.numbers);
        if !std::mem::replace(&mut closed.is_queued, true) {
            pool.queue.push_back(port);
        }
    }

    /// `tuple` with a source port of `block` for which `is_available` holds: one that no recent flow has had, or
    /// else the longest closed. A port that is not available is tried again only after its next release.
    pub fn find_port(
        &mut self,
        now: Instant,
        mut tuple: Tuple,
        block: RangeInclusive<u16>,
        is_available: impl Fn(&Tuple) -> bool,
    ) -> Option<Tuple> {
        if self.generation_end <= now || self.pools[0].len() >= MAX_GENERATION_LENGTH {
            self.pools.swap(0, 1);
            self.pools[0].clear();
            (self.generation, self.generation_end) =
                (self.generation + 1, now + GENERATION_DURATION);
        }
        let generation = self.generation;
        let hash = mix_bits(hash_tuple(self.hash_seed, &get_key(tuple)) ^ u64::from(generation));
        let (pool, port_count) = (self.get_pool(tuple), block.len() as u64);
        if pool.block != block {
            pool.block = block.clone();
            pool.untried_offsets = hash >> 32..(hash >> 32) + port_count;
        }
        loop {
            // Taking long closed ports first bounds the pool by the recent flows, not by the block.
            let is_head_old = (pool
                .queue
                .front()
                .and_then(|port| pool.closed_ports.get(port)))
            .is_some_and(|closed| generation - closed.generation >= 2);
            let offset = (!is_head_old)
                .then(|| pool.untried_offsets.next())
                .flatten();
            tuple.source.port = match offset {
                Some(offset) => block.start() + (offset % port_count) as u16,
                None => pool.queue.pop_front()?,
            };
            match pool.closed_ports.get_mut(&tuple.source.port) {
                Some(closed) if offset.is_none() => closed.is_queued = false,
                Some(closed) if closed.is_queued => continue,
                _ => {}
            }
            if block.contains(&tuple.source.port) && is_available(&tuple) {
                return Some(tuple);
            }
        }
    }

    /// Gives the port that [`Self::find_port`] has returned to a new flow, and returns its predecessor's numbers.
    pub fn take_port(&mut self, outer_tuple: Tuple) -> Option<FinalNumbers> {
        let (pool, port) = (self.get_pool(outer_tuple), outer_tuple.source.port);
        // The predecessor may have expired only for this flow.
        pool.queue.pop_back_if(|last| *last == port);
        pool.closed_ports.remove(&port)?.numbers
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn create_tuple(port: u16) -> Tuple {
        Tuple {
            source: SocketAddr::from(([203, 0, 113, 1], port)).into(),
            destination: SocketAddr::from(([198, 51, 100, 1], 443)).into(),
        }
    }

    fn create_numbers(port: u16) -> Option<FinalNumbers> {
        Some(FinalNumbers {
            send_next: SequenceNumber(port.into()),
            timestamp: None,
        })
    }

    /// Takes a port of 1 to 4 other than `busy_port`.
    fn open_flow(pools: &mut PortPools, seconds: u64, busy_port: u16) -> Option<(u16, bool)> {
        let now = Instant::ZERO + Duration::from_secs(seconds);
        let is_available = |tuple: &Tuple| tuple.source.port != busy_port;
        let tuple = pools.find_port(now, create_tuple(0), 1..=4, is_available)?;
        let numbers = pools.take_port(tuple);
        assert!(numbers.is_none() || numbers == create_numbers(tuple.source.port));
        Some((tuple.source.port, numbers.is_some()))
    }

    fn close_flow(pools: &mut PortPools, port: u16) {
        pools.release_port(create_tuple(port), create_numbers(port));
    }

    #[test]
    fn unused_ports_come_first_and_then_the_longest_closed_with_its_numbers() {
        let mut pools = PortPools::new(1);
        let (first_port, _) = open_flow(&mut pools, 0, 0).unwrap();
        close_flow(&mut pools, first_port);
        let flows = [(); 5].map(|()| open_flow(&mut pools, 0, 0));
        assert!((flows[..3].iter()).all(|flow| flow.is_some_and(|(_, is_reused)| !is_reused)));
        assert_eq!(flows[3..], [Some((first_port, true)), None]);
        [3, 1, 3, 2]
            .into_iter()
            .for_each(|port| close_flow(&mut pools, port));
        let flows = [(); 3].map(|()| open_flow(&mut pools, 0, 1));
        assert_eq!(flows, [Some((3, true)), Some((2, true)), None]);
        close_flow(&mut pools, 1);
        assert_eq!(open_flow(&mut pools, 0, 0), Some((1, true)));
    }

    #[test]
    fn rare_flows_keep_few_ports_and_an_unused_pool_is_dropped() {
        let mut pools = PortPools::new(1);
        for index in 0..20 {
            let (port, _) = open_flow(&mut pools, index * 120, 0).unwrap();
            close_flow(&mut pools, port);
        }
        assert_eq!(pools.get_pool(create_tuple(0)).closed_ports.len(), 2);
        for seconds in [3000, 4000] {
            let now = Instant::ZERO + Duration::from_secs(seconds);
            pools.find_port(now, create_tuple(0).reverse(), 1..=4, |_| true);
        }
        assert!((pools.pools.iter()).all(|own| !own.contains_key(&create_tuple(0))));
    }
}
