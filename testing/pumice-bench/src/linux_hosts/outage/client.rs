//! A client process, which exchanges messages on its flows when the benchmark tells it to.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use mio::{Events, Interest, Poll};
use pumice_io::read_clock;
use pumice_testbed::{Namespace, Process, TIMEOUT};
use pumice_wire::Instant;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::SERVICE_ADDRESSES;
use crate::linux_hosts::exchanges::{BATCH_LENGTH, Flow, Message, RESPONSE_TIMEOUT, send_request};

/// An exchange of this length has waited for a fault or a retransmission.
const MIN_STALL: Duration = Duration::from_millis(100);
/// Linux doubles the time between two retransmissions up to this.
const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(120);
/// Each connection takes a round trip.
const CONNECT_THREAD_COUNT: usize = 50;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// When some flows of a client send.
#[derive(Serialize, Deserialize)]
pub struct Schedule {
    pub flow_indexes: Vec<usize>,
    /// The first requests are evenly spread over `window`, from this time of the monotonic clock.
    pub start_micros: u64,
    pub window: Duration,
    /// If present, a flow sends again this long after each response, until [`Client::collect_results`].
    pub pause: Option<Duration>,
}

/// What one flow of a [`Schedule`] has seen.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct FlowResult {
    /// The longest time from a request's due time to its verified response.
    pub longest_exchange: Duration,
    /// The end of the last exchange of at least [`MIN_STALL`], or 0.
    pub stall_end_micros: u64,
    /// Whether a request had no correct response within [`RESPONSE_TIMEOUT`] of its first retransmission
    /// after the schedule's end.
    pub is_broken: bool,
}

/// The benchmark's handle of a client process.
pub struct Client {
    /// The local address of each flow. The IP versions alternate.
    pub addresses: Vec<SocketAddr>,
    stream: BufReader<UnixStream>,
    _process: Process,
}

impl Client {
    /// Starts a process in each of `hosts`, and waits until each has opened `flow_count` flows.
    pub fn start_all(hosts: &[Namespace], directory: &Path, flow_count: usize) -> Vec<Self> {
        let path = directory.join("clients.sock");
        let (listener, program) = (UnixListener::bind(&path), std::env::current_exe());
        let (listener, program) = (listener.unwrap(), program.unwrap());
        let command_line = format!(
            "{} client {} {flow_count}",
            program.display(),
            path.display()
        );
        let mut clients = Vec::from_iter(hosts.iter().map(|host| Self {
            addresses: Vec::new(),
            _process: host.start(&command_line),
            stream: BufReader::new(listener.accept().unwrap().0),
        }));
        for client in &mut clients {
            client.addresses = read_line(&mut client.stream).expect("the client has failed");
        }
        clients
    }

    pub fn start_schedule(&mut self, schedule: &Schedule) {
        write_line(self.stream.get_ref(), &Some(schedule));
    }

    /// Ends the repetitions of the schedule. The results are in the order of its `flow_indexes`.
    pub fn collect_results(clients: &mut [Self]) -> Vec<Vec<FlowResult>> {
        for client in &*clients {
            write_line(client.stream.get_ref(), &None::<Schedule>);
        }
        let results = clients
            .iter_mut()
            .map(|client| read_line(&mut client.stream));
        (results.collect::<Option<_>>()).expect("a client has failed")
    }
}

fn write_line(mut stream: &UnixStream, value: &impl Serialize) {
    let line = serde_json::to_string(value).unwrap() + "\n";
    stream.write_all(line.as_bytes()).unwrap();
}

fn read_line<T: DeserializeOwned>(stream: &mut BufReader<UnixStream>) -> Option<T> {
    serde_json::from_str(&stream.lines().next()?.ok()?).ok()
}

/// Opens `flow_count` flows, and then runs the schedules from the socket at `path` until it closes.
pub fn run_client(path: &Path, flow_count: usize) {
    let (stream, mut poll) = (UnixStream::connect(path).unwrap(), Poll::new().unwrap());
    let mut addresses = Vec::new();
    let streams = open_streams(flow_count).into_iter().enumerate();
    let mut flows = Vec::from_iter(streams.map(|(index, stream)| {
        stream.set_nonblocking(true).unwrap();
        addresses.push(stream.local_addr().unwrap());
        let stream = mio::net::TcpStream::from_std(stream);
        Flow::register(stream, &poll, index, Interest::READABLE)
    }));
    write_line(&stream, &addresses);
    let (sender, commands) = mpsc::channel::<Option<Schedule>>();
    let mut reader = BufReader::new(stream.try_clone().unwrap());
    std::thread::spawn(move || {
        std::iter::from_fn(|| read_line(&mut reader)).try_for_each(|command| sender.send(command))
    });
    while let Ok(Some(schedule)) = commands.recv() {
        let results = run_schedule(&schedule, &mut flows, &mut poll, &commands);
        write_line(&stream, &results);
    }
}

fn open_streams(count: usize) -> Vec<TcpStream> {
    let services = Vec::from_iter(SERVICE_ADDRESSES.into_iter().cycle().take(count));
    let open_stream = |service| TcpStream::connect_timeout(service, TIMEOUT).unwrap();
    std::thread::scope(|scope| {
        let chunks = services.chunks(count.div_ceil(CONNECT_THREAD_COUNT));
        let threads = Vec::from_iter(
            chunks.map(|chunk| scope.spawn(move || Vec::from_iter(chunk.iter().map(open_stream)))),
        );
        Vec::from_iter(
            threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap()),
        )
    })
}

/// Returns after the next of `commands`, once every request is answered or has timed out.
fn run_schedule(
    schedule: &Schedule,
    flows: &mut [Flow],
    poll: &mut Poll,
    commands: &Receiver<Option<Schedule>>,
) -> Vec<FlowResult> {
    let (start, indexes) = (
        Instant::from_micros(schedule.start_micros),
        &schedule.flow_indexes,
    );
    let mut due_requests = VecDeque::from_iter(
        indexes
            .iter()
            .zip(0..)
            .map(|(&index, rank)| (start + schedule.window * rank / indexes.len() as u32, index)),
    );
    let mut requests: Vec<Option<(Message, Instant)>> = vec![None; flows.len()];
    let mut results = vec![FlowResult::default(); flows.len()];
    let (mut events, mut pending_count) = (Events::with_capacity(BATCH_LENGTH), 0);
    let mut deadline = None;
    while deadline.is_none_or(|deadline| {
        read_clock() < deadline && (pending_count > 0 || !due_requests.is_empty())
    }) {
        let now = read_clock();
        if deadline.is_none() && !matches!(commands.try_recv(), Err(TryRecvError::Empty)) {
            // A flow that has waited for some time retransmits within as much again.
            let end = now.max(start + schedule.window);
            let backoff = (end - start).min(MAX_RETRANSMISSION_INTERVAL);
            deadline = Some(end + backoff + RESPONSE_TIMEOUT);
        }
        let due_count = (due_requests.iter().take(BATCH_LENGTH))
            .take_while(|(time, _)| *time <= now)
            .count();
        for (due_time, index) in due_requests.drain(..due_count) {
            requests[index] = Some((send_request(&mut flows[index]), due_time));
            pending_count += 1;
        }
        let wake_time = (due_requests.front()).map_or(Instant::MAX, |&(time, _)| time);
        let timeout = (wake_time - wake_time.min(read_clock())).min(STOP_POLL_INTERVAL);
        if let Err(error) = poll.poll(&mut events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted);
        }
        for index in events.iter().map(|event| event.token().0) {
            if let Some(response) = flows[index].receive_message()
                && let Some((_, due_time)) = requests[index].take_if(|(sent, _)| *sent == response)
            {
                let (now, result) = (read_clock(), &mut results[index]);
                result.longest_exchange = result.longest_exchange.max(now - due_time);
                if now - due_time >= MIN_STALL {
                    result.stall_end_micros = now.as_micros();
                }
                pending_count -= 1;
                let pause = schedule.pause.filter(|_| deadline.is_none());
                due_requests.extend(pause.map(|pause| (now + pause, index)));
            }
        }
    }
    Vec::from_iter(indexes.iter().map(|&index| FlowResult {
        is_broken: requests[index].is_some(),
        ..results[index]
    }))
}
