//! The controller's thread: heartbeats, the directory and membership.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use pumice_gateway::{Controller, HolderPage};
use pumice_io::{Steering, UdpSocket, Waker, read_clock, wait_readable};
use pumice_wire::{DatagramToken, Instant, is_heartbeat_datagram};
use tokio::sync::watch;

use super::XdpSamples;
use super::answer_router::AnswerRouter;
use super::event_log::EventLogger;
use super::event_loop::EventLoop;
use super::plain_device::MAX_PAUSE;
use super::socket_io::{SocketCounters, SocketIo};
use super::xdp::XdpPath;
use crate::membership::Membership;
use crate::reports::{GatewaySummary, Report, ReportStore};

/// Small datagrams in one turn: about a millisecond of heartbeats between publications.
const WORK_BUDGET: usize = 256;
/// The longest that a heartbeat waits for the next turn. It adds to the round trip that an
/// endpoint measures, so it stays below the 10 ms between an endpoint's probes.
const BATCHED_TURN_TIME: Duration = Duration::from_millis(8);
/// The fewest endpoints for which heartbeats are batched. With fewer, a batch would be too small to save a
/// wake-up.
const MIN_BATCHED_ENDPOINT_COUNT: u32 = 500;

/// The reloads since the start, by result.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReloadCounts {
    pub(crate) success_count: u64,
    pub(crate) failure_count: u64,
    pub(crate) has_last_failed: bool,
}

pub(crate) struct ControlLoop {
    pub(crate) controller: Controller,
    pub(crate) refused_gossip_count: u64,
    pub(crate) reload_counts: ReloadCounts,
    pub(crate) reports: ReportStore,
    pub(super) holder_pages: AnswerRouter<HolderPage>,
    pub(super) trace_messages: AnswerRouter<Vec<u8>>,
    /// The controller's, as of the last turn.
    settings_revision: watch::Sender<u64>,
    /// Absent after leaving the cluster.
    membership: Option<Membership>,
    socket: UdpSocket,
    /// On the data address, so that a lease proves the path that flows take, and keeps it open.
    heartbeat_socket: UdpSocket,
    /// Those of the data address and of the anycast address.
    steerings: Vec<Steering>,
    /// The tokens that `steerings` have.
    priority_tokens: Option<[DatagramToken; 2]>,
    /// When `heartbeat_socket` was last known to be empty.
    heartbeats_read_at: Instant,
    io: SocketIo,
    event_logger: EventLogger,
    xdp: Option<XdpPath>,
}

impl ControlLoop {
    pub(super) fn new(
        mut controller: Controller,
        socket: UdpSocket,
        heartbeat_socket: UdpSocket,
        steerings: Vec<Steering>,
        xdp: Option<XdpPath>,
        peers: &[SocketAddr],
        now: Instant,
    ) -> Self {
        controller.set_configured_peers(peers);
        Self {
            membership: Some(Membership::new(
                controller.get_info(),
                peers,
                rand::random(),
                now,
            )),
            settings_revision: watch::Sender::new(controller.get_settings_revision()),
            controller,
            refused_gossip_count: 0,
            reports: ReportStore::default(),
            holder_pages: AnswerRouter::default(),
            trace_messages: AnswerRouter::default(),
            reload_counts: ReloadCounts::default(),
            socket,
            heartbeat_socket,
            steerings,
            priority_tokens: None,
            heartbeats_read_at: now,
            io: SocketIo::new(None),
            event_logger: EventLogger::default(),
            xdp,
        }
    }

    pub(crate) fn get_socket_counters(&self) -> SocketCounters {
        self.io.get_counters([&self.socket, &self.heartbeat_socket])
    }

    pub(crate) fn set_seeds(&mut self, seeds: &[SocketAddr]) {
        self.controller.set_configured_peers(seeds);
        if let Some(membership) = &mut self.membership {
            membership.set_seeds(seeds, read_clock());
        }
    }

    /// Changes after each turn in which the settings in force or the retired entries may have changed.
    pub(crate) fn watch_settings(&self) -> watch::Receiver<u64> {
        self.settings_revision.subscribe()
    }

    /// Sends `summary` to every member, and stores it as this gateway's.
    pub(crate) fn broadcast_summary(&mut self, summary: GatewaySummary) {
        let report = Report::Summary(summary);
        self.controller.broadcast_summary(&report.encode());
        let address = self.controller.get_info().data_address;
        self.reports.insert_report(read_clock(), address, report);
        self.reports.retain_members(self.controller.get_gateways());
    }

    pub(crate) fn read_xdp_samples(&self) -> XdpSamples {
        (self.xdp.as_ref().map(XdpPath::read_samples)).unwrap_or_default()
    }

    /// Tells the other gateways that this one is down. The messages are sent on return.
    pub(crate) fn leave_cluster(&mut self) {
        if let Some(mut membership) = self.membership.take() {
            let now = read_clock();
            membership.leave_cluster(now);
            forward_gossip(&mut membership, &mut self.controller);
            self.io
                .send((&self.socket, None), self.controller.flush(now), now, drop);
        }
    }

    fn publish_priority_tokens(&mut self) -> io::Result<()> {
        let tokens = self.controller.get_priority_tokens();
        if self.priority_tokens.replace(tokens) == Some(tokens) {
            return Ok(());
        }
        (self.steerings.iter()).try_for_each(|steering| steering.set_priority_tokens(tokens))
    }

    fn run_membership(&mut self, now: Instant) {
        while let Some((_, message)) = self.controller.poll_gossip() {
            if let Some(membership) = &mut self.membership {
                self.refused_gossip_count +=
                    u64::from(membership.handle_message(&message, now).is_err());
            }
        }
        let Some(membership) = &mut self.membership else {
            return;
        };
        membership.handle_timeout(now);
        if let Some(members) = membership.poll_members() {
            self.controller.set_peers(now, members);
        }
        membership.set_state(self.controller.get_state(), now);
        forward_gossip(membership, &mut self.controller);
    }
}

fn forward_gossip(membership: &mut Membership, controller: &mut Controller) {
    while let Some((destination, message)) = membership.poll_message() {
        controller.send_gossip(destination, &message);
    }
}

impl EventLoop for ControlLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        self.publish_priority_tokens()?;
        let swim_deadline = self
            .membership
            .as_ref()
            .map_or(Instant::MAX, Membership::get_deadline);
        let timeout = swim_deadline.min(self.controller.get_deadline()) - read_clock();
        let descriptors = [
            waker.as_fd(),
            self.socket.as_fd(),
            self.heartbeat_socket.as_fd(),
        ];
        let poll_start = read_clock();
        let [is_woken, is_readable, has_heartbeats] = wait_readable(descriptors, Some(timeout))?;
        if is_woken {
            waker.reset();
        }
        let turn_start = read_clock();
        // Input comes before timers, so that answers that queued during a pause still count.
        let mut has_backlog = is_readable
            && self.io.receive(&self.socket, WORK_BUDGET, |now, batch| {
                for (source, payload) in batch.iter() {
                    self.controller.handle_datagram(now, source, payload);
                }
            })?;
        let has_more_heartbeats = has_heartbeats
            && (self.io).receive(&self.heartbeat_socket, WORK_BUDGET, |now, batch| {
                // A flow's datagram would reach its worker as a new one.
                let is_stale = now - self.heartbeats_read_at >= MAX_PAUSE;
                for (source, payload) in batch.iter() {
                    if !is_stale || is_heartbeat_datagram(payload) {
                        self.controller.handle_data_datagram(now, source, payload);
                    }
                }
            })?;
        has_backlog |= has_more_heartbeats;
        if !has_more_heartbeats {
            self.heartbeats_read_at = poll_start;
        }
        (self.controller)
            .set_heartbeat_backlog(has_more_heartbeats.then_some(self.heartbeats_read_at));
        let now = read_clock();
        if self.controller.get_deadline() <= now {
            self.controller.handle_timeout(now);
        }
        self.run_membership(now);
        for (sender, time, bytes) in self.controller.take_peer_summaries() {
            if let Ok(report) = serde_json::from_slice(&bytes) {
                self.reports.insert_report(time, sender, report);
            }
        }
        for (token, page) in self.controller.take_holder_pages() {
            self.holder_pages.deliver(token, page);
        }
        for (token, body) in self.controller.take_trace_messages() {
            self.trace_messages.deliver(token, body);
        }
        if let Some(xdp) = &mut self.xdp {
            xdp.publish_changes(now, &self.controller)?;
        }
        self.io
            .send((&self.socket, None), self.controller.flush(now), now, drop);
        let acks = self.controller.get_ack_outbox();
        self.io
            .send((&self.heartbeat_socket, None), acks, now, drop);
        self.event_logger.log_changes(&mut self.controller);
        let revision = self.controller.get_settings_revision();
        (self.settings_revision)
            .send_if_modified(|old| std::mem::replace(old, revision) != revision);
        // A wake-up with cold caches costs several times as much as a heartbeat.
        if !is_woken
            && !has_backlog
            && self.controller.get_leased_count() >= MIN_BATCHED_ENDPOINT_COUNT
        {
            std::thread::sleep((turn_start + BATCHED_TURN_TIME) - read_clock());
        }
        Ok(())
    }
}
