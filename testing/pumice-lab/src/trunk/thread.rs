//! The event loop of a relay or an adapter.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, anyhow};
use pumice_check::TrunkUsage;
use pumice_io::{ReceiveBatch, Waker, read_clock, set_realtime_priority, wait_readable};
use pumice_testbed::cpu::CpuMeter;

use super::{Topology, TrunkPacket, TrunkSocket};

/// The least time between two wake-ups. While a thread sleeps for it, no sender pays for waking it.
const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(500);
const RECEIVE_BATCH_LENGTH: usize = 32;

/// What a trunk thread does with packets.
pub(super) trait Forwarder: Send + 'static {
    /// Takes a packet that has arrived on `socket`.
    fn forward_packet(
        &mut self,
        socket: &mut TrunkSocket,
        packet: TrunkPacket<'_>,
    ) -> io::Result<()>;

    /// Returns a second source of packets, if there is one.
    fn get_source(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Queues the packets of that source on `socket`.
    fn read_source(&mut self, _socket: &mut TrunkSocket) {}

    /// Returns the counts that the socket does not have.
    fn get_usage(&self) -> io::Result<TrunkUsage> {
        Ok(TrunkUsage::default())
    }
}

/// Repacks the packets of a machine's endpoint threads by gateway, and those of gateways by thread.
struct Relay;

impl Forwarder for Relay {
    fn forward_packet(
        &mut self,
        socket: &mut TrunkSocket,
        packet: TrunkPacket<'_>,
    ) -> io::Result<()> {
        socket.push_packet(packet);
        Ok(())
    }
}

/// Starts the relay of `machine`.
pub(crate) fn start_relay(topology: &Topology, machine: usize) -> anyhow::Result<TrunkThread> {
    Ok(TrunkThread::start(
        "trunk-relay",
        TrunkSocket::bind_relay(topology, machine)?,
        Relay,
    )?)
}

/// Dropping it stops the thread.
pub(crate) struct TrunkThread {
    stop_waker: Arc<Waker>,
    handle: Option<JoinHandle<io::Result<TrunkUsage>>>,
}

impl TrunkThread {
    pub(super) fn start(
        name: &str,
        socket: TrunkSocket,
        forwarder: impl Forwarder,
    ) -> io::Result<Self> {
        let stop_waker = Arc::new(Waker::new()?);
        let shared_waker = Arc::clone(&stop_waker);
        let handle = (thread::Builder::new().name(name.into()))
            .spawn(move || forward_until_woken(socket, forwarder, &shared_waker))?;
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

fn forward_until_woken(
    mut socket: TrunkSocket,
    mut forwarder: impl Forwarder,
    stop_waker: &Waker,
) -> io::Result<TrunkUsage> {
    // The thread stands for hardware, which waits for no time slice. A relay may lack the privilege.
    let _ = set_realtime_priority(0);
    let cpu_meter = CpuMeter::start([rustix::thread::gettid().as_raw_pid().cast_unsigned()]);
    let mut batch = ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH);
    let mut is_stopped = false;
    while !is_stopped {
        let woke_at = read_clock();
        for packet in socket.receive_packets(&mut batch)? {
            forwarder.forward_packet(&mut socket, packet)?;
        }
        forwarder.read_source(&mut socket);
        let deadline = socket.send_due(read_clock());
        if !batch.is_full() {
            thread::sleep(woke_at + MIN_WAKE_INTERVAL - read_clock());
        }
        let sources = [
            Some(stop_waker.as_fd()),
            Some(socket.socket.as_fd()),
            forwarder.get_source(),
        ];
        [is_stopped, ..] = wait_readable(sources, Some(deadline - read_clock()))?;
    }
    let mut usage = socket.get_usage();
    usage.add(&forwarder.get_usage()?);
    usage.cpu_s = cpu_meter.read_seconds();
    Ok(usage)
}
