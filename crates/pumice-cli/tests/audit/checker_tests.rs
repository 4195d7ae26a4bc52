//! The checker must reject each broken promise. Every case is one edit of a correct record.

use std::net::{Ipv4Addr, SocketAddrV4};

use crate::checker::{Rule, check_record};
use crate::record::{End, Flow, Incarnation, Millis, Outcome, Record, Translation, Transport};
use crate::script::{CLIENT, Ending, SERVER, Script, Step};

const ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1);

/// The client sends 16 bytes 100 ms after `open_time`, and both sides close.
fn create_flow(open_time: Millis) -> Flow {
    let step = Step {
        start_time: open_time + 100,
        lengths: [16, 0],
        read_time: 0,
    };
    let end = End {
        open_time,
        shutdown_time: Some(open_time + 120),
        outcome: Outcome::Closed,
        end_time: Some(open_time + 130),
        ..End::default()
    };
    let client = End {
        sent_length: 16,
        write_times: [(0, open_time + 100)].into(),
        ..end.clone()
    };
    let server = End {
        incarnation_index: 1,
        received_length: 16,
        read_times: [(0, open_time + 110)].into(),
        ..end
    };
    let ending = Ending::Close {
        side: CLIENT,
        tail_length: 0,
    };
    Flow {
        script: Script {
            opener_slot: 0,
            steps: vec![step],
            ending,
        },
        ends: vec![client, server],
        translations: [Translation {
            public_tuple: [ADDRESS; 2],
            underlay_destination: ADDRESS,
        }]
        .into(),
    }
}

/// Kills the server's proxy before the client's write.
fn kill_backend(record: &mut Record) {
    let incarnation = &mut record.incarnations[1];
    [
        incarnation.fault_time,
        incarnation.exit_time,
        incarnation.evidence_time,
    ] = [Some(50); 3];
    record.flows[0].ends[SERVER].read_times.clear();
    record.flows[0]
        .ends
        .iter_mut()
        .for_each(|end| end.outcome = Outcome::Reset);
}

#[track_caller]
fn assert_rules(expected: &[Rule], edit: impl FnOnce(&mut Record)) {
    let mut record = Record {
        flows: vec![create_flow(0)],
        incarnations: vec![Incarnation::default(); 2],
        ..Record::default()
    };
    edit(&mut record);
    let violations = check_record(&record, 2000).violations;
    assert_eq!(
        Vec::from_iter(violations.into_iter().map(|(rule, _)| rule)),
        expected
    );
}

#[test]
fn checker_accepts_correct_records() {
    assert_rules(&[], |_| {});
    assert_rules(&[], kill_backend);
    assert_rules(&[], |record| record.flows.push(create_flow(2000)));
}

#[test]
fn checker_rejects_wrong_outcomes() {
    for (outcome, rule) in [
        (Outcome::Reset, Rule::Broken),
        (Outcome::Pending, Rule::Stalled),
        (Outcome::WrongByte, Rule::WrongBytes),
        (Outcome::EarlyEnd, Rule::FalseEnd),
    ] {
        assert_rules(&[rule], |record| {
            record.flows[0].ends[SERVER].outcome = outcome
        });
    }
    assert_rules(&[Rule::Broken], |record| {
        record.flows[0].ends[SERVER].outcome = Outcome::Reset;
        record.incarnations[1].fault_time = Some(5000);
    });
    assert_rules(&[Rule::FalseEnd], |record| {
        record.flows[0].ends[CLIENT].sent_length += 1
    });
    assert_rules(&[Rule::FalseEnd], |record| {
        record.flows[0].ends[CLIENT].shutdown_time = None
    });
    assert_rules(&[Rule::ProcessExit], |record| {
        record.process_errors.push(String::new())
    });
}

#[test]
fn checker_rejects_wrong_placement() {
    assert_rules(&[Rule::Rerouted], |record| {
        record.flows[0].ends.push(End::default())
    });
    assert_rules(&[Rule::Rerouted], |record| {
        let public_tuple = [SocketAddrV4::new(Ipv4Addr::LOCALHOST, 2), ADDRESS];
        record.flows[0].translations.insert(Translation {
            public_tuple,
            underlay_destination: ADDRESS,
        });
    });
    assert_rules(&[Rule::SharedTuple], |record| {
        record.flows.push(create_flow(50))
    });
    assert_rules(&[Rule::DepartedAddress], |record| {
        kill_backend(record);
        record.incarnations[1].vacated_address = Some(ADDRESS);
        record.last_segment_times.insert(ADDRESS, 5000);
    });
}

#[test]
fn checker_rejects_late_answers() {
    assert_rules(&[Rule::SlowRecovery], |record| {
        record.flows[0].ends[SERVER].read_times.insert(0, 2101);
    });
    assert_rules(&[Rule::MissingReset], |record| {
        kill_backend(record);
        let end = &mut record.flows[0].ends[CLIENT];
        (end.outcome, end.end_time) = (Outcome::Pending, None);
    });
    assert_rules(&[Rule::MissingReset], |record| {
        record.key_loss_time = Some(50)
    });
    assert_rules(&[Rule::MissingReset], |record| {
        kill_backend(record);
        let end = &mut record.flows[0].ends[SERVER];
        (end.outcome, end.end_time) = (Outcome::Pending, None);
    });
    for (evidence_time, reset_time) in [(Some(50), 5000), (None, 50_000)] {
        assert_rules(&[Rule::MissingReset], |record| {
            kill_backend(record);
            record.incarnations[1].evidence_time = evidence_time;
            record.flows[0].ends[CLIENT].end_time = Some(reset_time);
        });
    }
}

#[test]
fn checker_rejects_a_reset_before_the_first_byte_unless_the_flow_was_refused() {
    let reset_client = |record: &mut Record| {
        record.flows[0].ends.truncate(1);
        record.flows[0].ends[CLIENT].outcome = Outcome::Reset;
    };
    assert_rules(&[Rule::Broken], reset_client);
    assert_rules(&[], |record| {
        reset_client(record);
        record.incarnations[0].refused_ports.insert(0);
    });
    assert_rules(&[Rule::Broken], |record| {
        record.incarnations[0].transport = Transport::Tun;
        record.unnamed_ends.push(End {
            outcome: Outcome::Reset,
            ..End::default()
        });
    });
}

#[test]
fn checker_applies_the_bounds_of_nats_and_plain_peers() {
    // Only a message to the device has the longer limit.
    assert_rules(&[Rule::SlowRecovery], |record| {
        record.incarnations[0].is_behind_nat = true;
        record.flows[0].ends[SERVER].read_times.insert(0, 2101);
    });
    for (read_time, expected) in [(10_100, &[][..]), (10_101, &[Rule::SlowRecovery])] {
        assert_rules(expected, |record| {
            record.incarnations[0].is_behind_nat = true;
            record.flows[0].ends[SERVER].write_times.insert(0, 100);
            record.flows[0].ends[CLIENT].read_times.insert(0, read_time);
        });
        assert_rules(expected, |record| {
            record.incarnations[0].transport = Transport::Plain;
            record.outages.push(100..3600);
            record.flows[0].ends[SERVER].read_times.insert(0, read_time);
        });
    }
    assert_rules(&[Rule::MissingReset], |record| {
        kill_backend(record);
        record.incarnations[0].transport = Transport::Plain;
        record.flows[0].ends[CLIENT].end_time = Some(50_000);
    });
}
