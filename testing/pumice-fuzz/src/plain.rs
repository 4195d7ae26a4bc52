//! A plain client that edits its own packets, or sends any bytes, beside another client's flow.

use std::time::Duration;

use arbitrary::Arbitrary;
use pumice_sim::{ANYCAST, Datagram, FilterAction, SECOND, SERVICE, SERVICE_V6, TestCluster};
use pumice_wire::checksum::{finish_checksum, sum_bytes};
use pumice_wire::{Frame, LinkToken, Packet, PacketBuilder, TcpFlags};

/// Keeps a run shorter than `user_timeout`.
const MAX_STEP_COUNT: usize = 200;

#[derive(Arbitrary)]
enum Step {
    Connect {
        port: bool,
        is_ipv6: bool,
    },
    /// Repeats one of the client's packets with one byte of its TCP header or options replaced.
    Edit {
        index: u8,
        offset: u8,
        byte: u8,
        flags: Option<u8>,
        payload_length: u8,
    },
    /// An ICMP error that quotes the answer to one of its IPv4 packets.
    Report {
        index: u8,
        code: u8,
        mtu: u16,
    },
    Send([u8; 64], u8),
    Wait(u8),
}

/// The other client's flow must survive, and no process may panic.
pub fn run_as_plain_client(input: &[u8]) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.holder_timeout = Some(Duration::from_secs(1));
    cluster.gateway_config.cache_capacity = 8;
    cluster.agent_config.max_unvalidated_count = input.len() % 2;
    let [gateway] = cluster.add_gateways();
    let address = cluster.get_address(gateway);
    cluster
        .network
        .add_filter(FilterAction::Redirect(address), |datagram| {
            datagram.destination == ANYCAST
        });
    let backend = cluster.add_backend(1);
    cluster.update_endpoint(backend, |endpoint, _| endpoint.is_echoing = true);
    cluster.wait_until_ready();
    let [bystander, client] = [0, 1].map(|number| cluster.add_plain_peer(number));
    let (flow, source) = (
        cluster.start_connect(bystander, 1, SERVICE),
        cluster.get_address(client),
    );
    cluster.network.is_recording = true;
    for step in crate::decode_steps(input).take(MAX_STEP_COUNT) {
        let find_packet = |index: u8| {
            let mut sent = cluster
                .network
                .sent
                .iter()
                .rev()
                .filter(|(_, datagram)| datagram.source == source);
            let datagram =
                pumice_wire::Datagram::parse(&sent.nth(usize::from(index % 8))?.1.bytes).ok()?;
            Some(datagram.iter_frames().next()?.ok()?.get_packet()?.to_vec())
        };
        let packet = match step {
            Step::Edit {
                index,
                offset,
                byte,
                flags,
                payload_length,
            } => find_packet(index)
                .and_then(|packet| edit_packet(packet, (offset, byte), flags, payload_length)),
            Step::Report { index, code, mtu } => {
                find_packet(index).and_then(|packet| build_icmp_error(&packet, code % 6, mtu))
            }
            Step::Send(bytes, length) => Some(bytes[..usize::from(length % 65)].to_vec()),
            Step::Connect { port, is_ipv6 } => {
                if let Ok(end) = cluster.try_start_connect(
                    client,
                    1 + u16::from(port),
                    if is_ipv6 { SERVICE_V6 } else { SERVICE },
                ) {
                    cluster.send(end, &[0; 3000]);
                }
                None
            }
            Step::Wait(millis) => {
                cluster.run_for(u64::from(millis) * 2000);
                None
            }
        };
        if let Some(packet) = &packet {
            cluster.inject(
                0,
                Datagram::from_frame(
                    source,
                    address,
                    Frame::Plain {
                        token: LinkToken::default(),
                        packet,
                    },
                ),
            );
        }
        cluster.run_for(1000);
    }
    cluster.send(flow, b"intact");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_flow(flow).received, b"intact");
}

fn edit_packet(
    mut bytes: Vec<u8>,
    (offset, byte): (u8, u8),
    flags: Option<u8>,
    payload_length: u8,
) -> Option<Vec<u8>> {
    let tcp_offset = if bytes.first()? >> 4 == 4 { 20 } else { 40 };
    *bytes.get_mut(tcp_offset + usize::from(offset % 44))? = byte;
    let packet = Packet::parse(&bytes).ok()?;
    let mut header = packet.parse_header().ok()?;
    header.flags = flags.map_or(header.flags, TcpFlags::from_bits_truncate);
    let payload = [&[7; 255][..payload_length.into()], &[]];
    Some(
        PacketBuilder {
            payload,
            ..PacketBuilder::for_plain_header(packet.tuple, &header)
        }
        .to_vec(),
    )
}

fn build_icmp_error(bytes: &[u8], code: u8, mtu: u16) -> Option<Vec<u8>> {
    let packet = Packet::parse(bytes)
        .ok()
        .filter(|packet| packet.tuple.source.ip.is_ipv4())?;
    let quote = PacketBuilder::for_plain_header(
        packet.tuple.reverse(),
        &packet.parse_header().ok()?.build_reset_reply()?,
    )
    .to_vec();
    let mut error = [
        &bytes[..20],
        &[3, code, 0, 0, 0, 0],
        &mtu.to_be_bytes(),
        &quote[..28],
    ]
    .concat();
    error[9] = 1;
    let checksum = finish_checksum(sum_bytes(&error[20..]));
    error[22..24].copy_from_slice(&checksum);
    Some(error)
}
