//! Paces the handshakes with a server, so that a full accept queue drops SYNs and not final ACKs.
//!
//! A server answers every SYN that finds room in its queue, and drops the final ACKs of all but the first
//! few. Such a connection looks established, and is later reset. So few handshakes are in flight while many
//! go unanswered, and a new socket replaces each of those: the kernel would repeat many SYNs at the same tick.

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
/// The limit grows by one after this many answers, so it shrinks only if over a third of the SYNs time out.
const GROWTH_INTERVAL: usize = 2;
/// A limit of one, which a saturated server needs, grows only after this many consecutive answers.
const RECOVERY_INTERVAL: usize = 8;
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

    /// Like [`HostAddress::connect_with`]. `timeout` includes the wait behind earlier calls.
    pub async fn connect_server(&self, timeout: Duration) -> io::Result<TcpStream> {
        let connect_address = |address| {
            let queue = self.get_queue(address);
            async move { queue.connect_address(address).await }
        };
        let socket = self.server.connect_with(timeout, connect_address).await?;
        // `try_write` fails until the runtime has polled the socket.
        socket.writable().await?;
        Ok(socket)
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
            // The runtime may notice the caller's timer or this one before the handshake, and the server would
            // then accept a reset connection. On loopback, the handshake completes within `start_connect`.
            if has_completed_connect(&socket)?
                || timeout(attempt_timeout, socket.writable()).await.is_ok()
                || has_completed_connect(&socket)?
            {
                let has_waiters = self.head.try_lock().is_err();
                (self.window.lock()).handle_answer(start_time.elapsed(), has_waiters);
                return finish_connect(socket);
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
        self.growth_count += usize::from(has_waiters || self.limit < INITIAL_LIMIT);
        let interval = match self.limit {
            1 => RECOVERY_INTERVAL,
            _ => GROWTH_INTERVAL,
        };
        if self.growth_count == interval {
            (self.limit, self.growth_count) = (self.limit + 1, 0);
        }
    }

    /// Records a SYN that had no answer for `timeout`, and returns whether its attempt keeps its slot.
    /// A lost packet costs one slot. A full queue leaves every SYN unanswered, and so only one slot.
    fn handle_timeout(&mut self, timeout: Duration) -> bool {
        self.timeout = (2 * timeout).clamp(self.timeout, MAX_TIMEOUT);
        // The unused slots of an earlier burst must not delay the reaction to a full queue.
        self.limit = (self.limit - 1).clamp(1, self.attempt_count + INITIAL_LIMIT);
        if self.limit == 1 {
            self.growth_count = 0;
        }
        self.attempt_count <= self.limit
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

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
    fn saturated_server_keeps_a_limit_of_one() {
        let mut window = HandshakeWindow {
            attempt_count: 1,
            limit: 1,
            ..HandshakeWindow::default()
        };
        for _ in 0..10 {
            (1..RECOVERY_INTERVAL).for_each(|_| window.handle_answer(Duration::ZERO, true));
            assert_eq!(window.limit, 1);
            assert!(window.handle_timeout(MIN_TIMEOUT));
        }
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

    #[tokio::test]
    async fn expired_timeout_resets_no_completed_handshake() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let pacer = ConnectPacer::new(address.into());
        let queue = pacer.get_queue(address);
        queue.window.lock().limit = 1;
        let slot = queue.acquire_slot().await;
        let mut attempt = std::pin::pin!(pacer.connect_server(MIN_TIMEOUT));
        // One poll starts the timer. The slot is released only after its expiry.
        tokio::select! {
            biased;
            result = &mut attempt => panic!("the attempt has ended without a slot: {result:?}"),
            () = std::future::ready(()) => {}
        }
        tokio::time::sleep(2 * MIN_TIMEOUT).await;
        drop(slot);
        match attempt.await {
            Ok(socket) => assert_eq!(socket.try_write(&[7]).unwrap(), 1),
            Err(error) => assert!(listener.accept().is_err(), "accepted despite: {error}"),
        }
    }

    /// Returns the median number of round trips for which `arrival_count` connections per round trip
    /// wait before their successful SYN, if the path loses `loss_percent` of the handshakes.
    fn simulate_median_wait(arrival_count: usize, loss_percent: u32, seed: u64) -> usize {
        const ROUND_COUNT: usize = 40;
        let (mut window, round_trip) = (HandshakeWindow::default(), Duration::from_millis(100));
        let mut rng = StdRng::seed_from_u64(seed);
        window.handle_answer(round_trip, false);
        // An attempt is its arrival round. One in flight also has its last round, and a timeout if it is lost.
        let (mut waiting, mut in_flight, mut waits) = (VecDeque::new(), Vec::new(), Vec::new());
        let mut round = 0;
        while waits.len() < ROUND_COUNT * arrival_count {
            if round < ROUND_COUNT {
                waiting.extend(std::iter::repeat_n(round, arrival_count));
            }
            while !waiting.is_empty() && window.try_start_attempt() {
                let timeout = rng
                    .random_ratio(loss_percent, 100)
                    .then_some(window.timeout);
                let duration = timeout.unwrap_or(round_trip).div_duration_f32(round_trip);
                let arrival_round = waiting.pop_front().unwrap();
                in_flight.push((arrival_round, round + duration.round() as usize, timeout));
            }
            round += 1;
            for (arrival_round, _, timeout) in in_flight.extract_if(.., |entry| entry.1 == round) {
                if let Some(timeout) = timeout {
                    window.handle_timeout(timeout);
                    waiting.push_front(arrival_round);
                } else {
                    window.handle_answer(round_trip, !waiting.is_empty());
                    waits.push(round - 1 - arrival_round);
                }
                window.attempt_count -= 1;
            }
        }
        waits.sort_unstable();
        waits[waits.len() / 2]
    }

    #[test]
    fn window_keeps_up_with_arrivals_on_a_long_or_lossy_path() {
        for (arrival_count, loss_percent) in [(10, 10), (50, 10), (50, 4), (1, 19), (120, 0)] {
            for seed in 0..20 {
                let wait = simulate_median_wait(arrival_count, loss_percent, seed);
                assert!(
                    wait <= 1,
                    "{arrival_count}, {loss_percent}%, seed {seed}: {wait}"
                );
            }
        }
    }
}
