//! Connects the controller and the workers to the XDP program's maps.

mod flow_store;
mod link_loop;
mod plain_recoveries;
mod recoveries;

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pumice_gateway::{
    ClusterKeys, Controller, DatagramOffload, HolderCache, ProgramTable, SynRefuser, Worker,
};
use pumice_io::xdp::{
    EndpointTable, FlowTableRoot, NextHopReader, PlainPrefixTable, SealingKeyTable, SynLimiter,
    XdpOptions, XdpProgram, load_program,
};
pub(super) use pumice_io::xdp::{RawSender, ReceiveRing, detach_programs};
use pumice_io::{Waker, wait_readable};
use pumice_wire::{DatagramFlags, Instant, Tuple};
use pumice_xdp::{EndpointEntry, EndpointKeys, Outcome, PackedIp};
use tokio::sync::watch;

use self::flow_store::{FlowStore, LaneFinReports};
use self::link_loop::LinkLoop;
pub(super) use self::recoveries::ProgramRecoveries;
use super::event_loop::{EventLoop, LoopHandle};
use super::{ExitSender, RawPaths, XdpSamples};
use crate::NodeError;
use crate::config::NodeConfig;

/// The flows of an endpoint that finds no slot go to the workers. At this load, under 0.01% do.
const SLOTS_PER_ENDPOINT: u32 = 4;

/// The attached program, which the control thread owns.
pub(crate) struct XdpPath {
    program: XdpProgram,
    flow_roots: [Arc<FlowTableRoot>; 2],
    endpoints: EndpointTable,
    /// Present if the gateway serves plain peers.
    plain_prefixes: Option<PlainPrefixTable>,
    datagram_offload: Option<DatagramOffload>,
    sealing_keys: SealingKeyTable,
    /// Those that `sealing_keys` has.
    keys: Option<ClusterKeys>,
    is_underlay_ipv4: bool,
    flags: Option<DatagramFlags>,
    next_hops: NextHopReader,
    /// Those that no worker has taken yet.
    raw_senders: Vec<RawSender>,
    /// Likewise, by lane.
    rings: std::vec::IntoIter<[ReceiveRing; 3]>,
    recoveries: std::vec::IntoIter<ProgramRecoveries>,
    raw_sent_count: Arc<AtomicU64>,
    failure: watch::Receiver<Option<String>>,
    _link_thread: LoopHandle<LinkLoop>,
    _chunk_thread: LoopHandle<ChunkLoop>,
}

impl XdpPath {
    /// Attaches the program, which passes everything until `workers` and the controller fill its maps.
    pub(super) fn start(
        config: &NodeConfig,
        data_address: SocketAddr,
        controller: &mut Controller,
        workers: &mut [Worker],
        exit_sender: &ExitSender,
    ) -> Result<Self, NodeError> {
        let options = XdpOptions {
            interfaces: &config.xdp.interfaces,
            is_generic: config.xdp.generic,
            data_address,
            anycast_address: config.anycast,
            worker_count: config.workers as u8,
            // The flow log records each FIN, with its sender.
            reports_fins: config.flow_log.is_none(),
            has_rings: config.xdp.raw_receive,
            session_check_key: (controller.get_settings().keys.hash_secret)
                .derive_session_check_key(),
            placement_key: (controller.get_settings().keys.hash_secret).derive_placement_key(),
            path_mtu: config.path_mtu,
            ipv4_flow_capacity: match data_address {
                SocketAddr::V4(_) => config.xdp.ipv4_capacity,
                SocketAddr::V6(_) => 1,
            },
            wide_flow_capacity: config.xdp.ipv6_capacity,
            endpoint_capacity: SLOTS_PER_ENDPOINT * config.xdp.endpoint_capacity,
            holder_capacity: config
                .plain
                .as_ref()
                .map_or(0, |_| config.cache.capacity as u32),
            holder_seed: rand::random(),
            udp_capacity: (config.plain.as_ref()).map_or(0, |_| config.xdp.udp_capacity),
        };
        let (program, maps) = load_program(&options).map_err(NodeError::Xdp)?;
        // The loader has parsed the kernel's type information, which takes 9 MB.
        pumice_io::release_free_memory();
        let (next_hops, raw_sent_count) =
            (maps.next_hops.get_reader(), Arc::<AtomicU64>::default());
        let (raw_senders, queues) = (config.xdp.raw_send)
            .then(|| RawSender::create_all(&options, &next_hops, &raw_sent_count))
            .unzip();
        let mut link_loop = LinkLoop {
            interfaces: maps.interfaces,
            next_hops: maps.next_hops,
            queues,
            failure: watch::Sender::default(),
        };
        link_loop.attach_program().map_err(NodeError::Xdp)?;
        let (is_underlay_ipv4, reports) = (data_address.is_ipv4(), Arc::new(maps.fin_reports));
        let holders = HolderCache::from_slots(Arc::new(maps.holders), options.holder_seed);
        controller.set_holder_cache(holders.clone());
        let mut datagram_offload = None;
        if config.plain.is_some() {
            let (memory, seed) = (Arc::new(maps.plain_table), options.holder_seed);
            let table = ProgramTable::new(memory.clone(), seed);
            let offload = DatagramOffload::new(
                Arc::new(maps.datagram_table),
                memory,
                Arc::new(maps.udp_holders),
                seed,
            );
            for worker in &mut *workers {
                worker.set_program_table(table.clone());
                worker.set_datagram_offload(offload.clone());
            }
            controller.set_datagram_offload(datagram_offload.insert(offload).clone());
            controller.set_program_table(table);
        }
        let tables = maps.ipv4_flows.into_iter().zip(maps.wide_flows);
        for ((worker, (ipv4_table, wide_table)), lane) in
            workers.iter_mut().zip(tables).zip(0..=u8::MAX)
        {
            worker.add_store(FlowStore {
                table: ipv4_table,
                is_underlay_ipv4,
            });
            worker.add_store(FlowStore {
                table: wide_table,
                is_underlay_ipv4,
            });
            worker.set_holder_cache(holders.clone());
            let reports = reports.clone();
            worker.set_fin_source(Box::new(LaneFinReports { reports, lane }));
        }
        for (worker, limiter) in workers.iter_mut().zip(maps.syn_limiters) {
            worker.set_syn_refuser(Box::new(ProgramRefuser(limiter)));
        }
        let recovery_tables = Arc::new(maps.recoveries);
        let recoveries: Vec<_> = (0..maps.rings.len() as u8)
            .zip(workers)
            .map(|(lane, worker)| {
                ProgramRecoveries::new(worker, recovery_tables.clone(), lane, is_underlay_ipv4)
            })
            .collect();
        let chunk_loop = ChunkLoop(maps.flow_roots.clone());
        Ok(Self {
            program,
            flow_roots: maps.flow_roots,
            endpoints: maps.endpoints,
            plain_prefixes: config.plain.as_ref().and(Some(maps.plain_prefixes)),
            datagram_offload,
            sealing_keys: maps.sealing_keys,
            keys: None,
            is_underlay_ipv4,
            flags: None,
            next_hops,
            raw_senders: raw_senders.unwrap_or_default(),
            rings: maps.rings.into_iter(),
            recoveries: recoveries.into_iter(),
            raw_sent_count,
            failure: link_loop.failure.subscribe(),
            _link_thread: LoopHandle::spawn("next-hops".into(), link_loop, exit_sender)?,
            _chunk_thread: LoopHandle::spawn("flow-chunks".into(), chunk_loop, exit_sender)?,
        })
    }

    /// The paths of the next worker, in the order of lanes.
    pub(super) fn take_raw_paths(&mut self) -> RawPaths {
        RawPaths {
            sender: self.raw_senders.pop(),
            rings: self.rings.next(),
            recoveries: self.recoveries.next(),
        }
    }

    /// Call it before each [`Controller::flush`], so that a departed endpoint gets nothing from
    /// the program once its goodbye, or its successor, has been acknowledged.
    pub(super) fn publish_changes(
        &mut self,
        now: Instant,
        controller: &Controller,
    ) -> io::Result<()> {
        let flags = controller.get_datagram_flags();
        if self.flags.replace(flags) != Some(flags) {
            self.program.set_flags(flags)?;
        }
        let keys = &controller.get_settings().keys;
        if self.keys.as_ref() != Some(keys) {
            let opening_keys = keys.iter_opening_keys();
            (self.sealing_keys)
                .set_keys(opening_keys.map(|(id, key)| (id, key.derive_sealing_key())))?;
            (self.program).set_priority_tokens(controller.get_priority_tokens())?;
            self.keys = Some(keys.clone());
        }
        if let Some(table) = &mut self.plain_prefixes {
            table.set_prefixes(controller.inspect().iter_plain_prefixes())?;
        }
        for (endpoint_id, lease) in controller.iter_lease_changes() {
            let lease = lease.filter(|lease| self.is_supported(lease.address));
            match lease.zip(controller.find_credential(endpoint_id)) {
                Some((lease, credential)) => {
                    if let Some(offload) = &self.datagram_offload {
                        offload.insert_inner_addresses(&credential.claims);
                    }
                    let keys = EndpointKeys::new(credential, lease.incarnation);
                    let entry = EndpointEntry {
                        lease_end_nanos: lease.end.as_micros().saturating_mul(1000),
                        ip: PackedIp::pack(lease.address.ip()),
                        port: lease.address.port().into(),
                        incarnation: lease.incarnation.0,
                    };
                    self.endpoints.insert(now, endpoint_id, &entry, &keys);
                }
                None => self.endpoints.remove(endpoint_id),
            }
        }
        Ok(())
    }

    pub(super) fn read_samples(&self) -> XdpSamples {
        // Reading an array at a valid index does not fail.
        let read_counter = |outcome| self.program.read_counter(outcome).unwrap_or(0);
        let [ipv4, wide] = &self.flow_roots;
        let fixed_bytes =
            ipv4.get_fixed_bytes() + wide.get_fixed_bytes() + self.endpoints.get_allocated_bytes();
        let gauges = [
            ("ipv4_flows", ipv4.get_entry_count()),
            ("ipv6_flows", wide.get_entry_count()),
            ("endpoints", self.endpoints.get_entry_count()),
            ("next_hops", self.next_hops.load().get_entry_count()),
            ("bytes", fixed_bytes),
        ];
        XdpSamples {
            failure: self.failure.borrow().clone(),
            forwarded_count: read_counter(Outcome::Forwarded),
            counters: (Outcome::ALL.map(|(outcome, label)| ("xdp", label, read_counter(outcome))))
                .into_iter()
                .chain([
                    ("xdp", "raw_sent", self.raw_sent_count.load(Relaxed)),
                    // The name of `raw_received` in version 0.1.0.
                    (
                        "xdp",
                        "queued_handshakes",
                        read_counter(Outcome::RawReceived),
                    ),
                ])
                .collect(),
            gauges: (gauges.map(|(label, value)| ("xdp", label, value as u64))).into(),
        }
    }

    /// Whether the program can send to `address`. It knows nothing of IPv6 scopes.
    fn is_supported(&self, address: SocketAddr) -> bool {
        match address {
            SocketAddr::V4(_) => self.is_underlay_ipv4,
            SocketAddr::V6(address) => !self.is_underlay_ipv4 && address.scope_id() == 0,
        }
    }
}

struct ProgramRefuser(SynLimiter);

impl SynRefuser for ProgramRefuser {
    fn set_limit(&mut self, count: u32, end: Instant) {
        self.0.set_limit(count, end);
    }

    fn take_refusal(&mut self) -> Option<(SocketAddr, Tuple)> {
        self.0.take_refusal()
    }
}

/// Publishes the chunks that workers allocate and free, which blocks for some milliseconds.
struct ChunkLoop([Arc<FlowTableRoot>; 2]);

impl EventLoop for ChunkLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let [ipv4, wide] = self.0.each_ref().map(|root| root.chunks.waker.as_fd());
        wait_readable([waker.as_fd(), ipv4, wide], None)?;
        waker.reset();
        (self.0.iter()).try_for_each(|root| root.chunks.publish_updates())
    }
}
