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
use tokio::sync::Notify;

use super::bridge::Bridge;
use super::coalescer::Coalescer;

/// The messages of one `recvmmsg`, each up to 64 KiB.
const RECEIVE_BATCH_LENGTH: usize = 32;
const MAX_PACKET_LENGTH: usize = OFFLOAD_HEADER_LENGTH + (1 << 16) + 40;
/// A batch from a queue ends at this many packets or bytes.
const MAX_READ_COUNT: usize = 1024;
const READ_BATCH_BYTES: usize = 1 << 16;
/// A turn reads up to this many full batches before the socket, unless a batch has fewer packets
/// than the minimum: those are of a bulk transfer, which needs its ACKs.
const MAX_DRAIN_BATCH_COUNT: usize = 8;
const MIN_DRAIN_PACKET_COUNT: usize = 32;

/// A deleted device is always readable, so its reader sleeps this long between attempts.
const DETACHED_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// The kernel's own packet processing preempts programs, and the agent's must too. Otherwise a busy
/// host keeps starting requests while the answers to earlier ones wait past their timeouts.
const NICE_VALUE: i32 = -10;

pub(super) struct DataPath {
    pub bridge: Mutex<Bridge>,
    pub socket: UdpSocket,
    pub queues: Vec<TunQueue>,
    /// Requests a tick of the agent's maintenance task, which otherwise sleeps until its next deadline.
    pub tick_request: Notify,
    /// When the receiver thread runs the timers next, in microseconds. Changed under the lock.
    planned_timeout: AtomicU64,
    timer_waker: Waker,
    stop_waker: Waker,
    is_stopping: AtomicBool,
    has_thread_exited: AtomicBool,
    /// Each thread starts with a copy.
    busy_poll: BusyPoll,
    /// The least duration of a turn while the bridge's moderator is active.
    max_batch_delay: Duration,
}

/// The running threads of a [`DataPath`], which stop on drop.
pub(super) struct Threads {
    path: Arc<DataPath>,
    handles: Vec<JoinHandle<io::Result<()>>>,
}

impl Threads {
    pub fn is_any_finished(&self) -> bool {
        self.path.has_thread_exited.load(Ordering::Acquire)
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

/// Reports the exit of its thread, by return or by panic, to the maintenance task.
struct ExitGuard<'a>(&'a DataPath);

impl Drop for ExitGuard<'_> {
    fn drop(&mut self) {
        self.0.has_thread_exited.store(true, Ordering::Release);
        self.0.tick_request.notify_one();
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
        max_batch_delay: Duration,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            bridge: Mutex::new(bridge),
            socket,
            queues,
            tick_request: Notify::new(),
            planned_timeout: AtomicU64::new(0),
            timer_waker: Waker::new()?,
            stop_waker: Waker::new()?,
            is_stopping: AtomicBool::new(false),
            has_thread_exited: AtomicBool::new(false),
            busy_poll,
            max_batch_delay,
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

    /// Calls `action` under the lock, sends all that it has caused, and requests a tick.
    pub fn update_bridge<T>(
        &self,
        output: &mut Output,
        action: impl FnOnce(&mut Bridge, Instant, &mut Coalescer) -> T,
    ) -> T {
        let result = self.update_bridge_without_tick(output, action);
        self.tick_request.notify_one();
        result
    }

    /// Like [`Self::update_bridge`], for the update that every tick makes.
    pub fn update_bridge_without_tick<T>(
        &self,
        output: &mut Output,
        action: impl FnOnce(&mut Bridge, Instant, &mut Coalescer) -> T,
    ) -> T {
        let mut bridge = self.bridge.lock();
        let now = read_clock();
        // A datagram for each packet of a large batch costs the hosts more than XDP saves the gateway.
        let is_batching = bridge.moderator.is_active(now);
        bridge.agent.set_bundling_forced(is_batching);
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
        let _exit_guard = ExitGuard(self);
        raise_priority();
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
            let start_time = read_clock();
            // Each delivered segment can make the kernel queue another, so the queue is drained first.
            // The socket's buffer is larger, and a peer resends what it drops.
            let mut is_backlogged =
                has_packets && self.queues.len() == 1 && reader.read_batch(&self.queues[0])?;
            for _ in 1..MAX_DRAIN_BATCH_COUNT {
                if !is_backlogged || reader.packets.len() < MIN_DRAIN_PACKET_COUNT {
                    break;
                }
                self.update_bridge(&mut output, |bridge, now, packets| {
                    bridge.handle_packets(now, 0, reader.drain_packets(), packets)
                });
                is_backlogged = reader.read_batch(&self.queues[0])?;
            }
            let message_count = if has_datagrams {
                batch.receive(&self.socket)?
            } else {
                0
            };
            if message_count == 0 && reader.packets.is_empty() && !timeout.is_zero() {
                continue;
            }
            let is_moderated = self.update_bridge(&mut output, |bridge, now, packets| {
                bridge.handle_packets(now, 0, reader.drain_packets(), packets);
                if message_count > 0 {
                    bridge.prefetch_datagrams(batch.iter().map(|(_, bytes)| bytes));
                    for (source, bytes) in batch.iter() {
                        bridge.handle_datagram(now, source, bytes, packets);
                    }
                }
                if timeout.is_zero() {
                    bridge.handle_timeout(now, packets);
                }
                (self.planned_timeout).store(bridge.get_deadline().as_micros(), Ordering::Relaxed);
                bridge.moderator.is_active(now)
            });
            if is_moderated && !is_backlogged && message_count < RECEIVE_BATCH_LENGTH {
                self.wait_for_batch(start_time);
            }
        }
        Ok(())
    }

    fn run_queue(&self, index: usize) -> io::Result<()> {
        let _exit_guard = ExitGuard(self);
        raise_priority();
        let (mut output, mut reader) = (Output::default(), PacketReader::new());
        let sources = [self.queues[index].as_fd(), self.stop_waker.as_fd()];
        let mut busy_poll = self.busy_poll.clone();
        while !self.is_stopping.load(Ordering::Acquire) {
            if wait_for_input(sources, None, &mut busy_poll)?[0] {
                let start_time = read_clock();
                let is_backlogged = reader.read_batch(&self.queues[index])?;
                let is_moderated = self.update_bridge(&mut output, |bridge, now, packets| {
                    bridge.handle_packets(now, index as u8, reader.drain_packets(), packets);
                    bridge.moderator.is_active(now)
                });
                if is_moderated && !is_backlogged {
                    self.wait_for_batch(start_time);
                }
            }
        }
        Ok(())
    }

    fn wait_for_batch(&self, turn_start_time: Instant) {
        std::thread::sleep(
            self.max_batch_delay
                .saturating_sub(read_clock() - turn_start_time),
        );
    }
}

/// Gives the calling thread [`NICE_VALUE`], if it may and the operator has not chosen a value.
fn raise_priority() {
    if rustix::process::getpriority_process(None) == Ok(0) {
        let _ = rustix::process::setpriority_process(None, NICE_VALUE);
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

    /// Returns whether the batch is full.
    fn read_batch(&mut self, queue: &TunQueue) -> io::Result<bool> {
        let mut end = 0;
        while end < READ_BATCH_BYTES && self.packets.len() < MAX_READ_COUNT {
            let packet = match queue.read_packet(&mut self.buffer[end..]) {
                Err(error) if TunQueue::is_detached(&error) => {
                    std::thread::sleep(DETACHED_RETRY_INTERVAL);
                    None
                }
                result => result?,
            };
            let Some(packet) = packet else {
                return Ok(false);
            };
            let start = end + OFFLOAD_HEADER_LENGTH;
            end = start + packet.len();
            self.packets.push(start..end);
        }
        Ok(true)
    }

    fn drain_packets(&mut self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.packets.drain(..).map(|range| &self.buffer[range])
    }
}
