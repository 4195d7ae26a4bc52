//! A link with a fixed delay, without `netem`.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pumice_io::tun::TunQueue;
use pumice_io::wait_readable;

use crate::Namespace;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Packets that are due within this time of each other are delivered in one batch.
const MIN_WAIT_TIME: Duration = Duration::from_micros(200);
const MAX_BATCH_LENGTH: usize = 64;

/// A TUN device in each of two namespaces. A thread for each direction carries packets until this is dropped.
pub struct DelayedLink {
    _queues: [Arc<TunQueue>; 2],
}

impl DelayedLink {
    /// Creates the device of each of `ends`, and brings it up. Each direction adds half of `round_trip`.
    pub fn start(ends: [(&Namespace, &str); 2], round_trip: Duration) -> Self {
        let queues = ends.map(|(host, device)| {
            let queue = host.call(|| TunQueue::open_without_offloads(device));
            host.run(&format!("ip link set {device} txqueuelen 10000 up"));
            Arc::new(queue.unwrap())
        });
        for indexes in [[0, 1], [1, 0]] {
            let queues = indexes.map(|index| Arc::downgrade(&queues[index]));
            // An error means that a namespace is being deleted.
            std::thread::spawn(move || carry_packets(queues, round_trip / 2));
        }
        Self { _queues: queues }
    }
}

fn carry_packets(queues: [Weak<TunQueue>; 2], delay: Duration) -> io::Result<()> {
    let (mut buffer, mut pending) = (vec![0; 1 << 16], VecDeque::new());
    while let [Some(input), Some(output)] = queues.each_ref().map(Weak::upgrade) {
        let mut has_work = false;
        for _ in 0..MAX_BATCH_LENGTH {
            let Some(length) = input.read_bytes(&mut buffer)? else {
                break;
            };
            pending.push_back((Instant::now() + delay, buffer[..length].to_vec()));
            has_work = true;
        }
        for _ in 0..MAX_BATCH_LENGTH {
            let Some((_, packet)) = pending.pop_front_if(|(time, _)| *time <= Instant::now())
            else {
                break;
            };
            output.write_packet(&packet)?;
            has_work = true;
        }
        match pending.is_empty() {
            _ if has_work => {}
            true => _ = wait_readable([input.as_fd()], Some(STOP_POLL_INTERVAL))?,
            false => std::thread::sleep(MIN_WAIT_TIME),
        }
    }
    Ok(())
}
