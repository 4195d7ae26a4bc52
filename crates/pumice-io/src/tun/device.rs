//! A network device's addresses, routes and policy rules (`rtnetlink(7)`).

use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use ipnet::IpNet;

use super::netlink::{Netlink, Request, encode_ip, find_attribute, read_array};
use crate::socket::check_result;

/// Directly before the main table, so that the administrator's own rules come first.
const RULE_PRIORITY: u32 = 32_765;
/// A device's table has this number plus the device's index.
const FIRST_TABLE: u32 = 0x5055_0000;
/// From `linux/fib_rules.h`.
const FRA_SRC: u16 = 2;
const FRA_PRIORITY: u16 = 6;
const FRA_TABLE: u16 = 15;
const FR_ACT_TO_TBL: u8 = 1;
/// Packets that wait for the agent. The default of 500 drops ACKs of fast flows.
const QUEUE_LENGTH: u32 = 4096;

const CREATE_FLAGS: libc::c_int = libc::NLM_F_ACK | libc::NLM_F_CREATE;

/// A network device. Every change is idempotent, and outlives this value.
pub struct Device {
    netlink: Netlink,
    index: u32,
    has_carrier: bool,
}

impl Device {
    /// The device called `name`, if there is one.
    pub fn find(name: &str) -> io::Result<Option<Self>> {
        let mut netlink = Netlink::open(libc::NETLINK_ROUTE)?;
        let request = Request::new(libc::RTM_GETLINK, 0, &[&[0; 16]])
            .add_attribute(libc::IFLA_IFNAME, &[name.as_bytes(), &[0]].concat());
        let answer = match netlink.call(request) {
            Err(error) if error.raw_os_error() == Some(libc::ENODEV) => return Ok(None),
            result => result?,
        };
        Ok(Some(Self {
            netlink,
            index: u32::from_ne_bytes(read_array(&answer, 4)?),
            has_carrier: i32::from_ne_bytes(read_array(&answer, 8)?) & libc::IFF_LOWER_UP != 0,
        }))
    }

    /// The interface index.
    pub fn get_index(&self) -> u32 {
        self.index
    }

    /// Whether the device had carrier when it was found. A TUN device has while it is open.
    pub fn has_carrier(&self) -> bool {
        self.has_carrier
    }

    /// Sets the MTU and brings the device up.
    pub fn set_up(&mut self, mtu: u16) -> io::Result<()> {
        let request = (self.build_link_request(libc::RTM_NEWLINK, libc::IFF_UP))
            .add_attribute(libc::IFLA_MTU, &u32::from(mtu).to_ne_bytes())
            .add_attribute(libc::IFLA_TXQLEN, &QUEUE_LENGTH.to_ne_bytes());
        self.apply_change(request, libc::EEXIST)
    }

    /// Assigns `ip`, and routes every packet from `ip` to another host through this device.
    pub fn add_address(&mut self, ip: IpAddr) -> io::Result<()> {
        let (family, octets) = encode_ip(ip);
        let fields = [family, 8 * octets.len() as u8, libc::IFA_F_NODAD as u8, 0];
        let index = self.index.to_ne_bytes();
        let request = Request::new(libc::RTM_NEWADDR, CREATE_FLAGS, &[&fields, &index]);
        self.apply_change(
            request.add_attribute(libc::IFA_LOCAL, &octets),
            libc::EEXIST,
        )?;
        let default_prefix = IpNet::new_assert(ip, 0).trunc();
        let route = self.build_route(default_prefix, FIRST_TABLE + self.index);
        self.apply_change(route, libc::EEXIST)?;
        let rule = self.build_rule(libc::RTM_NEWRULE, CREATE_FLAGS | libc::NLM_F_EXCL, ip);
        self.apply_change(rule, libc::EEXIST)
    }

    /// Routes `prefix` through this device in the main table, with `source` as the source address.
    pub fn add_route(&mut self, prefix: IpNet, source: IpAddr) -> io::Result<()> {
        let request = (self.build_route(prefix, libc::RT_TABLE_MAIN.into()))
            .add_attribute(libc::RTA_PREFSRC, &encode_ip(source).1);
        self.apply_change(request, libc::EEXIST)
    }

    /// Deletes the device with its addresses, routes and policy rules.
    pub fn delete(mut self) -> io::Result<()> {
        for family in [libc::AF_INET, libc::AF_INET6] {
            // Each request deletes one rule that names the table, whatever its source.
            while (self.netlink)
                .call(self.build_table_rule(libc::RTM_DELRULE, libc::NLM_F_ACK, family as u8, 0))
                .is_ok()
            {}
        }
        self.apply_change(self.build_link_request(libc::RTM_DELLINK, 0), libc::ENODEV)
    }

    fn apply_change(&mut self, request: Request, ignored_code: libc::c_int) -> io::Result<()> {
        match self.netlink.call(request) {
            Err(error) if error.raw_os_error() != Some(ignored_code) => Err(error),
            _ => Ok(()),
        }
    }

    /// `struct ifinfomsg`, which sets `flags`.
    fn build_link_request(&self, message_type: u16, flags: libc::c_int) -> Request {
        let (index, flags) = (self.index.to_ne_bytes(), flags.to_ne_bytes());
        let fields: [&[u8]; 4] = [&[0; 4], &index, &flags, &flags];
        Request::new(message_type, libc::NLM_F_ACK, &fields)
    }

    /// `struct rtmsg`.
    fn build_route(&self, prefix: IpNet, table: u32) -> Request {
        let (family, octets) = encode_ip(prefix.network());
        let fields: [&[u8]; 3] = [
            &[family, prefix.prefix_len(), 0, 0, libc::RT_TABLE_UNSPEC],
            &[libc::RTPROT_STATIC, libc::RT_SCOPE_LINK, libc::RTN_UNICAST],
            &[0; 4],
        ];
        Request::new(libc::RTM_NEWROUTE, CREATE_FLAGS, &fields)
            .add_attribute(libc::RTA_TABLE, &table.to_ne_bytes())
            .add_attribute(libc::RTA_DST, &octets)
            .add_attribute(libc::RTA_OIF, &self.index.to_ne_bytes())
    }

    fn build_rule(&self, message_type: u16, flags: libc::c_int, source: IpAddr) -> Request {
        let (family, octets) = encode_ip(source);
        self.build_table_rule(message_type, flags, family, 8 * octets.len() as u8)
            .add_attribute(FRA_SRC, &octets)
    }

    /// `struct fib_rule_hdr`, for a rule that selects this device's table.
    fn build_table_rule(
        &self,
        message_type: u16,
        flags: libc::c_int,
        family: u8,
        source_prefix_length: u8,
    ) -> Request {
        let fields = [family, 0, source_prefix_length, 0, 0, 0, 0, FR_ACT_TO_TBL];
        Request::new(message_type, flags, &[&fields, &[0; 4]])
            .add_attribute(FRA_PRIORITY, &RULE_PRIORITY.to_ne_bytes())
            .add_attribute(FRA_TABLE, &(FIRST_TABLE + self.index).to_ne_bytes())
    }
}

/// The indexes of the devices that have the address `ip`.
pub fn find_address_owners(ip: IpAddr) -> io::Result<Vec<u32>> {
    let (family, octets) = encode_ip(ip);
    // For IPv4, `IFA_ADDRESS` is the peer of a point-to-point link.
    let attribute_type = if ip.is_ipv4() {
        libc::IFA_LOCAL
    } else {
        libc::IFA_ADDRESS
    };
    let request = Request::new(libc::RTM_GETADDR, libc::NLM_F_DUMP, &[&[family], &[0; 7]]);
    let mut indexes = Vec::new();
    Netlink::open(libc::NETLINK_ROUTE)?.call_all([request], |answer| match answer {
        Ok(body) if find_attribute(body, 8, attribute_type) != Some(&octets) => {}
        _ => indexes.push(
            answer
                .and_then(|body| read_array(body, 4))
                .map(u32::from_ne_bytes),
        ),
    })?;
    indexes.into_iter().collect()
}

/// The number of this thread's network namespace, which no other has until a reboot (Linux 5.14).
pub fn get_namespace_cookie() -> io::Result<u64> {
    let socket = std::os::unix::net::UnixDatagram::unbound()?;
    let mut cookie = 0u64;
    let mut length = size_of_val(&cookie) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `cookie`.
    check_result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_NETNS_COOKIE,
            (&raw mut cookie).cast(),
            &mut length,
        )
    })?;
    Ok(cookie)
}
