//! What the client and the server of each connection do, and the bytes that they send.

use rand::Rng;
use rand::rngs::StdRng;

use crate::record::Millis;

/// A stream is a sequence of blocks: a marker (4), the flow index (4) and a mixed block index (8).
pub const BLOCK_LENGTH: usize = 16;
/// The marker of each side's blocks.
pub const MARKERS: [[u8; 4]; 2] = [*b"\xa5CLI", *b"\xa5SRV"];
pub const CLIENT: usize = 0;
pub const SERVER: usize = 1;

/// Both sides write their `lengths` from `start_time` on, and read the other's.
#[derive(Clone, Debug)]
pub struct Step {
    pub start_time: Millis,
    pub lengths: [usize; 2],
    /// A late reader closes the windows along the path.
    pub read_time: Millis,
}

#[derive(Clone, Copy, Debug)]
pub enum Ending {
    /// `side` half-closes, and the other side then writes `tail_length` bytes and closes.
    Close { side: usize, tail_length: usize },
    /// `side` resets the connection.
    Abort { side: usize },
}

#[derive(Clone, Debug)]
pub struct Script {
    pub opener_slot: usize,
    /// The first step carries the client's first block, which names the flow.
    pub steps: Vec<Step>,
    pub ending: Ending,
}

impl Script {
    /// Draws a flow that opens before `duration` and has no step after `duration` + 1 s.
    pub fn generate(random: &mut StdRng, duration: Millis, opener_count: usize) -> Self {
        let mut time = random.random_range(0..duration);
        let mut side = CLIENT;
        let mut steps = Vec::new();
        let mut push_step = |start_time, side: usize, length, read_time| {
            let mut lengths = [0; 2];
            lengths[side] = length;
            steps.push(Step {
                start_time,
                lengths,
                read_time,
            });
        };
        let kind = random.random_range(0..100);
        if kind < 20 {
            time /= 8;
        }
        push_step(time, CLIENT, BLOCK_LENGTH, 0);
        push_step(time, SERVER, BLOCK_LENGTH, 0);
        let mut tail_length = random.random_range(0..3000);
        match kind {
            // Idle through most faults. Either side sends first.
            0..20 => {
                time = random
                    .random_range(duration / 2..duration * 3 / 2)
                    .min(duration + 1000);
                side = random.random_range(0..2);
                push_step(time, side, 100, 0);
                push_step(time, 1 - side, 100, 0);
            }
            // Requests and responses.
            20..40 => {
                for _ in 0..random.random_range(2..40) {
                    time = (time + random.random_range(0..600)).min(duration);
                    push_step(time, side, random.random_range(32..1000), 0);
                    side = 1 - side;
                }
            }
            // Bulk in both directions, before and after the half-close.
            40..42 => {
                let read_time = (time + random.random_range(0..2) * 4000).min(duration);
                let lengths = [(); 2].map(|()| random.random_range(0..8 << 20));
                steps.push(Step {
                    start_time: time,
                    lengths,
                    read_time,
                });
                tail_length = random.random_range(0..2 << 20);
            }
            _ => push_step(
                time,
                random.random_range(0..2),
                random.random_range(1..40_000),
                0,
            ),
        }
        let side = random.random_range(0..2);
        let ending = match random.random_bool(0.1) {
            true => Ending::Abort { side },
            false => Ending::Close { side, tail_length },
        };
        let opener_slot = random.random_range(0..opener_count);
        Self {
            opener_slot,
            steps,
            ending,
        }
    }
}

/// The `length` bytes at `offset` of the stream that `side` of flow `flow_index` sends.
pub fn generate_bytes(flow_index: u32, side: usize, offset: usize, length: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(length + 2 * BLOCK_LENGTH);
    for block_index in offset / BLOCK_LENGTH..(offset + length).div_ceil(BLOCK_LENGTH) {
        bytes.extend(MARKERS[side]);
        bytes.extend(flow_index.to_be_bytes());
        bytes.extend(
            (block_index as u64)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .to_be_bytes(),
        );
    }
    bytes.drain(..offset % BLOCK_LENGTH);
    bytes.truncate(length);
    bytes
}

/// The flow index in the first whole client block of `bytes`.
pub fn find_flow_index(bytes: &[u8]) -> Option<u32> {
    let mut candidates = bytes.windows(8).take(BLOCK_LENGTH);
    let block = candidates.find(|window| window[..4] == MARKERS[CLIENT])?;
    Some(u32::from_be_bytes(block[4..].try_into().unwrap()))
}
