//! The client and server processes of the failover benchmark, which exchange 100-byte messages.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use pumice_io::read_clock;
use pumice_wire::Instant;
use rand::seq::SliceRandom;

use super::balancer::{BACKEND_PORT, SERVICE_ADDRESS};

/// Every sender's request is due within this time from the start.
pub const WINDOW: Duration = Duration::from_millis(200);
/// A flow without a response for this long counts as broken.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A client sends at most this many requests before it reads responses.
const BATCH_LENGTH: usize = 64;
const LISTENER: Token = Token(usize::MAX);

type Message = [u8; 100];

/// A connection, and the part of a message that it has received.
struct Flow {
    stream: TcpStream,
    message: Message,
    received_length: usize,
}

impl Flow {
    fn register(mut stream: TcpStream, poll: &Poll, index: usize, interest: Interest) -> Self {
        // A reset at the exit leaves no socket behind for the next run.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO)).unwrap();
        poll.registry()
            .register(&mut stream, Token(index), interest)
            .unwrap();
        Self {
            stream,
            message: [0; _],
            received_length: 0,
        }
    }

    /// Returns the message once it is complete. A failed connection never completes one.
    fn receive_message(&mut self) -> Option<Message> {
        self.received_length += self
            .stream
            .read(&mut self.message[self.received_length..])
            .ok()?;
        (self.received_length == self.message.len()).then(|| {
            self.received_length = 0;
            self.message
        })
    }
}

/// Echoes each message until it is killed.
pub fn run_server() {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(BATCH_LENGTH));
    let mut listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, BACKEND_PORT).into()).unwrap();
    rustix::net::listen(&listener, 4096).unwrap();
    poll.registry()
        .register(&mut listener, LISTENER, Interest::READABLE)
        .unwrap();
    println!("ready");
    let mut flows: Vec<Flow> = Vec::new();
    loop {
        poll.poll(&mut events, None).unwrap();
        for event in &events {
            if event.token() == LISTENER {
                while let Ok((stream, _)) = listener.accept() {
                    flows.push(Flow::register(
                        stream,
                        &poll,
                        flows.len(),
                        Interest::READABLE,
                    ));
                }
            } else if let flow = &mut flows[event.token().0]
                && let Some(message) = flow.receive_message()
            {
                // The client counts a missing response.
                let _ = flow.stream.write(&message);
            }
        }
    }
}

#[derive(clap::Args)]
pub struct ClientOptions {
    flow_count: usize,
    sender_count: usize,
    /// New connections a second.
    connection_rate: u32,
    /// The file that gets the storm's start, in microseconds of the monotonic clock.
    start_path: PathBuf,
}

struct Client {
    poll: Poll,
    events: Events,
    /// Each with its outstanding request and that request's due time.
    flows: Vec<(Flow, Option<(Message, Instant)>)>,
    /// From each request's due time to its verified response.
    stalls: Vec<Duration>,
}

impl Client {
    /// Calls `action` with each index below `count` and its due time, evenly over `duration` and
    /// whatever has been answered. Returns the stalls of the correct responses.
    fn run_schedule(
        &mut self,
        count: usize,
        (start_time, duration): (Instant, Duration),
        mut action: impl FnMut(&mut Self, usize, Instant),
    ) -> Vec<Duration> {
        let get_due_time =
            |index: usize| start_time + duration.mul_f64(index as f64 / count as f64);
        let (mut next_index, deadline) = (0, start_time + duration + RESPONSE_TIMEOUT);
        while let now = read_clock()
            && now < deadline
            && self.stalls.len() < count
        {
            for index in (next_index..count)
                .take(BATCH_LENGTH)
                .take_while(|index| get_due_time(*index) <= now)
            {
                action(self, index, get_due_time(index));
                next_index += 1;
            }
            let wake_time = if next_index < count {
                get_due_time(next_index)
            } else {
                deadline
            };
            self.handle_events(wake_time - wake_time.min(read_clock()));
        }
        std::mem::take(&mut self.stalls)
    }

    fn handle_events(&mut self, timeout: Duration) {
        if let Err(error) = self.poll.poll(&mut self.events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted);
        }
        for event in &self.events {
            let (flow, request) = &mut self.flows[event.token().0];
            if event.is_writable() {
                self.poll
                    .registry()
                    .reregister(&mut flow.stream, event.token(), Interest::READABLE)
                    .unwrap();
                *request = Some((send_request(flow), read_clock()));
            } else if let Some(response) = flow.receive_message()
                && let Some((message, due_time)) = request.take()
                && response == message
            {
                self.stalls.push(read_clock() - due_time);
            }
        }
    }
}

fn send_request(flow: &mut Flow) -> Message {
    let nonce: [u8; 8] = rand::random::<u64>().to_ne_bytes();
    let message = std::array::from_fn(|index| nonce[index % nonce.len()]);
    // A failed write leaves the request unanswered.
    let _ = flow.stream.write(&message);
    message
}

/// Opens the flows, runs the storm, and prints the stalls in microseconds.
pub fn run_client(options: &ClientOptions) {
    let mut client = Client {
        poll: Poll::new().unwrap(),
        events: Events::with_capacity(BATCH_LENGTH),
        flows: Vec::new(),
        stalls: Vec::new(),
    };
    let ramp_duration = Duration::from_secs(options.flow_count as u64) / options.connection_rate;
    let opened = client.run_schedule(
        options.flow_count,
        (read_clock(), ramp_duration),
        |client, index, _| {
            let stream = TcpStream::connect(SERVICE_ADDRESS).unwrap();
            client.flows.push((
                Flow::register(stream, &client.poll, index, Interest::WRITABLE),
                None,
            ));
        },
    );
    assert_eq!(
        opened.len(),
        options.flow_count,
        "flows that completed their first exchange"
    );
    let mut order: Vec<_> = (0..options.flow_count).collect();
    order.shuffle(&mut rand::rng());
    println!("ready");
    let start_micros = pumice_testbed::wait_for_value("the start time is written", || {
        fs::read_to_string(&options.start_path).ok()?.parse().ok()
    });
    let window = (Instant::from_micros(start_micros), WINDOW);
    let stalls = client.run_schedule(options.sender_count, window, |client, index, due_time| {
        let (flow, request) = &mut client.flows[order[index]];
        *request = Some((send_request(flow), due_time));
    });
    println!("end: {}", read_clock().as_micros());
    let stalls: Vec<_> = stalls
        .iter()
        .map(|stall| stall.as_micros().to_string())
        .collect();
    println!("stalls: {}", stalls.join(" "));
    // Closing the flows would disturb the other clients.
    std::thread::sleep(pumice_testbed::TIMEOUT);
}
