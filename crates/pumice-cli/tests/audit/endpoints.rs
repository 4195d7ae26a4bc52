//! The proxy processes and their faults.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener};

use pumice_io::Signal;
use pumice_testbed::Process;
use rand::Rng;
use rand::rngs::StdRng;

use crate::programs::run_server;
use crate::record::{Millis, Proxy, USER_TIMEOUT, sleep_millis};
use crate::run::Run;
use crate::script::OPENER_COUNT;

pub const SERVICE_ADDRESS: &str = "192.0.2.1:80";
pub const OUTSIDE_SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 7), 5432);
pub const OUTSIDE_SERVER_UNDERLAY: SocketAddrV4 =
    get_underlay_address(OUTSIDE_SERVER_SLOT as u8, 0);
/// Slots 0 and 1 are outside openers, and the backends follow the outside server.
const INTERNAL_OPENER_SLOT: usize = 2;
const OUTBOUND_OPENER_SLOT: usize = 3;
const OUTSIDE_SERVER_SLOT: usize = OPENER_COUNT;
pub const SLOT_COUNT: usize = OPENER_COUNT + 4;
const DRAIN_TIMEOUT: Millis = 2000;

/// The proxies of a slot have addresses in 127.2.`slot`.0/24.
const fn get_underlay_address(slot: u8, move_count: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(127, 2, slot, move_count + 1), 7500)
}

pub struct Endpoint {
    slot: usize,
    /// 0 for an outside endpoint.
    endpoint_id: u32,
    move_count: u8,
    proxy_index: usize,
    process: Process,
}

impl Endpoint {
    pub fn start_first(run: &Run, slot: usize) -> Self {
        let is_inside = slot >= INTERNAL_OPENER_SLOT && slot != OUTSIDE_SERVER_SLOT;
        Self::start(run, slot, if is_inside { slot as u32 } else { 0 }, 0)
    }

    fn start(run: &Run, slot: usize, endpoint_id: u32, move_count: u8) -> Self {
        let underlay = get_underlay_address(slot as u8, move_count);
        let description = format!("slot {slot}, id {endpoint_id}, {underlay}");
        let proxy_index = {
            let proxies = &mut run.recorder.lock_record().proxies;
            proxies.push(Proxy {
                description,
                identity: (slot, endpoint_id),
                ..Proxy::default()
            });
            proxies.len() - 1
        };
        let mut config = format!(
            "gateways = {}\nbind = '{underlay}'\nrefresh_interval = '1s'\n\
             user_timeout = '{USER_TIMEOUT}ms'\n",
            run.cluster.lock().unwrap().format_addresses(7400)
        );
        if endpoint_id != 0 {
            run.spawn_pumice(&format!(
                "credential issue --id {endpoint_id} --address 10.0.0.{endpoint_id} --service web \
                 --force --output credential-{endpoint_id}.toml"
            ))
            .wait_for_success();
            config += &format!("credential = 'credential-{endpoint_id}.toml'\n");
        }
        std::fs::write(run.directory.join("endpoint.toml"), config).unwrap();
        // The port is below the namespace's ephemeral range.
        let local_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 8000 + proxy_index as u16));
        let command = match slot {
            OUTBOUND_OPENER_SLOT => {
                format!("connect --listen {local_address} --to {OUTSIDE_SERVER}")
            }
            0..OPENER_COUNT => format!("connect --listen {local_address} --to {SERVICE_ADDRESS}"),
            OUTSIDE_SERVER_SLOT => format!("serve --address {OUTSIDE_SERVER} --to {local_address}"),
            _ => format!("serve --service web --to {local_address}"),
        };
        if slot >= OPENER_COUNT {
            let listener = TcpListener::bind(local_address).unwrap();
            run.runtime
                .spawn(run_server(run.recorder.clone(), listener, proxy_index));
        }
        let mut process = run.spawn_pumice(&format!(
            "{command} --config endpoint.toml --drain-timeout {DRAIN_TIMEOUT}ms"
        ));
        process.wait_for_output("the endpoint is ready");
        if slot < OPENER_COUNT {
            run.openers.lock().unwrap()[slot] = (proxy_index, local_address);
        }
        Self {
            slot,
            endpoint_id,
            move_count,
            proxy_index,
            process,
        }
    }

    pub fn kill(self, run: &Run) {
        run.kill_process(&format!("proxy {}", self.proxy_index), self.process);
    }
}

/// Injects one fault into a proxy, which it pauses or replaces.
pub fn inject_endpoint_fault(run: &Run, random: &mut StdRng, endpoints: &mut Vec<Endpoint>) {
    const FAULTS: [&str; 7] = [
        "pause",
        "restart",
        "drain",
        "move",
        "replace",
        "duplicate",
        "revoke",
    ];
    let _guard = run.discovery_lock.read().unwrap();
    let mut endpoint = endpoints.swap_remove(random.random_range(0..endpoints.len()));
    let Endpoint {
        slot,
        endpoint_id,
        move_count,
        proxy_index,
        ..
    } = endpoint;
    let fault = FAULTS[random.random_range(0..if endpoint_id == 0 { 3 } else { FAULTS.len() })];
    let name = format!("proxy {proxy_index}");
    run.recorder
        .log_fault(format!("{fault} {name} (slot {slot})"));
    if fault == "pause" {
        run.recorder.run_outage(|| {
            endpoint.process.send_signal(Signal::STOP);
            sleep_millis(random.random_range(100..5000));
            endpoint.process.send_signal(Signal::CONT);
        });
        return endpoints.push(endpoint);
    }
    let is_moved = matches!(fault, "move" | "duplicate");
    let is_new_identity = matches!(fault, "replace" | "revoke");
    let successor_id = endpoint_id + u32::from(is_new_identity) * SLOT_COUNT as u32;
    let start_successor =
        || Endpoint::start(run, slot, successor_id, move_count + u8::from(is_moved));
    let mut fault_time = run.recorder.read_clock();
    let mut successor = None;
    match fault {
        "drain" => {
            fault_time += DRAIN_TIMEOUT;
            endpoint.process.send_signal(Signal::TERM);
            run.expect_exit(&name, endpoint.process, 0);
        }
        "duplicate" => {
            successor = Some(start_successor());
            run.expect_exit(&name, endpoint.process, 1);
        }
        "revoke" => {
            run.cluster
                .lock()
                .unwrap()
                .revoke_endpoint(run, endpoint_id);
            run.expect_exit(&name, endpoint.process, 1);
        }
        _ => endpoint.kill(run),
    }
    let exit_time = run.recorder.read_clock();
    endpoints.push(successor.unwrap_or_else(|| {
        sleep_millis(random.random_range(0..2) * random.random_range(0..4500));
        start_successor()
    }));
    let proxy = &mut run.recorder.lock_record().proxies[proxy_index];
    proxy.fault_time = Some(fault_time);
    proxy.exit_time = Some(exit_time);
    proxy.evidence_time = (fault != "replace").then(|| run.recorder.read_clock());
    proxy.vacated_address = is_moved.then(|| get_underlay_address(slot as u8, move_count));
}
