//! Records the increases of a counter at the schedule's sample times.

use pumice_check::{Counter, Micros, Record, SampleRecord, Schedule};

#[derive(Debug)]
pub(crate) struct Sampler {
    counter: Counter,
    next_time: Micros,
    last_total: u64,
}

impl Sampler {
    /// The counter must start at zero.
    pub fn new(counter: Counter) -> Self {
        Self {
            counter,
            next_time: 0,
            last_total: 0,
        }
    }

    /// Returns when [`Self::poll_sample`] is due.
    pub fn get_next_time(&self) -> Micros {
        self.next_time
    }

    /// Returns a sample of `read_total` if one is due at `time`.
    pub fn poll_sample(
        &mut self,
        schedule: &Schedule,
        time: Micros,
        read_total: impl FnOnce() -> u64,
    ) -> Option<Record> {
        if time < self.next_time {
            return None;
        }
        let total = read_total();
        Some(Record::Sample(SampleRecord {
            at: std::mem::replace(&mut self.next_time, schedule.get_next_sample_time(time)),
            counter: self.counter,
            // The total of a gateway falls when its process ends.
            increase: total.saturating_sub(std::mem::replace(&mut self.last_total, total)),
        }))
    }
}
