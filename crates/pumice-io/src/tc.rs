//! Loads and attaches the program of `pumice-tc`, and gives access to its maps.

use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::os::fd::{AsFd, OwnedFd};

use aya::maps::{Array, HashMap, MapData, RingBuf};
use aya::programs::{LinkOrder, SchedClassifier, TcAttachType, tc::TcAttachOptions};
use aya::{Ebpf, EbpfLoader};
use pumice_tc::{Control, DATAGRAM_OFFSET, FlowEntry, FlowKey, PACKET_OFFSET, RecordHeader};
use pumice_wire::{DatagramHeader, Instant, PACKET_FRAME_TYPE, SessionOption, Tuple};
use pumice_xdp::{Headers, NextHop};
use zerocopy::{FromBytes, transmute};

use crate::tun::list_host_addresses;

static OBJECT: &[u8] = aya::include_bytes_aligned!(env!("PUMICE_TC_OBJECT"));

/// A segment that the program has forwarded.
pub enum Forwarded<'a> {
    /// The inner packet that it has sent.
    Packet(&'a [u8]),
    /// The source and the payload of the datagram whose packet it has delivered.
    Datagram(SocketAddr, &'a [u8]),
}

/// The attached program. The kernel detaches it when this is dropped or the process dies.
pub struct TcProgram {
    object: Ebpf,
    flows: HashMap<MapData, [u8; size_of::<FlowKey>()], [u8; size_of::<FlowEntry>()]>,
    control_map: Array<MapData, [u8; size_of::<Control>()]>,
    control: Control,
    records: RingBuf<MapData>,
    /// For each gateway's IP address, the source and the interface of its route.
    routes: foldhash::HashMap<IpAddr, Option<(SocketAddr, u32)>>,
    attached_indexes: Vec<u32>,
}

impl TcProgram {
    /// Loads the program for the TUN device `device_index` and the agent's UDP `port`. It needs
    /// Linux 6.6, `CAP_BPF` and `CAP_NET_ADMIN`.
    pub fn attach(device_index: u32, port: u16) -> io::Result<Self> {
        let load = || -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
            let mut object = EbpfLoader::new().btf(None).load(OBJECT)?;
            for (_, program) in object.programs_mut() {
                <&mut SchedClassifier>::try_from(program)?.load()?;
            }
            let mut take_map = |name| object.take_map(name).expect("pumice-tc defines the map");
            Ok(Self {
                flows: take_map("FLOWS").try_into()?,
                control_map: take_map("CONTROL").try_into()?,
                records: take_map("RECORDS").try_into()?,
                object,
                control: Control {
                    generation: 0,
                    device_index,
                    port: port.into(),
                },
                routes: Default::default(),
                attached_indexes: Vec::new(),
            })
        };
        let mut program = load().map_err(io::Error::other)?;
        program.attach_to_device("pumice_outbound", device_index, TcAttachType::Egress)?;
        program.invalidate_flows()?;
        Ok(program)
    }

    fn attach_to_device(&mut self, name: &str, index: u32, hook: TcAttachType) -> io::Result<()> {
        let socket = std::os::unix::net::UnixDatagram::unbound()?;
        let device = rustix::net::netdevice::index_to_name(&socket, index)?;
        let program = self.object.program_mut(name).expect("pumice-tc defines it");
        let program: &mut SchedClassifier = program.try_into().map_err(io::Error::other)?;
        let options = TcAttachOptions::TcxOrder(LinkOrder::last());
        let result = program.attach_with_options(&device, hook, options);
        result.map(drop).map_err(io::Error::other)
    }

    /// A descriptor that is readable while [`Self::drain_records`] has a record.
    pub fn clone_ring_descriptor(&self) -> io::Result<OwnedFd> {
        self.records.as_fd().try_clone_to_owned()
    }

    /// Stops the forwarding of every flow until it is inserted again, and forgets the routes.
    pub fn invalidate_flows(&mut self) -> io::Result<()> {
        self.routes.clear();
        self.control.generation += 1;
        let bytes: [u8; size_of::<Control>()] = transmute!(self.control);
        self.control_map.set(0, bytes, 0).map_err(io::Error::other)
    }

    fn find_route(&mut self, gateway: SocketAddr) -> Option<(SocketAddr, u32)> {
        let socket = std::net::UdpSocket::bind("0.0.0.0:0").ok()?;
        socket.connect(gateway).ok()?;
        let ip = socket.local_addr().ok()?.ip();
        let addresses = list_host_addresses().ok()?;
        let address = addresses.iter().find(|other| other.prefix.addr() == ip)?;
        if !self.attached_indexes.contains(&address.device_index) {
            (self.attach_to_device(
                "pumice_inbound",
                address.device_index,
                TcAttachType::Ingress,
            ))
            .ok()?;
            self.attached_indexes.push(address.device_index);
        }
        Some(((ip, self.control.port as u16).into(), address.device_index))
    }

    /// Makes the program forward the flow of `tuple`, from `next_sequences` on. Returns `None` if
    /// it cannot.
    pub fn insert_flow(
        &mut self,
        tuple: &Tuple,
        (gateway, header): (SocketAddr, DatagramHeader),
        (session, has_nat_mark): (SessionOption, bool),
        (next_sequences, sequence_offset): ([u32; 2], u32),
    ) -> Option<()> {
        let key: [u8; size_of::<FlowKey>()] = transmute!(FlowKey::from_tuple(tuple)?);
        if !self.routes.contains_key(&gateway.ip()) {
            let route = self.find_route(gateway);
            self.routes.insert(gateway.ip(), route);
        }
        let (source, interface_index) = self.routes[&gateway.ip()]?;
        let mut headers = [0; PACKET_OFFSET];
        let (underlay, datagram) = headers.split_at_mut(DATAGRAM_OFFSET);
        let addresses = [&source.into(), &gateway.into()];
        Headers::<true>::write(underlay, &NextHop::default(), addresses, 0, 0);
        // The program computes the IP checksum, and the inner packet has its own.
        underlay[24..26].fill(0);
        underlay[40..].fill(0);
        underlay[22] += header.lane % 192;
        datagram[..4].copy_from_slice(&header.to_bytes());
        datagram[4] = PACKET_FRAME_TYPE;
        let entry: [u8; size_of::<FlowEntry>()] = transmute!(FlowEntry {
            session_id: session.session_id.0,
            peer_id: session.endpoint_id.0,
            generation: self.control.generation,
            interface_index,
            next_sequences,
            sequence_offset,
            headers,
            has_nat_mark: has_nat_mark.into(),
            padding: [0; 6],
        });
        self.flows.insert(key, entry, 0).ok()
    }

    /// Stops the forwarding of the flow of `tuple`, if it was inserted.
    pub fn remove_flow(&mut self, tuple: &Tuple) {
        if let Some(key) = FlowKey::from_tuple(tuple) {
            let _ = self.flows.remove(&transmute!(key));
        }
    }

    /// Passes each forwarded segment and its time to `replay`, in order. Returns their number.
    pub fn drain_records(&mut self, mut replay: impl FnMut(Instant, Forwarded<'_>)) -> usize {
        let mut count = 0;
        while let Some(record) = self.records.next() {
            let (header, frame) =
                RecordHeader::read_from_prefix(&record).expect("each record has a header");
            let forwarded = match header.is_outbound {
                0 => {
                    let ip = [frame[26], frame[27], frame[28], frame[29]];
                    let port = u16::from_be_bytes([frame[34], frame[35]]);
                    let source = SocketAddrV4::new(ip.into(), port);
                    Forwarded::Datagram(source.into(), &frame[DATAGRAM_OFFSET..])
                }
                _ => Forwarded::Packet(&frame[PACKET_OFFSET..]),
            };
            replay(Instant::from_micros(header.time_nanos / 1000), forwarded);
            count += 1;
        }
        count
    }
}
