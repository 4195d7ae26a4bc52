//! Lease nonces, and the answers and challenges that carry them.

use std::net::SocketAddr;

use pumice_wire::codec::Field;
use pumice_wire::{
    Claims, DatagramHeader, DatagramToken, Frame, GatewayState, Heartbeat, HeartbeatAck, Instant,
    KeySummary, LeaseNonce, MAX_HEARTBEAT_ACK_LENGTH, Route, Signer, Verdict,
};

use super::Controller;
use crate::Event;
use crate::directory::Endpoint;

/// One incarnation at one underlay address.
#[derive(Clone, Copy)]
pub(super) struct Receiver {
    pub address: SocketAddr,
    pub signer: Signer,
    /// Of the cluster secret that issued the key of `signer`.
    pub secret_fingerprint: u64,
}

impl Receiver {
    pub fn for_endpoint(endpoint: &Endpoint) -> Self {
        Self {
            address: endpoint.address,
            signer: endpoint.signer,
            secret_fingerprint: endpoint.secret_fingerprint,
        }
    }
}

impl Controller {
    /// Reports that the host has begun to lose traffic, although this process runs. Endpoints then probe the
    /// plain peers whose window updates it may have lost.
    pub fn record_host_failure(&mut self) {
        self.host_failure_count = self.host_failure_count.wrapping_add(1);
    }

    pub(super) fn create_nonce(&self, issued_at: Instant, receiver: &Receiver) -> LeaseNonce {
        let (issued_micros, signer) = (issued_at.as_micros(), &receiver.signer);
        let fields = (
            (issued_micros, receiver.address),
            (signer.endpoint_id, signer.incarnation),
        );
        LeaseNonce {
            issued_micros: issued_micros.wrapping_add(self.config.wall_clock_offset_micros),
            tag: self.nonce_hasher.hash(&fields),
        }
    }

    /// When [`Self::create_nonce`] issued `nonce`, if it is valid.
    pub(super) fn get_issue_time(&self, nonce: LeaseNonce) -> Instant {
        Instant::from_micros(
            (nonce.issued_micros).wrapping_sub(self.config.wall_clock_offset_micros),
        )
    }

    fn compute_unknown_service_mask(&self, claims: &Claims) -> u16 {
        (claims.services.iter().enumerate())
            .filter(|(_, service_id)| !self.service_ids.contains(*service_id))
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    pub(super) fn get_ack_route<'a>(&self, address: SocketAddr, signer: &'a Signer) -> Route<'a> {
        Route {
            address,
            // An answer comes from the data address, so it has the header that a worker would send.
            header: DatagramHeader {
                flags: self.get_datagram_flags(),
                lane: 0,
                lane_count: self.config.worker_count,
                token: self.policy.priority_tokens[0],
            },
            is_bundled: false,
            signer: Some(signer),
        }
    }

    /// Sends `verdict` with a new nonce, as the answer to `heartbeat` if there is one.
    pub(super) fn send_ack(
        &mut self,
        now: Instant,
        receiver: &Receiver,
        verdict: Verdict,
        heartbeat: Option<&Heartbeat>,
    ) {
        let incarnation = receiver.signer.incarnation;
        let own_entry = (self.registry.entries.get(&receiver.signer.endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == incarnation);
        let known_counter = match own_entry {
            Some(entry) => {
                (entry.report.takeover_count).max(entry.required_takeover_count.saturating_sub(1))
            }
            None => (heartbeat.filter(|_| verdict == Verdict::RaiseCounter))
                .and_then(|heartbeat| self.compute_missing_epoch(now, heartbeat, incarnation))
                .unwrap_or(0),
        };
        let is_accepted = verdict == Verdict::Accepted && self.get_state() == GatewayState::Ready;
        let Some(key) = (self.policy.sealer).find_derived_key(receiver.secret_fingerprint) else {
            return;
        };
        // A heartbeat without a cluster time is padded for an answer without extensions.
        let has_extensions = heartbeat.is_none_or(|heartbeat| heartbeat.cluster_time_millis != 0);
        let ack = HeartbeatAck {
            cluster_time_millis: u64::from(has_extensions)
                * self.cluster_clock.read_millis(now).max(1),
            host_failure_count: u16::from(has_extensions) * self.host_failure_count,
            is_order_unknown: false,
            is_original: verdict == Verdict::RaiseCounter && own_entry.is_some(),
            // The count may not include the receiver yet, which would take 0 for version 0.3.0.
            leased_count: u32::from(is_accepted) * self.leases.leased_count.max(1),
            verdict,
            nonce: self.create_nonce(now, receiver),
            echoed_uptime_millis: heartbeat.map_or(0, |heartbeat| heartbeat.uptime_millis),
            known_counter,
            period_millis: self.leases.heartbeat_period.as_millis() as u32,
            keys: KeySummary::new(self.policy.settings.keys.get_oldest_current_id(), key.name),
            observed_address: receiver.address,
            unknown_service_mask: heartbeat.map_or(0, |heartbeat| {
                self.compute_unknown_service_mask(&heartbeat.claims)
            }),
            list_version: self.membership.get_gateway_list().version,
            gateway: self.get_info(),
        };
        let mut buffer = [0; MAX_HEARTBEAT_ACK_LENGTH];
        ack.write(&mut buffer.as_mut_slice());
        let mut route = self.get_ack_route(receiver.address, &receiver.signer);
        if verdict == Verdict::Revoked {
            route.header.token = DatagramToken::NONE;
        }
        let body = &buffer[..ack.get_length()];
        (self.ack_outbox).push_frame(&route, &Frame::HeartbeatAck { body });
        if verdict == Verdict::Accepted && heartbeat.is_some() {
            self.offer_config(receiver.signer.endpoint_id);
        }
        self.counters.count_event(match verdict {
            Verdict::Accepted => Event::HeartbeatAccepted,
            Verdict::Challenge => Event::ChallengeSent,
            Verdict::RaiseCounter => Event::CounterRaised,
            Verdict::Fenced => Event::EndpointFenced,
            Verdict::Revoked => Event::EndpointRevoked,
        });
    }
}
