//! The path MTU of each plain peer that an ICMP error has reported (RFC 1191, 6.2).

use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::Instant;

/// After this long a larger MTU is tried again (RFC 1191, 6.3).
const ENTRY_LIFETIME: Duration = Duration::from_secs(600);
/// About 1 MB. A full cache is emptied, which costs each narrow path one more error.
const MAX_ENTRY_COUNT: usize = 28_000;

/// Routers limit their rate of errors, so one must serve all flows to a destination.
#[derive(Debug, Default)]
pub(crate) struct PathMtuCache {
    /// The MTU and its expiry time.
    entries: HashMap<IpAddr, (u16, Instant)>,
    /// From then on, no segment needs a lookup.
    last_expiry_time: Instant,
}

impl PathMtuCache {
    /// Records `mtu` for `destination`, unless a lower one is known.
    pub fn insert(&mut self, now: Instant, destination: IpAddr, mtu: u16) {
        if mtu >= self.get_mtu(now, destination) {
            return;
        }
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.clear();
        }
        self.last_expiry_time = now + ENTRY_LIFETIME;
        (self.entries).insert(destination, (mtu, self.last_expiry_time));
    }

    /// The MTU toward `destination`, or `u16::MAX` if none is known.
    #[inline]
    pub fn get_mtu(&self, now: Instant, destination: IpAddr) -> u16 {
        if now >= self.last_expiry_time {
            return u16::MAX;
        }
        match self.entries.get(&destination) {
            Some(&(mtu, expiry_time)) if now < expiry_time => mtu,
            _ => u16::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn create_ip(index: usize) -> IpAddr {
        Ipv4Addr::from_bits(index as u32).into()
    }

    #[test]
    fn mtu_only_falls_until_its_entry_expires() {
        let (mut cache, start) = (PathMtuCache::default(), Instant::ZERO);
        for mtu in [1400, 1300, 1350] {
            cache.insert(start, create_ip(0), mtu);
        }
        cache.insert(start + ENTRY_LIFETIME / 2, create_ip(1), 900);
        let get_mtus = |now| [0, 1, 2].map(|index| cache.get_mtu(now, create_ip(index)));
        assert_eq!(get_mtus(start + ENTRY_LIFETIME / 2), [1300, 900, u16::MAX]);
        assert_eq!(get_mtus(start + ENTRY_LIFETIME), [u16::MAX, 900, u16::MAX]);
    }

    #[test]
    fn full_cache_takes_a_new_destination_and_does_not_grow() {
        let mut cache = PathMtuCache::default();
        for index in 0..=MAX_ENTRY_COUNT {
            cache.insert(Instant::ZERO, create_ip(index), 1300);
            assert_eq!(cache.get_mtu(Instant::ZERO, create_ip(index)), 1300);
        }
        assert!(cache.entries.len() <= MAX_ENTRY_COUNT);
    }
}
