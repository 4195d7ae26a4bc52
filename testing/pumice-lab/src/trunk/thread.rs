//! The event loop of a relay or an adapter.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, anyhow};
use pumice_check::TrunkUsage;
use pumice_io::{ReceiveBatch, Waker, read_clock, set_shortest_time_slice, wait_readable};
use pumice_testbed::cpu::CpuMeter;
use pumice_wire::Instant;

use super::{Topology, TrunkSocket};

/// Three times the usual weight. With more, the kernel balances load by putting the other threads on few cores.
const NICE_VALUE: i32 = -5;
pub(super) const RECEIVE_BATCH_LENGTH: usize = 32;

/// What a trunk thread does with packets.
pub(super) trait Forwarder: Send + 'static {
    /// The least time between two wake-ups. While a thread sleeps for it, no sender pays for waking it.
    const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(500);

    /// Returns the descriptor that is readable while packets are queued.
    fn get_source(&self) -> BorrowedFd<'_>;

    /// Forwards one batch. Returns when output is next due, or `None` if more input may be queued.
    fn forward_batch(&mut self) -> io::Result<Option<Instant>>;

    /// Returns its counts so far.
    fn get_usage(&self) -> io::Result<TrunkUsage>;
}

/// Repacks the packets of a machine's endpoint threads by gateway, and those of gateways by thread.
struct Relay {
    socket: TrunkSocket,
    batch: ReceiveBatch,
}

impl Forwarder for Relay {
    fn get_source(&self) -> BorrowedFd<'_> {
        self.socket.socket.as_fd()
    }

    fn forward_batch(&mut self) -> io::Result<Option<Instant>> {
        for packet in self.socket.receive_packets(&mut self.batch)? {
            self.socket.push_packet(packet);
        }
        let deadline = self.socket.send_due(read_clock());
        Ok((!self.batch.is_full()).then_some(deadline))
    }

    fn get_usage(&self) -> io::Result<TrunkUsage> {
        Ok(self.socket.get_usage())
    }
}

/// Starts the relay of `machine`.
pub(crate) fn start_relay(topology: &Topology, machine: usize) -> anyhow::Result<TrunkThread> {
    let relay = Relay {
        socket: TrunkSocket::bind_relay(topology, machine)?,
        batch: ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH),
    };
    Ok(TrunkThread::start("trunk-relay", relay)?)
}

/// Dropping it stops the thread.
pub(crate) struct TrunkThread {
    stop_waker: Arc<Waker>,
    handle: Option<JoinHandle<io::Result<TrunkUsage>>>,
}

impl TrunkThread {
    pub(super) fn start(name: &str, forwarder: impl Forwarder) -> io::Result<Self> {
        let stop_waker = Arc::new(Waker::new()?);
        let shared_waker = Arc::clone(&stop_waker);
        let handle = (thread::Builder::new().name(name.into()))
            .spawn(move || forward_until_woken(forwarder, &shared_waker))?;
        Ok(Self {
            stop_waker,
            handle: Some(handle),
        })
    }

    /// Stops the thread, and returns what it did.
    pub fn finish(mut self) -> anyhow::Result<TrunkUsage> {
        self.stop_waker.wake();
        let result = self.handle.take().and_then(|handle| handle.join().ok());
        result
            .ok_or_else(|| anyhow!("a trunk thread panicked"))?
            .context("a trunk thread failed")
    }
}

impl Drop for TrunkThread {
    fn drop(&mut self) {
        self.stop_waker.wake();
    }
}

fn forward_until_woken<F: Forwarder>(
    mut forwarder: F,
    stop_waker: &Waker,
) -> io::Result<TrunkUsage> {
    // The thread stands for hardware, which waits for no time slice. A real-time thread would always wake on its
    // previous core, and starve a busy thread there while other cores are idle. A relay may lack the privilege.
    let thread_id = rustix::thread::gettid();
    let _ = set_shortest_time_slice(0);
    let _ = rustix::process::setpriority_process(Some(thread_id), NICE_VALUE);
    let cpu_meter = CpuMeter::start([thread_id.as_raw_pid().cast_unsigned()]);
    let mut is_stopped = false;
    while !is_stopped {
        let woke_at = read_clock();
        let deadline = forwarder.forward_batch()?;
        if deadline.is_some() {
            thread::sleep(woke_at + F::MIN_WAKE_INTERVAL - read_clock());
        }
        let timeout = deadline.map_or(Duration::ZERO, |deadline| deadline - read_clock());
        [is_stopped, _] =
            wait_readable([stop_waker.as_fd(), forwarder.get_source()], Some(timeout))?;
    }
    let mut usage = forwarder.get_usage()?;
    usage.cpu_s = cpu_meter.read_seconds();
    Ok(usage)
}
