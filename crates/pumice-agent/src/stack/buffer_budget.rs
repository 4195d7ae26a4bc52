//! Bounds the TCP buffers of all connections together.

use pumice_tcp::Connection;

/// Every flow may take this much for each direction, so that it makes progress.
const MIN_BUFFER_BYTES: usize = 16 << 10;
/// The part of those two minimums that is left for the segment that has found a receive buffer full.
const TRUNCATED_SEGMENT_BYTES: usize = MIN_BUFFER_BYTES / 2;
/// A buffer may reach this fraction of the free budget, so each one leaves room for the next.
const FREE_DIVISOR: usize = 8;
/// A connection's charge is a `u16` of this unit.
const CHARGE_UNIT: usize = 1 << 10;

/// As the budget fills, buffers stop growing: writes are short, and received data that does not
/// fit is dropped and retransmitted. Nothing that is stored is discarded.
#[derive(Clone, Copy, Debug)]
pub(super) struct BufferBudget {
    limit: usize,
    pub used_bytes: usize,
}

impl BufferBudget {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            used_bytes: 0,
        }
    }

    /// The size to which one buffer may now grow, if that of the flow's other direction has
    /// `other_capacity`. It is a power of two, as capacities are.
    #[inline]
    pub fn get_allowance(&self, other_capacity: usize) -> usize {
        let share = self.limit.saturating_sub(self.used_bytes) / FREE_DIVISOR;
        let min_allowance = match other_capacity < MIN_BUFFER_BYTES {
            true => MIN_BUFFER_BYTES,
            false => MIN_BUFFER_BYTES - TRUNCATED_SEGMENT_BYTES,
        };
        1 << share.max(min_allowance).ilog2()
    }

    /// Adds the `length` of a flow's truncated segment to `used_bytes` if the flow's minimum or the
    /// limit has room for it, and returns whether it did.
    pub fn try_reserve(&mut self, length: usize) -> bool {
        let free_length = self.limit.saturating_sub(self.used_bytes);
        let is_available = length <= free_length.max(TRUNCATED_SEGMENT_BYTES);
        self.used_bytes += if is_available { length } else { 0 };
        is_available
    }

    /// Brings `charge` up to date with the buffers of `connection`, or refunds it if there is none.
    #[inline]
    pub fn update_charge(&mut self, charge: &mut u16, connection: Option<&Connection>) {
        let capacity = connection.map_or(0, Connection::get_buffer_capacity);
        self.used_bytes -= usize::from(*charge) * CHARGE_UNIT;
        *charge = u16::try_from(capacity.div_ceil(CHARGE_UNIT)).unwrap_or(u16::MAX);
        self.used_bytes += usize::from(*charge) * CHARGE_UNIT;
    }
}
