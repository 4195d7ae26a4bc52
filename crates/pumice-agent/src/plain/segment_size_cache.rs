//! The exact MSS of recent clients, for which a SYN cookie has no bits.

/// 512 KiB, which outlasts a round trip of 100 ms at about 500,000 such SYNs a second.
const ENTRY_COUNT: usize = 1 << u16::BITS;
const SIZE_MASK: u64 = u16::MAX as u64;

/// A direct-mapped cache. A client whose entry was overwritten gets its cookie's lower bound.
#[derive(Debug, Default)]
pub(super) struct SegmentSizeCache {
    /// The upper 48 bits of a key, and the MSS. The key's lower bits are the index. It is empty until
    /// the first insertion.
    entries: Vec<u64>,
}

impl SegmentSizeCache {
    /// `key` is a keyed hash.
    pub fn insert(&mut self, key: u64, segment_size: u16) {
        if self.entries.is_empty() {
            self.entries = vec![0; ENTRY_COUNT];
        }
        self.entries[key as usize % ENTRY_COUNT] = key & !SIZE_MASK | u64::from(segment_size);
    }

    pub fn get(&self, key: u64) -> Option<u16> {
        let entry = *self.entries.get(key as usize % ENTRY_COUNT)?;
        (entry & !SIZE_MASK == key & !SIZE_MASK).then_some(entry as u16)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overwritten_entry_is_a_miss() {
        let mut cache = SegmentSizeCache::default();
        let keys = [0x1_0007, 0x2_0007];
        cache.insert(keys[0], 600);
        assert_eq!(keys.map(|key| cache.get(key)), [Some(600), None]);
        cache.insert(keys[1], 1300);
        assert_eq!(keys.map(|key| cache.get(key)), [None, Some(1300)]);
    }
}
