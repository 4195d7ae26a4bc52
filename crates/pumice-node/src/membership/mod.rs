//! SWIM membership of the gateways, without I/O. The result is only a steering hint.

mod identity;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::num::NonZero;
use std::time::Duration;

use foca::{AccumulatingRuntime, Codec, Foca, OwnedNotification, PostcardCodec, Timer};
use foca_rand::SeedableRng;
use foca_rand::rngs::SmallRng;
use pumice_wire::{GatewayInfo, GatewayState, Instant};

use identity::{Identity, Version};

/// The longest message. It fits a 1,280-byte path MTU with its frame and IPv6 headers.
pub const MAX_MESSAGE_BYTES: usize = 1100;
/// The longest encoding of the [`Version`] that precedes each SWIM message.
const MAX_VERSION_BYTES: usize = 15;
/// Ten times the design size. While this many members are active or recently down, messages from
/// further addresses are refused.
pub const MAX_MEMBER_COUNT: usize = 4096;

const FIRST_JOIN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_JOIN_INTERVAL: Duration = Duration::from_secs(1);
/// How many members that are down get an announcement in each join interval.
const REJOIN_FANOUT: usize = 3;

/// Why [`Membership::handle_message`] refused a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageError {
    /// The message cannot be decoded or breaks the protocol.
    Invalid,
    /// The sender is new, and the table has [`MAX_MEMBER_COUNT`] entries.
    TableFull,
}

/// One gateway's view of the cluster.
///
/// After each `handle_*` or `set_*` call, drain [`poll_message`](Self::poll_message). The caller
/// authenticates messages, and calls [`handle_timeout`](Self::handle_timeout) at
/// [`get_deadline`](Self::get_deadline).
pub struct Membership {
    swim: Foca<Identity, PostcardCodec, SmallRng, foca::NoCustomBroadcast>,
    output: AccumulatingRuntime<Identity>,
    /// The second part of the key keeps timers with one deadline in order of submission.
    timers: BTreeMap<(Instant, u64), Timer<Identity>>,
    submitted_timer_count: u64,
    messages: VecDeque<(SocketAddr, Vec<u8>)>,
    seeds: Vec<SocketAddr>,
    join_deadline: Instant,
    join_interval: Duration,
    rejoin_index: usize,
    has_changed: bool,
}

impl Membership {
    /// Joins through the control addresses `seeds`. `random_seed` must differ in each process.
    pub fn new(local: GatewayInfo, seeds: &[SocketAddr], random_seed: u64, now: Instant) -> Self {
        let identity = Identity {
            member: local,
            version: Version {
                generation: 1,
                process_nonce: random_seed as u32,
            },
        };
        let generator = SmallRng::seed_from_u64(random_seed);
        Self {
            swim: Foca::new(identity, build_swim_config(), generator, PostcardCodec),
            output: AccumulatingRuntime::new(),
            timers: BTreeMap::new(),
            submitted_timer_count: 0,
            messages: VecDeque::new(),
            seeds: seeds.to_vec(),
            join_deadline: now,
            join_interval: FIRST_JOIN_INTERVAL,
            rejoin_index: 0,
            has_changed: true,
        }
    }

    /// Replaces the control addresses to join through, and announces this gateway to new ones.
    pub fn set_seeds(&mut self, seeds: &[SocketAddr], now: Instant) {
        if self.seeds != seeds {
            self.seeds = seeds.to_vec();
            (self.join_deadline, self.join_interval) = (now, FIRST_JOIN_INTERVAL);
        }
    }

    /// Handles an authenticated message from another gateway.
    pub fn handle_message(&mut self, message: &[u8], now: Instant) -> Result<(), MessageError> {
        let (known_version, swim_message) =
            postcard::take_from_bytes::<Version>(message).map_err(|_| MessageError::Invalid)?;
        let header: foca::Header<Identity> = PostcardCodec
            .decode_header(swim_message)
            .map_err(|_| MessageError::Invalid)?;
        let sender = header.src.member.control_address;
        if self.swim.iter_membership_state().len() >= MAX_MEMBER_COUNT
            && self.find_entry(sender).is_none()
        {
            return Err(MessageError::TableFull);
        }
        let previous_version = self.swim.identity().version;
        let result = self.swim.handle_data(swim_message, &mut self.output);
        let local = *self.swim.identity();
        if known_version > local.version
            && header.dst.member.control_address == local.member.control_address
        {
            // The sender remembers an earlier process at this address.
            self.change_identity(local.supersede(known_version));
        }
        if self.swim.identity().version != previous_version {
            self.announce(sender);
        }
        self.collect_output(now);
        result.map_err(|_| MessageError::Invalid)
    }

    /// Runs the timers that are due at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(entry) = self
            .timers
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            log_failure(self.swim.handle_timer(entry.remove(), &mut self.output));
        }
        if self.join_deadline <= now {
            self.announce_to_missing_members();
            self.join_deadline = now + self.join_interval;
            self.join_interval = (self.join_interval * 2).min(MAX_JOIN_INTERVAL);
        }
        self.collect_output(now);
    }

    /// When to call [`handle_timeout`](Self::handle_timeout).
    pub fn get_deadline(&self) -> Instant {
        let timer_deadline = self.timers.keys().next().map_or(Instant::MAX, |key| key.0);
        timer_deadline.min(self.join_deadline)
    }

    /// Changes this gateway's state and tells every member directly.
    pub fn set_state(&mut self, state: GatewayState, now: Instant) {
        let mut local = *self.swim.identity();
        if local.member.state != state {
            local.member.state = state;
            self.change_identity(local.supersede(local.version));
            self.has_changed = true;
            self.collect_output(now);
        }
    }

    /// Declares this gateway down. Drain the messages, and make no further calls.
    pub fn leave_cluster(&mut self, now: Instant) {
        log_failure(self.swim.leave_cluster(&mut self.output));
        self.collect_output(now);
    }

    /// The next message to send, and the control address of its receiver.
    pub fn poll_message(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.messages.pop_front()
    }

    /// [`get_members`](Self::get_members), if the list may have changed since the last call.
    pub fn poll_members(&mut self) -> Option<Vec<GatewayInfo>> {
        std::mem::take(&mut self.has_changed).then(|| self.get_members())
    }

    /// This gateway and all others that are not down, in order of data address.
    pub fn get_members(&self) -> Vec<GatewayInfo> {
        let peers = self.swim.iter_members().map(|entry| entry.id().member);
        let mut members: Vec<GatewayInfo> = peers.chain([self.swim.identity().member]).collect();
        members.sort_by_key(|member| (member.data_address, member.control_address));
        members
    }

    fn find_entry(&self, control_address: SocketAddr) -> Option<&foca::Member<Identity>> {
        let mut entries = self.swim.iter_membership_state();
        entries.find(|entry| entry.id().member.control_address == control_address)
    }

    fn announce(&mut self, control_address: SocketAddr) {
        if control_address != self.swim.identity().member.control_address {
            let target = Identity::for_address(control_address);
            log_failure(self.swim.announce(target, &mut self.output));
        }
    }

    /// Members drop messages for a former identity, so each learns the new one in one hop.
    fn change_identity(&mut self, identity: Identity) {
        log_failure(self.swim.change_identity(identity, &mut self.output));
        for member in self.get_members() {
            self.announce(member.control_address);
        }
    }

    /// Joins and heals partitions. foca's own announcements stop when no member is left.
    fn announce_to_missing_members(&mut self) {
        let is_down = |entry: &&foca::Member<Identity>| entry.state() == foca::State::Down;
        let mut targets = self.seeds.clone();
        targets.retain(|&seed| self.find_entry(seed).as_ref().is_none_or(is_down));
        let down_addresses: Vec<SocketAddr> = (self.swim.iter_membership_state().filter(is_down))
            .map(|entry| entry.id().member.control_address)
            .filter(|address| !self.seeds.contains(address))
            .collect();
        for _ in 0..down_addresses.len().min(REJOIN_FANOUT) {
            self.rejoin_index = (self.rejoin_index + 1) % down_addresses.len();
            targets.push(down_addresses[self.rejoin_index]);
        }
        for target in targets {
            self.announce(target);
        }
    }

    fn collect_output(&mut self, now: Instant) {
        // An identity change cancels foca's timers until it next applies updates, which no message
        // may ever cause. An empty batch restarts the probes.
        log_failure((self.swim).apply_many(std::iter::empty(), false, &mut self.output));
        while let Some(notification) = self.output.to_notify() {
            self.has_changed = true;
            if let OwnedNotification::MemberUp(identity) = notification {
                // One reply lists only about 35 members, so a joiner asks each that it hears of.
                self.announce(identity.member.control_address);
            }
        }
        while let Some((delay, timer)) = self.output.to_schedule() {
            self.submitted_timer_count += 1;
            self.timers
                .insert((now + delay, self.submitted_timer_count), timer);
        }
        while let Some((receiver, swim_message)) = self.output.to_send() {
            let address = receiver.member.control_address;
            let known_version = self
                .find_entry(address)
                .map_or(receiver.version, |entry| entry.id().version);
            if let Ok(mut message) = postcard::to_stdvec(&known_version) {
                message.extend_from_slice(&swim_message);
                self.messages.push_back((address, message));
            }
        }
    }
}

/// Endpoints detect a dead gateway themselves, so these timers favour few false positives.
fn build_swim_config() -> foca::Config {
    let repeat = |millis, member_count| {
        NonZero::new(member_count).map(|num_members| foca::PeriodicParams {
            frequency: Duration::from_millis(millis),
            num_members,
        })
    };
    foca::Config {
        probe_period: Duration::from_millis(500),
        probe_rtt: Duration::from_millis(200),
        suspect_to_down_after: Duration::from_secs(2),
        remove_down_after: Some(Duration::from_secs(3600)),
        max_packet_size: const { NonZero::new(MAX_MESSAGE_BYTES - MAX_VERSION_BYTES).unwrap() },
        notify_down_members: true,
        periodic_announce: repeat(2000, 1),
        periodic_gossip: repeat(100, 3),
        ..foca::Config::simple()
    }
}

/// foca recovers from its errors by itself, such as a probe cycle that an identity change cut short.
fn log_failure(result: Result<(), foca::Error>) {
    if let Err(error) = result {
        tracing::debug!(%error, "SWIM operation failed");
    }
}
