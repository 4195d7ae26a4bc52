//! Lease nonces, and the answers and challenges that carry them.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use pumice_wire::codec::Field;
use pumice_wire::{
    Claims, DatagramHeader, DatagramToken, Frame, GatewayState, Heartbeat, HeartbeatAck, Instant,
    KeySummary, LeaseNonce, MAX_HEARTBEAT_ACK_LENGTH, Route, Signer, Verdict,
};

use super::Controller;
use super::rivals::RivalStatus;
use crate::Event;
use crate::directory::Endpoint;

/// One incarnation at one underlay address.
#[derive(Clone, Copy)]
pub(super) struct Receiver {
    pub address: SocketAddr,
    pub signer: Signer,
    /// Of the cluster secret that issued the key of `signer`.
    pub secret_fingerprint: u64,
    /// Whether it is younger than the registered incarnation of its identifier.
    pub is_successor: bool,
}

impl Receiver {
    pub fn for_endpoint(endpoint: &Endpoint) -> Self {
        Self {
            address: endpoint.address,
            signer: endpoint.signer,
            secret_fingerprint: endpoint.secret_fingerprint,
            is_successor: false,
        }
    }
}

impl Controller {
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

    fn compute_unknown_service_mask(&self, claims: &Claims) -> u16 {
        (claims.services.iter().enumerate())
            .filter(|(_, service_id)| !self.service_ids.contains(*service_id))
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    pub(super) fn get_ack_route<'a>(&self, receiver: &'a Receiver) -> Route<'a> {
        Route {
            address: receiver.address,
            // An answer comes from the data address, so it has the header that a worker would send.
            header: DatagramHeader {
                flags: self.get_datagram_flags(),
                lane: 0,
                lane_count: self.config.worker_count,
                token: self.policy.priority_tokens[0],
            },
            is_bundled: false,
            signer: Some(&receiver.signer),
        }
    }

    /// Sends `verdict` with a new nonce, as the answer to `heartbeat` if there is one. It withholds
    /// [`Verdict::RaiseCounter`] while a peer may have the receiver's successor.
    pub(super) fn send_ack(
        &mut self,
        now: Instant,
        receiver: &Receiver,
        mut verdict: Verdict,
        heartbeat: Option<&Heartbeat>,
    ) {
        let endpoint_id = receiver.signer.endpoint_id;
        let endpoint = self.registry.directory.get(endpoint_id);
        let is_registered =
            endpoint.is_some_and(|own| own.get_incarnation() == receiver.signer.incarnation);
        let rival_counter = endpoint.map_or(0, |endpoint| {
            let required_counter = endpoint.required_counter.load(Ordering::Relaxed);
            endpoint.counter.max(required_counter.saturating_sub(1))
        });
        let is_original =
            (self.registry.entries.get(&receiver.signer.endpoint_id)).is_some_and(|entry| {
                entry.endpoint.address == receiver.address
                    && entry.endpoint.counter < entry.copy_counter_limit
            });
        let mut is_order_unknown = !receiver.is_successor && !is_original;
        if verdict == Verdict::RaiseCounter && is_order_unknown {
            match self.check_rivals(now, receiver) {
                RivalStatus::Possible if !is_registered => return,
                RivalStatus::Possible if heartbeat.is_some() => verdict = Verdict::Accepted,
                RivalStatus::Possible => verdict = Verdict::Challenge,
                RivalStatus::Absent if is_registered => {
                    is_order_unknown = !self.would_know_successor(now, endpoint_id, rival_counter);
                }
                RivalStatus::Absent | RivalStatus::Unreported => {}
            }
        }
        let is_raise = verdict == Verdict::RaiseCounter;
        let is_accepted = verdict == Verdict::Accepted && self.state == GatewayState::Ready;
        let Some(key) = (self.policy.sealer).find_derived_key(receiver.secret_fingerprint) else {
            return;
        };
        let ack = HeartbeatAck {
            is_order_unknown: is_raise && is_order_unknown,
            is_original: is_raise && is_original,
            // The count may not include the receiver yet, which would take 0 for version 0.3.0.
            leased_count: u32::from(is_accepted) * self.leased_count.max(1),
            verdict,
            nonce: self.create_nonce(now, receiver),
            echoed_uptime_millis: heartbeat.map_or(0, |heartbeat| heartbeat.uptime_millis),
            rival_counter,
            period_millis: self.heartbeat_period.as_millis() as u32,
            keys: KeySummary::new(self.policy.settings.keys.get_oldest_current_id(), key.name),
            observed_address: receiver.address,
            unknown_service_mask: heartbeat.map_or(0, |heartbeat| {
                self.compute_unknown_service_mask(&heartbeat.claims)
            }),
            list_version: self.gateway_list.version,
            gateway: self.get_info(),
        };
        let mut buffer = [0; MAX_HEARTBEAT_ACK_LENGTH];
        ack.write(&mut buffer.as_mut_slice());
        let mut route = self.get_ack_route(receiver);
        if verdict == Verdict::Revoked {
            route.header.token = DatagramToken::NONE;
        }
        let body = &buffer[..ack.get_length()];
        // A request precedes the answer, so that the backup arrives before the heartbeat that registers.
        if let (Verdict::Accepted | Verdict::Challenge, Some(heartbeat)) = (verdict, heartbeat) {
            self.exchange_plan_backup(now, &route, heartbeat, verdict == Verdict::Accepted);
        }
        (self.ack_outbox).push_frame(&route, &Frame::HeartbeatAck { body });
        self.counters.count_event(match verdict {
            Verdict::Accepted => Event::HeartbeatAccepted,
            Verdict::Challenge => Event::ChallengeSent,
            Verdict::RaiseCounter => Event::CounterRaised,
            Verdict::Fenced => Event::EndpointFenced,
            Verdict::Revoked => Event::EndpointRevoked,
        });
    }
}
