//! Tests of one gateway's directory, with scripted heartbeats.

use pumice_wire::codec::Field;
use pumice_wire::{Credential, Frame, Incarnation, LeaseNonce, Route, Signer};

use super::*;
use crate::controller::fixture::{
    Fixture, create_claims, create_endpoint_address, create_gateway, create_instant, create_outbox,
    parse_first_frame, take_datagrams,
};
use crate::{Secret, issue_credential};

const ENDPOINT_ID: EndpointId = EndpointId(7);

/// One process of the endpoint `ENDPOINT_ID`.
struct Process {
    credential: Credential,
    incarnation: Incarnation,
    address: SocketAddr,
    heartbeat: Heartbeat,
}

impl Process {
    /// `index` selects the incarnation, the epoch and the address.
    fn new(secret: &Secret, index: u8) -> Self {
        let mut heartbeat = Heartbeat::read(&mut [0; 256].as_slice()).unwrap();
        (
            heartbeat.claims,
            heartbeat.epoch,
            heartbeat.cluster_time_millis,
        ) = (create_claims(7), index.into(), 1);
        Self {
            credential: issue_credential(secret, create_claims(7)),
            incarnation: Incarnation(index.into()),
            address: create_endpoint_address(index),
            heartbeat,
        }
    }
}

struct Gateway {
    fixture: Fixture,
    directory: EndpointDirectory,
    /// Of the latest admission.
    effects: AdmissionEffects,
}

impl Gateway {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let directory =
            EndpointDirectory::new(&fixture.create_context(0), fixture.policy.cookie_hasher);
        Self {
            fixture,
            directory,
            effects: AdmissionEffects::default(),
        }
    }

    fn create_process(&self, index: u8) -> Process {
        Process::new(&self.fixture.policy.secrets[0].secret, index)
    }

    /// Returns the verdict, and gives `process` the nonce of the answer.
    fn send_heartbeat(
        &mut self,
        now_millis: u64,
        process: &mut Process,
    ) -> Result<Option<Verdict>, DropReason> {
        let (context, mut outbox) = (self.fixture.create_context(now_millis), create_outbox());
        let signer = Signer {
            endpoint_id: ENDPOINT_ID,
            incarnation: process.incarnation,
            key: process.credential.endpoint_key,
        };
        let route = Route {
            address: process.address,
            header: Default::default(),
            is_bundled: false,
            signer: Some(&signer),
        };
        outbox.push_frame(
            &route,
            &Frame::Heartbeat {
                body: &pumice_wire::codec::encode(&process.heartbeat),
            },
        );
        let datagrams = take_datagrams(&mut outbox);
        let datagram = Datagram::parse(&datagrams[0]).unwrap();
        let sender =
            (self
                .directory
                .authenticate(&context, &process.heartbeat, process.address, &datagram))
            .ok_or(DropReason::Unauthenticated)?;
        let counters = &mut Counters::default();
        let verdict = match self
            .directory
            .verify_heartbeat(&context, counters, &sender, false)
        {
            Verification::Revoked => Some(Verdict::Revoked),
            Verification::Decided(verdict) => Some(verdict),
            Verification::Expired { .. } => Some(Verdict::Challenge),
            Verification::Valid(terms) => {
                let (verdict, effects) = self
                    .directory
                    .admit_heartbeat(&context, counters, &sender, terms)?;
                self.effects = effects;
                verdict
            }
        };
        if let Some(verdict) = verdict {
            let gateway = (create_gateway(1, GatewayState::Ready), 0);
            let ack =
                self.directory
                    .build_ack(&context, gateway, &sender.get_receiver(), verdict, None);
            process.heartbeat.nonce = ack.unwrap().nonce;
        }
        Ok(verdict)
    }

    /// Returns the verdict on the answer to a challenge.
    fn register_process(&mut self, now_millis: u64, process: &mut Process) -> Option<Verdict> {
        process.heartbeat.nonce = LeaseNonce::default();
        assert_eq!(
            self.send_heartbeat(now_millis, process),
            Ok(Some(Verdict::Challenge))
        );
        self.send_heartbeat(now_millis, process).unwrap()
    }

    fn find_leased(&self, now_millis: u64) -> Option<Incarnation> {
        let directory = &self.directory.registry.directory;
        Some(
            directory
                .get_leased(create_instant(now_millis), ENDPOINT_ID)?
                .get_incarnation(),
        )
    }
}

#[test]
fn credential_of_another_secret_is_not_authenticated() {
    let result = Gateway::new().send_heartbeat(0, &mut Process::new(&Secret([9; 32]), 1));
    assert_eq!(result, Err(DropReason::Unauthenticated));
}

#[test]
fn lease_lasts_three_periods_from_the_issue_of_its_nonce() {
    for (answer_millis, expected_verdict) in [(3999, Verdict::Accepted), (4000, Verdict::Challenge)]
    {
        let mut gateway = Gateway::new();
        let mut process = gateway.create_process(1);
        assert_eq!(
            gateway.send_heartbeat(1000, &mut process),
            Ok(Some(Verdict::Challenge))
        );
        assert_eq!(
            gateway.send_heartbeat(answer_millis, &mut process),
            Ok(Some(expected_verdict))
        );
        assert_eq!(
            gateway.find_leased(3999).is_some(),
            expected_verdict == Verdict::Accepted
        );
        assert_eq!(gateway.find_leased(4000), None);
    }
}

#[test]
fn predecessor_is_fenced_until_its_successor_has_ignored_four_challenges() {
    let mut gateway = Gateway::new();
    let [mut predecessor, mut successor] = [1, 2].map(|index| gateway.create_process(index));
    assert_eq!(
        gateway.register_process(1000, &mut predecessor),
        Some(Verdict::Accepted)
    );
    assert_eq!(
        gateway.register_process(1100, &mut successor),
        Some(Verdict::Accepted)
    );
    assert_eq!(
        gateway.register_process(1200, &mut predecessor),
        Some(Verdict::Fenced)
    );
    assert!(!gateway.effects.is_stored);
    for now_millis in [5000, 5100, 5200, 5300] {
        assert_eq!(gateway.register_process(now_millis, &mut predecessor), None);
        let (receiver, verdict) = gateway.effects.holder_ack.unwrap();
        assert_eq!(
            (receiver.address, verdict),
            (successor.address, Verdict::Challenge)
        );
    }
    assert_eq!(
        gateway.register_process(5400, &mut predecessor),
        Some(Verdict::Accepted)
    );
    assert!(gateway.effects.is_stored);
    assert_eq!(gateway.find_leased(5400), Some(predecessor.incarnation));
}

#[test]
fn lease_check_challenges_a_late_endpoint_and_reports_its_lapse_once() {
    let mut gateway = Gateway::new();
    gateway.directory.registry = gateway.fixture.create_registry(&[7], 0);
    let results = [2000, 2500, 3250, 3500].map(|now_millis| {
        let check = gateway
            .directory
            .check_leases(&gateway.fixture.create_context(now_millis));
        gateway.fixture.leases = check.summary;
        (
            check.summary.leased_count,
            check.reminders.len(),
            check.has_new_lapse,
        )
    });
    assert_eq!(
        results,
        [(1, 0, false), (1, 1, false), (0, 1, true), (0, 1, false)]
    );
}

#[test]
fn process_on_the_socket_of_a_silent_endpoint_ends_its_incarnation() {
    let (mut peer, mut gateway, mut outbox) = (Gateway::new(), Gateway::new(), create_outbox());
    peer.directory.registry = peer.fixture.create_registry(&[9], 0);
    peer.directory.registry.assign_address(EndpointId(9));
    let requester = gateway.fixture.config.control_address;
    peer.directory.send_silent_sockets(
        &peer.fixture.create_context(5000),
        &mut outbox,
        0,
        requester,
    );
    let datagrams = take_datagrams(&mut outbox);
    let Frame::SilentSockets { sockets, .. } = parse_first_frame(&datagrams[0]) else {
        panic!("expected SilentSockets");
    };
    gateway
        .directory
        .store_silent_sockets(create_instant(5000), sockets);
    let mut process = gateway.create_process(9);
    process.heartbeat.socket_identity = 9;
    assert_eq!(
        gateway.register_process(5100, &mut process),
        Some(Verdict::Accepted)
    );
    gateway.directory.check_silent_sockets();
    let directory = &gateway.directory.registry.directory;
    assert_eq!(
        directory.get_former_incarnations(EndpointId(9)),
        [Incarnation(1)]
    );
}
