//! The peers that fell silent without a drain, and have neither returned nor been evicted.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;

/// Exceeds the longest `holder_timeout` that a service may have.
pub(super) const MAX_LOSS_AGE: Duration = Duration::from_hours(25);

#[derive(Clone, Copy, Debug)]
pub(super) struct PeerLoss {
    pub control_address: Option<SocketAddr>,
    pub process_id: u64,
    /// The time of its last report.
    pub heard_at: Instant,
    /// `holder_timeout` after the loss.
    pub settled_at: Instant,
}

/// It has the latest two processes of each address. Only the last can return, and the other's wait then remains.
#[derive(Default)]
pub(super) struct PeerLosses(Vec<PeerLoss>);

impl PeerLosses {
    pub fn insert(&mut self, loss: PeerLoss) {
        self.retain(|old| old.process_id != loss.process_id);
        self.0.push(loss);
        let same_address =
            || (self.0.iter()).filter(|old| old.control_address == loss.control_address);
        if same_address().count() > 2
            && let Some(&oldest) = same_address().min_by_key(|old| old.heard_at)
        {
            self.retain(|old| old.process_id != oldest.process_id);
        }
    }

    /// Ends the loss of `process_id`, if that precedes its report at `heard_at`.
    pub fn record_return(&mut self, process_id: u64, heard_at: Instant) {
        self.retain(|loss| loss.process_id != process_id || loss.heard_at >= heard_at);
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&PeerLoss) -> bool) {
        self.0.retain(is_kept);
    }

    pub fn iter(&self) -> impl Iterator<Item = &PeerLoss> {
        self.0.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_of_a_process_leaves_the_loss_of_its_predecessor() {
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let list_ids =
            |losses: &PeerLosses| Vec::from_iter(losses.iter().map(|loss| loss.process_id));
        let mut losses = PeerLosses::default();
        for process_id in [1, 2, 3, 1, 3] {
            losses.insert(PeerLoss {
                control_address: None,
                process_id,
                heard_at: get_time(process_id),
                settled_at: get_time(process_id + 60),
            });
        }
        losses.record_return(3, get_time(3));
        assert_eq!(list_ids(&losses), [2, 3]);
        losses.record_return(3, get_time(4));
        assert_eq!(list_ids(&losses), [2]);
    }
}
