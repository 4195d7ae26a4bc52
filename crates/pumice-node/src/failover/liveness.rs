//! The thread whose running tells the network that this gateway is alive.
//!
//! A false failover starts a recovery storm. So the thread preempts the workers, and waits for no other.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pumice_io::{Waker, set_realtime_priority, set_shortest_time_slice};

use super::health::Health;
use super::rank::Rank;
use super::{Inputs, PublisherStatus};
use crate::runtime::EventLoop;

/// The signs of life within one `timeout`.
pub(super) const INTERVALS_PER_TIMEOUT: u32 = 5;

/// A way to attract traffic.
pub(super) trait Publisher: Send + 'static {
    fn apply_inputs(&mut self, inputs: &Inputs);

    /// Publishes `rank`, and waits for `waker`, for input or for the next sign of life.
    fn run_turn(&mut self, rank: Rank, waker: &Waker) -> io::Result<()>;

    fn get_status(&self) -> PublisherStatus;
}

pub(super) struct LivenessLoop {
    publisher: Box<dyn Publisher>,
    health: Arc<Health>,
    /// The last that the control thread reported. It stays while that thread is late.
    base_rank: Rank,
    /// Absent before the first turn.
    published_rank: Option<Rank>,
}

impl LivenessLoop {
    pub fn new(publisher: Box<dyn Publisher>, health: Arc<Health>) -> Self {
        Self {
            publisher,
            health,
            base_rank: Rank::Withdrawn,
            published_rank: None,
        }
    }

    pub fn apply_inputs(&mut self, inputs: &Inputs) -> (Rank, PublisherStatus) {
        self.base_rank = inputs.rank;
        self.publisher.apply_inputs(inputs);
        (self.get_rank(), self.publisher.get_status())
    }

    fn get_rank(&self) -> Rank {
        (self.base_rank).demote_if(self.health.has_failure.load(Ordering::Relaxed))
    }
}

impl EventLoop for LivenessLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let rank = self.get_rank();
        match self.published_rank.replace(rank) {
            None => {
                if let Err(error) = raise_thread_priority() {
                    tracing::warn!(%error, "no real-time priority, so overload can cause a failover; set LimitRTPRIO=1");
                }
            }
            Some(previous) if previous != rank => tracing::info!(?rank, "rank changed"),
            Some(_) => {}
        }
        self.publisher.run_turn(rank, waker)
    }
}

/// Gives the calling thread real-time priority. If that is refused, it gets the next best.
pub(super) fn raise_thread_priority() -> io::Result<()> {
    set_realtime_priority(0).inspect_err(|_| drop(set_shortest_time_slice(0)))
}
