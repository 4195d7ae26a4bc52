//! JSON lines on a stream socket, without blocking.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) struct Channel {
    stream: UnixStream,
    /// The start of an incomplete line.
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Channel {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream,
            input: Vec::new(),
            output: Vec::new(),
        })
    }

    pub fn queue_message(&mut self, message: &impl Serialize) {
        serde_json::to_writer(&mut self.output, message).expect("messages have only string keys");
        self.output.push(b'\n');
    }

    /// Writes as much of the queued messages as the socket takes.
    pub fn flush_output(&mut self) -> io::Result<()> {
        match self.stream.write(&self.output) {
            Ok(length) => _ = self.output.drain(..length),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Makes the other end read the end of the stream.
    pub fn close(&self) {
        // It fails only if that end is gone.
        let _ = self.stream.shutdown(std::net::Shutdown::Write);
    }

    /// The complete messages that have arrived. After the last one of a closed socket, it fails with
    /// [`io::ErrorKind::UnexpectedEof`].
    pub fn receive_messages<M: DeserializeOwned>(&mut self) -> io::Result<Vec<M>> {
        let result = self.stream.read_to_end(&mut self.input);
        let is_open = result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
        let length = memchr::memrchr(b'\n', &self.input).map_or(0, |index| index + 1);
        if length == 0 && !is_open {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let lines = self.input.drain(..length);
        let messages = serde_json::Deserializer::from_slice(lines.as_slice()).into_iter();
        Ok(messages.collect::<Result<_, _>>()?)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_longer_than_the_socket_buffer_arrive_whole_before_the_end() {
        let (left, right) = UnixStream::pair().unwrap();
        let [mut sender, mut receiver] = [left, right].map(|stream| Channel::new(stream).unwrap());
        let expected = ["x".repeat(4 << 20), "line\nbreak".into()];
        expected.iter().for_each(|text| sender.queue_message(text));
        let mut received = Vec::<String>::new();
        while !sender.output.is_empty() {
            received.extend(receiver.receive_messages().unwrap());
            sender.flush_output().unwrap();
        }
        // A child that another test is spawning can have a copy of the descriptor, so a drop may not end the stream.
        sender.close();
        received.extend(receiver.receive_messages().unwrap());
        assert!(received == expected);
        let error = receiver.receive_messages::<String>().unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
