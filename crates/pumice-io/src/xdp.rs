//! Loads and attaches the program of `pumice-xdp`, and gives access to its maps.

mod chunks;
mod endpoint_table;
mod ethtool;
mod fin_reports;
mod flow_table;
mod interfaces;
mod link;
mod map_commands;
mod mapped_array;
mod netlink;
mod next_hops;
mod plain_tables;
mod raw_sender;
mod receive_ring;
mod routing_table;
mod sealing_keys;
mod syn_limiter;
mod transmit_queue;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use aya::maps::{Array, Map, MapData, PerCpuArray, ProgramArray};
use aya::programs::{ProgramError, Xdp};
use aya::util::KernelVersion;
use aya::{Ebpf, EbpfLoader};
use pumice_wire::{DatagramFlags, DatagramToken, MacKey};
use pumice_xdp::{
    ENDPOINT_HINT_COUNT, FIN_REPORT_SLOT_COUNT, FlowTableLayout, Ipv4FlowEntry, Outcome,
    PLAIN_SHARD_COUNT, PROBE_COUNT, PackedIp, Parameters, ProgramSlot, RecoveryTable,
    RefusalReport, WideFlowEntry, get_plain_table_index,
};

pub use self::chunks::ChunkDirectory;
pub use self::endpoint_table::EndpointTable;
pub use self::fin_reports::FinReports;
pub use self::flow_table::{FlowTable, FlowTableRoot};
pub use self::interfaces::{InterfaceReport, InterfaceSet};
pub use self::link::detach_programs;
use self::mapped_array::MappedArray;
pub use self::next_hops::{NextHopReader, NextHopTable, NextHops};
pub use self::plain_tables::{
    HolderTable, MappedDatagramTable, MappedPlainTable, PlainPrefixTable,
};
pub use self::raw_sender::{RawSender, TransmitQueues};
pub use self::receive_ring::ReceiveRing;
pub use self::sealing_keys::SealingKeyTable;
pub use self::syn_limiter::SynLimiter;

/// The verifier's log has a line for each instruction, and the cause is at its end.
const VERIFIER_LINE_COUNT: usize = 10;
/// It introduced frames of several buffers, and the helpers that copy a frame's bytes.
const MIN_KERNEL_VERSION: (u8, u8) = (5, 18);

static OBJECT: &[u8] = aya::include_bytes_aligned!(env!("PUMICE_XDP_OBJECT"));

/// What [`load_program`] needs to know of the gateway.
#[derive(Clone, Debug)]
pub struct XdpOptions<'a> {
    /// The interfaces on which the program receives, and the only ones through which it sends.
    pub interfaces: &'a [String],
    /// Whether to run in the kernel's stack, for drivers without XDP.
    pub is_generic: bool,
    /// The data address.
    pub data_address: SocketAddr,
    /// A second address to receive on, of the same IP version.
    pub anycast_address: Option<SocketAddr>,
    /// The lane count in sent datagrams.
    pub worker_count: u8,
    /// Whether the program forwards FINs and enters them in [`XdpMaps::fin_reports`].
    pub reports_fins: bool,
    /// Whether the program passes datagrams in [`XdpMaps::rings`].
    pub has_rings: bool,
    /// The key of the check bits of session ids.
    pub session_check_key: MacKey,
    /// The key of the hashes that place plain flows.
    pub placement_key: MacKey,
    /// Longer IP packets are left to the kernel's stack.
    pub path_mtu: u16,
    /// The buckets of [`XdpMaps::ipv4_flows`]. Each capacity is from 1 to 32,000,000.
    pub ipv4_flow_capacity: u32,
    /// The buckets of [`XdpMaps::wide_flows`].
    pub wide_flow_capacity: u32,
    /// The capacity of [`XdpMaps::endpoints`].
    pub endpoint_capacity: u32,
    /// The entries of the table of plain flows' holders, or 0 for no plain peers.
    pub holder_capacity: u32,
    /// The secret seed of that table and of [`XdpMaps::plain_table`].
    pub holder_seed: u64,
    /// The entries of [`XdpMaps::udp_holders`].
    pub udp_capacity: u32,
}

/// The loaded program. Its interfaces pass every frame once this is dropped or the process dies.
pub struct XdpProgram {
    _forwarder: ProgramArray<MapData>,
    flags: Array<MapData, u8>,
    priority_tokens: Array<MapData, [u32; 2]>,
    counters: PerCpuArray<MapData, u64>,
}

/// The tables that the program reads. All are empty at first, so that it passes everything.
pub struct XdpMaps {
    /// The interfaces. Its first refresh attaches the program.
    pub interfaces: InterfaceSet,
    /// The flows whose inner and underlay addresses are all IPv4, by lane.
    pub ipv4_flows: Vec<FlowTable<Ipv4FlowEntry>>,
    /// The other flows, by lane.
    pub wide_flows: Vec<FlowTable<WideFlowEntry>>,
    /// The shared state of those two tables.
    pub flow_roots: [Arc<FlowTableRoot>; 2],
    /// The directory.
    pub endpoints: EndpointTable,
    /// The sessions whose FIN the program has forwarded.
    pub fin_reports: FinReports,
    /// By lane and [`RingClass`](pumice_xdp::RingClass), or empty.
    pub rings: Vec<[ReceiveRing; 3]>,
    /// By lane, or empty without rings.
    pub syn_limiters: Vec<SynLimiter>,
    /// The keys that open backups.
    pub sealing_keys: SealingKeyTable,
    /// The flows that the program is recovering.
    pub recoveries: RecoveryTables,
    /// The copy of the kernel's routes and neighbours.
    pub next_hops: NextHopTable,
    /// The holders of plain flows.
    pub holders: HolderTable,
    /// Who may hold plain flows.
    pub plain_table: MappedPlainTable,
    /// The holders of UDP flows with affinity.
    pub udp_holders: HolderTable,
    /// The UDP services.
    pub datagram_table: MappedDatagramTable,
    /// The addresses that plain peers send to.
    pub plain_prefixes: PlainPrefixTable,
}

/// The [`RecoveryTable`]s of all workers.
pub struct RecoveryTables {
    tables: MappedArray<RecoveryTable>,
    worker_count: u32,
}

impl RecoveryTables {
    /// The table of worker `lane`.
    #[inline]
    pub fn get_table(&self, lane: u8) -> &RecoveryTable {
        &self.tables[usize::from(lane)]
    }

    /// Its tables for plain peers, by shard. There are none without such peers.
    #[inline]
    pub fn iter_plain_tables(&self, lane: u8) -> impl Iterator<Item = &RecoveryTable> {
        let start = get_plain_table_index(self.worker_count, lane, 0) as usize;
        self.tables
            .iter()
            .skip(start)
            .take(PLAIN_SHARD_COUNT as usize)
    }
}

/// Marks a type of `pumice-xdp` as plain data.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Plain<T>(T);

// SAFETY: the fields are integers without padding.
unsafe impl aya::Pod for Plain<Parameters> {}

/// Loads the program. It needs `CAP_BPF`, `CAP_PERFMON` and `CAP_NET_ADMIN`.
pub fn load_program(options: &XdpOptions<'_>) -> io::Result<(XdpProgram, XdpMaps)> {
    let (major, minor) = MIN_KERNEL_VERSION;
    create_program(options).map_err(|error| match KernelVersion::current() {
        // A distribution's older kernel may have the features, so the version only explains a failure.
        Ok(version) if version < KernelVersion::new(major, minor, 0) => io::Error::other(format!(
            "XDP needs Linux {major}.{minor} or later, and this is {version}: {error}"
        )),
        _ => error,
    })
}

fn create_program(options: &XdpOptions<'_>) -> io::Result<(XdpProgram, XdpMaps)> {
    let addresses = [Some(options.data_address), options.anycast_address]
        .map(|address| address.unwrap_or(options.data_address));
    let worker_count = u32::from(options.worker_count);
    let ipv4_layout =
        FlowTableLayout::new::<Ipv4FlowEntry>(options.ipv4_flow_capacity, worker_count);
    let wide_layout =
        FlowTableLayout::new::<WideFlowEntry>(options.wide_flow_capacity, worker_count);
    let holder_bucket_count =
        (options.holder_capacity).div_ceil(pumice_wire::HOLDER_BUCKET_LENGTH as u32);
    let udp_bucket_count =
        (options.udp_capacity.max(1)).div_ceil(pumice_wire::HOLDER_BUCKET_LENGTH as u32);
    let parameters = Plain(Parameters {
        holder_seed: options.holder_seed.to_ne_bytes(),
        holder_bucket_count,
        udp_bucket_count,
        ips: addresses.map(|address| PackedIp::pack(address.ip())),
        ports: addresses.map(|address| address.port()),
        path_mtu: options.path_mtu.into(),
        ipv4_layout,
        wide_layout,
        endpoint_capacity: options.endpoint_capacity,
        worker_count,
        reports_fins: options.reports_fins.into(),
        has_rings: options.has_rings.into(),
        is_generic: options.is_generic.into(),
        session_check_key: options.session_check_key,
        placement_key: options.placement_key,
    });
    let report_slot_count = worker_count * FIN_REPORT_SLOT_COUNT;
    let recovery_table_count =
        worker_count * (1 + PLAIN_SHARD_COUNT * u32::from(holder_bucket_count != 0));
    let endpoint_slot_count = options.endpoint_capacity + PROBE_COUNT;
    let mut object = EbpfLoader::new()
        .btf(None)
        .override_global("PARAMETERS", &parameters, true)
        .map_max_entries(
            "IPV4_HEADS",
            (worker_count * ipv4_layout.bucket_count).div_ceil(2),
        )
        .map_max_entries("IPV4_CHUNKS", worker_count * ipv4_layout.chunk_count)
        .map_max_entries(
            "WIDE_HEADS",
            (worker_count * wide_layout.bucket_count).div_ceil(2),
        )
        .map_max_entries("WIDE_CHUNKS", worker_count * wide_layout.chunk_count)
        .map_max_entries("ENDPOINTS", endpoint_slot_count)
        .map_max_entries("ENDPOINT_KEYS", endpoint_slot_count)
        .map_max_entries("RECOVERIES", recovery_table_count)
        .map_max_entries(
            "RINGS",
            RefusalReport::get_ring_index(worker_count, options.worker_count),
        )
        .map_max_entries("SYN_CREDITS", worker_count)
        .map_max_entries("FIN_REPORTS", report_slot_count)
        .map_max_entries("IPV4_NEXT_HOPS", next_hops::MAX_PREFIX_COUNT as u32)
        .map_max_entries("IPV6_NEXT_HOPS", next_hops::MAX_PREFIX_COUNT as u32)
        .map_max_entries("HOLDERS", holder_bucket_count.max(1))
        .map_max_entries("UDP_HOLDERS", udp_bucket_count)
        .load(OBJECT)
        .map_err(io::Error::other)?;
    let (forwarder, interfaces) = load_functions(&mut object, options)?;
    let mut take_map = |name| object.take_map(name).expect("pumice-xdp defines the map");
    let is_ipv4 = options.data_address.is_ipv4();
    let ipv4_maps = ["IPV4_HEADS", "IPV4_CHUNKS"].map(&mut take_map);
    let wide_maps = ["WIDE_HEADS", "WIDE_CHUNKS"].map(&mut take_map);
    let (ipv4_root, ipv4_flows) =
        FlowTable::create_parts(ipv4_maps, ipv4_layout, options.worker_count)?;
    let (wide_root, wide_flows) =
        FlowTable::create_parts(wide_maps, wide_layout, options.worker_count)?;
    let endpoint_slots = MappedArray::from_map(&take_map("ENDPOINTS"), endpoint_slot_count)?;
    let report_slots = MappedArray::from_map(&take_map("FIN_REPORTS"), report_slot_count)?;
    let rings_map = take_map("RINGS");
    let maps = XdpMaps {
        interfaces,
        ipv4_flows,
        wide_flows,
        flow_roots: [ipv4_root, wide_root],
        endpoints: EndpointTable::new(
            endpoint_slots,
            MappedArray::from_map(&take_map("ENDPOINT_KEYS"), endpoint_slot_count)?,
            MappedArray::from_map(&take_map("ENDPOINT_HINTS"), ENDPOINT_HINT_COUNT)?,
        ),
        sealing_keys: SealingKeyTable(convert_map(take_map("SEALING_KEYS"))?),
        recoveries: RecoveryTables {
            tables: MappedArray::from_map(&take_map("RECOVERIES"), recovery_table_count)?,
            worker_count,
        },
        fin_reports: FinReports(report_slots),
        holders: HolderTable(MappedArray::from_map(
            &take_map("HOLDERS"),
            holder_bucket_count.max(1),
        )?),
        plain_table: MappedPlainTable(MappedArray::from_map(&take_map("PLAIN_TABLE"), 1)?),
        udp_holders: HolderTable(MappedArray::from_map(
            &take_map("UDP_HOLDERS"),
            udp_bucket_count,
        )?),
        datagram_table: MappedDatagramTable(MappedArray::from_map(&take_map("DATAGRAM_TABLE"), 1)?),
        plain_prefixes: PlainPrefixTable {
            map: convert_map(take_map("PLAIN_PREFIXES"))?,
            prefixes: Vec::new(),
        },
        rings: match options.has_rings {
            true => ReceiveRing::create_all(&rings_map, options)?,
            false => Vec::new(),
        },
        syn_limiters: match options.has_rings {
            true => SynLimiter::create_all(&take_map("SYN_CREDITS"), &rings_map, options)?,
            false => Vec::new(),
        },
        next_hops: NextHopTable::new(
            ["IPV6_NEXT_HOPS", "IPV4_NEXT_HOPS"].map(&mut take_map),
            is_ipv4,
            options.holder_capacity != 0,
        )?,
    };
    let program = XdpProgram {
        _forwarder: forwarder,
        flags: convert_map(take_map("FLAGS"))?,
        priority_tokens: convert_map(take_map("PRIORITY_TOKENS"))?,
        counters: convert_map(take_map("COUNTERS"))?,
    };
    Ok((program, maps))
}

/// Loads the forwarding programs, and the entry program that calls them through the returned array.
fn load_functions(
    object: &mut Ebpf,
    options: &XdpOptions<'_>,
) -> io::Result<(ProgramArray<MapData>, InterfaceSet)> {
    let [forwarder, mac_addresses] = ["FORWARDER", "MAC_ADDRESSES"]
        .map(|name| object.take_map(name).expect("pumice-xdp defines the map"));
    let suffix = match options.data_address {
        SocketAddr::V4(_) => "ipv4",
        SocketAddr::V6(_) => "ipv6",
    };
    let mut forwarder: ProgramArray<_> = convert_map(forwarder)?;
    for (slot, name) in ProgramSlot::ALL {
        if slot == ProgramSlot::Forwarder || options.holder_capacity != 0 {
            let descriptor = load_function(object, &format!("{name}_{suffix}"))?.fd();
            (forwarder.set(slot as u32, descriptor.map_err(io::Error::other)?, 0))
                .map_err(io::Error::other)?;
        }
    }
    let entry = load_function(object, "pumice_entry")?;
    Ok((forwarder, InterfaceSet::new(entry, mac_addresses, options)?))
}

fn load_function<'a>(object: &'a mut Ebpf, name: &str) -> io::Result<&'a Xdp> {
    let program = object.program_mut(name).expect("pumice-xdp defines it");
    let program: &mut Xdp = program.try_into().map_err(io::Error::other)?;
    program.load().map_err(|error| {
        let message = error.to_string();
        // Linux 7 appends statistics for each function, which would hide the cause.
        let lines = Vec::from_iter(message.lines().filter(|line| !line.starts_with("subprog ")));
        let message = lines[lines.len().saturating_sub(VERIFIER_LINE_COUNT)..].join("\n");
        match error {
            ProgramError::LoadError { io_error, .. }
                if io_error.raw_os_error() == Some(libc::EPERM) =>
            {
                io_error
            }
            _ => io::Error::other(message),
        }
    })?;
    Ok(program)
}

fn convert_map<T: TryFrom<Map, Error = aya::maps::MapError>>(map: Map) -> io::Result<T> {
    map.try_into().map_err(io::Error::other)
}

impl XdpProgram {
    /// Sets the flags of the datagrams that the program sends.
    pub fn set_flags(&mut self, flags: DatagramFlags) -> io::Result<()> {
        (self.flags.set(0, flags.bits(), 0)).map_err(io::Error::other)
    }

    /// Sets the tokens that admit a datagram to the priority rings.
    pub fn set_priority_tokens(&mut self, tokens: [DatagramToken; 2]) -> io::Result<()> {
        (self.priority_tokens.set(0, tokens.map(|token| token.0), 0)).map_err(io::Error::other)
    }

    /// The datagrams with `outcome` since the program was loaded.
    pub fn read_counter(&self, outcome: Outcome) -> io::Result<u64> {
        let values = self.counters.get(&(outcome as u32), 0);
        Ok(values.map_err(io::Error::other)?.iter().sum())
    }
}
