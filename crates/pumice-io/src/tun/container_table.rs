//! The nftables table that lets a default route take the connections of a host's containers.
//!
//! A policy rule cannot tell a container's own connection from its reply to an incoming one, but connection
//! tracking can. So this table marks the former's packets while they are routed, and masquerades them.
//!
//! A segment without a tracking entry belongs either to such a connection, whose entry was deleted, or to one
//! that has never used the device. A [`FlowSet`] tells them apart.

mod flow_set;

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP};
use netlink_packet_core_09::DefaultNla;
use netlink_packet_netfilter::nftables::{
    Bitwise, ChainAttribute, ChainMessage, Cmp, DataAttribute, ExpressionAttribute, Expressions,
    Hook, HookNumber, Immediate, InetHookNumber, ListAttribute, Meta, MetaKey, NfTablesMessage,
    Operator, Payload, Register, RuleAttribute, RuleMessage, TableAttribute, TableFlags,
    TableMessage,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{NetfilterHeader, NetfilterMessage, NetfilterProtoFamily};
use pumice_wire::{Protocol, TcpFlags};

use self::flow_set::FlowSet;
use super::netlink::Netlink;
use super::policy_rules::{REPLY_MARK_BIT, get_protocol_number};
use super::settings::{DeviceSettings, FIRST_TABLE, get_family};

/// The kinds of device through which containers and virtual machines reach their host.
const CONTAINER_DEVICE_KINDS: [&str; 2] = ["bridge", "veth"];
/// A container's packet gets the mark after, and loses it before, the chains of other programs.
const MARK_PRIORITY: i32 = 1000;
/// After the translation of a reply to its container's address, and before a firewall's reverse-path filter.
const REPLY_PRIORITY: i32 = libc::NF_IP_PRI_NAT_DST + 1;
/// Before the usual source NAT, which may select or name another device's address.
const MASQUERADE_PRIORITY: i32 = libc::NF_IP_PRI_NAT_SRC - 1;
/// From `linux/netfilter/nf_tables.h`.
const NFTA_CT_DREG: u16 = 1;
const NFTA_CT_KEY: u16 = 2;
const NFTA_CT_DIRECTION: u16 = 3;
const NFTA_FIB_DREG: u16 = 1;
const NFTA_FIB_RESULT: u16 = 2;
const NFTA_FIB_FLAGS: u16 = 3;
const NFT_FIB_RESULT_OIF: i32 = 1;
const NFTA_FIB_F_SADDR: i32 = 1;
const NFTA_FIB_F_MARK: i32 = 1 << 2;
/// From `linux/netfilter/nf_conntrack_common.h`. It is unset only for the first packet of a connection.
const IPS_CONFIRMED: u32 = 1 << 3;
const IPS_SRC_NAT: u32 = 1 << 4;
const ORIGINAL_DIRECTION: u8 = 0;
const REPLY_DIRECTION: u8 = 1;
const TCP_FLAGS_OFFSET: u32 = 13;

/// Each expression works on the first register, except those of a [`FlowSet`].
type Rule = Vec<Expressions>;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Chain {
    name: &'static str,
    kind: &'static str,
    hook: InetHookNumber,
    priority: i32,
    rules: Vec<Rule>,
}

fn compare_register(operator: Operator, value: &[u8]) -> Expressions {
    Expressions::Cmp(vec![
        Cmp::SourceRegister(Register::Reg1),
        Cmp::Op(operator),
        Cmp::Data(DataAttribute::Value(value.into())),
    ])
}

fn match_meta(key: MetaKey, operator: Operator, value: &[u8]) -> Rule {
    let load = vec![Meta::Key(key), Meta::DestinationRegister(Register::Reg1)];
    vec![Expressions::Meta(load), compare_register(operator, value)]
}

fn load_tracking_field(key: libc::c_int, direction: Option<u8>) -> Expressions {
    load_tracking_field_into(libc::NFT_REG_1, key, direction)
}

fn load_tracking_field_into(
    register: libc::c_int,
    key: libc::c_int,
    direction: Option<u8>,
) -> Expressions {
    let mut attributes = vec![
        DefaultNla::new(NFTA_CT_DREG, register.to_be_bytes().into()),
        DefaultNla::new(NFTA_CT_KEY, key.to_be_bytes().into()),
    ];
    attributes.extend(direction.map(|value| DefaultNla::new(NFTA_CT_DIRECTION, vec![value])));
    Expressions::Other {
        expression_type: "ct".into(),
        attributes,
    }
}

fn match_first_packet() -> Rule {
    match_status(IPS_CONFIRMED, 0)
}

fn mask_register(bit_mask: &[u8]) -> Expressions {
    Expressions::Bitwise(vec![
        Bitwise::SourceRegister(Register::Reg1),
        Bitwise::DestinationRegister(Register::Reg1),
        Bitwise::Length(bit_mask.len() as u32),
        Bitwise::Mask(DataAttribute::Value(bit_mask.into())),
        Bitwise::Xor(DataAttribute::Value(vec![0; bit_mask.len()])),
    ])
}

/// Selects the connections whose status has `value` in the bits of `bit_mask`.
fn match_status(bit_mask: u32, value: u32) -> Rule {
    vec![
        load_tracking_field(libc::NFT_CT_STATUS, None),
        mask_register(&bit_mask.to_ne_bytes()),
        compare_register(Operator::Equal, &value.to_ne_bytes()),
    ]
}

/// Compares the flags in `bit_mask` with `value`. The rule must have selected TCP.
fn match_tcp_flags(bit_mask: TcpFlags, operator: Operator, value: TcpFlags) -> Rule {
    vec![
        Expressions::Payload(vec![
            Payload::DestinationRegister(Register::Reg1),
            Payload::Base(libc::NFT_PAYLOAD_TRANSPORT_HEADER as u32),
            Payload::Offset(TCP_FLAGS_OFFSET),
            Payload::Len(1),
        ]),
        mask_register(&[bit_mask.bits()]),
        compare_register(operator, &[value.bits()]),
    ]
}

fn match_version(ip: IpAddr) -> Rule {
    match_meta(MetaKey::Nfproto, Operator::Equal, &[get_family(ip).into()])
}

fn match_protocol(protocol: Protocol, ip: IpAddr) -> Rule {
    let number = get_protocol_number(protocol, get_family(ip));
    match_meta(MetaKey::L4Proto, Operator::Equal, &[number])
}

/// Selects the packets of the IP version of `ip` that no other program has marked.
fn match_unmarked(ip: IpAddr) -> Rule {
    [
        match_meta(MetaKey::Mark, Operator::Equal, &[0; 4]),
        match_version(ip),
    ]
    .concat()
}

fn match_original_direction() -> Rule {
    vec![
        load_tracking_field(libc::NFT_CT_DIRECTION, None),
        compare_register(Operator::Equal, &[ORIGINAL_DIRECTION]),
    ]
}

/// Selects both directions of the connections that have the source `ip` after translation.
fn match_masqueraded(ip: IpAddr) -> Rule {
    let (key, bytes) = match ip {
        IpAddr::V4(ip) => (libc::NFT_CT_DST_IP, ip.octets().to_vec()),
        IpAddr::V6(ip) => (libc::NFT_CT_DST_IP6, ip.octets().to_vec()),
    };
    vec![
        load_tracking_field(key, Some(REPLY_DIRECTION)),
        compare_register(Operator::Equal, &bytes),
    ]
}

/// Selects the packets whose source address, with their mark, is routed to the device `device_index`.
fn match_reverse_path(device_index: u32) -> Rule {
    let attributes = [
        (NFTA_FIB_DREG, libc::NFT_REG_1),
        (NFTA_FIB_RESULT, NFT_FIB_RESULT_OIF),
        (NFTA_FIB_FLAGS, NFTA_FIB_F_SADDR | NFTA_FIB_F_MARK),
    ];
    let lookup = Expressions::Other {
        expression_type: "fib".into(),
        attributes: (attributes
            .map(|(kind, value)| DefaultNla::new(kind, value.to_be_bytes().into())))
        .into(),
    };
    vec![
        lookup,
        compare_register(Operator::Equal, &device_index.to_ne_bytes()),
    ]
}

fn set_mark(mark: u32) -> Rule {
    vec![
        Expressions::Immediate(vec![
            Immediate::DestinationRegister(Register::Reg1),
            Immediate::Data(DataAttribute::Value(mark.to_ne_bytes().into())),
        ]),
        Expressions::Meta(vec![
            Meta::Key(MetaKey::Mark),
            Meta::SourceRegister(Register::Reg1),
        ]),
    ]
}

/// A connection keeps the path of its first packet, whenever the table appears or changes.
fn build_chains(
    settings: &DeviceSettings,
    device_index: u32,
    device_addresses: &[IpAddr],
) -> Vec<Chain> {
    let mark = FIRST_TABLE + device_index;
    let mut mark_rules = Vec::from_iter((device_addresses.iter()).map(|&ip| {
        [
            match_unmarked(ip),
            match_original_direction(),
            match_masqueraded(ip),
            set_mark(mark),
        ]
        .concat()
    }));
    for &ip in (settings.addresses.iter()).filter(|&&ip| settings.has_default_route(ip)) {
        let selectors = settings.protocols.iter().flat_map(|&protocol| {
            let conditions = match protocol {
                Protocol::Tcp => vec![
                    match_tcp_flags(
                        TcpFlags::SYN | TcpFlags::ACK,
                        Operator::Equal,
                        TcpFlags::SYN,
                    ),
                    FlowSet::from_ip(ip).match_members(),
                ],
                _ => vec![Rule::new()],
            };
            (conditions.into_iter())
                .map(move |condition| [match_protocol(protocol, ip), condition].concat())
        });
        for selector in selectors {
            mark_rules.extend(CONTAINER_DEVICE_KINDS.map(|kind| {
                let kind = match_meta(
                    MetaKey::Iifkind,
                    Operator::Equal,
                    format!("{kind}\0").as_bytes(),
                );
                [
                    match_first_packet(),
                    match_unmarked(ip),
                    selector.clone(),
                    kind,
                    set_mark(mark),
                ]
                .concat()
            }));
        }
    }
    let is_marked = match_meta(MetaKey::Mark, Operator::Equal, &mark.to_ne_bytes());
    // An uplink can be a bridge or a veth too. A source that has only the default route is no container, and
    // with `src_valid_mark` its marked packet would fail a strict `rp_filter`.
    let reverse_path = match_reverse_path(device_index);
    mark_rules.push(
        [
            is_marked.clone(),
            match_first_packet(),
            reverse_path,
            set_mark(0),
        ]
        .concat(),
    );
    let reply_mark = mark | REPLY_MARK_BIT;
    let reply_rule = [
        match_meta(MetaKey::Iif, Operator::Equal, &device_index.to_ne_bytes()),
        match_status(IPS_SRC_NAT, IPS_SRC_NAT),
        match_meta(MetaKey::Mark, Operator::Equal, &[0; 4]),
        set_mark(reply_mark),
    ];
    // A reply that kept its mark would be routed back to the device.
    let is_reply = match_meta(MetaKey::Mark, Operator::Equal, &reply_mark.to_ne_bytes());
    mark_rules.insert(0, [is_reply, set_mark(0)].concat());
    let clear_rules = vec![[is_marked, set_mark(0)].concat()];
    let mut forward_rules = clear_rules.clone();
    for &ip in device_addresses {
        let selector = [
            match_version(ip),
            match_protocol(Protocol::Tcp, ip),
            match_masqueraded(ip),
        ]
        .concat();
        forward_rules.extend(FlowSet::from_ip(ip).build_update_rules(&selector));
    }
    let masquerade_rule = [
        match_meta(MetaKey::Iif, Operator::NotEqual, &[0; 4]),
        match_meta(MetaKey::Oif, Operator::Equal, &device_index.to_ne_bytes()),
        vec![Expressions::Other {
            expression_type: "masq".into(),
            attributes: Vec::new(),
        }],
    ];
    use InetHookNumber::{Forward, LocalIn, PostRouting, PreRouting};
    let chains = [
        (
            "replies",
            "filter",
            PreRouting,
            REPLY_PRIORITY,
            vec![reply_rule.concat()],
        ),
        (
            "prerouting",
            "filter",
            PreRouting,
            MARK_PRIORITY,
            mark_rules,
        ),
        ("input", "filter", LocalIn, -MARK_PRIORITY, clear_rules),
        ("forward", "filter", Forward, -MARK_PRIORITY, forward_rules),
        (
            "postrouting",
            "nat",
            PostRouting,
            MASQUERADE_PRIORITY,
            vec![masquerade_rule.concat()],
        ),
    ];
    Vec::from(chains.map(|(name, kind, hook, priority, rules)| Chain {
        name,
        kind,
        hook,
        priority,
        rules,
    }))
}

fn add_header(message: NfTablesMessage) -> NetfilterMessage {
    NetfilterMessage::new(
        NetfilterHeader::new(NetfilterProtoFamily::Inet, 0, 0),
        message,
    )
}

/// The table of one device, which outlives this value. While this value exists, the table has a copy with an
/// owner, which `nft flush ruleset` spares. Only Linux 6.9 and later could give one table both properties.
pub struct ContainerTable {
    netlink: Netlink<NetfilterMessage>,
    name: String,
    /// Those that this value has last written.
    chains: Vec<Chain>,
}

impl ContainerTable {
    /// Opens a netlink socket in this thread's network namespace, and changes nothing.
    pub fn open(device_name: &str) -> io::Result<Self> {
        Ok(Self {
            netlink: Netlink::open()?,
            name: format!("pumice_{device_name}"),
            chains: Vec::new(),
        })
    }

    /// Replaces the table's rules atomically, unless they are those for these arguments. Its sets keep their
    /// elements. `device_addresses` includes the former inner addresses.
    pub fn update_rules(
        &mut self,
        settings: &DeviceSettings,
        device_index: u32,
        device_addresses: &[IpAddr],
    ) -> io::Result<()> {
        let chains = build_chains(settings, device_index, device_addresses);
        let rule_count: usize = chains.iter().map(|chain| chain.rules.len()).sum();
        if chains == self.chains && self.count_rules()? == rule_count {
            return Ok(());
        }
        let owned_name = format!("{}_owned", self.name);
        let additions = [
            build_table(&self.name, TableFlags::empty(), &chains),
            build_table(&owned_name, TableFlags::Owner, &chains),
        ]
        .concat();
        // A saved ruleset may have declared a set with other attributes, or the copy without an owner.
        if self.commit_changes(additions.clone()).is_err() {
            let deletions = [build_deletion(&self.name), build_deletion(&owned_name)];
            self.commit_changes(deletions.into_iter().flatten().chain(additions))?;
        }
        self.chains = chains;
        Ok(())
    }

    /// Deletes the table, if it exists.
    pub fn delete(mut self) -> io::Result<()> {
        self.commit_changes(build_deletion(&self.name))
    }

    fn count_rules(&mut self) -> io::Result<usize> {
        let attributes = vec![RuleAttribute::Table(self.name.clone())];
        let request = add_header(NfTablesMessage::GetRule(RuleMessage { attributes }));
        Ok(self.netlink.send_request(request, NLM_F_DUMP)?.len())
    }

    /// Applies `changes` in one transaction.
    fn commit_changes(
        &mut self,
        changes: impl IntoIterator<Item = NfTablesMessage>,
    ) -> io::Result<()> {
        let subsystem = libc::NFNL_SUBSYS_NFTABLES as u16;
        let [begin, end] = [ControlMessage::BatchBegin, ControlMessage::BatchEnd].map(|message| {
            let header = NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, subsystem);
            (NetfilterMessage::new(header, message), 0)
        });
        let requests = changes.into_iter().map(|message| match message {
            NfTablesMessage::DeleteTable(_) | NfTablesMessage::DeleteRule(_) => {
                (add_header(message), 0)
            }
            _ => (add_header(message), NLM_F_CREATE | NLM_F_APPEND),
        });
        (self.netlink).send_batch([begin].into_iter().chain(requests).chain([end]))
    }
}

/// The table is created first, since the deletion of a missing one would fail the transaction.
fn build_deletion(name: &str) -> Vec<NfTablesMessage> {
    let table = TableMessage {
        attributes: vec![TableAttribute::Name(name.to_owned())],
    };
    vec![
        NfTablesMessage::NewTable(table.clone()),
        NfTablesMessage::DeleteTable(table),
    ]
}

/// Creates what is missing, and replaces all rules.
fn build_table(name: &str, flags: TableFlags, chains: &[Chain]) -> Vec<NfTablesMessage> {
    let name = || name.to_owned();
    let attributes = vec![TableAttribute::Name(name()), TableAttribute::Flags(flags)];
    let mut additions = vec![
        NfTablesMessage::NewTable(TableMessage { attributes }),
        NfTablesMessage::DeleteRule(RuleMessage {
            attributes: vec![RuleAttribute::Table(name())],
        }),
    ];
    additions.extend(FlowSet::ALL.map(|set| set.build_creation(name())));
    for chain in chains {
        let attributes = vec![
            ChainAttribute::Table(name()),
            ChainAttribute::Name(chain.name.into()),
            ChainAttribute::Type(chain.kind.into()),
            ChainAttribute::Hook(vec![
                Hook::Number(HookNumber::Inet(chain.hook)),
                Hook::Priority(chain.priority.cast_unsigned()),
            ]),
        ];
        additions.push(NfTablesMessage::NewChain(ChainMessage { attributes }));
        additions.extend(chain.rules.iter().map(|rule| {
            let attributes = vec![
                RuleAttribute::Table(name()),
                RuleAttribute::Chain(chain.name.into()),
                RuleAttribute::Expressions(rule.iter().cloned().map(build_element).collect()),
            ];
            NfTablesMessage::NewRule(RuleMessage { attributes })
        }));
    }
    additions
}

fn build_element(expression: Expressions) -> ListAttribute<ExpressionAttribute> {
    let name = match &expression {
        Expressions::Bitwise(_) => "bitwise",
        Expressions::Cmp(_) => "cmp",
        Expressions::Immediate(_) => "immediate",
        Expressions::Lookup(_) => "lookup",
        Expressions::Payload(_) => "payload",
        Expressions::Other {
            expression_type, ..
        } => expression_type,
        _ => "meta",
    };
    ListAttribute::Element(vec![
        ExpressionAttribute::Name(name.into()),
        ExpressionAttribute::Data(expression),
    ])
}
