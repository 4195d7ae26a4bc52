//! The threads whose running tells the network that this gateway is alive.
//!
//! A false failover starts a recovery storm. So these threads preempt the workers, and wait for no other.
//! Even a real-time thread waits while its core runs the kernel or is taken by a hypervisor, so a standby
//! thread on other cores takes the turns that the primary one misses.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::{
    LinkSocket, Waker, read_clock, restrict_to_alternate_cores, set_realtime_priority,
    set_shortest_time_slice, wait_readable,
};
use pumice_wire::Instant;

use super::health::Health;
use super::rank::Rank;
use super::{Inputs, PublisherStatus};
use crate::runtime::EventLoop;

/// The signs of life within one `timeout`.
pub(super) const INTERVALS_PER_TIMEOUT: u32 = 5;
/// Under a flood of input, the primary thread must leave most of its core to a worker.
const TURN_PAUSE: Duration = Duration::from_micros(900);
/// The standby thread takes a turn that is this late, and looks for one this often.
const STANDBY_DELAY: Duration = Duration::from_millis(10);

/// A way to attract traffic. None of its methods waits.
pub(super) trait Publisher: Send + 'static {
    fn apply_inputs(&mut self, inputs: &Inputs);

    /// Reads its input and publishes `rank`. Returns the longest time until the next call.
    fn run_turn(&mut self, rank: Rank) -> Duration;

    fn get_status(&self) -> PublisherStatus;

    /// The sockets whose input needs a turn.
    fn get_sockets(&self) -> [Option<Arc<LinkSocket>>; 3] {
        Default::default()
    }
}

/// What the two threads share. Only they lock it, and never while they wait.
struct Liveness {
    publisher: Box<dyn Publisher>,
    health: Arc<Health>,
    /// The last that the control thread reported. It stays while that thread is late.
    base_rank: Rank,
    published_rank: Rank,
    next_turn_time: Instant,
}

impl Liveness {
    fn get_rank(&self) -> Rank {
        (self.base_rank).demote_if(self.health.has_failure.load(Ordering::Relaxed))
    }

    fn run_turn(&mut self) -> Duration {
        let rank = self.get_rank();
        if std::mem::replace(&mut self.published_rank, rank) != rank {
            tracing::info!(?rank, "rank changed");
        }
        let wait_time = self.publisher.run_turn(rank);
        self.next_turn_time = read_clock() + wait_time;
        wait_time
    }
}

pub(super) struct PrimaryLoop {
    liveness: Arc<Mutex<Liveness>>,
    is_started: bool,
}

pub(super) struct StandbyLoop {
    liveness: Arc<Mutex<Liveness>>,
    is_started: bool,
}

pub(super) fn create_loops(
    publisher: Box<dyn Publisher>,
    health: Arc<Health>,
) -> (PrimaryLoop, StandbyLoop) {
    let liveness = Arc::new(Mutex::new(Liveness {
        publisher,
        health,
        base_rank: Rank::Withdrawn,
        published_rank: Rank::Withdrawn,
        next_turn_time: Instant::MAX,
    }));
    let standby = StandbyLoop {
        liveness: liveness.clone(),
        is_started: false,
    };
    let primary = PrimaryLoop {
        liveness,
        is_started: false,
    };
    (primary, standby)
}

impl PrimaryLoop {
    pub fn apply_inputs(&mut self, inputs: &Inputs) -> (Rank, PublisherStatus) {
        let mut liveness = self.liveness.lock();
        liveness.base_rank = inputs.rank;
        liveness.publisher.apply_inputs(inputs);
        (liveness.get_rank(), liveness.publisher.get_status())
    }
}

impl EventLoop for PrimaryLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        if !std::mem::replace(&mut self.is_started, true) {
            restrict_to_alternate_cores(0);
            if let Err(error) = raise_thread_priority() {
                tracing::warn!(%error, "no real-time priority, so overload can cause a failover; set LimitRTPRIO=1");
            }
        }
        let mut liveness = self.liveness.lock();
        let (wait_time, sockets) = (liveness.run_turn(), liveness.publisher.get_sockets());
        drop(liveness);
        std::thread::sleep(TURN_PAUSE);
        let [first, second, third] =
            (sockets.each_ref()).map(|socket| socket.as_deref().map(AsFd::as_fd));
        let sources = [Some(waker.as_fd()), first, second, third];
        if wait_readable(sources, Some(wait_time.saturating_sub(TURN_PAUSE)))?[0] {
            waker.reset();
        }
        Ok(())
    }
}

impl EventLoop for StandbyLoop {
    fn run_turn(&mut self, _: &Waker) -> io::Result<()> {
        if !std::mem::replace(&mut self.is_started, true) {
            restrict_to_alternate_cores(1);
            // The primary thread has the warning.
            let _ = raise_thread_priority();
        }
        std::thread::sleep(STANDBY_DELAY);
        if let Some(mut liveness) = self.liveness.try_lock()
            && read_clock() >= liveness.next_turn_time + STANDBY_DELAY
        {
            liveness.run_turn();
        }
        Ok(())
    }
}

/// Gives the calling thread real-time priority. If that is refused, it gets the next best.
pub(super) fn raise_thread_priority() -> io::Result<()> {
    set_realtime_priority(0).inspect_err(|_| drop(set_shortest_time_slice(0)))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    /// Reports each turn, and asks for the next after its duration.
    struct Recorder(Sender<Rank>, Duration);

    impl Publisher for Recorder {
        fn apply_inputs(&mut self, _: &Inputs) {}

        fn run_turn(&mut self, rank: Rank) -> Duration {
            self.0.send(rank).unwrap();
            self.1
        }

        fn get_status(&self) -> PublisherStatus {
            PublisherStatus::default()
        }
    }

    #[test]
    fn standby_thread_takes_only_the_turns_that_are_late() {
        for (wait_time, expected_count) in [(Duration::from_secs(3600), 1), (Duration::ZERO, 4)] {
            let (sender, turns) = channel();
            let (mut primary, mut standby) =
                create_loops(Box::new(Recorder(sender, wait_time)), Arc::default());
            // This thread keeps its cores and its priority.
            (primary.is_started, standby.is_started) = (true, true);
            let waker = Waker::new().unwrap();
            waker.wake();
            primary.run_turn(&waker).unwrap();
            (0..3).for_each(|_| standby.run_turn(&waker).unwrap());
            assert_eq!(turns.try_iter().count(), expected_count);
        }
    }
}
