//! Heap use, counted by the allocator on the test's own thread.

use allocation_counter::measure;
use pumice_tcp::{Config, Connection, State};
use pumice_wire::{Instant, SequenceNumber};

fn forward_segments(
    config: &Config,
    now: Instant,
    source: &mut Connection,
    destination: &mut Connection,
) {
    while let Some(segment) = source.poll_segment(config, now) {
        destination.handle_segment(config, now, &segment.header, segment.payload[0]);
    }
}

#[test]
fn exchange_allocates_little_and_an_idle_connection_holds_nothing() {
    let (config, now) = (&Config::default(), Instant::ZERO);
    let mut client = Connection::connect(config, SequenceNumber(1));
    let syn = client.poll_segment(config, now).unwrap().header;
    let mut server = Connection::accept(config, SequenceNumber(2), &syn);
    let usage = measure(|| {
        let mut message = [1; 64];
        forward_segments(config, now, &mut server, &mut client);
        client.write(config, &message).unwrap();
        forward_segments(config, now, &mut client, &mut server);
        assert_eq!(server.read(config, &mut message), 64);
        server.write(config, &message).unwrap();
        forward_segments(config, now, &mut server, &mut client);
        assert_eq!(client.read(config, &mut message), 64);
        let now = client.get_deadline(config).unwrap();
        client.handle_timeout(config, now);
        forward_segments(config, now, &mut client, &mut server);
    });
    println!("{usage:?}, connection size: {}", size_of::<Connection>());
    assert_eq!(usage.bytes_current, 0);
    assert!(usage.count_total <= 4 && usage.bytes_total <= 1024);
    assert!(size_of::<Connection>() <= 120);
    for connection in [client, server] {
        assert_eq!(
            (connection.get_state(), connection.get_deadline(config)),
            (State::Established, None)
        );
    }
}

#[test]
fn retransmission_of_one_segment_allocates_nothing() {
    let (config, now) = (&Config::default(), Instant::ZERO);
    let mut client = Connection::connect(config, SequenceNumber(1));
    let syn = client.poll_segment(config, now).unwrap().header;
    let mut server = Connection::accept(config, SequenceNumber(2), &syn);
    forward_segments(config, now, &mut server, &mut client);
    client.write(config, &[1; 64]).unwrap();
    while client.poll_segment(config, now).is_some() {}
    let usage = measure(|| {
        let now = client.get_deadline(config).unwrap();
        client.handle_timeout(config, now);
        let segment = client.poll_segment(config, now).unwrap();
        assert_eq!(segment.payload[0], [1; 64]);
    });
    assert_eq!(usage.count_total, 0);
}
