//! Replaces the backups under an outdated key.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{BackupKey, Frame, GatewayState, HeartbeatAck, Instant, KeySummary};

use super::Scan;
use crate::backup_store::KeyUsages;
use crate::cluster::link::{Link, Target};
use crate::flow_table::FlowTable;

/// With the interval below, an endpoint reseals 25,600 backups a second.
const BATCH_LENGTH: u32 = 256;
const INTERVAL: Duration = Duration::from_millis(10);

/// One pass over all flows that sends old backups to one gateway. The next heartbeat answer starts
/// another pass if any remain, which covers lost frames and a dead gateway.
#[derive(Debug, Default)]
pub(crate) struct Resealer {
    scan: Scan,
    /// The latest summary under the current credential, and the gateway that sent it.
    sealer: Option<(KeySummary, SocketAddr)>,
}

impl Resealer {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.scan.deadline
    }

    /// Whether a gateway has shown that `key` is not outdated.
    pub fn is_current(&self, key: BackupKey) -> bool {
        (self.sealer).is_some_and(|(summary, _)| !summary.is_outdated(key))
    }

    pub fn handle_ack(&mut self, now: Instant, ack: &HeartbeatAck, key_usages: &KeyUsages) {
        let is_replaceable = self.sealer.is_none()
            || ack.gateway.state == GatewayState::Ready && self.scan.deadline.is_none();
        if ack.keys.has_derived_key() && is_replaceable {
            self.sealer = Some((ack.keys, ack.gateway.data_address));
            if key_usages.has_outdated_key(&ack.keys) {
                self.scan.deadline = Some(now);
            }
        }
    }

    pub fn send_batch(
        &mut self,
        now: Instant,
        flows: &mut FlowTable,
        key_usages: &mut KeyUsages,
        link: &mut Link,
    ) {
        let Some((summary, gateway)) = self.sealer else {
            return;
        };
        let (indexes, is_last) = self.scan.take_batch(BATCH_LENGTH, flows.index_limit);
        self.scan.deadline = (!is_last).then(|| now + INTERVAL);
        let target = Target {
            address: gateway,
            lane: (indexes.start / BATCH_LENGTH) as u8,
        };
        for index in indexes {
            let Some(flow) = flows.get_mut(index) else {
                continue;
            };
            if !(flow.backup.get_key()).is_some_and(|key| summary.is_outdated(key)) {
                continue;
            }
            match flow.backup.get_intact(flow.session_id) {
                Some(backup) => link.push_frame(target, &Frame::Reseal { backup }),
                // A damaged copy needs no key, so it must not block the key's retirement.
                None => key_usages.delete(&mut flow.backup),
            }
        }
    }
}
