//! Keeps the tests that check real-time bounds from starving each other.

use std::num::NonZero;
use std::sync::{Condvar, Mutex};

/// A lab run needs about one core on average, and several during a recovery storm.
const CORES_PER_RESERVATION: usize = 4;

static RESERVATION_COUNT: Mutex<usize> = Mutex::new(0);
static RELEASED: Condvar = Condvar::new();

/// A share of the machine for one whole cluster under load. It is released on drop.
#[must_use]
pub struct CoreReservation(());

impl CoreReservation {
    /// Waits until this process's other reservations leave enough cores, or until there is none.
    pub fn acquire() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let max_count = (core_count / CORES_PER_RESERVATION).max(1);
        let count = RESERVATION_COUNT.lock().unwrap();
        *RELEASED
            .wait_while(count, |count| *count >= max_count)
            .unwrap() += 1;
        Self(())
    }
}

impl Drop for CoreReservation {
    fn drop(&mut self) {
        *RESERVATION_COUNT.lock().unwrap() -= 1;
        RELEASED.notify_one();
    }
}
