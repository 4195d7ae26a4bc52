//! Synchronous netlink requests (`netlink(7)`).

use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Protocol, Socket, Type};

const HEADER_LENGTH: usize = size_of::<libc::nlmsghdr>();
const ALIGNMENT: usize = 4;
/// The kernel's largest datagram of a dump.
const RECEIVE_BUFFER_LENGTH: usize = 32 << 10;

/// One request. Without `NLM_F_ACK` or `NLM_F_DUMP` it must be one that has a single answer.
pub(super) struct Request(Vec<u8>);

impl Request {
    /// `fields` make up the fixed structure of `message_type`.
    pub fn new(message_type: u16, flags: libc::c_int, fields: &[&[u8]]) -> Self {
        let mut bytes = vec![0; HEADER_LENGTH];
        bytes[4..6].copy_from_slice(&message_type.to_ne_bytes());
        bytes[6..8].copy_from_slice(&((flags | libc::NLM_F_REQUEST) as u16).to_ne_bytes());
        bytes.extend(fields.concat());
        Self(bytes)
    }

    pub fn add_attribute(mut self, attribute_type: u16, value: &[u8]) -> Self {
        self.0.extend((4 + value.len() as u16).to_ne_bytes());
        self.0.extend(attribute_type.to_ne_bytes());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(ALIGNMENT), 0);
        self
    }
}

pub(super) struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    pub fn open(protocol: libc::c_int) -> io::Result<Self> {
        let domain = Domain::from(libc::AF_NETLINK);
        Ok(Self {
            socket: Socket::new(domain, Type::RAW, Some(Protocol::from(protocol)))?,
            buffer: vec![0; RECEIVE_BUFFER_LENGTH],
        })
    }

    /// Sends one request, and returns the body of its answer.
    pub fn call(&mut self, request: Request) -> io::Result<Vec<u8>> {
        let mut result = Ok(Vec::new());
        self.call_all([request], |answer| result = answer.map(<[u8]>::to_vec))?;
        result
    }

    /// Sends `requests` in one system call, and passes the body of each answer to `handle_answer`,
    /// in order. The answers to requests other than dumps must fit the socket's receive buffer.
    pub fn call_all(
        &mut self,
        requests: impl IntoIterator<Item = Request>,
        mut handle_answer: impl FnMut(io::Result<&[u8]>),
    ) -> io::Result<()> {
        let (mut bytes, mut pending_count) = (Vec::new(), 0);
        for Request(request) in requests {
            bytes.extend((request.len() as u32).to_ne_bytes());
            bytes.extend(&request[4..]);
            pending_count += 1;
        }
        self.socket.send(&bytes)?;
        while pending_count > 0 {
            let length = (&self.socket).read(&mut self.buffer)?;
            let mut input = &self.buffer[..length];
            while !input.is_empty() {
                let length = u32::from_ne_bytes(read_array(input, 0)?) as usize;
                let message_type = u16::from_ne_bytes(read_array(input, 4)?).into();
                let flags = libc::c_int::from(u16::from_ne_bytes(read_array(input, 6)?));
                let body = input.get(HEADER_LENGTH..length);
                let body = body.ok_or(io::ErrorKind::InvalidData)?;
                if matches!(message_type, libc::NLMSG_ERROR | libc::NLMSG_DONE) {
                    pending_count -= 1;
                    if let code @ ..0 = i32::from_ne_bytes(read_array(body, 0)?) {
                        handle_answer(Err(io::Error::from_raw_os_error(-code)));
                    }
                } else {
                    pending_count -= i32::from(flags & libc::NLM_F_MULTI == 0);
                    handle_answer(Ok(body));
                }
                input = (input.get(length.next_multiple_of(ALIGNMENT)..)).unwrap_or_default();
            }
        }
        Ok(())
    }
}

pub(super) fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> io::Result<[u8; N]> {
    let array = bytes.get(offset..).and_then(<[u8]>::first_chunk);
    array.copied().ok_or(io::ErrorKind::InvalidData.into())
}

/// The value of the first attribute of `attribute_type` from `offset` on.
pub(super) fn find_attribute(body: &[u8], mut offset: usize, attribute_type: u16) -> Option<&[u8]> {
    loop {
        let length = usize::from(u16::from_ne_bytes(read_array(body, offset).ok()?));
        let value = body.get(offset + 4..offset + length)?;
        if read_array(body, offset + 2).ok()? == attribute_type.to_ne_bytes() {
            return Some(value);
        }
        offset += length.next_multiple_of(ALIGNMENT);
    }
}

/// The address family and the octets of `ip`.
pub(super) fn encode_ip(ip: IpAddr) -> (u8, Vec<u8>) {
    match ip {
        IpAddr::V4(ip) => (libc::AF_INET as u8, ip.octets().into()),
        IpAddr::V6(ip) => (libc::AF_INET6 as u8, ip.octets().into()),
    }
}
