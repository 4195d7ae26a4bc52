//! The packets that wait for recoveries, as linked lists of fixed-size blocks in one arena.

use pumice_memory::prefetch::prefetch_value;
use slab::Slab;

/// With its header, a block is 128 bytes: a bare ACK takes one, and a full segment eleven.
const BLOCK_CAPACITY: usize = 116;
pub(super) const BLOCK_SIZE: usize = 128;

struct Block {
    next_index: u32,
    length: u8,
    is_packet_end: bool,
    bytes: [u8; BLOCK_CAPACITY],
}

/// The packets of one recovery, oldest first.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PacketQueue {
    first_index: u32,
    last_index: u32,
    pub(super) block_count: u32,
}

#[derive(Default)]
pub(crate) struct HeldPackets {
    blocks: Slab<Block>,
    packet_count: usize,
}

impl HeldPackets {
    pub(super) fn count_blocks(packet: &[u8]) -> u32 {
        packet.len().div_ceil(BLOCK_CAPACITY) as u32
    }

    pub fn get_packet_count(&self) -> usize {
        self.packet_count
    }

    pub fn get_used_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_SIZE
    }

    /// Starts to load the first and the last block of `queue`.
    pub(super) fn prefetch_queue(&self, queue: &PacketQueue) {
        let indexes = [queue.first_index, queue.last_index];
        (indexes
            .iter()
            .filter_map(|&index| self.blocks.get(index as usize)))
        .for_each(prefetch_value);
    }

    /// Appends `packet`, which is not empty.
    pub(super) fn push(&mut self, queue: &mut PacketQueue, packet: &[u8]) {
        for part in packet.chunks(BLOCK_CAPACITY) {
            let mut bytes = [0; BLOCK_CAPACITY];
            bytes[..part.len()].copy_from_slice(part);
            let index = self.blocks.insert(Block {
                next_index: 0,
                length: part.len() as u8,
                is_packet_end: false,
                bytes,
            }) as u32;
            match queue.block_count {
                0 => queue.first_index = index,
                _ => self.blocks[queue.last_index as usize].next_index = index,
            }
            queue.last_index = index;
            queue.block_count += 1;
        }
        self.blocks[queue.last_index as usize].is_packet_end = true;
        self.packet_count += 1;
    }

    /// Moves the oldest packet of `queue` to the end of `output`. Returns whether there was one.
    pub fn pop(&mut self, queue: &mut PacketQueue, output: &mut Vec<u8>) -> bool {
        while queue.block_count > 0 {
            let block = self.blocks.remove(queue.first_index as usize);
            output.extend_from_slice(&block.bytes[..block.length.into()]);
            queue.first_index = block.next_index;
            queue.block_count -= 1;
            if block.is_packet_end {
                self.packet_count -= 1;
                return true;
            }
        }
        false
    }
}
