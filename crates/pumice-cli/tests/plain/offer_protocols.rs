//! A backend's protocol must be that of its service.

use pumice_testbed::wait_until;

use crate::config_changes::run_command;
use crate::fixture::*;
use crate::udp_fixture::*;

#[test]
fn backend_with_the_other_protocol_gets_no_flow_and_is_reported() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let (backend, _server) = add_echo_backend(&site, 1, &format!("--service web={SERVER_PORT}"));
    start_echo_server(&backend.namespace, 1);
    let mut other = add_agent(&site, 2, "--service udp=7000 --service web=udp/7001");
    for _ in 0..30 {
        assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 1);
        assert_eq!(site.connect(SERVICES[0]).server_id, 1);
    }
    other.process.wait_for_output("no gateway has this service");
    wait_until("status has the problem", || {
        (run_command(&site, "status --json").1).contains(r#""unknown_service""#)
    });
}

#[test]
fn serve_takes_its_protocol_from_the_name_of_a_port() {
    const ENTRY: &str = "services = [{ name = 'udp', addresses = ['192.0.2.9'], ports = ['udp/53'], \
                         access = 'public', affinity = 'none' },";
    let Some(site) = Site::start_edited(&[], "", |config| config.replace("services = [", ENTRY))
    else {
        return;
    };
    let command = "serve --service udp:UDP/53 --to 127.0.0.1:5300";
    let host = site.add_inside_host(1, command);
    EchoServer::start(&host.namespace, &["127.0.0.1:5300".into()]);
    assert_echo(&connect_socket(&site.peer, "192.0.2.9:53"), 1);

    let command = format!("{PROGRAM} {command} --protocol tcp --gateway 127.0.0.1:1");
    let mut process = site.start_program(&host.namespace, &command);
    assert_eq!(process.wait_for_exit().code(), Some(2));
    assert!(process.read_output().contains("differ in their protocol"));
}
