//! A backend's reservations of tuples. Losing one only repeats a gateway's lookup.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::{FlowOffer, Instant, RecentMap, Tuple};

use crate::cluster::link::Target;

/// Above the duration of a lookup, and below the time for which a reserved threshold is reported.
const LIFETIME: Duration = Duration::from_secs(5);
/// Twice as many take 30 MB.
const CAPACITY: usize = 100_000;
/// Beyond this many, a gateway's next query finds out that the threshold is published.
const MAX_WAITING_COUNT: usize = 1024;
/// A lookup has ended after this time.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reservation {
    /// Random and never 0, so that it matches no other process's.
    pub number: u64,
    pub offer: FlowOffer,
}

/// A gateway's request for a reservation.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub arrived_at: Instant,
    pub sender: Target,
    pub lookup_id: u64,
    pub tuple: Tuple,
    pub offer: FlowOffer,
    /// See [`Arrival::may_ignore_health`](crate::cluster::Arrival::may_ignore_health).
    pub may_ignore_health: bool,
}

#[derive(Debug)]
pub(super) struct Reservations {
    reservations: RecentMap<Tuple, Reservation>,
    /// Those whose thresholds some gateway may lack.
    waiting_requests: VecDeque<Request>,
}

impl Reservations {
    pub fn new() -> Self {
        Self {
            reservations: RecentMap::new(CAPACITY),
            waiting_requests: VecDeque::new(),
        }
    }

    /// The number of the reservation of `tuple`, which is made from `random_number` if there is none for the
    /// service of `offer`.
    pub fn reserve_tuple(
        &mut self,
        now: Instant,
        tuple: Tuple,
        offer: FlowOffer,
        random_number: u64,
    ) -> u64 {
        if let Some(reservation) = self.reservations.get(now, &tuple)
            && reservation.offer.threshold.service_id == offer.threshold.service_id
        {
            return reservation.number;
        }
        let number = random_number.max(1);
        (self.reservations).insert(now, tuple, Reservation { number, offer }, LIFETIME);
        number
    }

    pub fn cancel_reservation(&mut self, tuple: &Tuple) {
        self.reservations.remove(tuple);
    }

    /// Ends the reservation of `tuple` and returns its offer, if it has `number`.
    pub fn take_offer(&mut self, now: Instant, tuple: &Tuple, number: u64) -> Option<FlowOffer> {
        let reservation = self.reservations.get(now, tuple);
        let offer = reservation.filter(|own| own.number == number)?.offer;
        self.cancel_reservation(tuple);
        Some(offer)
    }

    pub fn add_waiting_request(&mut self, request: Request) {
        self.waiting_requests.truncate(MAX_WAITING_COUNT - 1);
        self.waiting_requests.push_front(request);
    }

    /// Removes the requests that are outdated or that `is_ready` accepts, and returns the latter.
    pub fn take_ready_requests(
        &mut self,
        now: Instant,
        mut is_ready: impl FnMut(&Request) -> bool,
    ) -> Vec<Request> {
        let mut requests = Vec::new();
        self.waiting_requests.retain(|request| {
            let is_current = now - request.arrived_at < WAIT_TIMEOUT;
            let is_taken = is_current && is_ready(request);
            requests.extend(is_taken.then_some(*request));
            is_current && !is_taken
        });
        requests
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{FlowHashKind, ServiceId, Threshold};

    use super::*;

    #[test]
    fn number_opens_once_and_not_after_a_cancellation_or_its_lifetime() {
        let address = SocketAddr::from(([192, 0, 2, 1], 1)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let offer = FlowOffer {
            port: 1,
            idle_seconds: 1,
            threshold: Threshold {
                service_id: ServiceId(1),
                kind: FlowHashKind::Tuple,
                max_draw: 1,
            },
            quota: None,
        };
        let (mut reservations, now) = (Reservations::new(), Instant::ZERO);
        let numbers = [7, 8].map(|number| reservations.reserve_tuple(now, tuple, offer, number));
        assert_eq!(numbers, [7, 7]);
        reservations.cancel_reservation(&tuple);
        assert_eq!(reservations.reserve_tuple(now, tuple, offer, 9), 9);
        let offers = [(now, 7), (now + LIFETIME, 9), (now, 9), (now, 9)]
            .map(|(time, number)| reservations.take_offer(time, &tuple, number));
        assert_eq!(offers, [None, None, Some(offer), None]);
    }
}
