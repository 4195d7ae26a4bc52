//! The local addresses from which a proxy sends its clients' datagrams to a UDP server.
//!
//! The server knows a client only by that address, so a datagram that it sends late reaches the address's next
//! holder. The kernel would reuse a closed port at once.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::reservation_file::{ReservationFile, Slot};

/// No other client gets an address within this time of its session's last datagram. It is the time for which a
/// flow with affinity waits for its first reply.
pub(super) const REUSE_DELAY: Duration = Duration::from_secs(30);
/// With Linux's 28,232 ephemeral ports, they carry 7,500 new clients a second, which is more than the sessions do.
pub(super) const MAX_LOOPBACK_IP_COUNT: u8 = 8;
/// Bounds the cost of a datagram while other programs have most ports.
const MAX_BIND_COUNT: usize = 64;

/// When the reuse delay of a port ends, and a number that orders equal times.
type ReleaseKey = (Option<Instant>, u64);

/// The ports of one IP address that no session has.
struct Pool {
    ip: IpAddr,
    /// The least recently used first, each with its former client.
    free_ports: BTreeMap<ReleaseKey, (u16, Option<SocketAddr>)>,
}

pub(super) struct SourceAddresses {
    /// Shuffled, so that a remote server's replies are no easier to forge than with the kernel's choice.
    ports: Vec<u16>,
    /// A later pool is used only while the earlier ones are exhausted, since a server may admit only 127.0.0.1.
    pools: Vec<Pool>,
    unused_ips: std::vec::IntoIter<IpAddr>,
    /// The index of the pool and the key of the port that each client has had last, until another takes it.
    former_ports: HashMap<SocketAddr, (usize, ReleaseKey)>,
    release_count: u64,
    /// Has the addresses of other processes too.
    file: Option<ReservationFile>,
}

impl SourceAddresses {
    pub fn new(server: SocketAddr, ports: impl IntoIterator<Item = u16>) -> Self {
        // A socket on the port of a local server that is not listening would be connected to itself.
        let mut ports = Vec::from_iter(ports.into_iter().filter(|&port| port != server.port()));
        ports.shuffle(&mut rand::rng());
        let ips = match server.ip() {
            IpAddr::V4(ip) if ip.is_loopback() => Vec::from_iter(
                (1..=MAX_LOOPBACK_IP_COUNT).map(|index| Ipv4Addr::new(127, 0, 0, index).into()),
            ),
            IpAddr::V4(_) => vec![Ipv4Addr::UNSPECIFIED.into()],
            IpAddr::V6(_) => vec![Ipv6Addr::UNSPECIFIED.into()],
        };
        Self {
            release_count: ports.len() as u64,
            ports,
            pools: Vec::new(),
            unused_ips: ips.into_iter(),
            former_ports: HashMap::new(),
            file: None,
        }
    }

    /// Shares the reuse delays with the other processes that use `file`.
    pub fn set_file(&mut self, file: ReservationFile) {
        self.file = Some(file);
    }

    /// Calls `bind` with the former address of `client`, or else with the least recently used one whose
    /// [`REUSE_DELAY`] has passed. It fails with [`ErrorKind::AddrInUse`] if there is none.
    pub fn bind_address<T>(
        &mut self,
        now: Instant,
        client: SocketAddr,
        mut bind: impl FnMut(SocketAddr) -> io::Result<T>,
    ) -> io::Result<(SocketAddr, T)> {
        let mut failure_count = 0;
        while failure_count < MAX_BIND_COUNT {
            let former_port = self.former_ports.get(&client).copied();
            let Some((index, key)) = former_port.or_else(|| self.find_free_port(now)) else {
                break;
            };
            let pool = &mut self.pools[index];
            let (port, former_client) = pool.free_ports[&key];
            let address = SocketAddr::new(pool.ip, port);
            let socket = match bind(address) {
                Ok(socket) => Some(socket),
                Err(error) if error.kind() == ErrorKind::AddrInUse => None,
                Err(error) => return Err(error),
            };
            pool.free_ports.remove(&key);
            if let Some(former_client) = former_client {
                self.former_ports.remove(&former_client);
            }
            let Some(socket) = socket else {
                // The program that has the port may use the same server.
                self.insert_port(address, now + REUSE_DELAY, None);
                failure_count += 1;
                continue;
            };
            // The delay that this process has saved does not apply to the address's former client.
            let allowed_end = key.0.map_or(now, |end| end.max(now));
            let other_end = (self.file.as_ref())
                .and_then(|file| file.read_end((index, port), now + REUSE_DELAY))
                .filter(|&end| end > allowed_end);
            self.save_end((index, port), other_end);
            match other_end {
                None => return Ok((address, socket)),
                Some(end) => _ = self.insert_port(address, end, None),
            }
        }
        let cause = format!("every ephemeral port has been in use within {REUSE_DELAY:?}");
        Err(io::Error::new(ErrorKind::AddrInUse, cause))
    }

    /// Takes back the `address` of `client`, which has carried its last datagram at `used_at`.
    pub fn release_address(&mut self, address: SocketAddr, client: SocketAddr, used_at: Instant) {
        let end = used_at + REUSE_DELAY;
        if let Some((index, key)) = self.insert_port(address, end, Some(client)) {
            self.former_ports.insert(client, (index, key));
            self.save_end((index, address.port()), Some(end));
        }
    }

    fn save_end(&mut self, slot: Slot, end: Option<Instant>) {
        if let Some(file) = &mut self.file {
            file.write_end(slot, end);
        }
    }

    fn insert_port(
        &mut self,
        address: SocketAddr,
        delay_end: Instant,
        client: Option<SocketAddr>,
    ) -> Option<(usize, ReleaseKey)> {
        let index = self.pools.iter().position(|pool| pool.ip == address.ip())?;
        let key = (Some(delay_end), self.release_count);
        self.release_count += 1;
        (self.pools[index].free_ports).insert(key, (address.port(), client));
        Some((index, key))
    }

    fn find_free_port(&mut self, now: Instant) -> Option<(usize, ReleaseKey)> {
        loop {
            let free_port = self.pools.iter().enumerate().find_map(|(index, pool)| {
                let (&key, _) = pool.free_ports.first_key_value()?;
                (key.0 <= Some(now)).then_some((index, key))
            });
            if free_port.is_some() {
                return free_port;
            }
            let entries = (0..).zip(&self.ports);
            self.pools.push(Pool {
                ip: self.unused_ips.next()?,
                free_ports: entries
                    .map(|(number, &port)| ((None, number), (port, None)))
                    .collect(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PORTS: std::ops::Range<u16> = 5000..5016;

    fn create_client(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    fn start_process(server: &str, directory: &tempfile::TempDir) -> SourceAddresses {
        let mut addresses = SourceAddresses::new(server.parse().unwrap(), PORTS);
        addresses.set_file(ReservationFile::open(&directory.path().join("ports")).unwrap());
        addresses
    }

    #[test]
    #[should_panic(expected = "the killed process still reserves every port")]
    fn known_issue_ports_of_a_killed_serve_are_free_after_the_reuse_delay() {
        let directory = tempfile::tempdir().unwrap();
        let mut addresses = start_process("[::1]:53", &directory);
        let now = Instant::now();
        for port in PORTS {
            (addresses.bind_address(now, create_client(port), |_| Ok(()))).unwrap();
        }
        (start_process("[::1]:53", &directory))
            .bind_address(now + 100 * REUSE_DELAY, create_client(1), |_| Ok(()))
            .expect("the killed process still reserves every port");
    }

    #[test]
    fn no_address_changes_its_client_within_the_reuse_delay_across_restarts() {
        for server in ["[::1]:53", "127.0.0.1:5000"] {
            let directory = tempfile::tempdir().unwrap();
            let (mut rng, mut now) = (StdRng::seed_from_u64(0), Instant::now());
            let (mut last_uses, mut reuse_count) = (HashMap::new(), 0);
            for process_index in 0..200 {
                let (mut addresses, mut open_addresses) =
                    (start_process(server, &directory), Vec::new());
                for port in 0..rng.random_range(0..30) {
                    now += Duration::from_millis(rng.random_range(0..8) * 700);
                    let client = create_client(process_index * 30 + port);
                    let Ok((address, ())) = addresses.bind_address(now, client, |_| Ok(())) else {
                        continue;
                    };
                    if let Some(used_at) = last_uses.insert(address, now) {
                        assert!(used_at + REUSE_DELAY <= now, "{address}");
                        reuse_count += 1;
                    }
                    match rng.random() {
                        true => addresses.release_address(address, client, now),
                        false => open_addresses.push(address),
                    }
                }
                last_uses.extend(open_addresses.into_iter().map(|address| (address, now)));
            }
            assert!(
                reuse_count > 500,
                "only {reuse_count} addresses were reused"
            );
        }
    }

    #[test]
    fn no_address_changes_its_client_within_the_reuse_delay_and_none_is_withheld_after_it() {
        let servers = [("[::1]:53", 16), ("127.0.0.1:5000", 8 * 15)];
        for ((server, address_count), has_file) in [false, true]
            .into_iter()
            .flat_map(|has_file| servers.map(|server| (server, has_file)))
        {
            let directory = tempfile::tempdir().unwrap();
            let mut addresses = match has_file {
                true => start_process(server, &directory),
                false => SourceAddresses::new(server.parse().unwrap(), PORTS),
            };
            let (mut rng, mut now) = (StdRng::seed_from_u64(0), Instant::now());
            let (mut sessions, mut last_uses) = (HashMap::new(), HashMap::new());
            let mut refusal_count = 0;
            for _ in 0..20_000 {
                now += Duration::from_millis(rng.random_range(0..400));
                let client = create_client(rng.random_range(0..2 * address_count));
                if let Some(address) = sessions.remove(&client) {
                    let used_at = now - Duration::from_secs(rng.random_range(0..6));
                    addresses.release_address(address, client, used_at);
                    last_uses.insert(address, (client, Some(used_at)));
                    continue;
                }
                let is_available = |&(owner, used_at): &(SocketAddr, Option<Instant>)| {
                    used_at.is_some_and(|time| owner == client || time + REUSE_DELAY <= now)
                };
                if let Ok((address, ())) = addresses.bind_address(now, client, |_| Ok(())) {
                    let last_use = last_uses.insert(address, (client, None));
                    assert!(last_use.as_ref().is_none_or(is_available), "{address}");
                    sessions.insert(client, address);
                } else {
                    assert_eq!(last_uses.len(), address_count.into());
                    assert!(!last_uses.values().any(is_available));
                    refusal_count += 1;
                }
            }
            assert!(refusal_count > 0, "the addresses were never exhausted");
        }
    }

    #[test]
    fn ports_of_the_first_ip_address_are_reused_in_order_and_those_of_other_programs_skipped() {
        let (server, now) = ("127.0.0.1:53".parse().unwrap(), Instant::now());
        let mut addresses = SourceAddresses::new(server, PORTS);
        let bind = |address: SocketAddr| match address.port() {
            5003 => Err(ErrorKind::AddrInUse.into()),
            _ => Ok(()),
        };
        let mut use_address = |now, port| {
            let client = create_client(port);
            let (address, ()) = addresses.bind_address(now, client, bind).unwrap();
            addresses.release_address(address, client, now);
            address
        };
        let first_round = Vec::from_iter((0..15).map(|port| use_address(now, port)));
        assert_eq!(use_address(now, 15).ip(), Ipv4Addr::new(127, 0, 0, 2));
        let second_round = (100..115).map(|port| use_address(now + REUSE_DELAY, port));
        assert_eq!(Vec::from_iter(second_round), first_round);
    }
}
