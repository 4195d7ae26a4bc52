//! The client and server processes of the failover benchmark, which exchange 100-byte messages.

use std::collections::HashMap;
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::Ipv6Addr;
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
/// The gateway fails this long before the storm, so that no request can still pass it.
pub const FAULT_LEAD_TIME: Duration = Duration::from_millis(10);
/// A flow without a response for this long counts as broken. TCP retransmits six times in 13 s.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
/// A client sends at most this many requests before it reads responses.
pub const BATCH_LENGTH: usize = 64;
const LISTENER: Token = Token(usize::MAX);

pub type Message = [u8; 100];

/// A connection, and the part of a message that it has received.
pub struct Flow {
    stream: TcpStream,
    message: Message,
    received_length: usize,
}

impl Flow {
    pub fn register(mut stream: TcpStream, poll: &Poll, index: usize, interest: Interest) -> Self {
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
    pub fn receive_message(&mut self) -> Option<Message> {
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
    let mut listener = TcpListener::bind((Ipv6Addr::UNSPECIFIED, BACKEND_PORT).into()).unwrap();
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
    /// The flows opened before the client reports that it is ready.
    early_count: usize,
    /// The flows opened afterwards, the last one at the time of the fault.
    late_count: usize,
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
    /// The start of each incomplete handshake, by the index of its flow.
    connect_times: HashMap<usize, Instant>,
    max_connect_time: Duration,
    /// The flows that await a handshake or a response.
    pending_count: usize,
    last_response_time: Instant,
    /// From each request's due time to its verified response.
    stalls: Vec<Duration>,
    /// The longest stall of a request that was due from `recovery_start` on.
    max_recovery_time: Duration,
    recovery_start: Instant,
}

impl Client {
    /// Calls `action` with each index below `count` and its due time, evenly over `duration` and
    /// whatever has been answered. Returns the stalls of the correct responses within `timeout`.
    fn run_schedule(
        &mut self,
        count: usize,
        (start_time, duration): (Instant, Duration),
        timeout: Duration,
        mut action: impl FnMut(&mut Self, usize, Instant),
    ) -> Vec<Duration> {
        let get_due_time =
            |index: usize| start_time + duration.mul_f64(index as f64 / count as f64);
        let (mut next_index, deadline) = (0, start_time + duration + timeout);
        while let now = read_clock()
            && now < deadline
            && (next_index < count || self.pending_count > 0)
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

    fn open_flow(&mut self) {
        let (stream, index) = (
            TcpStream::connect(SERVICE_ADDRESS).unwrap(),
            self.flows.len(),
        );
        let flow = Flow::register(stream, &self.poll, index, Interest::WRITABLE);
        self.flows.push((flow, None));
        self.connect_times.insert(index, read_clock());
        self.pending_count += 1;
    }

    fn handle_events(&mut self, timeout: Duration) {
        if let Err(error) = self.poll.poll(&mut self.events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted);
        }
        for event in &self.events {
            let (flow, request) = &mut self.flows[event.token().0];
            if event.is_writable() {
                let connect_time =
                    read_clock() - self.connect_times.remove(&event.token().0).unwrap();
                self.max_connect_time = self.max_connect_time.max(connect_time);
                self.poll
                    .registry()
                    .reregister(&mut flow.stream, event.token(), Interest::READABLE)
                    .unwrap();
                *request = Some((send_request(flow), read_clock()));
            } else if let Some(response) = flow.receive_message()
                && let Some((message, due_time)) = request.take()
                && response == message
            {
                self.last_response_time = read_clock();
                let stall = self.last_response_time - due_time;
                self.stalls.push(stall);
                if due_time >= self.recovery_start {
                    self.max_recovery_time = self.max_recovery_time.max(stall);
                }
                self.pending_count -= 1;
            }
        }
    }
}

pub fn send_request(flow: &mut Flow) -> Message {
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
        connect_times: HashMap::new(),
        max_connect_time: Duration::ZERO,
        pending_count: 0,
        last_response_time: Instant::ZERO,
        stalls: Vec::new(),
        max_recovery_time: Duration::ZERO,
        recovery_start: Instant::MAX,
    };
    let get_duration = |count| Duration::from_secs(count as u64) / options.connection_rate;
    let open_flow = |client: &mut Client, _, _| client.open_flow();
    let ramp = (read_clock(), get_duration(options.early_count));
    let opened = client.run_schedule(options.early_count, ramp, RESPONSE_TIMEOUT, open_flow);
    assert_eq!(
        opened.len(),
        options.early_count,
        "flows that completed their first exchange"
    );
    let mut order: Vec<_> = (0..options.early_count + options.late_count).collect();
    order.shuffle(&mut rand::rng());
    println!("ready");
    let start_micros = pumice_testbed::wait_for_value("the start time is written", || {
        fs::read_to_string(&options.start_path).ok()?.parse().ok()
    });
    let late_duration = get_duration(options.late_count);
    let late_micros = start_micros - (late_duration + FAULT_LEAD_TIME).as_micros() as u64;
    let late_ramp = (Instant::from_micros(late_micros), late_duration);
    client.run_schedule(options.late_count, late_ramp, FAULT_LEAD_TIME, open_flow);
    // A flow that is not established takes no part. One that awaits its first response sends nothing more.
    for &index in client.connect_times.keys() {
        let stream = &mut client.flows[index].0.stream;
        client.poll.registry().deregister(stream).unwrap();
        client.pending_count -= 1;
    }
    order.retain(|index| {
        let flow = client.flows.get(*index);
        flow.is_some_and(|(_, request)| request.is_none())
            && !client.connect_times.contains_key(index)
    });
    order.truncate(options.sender_count);
    let window = (Instant::from_micros(start_micros), WINDOW);
    // The router has failed over by then, so these requests reach the survivor with their first packet.
    client.recovery_start = window.0 + WINDOW / 2;
    let send = |client: &mut Client, index: usize, due_time| {
        let (flow, request) = &mut client.flows[order[index]];
        *request = Some((send_request(flow), due_time));
        client.pending_count += 1;
    };
    let stalls = client.run_schedule(order.len(), window, RESPONSE_TIMEOUT, send);
    println!("connect: {}", client.max_connect_time.as_millis());
    println!("recovery: {}", client.max_recovery_time.as_millis());
    println!("broken: {}", client.pending_count);
    println!("end: {}", client.last_response_time.as_micros());
    let stalls: Vec<_> = stalls
        .iter()
        .map(|stall| stall.as_micros().to_string())
        .collect();
    println!("stalls: {}", stalls.join(" "));
    // Closing the flows would disturb the other clients.
    std::thread::sleep(pumice_testbed::TIMEOUT);
}
