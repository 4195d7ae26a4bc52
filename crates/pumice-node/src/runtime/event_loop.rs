//! A thread that owns its state, and runs other threads' requests between its turns.
//!
//! Counters and tables therefore need no lock or atomic on the forwarding path.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use pumice_io::{ThreadClock, Waker};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{mpsc, oneshot};

use crate::failover::ProgressSample;

/// The most queued requests of one thread. Further callers wait.
const MAX_REQUEST_COUNT: usize = 16;

/// Receives the name of each thread that ends.
pub(crate) type ExitSender = mpsc::UnboundedSender<String>;

type Request<T> = Box<dyn FnOnce(&mut T) + Send>;

/// The state of a thread.
pub(crate) trait EventLoop: Send + 'static {
    /// Waits for input, a deadline or `waker`, which it resets, and does a bounded amount of work.
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()>;
}

/// The thread ended before it answered.
#[derive(Debug, thiserror::Error)]
#[error("thread `{thread_name}` has ended")]
pub(crate) struct RequestError {
    pub(crate) thread_name: String,
}

/// The access to an [`EventLoop`]'s thread, which ends when this is dropped.
pub(crate) struct LoopHandle<T> {
    progress: LoopProgress,
    requests: mpsc::Sender<Request<T>>,
    /// Dropped after `requests`, so the thread wakes to a closed channel.
    waker: WakeOnDrop,
}

/// Lets another thread see whether an [`EventLoop`] runs.
#[derive(Clone)]
pub(crate) struct LoopProgress {
    thread_name: String,
    turn_count: Arc<AtomicU64>,
    /// Absent if the thread ended at once.
    clock: Option<ThreadClock>,
    waker: Arc<Waker>,
    sampled_turn_count: u64,
}

impl LoopProgress {
    pub(crate) fn get_name(&self) -> &str {
        &self.thread_name
    }

    /// Wakes the thread if it has had no turn since the last call, so that an idle one has the next.
    pub(crate) fn take_sample(&mut self) -> ProgressSample {
        let turn_count = self.turn_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.sampled_turn_count, turn_count) == turn_count {
            self.waker.wake();
        }
        ProgressSample {
            turn_count,
            cpu_time: self.clock.and_then(ThreadClock::read).unwrap_or_default(),
        }
    }
}

struct WakeOnDrop(Arc<Waker>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake();
    }
}

/// Reports the end of a thread, by a panic too.
struct ExitGuard(ExitSender, String);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        // Nothing receives after a regular shutdown.
        let _ = self.0.send(std::mem::take(&mut self.1));
    }
}

impl<T: EventLoop> LoopHandle<T> {
    pub(crate) fn spawn(
        thread_name: String,
        state: T,
        exit_sender: &ExitSender,
    ) -> io::Result<Self> {
        let (requests, receiver) = mpsc::channel(MAX_REQUEST_COUNT);
        let waker = Arc::new(Waker::new()?);
        let (thread_waker, guard) = (
            waker.clone(),
            ExitGuard(exit_sender.clone(), thread_name.clone()),
        );
        let turn_count = Arc::new(AtomicU64::new(0));
        let thread_turn_count = turn_count.clone();
        let thread = thread::Builder::new()
            .name(thread_name.clone())
            .spawn(move || {
                let guard = guard;
                if let Err(error) = run_loop(state, receiver, &thread_waker, &thread_turn_count) {
                    tracing::error!(thread = guard.1, %error, "event loop failed");
                }
            })?;
        Ok(Self {
            progress: LoopProgress {
                thread_name,
                turn_count,
                clock: ThreadClock::find(&thread).ok(),
                waker: waker.clone(),
                sampled_turn_count: 0,
            },
            requests,
            waker: WakeOnDrop(waker),
        })
    }

    pub(crate) fn get_progress(&self) -> LoopProgress {
        self.progress.clone()
    }

    /// Runs `request` on the thread. It delays that thread's packets, so it must be short.
    pub(crate) async fn call<R: Send + 'static>(
        &self,
        request: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> Result<R, RequestError> {
        let (result_sender, result) = oneshot::channel();
        let request = Box::new(move |state: &mut T| drop(result_sender.send(request(state))));
        // A refused request is dropped with its `result_sender`, which fails `result`.
        let _ = self.requests.send(request).await;
        self.waker.0.wake();
        result.await.map_err(|_| RequestError {
            thread_name: self.progress.thread_name.clone(),
        })
    }
}

fn run_loop<T: EventLoop>(
    mut state: T,
    mut requests: mpsc::Receiver<Request<T>>,
    waker: &Waker,
    turn_count: &AtomicU64,
) -> io::Result<()> {
    loop {
        match requests.try_recv() {
            Ok(request) => {
                request(&mut state);
                // One request a turn cannot starve packets. The next turn must not block.
                waker.wake();
            }
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Ok(()),
        }
        state.run_turn(waker)?;
        turn_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    struct Counter(u32);

    impl EventLoop for Counter {
        fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
            pumice_io::wait_readable([waker.as_fd()], None)?;
            waker.reset();
            Ok(())
        }
    }

    #[tokio::test]
    async fn concurrent_requests_are_answered_and_dropping_ends_the_thread() {
        let (exit_sender, mut exits) = mpsc::unbounded_channel();
        let handle = Arc::new(LoopHandle::spawn("a".into(), Counter(0), &exit_sender).unwrap());
        let mut callers = tokio::task::JoinSet::new();
        for handle in vec![handle.clone(); 100] {
            callers.spawn(async move { handle.call(|counter| counter.0 += 1).await.unwrap() });
        }
        callers.join_all().await;
        assert_eq!(handle.call(|counter| counter.0).await.unwrap(), 100);
        drop(handle);
        assert_eq!(exits.recv().await.as_deref(), Some("a"));
    }

    #[tokio::test]
    async fn panic_is_reported_to_the_caller_and_the_supervisor() {
        let (exit_sender, mut exits) = mpsc::unbounded_channel();
        let handle = LoopHandle::spawn("a".into(), Counter(0), &exit_sender).unwrap();
        assert!(
            handle
                .call::<()>(|_| panic!("expected panic"))
                .await
                .is_err()
        );
        assert_eq!(exits.recv().await.as_deref(), Some("a"));
    }
}
