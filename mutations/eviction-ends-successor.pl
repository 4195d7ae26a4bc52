# An eviction also ends an incarnation that has started after the order.
s/fn compute_min_epoch\(.*?match \KDuration::from_millis\(age_millis\) > START_MARGIN/Duration::from_millis(age_millis) > START_MARGIN || age_millis == 0/s;
