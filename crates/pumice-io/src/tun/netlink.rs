//! Synchronous netlink requests (`netlink(7)`).

use std::io;
use std::marker::PhantomData;

use netlink_packet_core::{Emitable, NetlinkMessage, NetlinkPayload};
use netlink_packet_core_09 as core_09;
use netlink_packet_netfilter::NetfilterMessage;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_sys::Socket;

/// The kernel's largest datagram of a dump.
const RECEIVE_BUFFER_LENGTH: usize = 32 << 10;

/// One message from the kernel.
pub(super) struct Reply<M> {
    length: u32,
    /// `None` for an acknowledgment or the end of a dump.
    result: io::Result<Option<M>>,
}

/// The messages of one netlink protocol.
pub(super) trait Message: Sized {
    const PROTOCOL: libc::c_int;

    fn encode_request(self, flags: u16, output: &mut Vec<u8>) -> io::Result<()>;

    fn decode_reply(bytes: &[u8]) -> io::Result<Reply<Self>>;
}

/// The result of an `NLMSG_ERROR` or `NLMSG_DONE` message, whose `code` is 0 or a negated `errno`.
fn convert_code<M>(code: i32) -> io::Result<Option<M>> {
    match code {
        ..0 => Err(io::Error::from_raw_os_error(-code)),
        _ => Ok(None),
    }
}

impl Message for RouteNetlinkMessage {
    const PROTOCOL: libc::c_int = libc::NETLINK_ROUTE;

    fn encode_request(self, flags: u16, output: &mut Vec<u8>) -> io::Result<()> {
        let mut message = NetlinkMessage::new(Default::default(), self.into());
        message.header.flags = flags;
        message.emit(output).map_err(io::Error::other)
    }

    fn decode_reply(bytes: &[u8]) -> io::Result<Reply<Self>> {
        let message = NetlinkMessage::deserialize(bytes).map_err(io::Error::other)?;
        Ok(Reply {
            length: message.header.length,
            result: match message.payload {
                NetlinkPayload::InnerMessage(inner) => Ok(Some(inner)),
                NetlinkPayload::Error(error) => convert_code(error.code),
                NetlinkPayload::Done(done) => convert_code(done.code.unwrap_or(0)),
                _ => Ok(None),
            },
        })
    }
}

/// A protocol whose crate is built on version 0.9 of `netlink-packet-core`.
pub(super) trait Core09Message:
    core_09::NetlinkSerializable + core_09::NetlinkDeserializable
{
    const PROTOCOL: libc::c_int;
}

impl Core09Message for SockDiagMessage {
    const PROTOCOL: libc::c_int = libc::NETLINK_SOCK_DIAG;
}

impl Core09Message for NetfilterMessage {
    const PROTOCOL: libc::c_int = libc::NETLINK_NETFILTER;
}

impl<M: Core09Message> Message for M {
    const PROTOCOL: libc::c_int = M::PROTOCOL;

    fn encode_request(self, flags: u16, output: &mut Vec<u8>) -> io::Result<()> {
        let payload = core_09::NetlinkPayload::InnerMessage(self);
        let mut message = core_09::NetlinkMessage::new(Default::default(), payload);
        message.header.flags = flags;
        message.finalize();
        let start = output.len();
        output.resize(start + message.buffer_len(), 0);
        message.serialize(&mut output[start..]);
        Ok(())
    }

    fn decode_reply(bytes: &[u8]) -> io::Result<Reply<Self>> {
        let message = core_09::NetlinkMessage::deserialize(bytes).map_err(io::Error::other)?;
        Ok(Reply {
            length: message.header.length,
            result: match message.payload {
                core_09::NetlinkPayload::InnerMessage(inner) => Ok(Some(inner)),
                core_09::NetlinkPayload::Error(error) => convert_code(error.raw_code()),
                core_09::NetlinkPayload::Done(done) => convert_code(done.code),
                _ => Ok(None),
            },
        })
    }
}

pub(super) struct Netlink<M> {
    socket: Socket,
    buffer: Vec<u8>,
    protocol: PhantomData<M>,
}

impl<M: Message> Netlink<M> {
    pub fn open() -> io::Result<Self> {
        Ok(Self {
            socket: Socket::new(M::PROTOCOL)?,
            buffer: vec![0; RECEIVE_BUFFER_LENGTH],
            protocol: PhantomData,
        })
    }

    /// Makes the kernel apply the fields of a dump request as filters.
    pub fn enable_dump_filters(&self) -> io::Result<()> {
        self.socket.set_netlink_strict_chk(true)
    }

    /// Sends one request, and returns its replies.
    pub fn send_request(&mut self, request: M, flags: u16) -> io::Result<Vec<M>> {
        let mut replies = Vec::new();
        self.send_requests([request], flags, |reply| replies.push(reply))?;
        replies.into_iter().collect()
    }

    /// Sends `requests` in one system call, and passes each reply to `handle_reply`, in order.
    /// Without `NLM_F_ACK` or `NLM_F_DUMP` in `flags`, each request must have exactly one reply.
    /// The replies to requests other than dumps must fit the socket's receive buffer.
    pub fn send_requests(
        &mut self,
        requests: impl IntoIterator<Item = M>,
        flags: u16,
        mut handle_reply: impl FnMut(io::Result<M>),
    ) -> io::Result<()> {
        let (mut bytes, mut pending_count) = (Vec::new(), 0);
        for request in requests {
            request.encode_request(flags | netlink_packet_core::NLM_F_REQUEST, &mut bytes)?;
            pending_count += 1;
        }
        self.socket.send(&bytes, 0)?;
        while pending_count > 0 {
            let length = self.socket.recv(&mut self.buffer, 0)?;
            let mut input = &self.buffer[..length.min(self.buffer.len())];
            while !input.is_empty() {
                let reply = M::decode_reply(input)?;
                let is_dump = flags == netlink_packet_core::NLM_F_DUMP;
                pending_count -= i32::from(!is_dump || !matches!(reply.result, Ok(Some(_))));
                if let Some(result) = reply.result.transpose() {
                    handle_reply(result);
                }
                let length = (reply.length as usize).next_multiple_of(4);
                input = input.get(length..).unwrap_or_default();
            }
        }
        Ok(())
    }

    /// Sends `requests` with their flags in one system call, and returns the first error. None may draw
    /// another reply. The kernel has handled them all when that call returns.
    pub fn send_batch(&mut self, requests: impl IntoIterator<Item = (M, u16)>) -> io::Result<()> {
        let (mut bytes, mut result) = (Vec::new(), Ok(()));
        for (request, flags) in requests {
            request.encode_request(flags | netlink_packet_core::NLM_F_REQUEST, &mut bytes)?;
        }
        self.socket.send(&bytes, 0)?;
        loop {
            match self.socket.recv(&mut self.buffer, libc::MSG_DONTWAIT) {
                Ok(length) => {
                    let reply = M::decode_reply(&self.buffer[..length.min(self.buffer.len())]);
                    result = result.and(reply.and_then(|reply| reply.result).map(drop));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return result,
                Err(error) => return result.and(Err(error)),
            }
        }
    }

    /// Sends a request that creates or deletes something. Returns `false` if it fails with
    /// `unchanged_code`, which means that there was nothing to do.
    pub fn apply_change(
        &mut self,
        request: M,
        flags: u16,
        unchanged_code: libc::c_int,
    ) -> io::Result<bool> {
        match self.send_request(request, flags | netlink_packet_core::NLM_F_ACK) {
            Err(error) if error.raw_os_error() == Some(unchanged_code) => Ok(false),
            result => result.map(|_| true),
        }
    }
}
