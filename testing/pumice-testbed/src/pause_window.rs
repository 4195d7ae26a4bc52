//! Measures the pauses of the test machine, independently of the processes under test.
//!
//! A hypervisor or a kernel without preemption can stop even real-time threads for longer than a
//! gateway's timers. The failover that follows is correct, so the test starts again. It passes only
//! with a run in which every check holds.

use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use crate::cpu::{get_affinity, set_affinity};
use crate::wait_until;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// Heartbeats have 80 ms of slack, which the pauses of a sender and of a receiver can add up to.
const MIN_PAUSE: Duration = Duration::from_millis(40);
/// The router reacts to a pause within this time.
const REACTION_TIME: Duration = Duration::from_millis(300);

const MAX_RUN_COUNT: usize = 5;
const PAUSE_PREFIX: &str = "after a pause of";

/// One for each core, for the life of the process.
static SAMPLERS: LazyLock<Vec<Arc<Mutex<Samples>>>> =
    LazyLock::new(|| Vec::from_iter(get_affinity().unwrap().into_iter().map(start_sampler)));

#[derive(Default)]
struct Samples {
    last_time: Option<Instant>,
    /// The end and the length of the last pause.
    last_pause: Option<(Instant, Duration)>,
}

/// The time since a test began to expect that no gateway fails over by itself.
#[derive(Clone, Copy, Debug)]
pub struct PauseWindow {
    start_time: Instant,
}

impl PauseWindow {
    /// Starts now.
    pub fn open() -> Self {
        wait_for_samples();
        Self {
            start_time: Instant::now(),
        }
    }

    /// Panics with `message` unless `condition` holds. If a core has paused within this window,
    /// [`repeat_after_pause`] then runs the test again.
    #[track_caller]
    pub fn assert_or_repeat(self, condition: bool, message: &str) {
        if !condition {
            match self.find_pause() {
                Some(length) => panic!("{PAUSE_PREFIX} {length:?}: {message}"),
                None => panic!("{message}, and no core has paused for {MIN_PAUSE:?}"),
            }
        }
    }

    /// The length of a pause within this window, if there is one.
    fn find_pause(self) -> Option<Duration> {
        wait_for_samples();
        (SAMPLERS.iter())
            .filter_map(|samples| samples.lock().unwrap().last_pause)
            .filter(|(end_time, _)| *end_time + REACTION_TIME >= self.start_time)
            .map(|(_, length)| length)
            .max()
    }
}

/// Runs `test`, and again if [`PauseWindow::assert_or_repeat`] fails after a pause. Any other failure,
/// and that of the last run, is the test's.
pub fn repeat_after_pause(mut test: impl FnMut()) {
    for _ in 1..MAX_RUN_COUNT {
        let Err(payload) = panic::catch_unwind(AssertUnwindSafe(&mut test)) else {
            return;
        };
        let message = payload.downcast_ref::<String>();
        let Some(message) = message.filter(|message| message.starts_with(PAUSE_PREFIX)) else {
            panic::resume_unwind(payload);
        };
        let thread = std::thread::current();
        let line = format!("REPEATED {} {message}\n", thread.name().unwrap_or("test"));
        // The test harness captures `eprintln!`, but not the stream itself.
        let _ = io::stderr().write_all(line.as_bytes());
    }
    test();
}

/// A pause is known only at its end.
fn wait_for_samples() {
    let (samplers, now) = (&*SAMPLERS, Some(Instant::now()));
    wait_until("every core has taken a sample", || {
        (samplers.iter()).all(|samples| samples.lock().unwrap().last_time >= now)
    });
}

fn start_sampler(core: usize) -> Arc<Mutex<Samples>> {
    let samples = Arc::<Mutex<Samples>>::default();
    let shared = samples.clone();
    std::thread::spawn(move || {
        // Above the gateways' priority, so that their own threads cause no pause. Where it is refused, theirs is too.
        let thread_id = rustix::thread::gettid().as_raw_nonzero().to_string();
        let _ = Command::new("chrt")
            .args(["--fifo", "--pid", "2", &thread_id])
            .output();
        set_affinity(0, &[core]).unwrap();
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            let (mut samples, now) = (shared.lock().unwrap(), Instant::now());
            let gap = now - samples.last_time.replace(now).unwrap_or(now);
            if gap >= MIN_PAUSE {
                samples.last_pause = Some((now, gap));
            }
        }
    });
    samples
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failure_after_a_pause_is_repeated_and_a_clean_run_is_needed() {
        for (prefix, failure_count, expected) in [
            (PAUSE_PREFIX, 2, (true, 3)),
            (PAUSE_PREFIX, usize::MAX, (false, MAX_RUN_COUNT)),
            ("without a pause", 1, (false, 1)),
        ] {
            let mut run_count = 0;
            let test = || {
                run_count += 1;
                assert!(run_count > failure_count, "{prefix}: a planted failure");
            };
            let result = panic::catch_unwind(AssertUnwindSafe(|| repeat_after_pause(test)));
            assert_eq!((result.is_ok(), run_count), expected);
        }
    }
}
