//! The addresses that a gateway owns, and when it announces each. No neighbour acknowledges an announcement.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use pumice_wire::Instant;

/// The pause after each announcement. Five are sent within 150 ms, and the last pause repeats for ever.
const PAUSE_MILLIS: [u64; 20] = [
    10, 20, 40, 80, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 200, 400, 800, 1600, 3200,
    5000,
];
const LAST_STEP: usize = PAUSE_MILLIS.len() - 1;
/// Where a repetition starts. Most routers already have such an address, so it leaves their ARP rate
/// limit to the addresses that move.
const REPETITION_STEP: usize = 13;
/// The most addresses of one burst, which fit a socket's send buffer.
const MAX_BURST_LENGTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Announcement {
    pub ip: IpAddr,
    /// Whether the address has had no event for seconds.
    pub is_periodic: bool,
}

#[derive(Clone, Copy)]
struct Schedule {
    step: usize,
    next_time: Instant,
}

#[derive(Default)]
pub(super) struct Announcements {
    schedules: BTreeMap<IpAddr, Schedule>,
}

impl Announcements {
    /// Replaces the owned addresses. New ones are due at once.
    pub fn set_addresses(&mut self, now: Instant, ips: impl Iterator<Item = IpAddr>) {
        let first = Schedule {
            step: 0,
            next_time: now,
        };
        let schedules = ips.map(|ip| (ip, self.schedules.get(&ip).copied().unwrap_or(first)));
        self.schedules = schedules.collect();
    }

    /// Announces every address as if it were new.
    pub fn restart_all(&mut self, now: Instant) {
        let ips = std::mem::take(&mut self.schedules).into_keys();
        self.set_addresses(now, ips);
    }

    /// Announces every address again, since another gateway may have announced it.
    pub fn repeat_all(&mut self, now: Instant) {
        let time = now + Duration::from_millis(PAUSE_MILLIS[REPETITION_STEP]);
        for schedule in self.schedules.values_mut() {
            schedule.step = schedule.step.min(REPETITION_STEP);
            schedule.next_time = schedule.next_time.min(time);
        }
    }

    /// A burst of the due announcements, those of the newest addresses first. Those that the caller
    /// does not take stay due.
    pub fn poll_burst(&mut self, now: Instant) -> impl Iterator<Item = Announcement> {
        let mut due = Vec::from_iter(
            (self.schedules.iter_mut()).filter(|(_, schedule)| schedule.next_time <= now),
        );
        due.sort_by_key(|(_, schedule)| schedule.step);
        due.into_iter()
            .take(MAX_BURST_LENGTH)
            .map(move |(&ip, schedule)| {
                let is_periodic = schedule.step == LAST_STEP;
                schedule.next_time = now + Duration::from_millis(PAUSE_MILLIS[schedule.step]);
                schedule.step = (schedule.step + 1).min(LAST_STEP);
                Announcement { ip, is_periodic }
            })
    }

    pub fn get_deadline(&self) -> Instant {
        let times = self.schedules.values().map(|schedule| schedule.next_time);
        times.min().unwrap_or(Instant::MAX)
    }

    pub fn has_address(&self, ip: IpAddr) -> bool {
        self.schedules.contains_key(&ip)
    }

    pub fn count_addresses(&self) -> usize {
        self.schedules.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_new_address_is_announced_before_any_is_repeated() {
        let ips = Vec::from_iter((0..=255).map(|number| IpAddr::from([10, 0, 0, number])));
        let (mut announcements, mut now) = (Announcements::default(), Instant::ZERO);
        announcements.set_addresses(now, ips.iter().copied());
        let mut announced = Vec::new();
        while announced.len() < ips.len() {
            let burst = Vec::from_iter(announcements.poll_burst(now));
            assert_eq!(burst.len(), MAX_BURST_LENGTH);
            announced.extend(burst.iter().map(|announcement| announcement.ip));
            now += Duration::from_millis(5);
        }
        assert_eq!(announced, ips);
    }

    #[test]
    fn rest_of_an_interrupted_burst_stays_due() {
        let ips = [1, 2, 3].map(|number| IpAddr::from([10, 0, 0, number]));
        let (mut announcements, now) = (Announcements::default(), Instant::ZERO);
        announcements.set_addresses(now, ips.into_iter());
        for ip in ips {
            assert_eq!(announcements.get_deadline(), now);
            assert_eq!(announcements.poll_burst(now).next().unwrap().ip, ip);
        }
        assert_eq!(announcements.poll_burst(now).next(), None);
    }
}
