//! An operator's actions in a whole cluster, among edited frames of every type.
//!
//! The actions cause the frames that traffic alone does not: the pages of configurations, evictions, service tables
//! and flow lists.

use std::net::SocketAddr;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use pumice_agent::Listener;
use pumice_gateway::{ConfigAction, HolderRequest};
use pumice_sim::{Datagram, SERVICE};
use pumice_wire::{EndpointId, EvictionTarget, Frame, ServiceId, ZoneId};

use crate::cluster::{Injection, MAX_STEP_COUNT, Mode, Run, Step};
use crate::tampering::ByteEdit;

#[derive(Arbitrary)]
enum Operation {
    Common(Step),
    Inject(Injection),
    /// Puts an edited golden frame into a copy of a recent datagram, which selects the addresses and the key.
    InjectGolden {
        frame_index: u8,
        datagram_index: u8,
        edit: Option<ByteEdit>,
    },
    /// Runs for less than a round trip, so that an injected answer can precede the genuine one.
    RunBriefly(u8),
    Administer(bool, Action),
}

#[derive(Arbitrary)]
enum Action {
    MoveService(u8),
    RollBack(u8),
    ResetRetiredFlows,
    Evict(u8),
    ListFlows(bool),
    /// The backend offers more services than fit its heartbeat.
    AddListeners(u8),
}

/// No process may panic or spin.
pub fn run_operations(input: &[u8]) {
    let mut run = Run::start(Mode::Operations);
    for operation in crate::decode_steps(input).take(MAX_STEP_COUNT) {
        match operation {
            Operation::Common(step) => _ = run.apply_step(step),
            Operation::Inject(injection) => _ = run.inject_frame(&injection),
            Operation::InjectGolden {
                frame_index,
                datagram_index,
                edit,
            } => _ = inject_golden_frame(&mut run, frame_index, datagram_index, edit),
            Operation::RunBriefly(count) => run.cluster.run_for(10 * u64::from(count)),
            Operation::Administer(is_second, action) => apply_action(&mut run, is_second, action),
        }
    }
    run.cluster.run_for(1_000_000);
}

fn inject_golden_frame(
    run: &mut Run,
    frame_index: u8,
    datagram_index: u8,
    edit: Option<ByteEdit>,
) -> Option<()> {
    static GOLDEN_DATAGRAMS: LazyLock<Vec<Vec<u8>>> =
        LazyLock::new(crate::wire::list_golden_datagrams);
    let golden = &GOLDEN_DATAGRAMS[usize::from(frame_index) % GOLDEN_DATAGRAMS.len()];
    let frame = pumice_wire::Datagram::parse(golden)
        .ok()?
        .iter_frames()
        .next()?
        .ok()?;
    let mut body = vec![0; frame.get_body_length()];
    frame.write_body(&mut body);
    if let Some(edit) = edit {
        edit.apply(&mut body);
    }
    let (_, template) = run
        .cluster
        .network
        .sent
        .iter()
        .rev()
        .nth(datagram_index.into())?;
    let datagram = Datagram::from_frames(
        (template.source, template.destination),
        pumice_wire::Datagram::parse(&template.bytes).ok()?.header,
        run.find_signer(template).as_ref(),
        &[Frame::parse(frame.get_type(), &body).ok()?],
    );
    run.cluster.inject(0, datagram);
    Some(())
}

fn apply_action(run: &mut Run, is_second: bool, action: Action) {
    let gateway = run.gateways[usize::from(is_second)];
    let action = match action {
        Action::MoveService(offset) => {
            let mut shared = run.cluster.settings.shared.clone();
            shared.services[0].address.port = SERVICE.port + u16::from(offset % 4);
            ConfigAction::Apply(shared)
        }
        Action::RollBack(generation) => ConfigAction::Rollback((generation % 4).into()),
        Action::ResetRetiredFlows => ConfigAction::ResetRetiredFlows,
        Action::Evict(index) => {
            let target = match index % 8 {
                0 => EvictionTarget::Zone(ZoneId(1)),
                1 => EvictionTarget::Gateway(run.addresses[4]),
                id => EvictionTarget::Endpoint(EndpointId(id.into())),
            };
            return run
                .cluster
                .update_gateway(gateway, |gateway, now| {
                    gateway.controller.evict(now, target);
                })
                .unwrap_or_default();
        }
        Action::ListFlows(is_client) => {
            let request = HolderRequest::List(Default::default(), Default::default());
            let endpoint_id = EndpointId(1 + u32::from(is_client));
            return run
                .cluster
                .update_gateway(gateway, |gateway, now| {
                    gateway.controller.take_holder_pages();
                    (gateway.controller).send_holder_request(now, endpoint_id, 0, &request);
                })
                .unwrap_or_default();
        }
        Action::AddListeners(count) => {
            return run.cluster.update_stack(run.backend, |stack, now| {
                for port in 10_000..10_000 + u16::from(count) {
                    let listener = Listener {
                        address: SocketAddr::from(([0; 4], port)).into(),
                        service: Some(ServiceId::from_name(&format!("web:{port}"))),
                        weight: 1,
                    };
                    let _ = stack.listen(now, listener);
                }
            });
        }
    };
    run.cluster.update_gateway(gateway, |gateway, now| {
        let _ = gateway.controller.update_config(now, &action.into());
    });
}
