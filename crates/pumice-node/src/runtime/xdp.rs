//! Connects the controller and the workers to the XDP program's maps.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pumice_gateway::{Controller, Locator, Session, SessionOffload};
use pumice_io::xdp::{
    FinReports, NextHopTable, SharedTable, XdpOptions, XdpProgram, attach_program,
};
use pumice_io::{Waker, read_clock, wait_readable};
use pumice_wire::{DatagramFlags, Instant, SessionId};
use pumice_xdp::{
    EndpointEntry, FlowEnd, FlowEntry, FlowValue, Ipv4FlowEntry, Outcome, PackedIp, WideFlowEntry,
};

use super::event_loop::{EventLoop, LoopHandle};
use super::{ExitSender, XdpSamples};
use crate::NodeError;
use crate::config::NodeConfig;

/// Four slots for each of 30,000 endpoints. The flows of one that finds no slot go to the workers.
const ENDPOINT_CAPACITY: u32 = 1 << 17;
/// The bounds of the time between two readings of the kernel's routes and neighbours.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Within those bounds, the readings take this fraction of a core.
const REFRESH_TIME_DIVISOR: u32 = 200;

/// The attached program, which the control thread owns.
pub(crate) struct XdpPath {
    program: XdpProgram,
    flows: Arc<FlowTables>,
    endpoints: SharedTable<EndpointEntry>,
    flags: Option<DatagramFlags>,
    next_hop_count: Arc<AtomicUsize>,
    _next_hop_thread: LoopHandle<NextHopLoop>,
}

impl XdpPath {
    /// Attaches the program, which passes everything until workers and controller fill its maps.
    pub(super) fn start(
        config: &NodeConfig,
        data_address: SocketAddr,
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
            path_mtu: config.path_mtu,
            ipv4_flow_capacity: match data_address {
                SocketAddr::V4(_) => config.xdp.ipv4_capacity,
                SocketAddr::V6(_) => 1,
            },
            wide_flow_capacity: config.xdp.ipv6_capacity,
            endpoint_capacity: ENDPOINT_CAPACITY,
        };
        let (program, maps) = attach_program(&options).map_err(NodeError::Xdp)?;
        tracing::info!(interfaces = ?options.interfaces, "XDP program attached");
        let next_hop_count = Arc::new(AtomicUsize::new(0));
        let next_hop_loop = NextHopLoop {
            table: maps.next_hops,
            entry_count: next_hop_count.clone(),
            has_failed: false,
        };
        Ok(Self {
            program,
            flows: Arc::new(FlowTables {
                ipv4: maps.ipv4_flows,
                wide: maps.wide_flows,
                fin_reports: maps.fin_reports,
                is_underlay_ipv4: data_address.is_ipv4(),
            }),
            endpoints: maps.endpoints,
            flags: None,
            next_hop_count,
            _next_hop_thread: LoopHandle::spawn("next-hops".into(), next_hop_loop, exit_sender)?,
        })
    }

    /// Worker `lane`'s access to the flow tables.
    pub(super) fn create_offload(&self, lane: u8) -> Box<dyn SessionOffload> {
        Box::new(FlowOffload {
            tables: self.flows.clone(),
            lane,
        })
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
        for (endpoint_id, lease) in controller.iter_lease_changes() {
            match lease.filter(|lease| self.flows.is_supported(lease.address)) {
                Some(lease) => {
                    let entry = EndpointEntry {
                        lease_end_nanos: lease.end.as_micros().saturating_mul(1000),
                        ip: PackedIp::pack(lease.address.ip()),
                        port: lease.address.port().into(),
                        incarnation: lease.incarnation.0,
                    };
                    self.endpoints.insert(now, endpoint_id.0.into(), &entry);
                }
                None => self.endpoints.remove(endpoint_id.0.into()),
            }
        }
        Ok(())
    }

    pub(super) fn read_samples(&self) -> XdpSamples {
        // Reading an array at a valid index does not fail.
        let read_counter = |outcome| self.program.read_counter(outcome).unwrap_or(0);
        let FlowTables { ipv4, wide, .. } = &*self.flows;
        let allocated_bytes = ipv4.get_allocated_bytes()
            + wide.get_allocated_bytes()
            + self.endpoints.get_allocated_bytes();
        let gauges = [
            ("ipv4_flows", ipv4.get_entry_count()),
            ("ipv6_flows", wide.get_entry_count()),
            ("endpoints", self.endpoints.get_entry_count()),
            ("next_hops", self.next_hop_count.load(Relaxed)),
            ("bytes", allocated_bytes),
        ];
        XdpSamples {
            forwarded_count: read_counter(Outcome::Forwarded),
            counters: (Outcome::ALL.map(|(outcome, label)| ("xdp", label, read_counter(outcome))))
                .into(),
            gauges: (gauges.map(|(label, value)| ("xdp", label, value as u64))).into(),
        }
    }
}

struct FlowTables {
    ipv4: SharedTable<Ipv4FlowEntry>,
    wide: SharedTable<WideFlowEntry>,
    fin_reports: FinReports,
    is_underlay_ipv4: bool,
}

impl FlowTables {
    /// Whether the program can send to `address`. It knows nothing of IPv6 scopes.
    fn is_supported(&self, address: SocketAddr) -> bool {
        match address {
            SocketAddr::V4(_) => self.is_underlay_ipv4,
            SocketAddr::V6(address) => !self.is_underlay_ipv4 && address.scope_id() == 0,
        }
    }

    fn is_ipv4_only(&self, session: &Session) -> bool {
        self.is_underlay_ipv4 && session.opener_tuple.source.ip.is_ipv4()
    }

    #[inline]
    fn insert<const N: usize, V: FlowValue<N>>(
        &self,
        table: &SharedTable<V>,
        now: Instant,
        session: &Session,
    ) {
        let outside_address = match (session.opener, session.acceptor) {
            (Locator::Inside { .. }, Locator::Inside { .. }) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            (Locator::Outside(address), Locator::Inside { .. })
            | (Locator::Inside { .. }, Locator::Outside(address))
                if self.is_supported(address) =>
            {
                address
            }
            _ => return,
        };
        let ends = [session.opener, session.acceptor].map(pack_end);
        let tuples = [session.opener_tuple, session.public_tuple.reverse()];
        let flow = FlowEntry::new(ends, tuples, outside_address);
        table.insert(now, session.session_id.0, &V::new(flow));
    }
}

fn pack_end(locator: Locator) -> FlowEnd {
    FlowEnd {
        endpoint_id: locator.get_endpoint_id().0,
        incarnation: match locator {
            Locator::Inside { incarnation, .. } => incarnation.0,
            Locator::Outside(_) => 0,
        },
    }
}

/// Two sessions with one id share a slot. The program then matches only the later, by its tuple.
struct FlowOffload {
    tables: Arc<FlowTables>,
    lane: u8,
}

impl SessionOffload for FlowOffload {
    fn drain_closing_sessions(&mut self, handle_session: &mut dyn FnMut(SessionId)) {
        self.tables
            .fin_reports
            .drain(self.lane)
            .for_each(handle_session);
    }

    fn insert(&mut self, now: Instant, session: &Session) {
        match self.tables.is_ipv4_only(session) {
            true => self.tables.insert(&self.tables.ipv4, now, session),
            false => self.tables.insert(&self.tables.wide, now, session),
        }
    }

    fn remove(&mut self, session: &Session) {
        match self.tables.is_ipv4_only(session) {
            true => self.tables.ipv4.remove(session.session_id.0),
            false => self.tables.wide.remove(session.session_id.0),
        }
    }

    fn get_idle_time(&self, now: Instant, session: &Session) -> Option<Duration> {
        match self.tables.is_ipv4_only(session) {
            true => self.tables.ipv4.get_idle_time(now, session.session_id.0),
            false => self.tables.wide.get_idle_time(now, session.session_id.0),
        }
    }
}

/// A thread of its own, since a large routing table would delay heartbeats.
struct NextHopLoop {
    table: NextHopTable,
    entry_count: Arc<AtomicUsize>,
    has_failed: bool,
}

impl EventLoop for NextHopLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let start = read_clock();
        let result = self.table.refresh();
        if let (Err(error), false) = (&result, self.has_failed) {
            tracing::warn!(%error, "cannot copy the routes to the XDP program; workers forward instead");
        }
        self.has_failed = result.is_err();
        (self.entry_count).store(self.table.get_entry_count(), Relaxed);
        let interval = ((read_clock() - start) * REFRESH_TIME_DIVISOR)
            .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
