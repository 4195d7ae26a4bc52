//! Answering queries, and replacing backups after a repair.

use pumice_wire::{Backup, BackupKey, DERIVED_KEY_ID, DenyReason, EndpointId, Frame, SessionId};

use super::{Agent, Arrival, NoticeKind};
use crate::FlowId;
use crate::cluster::DropReason;
use crate::failover::Evidence;

impl Agent {
    /// The stored bytes of a flow's backup, which are empty if it has none.
    pub fn get_backup(&self, id: FlowId) -> &[u8] {
        self.flows
            .get_by_id(id)
            .map_or(&[], |flow| flow.backup.as_backup().0)
    }

    /// The key that has sealed a flow's backup, if it has one.
    pub fn get_backup_key(&self, id: FlowId) -> Option<BackupKey> {
        self.flows.get_by_id(id)?.backup.get_key()
    }

    /// Reports one more backup under `key`, such as an outdated copy on disk, so that the key is not retired.
    pub fn pin_key(&mut self, key: BackupKey) {
        self.key_usages.increment_count(key);
    }

    /// Undoes one [`Self::pin_key`].
    pub fn unpin_key(&mut self, key: BackupKey) {
        self.key_usages.decrement_count(key);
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
            self.cluster
                .link
                .push_answer(arrival.sender, &Frame::Backup { backup });
        } else {
            let reason = DenyReason::Damaged;
            self.deny_session(arrival, session_id, EndpointId::OUTSIDE, reason);
        }
        self.cluster.link.add_trace(self.flows[index].token, false);
        self.deny_if_aborted(arrival, index);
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
            self.cluster.link.add_trace(token, false);
        }
    }

    pub(super) fn handle_repair(
        &mut self,
        arrival: &Arrival,
        backup: Backup<'_>,
        evidence: &[u8],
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
        // A record is under the key of the credential that has authenticated its frame, so no delayed frame
        // brings back an outdated key. An empty one says that the key of an earlier answer is retired.
        let key = Some(contents.get_key()).filter(|_| !contents.sealed_record.is_empty());
        let is_resealed = |own: BackupKey| {
            own.key_id != contents.key_id
                || own.key_id == DERIVED_KEY_ID && self.resealer.is_current(own)
        };
        if key.is_none() && stored.get_key().is_some_and(is_resealed)
            || flow.address_counter.is_after(contents.address_counter)
        {
            return Err(DropReason::Unexpected);
        }
        if !self.device_bindings.try_move(arrival.now, index, evidence) {
            return Err(DropReason::Unauthenticated);
        }
        self.key_usages.store(stored, backup, key);
        if flow.address_counter != contents.address_counter {
            flow.address_counter = contents.address_counter;
            self.handle_peer_migration(arrival, index);
        }
        self.notify(index, NoticeKind::BackupReplaced);
        Ok(())
    }
}
