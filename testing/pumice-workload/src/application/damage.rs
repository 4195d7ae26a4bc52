//! The `forget`, `abort`, `vanish` and `damage_backups` actions.

use pumice_agent::Stack;
use pumice_check::{DamageMode, FlowRange, Operation, Outcome, Side};
use pumice_wire::{Backup, BackupContents, MAX_BACKUP_LENGTH};
use rand::Rng;

use super::Application;
use crate::transport::Transport;
use crate::{Notice, iter_sessions};

impl Application<'_> {
    /// Whether `datagram` is addressed to a device that has lost power. Its shard must not answer for it.
    #[inline]
    pub fn is_for_vanished_device(&self, datagram: &[u8]) -> bool {
        !self.vanished_sessions.is_empty()
            && iter_sessions(datagram).any(|id| self.vanished_sessions.contains(&id.0))
    }

    pub(super) fn apply_due_damage(&mut self, transport: &mut Transport) {
        while let Some(event) = self.plan.schedule.events().get(self.next_damage_event)
            && event.at <= self.time
        {
            let changed_count = match &event.operation {
                Operation::Forget {
                    flows,
                    sides,
                    sends_reset,
                } if sides.contains(self.side) => {
                    let indices = self.find_flows(flows);
                    for &index in &indices {
                        let handle = self.remove_flow(transport, index, Outcome::Forgotten);
                        match sends_reset {
                            true => transport.abort(self.now, handle),
                            false => transport.forget(self.now, handle),
                        }
                    }
                    indices.len()
                }
                Operation::DamageBackups { flows, sides, mode } if sides.contains(self.side) => {
                    let indices = self.find_flows(flows);
                    self.damage_backups(&mut transport.stack, &indices, *mode);
                    indices.len()
                }
                Operation::Vanish(flows) if self.side == Side::Opener => {
                    let indices = self.find_flows(flows);
                    for &index in &indices {
                        self.vanished_sessions
                            .insert(self.flows[index].identity.session);
                        let handle = self.remove_flow(transport, index, Outcome::Vanished);
                        transport.forget(self.now, handle);
                    }
                    indices.len()
                }
                _ => 0,
            };
            if changed_count > 0 {
                let (event, at) = (self.next_damage_event, self.time);
                self.notices.push(Notice { event, at });
            }
            self.next_damage_event =
                self.find_event(self.next_damage_event + 1, Operation::is_flow_fault);
        }
    }

    fn find_flows(&self, range: &FlowRange) -> Vec<usize> {
        (self.flows.iter())
            .filter(|(_, flow)| flow.get_live_id().is_some_and(|id| range.contains(id)))
            .map(|(index, _)| index)
            .collect()
    }

    fn damage_backups(&mut self, stack: &mut Stack, indices: &[usize], mode: DamageMode) {
        // Each flow gets the backup of the one before it, and the first that of any other flow.
        let first_source = (self.flows.iter().rev()).find(|&(index, flow)| {
            Some(&index) != indices.first()
                && flow.established_at.is_some()
                && flow.handle.to_tcp().is_some()
        });
        let mut next_backup = first_source
            .and_then(|(_, flow)| Some(stack.get_backup(flow.handle.to_tcp()?).to_vec()));
        for &index in indices {
            let Some(handle) = self.flows[index].handle.to_tcp() else {
                continue;
            };
            let original = stack.get_backup(handle).to_vec();
            let damaged = match (mode, next_backup.replace(original.clone())) {
                (DamageMode::Delete, _) => Vec::new(),
                (DamageMode::Swap, Some(next_backup)) => next_backup,
                (DamageMode::Corrupt | DamageMode::Swap, _) => self.corrupt_backup(original),
            };
            stack.set_backup(handle, &damaged);
        }
    }

    /// Inverts one byte. Half of the results get a matching checksum, so that only the seal fails.
    fn corrupt_backup(&mut self, mut backup: Vec<u8>) -> Vec<u8> {
        if let Ok(contents) = Backup(&backup).parse()
            && self.random.random()
        {
            let mut sealed_record = contents.sealed_record.to_vec();
            self.invert_random_byte(&mut sealed_record);
            let sealed_record = &sealed_record;
            let changed = BackupContents {
                sealed_record,
                ..contents
            };
            return changed.write(&mut [0; MAX_BACKUP_LENGTH]).0.to_vec();
        }
        self.invert_random_byte(&mut backup);
        backup
    }

    fn invert_random_byte(&mut self, bytes: &mut [u8]) {
        if !bytes.is_empty() {
            bytes[self.random.random_range(0..bytes.len())] ^= 0xff;
        }
    }
}
