//! Paces the handshakes with a server, so that a full accept queue drops SYNs and not final ACKs.
//!
//! A server answers every SYN that finds room in its queue, and drops the final ACKs of all but the first
//! few. Such a connection looks established, and is later reset. So few handshakes are in flight once one
//! goes unanswered, and a new socket replaces that one: the kernel would repeat many SYNs at the same tick.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::has_completed_connect;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::HostAddress;
use crate::resolver::{finish_connect, start_connect};

const INITIAL_LIMIT: usize = 16;
/// The limit grows by one after this many handshakes that others had to wait for.
const GROWTH_INTERVAL: usize = 8;
/// A saturated server's queue drains for this long before it is filled again.
const MIN_TIMEOUT: Duration = Duration::from_millis(20);
/// With the kernel's retransmission after 1 s, a stalled server gets a SYN each second.
const MAX_TIMEOUT: Duration = Duration::from_secs(2);
/// From this many addresses on, a new one replaces the idle ones.
const MAX_IDLE_QUEUE_COUNT: usize = 64;

/// Connects to each of a server's addresses at the rate at which that one answers.
#[derive(Debug)]
pub(super) struct ConnectPacer {
    server: HostAddress,
    queues: Mutex<HashMap<SocketAddr, Arc<AttemptQueue>>>,
}

impl ConnectPacer {
    pub fn new(server: HostAddress) -> Self {
        Self {
            server,
            queues: Mutex::default(),
        }
    }

    /// Like [`HostAddress::connect_tcp`]. `timeout` includes the wait behind earlier calls.
    pub async fn connect_server(&self, timeout: Duration) -> io::Result<TcpStream> {
        let connect_address = |address| {
            let queue = self.get_queue(address);
            async move { queue.connect_address(address).await }
        };
        self.server.connect_with(timeout, connect_address).await
    }

    fn get_queue(&self, address: SocketAddr) -> Arc<AttemptQueue> {
        let mut queues = self.queues.lock();
        if queues.len() >= MAX_IDLE_QUEUE_COUNT && !queues.contains_key(&address) {
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        queues.entry(address).or_default().clone()
    }
}

#[derive(Debug, Default)]
struct AttemptQueue {
    window: Mutex<HandshakeWindow>,
    /// Held by the oldest attempt that waits for a slot.
    head: tokio::sync::Mutex<()>,
    slot_released: Notify,
}

impl AttemptQueue {
    async fn connect_address(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let mut slot = self.acquire_slot().await;
        loop {
            let (start_time, attempt_timeout) = (Instant::now(), self.window.lock().timeout);
            let socket = start_connect(address)?;
            // The runtime may notice the timer before the handshake, which the server must not see twice.
            if timeout(attempt_timeout, socket.writable()).await.is_ok()
                || has_completed_connect(&socket)?
            {
                let has_waiters = self.head.try_lock().is_err();
                (self.window.lock()).handle_answer(start_time.elapsed(), has_waiters);
                return finish_connect(socket).await;
            }
            drop(socket);
            if !self.window.lock().handle_timeout(attempt_timeout) {
                drop(slot);
                slot = self.acquire_slot().await;
            }
        }
    }

    async fn acquire_slot(&self) -> Slot<'_> {
        let _head = self.head.lock().await;
        while !self.window.lock().try_start_attempt() {
            self.slot_released.notified().await;
        }
        Slot(self)
    }
}

/// Counts as one attempt in flight until it is dropped.
struct Slot<'a>(&'a AttemptQueue);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.window.lock().attempt_count -= 1;
        self.0.slot_released.notify_one();
    }
}

/// How many handshakes may be in flight, and for how long.
#[derive(Debug)]
struct HandshakeWindow {
    attempt_count: usize,
    limit: usize,
    growth_count: usize,
    timeout: Duration,
}

impl Default for HandshakeWindow {
    fn default() -> Self {
        Self {
            attempt_count: 0,
            limit: INITIAL_LIMIT,
            growth_count: 0,
            timeout: MAX_TIMEOUT,
        }
    }
}

impl HandshakeWindow {
    fn try_start_attempt(&mut self) -> bool {
        let is_free = self.attempt_count < self.limit;
        self.attempt_count += usize::from(is_free);
        is_free
    }

    /// Records a SYN that was answered after `duration`.
    fn handle_answer(&mut self, duration: Duration, has_waiters: bool) {
        self.timeout = (4 * duration).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        self.growth_count += usize::from(has_waiters);
        if self.growth_count == GROWTH_INTERVAL {
            (self.limit, self.growth_count) = (self.limit + 1, 0);
        }
    }

    /// Records a SYN that had no answer for `timeout`, and returns whether its attempt keeps its slot.
    /// A lost packet costs one slot. A full queue leaves every SYN unanswered, and so only one slot.
    fn handle_timeout(&mut self, timeout: Duration) -> bool {
        self.timeout = (2 * timeout).clamp(self.timeout, MAX_TIMEOUT);
        self.limit = (self.attempt_count - 1).clamp(1, self.limit);
        self.growth_count = 0;
        self.attempt_count <= self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of attempts that were started.
    fn fill_window(window: &mut HandshakeWindow) -> usize {
        std::iter::from_fn(|| window.try_start_attempt().then_some(())).count()
    }

    #[test]
    fn full_accept_queue_leaves_one_attempt_whose_timeout_doubles() {
        let mut window = HandshakeWindow::default();
        window.handle_answer(Duration::ZERO, false);
        assert_eq!(fill_window(&mut window), INITIAL_LIMIT);
        while !window.handle_timeout(MIN_TIMEOUT) {
            window.attempt_count -= 1;
            assert_eq!(fill_window(&mut window), 0);
        }
        assert_eq!((window.attempt_count, window.timeout), (1, 2 * MIN_TIMEOUT));
        for _ in 0..10 {
            assert!(window.handle_timeout(window.timeout));
        }
        assert_eq!((window.limit, window.timeout), (1, MAX_TIMEOUT));
    }

    #[test]
    fn limit_grows_despite_random_loss_but_only_while_attempts_wait() {
        let (mut window, round_trip) = (HandshakeWindow::default(), Duration::from_millis(50));
        for has_waiters in [false, true] {
            assert_eq!(window.limit, INITIAL_LIMIT);
            for index in 1..=1000 {
                fill_window(&mut window);
                match has_waiters && index % 50 == 0 {
                    true => _ = window.handle_timeout(window.timeout),
                    false => window.handle_answer(round_trip, has_waiters),
                }
                window.attempt_count -= 1;
                assert!(window.timeout >= 4 * round_trip);
            }
        }
        assert!(window.limit > 100, "{window:?}");
    }
}
