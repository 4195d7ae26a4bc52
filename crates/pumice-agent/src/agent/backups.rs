//! Answering queries, and replacing backups after a repair or a key rotation.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    Backup, DenyReason, EndpointId, Frame, GatewayState, HeartbeatAck, Instant, KeyId, SessionId,
};

use super::input::DropReason;
use super::timers::Scan;
use super::{Agent, Arrival, NoticeKind};
use crate::FlowId;
use crate::backup_store::KeyFilter;
use crate::failover::Evidence;
use crate::link::Target;

/// With the interval below, an endpoint reseals 25,600 backups a second.
const RESEAL_BATCH_LENGTH: u32 = 256;
const RESEAL_INTERVAL: Duration = Duration::from_millis(10);

/// One pass over all flows that sends old backups to one gateway. The next heartbeat answer starts
/// another pass if any remain, which covers lost frames and a dead gateway.
#[derive(Debug, Default)]
pub(super) struct Reseal {
    pub scan: Scan,
    /// The keys whose backups the pass sends, and their receiver.
    sealer: Option<(KeyFilter, SocketAddr)>,
    /// The latest key that a gateway has asked for and that has backups here. Other gateways may lack it.
    requested_key: Option<KeyFilter>,
    /// The oldest key of the latest ready gateway that announced its keys. Lower ones are retired.
    oldest_key_id: KeyId,
    /// The lowest key with which any gateway has recently sealed, and when it last said so.
    lowest_sealing_key: (KeyId, Instant),
}

impl Agent {
    /// The stored bytes of a flow's backup, which are empty if it has none.
    pub fn get_backup(&self, id: FlowId) -> &[u8] {
        self.flows
            .get_by_id(id)
            .map_or(&[], |flow| flow.backup.as_backup().0)
    }

    /// The key that has sealed a flow's backup, if it has one.
    pub fn get_backup_key_id(&self, id: FlowId) -> Option<KeyId> {
        self.flows.get_by_id(id)?.backup.get_key_id()
    }

    /// Reports one more backup under `key_id`, such as an outdated copy on disk, so that the key is not retired.
    pub fn pin_key(&mut self, key_id: KeyId) {
        self.key_usages.increment_count(key_id, None);
    }

    /// Undoes one [`Self::pin_key`].
    pub fn unpin_key(&mut self, key_id: KeyId) {
        self.key_usages.decrement_count(key_id, None);
    }

    /// Overwrites a flow's backup without any check. Fault tests use it.
    #[cfg(feature = "fault-injection")]
    pub fn set_backup(&mut self, id: FlowId, bytes: &[u8]) {
        if self.flows.get_by_id(id).is_some() {
            self.flows[id.index].backup.set_bytes(bytes);
        }
    }

    pub(super) fn handle_query(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        // Anyone can give an outside acceptor a half-open flow, and a backup is longer than a query.
        let index =
            (self.find_session_flow(session_id)).filter(|&index| !self.is_peer_unproven(index));
        let Some(index) = index else {
            return self.deny_absent_session(arrival, session_id);
        };
        self.record_gateway_heard(arrival, index, Evidence::None);
        if let Some(backup) = self.flows[index].backup.get_intact(session_id) {
            self.counters.answer_count += 1;
            self.io.link.push_answer(arrival.sender, backup);
        } else {
            let reason = DenyReason::Damaged;
            self.deny_session(arrival, session_id, EndpointId::OUTSIDE, reason);
        }
        self.io.link.add_trace(self.flows[index].token, false);
        self.deny_if_aborted(arrival, index);
        Ok(())
    }

    /// Records that the host has slept for at least `duration`, which `now` omits. The sleep must have
    /// followed the arrival of every datagram that was handled at an earlier time than `now`.
    pub fn record_sleep(&mut self, now: Instant, duration: std::time::Duration) {
        self.flows.idle_times.record_sleep(now, duration);
    }

    pub(super) fn handle_idle_time_query(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        let index = (self.find_session_flow(session_id))
            .filter(|&index| !self.is_peer_unproven(index))
            .ok_or(DropReason::Unexpected)?;
        let receive_time = self.flows[index].sequences.last_receive_time;
        let idle_time = (self.flows.idle_times).compute_idle_time(arrival.now, index, receive_time);
        let frame = Frame::IdleTime {
            session_id,
            idle_millis: idle_time.as_millis() as u64,
        };
        self.io.link.push_frame(arrival.sender, &frame);
        Ok(())
    }

    /// The index of the flow that has the session `session_id`, and not only a nonce of that value.
    #[inline]
    fn find_session_flow(&self, session_id: SessionId) -> Option<u32> {
        (self.flows.find_by_session(session_id)).filter(|&index| self.flows[index].has_session)
    }

    /// Answers a `Query` or a `Repair` of a session that this endpoint does not have.
    fn deny_absent_session(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
    ) -> Result<(), DropReason> {
        // A denial is longer than a query, and anyone can query an outside endpoint.
        if !self.endpoint_id.is_inside() {
            return Err(DropReason::Unexpected);
        }
        let reason = self.get_deny_reason(session_id);
        self.deny_session(arrival, session_id, EndpointId::OUTSIDE, reason);
        Ok(())
    }

    /// Follows an answer about the backup of the flow at `index`, which lets an aborted flow's RST pass.
    /// A denial of the peer's segment would come a round trip later, when the gateway may have evicted
    /// the session.
    #[inline]
    pub(super) fn deny_if_aborted(&mut self, arrival: &Arrival, index: u32) {
        let flow = &self.flows[index];
        if flow.is_aborted() && self.endpoint_id.is_inside() {
            let (session_id, token) = (flow.session_id, flow.token);
            self.deny_session(
                arrival,
                session_id,
                EndpointId::OUTSIDE,
                DenyReason::Unknown,
            );
            self.io.link.add_trace(token, false);
        }
    }

    pub(super) fn handle_repair(
        &mut self,
        arrival: &Arrival,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let contents = backup.parse()?;
        if !self.endpoint_id.is_inside() {
            return Err(DropReason::Unexpected);
        }
        let Some(index) = self.find_session_flow(contents.session_id) else {
            // In a migration, the gateway holds the device's segments until this endpoint answers.
            return self.deny_absent_session(arrival, contents.session_id);
        };
        let flow = &mut self.flows[index];
        let stored = &mut flow.backup;
        // A delayed frame must not bring back an earlier address, or a key that has been reported as unused.
        // During a rotation, a migration may come from a gateway that still seals with the old key.
        // Key 0, which every gateway has, may replace a retired one, or one that a gateway has asked for.
        let is_requested =
            (self.reseal.requested_key.as_ref()).is_some_and(|key| stored.is_match(key));
        let is_key_in_use = contents.key_id >= self.reseal.lowest_sealing_key.0
            && contents.address_counter.is_after(flow.address_counter);
        if !is_key_in_use
            && stored
                .get_intact(contents.session_id)
                .and(stored.get_key_id())
                .filter(|&key_id| {
                    key_id >= self.reseal.oldest_key_id && !is_requested
                        || contents.key_id != KeyId(0)
                })
                > Some(contents.key_id)
            || flow.address_counter.is_after(contents.address_counter)
        {
            return Err(DropReason::Unexpected);
        }
        self.key_usages.store(stored, backup, Some(contents.key_id));
        if flow.address_counter != contents.address_counter {
            flow.address_counter = contents.address_counter;
            self.handle_peer_migration(arrival, index);
        }
        self.notify(index, NoticeKind::BackupReplaced);
        Ok(())
    }

    pub(super) fn start_reseal(&mut self, now: Instant, ack: &HeartbeatAck) {
        let key_id = ack.keys.sealing_key.key_id;
        let (lowest_id, time) = self.reseal.lowest_sealing_key;
        if key_id <= lowest_id || now - time > 2 * Duration::from_millis(ack.period_millis.into()) {
            self.reseal.lowest_sealing_key = (key_id, now);
        }
        let key_ids = match ack.gateway.state {
            GatewayState::Ready if key_id != KeyId(0) => {
                self.reseal.oldest_key_id = ack.keys.oldest_key_id;
                if self.reseal.scan.deadline.is_some() {
                    return;
                }
                KeyId(0)..key_id
            }
            // Only a gateway with a retired key can open what it has sealed, so it takes over a running pass.
            _ if key_id < self.reseal.oldest_key_id => {
                ack.keys.oldest_key_id.max(KeyId(1))..KeyId(key_id.0 + 1)
            }
            // Any other gateway that is not ready may have the wrong key, and would answer nothing.
            _ => return,
        };
        self.select_backups(now, KeyFilter::Ids(key_ids), ack.gateway.data_address);
    }

    pub(super) fn handle_reseal_request(
        &mut self,
        now: Instant,
        key: KeyFilter,
        gateway: SocketAddr,
    ) {
        if self.key_usages.has_match(&key) {
            self.reseal.requested_key = Some(key.clone());
            self.select_backups(now, key, gateway);
        }
    }

    /// If a backup matches `filter`, starts a pass that sends those to `gateway`, or takes over the running one.
    fn select_backups(&mut self, now: Instant, filter: KeyFilter, gateway: SocketAddr) {
        if self.key_usages.has_match(&filter) {
            self.reseal.sealer = Some((filter, gateway));
            self.reseal.scan.deadline.get_or_insert(now);
        }
    }

    pub(super) fn reseal_backups(&mut self, now: Instant) {
        let Some((filter, gateway)) = self.reseal.sealer.clone() else {
            return;
        };
        let (indexes, is_last) = self
            .reseal
            .scan
            .take_batch(RESEAL_BATCH_LENGTH, self.flows.index_limit);
        self.reseal.scan.deadline = (!is_last).then(|| now + RESEAL_INTERVAL);
        let target = Target {
            address: gateway,
            lane: (indexes.start / RESEAL_BATCH_LENGTH) as u8,
        };
        for index in indexes {
            let Some(flow) = self.flows.get_mut(index) else {
                continue;
            };
            if !flow.backup.is_match(&filter) {
                continue;
            }
            match flow.backup.get_intact(flow.session_id) {
                Some(backup) => self.io.link.push_frame(target, &Frame::Reseal { backup }),
                // A damaged copy needs no key, so it must not block the key's retirement.
                None => self.key_usages.delete(&mut flow.backup),
            }
        }
    }
}
