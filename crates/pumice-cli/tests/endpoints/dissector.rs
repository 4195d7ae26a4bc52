//! `tshark` with the Wireshark dissector, on a capture of a real cluster.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use pumice_config::PortRange;
use pumice_io::Signal;
use pumice_testbed::{Namespace, check_requirements, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::echo::*;
use crate::fixture::{Fixture, SERVICE_ADDRESS};
use crate::monitoring::wait_for_metric;

const DISSECTOR_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../packaging/wireshark/pumice.lua"
);
const IPV6_SERVICE_ADDRESS: &str = "[2001:db8::1]:80";
const END_MARKER: &[u8] = b"the last payload";
/// The frame types that carry an inner packet.
const PACKET_FRAME_TYPES: [&str; 5] = ["1", "2", "3", "4", "5"];
const CHECKSUM_GOOD: &str = "1";

/// Every occurrence of each field in `capture`.
fn extract_fields<const N: usize>(capture: &Path, names: [&str; N]) -> [Vec<String>; N] {
    let mut command = Command::new("tshark");
    command
        .arg("-X")
        .arg(format!("lua_script:{DISSECTOR_PATH}"))
        .arg("-r")
        .arg(capture);
    command.args("-n -d udp.port==1-65535,pumice -o ip.check_checksum:TRUE -o tcp.check_checksum:TRUE -T fields".split(' '));
    // The payload is not of the protocol that its port suggests.
    command.args(["-d", "tcp.port==1-65535,data"]);
    let output = command
        .args(names.iter().flat_map(|name| ["-e", name]))
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let text = String::from_utf8(output.stdout).unwrap();
    std::array::from_fn(|index| {
        let cells = text
            .lines()
            .map(|line| line.split('\t').nth(index).unwrap());
        cells
            .flat_map(|cell| cell.split_terminator(','))
            .map(str::to_owned)
            .collect()
    })
}

/// Opens, refuses and recovers flows of both IP versions.
fn generate_traffic() {
    let ipv6_address: SocketAddr = IPV6_SERVICE_ADDRESS.parse().unwrap();
    let mut fixture = Fixture::start_with(2, |config| {
        config.public.ports = PortRange(1..=30);
        config.services.push(config.services[0].clone());
        config.services[1].address = ipv6_address;
    });
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let mut streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 25);
    streams.extend(open_streams(&runtime, &client, ipv6_address, 25));
    assert!(run(&runtime, client.connect(([192, 0, 2, 9], 80).into())).is_err());
    fixture.replace_gateway(0);
    fixture.cluster.restart_gateway(1).unwrap();
    assert_echoes(&runtime, &mut streams);
    // A gateway that differs shows when a summary has passed.
    let config = fixture.cluster.get_gateway_config_mut(2);
    (config.public.ports, config.path_mtu) = (PortRange(1..=31), config.path_mtu + 1);
    fixture.cluster.restart_gateway(2).unwrap();
    wait_for_metric(&fixture, 1, "pumice_members_with_other_settings", 1.0);
    run(&runtime, async {
        for mut payload in [vec![7; 30_000], END_MARKER.to_vec()] {
            streams[0].write_all(&payload).await.unwrap();
            streams[0].read_exact(&mut payload).await.unwrap();
        }
    });
}

fn find_bytes(bytes: &[u8], pattern: &[u8]) -> Option<usize> {
    bytes
        .windows(pattern.len())
        .position(|window| window == pattern)
}

#[test]
fn tshark_finds_frames_inner_packets_and_checksums_valid() {
    if !check_requirements(&["tshark", "dumpcap"]) {
        return;
    }
    let (namespace, directory) = (Namespace::create("capture"), tempfile::tempdir().unwrap());
    let capture = directory.path().join("capture.pcap");
    // With segmentation offload, a capture would show several datagrams as one.
    namespace.run("ip link set lo gso_max_segs 1");
    let mut dumpcap = namespace.spawn(
        Command::new("dumpcap")
            .args("-q -P -i lo -f udp -a duration:300 -w".split(' '))
            .arg(&capture),
    );
    dumpcap.wait_for_output("File:");
    namespace.call(generate_traffic);
    wait_until("the capture has the last payload", || {
        find_bytes(&std::fs::read(&capture).unwrap(), END_MARKER).is_some()
    });
    dumpcap.send_signal(Signal::INT);
    dumpcap.wait_for_success();

    let [
        datagrams,
        versions,
        types,
        ip_checksums,
        tcp_checksums,
        ipv6_sources,
        crcs,
    ] = extract_fields(
        &capture,
        [
            "udp.length",
            "pumice.version",
            "pumice.frame.type",
            "ip.checksum.status",
            "tcp.checksum.status",
            "ipv6.src",
            "pumice.backup.crc",
        ],
    );
    let packet_count = types
        .iter()
        .filter(|name| PACKET_FRAME_TYPES.contains(&name.as_str()))
        .count();
    println!(
        "{} datagrams, {} frames, {packet_count} inner packets, {} backups",
        datagrams.len(),
        types.len(),
        crcs.len()
    );
    let found_types = BTreeSet::from_iter(types.iter().map(|name| name.parse::<u8>().unwrap()));
    let expected_types = BTreeSet::from([
        1, 2, 3, 4, 5, 6, 8, 9, 15, 16, 17, 18, 19, 20, 21, 23, 24, 25, 26, 27, 105, 106, 107, 108,
    ]);
    assert_eq!(&expected_types - &found_types, [].into());
    // A worker relays each endpoint's first heartbeat, as a datagram within a datagram.
    let relay_count = types.iter().filter(|name| *name == "22").count();
    assert_eq!(versions, vec!["3"; datagrams.len() + relay_count]);
    assert_eq!(tcp_checksums, vec![CHECKSUM_GOOD; packet_count]);
    assert_eq!(
        ip_checksums,
        vec![CHECKSUM_GOOD; datagrams.len() + packet_count - ipv6_sources.len()]
    );
    assert!(!ipv6_sources.is_empty() && !crcs.is_empty());
    let error_fields = [
        "pumice.malformed",
        "pumice.unknown",
        "pumice.backup.bad_crc",
        "pumice.frame.extension",
        "_ws.malformed",
        "_ws.lua.error",
    ];
    assert_eq!(
        extract_fields(&capture, error_fields).map(|values| values.len()),
        [0; 6]
    );

    // The same checks fail for one changed bit in a payload and one in a backup.
    let mut bytes = std::fs::read(&capture).unwrap();
    let crc = u32::from_str_radix(crcs[0].trim_start_matches("0x"), 16).unwrap();
    for pattern in [MESSAGE.as_slice(), &crc.to_be_bytes()] {
        let offset = find_bytes(&bytes, pattern).unwrap();
        bytes[offset] ^= 1;
    }
    std::fs::write(&capture, bytes).unwrap();
    let [tcp_checksums, bad_crcs] =
        extract_fields(&capture, ["tcp.checksum.status", "pumice.backup.bad_crc"]);
    assert_eq!(
        (
            tcp_checksums
                .iter()
                .filter(|status| *status != CHECKSUM_GOOD)
                .count(),
            bad_crcs.len()
        ),
        (1, 1)
    );
}

/// Every occurrence of each field in the golden datagrams whose frame type is in `frame_types`.
fn extract_golden_fields<const N: usize>(
    frame_types: &[String],
    names: [&str; N],
) -> [Vec<String>; N] {
    let directory = tempfile::tempdir().unwrap();
    let [text_path, capture] =
        ["frames.txt", "capture.pcap"].map(|name| directory.path().join(name));
    let lines = include_str!("../../../../golden/v3/frames.txt")
        .lines()
        .filter_map(|line| {
            let (number, datagram) = line.strip_prefix("type-")?.split_once(' ')?;
            frame_types
                .contains(&number.into())
                .then(|| format!("{datagram}\n"))
        });
    std::fs::write(&text_path, String::from_iter(lines)).unwrap();
    let mut command = Command::new("text2pcap");
    command
        .args(["-q", "-u", "7400,7400", "-r", "^(?<data>[0-9a-f]+)$"])
        .args([&text_path, &capture]);
    assert!(command.output().unwrap().status.success());
    extract_fields(&capture, names)
}

#[test]
fn tshark_reads_the_golden_frames_of_udp_and_ping() {
    if !check_requirements(&["tshark", "text2pcap"]) {
        return;
    }
    // The last one has a service tag.
    let expected_types = Vec::from_iter((150..=164).chain([152]).map(|number| number.to_string()));
    let fields = [
        "pumice.frame.type",
        "pumice.mapping_generation",
        "pumice.frame.extension",
        "_ws.lua.error",
    ];
    let [types, generations, extensions, errors] = extract_golden_fields(&expected_types, fields);
    assert_eq!(
        (types, generations),
        (expected_types, vec!["3".into(), "4".into()])
    );
    assert_eq!((extensions.len(), errors.len()), (0, 0));
}

#[test]
fn tshark_reads_the_golden_tags_suffixes_and_latest_frames() {
    if !check_requirements(&["tshark", "text2pcap"]) {
        return;
    }
    let frame_types = [18, 19, 20, 105, 190, 202, 203, 204].map(|number| number.to_string());
    let expected_fields = [
        ("pumice.zone_changed_at_millis", "5"),
        ("pumice.udp_offer_mask", "0x0001"),
        ("pumice.mapping_count", "6"),
        ("pumice.max_period_millis", "8000"),
        ("pumice.reads_service_tags", "1"),
        ("pumice.gateway_flags", "0x01"),
        ("pumice.stopped_at_millis", "258,258"),
        ("pumice.knows_members", "1,1"),
        ("pumice.omits_receiver", "1"),
        (
            "pumice.list.public_key",
            "e576eb3b89e92c6b172dae856154d5093721bc76a809ca883270c81f8d66b06b",
        ),
        ("pumice.age_micros", "9"),
        ("pumice.is_owner", "1"),
        ("pumice.extension.value", ""),
        ("pumice.frame.extension", ""),
        ("pumice.malformed", ""),
        ("pumice.unknown", ""),
        ("_ws.lua.error", ""),
    ];
    let values = extract_golden_fields(&frame_types, expected_fields.map(|(name, _)| name));
    for ((name, expected), values) in expected_fields.into_iter().zip(values) {
        assert_eq!(values.join(","), expected, "{name}");
    }
}
