//! An incarnation's epoch: its start on the cluster time, which is fixed once a gateway has accepted or fenced it.

/// All values are in milliseconds.
#[derive(Debug)]
pub(super) struct Epoch {
    /// The latest start of this incarnation that its wall clock or any gateway's cluster time has implied.
    max_start_millis: u64,
    fixed_millis: Option<u64>,
}

impl Epoch {
    /// `fixed_millis` is the epoch that an earlier process of this incarnation has saved.
    pub fn new(wall_clock_start_millis: u64, fixed_millis: Option<u64>) -> Self {
        Self {
            max_start_millis: wall_clock_start_millis.max(fixed_millis.unwrap_or(0)),
            fixed_millis,
        }
    }

    pub fn get_millis(&self) -> u64 {
        self.fixed_millis.unwrap_or(self.max_start_millis)
    }

    pub fn get_fixed_millis(&self) -> Option<u64> {
        self.fixed_millis
    }

    /// The cluster time at `uptime_millis`. Heartbeats carry it to gateways that have restarted.
    pub fn get_cluster_time_millis(&self, uptime_millis: u64) -> u64 {
        self.max_start_millis.saturating_add(uptime_millis)
    }

    /// Records a gateway's cluster time, which arrives at `uptime_millis`. Subtracting the uptime keeps an
    /// older process that is answered later from passing for the younger one.
    pub fn record_cluster_time(&mut self, cluster_time_millis: u64, uptime_millis: u64) {
        let start_millis = cluster_time_millis.saturating_sub(uptime_millis);
        self.max_start_millis = self.max_start_millis.max(start_millis);
    }

    /// Ends all changes of the epoch, since gateways have ordered this process by it.
    pub fn fix_value(&mut self) {
        self.fixed_millis = Some(self.get_millis());
    }

    /// Obeys a gateway of version 0.3, which has no cluster time, and registers a successor only with an epoch
    /// above its predecessor's. This is the only change of a fixed epoch.
    pub fn raise_above(&mut self, predecessor_millis: u64) {
        let millis = self.get_millis().max(predecessor_millis.saturating_add(1));
        *self = Self::new(
            self.max_start_millis.max(millis),
            self.fixed_millis.and(Some(millis)),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_follows_the_latest_cluster_time_until_it_is_fixed() {
        let mut epoch = Epoch::new(100, None);
        for (cluster_time_millis, expected_millis) in [(50, 100), (510, 500), (300, 500)] {
            epoch.record_cluster_time(cluster_time_millis, 10);
            assert_eq!(epoch.get_millis(), expected_millis);
        }
        epoch.fix_value();
        epoch.record_cluster_time(9000, 20);
        epoch.fix_value();
        assert_eq!(epoch.get_millis(), 500);
        assert_eq!(epoch.get_cluster_time_millis(30), 9010);
    }

    #[test]
    fn saved_epoch_is_kept_whatever_the_wall_clock_says() {
        for (wall_clock_start_millis, expected_millis) in [(100, 510), (900, 910)] {
            let epoch = Epoch::new(wall_clock_start_millis, Some(500));
            assert_eq!(epoch.get_millis(), 500);
            assert_eq!(epoch.get_cluster_time_millis(10), expected_millis);
        }
    }
}
