//! The packets that wait for recoveries, as linked lists of fixed-size blocks in one arena.

use pumice_memory::prefetch::prefetch_value;

/// With its header, a block is 128 bytes: a bare ACK takes one, and a full segment eleven.
const BLOCK_CAPACITY: usize = 122;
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
    /// A `Slab` would load a block to check that it is in use, so it could not prefetch one.
    blocks: Vec<Block>,
    vacant_indexes: Vec<u32>,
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
        (self.blocks.len() - self.vacant_indexes.len()) * BLOCK_SIZE
    }

    /// Starts to load the first and the last block of `queue`.
    pub(super) fn prefetch_queue(&self, queue: &PacketQueue) {
        let indexes = [queue.first_index, queue.last_index];
        (indexes.iter().take(queue.block_count as usize))
            .for_each(|&index| prefetch_value(&self.blocks[index as usize]));
    }

    /// Appends `packet`, which is not empty.
    pub(super) fn push(&mut self, queue: &mut PacketQueue, packet: &[u8]) {
        for part in packet.chunks(BLOCK_CAPACITY) {
            let index = self.vacant_indexes.pop().unwrap_or_else(|| {
                self.blocks.push(Block {
                    next_index: 0,
                    length: 0,
                    is_packet_end: false,
                    bytes: [0; BLOCK_CAPACITY],
                });
                self.blocks.len() as u32 - 1
            });
            let block = &mut self.blocks[index as usize];
            (block.length, block.is_packet_end) = (part.len() as u8, false);
            block.bytes[..part.len()].copy_from_slice(part);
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
            let block = &self.blocks[queue.first_index as usize];
            self.vacant_indexes.push(queue.first_index);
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
