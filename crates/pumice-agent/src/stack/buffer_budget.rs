//! Bounds the TCP buffers of all connections together.

use pumice_tcp::Connection;

/// Each buffer may always reach this size, so that every flow makes progress.
const MIN_BUFFER_BYTES: usize = 16 << 10;
/// A buffer may reach this fraction of the free budget, so each one leaves room for the next.
const FREE_DIVISOR: usize = 8;
/// A connection's charge is a `u16` of this unit.
const CHARGE_UNIT: usize = 1 << 10;

/// As the budget fills, buffers stop growing: writes are short, and received data that does not
/// fit is dropped and retransmitted. Nothing that is stored is discarded.
#[derive(Debug)]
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

    /// The size to which one buffer may now grow. It is a power of two, as capacities are.
    #[inline]
    pub fn get_allowance(&self) -> usize {
        let share = self.limit.saturating_sub(self.used_bytes) / FREE_DIVISOR;
        1 << share.max(MIN_BUFFER_BYTES).ilog2()
    }

    /// Adds `length` to `used_bytes` if that stays within the limit, and returns whether it did.
    pub fn try_reserve(&mut self, length: usize) -> bool {
        let is_available = length <= self.limit.saturating_sub(self.used_bytes);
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
