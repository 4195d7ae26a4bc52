//! Reads the public tuple and the backend of each flow from the UDP traffic that a namespace receives.

use std::io::Read;
use std::net::SocketAddrV4;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use socket2::{Domain, Protocol, Socket, Type};

use crate::record::Translation;
use crate::run::Run;
use crate::script::find_flow_index;

const IP_HEADER_LENGTH: usize = 20;
/// The start of the session option, which follows the IP header and the fixed TCP header.
const OPTION_PREFIX: [u8; 4] = [253, 16, 0x50, 0x55];
const OPTION_OFFSET: usize = 40;
/// One datagram at the default `path_mtu`. Later datagrams of a GSO run are not examined.
const CAPTURE_LENGTH: usize = 1280;

/// Records the segments that gateways send to endpoints, until `is_finished`.
pub fn capture_segments(run: &Run, is_finished: &AtomicBool) {
    let (recorder, gateway_octets) = (&run.recorder, run.topology.get_gateway_ip(0).octets());
    let mut socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP)).unwrap();
    socket
        .set_read_timeout(Some(Duration::from_millis(100)))
        .unwrap();
    let mut buffer = [0; CAPTURE_LENGTH];
    while !is_finished.load(Ordering::Relaxed) {
        let Ok(length) = socket.read(&mut buffer) else {
            continue;
        };
        let [source, underlay_destination] = parse_addresses(&buffer);
        let is_gateway = |address: SocketAddrV4| address.ip().octets()[..2] == gateway_octets[..2];
        // A `Relay` between gateways carries a packet that is not translated yet.
        if !is_gateway(source) || is_gateway(underlay_destination) {
            continue;
        }
        for packet in (IP_HEADER_LENGTH..length).map(|offset| &buffer[offset..length]) {
            let option_prefix = packet.get(OPTION_OFFSET..OPTION_OFFSET + OPTION_PREFIX.len());
            if packet[0] != 0x45 || option_prefix != Some(&OPTION_PREFIX) {
                continue;
            }
            let mut record = recorder.lock_record();
            if !record.is_network_delaying {
                record
                    .last_segment_times
                    .insert(underlay_destination, recorder.read_clock());
            }
            let total_length = usize::from(u16::from_be_bytes([packet[2], packet[3]]));
            let header_length = IP_HEADER_LENGTH + usize::from(packet[32] >> 4) * 4;
            let payload = packet.get(header_length..total_length.min(packet.len()));
            if let Some(index) = payload.and_then(find_flow_index)
                && let Some(flow) = record.flows.get_mut(index as usize)
            {
                let public_tuple = parse_addresses(packet);
                flow.translations.insert(Translation {
                    public_tuple,
                    underlay_destination,
                });
            }
        }
    }
}

/// The source and the destination of an IPv4 packet that carries UDP or TCP.
fn parse_addresses(packet: &[u8]) -> [SocketAddrV4; 2] {
    [(12, 20), (16, 22)].map(|(ip_offset, port_offset)| {
        let ip: [u8; 4] = packet[ip_offset..ip_offset + 4].try_into().unwrap();
        let port = u16::from_be_bytes([packet[port_offset], packet[port_offset + 1]]);
        SocketAddrV4::new(ip.into(), port)
    })
}
