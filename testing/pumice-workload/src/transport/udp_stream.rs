//! One end of a UDP flow of the load: a byte stream with at most one unacknowledged datagram.
//!
//! The opening, each byte and the close are one unit of the stream. A datagram with units is repeated after 200 ms,
//! doubling, until the peer acknowledges them.

use std::time::Duration;

use pumice_agent::{EventKind, FlowError};
use pumice_wire::codec::Field;
use pumice_wire::{Instant, SessionId, Tuple, wire_struct};

const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
/// With it, a datagram's frame fits the default `path_mtu`.
const MAX_PAYLOAD_LENGTH: usize = 1100;

wire_struct! {
    /// The start of each UDP payload.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) struct StreamHeader {
        /// Names the flow at both ends, whatever its addresses have become.
        pub session_id: SessionId,
        /// The number of the first unit. Unit 0 of an opener is the opening.
        pub offset: u64,
        /// The units that the sender has received.
        pub received_count: u64,
        pub is_opening: bool,
        /// Whether the close follows the payload.
        pub is_closing: bool,
        /// Whether the sender has no such flow.
        pub is_reset: bool,
    }
}

impl StreamHeader {
    /// The header of a UDP `payload`, and the stream's bytes in it.
    pub fn parse(mut payload: &[u8]) -> Option<(Self, &[u8])> {
        Some((Self::read(&mut payload).ok()?, payload))
    }

    /// The units of a datagram with this header and `bytes`.
    pub fn count_units(&self, bytes: &[u8]) -> u64 {
        u64::from(self.is_opening) + bytes.len() as u64 + u64::from(self.is_closing)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The opener waits for the first answer.
    Opening,
    /// The acceptor has answered the opening, and tells its application with the first byte.
    Answered,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Close {
    NotWritten,
    Written,
    Acknowledged,
}

/// The repetitions of the unacknowledged datagram.
#[derive(Clone, Copy, Debug)]
struct Retry {
    first_sent_at: Instant,
    timeout: Duration,
    deadline: Instant,
}

#[derive(Debug)]
pub(super) struct UdpStream {
    /// That of the datagrams which this end sends. An acceptor's follows the opener's latest datagram.
    pub tuple: Tuple,
    pub token: u64,
    pub last_receive_time: Instant,
    phase: Phase,
    acknowledged_count: u64,
    unacknowledged_bytes: Vec<u8>,
    close: Close,
    retry: Option<Retry>,
    received_count: u64,
    unread_bytes: Vec<u8>,
    is_peer_closed: bool,
    is_acknowledgment_due: bool,
}

impl UdpStream {
    pub fn new(now: Instant, tuple: Tuple, token: u64, is_opener: bool) -> Self {
        Self {
            tuple,
            token,
            last_receive_time: now,
            phase: [Phase::Answered, Phase::Opening][usize::from(is_opener)],
            acknowledged_count: 0,
            unacknowledged_bytes: Vec::new(),
            close: Close::NotWritten,
            retry: None,
            received_count: 0,
            unread_bytes: Vec::new(),
            is_peer_closed: false,
            is_acknowledgment_due: false,
        }
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.unacknowledged_bytes.extend(bytes);
    }

    /// The length that it has read, which is 0 at the end of the stream. It is `None` if nothing has arrived.
    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let length = buffer.len().min(self.unread_bytes.len());
        buffer[..length].copy_from_slice(self.unread_bytes.drain(..length).as_slice());
        (length > 0 || self.is_peer_closed).then_some(length)
    }

    pub fn shut_down(&mut self) {
        if self.close == Close::NotWritten {
            self.close = Close::Written;
        }
    }

    pub fn get_unacknowledged_length(&self) -> usize {
        self.unacknowledged_bytes.len()
    }

    pub fn is_awaiting_answer(&self) -> bool {
        self.phase == Phase::Opening
            || self.get_unacknowledged_length() > 0
            || self.close == Close::Written
    }

    /// When [`Self::poll_datagram`] repeats a datagram.
    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.retry?.deadline)
    }

    /// Whether a datagram has been unacknowledged for `user_timeout`.
    pub fn has_timed_out(&self, now: Instant, user_timeout: Duration) -> bool {
        (self.retry).is_some_and(|retry| now - retry.first_sent_at >= user_timeout)
    }

    /// Takes a datagram of the peer, and passes what the application must learn to `raise_event`.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        (header, bytes): (StreamHeader, &[u8]),
        mut raise_event: impl FnMut(EventKind),
    ) {
        if header.is_reset {
            // The peer forgets a flow once both ends have closed it, and its last acknowledgment may be lost.
            return raise_event(
                match self.is_peer_closed && self.close != Close::NotWritten {
                    true => EventKind::Closed,
                    false => EventKind::Failed(FlowError::ResetByPeer),
                },
            );
        }
        self.last_receive_time = now;
        let was_closed = self.is_closed();
        if let Some(count @ 1..) = header.received_count.checked_sub(self.acknowledged_count) {
            (self.acknowledged_count, self.retry) = (header.received_count, None);
            if self.phase == Phase::Opening {
                self.phase = Phase::Open;
                raise_event(EventKind::Connected);
            } else {
                let length = self.unacknowledged_bytes.len();
                self.unacknowledged_bytes
                    .drain(..length.min(count as usize));
                if count as usize > length {
                    self.close = Close::Acknowledged;
                }
                raise_event(EventKind::Acknowledged);
            }
        }
        let end = header.offset + header.count_units(bytes);
        self.is_acknowledgment_due |= end > header.offset;
        if (header.offset..end).contains(&self.received_count) {
            let known_length = (self.received_count - header.offset) as usize;
            self.unread_bytes.extend(&bytes[known_length..]);
            (self.received_count, self.is_peer_closed) = (end, header.is_closing);
            if !header.is_opening {
                raise_event(match std::mem::replace(&mut self.phase, Phase::Open) {
                    Phase::Answered => EventKind::Accepted(None),
                    _ => EventKind::Readable,
                });
            }
        }
        if self.is_closed() && !was_closed {
            raise_event(EventKind::Closed);
        }
    }

    /// The UDP payload that is due `now`, if one is. A datagram is repeated for the last time at `user_timeout`.
    pub fn poll_datagram(
        &mut self,
        now: Instant,
        session_id: SessionId,
        user_timeout: Duration,
    ) -> Option<Vec<u8>> {
        let has_units =
            self.is_awaiting_answer() && self.get_deadline().is_none_or(|time| time <= now);
        if !std::mem::take(&mut self.is_acknowledgment_due) && !has_units {
            return None;
        }
        let length =
            usize::from(has_units) * self.unacknowledged_bytes.len().min(MAX_PAYLOAD_LENGTH);
        if has_units {
            let (first_sent_at, timeout) = (self.retry).map_or((now, FIRST_TIMEOUT), |retry| {
                (retry.first_sent_at, 2 * retry.timeout)
            });
            self.retry = Some(Retry {
                first_sent_at,
                timeout,
                deadline: (now + timeout).min(first_sent_at + user_timeout),
            });
        }
        let header = StreamHeader {
            session_id,
            offset: self.acknowledged_count,
            received_count: self.received_count,
            is_opening: self.phase == Phase::Opening,
            is_closing: has_units
                && self.close == Close::Written
                && length == self.unacknowledged_bytes.len(),
            is_reset: false,
        };
        let mut payload = pumice_wire::codec::encode(&header);
        payload.extend(&self.unacknowledged_bytes[..length]);
        Some(payload)
    }

    fn is_closed(&self) -> bool {
        self.is_peer_closed && self.close == Close::Acknowledged
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const USER_TIMEOUT: Duration = Duration::from_secs(3);

    fn create_stream(is_opener: bool) -> UdpStream {
        let address = std::net::SocketAddr::from(([192, 0, 2, 1], 1)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        UdpStream::new(Instant::ZERO, tuple, 1, is_opener)
    }

    #[test]
    fn datagram_is_repeated_after_200_ms_doubling_until_the_user_timeout() {
        let mut stream = create_stream(true);
        let get_instant = |millis: u64| Instant::from_micros(millis * 1000);
        let send_times = (0..3000).filter(|&millis| {
            stream
                .poll_datagram(get_instant(millis), SessionId(1), USER_TIMEOUT)
                .is_some()
        });
        assert_eq!(Vec::from_iter(send_times), [0, 200, 600, 1400]);
        assert!(!stream.has_timed_out(get_instant(2999), USER_TIMEOUT));
        assert!(stream.has_timed_out(get_instant(3000), USER_TIMEOUT));
    }

    #[test]
    fn bytes_arrive_once_and_in_order_despite_loss_duplicates_and_reordering() {
        for seed in 0..200 {
            let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
            let messages =
                [(); 2].map(|()| Vec::from_iter((0..3000).map(|_| random.random::<u8>())));
            let mut streams = [create_stream(true), create_stream(false)];
            let (mut received, mut closed_counts) = ([Vec::new(), Vec::new()], [0; 2]);
            let mut in_flight: Vec<(usize, Vec<u8>)> = Vec::new();
            for step in 0..5000 {
                let now = Instant::from_micros(step * 50_000);
                for (index, stream) in streams.iter_mut().enumerate() {
                    let payload =
                        stream.poll_datagram(now, SessionId(1), Duration::from_secs(1000));
                    let copy_count = [0, 1, 1, 1, 1, 1, 1, 2][random.random_range(0..8)];
                    in_flight.extend(
                        std::iter::repeat_n(payload, copy_count)
                            .flatten()
                            .map(|own| (1 - index, own)),
                    );
                }
                if in_flight.is_empty() || random.random() {
                    continue;
                }
                let (index, payload) =
                    in_flight.swap_remove(random.random_range(0..in_flight.len()));
                let (stream, mut events, mut buffer) = (&mut streams[index], Vec::new(), [0; 4096]);
                stream.handle_datagram(now, StreamHeader::parse(&payload).unwrap(), |kind| {
                    events.push(kind)
                });
                if events
                    .iter()
                    .any(|kind| matches!(kind, EventKind::Connected | EventKind::Accepted(_)))
                {
                    stream.write_bytes(&messages[index]);
                    stream.shut_down();
                }
                closed_counts[index] += events
                    .iter()
                    .filter(|&&kind| kind == EventKind::Closed)
                    .count();
                let length = stream.read_bytes(&mut buffer).unwrap_or(0);
                received[index].extend(&buffer[..length]);
            }
            received.reverse();
            assert_eq!((received, closed_counts), (messages, [1, 1]), "seed {seed}");
        }
    }
}
