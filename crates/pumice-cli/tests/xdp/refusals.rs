//! The program's refusals of SYNs beyond a worker's credit. The test takes the worker's part.

use std::net::{SocketAddr, UdpSocket};

use pumice_io::ReceiveBatch;
use pumice_io::xdp::{XdpMaps, XdpOptions, XdpProgram, load_program};
use pumice_testbed::scripted::{create_device_header, encode_datagram, encode_open};
use pumice_testbed::{
    Namespace, TIMEOUT, check_requirements, retry_on_interrupt, wait_for_value, wait_until,
};
use pumice_wire::{
    DatagramFlags, DatagramHeader, Frame, Instant, MacKey, Nonce, RefuseReason, Tuple,
};
use pumice_xdp::{Outcome, RingClass};

/// Its worker is the second of two.
const LANE: u8 = 3;

struct Site {
    program: XdpProgram,
    maps: XdpMaps,
    device: UdpSocket,
    /// The data and the anycast address.
    addresses: [SocketAddr; 2],
    _namespaces: [Namespace; 2],
}

impl Site {
    fn start(is_underlay_ipv4: bool) -> Option<Self> {
        if !check_requirements(&["ethtool"]) {
            return None;
        }
        let (gateway, devices) = (Namespace::create("gateway"), Namespace::create("devices"));
        let ([near, far], length) = match is_underlay_ipv4 {
            true => (["10.1.2.1", "10.1.2.2"], 24),
            false => (["fd01:2::1", "fd01:2::2"], 64),
        };
        let [near_prefix, far_prefix] = [near, far].map(|ip| format!("{ip}/{length}"));
        gateway.connect(
            "outside",
            &[&near_prefix],
            &devices,
            "outside",
            &[&far_prefix],
        );
        devices.enable_napi("outside");
        let bind_socket = |namespace: &Namespace, ip| {
            wait_for_value("the address is usable", || {
                namespace.call(|| UdpSocket::bind((ip, 0)).ok())
            })
        };
        let device = bind_socket(&devices, far);
        device.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The program sends only to a neighbour that the kernel has resolved.
        let socket = bind_socket(&gateway, near);
        socket.send_to(&[0], device.local_addr().unwrap()).unwrap();
        retry_on_interrupt(|| device.recv(&mut [0])).unwrap();

        let addresses = [7400, 7000].map(|port| SocketAddr::new(near.parse().unwrap(), port));
        let options = XdpOptions {
            holder_capacity: 0,
            udp_capacity: 0,
            holder_seed: 0,
            interfaces: &["outside".into()],
            is_generic: false,
            data_address: addresses[0],
            anycast_address: Some(addresses[1]),
            worker_count: 2,
            reports_fins: false,
            has_rings: true,
            session_check_key: MacKey([0; 16]),
            placement_key: MacKey([0; 16]),
            path_mtu: 1280,
            ipv4_flow_capacity: 1,
            wide_flow_capacity: 1,
            endpoint_capacity: 1,
        };
        let (program, maps) = gateway.call(|| {
            let (program, mut maps) = load_program(&options).unwrap();
            wait_until("the program has a next hop", || {
                let report = maps.interfaces.refresh().unwrap();
                maps.next_hops.refresh(&report).unwrap();
                maps.next_hops.get_reader().load().get_entry_count() > 0
            });
            (program, maps)
        });
        Some(Self {
            program,
            maps,
            device,
            addresses,
            _namespaces: [gateway, devices],
        })
    }

    /// Sends `datagram`, and asserts that the ring of `class` of worker `lane` gets it.
    #[track_caller]
    fn assert_passed(&mut self, datagram: &[u8], lane: usize, class: RingClass) {
        self.device.send_to(datagram, self.addresses[0]).unwrap();
        let mut batch = ReceiveBatch::new(1, 2048);
        wait_until("the worker gets the datagram", || {
            self.maps.rings[lane][class as usize].receive(&mut batch) == 1
        });
        assert_eq!(batch.iter().next().unwrap().1, datagram);
    }
}

fn create_tuple(is_ipv4: bool) -> Tuple {
    let addresses = match is_ipv4 {
        true => ["198.51.100.7:5000", "192.0.2.80:80"],
        false => ["[2001:db8:7::7]:5000", "[2001:db8::80]:80"],
    };
    let [source, destination] = addresses.map(|text| text.parse::<SocketAddr>().unwrap().into());
    Tuple {
        source,
        destination,
    }
}

/// The receiving kernel verifies the checksums of each refusal.
#[test]
fn syns_beyond_the_credit_are_refused_and_reported() {
    for is_underlay_ipv4 in [true, false] {
        let Some(mut site) = Site::start(is_underlay_ipv4) else {
            return;
        };
        for (is_inner_ipv4, is_anycast) in [(true, false), (false, false), (true, true)] {
            let (tuple, mut header) = (create_tuple(is_inner_ipv4), create_device_header(LANE));
            header.flags.set(DatagramFlags::ANYCAST, is_anycast);
            site.maps.syn_limiters[1].set_limit(2, Instant::MAX);
            for nonce in 1..=2 {
                site.assert_passed(&encode_open(header, tuple, nonce), 1, RingClass::Opening);
            }
            let address = site.addresses[usize::from(is_anycast)];
            (site.device.send_to(&encode_open(header, tuple, 3), address)).unwrap();

            let mut buffer = [0; 2048];
            let (length, source) =
                retry_on_interrupt(|| site.device.recv_from(&mut buffer)).unwrap();
            let expected_header = DatagramHeader {
                flags: header.flags & DatagramFlags::ANYCAST,
                lane: 1,
                lane_count: 2,
                ..DatagramHeader::default()
            };
            let refusal = Frame::Refuse {
                nonce: Nonce(3),
                reason: RefuseReason::Overloaded,
            };
            let expected = encode_datagram(expected_header, None, &[refusal]);
            assert_eq!((source, &buffer[..length]), (address, &expected[..]));
            let reports = [(); 2].map(|()| site.maps.syn_limiters[1].take_refusal());
            let device_address = site.device.local_addr().unwrap();
            assert_eq!(reports, [Some((device_address, tuple)), None]);
        }
        assert_eq!(site.program.read_counter(Outcome::RefusedSyn).unwrap(), 3);
    }
}

#[test]
fn worker_gets_every_syn_that_it_might_not_refuse_as_overloaded() {
    let Some(mut site) = Site::start(true) else {
        return;
    };
    let (header, tuple) = (create_device_header(LANE), create_tuple(true));
    let open = encode_open(header, tuple, 1);
    site.assert_passed(&open, 1, RingClass::Opening);
    site.maps.syn_limiters[1].set_limit(0, pumice_io::read_clock());
    site.assert_passed(&open, 1, RingClass::Opening);

    site.maps.syn_limiters[1].set_limit(0, Instant::MAX);
    let other_lane = create_device_header(LANE + 1);
    site.assert_passed(&encode_open(other_lane, tuple, 1), 0, RingClass::Opening);
    site.assert_passed(&[&open[..], &open[8..]].concat(), 1, RingClass::Outside);
    let frame = (pumice_wire::Datagram::parse(&open).unwrap().iter_frames()).next();
    let Some(Ok(Frame::Open { packet, .. })) = frame else {
        unreachable!("`open` has one such frame");
    };
    let unpadded = Frame::Open {
        retransmission_count: 0,
        cookie: 0,
        padding: pumice_wire::codec::Padding(0),
        packet,
    };
    site.assert_passed(
        &encode_datagram(header, None, &[unpadded]),
        1,
        RingClass::Opening,
    );
    // The padding's length, the IP version, the TCP flags, the session option's kind and its endpoint.
    let packet_offset = open.len() - packet.len();
    for offset in [20]
        .into_iter()
        .chain([0, 33, 40, 44].map(|own| packet_offset + own))
    {
        let mut damaged = open.clone();
        damaged[offset] ^= 0x10;
        site.assert_passed(&damaged, 1, RingClass::Opening);
    }
    assert_eq!(site.maps.syn_limiters[1].take_refusal(), None);
}
