//! Lease nonces, and the answers and challenges that carry them.

use std::net::SocketAddr;

use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramToken, Frame, HeartbeatAck, Instant, LeaseNonce, MAX_HEARTBEAT_ACK_LENGTH, Outbox,
    Route, Signer, Verdict,
};

use crate::Event;
use crate::directory::Endpoint;
use crate::keys::KeyedHasher;

/// One incarnation at one underlay address.
#[derive(Clone, Copy)]
pub(crate) struct Receiver {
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

/// Issues the nonces of one gateway process, and keeps no state for them.
pub(super) struct NonceIssuer {
    pub hasher: KeyedHasher,
    pub wall_clock_offset_micros: u64,
}

impl NonceIssuer {
    pub fn create_nonce(&self, issued_at: Instant, receiver: &Receiver) -> LeaseNonce {
        let (issued_micros, signer) = (issued_at.as_micros(), &receiver.signer);
        let fields = (
            (issued_micros, receiver.address),
            (signer.endpoint_id, signer.incarnation),
        );
        LeaseNonce {
            issued_micros: issued_micros.wrapping_add(self.wall_clock_offset_micros),
            tag: self.hasher.hash(&fields),
        }
    }

    /// When [`Self::create_nonce`] issued `nonce`, if it is valid.
    pub fn get_issue_time(&self, nonce: LeaseNonce) -> Instant {
        Instant::from_micros((nonce.issued_micros).wrapping_sub(self.wall_clock_offset_micros))
    }
}

/// Queues `ack`, and returns the event to count.
pub(crate) fn push_ack(outbox: &mut Outbox, mut route: Route<'_>, ack: &HeartbeatAck) -> Event {
    let mut buffer = [0; MAX_HEARTBEAT_ACK_LENGTH];
    ack.write(&mut buffer.as_mut_slice());
    if ack.verdict == Verdict::Revoked {
        route.header.token = DatagramToken::NONE;
    }
    let body = &buffer[..ack.get_length()];
    outbox.push_frame(&route, &Frame::HeartbeatAck { body });
    match ack.verdict {
        Verdict::Accepted => Event::HeartbeatAccepted,
        Verdict::Challenge => Event::ChallengeSent,
        Verdict::RaiseCounter => Event::CounterRaised,
        Verdict::Fenced => Event::EndpointFenced,
        Verdict::Revoked => Event::EndpointRevoked,
    }
}
