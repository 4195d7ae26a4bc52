//! Datagrams that a test builds itself, to inject them into a [`TestCluster`].

use std::net::SocketAddr;

use pumice_testbed::scripted::{encode_datagram, encode_packet};
use pumice_wire::{DatagramHeader, Frame, SegmentHeader, SessionOption, Signer, TcpFlags, Tuple};

use crate::{Datagram, End, TestCluster};

impl Datagram {
    /// One datagram with all of `frames`, which is not empty. `signer` signs it if a frame
    /// requires that.
    pub fn from_frames(
        (source, destination): (SocketAddr, SocketAddr),
        header: DatagramHeader,
        signer: Option<&Signer>,
        frames: &[Frame<'_>],
    ) -> Self {
        Self::new(
            source,
            destination,
            &encode_datagram(header, signer, frames),
        )
    }

    /// An unsigned datagram with `frame` and the default header.
    pub fn from_frame(source: SocketAddr, destination: SocketAddr, frame: Frame<'_>) -> Self {
        Self::from_frames((source, destination), Default::default(), None, &[frame])
    }
}

/// The headers of a segment, for a test to edit.
#[derive(Clone, Debug)]
pub struct CraftedSegment {
    /// The underlay source.
    pub source: SocketAddr,
    /// The underlay destination.
    pub destination: SocketAddr,
    /// The inner addresses.
    pub tuple: Tuple,
    /// The session option.
    pub option: SessionOption,
    /// The TCP header.
    pub header: SegmentHeader,
}

impl CraftedSegment {
    /// The inner packet with `payload` and valid checksums.
    pub fn build_packet(&self, payload: &[u8]) -> Vec<u8> {
        encode_packet(self.tuple, self.option, &self.header, payload)
    }

    /// A datagram with that packet in a `Packet` frame.
    pub fn build_datagram(&self, payload: &[u8]) -> Datagram {
        let packet = &self.build_packet(payload);
        Datagram::from_frame(self.source, self.destination, Frame::Packet { packet })
    }
}

impl TestCluster {
    /// The segment that `end` would send next, from the network's record.
    pub fn craft_next_sent(&self, end: End) -> CraftedSegment {
        let address = self.get_address(end.process);
        self.craft_next_segment(end, |datagram| datagram.source == address)
    }

    /// The segment that a gateway would deliver to `end` next, from the network's record.
    pub fn craft_next_delivered(&self, end: End) -> CraftedSegment {
        let address = self.get_address(end.process);
        self.craft_next_segment(end, |datagram| datagram.destination == address)
    }

    fn craft_next_segment(&self, end: End, select: impl Fn(&Datagram) -> bool) -> CraftedSegment {
        let session_id = self.get_flow(end).session_id;
        let datagrams = self.network.sent.iter().rev().map(|(_, datagram)| datagram);
        (datagrams.filter(|datagram| select(datagram)))
            .flat_map(|datagram| {
                let segments = datagram.iter_packets().filter_map(|packet| {
                    let mut header = packet.parse_header().ok()?;
                    header.sequence = header.get_end_sequence(packet.payload.len());
                    header.flags = TcpFlags::ACK;
                    Some(CraftedSegment {
                        source: datagram.source,
                        destination: datagram.destination,
                        tuple: packet.tuple,
                        option: packet.get_session_option().ok()?,
                        header,
                    })
                });
                (segments.filter(|segment| Some(segment.option.session_id) == session_id)).last()
            })
            .next()
            .expect("the network has recorded a segment of the flow")
    }
}
