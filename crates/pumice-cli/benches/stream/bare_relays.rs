//! The floor of the proxy pair: the same hops, with three system calls for each and no other work.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsFd;
use std::thread::spawn;

use pumice_io::wait_readable;

const BUFFER_BYTES: usize = 1500;

/// Relays one connection at a time to `server`, over two UDP hops. Returns the address to connect to.
pub fn spawn_relays(server: SocketAddr) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    spawn(move || {
        for client in listener.incoming() {
            spawn_connection(client.unwrap(), server).unwrap();
        }
    });
    Ok(address)
}

/// Two of the threads stay blocked after the connection has ended.
fn spawn_connection(client: TcpStream, server: SocketAddr) -> io::Result<()> {
    let bind_socket = || UdpSocket::bind("127.0.0.1:0");
    let (opener, middle, acceptor) = (bind_socket()?, bind_socket()?, bind_socket()?);
    let ends = [opener.local_addr()?, acceptor.local_addr()?];
    let (next_hop, server) = (middle.local_addr()?, TcpStream::connect(server)?);
    spawn(move || relay_stream(client, &opener, next_hop));
    spawn(move || relay_datagrams(&middle, ends));
    spawn(move || relay_stream(server, &acceptor, next_hop));
    Ok(())
}

fn relay_stream(mut stream: TcpStream, socket: &UdpSocket, next_hop: SocketAddr) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut buffer = [0; BUFFER_BYTES];
    loop {
        if wait_readable([stream.as_fd(), socket.as_fd()], None)?[0] {
            match stream.read(&mut buffer)? {
                0 => return Ok(()),
                length => socket.send_to(&buffer[..length], next_hop)?,
            };
        } else {
            let length = socket.recv(&mut buffer)?;
            stream.write_all(&buffer[..length])?;
        }
    }
}

fn relay_datagrams(socket: &UdpSocket, ends: [SocketAddr; 2]) -> io::Result<()> {
    let mut buffer = [0; BUFFER_BYTES];
    loop {
        wait_readable([socket.as_fd()], None)?;
        let (length, source) = socket.recv_from(&mut buffer)?;
        socket.send_to(&buffer[..length], ends[usize::from(source == ends[0])])?;
    }
}
