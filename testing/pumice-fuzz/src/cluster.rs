//! A whole virtual cluster, into which edited copies of its own datagrams are injected.
//!
//! The cluster panics if a process panics or spins.

use std::net::SocketAddr;

use arbitrary::Arbitrary;
use pumice_agent::AgentState;
use pumice_gateway::issue_credential;
use pumice_sim::{
    Connection, Datagram, End, FilterAction, ProcessId, SERVER, SERVICE, SERVICE_V6, TestCluster,
};
use pumice_wire::{DatagramFlags, EndpointId, Frame, Incarnation, InnerAddress, MacKey, Signer};

use crate::decode_steps;
use crate::tampering::{FrameEdit, derive_key};

pub const MAX_STEP_COUNT: usize = 200;
const MAX_RECOVERY_COUNT: usize = 16;
const CACHE_CAPACITY: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// With every key: frames with a backup, to gateways.
    Records,
    /// With every key: any frame to a gateway.
    Gateways,
    /// With every key: any frame to an endpoint.
    Endpoints,
    /// With every key: any frame to any process.
    Operations,
    /// Without keys: the frames that one device sent or received, from and to any address.
    Outsider,
}

#[derive(Arbitrary, Debug)]
pub struct Injection {
    /// Selects a frame type, and then counts back from the latest frame of that type.
    frame_index: (u8, u8),
    edits: [FrameEdit; 2],
    /// Each selects another address, unless it is above the number of addresses.
    addresses: [u8; 2],
    flags: u8,
}

#[derive(Arbitrary, Debug)]
pub enum Step {
    Inject(Injection),
    InjectAndRun(Injection),
    Run(u8),
    Connect(u8),
    Send(u8, u8),
    Shutdown(u8),
    Fault(Fault),
}

#[derive(Arbitrary, Debug)]
pub enum Fault {
    Abort(u8),
    DamageBackup(u8),
    ClearCaches,
    RestartGateway(bool),
    RestartBackend,
    /// Loses all datagrams for a time.
    Outage(u8),
    /// Pauses every process for a time.
    Skip(u8),
}

pub struct Run {
    mode: Mode,
    pub cluster: TestCluster,
    pub gateways: [ProcessId; 2],
    pub backend: ProcessId,
    directions: Vec<(ProcessId, InnerAddress)>,
    pub addresses: Vec<SocketAddr>,
    ends: Vec<End>,
    /// In [`Mode::Outsider`], the flows of other openers, which no step touches.
    bystanders: Vec<Connection>,
}

fn select_item<T>(items: &[T], index: u8) -> Option<&T> {
    items.get(usize::from(index).checked_rem(items.len())?)
}

impl Run {
    pub fn start(mode: Mode) -> Self {
        let mut cluster = TestCluster::new();
        cluster.settings.public_ports = 5000..=5007;
        cluster.gateway_config.cache_capacity = CACHE_CAPACITY;
        cluster.gateway_config.max_recovery_count = MAX_RECOVERY_COUNT;
        let gateways = cluster.add_gateways();
        let (backend, client) = (cluster.add_backend(1), cluster.add_client(2));
        let (server, device) = (cluster.add_server(), cluster.add_device());
        let mut addresses = [device, backend, client, server]
            .map(|id| cluster.get_address(id))
            .to_vec();
        addresses.extend(
            cluster
                .iter_gateways()
                .flat_map(|gateway| gateway.get_addresses()),
        );
        addresses.push(SocketAddr::from(([10, 9, 0, 1], 7000)));
        cluster.run_for(500_000);
        let mut directions = vec![
            (device, SERVICE),
            (device, SERVICE_V6),
            (client, SERVICE),
            (client, SERVER),
        ];
        let mut connections: Vec<_> = (directions.iter())
            .map(|&(opener, destination)| cluster.connect(opener, destination))
            .collect();
        let mut bystanders = Vec::new();
        if mode == Mode::Outsider {
            directions.truncate(2);
            bystanders = connections.split_off(2);
        }
        let ends = connections
            .iter()
            .flat_map(|flow| [flow.opener, flow.acceptor])
            .collect();
        let mut run = Self {
            mode,
            cluster,
            gateways,
            backend,
            directions,
            addresses,
            ends,
            bystanders,
        };
        // Adds queries and backups to the record.
        run.apply_fault(Fault::ClearCaches);
        for connection in connections {
            run.cluster.exchange(connection.opener, connection.acceptor);
        }
        // A flow that awaits an ACK would rightly time out in a long pause.
        run.cluster.run_for(100_000);
        run
    }

    fn select_end(&self, index: u8) -> Option<End> {
        let end = select_item(&self.ends, index).copied();
        end.filter(|end| self.cluster.get_endpoint(end.process).is_some())
    }

    pub fn apply_step(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Inject(injection) => self.inject_frame(&injection)?,
            Step::InjectAndRun(injection) => {
                self.inject_frame(&injection)?;
                self.cluster.run_for(2000);
            }
            Step::Run(log2) => self.cluster.run_for(100 << (log2 % 14)),
            Step::Connect(index) => {
                let &(opener, destination) = select_item(&self.directions, index)?;
                // A fenced or revoked endpoint opens nothing.
                let status = self.cluster.get_endpoint(opener)?.stack.get_status();
                if matches!(status.state, AgentState::Joining | AgentState::Ready) {
                    self.ends
                        .push(self.cluster.start_connect(opener, 0, destination));
                }
            }
            Step::Send(index, length) => {
                let end = self.select_end(index)?;
                self.cluster
                    .send(end, &vec![index; 20 * usize::from(length)]);
            }
            Step::Shutdown(index) => {
                let end = self.select_end(index)?;
                self.cluster.shutdown(end);
            }
            Step::Fault(fault) => self.apply_fault(fault)?,
        }
        Some(())
    }

    fn apply_fault(&mut self, fault: Fault) -> Option<()> {
        match fault {
            Fault::Abort(index) => {
                let end = self.select_end(index)?;
                self.cluster
                    .update_flow(end, |stack, flow, now| stack.abort(now, flow));
            }
            Fault::DamageBackup(index) => {
                let end = self.select_end(index)?;
                self.cluster
                    .update_flow(end, |stack, flow, _| stack.set_backup(flow, b"damaged"));
            }
            Fault::ClearCaches => {
                for gateway in self.gateways {
                    self.cluster
                        .update_gateway(gateway, |gateway, _| gateway.workers[0].clear_cache());
                }
            }
            Fault::RestartGateway(is_second) => {
                let gateway = &mut self.gateways[usize::from(is_second)];
                *gateway = self.cluster.restart_gateway(*gateway);
            }
            Fault::RestartBackend if self.mode != Mode::Outsider => {
                self.cluster.kill(self.backend);
                self.backend = self.cluster.add_backend_at(1, self.addresses[1]);
            }
            Fault::RestartBackend => {}
            Fault::Outage(log2) => {
                let rule = self
                    .cluster
                    .network
                    .add_filter(FilterAction::Drop, |_| true);
                self.cluster.run_for(100 << (log2 % 14));
                self.cluster.network.remove_rule(rule);
            }
            Fault::Skip(log2) => {
                let time = self.cluster.now() + (1 << (log2 % 29));
                self.cluster.skip_to(time);
            }
        }
        Some(())
    }

    fn is_eligible(&self, datagram: &Datagram, frame: &Frame<'_>) -> bool {
        let is_to_endpoint = self.addresses[..4].contains(&datagram.destination);
        match self.mode {
            Mode::Records => {
                !is_to_endpoint
                    && matches!(
                        frame,
                        Frame::Backup { .. } | Frame::Accept { .. } | Frame::Reject { .. }
                    )
            }
            Mode::Gateways => !is_to_endpoint,
            Mode::Endpoints => is_to_endpoint,
            Mode::Operations => true,
            Mode::Outsider => [datagram.source, datagram.destination].contains(&self.addresses[0]),
        }
    }

    /// The signer of a genuine datagram with the trailer of `datagram`.
    pub fn find_signer(&self, datagram: &Datagram) -> Option<Signer> {
        let trailer = pumice_wire::Datagram::parse(&datagram.bytes)
            .ok()?
            .trailer?;
        let secret = &self.cluster.settings.keys.cluster_secret;
        let credential =
            issue_credential(secret, TestCluster::create_claims(trailer.endpoint_id.0));
        let key = match trailer.endpoint_id {
            EndpointId::OUTSIDE => MacKey(derive_key(secret, "pumice v1 peer")),
            _ if self.addresses[..4].contains(&datagram.destination) => credential.gateway_key,
            _ => credential.endpoint_key,
        };
        Some(Signer {
            endpoint_id: trailer.endpoint_id,
            incarnation: trailer.incarnation,
            key,
        })
    }

    pub fn inject_frame(&mut self, injection: &Injection) -> Option<()> {
        let datagrams = self.cluster.network.sent.iter().rev().take(400);
        let mut frames: Vec<_> = datagrams
            .flat_map(|(_, datagram)| datagram.iter_frames().map(move |frame| (datagram, frame)))
            .filter(|(datagram, frame)| self.is_eligible(datagram, frame))
            .collect();
        frames.sort_by_key(|(_, frame)| frame.get_type());
        let groups: Vec<_> = frames
            .chunk_by(|left, right| left.1.get_type() == right.1.get_type())
            .collect();
        let (datagram, frame) = select_item(
            select_item(&groups, injection.frame_index.0)?,
            injection.frame_index.1,
        )?;

        let (mut frame_type, mut body) = (frame.get_type(), vec![0; frame.get_body_length()]);
        frame.write_body(&mut body);
        for (index, mut edit) in injection.edits.into_iter().enumerate() {
            match edit {
                FrameEdit::Body(bytes) if self.mode == Mode::Records && index == 0 => {
                    edit = FrameEdit::Record(bytes)
                }
                // Only the first edit is sure to see a genuine backup.
                FrameEdit::Record(_) if self.mode == Mode::Outsider || index > 0 => continue,
                _ => {}
            }
            edit.apply(&self.cluster.settings.keys, &mut frame_type, &mut body);
        }
        let select_address = |index: usize, original| {
            self.addresses
                .get(usize::from(injection.addresses[index] % 32))
                .copied()
                .unwrap_or(original)
        };
        let addresses = (
            select_address(0, datagram.source),
            select_address(1, datagram.destination),
        );
        let mut header = pumice_wire::Datagram::parse(&datagram.bytes).ok()?.header;
        header.flags =
            DatagramFlags::from_bits_truncate(injection.flags) - DatagramFlags::AUTHENTICATED;
        // The highest flag values make the sender another incarnation.
        let signer = self
            .find_signer(datagram)
            .map(|signer| match injection.flags {
                240.. => Signer {
                    incarnation: Incarnation(injection.flags.into()),
                    ..signer
                },
                _ => signer,
            });
        let frames = [Frame::parse(frame_type, &body).ok()?];
        let datagram = Datagram::from_frames(addresses, header, signer.as_ref(), &frames);
        self.cluster.inject(0, datagram);
        Some(())
    }
}

fn run_steps(mode: Mode, input: &[u8]) -> Run {
    let mut run = Run::start(mode);
    for step in decode_steps(input).take(MAX_STEP_COUNT) {
        run.apply_step(step);
        for gateway in run.cluster.iter_gateways() {
            let gauges = gateway.workers[0].get_gauges();
            assert!(gauges.recovery_count <= MAX_RECOVERY_COUNT, "{gauges:?}");
            assert!(gauges.cached_flow_count <= CACHE_CAPACITY, "{gauges:?}");
        }
    }
    run.cluster.run_for(1_000_000);
    run
}

pub fn run_with_edited_records(input: &[u8]) {
    run_steps(Mode::Records, input);
}

pub fn run_against_gateways(input: &[u8]) {
    run_steps(Mode::Gateways, input);
}

pub fn run_against_endpoints(input: &[u8]) {
    run_steps(Mode::Endpoints, input);
}

/// Whatever a device sends, and under whichever source address, the flows of others must work and
/// carry only their own bytes.
pub fn run_as_outsider(input: &[u8]) {
    let Run {
        mut cluster,
        bystanders,
        ..
    } = run_steps(Mode::Outsider, input);
    for Connection { opener, acceptor } in bystanders {
        assert!(
            [opener, acceptor]
                .iter()
                .all(|&end| cluster.get_flow(end).received.is_empty())
        );
        cluster.exchange(opener, acceptor);
    }
}

/// The datagrams of a run with many kinds of frames.
pub fn record_traffic() -> Vec<Vec<u8>> {
    let mut run = run_steps(Mode::Gateways, &crate::create_random_corpus().concat());
    let datagrams = std::mem::take(&mut run.cluster.network.sent);
    let mut corpus: Vec<_> = datagrams
        .into_iter()
        .map(|(_, datagram)| datagram.bytes)
        .collect();
    // Keeps one datagram for each first frame type and length.
    let get_shape = |bytes: &Vec<u8>| (bytes[pumice_wire::HEADER_LENGTH], bytes.len().min(300));
    corpus.sort_by_key(get_shape);
    corpus.dedup_by_key(|bytes| get_shape(bytes));
    corpus
}
