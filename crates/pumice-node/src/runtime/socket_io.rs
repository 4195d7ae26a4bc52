//! Moves datagrams between sockets and a sans-I/O state machine.

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use pumice_io::{
    ReceiveBatch, SendBatch, SendReport, Transmit, UdpSocket, read_clock, write_before_deadline,
};
use pumice_wire::{DatagramFlags, Instant, Outbox};

use super::xdp::{RawSender, ReceiveRing};

/// Messages in one `recvmmsg`. The call's fixed cost is then under 2% of the datagrams' own.
const RECEIVE_BATCH_SIZE: usize = 32;
/// A datagram takes one unit of a work budget, and one more for each this many bytes, which is
/// about one small inner packet.
const BYTES_PER_WORK_UNIT: usize = 128;
/// A storm arrives several times faster than it is recovered, and its misses must move to the scheduler before
/// a ring overflows. So a datagram of a ring that the scheduler paces, or drops as a repeat, takes this fraction of its units.
const QUEUED_WORK_DIVISOR: usize = 32;
const SEND_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The datagrams of one thread.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SocketCounters {
    pub(crate) received_count: u64,
    pub(crate) sent_count: u64,
    /// Refused by the kernel, or dropped for a full send buffer.
    pub(crate) send_failure_count: u64,
    /// Dropped by the kernel for a full receive queue.
    pub(crate) overflow_count: u64,
    pub(crate) queued_bytes: u64,
    pub(crate) queue_capacity_bytes: u64,
}

/// A queue of received datagrams.
pub(super) trait DatagramSource {
    /// As [`ReceiveBatch::receive`].
    fn fill_batch(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize>;
}

impl DatagramSource for &UdpSocket {
    fn fill_batch(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        batch.receive(self)
    }
}

impl DatagramSource for &mut ReceiveRing {
    fn fill_batch(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        Ok(self.receive(batch))
    }
}

pub(super) struct SocketIo {
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    raw_sender: Option<RawSender>,
    counters: SocketCounters,
    next_warning_time: Instant,
}

impl SocketIo {
    pub(super) fn new(raw_sender: Option<RawSender>) -> Self {
        Self {
            receive_batch: ReceiveBatch::for_gro(RECEIVE_BATCH_SIZE),
            send_batch: SendBatch::new(),
            raw_sender,
            counters: SocketCounters::default(),
            next_warning_time: Instant::ZERO,
        }
    }

    /// Passes batches of datagrams to `handle_batch` until `source` is empty or `work_budget` is spent, and
    /// returns whether more may be queued.
    pub(super) fn receive(
        &mut self,
        source: impl DatagramSource,
        work_budget: usize,
        mut handle_batch: impl FnMut(Instant, &ReceiveBatch),
    ) -> io::Result<bool> {
        self.receive_and_queue(source, work_budget, |now, batch| {
            handle_batch(now, batch);
            0
        })
    }

    /// Like [`Self::receive`]. `handle_batch` returns how many packets the scheduler paces instead.
    pub(super) fn receive_and_queue(
        &mut self,
        mut source: impl DatagramSource,
        mut work_budget: usize,
        mut handle_batch: impl FnMut(Instant, &ReceiveBatch) -> usize,
    ) -> io::Result<bool> {
        while work_budget > 0 {
            let message_count = source.fill_batch(&mut self.receive_batch)?;
            // Read after the call, so that a pause of the process cannot leave a lease looking valid.
            let now = read_clock();
            let queued_count = handle_batch(now, &self.receive_batch).min(message_count);
            let mut work = 0;
            for (_, payload) in self.receive_batch.iter() {
                self.counters.received_count += 1;
                work += 1 + payload.len() / BYTES_PER_WORK_UNIT;
            }
            // Messages count too, or a flood of empty ones would never end the turn.
            work = work.max(message_count);
            let queued_work = work * queued_count / message_count.max(1);
            work -= queued_work - queued_work.div_ceil(QUEUED_WORK_DIVISOR);
            work_budget = work_budget.saturating_sub(work);
            if !self.receive_batch.is_full() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sends the contents of `outbox` and clears it. Datagrams with the flag ANYCAST leave from
    /// `anycast_socket`, if there is one. `observe_bundle` gets the destination of each bundle.
    pub(super) fn send(
        &mut self,
        (socket, anycast_socket): (&UdpSocket, Option<&UdpSocket>),
        outbox: &mut Outbox,
        now: Instant,
        mut observe_bundle: impl FnMut(SocketAddr),
    ) {
        let pending = outbox.finish();
        // Bundles go first, so that inside endpoints answer while the single datagrams are sent.
        // Sent last, each query would just miss the next turn, and wait for all of it.
        let bundles = pending.clone().filter(|transmit| transmit.is_bundled);
        let singles = pending.filter(|transmit| !transmit.is_bundled);
        let transmits = bundles.chain(singles).map(|transmit| Transmit {
            destination: transmit.destination,
            payload: transmit.bytes,
            is_coalescible: transmit.is_bundled,
        });
        let is_anycast = |transmit: &Transmit<'_>| {
            anycast_socket.is_some() && transmit.payload[1] & DatagramFlags::ANYCAST.bits() != 0
        };
        let anycast_transmits = transmits.clone().filter(is_anycast);
        let transmits = transmits
            .filter(|transmit| !is_anycast(transmit))
            .inspect(|transmit| {
                if transmit.is_coalescible {
                    observe_bundle(transmit.destination);
                }
            });
        self.send_transmits(socket, transmits, now);
        if let Some((socket, transmits)) = anycast_socket.zip(Some(anycast_transmits)) {
            self.send_transmits(socket, transmits, now);
        }
        outbox.clear();
    }

    fn send_transmits<'a>(
        &mut self,
        socket: &UdpSocket,
        transmits: impl Iterator<Item = Transmit<'a>>,
        now: Instant,
    ) {
        let report = match &mut self.raw_sender {
            Some(sender) => sender.send(now, (&mut self.send_batch, socket), transmits),
            None => self.send_batch.send(socket, transmits),
        };
        self.counters.sent_count += report.sent_count as u64;
        self.counters.send_failure_count += report.dropped_count as u64;
        if let Some(error) = report.last_error
            && now >= self.next_warning_time
        {
            self.next_warning_time = now + SEND_WARNING_INTERVAL;
            let (source, total_count) = (socket.local_address(), self.counters.send_failure_count);
            tracing::warn!(%source, total_count, %error, "cannot send some datagrams");
        }
    }

    /// Sends one IP packet to a plain peer, at the latest in the next [`Self::send`].
    pub(super) fn send_plain_packet(&mut self, device: BorrowedFd<'_>, packet: &[u8]) {
        let mut report = SendReport::default();
        if !(self.raw_sender.as_mut())
            .is_some_and(|sender| sender.push_plain_packet(packet, &mut report))
        {
            match write_before_deadline(device, packet) {
                Ok(()) => report.sent_count += 1,
                Err(_) => report.dropped_count += 1,
            }
        }
        self.counters.sent_count += report.sent_count as u64;
        self.counters.send_failure_count += report.dropped_count as u64;
    }

    /// The counters, with the kernel's drops and queues at `sockets`.
    pub(super) fn get_counters<'a>(
        &self,
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
    ) -> SocketCounters {
        let statuses = sockets
            .into_iter()
            .flat_map(UdpSocket::get_receive_queue_status);
        let mut counters = self.counters;
        for status in statuses {
            counters.overflow_count += u64::from(status.dropped_count);
            counters.queued_bytes += u64::from(status.queued_bytes);
            counters.queue_capacity_bytes += u64::from(status.capacity_bytes);
        }
        counters
    }
}
