//! Requests to the kernel's routing layer, with bounded dumps and the drivers' own error messages.

use std::io;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_sys::Socket;

/// The most links, routes or neighbours. A host with more forwards through its workers.
pub(super) const MAX_TABLE_LENGTH: usize = 65_536;
/// The kernel fills at most this much of a buffer with one part of a dump.
const BUFFER_BYTES: usize = 32 << 10;

pub(super) fn open_socket() -> io::Result<Socket> {
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    socket.set_ext_ack(true)?;
    socket.set_cap_ack(true)?;
    Ok(socket)
}

/// Does not wait for a reply.
pub(super) fn send_request(
    socket: &Socket,
    request: RouteNetlinkMessage,
    flags: u16,
) -> io::Result<()> {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST | flags;
    let mut buffer = Vec::new();
    (NetlinkMessage::new(header, request.into()).emit(&mut buffer)).map_err(io::Error::other)?;
    socket.send(&buffer, 0).map(drop)
}

pub(super) fn apply_change(request: RouteNetlinkMessage) -> io::Result<()> {
    exchange_messages(request, NLM_F_ACK, drop)
}

/// Fails if the table has more than [`MAX_TABLE_LENGTH`] entries.
pub(super) fn dump_table(
    request: RouteNetlinkMessage,
    handle_message: impl FnMut(RouteNetlinkMessage),
) -> io::Result<()> {
    exchange_messages(request, NLM_F_DUMP, handle_message)
}

fn exchange_messages(
    request: RouteNetlinkMessage,
    flags: u16,
    mut handle_message: impl FnMut(RouteNetlinkMessage),
) -> io::Result<()> {
    let socket = open_socket()?;
    send_request(&socket, request, flags)?;
    let (mut buffer, mut unread) = (vec![0; BUFFER_BYTES], 0..0);
    for _ in 0..=MAX_TABLE_LENGTH {
        if unread.is_empty() {
            unread = 0..socket.recv(&mut buffer, 0)?.min(buffer.len());
        }
        let message = NetlinkMessage::deserialize(&buffer[unread.clone()]);
        let (header, payload) = message.map_err(io::Error::other)?.into_parts();
        unread.start += (header.length as usize).next_multiple_of(4);
        match payload {
            NetlinkPayload::InnerMessage(message) => handle_message(message),
            NetlinkPayload::Error(reply) if !reply.is_ack() => {
                let error = reply.to_io();
                return Err(match reply.extended_ack_message() {
                    Some(text) => io::Error::new(error.kind(), format!("{text}: {error}")),
                    None => error,
                });
            }
            NetlinkPayload::Error(_) | NetlinkPayload::Done(_) => return Ok(()),
            _ => {}
        }
    }
    let message = format!("more than {MAX_TABLE_LENGTH} links, neighbours or routes");
    Err(io::Error::other(message))
}
