//! The threads that move packets. They share one lock, and make no packet system call under it.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::tun::{OFFLOAD_HEADER_LENGTH, TunQueue};
use pumice_io::{
    BusyPoll, ReceiveBatch, SendBatch, Transmit, UdpSocket, Waker, read_clock, wait_readable,
};
use pumice_wire::Instant;

use super::bridge::Bridge;
use super::coalescer::Coalescer;

/// The messages of one `recvmmsg`, each up to 64 KiB.
const RECEIVE_BATCH_LENGTH: usize = 32;
const MAX_PACKET_LENGTH: usize = OFFLOAD_HEADER_LENGTH + (1 << 16) + 40;
/// A batch from a queue ends at this many packets or bytes.
const MAX_READ_COUNT: usize = 64;
const READ_BATCH_BYTES: usize = 1 << 16;

/// A deleted device is always readable, so its reader sleeps this long between attempts.
const DETACHED_RETRY_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct DataPath {
    pub bridge: Mutex<Bridge>,
    socket: UdpSocket,
    pub queues: Vec<TunQueue>,
    /// When the receiver thread runs the timers next, in microseconds. Changed under the lock.
    planned_timeout: AtomicU64,
    timer_waker: Waker,
    stop_waker: Waker,
    is_stopping: AtomicBool,
    /// Each thread starts with a copy.
    busy_poll: BusyPoll,
}

/// The running threads of a [`DataPath`], which stop on drop.
pub(super) struct Threads {
    path: Arc<DataPath>,
    handles: Vec<JoinHandle<io::Result<()>>>,
}

impl Threads {
    pub fn is_any_finished(&self) -> bool {
        self.handles.iter().any(JoinHandle::is_finished)
    }

    /// Stops the threads, and returns the first error that ended one.
    pub fn join_all(&mut self) -> io::Result<()> {
        self.path.stop_threads();
        (self.handles.drain(..)).try_for_each(|handle| {
            handle
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.path.stop_threads();
        // The reason for the drop is the error that matters.
        self.handles
            .drain(..)
            .for_each(|handle| drop(handle.join()));
    }
}

/// One thread's pending output.
#[derive(Default)]
pub(super) struct Output {
    packets: Coalescer,
    datagram_bytes: Vec<u8>,
    datagrams: Vec<(SocketAddr, Range<usize>)>,
    send_batch: SendBatch,
}

/// One thread's batch of packets from a queue.
struct PacketReader {
    buffer: Vec<u8>,
    packets: Vec<Range<usize>>,
}

impl DataPath {
    pub fn new(
        bridge: Bridge,
        socket: UdpSocket,
        queues: Vec<TunQueue>,
        busy_poll: BusyPoll,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            bridge: Mutex::new(bridge),
            socket,
            queues,
            planned_timeout: AtomicU64::new(0),
            timer_waker: Waker::new()?,
            stop_waker: Waker::new()?,
            is_stopping: AtomicBool::new(false),
            busy_poll,
        }))
    }

    /// Starts the receiver thread, which also reads a sole queue, and one for each of several.
    pub fn spawn_threads(self: &Arc<Self>) -> io::Result<Threads> {
        let path = self.clone();
        let builder = Builder::new().name("receiver".into());
        let mut threads = Threads {
            path: self.clone(),
            handles: vec![builder.spawn(move || path.run_receiver())?],
        };
        for index in (0..self.queues.len()).filter(|_| self.queues.len() > 1) {
            let (path, builder) = (self.clone(), Builder::new().name(format!("queue-{index}")));
            threads
                .handles
                .push(builder.spawn(move || path.run_queue(index))?);
        }
        Ok(threads)
    }

    fn stop_threads(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.stop_waker.wake();
    }

    /// Calls `action` under the lock, and then sends all that it has caused.
    pub fn update_bridge<T>(
        &self,
        output: &mut Output,
        action: impl FnOnce(&mut Bridge, Instant, &mut Coalescer) -> T,
    ) -> T {
        let mut bridge = self.bridge.lock();
        let now = read_clock();
        let result = action(&mut bridge, now, &mut output.packets);
        bridge.handle_notices(now, &mut output.packets);
        bridge.agent.flush(|transmits| {
            for transmit in transmits {
                let start = output.datagram_bytes.len();
                output.datagram_bytes.extend_from_slice(transmit.bytes);
                let range = start..output.datagram_bytes.len();
                output.datagrams.push((transmit.destination, range));
            }
        });
        let deadline = bridge.get_deadline().as_micros();
        let is_earlier = deadline < self.planned_timeout.fetch_min(deadline, Ordering::Relaxed);
        drop(bridge);
        self.write_output(output);
        if is_earlier {
            self.timer_waker.wake();
        }
        result
    }

    fn write_output(&self, output: &mut Output) {
        let transmits = output
            .datagrams
            .drain(..)
            .map(|(destination, range)| Transmit {
                destination,
                payload: &output.datagram_bytes[range],
                is_coalescible: true,
            });
        let mut error_count = output
            .send_batch
            .send(&self.socket, transmits)
            .dropped_count;
        output.datagram_bytes.clear();
        output.packets.flush(|queue_index, bytes| {
            let queue = &self.queues[queue_index % self.queues.len()];
            error_count += usize::from(queue.write_packet(bytes).is_err());
        });
        if error_count > 0 {
            self.bridge.lock().counters.write_errors += error_count as u64;
        }
    }

    fn run_receiver(&self) -> io::Result<()> {
        let (mut output, mut reader) = (Output::default(), PacketReader::new());
        let mut batch = ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH);
        let other_source = match &self.queues[..] {
            [queue] => queue.as_fd(),
            _ => self.stop_waker.as_fd(),
        };
        let sources = [
            self.socket.as_fd(),
            other_source,
            self.timer_waker.as_fd(),
            self.stop_waker.as_fd(),
        ];
        let mut busy_poll = self.busy_poll.clone();
        while !self.is_stopping.load(Ordering::Acquire) {
            let planned_timeout = self.planned_timeout.load(Ordering::Relaxed);
            let timeout =
                Duration::from_micros(planned_timeout.saturating_sub(read_clock().as_micros()));
            let [has_datagrams, has_packets, is_woken, _] =
                wait_for_input(sources, Some(timeout), &mut busy_poll)?;
            if is_woken {
                self.timer_waker.reset();
            }
            if has_datagrams && batch.receive(&self.socket)? > 0 {
                self.update_bridge(&mut output, |bridge, now, packets| {
                    for (source, bytes) in batch.iter() {
                        bridge.handle_datagram(now, source, bytes, packets);
                    }
                });
            }
            if has_packets && self.queues.len() == 1 {
                self.forward_packets(0, &mut reader, &mut output)?;
            }
            if timeout.is_zero() {
                self.update_bridge(&mut output, |bridge, now, packets| {
                    bridge.handle_timeout(now, packets);
                    let deadline = bridge.get_deadline();
                    (self.planned_timeout).store(deadline.as_micros(), Ordering::Relaxed);
                });
            }
        }
        Ok(())
    }

    fn run_queue(&self, index: usize) -> io::Result<()> {
        let (mut output, mut reader) = (Output::default(), PacketReader::new());
        let sources = [self.queues[index].as_fd(), self.stop_waker.as_fd()];
        let mut busy_poll = self.busy_poll.clone();
        while !self.is_stopping.load(Ordering::Acquire) {
            if wait_for_input(sources, None, &mut busy_poll)?[0] {
                self.forward_packets(index, &mut reader, &mut output)?;
            }
        }
        Ok(())
    }

    fn forward_packets(
        &self,
        index: usize,
        reader: &mut PacketReader,
        output: &mut Output,
    ) -> io::Result<()> {
        match reader.read_batch(&self.queues[index]) {
            Err(error) if TunQueue::is_detached(&error) => {
                std::thread::sleep(DETACHED_RETRY_INTERVAL)
            }
            result => result?,
        }
        self.update_bridge(output, |bridge, now, packets| {
            for range in reader.packets.drain(..) {
                bridge.handle_packet(now, index as u8, &reader.buffer[range], packets);
            }
        });
        Ok(())
    }
}

/// Like [`wait_readable`], but it does not sleep while `busy_poll` says to poll.
fn wait_for_input<const COUNT: usize>(
    sources: [BorrowedFd<'_>; COUNT],
    timeout: Option<Duration>,
    busy_poll: &mut BusyPoll,
) -> io::Result<[bool; COUNT]> {
    let is_polling = busy_poll.begin_poll(read_clock());
    let readiness = wait_readable(sources, is_polling.then_some(Duration::ZERO).or(timeout))?;
    if readiness.contains(&true) {
        busy_poll.record_activity(read_clock());
    }
    Ok(readiness)
}

impl PacketReader {
    fn new() -> Self {
        Self {
            buffer: vec![0; READ_BATCH_BYTES + MAX_PACKET_LENGTH],
            packets: Vec::new(),
        }
    }

    fn read_batch(&mut self, queue: &TunQueue) -> io::Result<()> {
        let mut end = 0;
        while end < READ_BATCH_BYTES && self.packets.len() < MAX_READ_COUNT {
            let Some(packet) = queue.read_packet(&mut self.buffer[end..])? else {
                break;
            };
            let start = end + OFFLOAD_HEADER_LENGTH;
            end = start + packet.len();
            self.packets.push(start..end);
        }
        Ok(())
    }
}
