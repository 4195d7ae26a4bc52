//! Finds the user at the other end of a loopback TCP connection.
//!
//! It reads `/proc/net/tcp`, since the systemd unit allows no netlink socket for `sock_diag`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Instant;

use tokio::sync::Mutex;

const TABLE_PATHS: [&str; 2] = ["/proc/self/net/tcp", "/proc/self/net/tcp6"];
/// A read of a table may skip a row if a socket in the same hash bucket closes meanwhile.
const SCAN_COUNT: usize = 3;
const ESTABLISHED_STATE: &str = "01";

/// The user of each loopback socket, by its local and remote address.
type SocketUsers = HashMap<[SocketAddr; 2], u32>;

/// With the time at which it began. A scan takes tens of milliseconds and any local user can cause one, so all
/// waiting requests share the next.
static LATEST_SCAN: Mutex<Option<(Instant, SocketUsers)>> = Mutex::const_new(None);

/// The identifier of the user who has created the socket that `accepted` is connected to.
pub(super) async fn find_peer_user(accepted: &TcpStream) -> io::Result<u32> {
    let addresses = [accepted.peer_addr()?, accepted.local_addr()?].map(convert_to_canonical);
    for _ in 0..SCAN_COUNT {
        let user_id = find_socket_user(addresses).await?;
        // After a reset, the row could be that of another user's later connection from the same port.
        accepted.peer_addr()?;
        if let Some(user_id) = user_id {
            return check_user_mapping(user_id);
        }
    }
    Err(io::Error::other("/proc/net/tcp does not list its socket"))
}

async fn find_socket_user(addresses: [SocketAddr; 2]) -> io::Result<Option<u32>> {
    let request_time = Instant::now();
    let mut latest_scan = LATEST_SCAN.lock().await;
    if let Some((_, users)) = latest_scan.as_ref().filter(|scan| scan.0 > request_time) {
        return Ok(users.get(&addresses).copied());
    }
    // The task keeps the lock even if the client disconnects.
    let scan = tokio::task::spawn_blocking(move || {
        let (_, users) = latest_scan.insert((Instant::now(), scan_tables()?));
        Ok(users.get(&addresses).copied())
    });
    scan.await?
}

fn scan_tables() -> io::Result<SocketUsers> {
    let mut users = SocketUsers::new();
    for path in TABLE_PATHS {
        let file = match File::open(path) {
            // A kernel without IPv6 has only the first table.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for line in BufReader::new(file).lines() {
            users.extend(parse_row(&line?).filter(|([_, remote], _)| remote.ip().is_loopback()));
        }
    }
    Ok(users)
}

/// The local and remote address and the owner of an open, established socket. Linux lists a closed one, whose inode
/// is 0, as root's.
fn parse_row(line: &str) -> Option<([SocketAddr; 2], u32)> {
    let fields = Vec::from_iter(line.split_ascii_whitespace());
    let [_, local, remote, state, _, _, _, user_id, _, inode, ..] = fields[..] else {
        return None;
    };
    (state == ESTABLISHED_STATE && inode != "0").then_some(())?;
    let addresses = [parse_address(local)?, parse_address(remote)?];
    Some((addresses, user_id.parse().ok()?))
}

/// The IP address is printed as 32-bit words in the host's byte order.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.split_once(':')?;
    let mut octets = hex::decode(ip).ok()?;
    for word in octets.as_chunks_mut().0 {
        *word = u32::from_be_bytes(*word).to_ne_bytes();
    }
    let ip = (<[u8; 4]>::try_from(&octets[..]).map(IpAddr::from))
        .or_else(|_| <[u8; 16]>::try_from(&octets[..]).map(IpAddr::from));
    let address = SocketAddr::new(ip.ok()?, u16::from_str_radix(port, 16).ok()?);
    Some(convert_to_canonical(address))
}

fn convert_to_canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// In a user namespace, all users outside its mapping appear with one identifier, which names none of them.
fn check_user_mapping(user_id: u32) -> io::Result<u32> {
    let overflow_id = fs::read_to_string("/proc/sys/kernel/overflowuid");
    let is_ambiguous = overflow_id.is_ok_and(|text| text.trim().parse() == Ok(user_id))
        && fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| !maps_every_user(&map));
    match is_ambiguous {
        true => Err(io::Error::other(
            "it is outside the gateway's user namespace",
        )),
        false => Ok(user_id),
    }
}

fn maps_every_user(user_map: &str) -> bool {
    (user_map.split_ascii_whitespace()).eq(["0", "0", "4294967295"])
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn open_socket_has_its_user_and_a_closed_one_has_none() {
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let listener = TcpListener::bind(address).unwrap();
            let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, _) = listener.accept().unwrap();
            let user_id = find_peer_user(&accepted).await.unwrap();
            assert_eq!(user_id, rustix::process::geteuid().as_raw());
            // A child process of another test could hold the socket briefly.
            client.shutdown(std::net::Shutdown::Both).unwrap();
            drop(client);
            assert!(find_peer_user(&accepted).await.is_err());
        }
    }

    #[test]
    fn only_the_initial_user_namespace_maps_every_user() {
        assert!(maps_every_user("         0          0 4294967295\n"));
        assert!(!maps_every_user("0 1000 1\n1 100000 65536\n"));
    }
}
