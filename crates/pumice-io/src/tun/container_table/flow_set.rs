//! The nftables sets with the tuples of the containers' TCP connections that use the device.
//!
//! The kernel fills them from the forwarded segments. Unlike tracking entries, their elements outlive
//! `conntrack -F` and a flap of the device. A second set has the connections that have had a FIN or an RST lately,
//! so that data after it does not restore the timeout of an open one.

use std::net::IpAddr;
use std::time::Duration;

use netlink_packet_core_09::DefaultNla;
use netlink_packet_netfilter::nftables::{
    Expressions, Lookup, NfTablesMessage, Operator, Register, SetAttribute, SetDescription,
    SetFlags, SetMessage,
};
use pumice_wire::TcpFlags;

use super::{ORIGINAL_DIRECTION, Rule, load_tracking_field_into, match_tcp_flags};

/// After a connection's last data. It is the default timeout of an established tracking entry.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5 * 24 * 3600);
/// After a FIN or an RST. It is that of the tracking entry of a half-closed connection.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(150);
/// The usual `nf_conntrack_max`. A further connection works only while it has its tracking entry.
const MAX_ELEMENT_COUNT: u32 = 1 << 18;
/// From `linux/netfilter/nf_tables.h`.
const NFTA_DYNSET_SET_NAME: u16 = 1;
const NFTA_DYNSET_OP: u16 = 3;
const NFTA_DYNSET_SREG_KEY: u16 = 4;
const NFTA_DYNSET_TIMEOUT: u16 = 6;
const NFT_DYNSET_OP_DELETE: libc::c_int = 2;
const REGISTER_LENGTH: u32 = 4;
/// From `datatype.h` of `nft`, which needs the types to list the elements.
const TYPE_BITS: u32 = 6;
const TYPE_IPADDR: u32 = 7;
const TYPE_IP6ADDR: u32 = 8;
const TYPE_INET_SERVICE: u32 = 13;

/// A part of a set's key: the tracking field, the type for `nft`, and the number of 32-bit registers.
type KeyField = (libc::c_int, u32, u32);

/// A set of one IP version. Its keys are the tuples before translation.
#[derive(Clone, Copy)]
pub(super) enum FlowSet {
    Ipv4,
    Ipv6,
    ClosingIpv4,
    ClosingIpv6,
}

impl FlowSet {
    pub const ALL: [Self; 4] = [Self::Ipv4, Self::Ipv6, Self::ClosingIpv4, Self::ClosingIpv6];

    pub fn from_ip(ip: IpAddr) -> Self {
        match ip {
            IpAddr::V4(_) => Self::Ipv4,
            IpAddr::V6(_) => Self::Ipv6,
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Ipv4 => "ipv4_flows",
            Self::Ipv6 => "ipv6_flows",
            Self::ClosingIpv4 => "ipv4_closing_flows",
            Self::ClosingIpv6 => "ipv6_closing_flows",
        }
    }

    fn get_closing_set(self) -> Self {
        match self {
            Self::Ipv4 | Self::ClosingIpv4 => Self::ClosingIpv4,
            Self::Ipv6 | Self::ClosingIpv6 => Self::ClosingIpv6,
        }
    }

    fn get_key_fields(self) -> [KeyField; 4] {
        let [source, destination] = match self {
            Self::Ipv4 | Self::ClosingIpv4 => {
                [libc::NFT_CT_SRC_IP, libc::NFT_CT_DST_IP].map(|key| (key, TYPE_IPADDR, 1))
            }
            Self::Ipv6 | Self::ClosingIpv6 => {
                [libc::NFT_CT_SRC_IP6, libc::NFT_CT_DST_IP6].map(|key| (key, TYPE_IP6ADDR, 4))
            }
        };
        [
            source,
            (libc::NFT_CT_PROTO_SRC, TYPE_INET_SERVICE, 1),
            destination,
            (libc::NFT_CT_PROTO_DST, TYPE_INET_SERVICE, 1),
        ]
    }

    /// Creates the set in `table_name`, unless it exists.
    pub fn build_creation(self, table_name: String) -> NfTablesMessage {
        let (mut key_type, mut key_length) = (0, 0);
        for (_, field_type, register_count) in self.get_key_fields() {
            key_type = key_type << TYPE_BITS | field_type;
            key_length += register_count * REGISTER_LENGTH;
        }
        let attributes = vec![
            SetAttribute::Table(table_name),
            SetAttribute::Name(self.get_name().into()),
            SetAttribute::Id(self as u32),
            SetAttribute::Flags(SetFlags::Timeout | SetFlags::Eval),
            SetAttribute::KeyType(key_type),
            SetAttribute::KeyLen(key_length),
            SetAttribute::Description(vec![SetDescription::Size(MAX_ELEMENT_COUNT)]),
        ];
        NfTablesMessage::NewSet(SetMessage { attributes })
    }

    /// Loads the key of the packet's connection into the registers from the first one.
    fn load_key(self) -> Rule {
        let mut next_register = libc::NFT_REG32_00;
        Vec::from(self.get_key_fields().map(|(key, _, register_count)| {
            let load = load_tracking_field_into(next_register, key, Some(ORIGINAL_DIRECTION));
            next_register += register_count.cast_signed();
            load
        }))
    }

    /// Selects the connections in the set.
    pub fn match_members(self) -> Rule {
        let lookup = Expressions::Lookup(vec![
            Lookup::Set(self.get_name().into()),
            Lookup::SourceRegister(Register::Reg1),
        ]);
        [self.load_key(), vec![lookup]].concat()
    }

    /// Adds the packet's connection, or restarts its element's timer, with `timeout`.
    fn update_element(self, timeout: Duration) -> Rule {
        self.change_element(libc::NFT_DYNSET_OP_UPDATE, Some(timeout))
    }

    fn change_element(self, operation: libc::c_int, timeout: Option<Duration>) -> Rule {
        let name = format!("{}\0", self.get_name());
        let mut attributes = vec![
            DefaultNla::new(NFTA_DYNSET_SET_NAME, name.into()),
            DefaultNla::new(NFTA_DYNSET_OP, operation.to_be_bytes().into()),
            DefaultNla::new(NFTA_DYNSET_SREG_KEY, libc::NFT_REG_1.to_be_bytes().into()),
        ];
        attributes.extend(timeout.map(|timeout| {
            let timeout_millis = timeout.as_millis() as u64;
            DefaultNla::new(NFTA_DYNSET_TIMEOUT, timeout_millis.to_be_bytes().into())
        }));
        let change = Expressions::Other {
            expression_type: "dynset".into(),
            attributes,
        };
        [self.load_key(), vec![change]].concat()
    }

    /// The rules that keep the connections of `selector` in the set. An unanswered SYN adds no element, and the
    /// ACK of a FIN extends none. Their order also suits a FIN and data that two CPUs forward at once.
    pub fn build_update_rules(self, selector: &Rule) -> [Rule; 4] {
        let (ending_flags, syn_ack) =
            (TcpFlags::FIN | TcpFlags::RST, TcpFlags::SYN | TcpFlags::ACK);
        let is_opening = match_tcp_flags(syn_ack, Operator::Equal, syn_ack);
        let is_data = match_tcp_flags(ending_flags | TcpFlags::PSH, Operator::Equal, TcpFlags::PSH);
        let is_ending = match_tcp_flags(ending_flags, Operator::NotEqual, TcpFlags::empty());
        let closing_set = self.get_closing_set();
        let rules = [
            vec![
                is_opening,
                self.update_element(OPEN_TIMEOUT),
                closing_set.change_element(NFT_DYNSET_OP_DELETE, None),
            ],
            vec![
                is_data,
                self.update_element(OPEN_TIMEOUT),
                closing_set.match_members(),
                self.update_element(CLOSING_TIMEOUT),
            ],
            vec![
                is_ending.clone(),
                closing_set.update_element(CLOSING_TIMEOUT),
            ],
            vec![is_ending, self.update_element(CLOSING_TIMEOUT)],
        ];
        rules.map(|parts| [selector.clone(), parts.concat()].concat())
    }
}
