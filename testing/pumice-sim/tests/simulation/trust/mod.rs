//! The trust model of `docs/security.md`, against forged input on the virtual network.

mod amplification;
mod floods;
mod forgery;
mod gateway_list;
mod half_open;
mod lying_endpoint;
mod memory;
mod recorded_handshake;
mod replay;
mod takeover;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use pumice_sim::{CraftedSegment, Datagram, End, ProcessId, TestCluster};
use pumice_wire::codec::Padding;
use pumice_wire::{
    Backup, BackupContents, EndpointId, Frame, InnerAddress, KeyId, MAX_BACKUP_LENGTH,
    MIN_OUTSIDE_OPEN_LENGTH, SegmentHeader, SessionId, SessionOption, TcpFlags, Tuple,
};

/// An address that no process has, and that never answers.
const UNKNOWN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 9, 0, 1)), 7000);

/// One of many addresses like [`UNKNOWN_ADDRESS`].
fn create_spoofed_address(index: usize) -> SocketAddr {
    SocketAddr::from((
        [10, 8, (index >> 8) as u8, index as u8],
        1024 + (index >> 16) as u16,
    ))
}

fn get_control_address(cluster: &TestCluster, gateway: ProcessId) -> SocketAddr {
    cluster.get_gateway(gateway).unwrap().get_addresses()[1]
}

/// The shortest SYN from an outside opener to `destination`, with a tuple that depends on `nonce`.
fn craft_syn(destination: InnerAddress, nonce: u64) -> CraftedSegment {
    let claims = TestCluster::create_claims((nonce >> 16) as u16 as u32 + 1000);
    let source = InnerAddress {
        ip: claims.get_address_for(destination.ip).unwrap(),
        port: nonce as u16,
    };
    CraftedSegment {
        source: UNKNOWN_ADDRESS,
        destination: UNKNOWN_ADDRESS,
        tuple: Tuple {
            source,
            destination,
        },
        option: SessionOption {
            endpoint_id: EndpointId::OUTSIDE,
            session_id: SessionId(nonce),
        },
        header: SegmentHeader {
            flags: TcpFlags::SYN,
            ..SegmentHeader::default()
        },
    }
}

/// An `Open` with the least padding that a gateway takes.
fn create_open(packet: &[u8], cookie: u64) -> Frame<'_> {
    Frame::Open {
        retransmission_count: 0,
        cookie,
        padding: Padding((MIN_OUTSIDE_OPEN_LENGTH - packet.len()) as u16),
        packet,
    }
}

/// A `Syn` frame as a gateway would send it, but with a backup that no gateway sealed.
fn forge_syn(
    addresses: (SocketAddr, SocketAddr),
    syn: &CraftedSegment,
    sealed_length: usize,
) -> Datagram {
    let contents = BackupContents {
        version: 1,
        key_id: KeyId(1),
        session_id: syn.option.session_id,
        address_counter: Default::default(),
        sealed_record: &vec![0; sealed_length],
    };
    let mut buffer = [0; MAX_BACKUP_LENGTH];
    let frame = Frame::Syn {
        attempt: 0,
        is_validated: true,
        quota: None,
        port_range: (1024, u16::MAX),
        origin: None,
        backup: contents.write(&mut buffer),
        packet: &syn.build_packet(&[]),
    };
    Datagram::from_frame(addresses.0, addresses.1, frame)
}

fn copy_backup(cluster: &mut TestCluster, end: End) -> Vec<u8> {
    cluster.update_flow(end, |stack, flow, _| stack.get_backup(flow).to_vec())
}

/// A copy of `backup` with the changes of `edit` and a valid checksum.
fn edit_backup(backup: &[u8], edit: impl FnOnce(&mut SessionId, &mut [u8])) -> Vec<u8> {
    let mut contents = Backup(backup).parse().unwrap();
    let mut sealed_record = contents.sealed_record.to_vec();
    edit(&mut contents.session_id, &mut sealed_record);
    contents.sealed_record = &sealed_record;
    contents.write(&mut [0; MAX_BACKUP_LENGTH]).0.to_vec()
}

/// The recorded bytes that any process sent to `address`.
fn count_bytes_to(cluster: &TestCluster, address: SocketAddr) -> usize {
    (cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == address)
        .map(|(_, datagram)| datagram.bytes.len())
        .sum()
}

fn count_handshakes(cluster: &TestCluster, process: ProcessId) -> usize {
    let endpoint = cluster.get_endpoint(process).unwrap();
    endpoint.stack.get_status().handshake_count
}
