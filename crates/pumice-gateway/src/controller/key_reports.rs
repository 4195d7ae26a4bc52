//! Gathers the evidence for a key rotation, and exchanges it with the other gateways.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{Instant, KeyReport, MAX_REPORTED_KEYS};

use super::Controller;
use super::peers::MAX_REPORT_COUNT;
use crate::{ClusterKeyReports, DropReason};

pub(super) struct KeyReports {
    start_time: Instant,
    /// The last time at which some gateway may have sealed with another key than this one does.
    last_disagreement_at: Instant,
    /// The latest report of each peer, by data address, with the time at which it expires.
    received: BTreeMap<SocketAddr, (Instant, KeyReport)>,
    /// This gateway's report, which goes with each `PeerStatus`. So a gateway with a retired key
    /// learns of that before it has caught up.
    pub encoded_report: Vec<u8>,
    /// Whether most peers have retired the key that this gateway seals with.
    pub is_sealing_key_retired: bool,
}

impl KeyReports {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            last_disagreement_at: now,
            received: BTreeMap::new(),
            encoded_report: Vec::new(),
            is_sealing_key_retired: false,
        }
    }

    pub fn record_disagreement(&mut self, now: Instant) {
        self.last_disagreement_at = now;
    }
}

impl Controller {
    /// The reports of this gateway and of the other members.
    pub fn get_key_reports(&self, now: Instant) -> ClusterKeyReports {
        let mut cluster = ClusterKeyReports {
            reports: vec![self.build_key_report(now)],
            silent_gateways: Vec::new(),
        };
        for peer in self.peers.iter() {
            match self.key_reports.received.get(&peer.data_address) {
                Some((expires_at, report)) if now < *expires_at => {
                    cluster.reports.push(report.clone());
                }
                _ => cluster.silent_gateways.push(peer.data_address),
            }
        }
        cluster.reports.sort_by_key(|report| report.data_address);
        cluster
    }

    /// Whether most peers have retired this gateway's sealing key. They could not recover the
    /// flows that it opens, so it is not ready.
    pub fn is_sealing_key_retired(&self) -> bool {
        self.key_reports.is_sealing_key_retired
    }

    fn build_key_report(&self, now: Instant) -> KeyReport {
        let keys = &self.policy.settings.keys;
        // A backup that was sealed before the disagreement ended has arrived by then.
        let settled_at = self.key_reports.last_disagreement_at + self.get_lease_duration();
        let mut report = KeyReport {
            data_address: self.config.data_address,
            uptime_millis: (now - self.key_reports.start_time).as_millis() as u64,
            sealing_key_id: keys.sealing_key_id,
            keys: (keys.iter_fingerprints().rev().take(MAX_REPORTED_KEYS)).collect(),
            is_settled: settled_at <= now,
            old_backup_count: (self.get_key_usage().range(..keys.sealing_key_id))
                .map(|(_, backup_count)| backup_count)
                .sum(),
            reported_count: 0,
            unreported_count: 0,
            unreported_ids: Default::default(),
        };
        for (&endpoint_id, entry) in &self.registry.entries {
            if entry.endpoint.is_departed {
                continue;
            }
            // The heartbeat was sent after its nonce was issued, however long it was delayed.
            if settled_at <= entry.report.proven_at {
                report.reported_count += 1;
            } else {
                report.unreported_count += 1;
                // The identifiers beyond the limit are only counted.
                let _ = report.unreported_ids.try_push(endpoint_id);
            }
        }
        report
    }

    pub(super) fn refresh_key_reports(&mut self, now: Instant) {
        (self.key_reports.received).retain(|_, (expires_at, _)| now < *expires_at);
        self.check_sealing_key();
        self.key_reports.encoded_report = encode(&self.build_key_report(now));
    }

    pub(super) fn handle_key_report(
        &mut self,
        now: Instant,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let report = KeyReport::read(&mut body)?;
        if report.sealing_key_id != self.policy.sealer.sealing_key_id {
            self.key_reports.record_disagreement(now);
        }
        let (address, received) = (report.data_address, &self.key_reports.received);
        let has_capacity = received.len() < MAX_REPORT_COUNT || received.contains_key(&address);
        if has_capacity && address != self.config.data_address {
            let expires_at = now + self.get_lease_duration();
            (self.key_reports.received).insert(address, (expires_at, report));
            self.check_sealing_key();
            self.update_state(now);
        }
        Ok(())
    }

    /// A majority decides, so that one gateway with a wrong key file does not stop the others.
    pub(super) fn check_sealing_key(&mut self) {
        let (own_id, reports) = (
            self.policy.sealer.sealing_key_id,
            &self.key_reports.received,
        );
        let retired_count = (reports.values())
            .filter(|(_, report)| report.keys.iter().all(|key| key.key_id > own_id))
            .count();
        self.key_reports.is_sealing_key_retired = retired_count * 2 > reports.len();
    }
}
