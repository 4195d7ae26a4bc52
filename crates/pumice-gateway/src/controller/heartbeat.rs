//! The directory rules: nonces, leases, incarnations, counters, goodbyes and address takeover.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use pumice_wire::codec::Field;
use pumice_wire::{
    Credential, Datagram, DatagramHeader, Frame, Heartbeat, HeartbeatAck, Incarnation, Instant,
    LeaseNonce, MAX_HEARTBEAT_ACK_LENGTH, Route, Signer, Verdict,
};

use super::registry::{Entry, Report};
use super::{Controller, DirectoryEvent, DirectoryEventKind, LEASE_PERIOD_COUNT};
use crate::directory::{Endpoint, create_signer};
use crate::{DropReason, Event, issue_credential};

/// An authenticated heartbeat and where it came from.
struct Claimant<'a> {
    heartbeat: &'a Heartbeat,
    credential: &'a Credential,
    incarnation: Incarnation,
    address: SocketAddr,
    report: Report,
}

impl Claimant<'_> {
    /// Whether the claimant is a younger process than `incumbent`. If their heartbeats' delays
    /// leave that open, the counters decide.
    fn is_younger_than(&self, incumbent: &Entry) -> bool {
        let (own, other) = (&self.report.start_bounds, &incumbent.report.start_bounds);
        own.start() > other.end()
            || own.end() >= other.start() && self.heartbeat.counter > incumbent.endpoint.counter
    }
}

impl Controller {
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Instant,
        address: SocketAddr,
        datagram: &Datagram<'_>,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let heartbeat = Heartbeat::read(&mut body)?;
        let endpoint_id = heartbeat.claims.endpoint_id;
        let entry = self.registry.entries.get(&endpoint_id);
        let credential = match entry.map(|entry| &entry.endpoint.credential) {
            Some(credential) if credential.claims == heartbeat.claims => credential.clone(),
            _ => issue_credential(
                &self.policy.settings.keys.cluster_secret,
                heartbeat.claims.clone(),
            ),
        };
        let trailer = (datagram.trailer)
            .filter(|trailer| trailer.endpoint_id == endpoint_id && endpoint_id.is_inside())
            .filter(|_| credential.endpoint_key.verify(datagram))
            .ok_or(DropReason::Unauthenticated)?;
        self.sample_heartbeat(now, &heartbeat, trailer.incarnation);
        // The heartbeat was sent between the nonce's issue and now, and its uptime is rounded down.
        let issued_at = Instant::from_micros(heartbeat.nonce.issued_micros);
        let uptime_micros = i128::from(heartbeat.uptime_millis) * 1000;
        let get_start = |instant: Instant| i128::from(instant.as_micros()) - uptime_micros;
        let claimant = Claimant {
            heartbeat: &heartbeat,
            credential: &credential,
            incarnation: trailer.incarnation,
            address,
            report: Report {
                proven_at: issued_at,
                start_bounds: get_start(issued_at) - 1000..=get_start(now),
                uptime_millis: heartbeat.uptime_millis,
                period: self.heartbeat_period,
                flow_count: heartbeat.flow_count,
                key_usages: heartbeat.key_usages.to_vec(),
            },
        };
        let signer = create_signer(&credential, trailer.incarnation);
        let verdict = self.judge_heartbeat(now, claimant, &signer)?;
        match verdict {
            Verdict::Fenced => self.report_claimant(DirectoryEventKind::Fenced, &signer, address),
            Verdict::Revoked => self.report_claimant(DirectoryEventKind::Revoked, &signer, address),
            _ => {}
        }
        self.send_ack(now, address, &signer, verdict, heartbeat.uptime_millis);
        Ok(())
    }

    /// Passes what an authenticated heartbeat says about the network to the congestion detector.
    fn sample_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat, incarnation: Incarnation) {
        let Some(entry) = (self.registry.entries.get_mut(&heartbeat.claims.endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == incarnation)
        else {
            return;
        };
        let path = &mut entry.heartbeat_path;
        // A queue at the endpoint makes its nonce stale, and that is when the share matters most.
        if path.is_newest(heartbeat.uptime_millis) {
            entry.endpoint.set_shed_share(now, heartbeat.shed_share);
        }
        let sample = path.take_sample(now, heartbeat.uptime_millis, heartbeat.sequence);
        let issued_at = Instant::from_micros(heartbeat.nonce.issued_micros);
        let period = entry.report.period.max(self.heartbeat_period);
        if let Some(sample) = path.check_echo(now, sample, issued_at, period) {
            self.congestion.detect_pause(now, self.next_lease_check_at);
            self.congestion.add_sample(now, sample);
        }
    }

    fn report_claimant(&mut self, kind: DirectoryEventKind, signer: &Signer, address: SocketAddr) {
        self.registry.events.push(DirectoryEvent {
            kind,
            endpoint_id: signer.endpoint_id,
            incarnation: signer.incarnation,
            address,
        });
    }

    fn judge_heartbeat(
        &mut self,
        now: Instant,
        claimant: Claimant<'_>,
        signer: &Signer,
    ) -> Result<Verdict, DropReason> {
        let (heartbeat, endpoint_id) = (claimant.heartbeat, signer.endpoint_id);
        if self.policy.is_revoked(endpoint_id) {
            return Ok(Verdict::Revoked);
        }
        let own_entry = (self.registry.entries.get(&endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == claimant.incarnation);
        // A goodbye stays true for ever, so it needs no nonce.
        if own_entry.is_some() && heartbeat.is_goodbye {
            let is_new = self.registry.mark_departed(endpoint_id);
            self.counters.add_events(Event::Goodbye, is_new.into());
            return Ok(Verdict::Accepted);
        }
        // When the period shrinks, the endpoint still follows the one that it was last told.
        let period = (own_entry.map(|entry| entry.report.period))
            .unwrap_or_default()
            .max(self.heartbeat_period);
        let issued_at = claimant.report.proven_at;
        let lease_end = issued_at + period * LEASE_PERIOD_COUNT;
        if heartbeat.nonce != self.create_nonce(issued_at, claimant.address, signer)
            || lease_end <= now
        {
            return Ok(Verdict::Challenge);
        }
        let is_registered = own_entry.is_some();
        if own_entry.is_some_and(|entry| entry.endpoint.is_departed)
            || !self.claim_address(&claimant)
        {
            return Ok(Verdict::Fenced);
        }
        match self.registry.entries.get(&endpoint_id) {
            Some(_) if is_registered => {}
            Some(rival) if rival.endpoint.is_leased(now) && !claimant.is_younger_than(rival) => {
                return Ok(Verdict::Fenced);
            }
            Some(rival) if heartbeat.counter <= rival.endpoint.counter => {
                return Ok(Verdict::RaiseCounter);
            }
            Some(_) => {}
            None => {
                if !self.registry.make_room(now, self.config.max_endpoint_count) {
                    return Err(DropReason::DirectoryFull);
                }
            }
        }
        if !is_registered {
            self.counters.count_event(Event::EndpointRegistered);
            self.report_claimant(DirectoryEventKind::Registered, signer, claimant.address);
        }
        self.store_claimant(claimant);
        self.catch_up.record_registration(now, endpoint_id);
        let Some(endpoint) = self
            .registry
            .directory
            .get(endpoint_id)
            .filter(|_| !heartbeat.is_goodbye)
        else {
            self.registry.mark_departed(endpoint_id);
            self.counters.count_event(Event::Goodbye);
            return Ok(Verdict::Accepted);
        };
        endpoint.lease_end.advance(lease_end);
        self.registry.changed_ids.push(endpoint_id);
        endpoint.overdue_at.advance(now + period * 3 / 2);
        Ok(if must_raise_counter(endpoint) {
            Verdict::RaiseCounter
        } else {
            Verdict::Accepted
        })
    }

    /// Settles who holds the claimant's address: the incarnation with the later nonce. Returns
    /// whether that is the claimant.
    fn claim_address(&mut self, claimant: &Claimant<'_>) -> bool {
        let endpoint_id = claimant.heartbeat.claims.endpoint_id;
        let rival = (self.registry.directory.find_by_address(claimant.address))
            .filter(|holder| {
                (holder.get_id(), holder.get_incarnation()) != (endpoint_id, claimant.incarnation)
            })
            .and_then(|holder| self.registry.entries.get(&holder.get_id()));
        let Some(rival) = rival else { return true };
        if rival.report.proven_at > claimant.report.proven_at {
            return false;
        }
        let is_new = self.registry.mark_departed(rival.endpoint.get_id());
        self.counters
            .add_events(Event::AddressTakeover, is_new.into());
        true
    }

    /// Writes an accepted heartbeat to the registry. Only a change reaches the snapshot.
    fn store_claimant(&mut self, mut claimant: Claimant<'_>) {
        let (heartbeat, endpoint_id) = (claimant.heartbeat, claimant.heartbeat.claims.endpoint_id);
        let mut endpoint = Endpoint::new(
            claimant.credential.clone(),
            claimant.incarnation,
            heartbeat.counter,
            claimant.address,
        );
        if let Some(entry) = self.registry.entries.get_mut(&endpoint_id)
            && entry.endpoint.get_incarnation() == claimant.incarnation
        {
            let old = &entry.endpoint;
            entry.challenge_count = 0;
            entry.report.period = claimant.report.period;
            if old.address == claimant.address {
                entry.report.proven_at = entry.report.proven_at.max(claimant.report.proven_at);
                claimant.report.proven_at = entry.report.proven_at;
            }
            if heartbeat.uptime_millis < entry.report.uptime_millis {
                return;
            }
            claimant.report.narrow_start_bounds(&entry.report);
            endpoint.counter = endpoint.counter.max(old.counter);
            if (old.counter, old.address, &old.credential)
                == (endpoint.counter, endpoint.address, &endpoint.credential)
            {
                entry.report = claimant.report;
                return self.registry.set_offers(endpoint_id, &heartbeat.offers);
            }
        }
        self.registry.insert(endpoint, claimant.report);
        self.registry.set_offers(endpoint_id, &heartbeat.offers);
    }

    fn create_nonce(&self, issued_at: Instant, address: SocketAddr, signer: &Signer) -> LeaseNonce {
        let issued_micros = issued_at.as_micros();
        let fields = (
            (issued_micros, address),
            (signer.endpoint_id, signer.incarnation),
        );
        LeaseNonce {
            issued_micros,
            tag: self.nonce_hasher.hash(&fields),
        }
    }

    /// Sends `verdict` with a new nonce. `echoed_uptime_millis` is 0 if no heartbeat asked for it.
    pub(super) fn send_ack(
        &mut self,
        now: Instant,
        address: SocketAddr,
        signer: &Signer,
        verdict: Verdict,
        echoed_uptime_millis: u64,
    ) {
        let rival_counter = self
            .registry
            .directory
            .get(signer.endpoint_id)
            .map_or(0, |endpoint| {
                let required_counter = endpoint.required_counter.load(Ordering::Relaxed);
                endpoint.counter.max(required_counter.saturating_sub(1))
            });
        let ack = HeartbeatAck {
            verdict,
            nonce: self.create_nonce(now, address, signer),
            echoed_uptime_millis,
            rival_counter,
            period_millis: self.heartbeat_period.as_millis() as u32,
            sealing_key_id: self.policy.sealer.sealing_key_id,
            list_version: self.gateway_list.version,
            gateway: self.get_info(),
        };
        let mut buffer = [0; MAX_HEARTBEAT_ACK_LENGTH];
        ack.write(&mut buffer.as_mut_slice());
        let route = Route {
            address,
            header: DatagramHeader::default(),
            is_bundled: false,
            signer: Some(signer),
        };
        self.outbox.push_frame(
            &route,
            &Frame::HeartbeatAck {
                body: &buffer[..ack.get_length()],
            },
        );
        self.counters.count_event(match verdict {
            Verdict::Accepted => Event::HeartbeatAccepted,
            Verdict::Challenge => Event::ChallengeSent,
            Verdict::RaiseCounter => Event::CounterRaised,
            Verdict::Fenced => Event::EndpointFenced,
            Verdict::Revoked => Event::EndpointRevoked,
        });
    }
}

/// Whether a worker has seen a record of another incarnation with no lower counter.
pub(super) fn must_raise_counter(endpoint: &Endpoint) -> bool {
    endpoint.counter < endpoint.required_counter.load(Ordering::Relaxed)
}
