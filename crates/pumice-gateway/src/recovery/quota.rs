//! Shares a bounded resource so that no holder and no source can take all of it.

/// Holders and sources are hashed to this many accounts, so the accounting needs no table.
const ACCOUNT_COUNT: usize = 2048;
/// An account may use this multiple of what is still free (dynamic thresholds). One account can
/// take 8/9 of the resource, which a source with thousands of devices may need, and each further
/// one leaves capacity for the next.
const FREE_MULTIPLE: usize = 8;

/// The accounts of a recovery's holder and of its source.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Accounts([u16; 2]);

impl Accounts {
    pub(super) fn new(holder_hash: u64, source_hash: u64) -> Self {
        let get_index = |hash| hash as u16 % (ACCOUNT_COUNT / 2) as u16 * 2;
        Self([get_index(holder_hash), get_index(source_hash) + 1])
    }
}

pub(super) struct Quota {
    pub limit: usize,
    pub total_usage: usize,
    usages: Box<[u32; ACCOUNT_COUNT]>,
}

impl Quota {
    pub fn new(limit: usize) -> Self {
        Self {
            limit: limit.min(u32::MAX as usize / 2),
            total_usage: 0,
            usages: Box::new([0; ACCOUNT_COUNT]),
        }
    }

    /// Charges `amount` to `accounts` if they may have it.
    pub fn try_charge(&mut self, accounts: Accounts, amount: u32) -> bool {
        let free_amount = self.limit.saturating_sub(self.total_usage);
        let indexes = accounts.0.map(usize::from);
        let is_allowed = amount as usize <= free_amount
            && (indexes.iter())
                .all(|&index| (self.usages[index] as usize) < free_amount * FREE_MULTIPLE);
        if is_allowed {
            self.total_usage += amount as usize;
            for index in indexes {
                self.usages[index] += amount;
            }
        }
        is_allowed
    }

    pub fn refund(&mut self, accounts: Accounts, amount: u32) {
        self.total_usage -= amount as usize;
        for index in accounts.0 {
            self.usages[usize::from(index)] -= amount;
        }
    }
}
