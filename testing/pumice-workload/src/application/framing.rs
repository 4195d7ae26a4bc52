//! The byte stream of one direction of a flow.
//!
//! It starts with an 8-byte greeting: the flow from the opener, the endpoint from the acceptor.
//! Requests and responses follow in any order, since both ends may start exchanges. Every byte of
//! them is the [`Payload`] at its stream offset, except that the first byte of each is XORed with
//! its [`MessageKind`]. The greeting counts toward the length of the first message.

use pumice_check::{Endpoint, FlowId, Payload, Role, Schedule, Side, Target};

const GREETING_LENGTH: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum MessageKind {
    #[default]
    Response = 0,
    Request = 1,
    SweepRequest = 2,
}

/// What the two ends of one direction agree on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Format {
    payload: Payload,
    request_bytes: u64,
    response_bytes: u64,
}

impl Format {
    pub fn new(schedule: &Schedule, flow: FlowId, sender: Side) -> Self {
        let class = schedule.get_class(flow);
        Self {
            payload: schedule.get_payload(flow, sender),
            request_bytes: class.request_bytes,
            response_bytes: class.response_bytes,
        }
    }

    fn get_message_length(&self, kind: MessageKind, offset: u64) -> u64 {
        let length = match kind {
            MessageKind::Response => self.response_bytes,
            _ => self.request_bytes,
        };
        match offset {
            GREETING_LENGTH => length.saturating_sub(GREETING_LENGTH).max(1),
            _ => length,
        }
    }
}

/// Returns the greeting of the acceptor `endpoint`.
pub(super) fn encode_acceptor(endpoint: Endpoint) -> u64 {
    let is_server = endpoint.target.role == Role::Server;
    u64::from(is_server) << 63
        | u64::from(endpoint.target.index) << 32
        | u64::from(endpoint.generation)
}

/// The inverse of [`encode_acceptor`].
pub(super) fn decode_acceptor(greeting: u64) -> Endpoint {
    let role = if greeting >> 63 == 1 {
        Role::Server
    } else {
        Role::Backend
    };
    Endpoint {
        target: Target::new(role, (greeting << 1 >> 33) as u32),
        generation: greeting as u32,
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Writer {
    /// The bytes written so far.
    pub offset: u64,
    /// The unwritten bytes of the current message.
    remaining: u64,
    kind: MessageKind,
    is_at_message_start: bool,
}

impl Writer {
    /// Whether the greeting and every started message are written.
    pub fn is_idle(&self) -> bool {
        self.remaining == 0 && self.offset >= GREETING_LENGTH
    }

    /// Starts a message. The writer must be idle.
    pub fn start_message(&mut self, format: &Format, kind: MessageKind) {
        self.remaining = format.get_message_length(kind, self.offset);
        (self.kind, self.is_at_message_start) = (kind, true);
    }

    /// Generates the next bytes in `buffer`, which holds at least a greeting, and returns them.
    pub fn fill_buffer<'b>(
        &self,
        format: &Format,
        greeting: u64,
        buffer: &'b mut [u8],
    ) -> &'b [u8] {
        if self.offset < GREETING_LENGTH {
            buffer[..GREETING_LENGTH as usize].copy_from_slice(&greeting.to_be_bytes());
            return &buffer[self.offset as usize..GREETING_LENGTH as usize];
        }
        let length = self.remaining.min(buffer.len() as u64) as usize;
        format.payload.fill(self.offset, &mut buffer[..length]);
        if self.is_at_message_start {
            buffer[0] ^= self.kind as u8;
        }
        &buffer[..length]
    }

    /// Notes that `length` bytes, at least 1, were written. Returns the message that they complete.
    pub fn advance_offset(&mut self, length: usize) -> Option<MessageKind> {
        let is_greeting = self.offset < GREETING_LENGTH;
        self.offset += length as u64;
        if is_greeting {
            return None;
        }
        self.remaining -= length as u64;
        self.is_at_message_start = false;
        (self.remaining == 0).then_some(self.kind)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Item {
    Greeting(u64),
    Message(MessageKind),
    /// Bytes differ from the expected ones. The reader ignores the rest of the stream.
    Mismatch,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reader {
    /// The bytes read so far.
    pub offset: u64,
    /// The unread bytes of the current message, or the greeting's bytes so far.
    remaining: u64,
    kind: MessageKind,
    is_discarding: bool,
}

impl Reader {
    /// Whether the stream so far ends with a whole greeting or message.
    pub fn is_idle(&self) -> bool {
        self.remaining == 0 && self.offset >= GREETING_LENGTH
    }

    /// Whether part of a request has been read.
    pub fn is_within_request(&self) -> bool {
        self.remaining > 0 && self.kind != MessageKind::Response
    }

    /// Ignores the rest of the stream.
    pub fn start_discarding(&mut self) {
        self.is_discarding = true;
    }

    /// Consumes `input` up to the end of the next item. `format` is needed after the greeting.
    pub fn read_item(&mut self, format: Option<&Format>, input: &mut &[u8]) -> Option<Item> {
        while self.offset < GREETING_LENGTH {
            self.remaining = self.remaining << 8 | u64::from(*input.split_off_first()?);
            self.offset += 1;
            if self.offset == GREETING_LENGTH {
                return Some(Item::Greeting(std::mem::take(&mut self.remaining)));
            }
        }
        let Some(format) = format.filter(|_| !self.is_discarding) else {
            self.offset += std::mem::take(input).len() as u64;
            return None;
        };
        if self.remaining == 0 {
            let mut expected = [0];
            format.payload.fill(self.offset, &mut expected);
            self.kind = match *input.first()? ^ expected[0] {
                0 => MessageKind::Response,
                1 => MessageKind::Request,
                2 => MessageKind::SweepRequest,
                _ => return self.report_mismatch(),
            };
            self.remaining = format.get_message_length(self.kind, self.offset) - 1;
            self.offset += 1;
            *input = &input[1..];
        }
        let (body, rest) = input.split_at(self.remaining.min(input.len() as u64) as usize);
        if !format.payload.verify(self.offset, body) {
            return self.report_mismatch();
        }
        *input = rest;
        self.offset += body.len() as u64;
        self.remaining -= body.len() as u64;
        (self.remaining == 0).then_some(Item::Message(self.kind))
    }

    fn report_mismatch(&mut self) -> Option<Item> {
        self.start_discarding();
        Some(Item::Mismatch)
    }
}

#[cfg(test)]
mod tests {
    use super::MessageKind::{Request, Response, SweepRequest};
    use super::*;

    const KINDS: [MessageKind; 4] = [Request, Response, Response, SweepRequest];

    fn create_format(request_bytes: u64) -> Format {
        Format {
            payload: Payload::new(1, FlowId::new(0, 5), Side::Opener),
            request_bytes,
            response_bytes: 40,
        }
    }

    fn write_stream(format: &Format, max_write_length: usize) -> Vec<u8> {
        let (mut writer, mut stream, mut kinds) = (Writer::default(), Vec::new(), KINDS.iter());
        loop {
            if writer.is_idle() {
                let Some(&kind) = kinds.next() else {
                    return stream;
                };
                writer.start_message(format, kind);
            }
            let mut buffer = [0; 16];
            let bytes = writer.fill_buffer(format, 77, &mut buffer);
            let length = bytes.len().min(max_write_length);
            stream.extend(&bytes[..length]);
            writer.advance_offset(length);
        }
    }

    fn read_stream(format: &Format, stream: &[u8], read_length: usize) -> Vec<Item> {
        let (mut reader, mut items) = (Reader::default(), Vec::new());
        for mut input in stream.chunks(read_length) {
            items.extend(std::iter::from_fn(|| {
                reader.read_item(Some(format), &mut input)
            }));
        }
        assert_eq!(reader.offset, stream.len() as u64);
        items
    }

    fn get_expected_items() -> Vec<Item> {
        let messages = KINDS.map(Item::Message);
        [Item::Greeting(77)].into_iter().chain(messages).collect()
    }

    #[test]
    fn messages_survive_any_split_of_writes_and_reads() {
        for request_bytes in [1, 8, 9, 64] {
            let format = create_format(request_bytes);
            for length in 1..20 {
                let stream = write_stream(&format, length);
                assert_eq!(
                    stream.len() as u64,
                    request_bytes.max(9) + 80 + request_bytes
                );
                assert_eq!(
                    read_stream(&format, &stream, 20 - length),
                    get_expected_items()
                );
            }
        }
    }

    #[test]
    fn every_changed_bit_is_detected() {
        let format = create_format(20);
        let stream = write_stream(&format, 16);
        for bit_index in 0..stream.len() * 8 {
            let mut changed = stream.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_ne!(read_stream(&format, &changed, 7), get_expected_items());
        }
    }
}
