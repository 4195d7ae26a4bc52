//! A bounded map whose entries expire, for state that may be lost.

use std::hash::Hash;
use std::time::Duration;

use hashbrown::HashMap;

use crate::Instant;

/// Keeps each entry for at least its lifetime, unless more than `capacity` are unexpired and `capacity` later ones
/// displace it. It has two generations, and replaces the older one when all of that has expired or the newer one is full.
#[derive(Debug)]
pub struct RecentMap<K, V> {
    /// The newer one first. Each value has its expiry time.
    generations: [HashMap<K, (V, Instant)>; 2],
    /// The latest expiry time in each generation.
    end_times: [Instant; 2],
    capacity: usize,
}

impl<K: Hash + Eq, V> RecentMap<K, V> {
    /// The map has at most twice `capacity` entries.
    pub fn new(capacity: usize) -> Self {
        Self {
            generations: Default::default(),
            end_times: [Instant::ZERO; 2],
            capacity,
        }
    }

    /// The value of `key`, unless it has expired.
    pub fn get(&self, now: Instant, key: &K) -> Option<&V> {
        let (value, end_time) = self.generations.iter().find_map(|map| map.get(key))?;
        (now < *end_time).then_some(value)
    }

    /// Sets the value of `key` for `lifetime` from `now`.
    pub fn insert(&mut self, now: Instant, key: K, value: V, lifetime: Duration) {
        if self.end_times[1] <= now || self.generations[0].len() >= self.capacity {
            if now < self.end_times[1] {
                self.keep_unexpired_entries(now);
            }
            self.generations.swap(0, 1);
            self.generations[0] = HashMap::new();
            self.end_times = [Instant::ZERO, self.end_times[0]];
        }
        self.end_times[0] = self.end_times[0].max(now + lifetime);
        self.generations[1].remove(&key);
        self.generations[0].insert(key, (value, now + lifetime));
    }

    /// Moves the unexpired entries of the older generation to the newer one, if they fit in place of expired ones.
    #[cold]
    fn keep_unexpired_entries(&mut self, now: Instant) {
        let [newer, older] = &mut self.generations;
        newer.retain(|_, (_, end_time)| now < *end_time);
        let is_unexpired = |&(_, end_time): &(V, Instant)| now < end_time;
        let room = self.capacity - newer.len().min(self.capacity);
        if older
            .values()
            .filter(|own| is_unexpired(own))
            .nth(room)
            .is_none()
        {
            newer.extend(older.drain().filter(|(_, own)| is_unexpired(own)));
            self.end_times[0] = self.end_times[0].max(self.end_times[1]);
        }
    }

    /// Removes the value of `key`, if it has one.
    pub fn remove(&mut self, key: &K) {
        self.generations
            .iter_mut()
            .for_each(|map| _ = map.remove(key));
    }

    /// Removes the values whose keys do not satisfy `is_kept`.
    pub fn retain(&mut self, is_kept: impl Fn(&K) -> bool) {
        (self.generations.iter_mut()).for_each(|map| map.retain(|key, _| is_kept(key)));
    }

    /// The number of entries, of which some may have expired.
    pub fn count_entries(&self) -> usize {
        self.generations.iter().map(HashMap::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_secs(5);

    #[test]
    fn entry_lasts_exactly_its_lifetime_among_later_ones() {
        let mut map = RecentMap::new(1000);
        for second in 0..100 {
            let now = Instant::from_micros(second * 1_000_000);
            map.insert(now, second, (), LIFETIME);
            let keys = (0..=second).filter(|key| map.get(now, key).is_some());
            assert!(keys.eq(second.saturating_sub(4)..=second), "at {second} s");
            assert!(map.count_entries() <= 10);
        }
    }

    #[test]
    fn expired_entries_displace_no_entry_with_a_longer_lifetime() {
        let mut map = RecentMap::new(100);
        (0..40).for_each(|key| map.insert(Instant::ZERO, key, (), LIFETIME * 100));
        for key in 40..4000 {
            let now = Instant::from_micros(key * 100_000);
            map.insert(now, key, (), LIFETIME);
            assert!(
                (0..40).all(|key| map.get(now, &key).is_some()),
                "key = {key}"
            );
            assert!(map.count_entries() <= 200);
        }
    }

    #[test]
    fn flood_displaces_the_oldest_entries() {
        let mut map = RecentMap::new(100);
        (0..10_000).for_each(|key| map.insert(Instant::ZERO, key, (), LIFETIME));
        assert!(map.count_entries() <= 200);
        assert!((9900..10_000).all(|key| map.get(Instant::ZERO, &key).is_some()));
    }
}
