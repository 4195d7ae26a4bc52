//! The client and the server: ordinary TCP programs that run a script and record what they see.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::record::{End, Millis, Outcome, Recorder, Transport};
use crate::script::{
    BLOCK_LENGTH, CLIENT, Ending, SERVER, Script, find_flow_index, generate_bytes,
};

const CHUNK_LENGTH: usize = 32 << 10;

/// Connects `socket` to `address` through the incarnation `incarnation_index`, and runs the flow's script.
pub async fn run_client(
    recorder: Arc<Recorder>,
    flow_index: u32,
    incarnation_index: usize,
    socket: TcpSocket,
    address: SocketAddr,
) {
    let open_time = recorder.read_clock();
    // A proxy may be down, and the cluster may refuse a new connection.
    if let Ok(socket) = socket.connect(address).await {
        let incarnation = recorder.lock_record().incarnations[incarnation_index].clone();
        if incarnation.transport == Transport::Tun && incarnation.exit_time.is_some() {
            // Linux repeats a SYN, so the agent's successor may have opened this flow.
            let _ = SockRef::from(&socket).set_linger(Some(Duration::ZERO));
            return;
        }
        let end = End {
            incarnation_index,
            open_time,
            port: socket.local_addr().unwrap().port(),
            ..End::default()
        };
        Connection::run_script(&recorder, socket, flow_index, CLIENT, end).await;
    }
}

/// Accepts the connections of the incarnation `incarnation_index`.
pub async fn run_server(
    recorder: Arc<Recorder>,
    listener: std::net::TcpListener,
    incarnation_index: usize,
) {
    listener.set_nonblocking(true).unwrap();
    let listener = TcpListener::from_std(listener).unwrap();
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        let recorder = recorder.clone();
        tokio::spawn(async move {
            let open_time = recorder.read_clock();
            let mut end = End {
                incarnation_index,
                open_time,
                ..End::default()
            };
            let mut block = [0; BLOCK_LENGTH];
            let result = socket.read_exact(&mut block).await;
            let flow_count = recorder.lock_record().flows.len() as u32;
            let flow_index = find_flow_index(&block).filter(|index| {
                *index < flow_count && generate_bytes(*index, CLIENT, 0, BLOCK_LENGTH) == block
            });
            end.outcome = match (result, flow_index) {
                (Ok(_), Some(flow_index)) => {
                    // `serve` connects before the handshake, so only this block shows an established flow.
                    end.open_time = recorder.read_clock();
                    end.received_length = BLOCK_LENGTH;
                    return Connection::run_script(&recorder, socket, flow_index, SERVER, end)
                        .await;
                }
                (Ok(_), None) => Outcome::WrongByte,
                (Err(error), _) if error.raw_os_error().is_some() => Outcome::Reset,
                (Err(_), _) => Outcome::EarlyEnd,
            };
            end.end_time = Some(recorder.read_clock());
            recorder.lock_record().unnamed_ends.push(end);
        });
    }
}

struct Connection<'a> {
    recorder: &'a Recorder,
    socket: TcpStream,
    flow_index: u32,
    side: usize,
    end_index: usize,
}

impl Connection<'_> {
    async fn run_script(
        recorder: &Recorder,
        socket: TcpStream,
        flow_index: u32,
        side: usize,
        end: End,
    ) {
        let (script, end_index) = {
            let flow = &mut recorder.lock_record().flows[flow_index as usize];
            flow.ends.push(end);
            (flow.script.clone(), flow.ends.len() - 1)
        };
        let connection = Connection {
            recorder,
            socket,
            flow_index,
            side,
            end_index,
        };
        let (Ok(outcome) | Err(outcome)) = connection.run_steps(&script).await;
        connection.update_end(|end, now| (end.outcome, end.end_time) = (outcome, Some(now)));
        if outcome != Outcome::Closed {
            // The socket may be reset already.
            let _ = SockRef::from(&connection.socket).set_linger(Some(Duration::ZERO));
        }
    }

    async fn run_steps(&self, script: &Script) -> Result<Outcome, Outcome> {
        self.socket.set_nodelay(true).or(Err(Outcome::Reset))?;
        let first_index = usize::from(self.side == SERVER);
        for (index, step) in script.steps.iter().enumerate().skip(first_index) {
            let write = async {
                if step.lengths[self.side] > 0 {
                    self.sleep_until(step.start_time).await?;
                    self.update_end(|end, now| end.write_times.insert(index, now));
                }
                self.write_bytes(step.lengths[self.side]).await
            };
            let read = async {
                if step.lengths[1 - self.side] > 0 {
                    self.sleep_until(step.read_time).await?;
                    self.read_bytes(step.lengths[1 - self.side]).await?;
                    self.update_end(|end, now| end.read_times.insert(index, now));
                }
                Ok(())
            };
            tokio::try_join!(write, read)?;
        }
        match script.ending {
            Ending::Abort { side } if side == self.side => return Ok(Outcome::Aborted),
            Ending::Abort { .. } => return self.read_end().await.and(Err(Outcome::EarlyEnd)),
            Ending::Close { side, tail_length } if side == self.side => {
                self.send_end()?;
                self.read_bytes(tail_length).await?;
                self.read_end().await?;
            }
            Ending::Close { tail_length, .. } => {
                self.read_end().await?;
                self.write_bytes(tail_length).await?;
                self.send_end()?;
            }
        }
        Ok(Outcome::Closed)
    }

    fn update_end<T>(&self, update: impl FnOnce(&mut End, Millis) -> T) -> T {
        let mut record = self.recorder.lock_record();
        let now = self.recorder.read_clock();
        record.progress_time = now;
        update(
            &mut record.flows[self.flow_index as usize].ends[self.end_index],
            now,
        )
    }

    async fn sleep_until(&self, time: Millis) -> Result<(), Outcome> {
        let deadline = *self.recorder.start.wait() + Duration::from_millis(time);
        tokio::select! {
            biased;
            () = tokio::time::sleep_until(deadline.into()) => Ok(()),
            _ = self.socket.ready(Interest::ERROR) => Err(Outcome::Reset),
        }
    }

    async fn write_bytes(&self, mut remaining_length: usize) -> Result<(), Outcome> {
        while remaining_length > 0 {
            let offset = self.update_end(|end, _| end.sent_length);
            let length = remaining_length.min(CHUNK_LENGTH);
            let bytes = generate_bytes(self.flow_index, self.side, offset, length);
            let write = || SockRef::from(&self.socket).send(&bytes);
            let result = self.socket.async_io(Interest::WRITABLE, write).await;
            let length = result.or(Err(Outcome::Reset))?;
            self.update_end(|end, _| end.sent_length += length);
            remaining_length -= length;
        }
        Ok(())
    }

    async fn read_chunk(&self, max_length: usize) -> Result<Vec<u8>, Outcome> {
        let mut bytes = vec![0; max_length.min(CHUNK_LENGTH)];
        let read = || std::io::Read::read(&mut &*SockRef::from(&self.socket), &mut bytes);
        let result = self.socket.async_io(Interest::READABLE, read).await;
        bytes.truncate(result.or(Err(Outcome::Reset))?);
        Ok(bytes)
    }

    async fn read_bytes(&self, mut remaining_length: usize) -> Result<(), Outcome> {
        while remaining_length > 0 {
            let bytes = self.read_chunk(remaining_length).await?;
            let offset = self.update_end(|end, _| end.received_length);
            if bytes.is_empty() {
                return Err(Outcome::EarlyEnd);
            }
            if bytes != generate_bytes(self.flow_index, 1 - self.side, offset, bytes.len()) {
                return Err(Outcome::WrongByte);
            }
            self.update_end(|end, _| end.received_length += bytes.len());
            remaining_length -= bytes.len();
        }
        Ok(())
    }

    async fn read_end(&self) -> Result<(), Outcome> {
        let is_end = self.read_chunk(1).await?.is_empty();
        is_end.then_some(()).ok_or(Outcome::WrongByte)
    }

    fn send_end(&self) -> Result<(), Outcome> {
        self.update_end(|end, now| end.shutdown_time = Some(now));
        let result = SockRef::from(&self.socket).shutdown(std::net::Shutdown::Write);
        result.or(Err(Outcome::Reset))
    }
}
