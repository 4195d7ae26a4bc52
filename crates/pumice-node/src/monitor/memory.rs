//! Decides when the memory of evicted flows goes back to the kernel.

/// A cache whose size only fluctuates keeps its pages: it must fall by this fraction of its peak.
const PEAK_DIVISOR: u64 = 8;
/// A smaller fall is not worth a walk over the heap.
const MIN_FALL_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct ShrinkDetector {
    /// The largest size since the last release.
    peak_bytes: u64,
}

impl ShrinkDetector {
    /// Records a sample of the caches' size, and returns whether to release free memory now.
    pub(super) fn record_size(&mut self, size_bytes: u64) -> bool {
        self.peak_bytes = self.peak_bytes.max(size_bytes);
        let has_shrunk =
            self.peak_bytes - size_bytes >= MIN_FALL_BYTES.max(self.peak_bytes / PEAK_DIVISOR);
        if has_shrunk {
            self.peak_bytes = size_bytes;
        }
        has_shrunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gradual_fall_releases_memory_and_fluctuation_does_not() {
        let mut detector = ShrinkDetector::default();
        let sizes = [80, 75, 80, 75, 70, 65, 60, 0, 0];
        let released_at = sizes
            .into_iter()
            .filter(|size| detector.record_size(size << 20));
        assert_eq!(Vec::from_iter(released_at), [70, 60, 0]);
    }
}
