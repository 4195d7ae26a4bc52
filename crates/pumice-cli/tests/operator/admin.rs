//! Who may use the admin API, and the format of the logs.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;

use pumice_config::{ExistingFile, write_secret_file};
use pumice_testbed::{Process, TIMEOUT, retry_on_interrupt, wait_for_value};
use serde_json::Value;

use crate::{build_command, create_cluster_directory, expect_exit};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
const LOOPBACK_CONFIG: &str = "listen = '127.0.0.1:0'\nadmin = '127.0.0.1:0'\n";
/// The method, path and a valid body of each request that the read-only token does not allow.
const CHANGING_REQUESTS: [(&str, &str); 7] = [
    ("PUT /config", r#"{"revoked_endpoints": [4242]}"#),
    ("POST /config/rollback", r#"{"generation": 1}"#),
    ("POST /config/release", r#"{"reset_flows": true}"#),
    ("POST /reload", ""),
    ("POST /evict", r#"{"endpoint": 7}"#),
    ("POST /cluster/flows/close", r#"{"handles": []}"#),
    ("POST /trace", r#"{"id": 7, "client": "198.51.100.7"}"#),
];

/// Starts a gateway with JSON logs, and reads its admin address from them.
fn start_gateway(directory: &Path, config: &str) -> (Process, SocketAddr) {
    std::fs::write(directory.join("gateway.toml"), config).unwrap();
    let mut command = build_command(directory, "gateway --config gateway.toml --log-format json");
    let mut gateway = Process::spawn(command.env("PUMICE_LOG", "info"));
    gateway.wait_for_output("admin API listening");
    let output = gateway.read_output();
    let mut events = output
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let event = events
        .find(|event| event["message"] == "admin API listening")
        .unwrap();
    (gateway, event["address"].as_str().unwrap().parse().unwrap())
}

fn connect(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn fetch_status_code(address: SocketAddr, path: &str, header: &str) -> u16 {
    let request = format!("GET {path} HTTP/1.0\r\n{header}\r\n\r\n");
    send_request(connect(address), &request).0
}

/// Returns the status code and the whole response.
fn send_request(mut stream: TcpStream, request: &str) -> (u16, String) {
    let mut response = String::new();
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let code = response.split(' ').nth(1).unwrap().parse().unwrap();
    (code, response)
}

fn format_request(method_and_path: &str, body: &str) -> String {
    let length = body.len();
    format!("{method_and_path} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}")
}

/// Returns a connection that `user_id` owns, or `None` if this process cannot change its user.
fn connect_as_user(user_id: u32, address: SocketAddr) -> Option<TcpStream> {
    let thread = std::thread::spawn(move || {
        rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(user_id)).ok()?;
        Some(connect(address))
    });
    thread.join().unwrap()
}

#[test]
fn loopback_without_a_token_takes_changes_only_from_users_that_can_read_the_key_file() {
    const KEY_OWNER_ID: u32 = 61001;
    const OTHER_USER_ID: u32 = 61002;
    let directory = create_cluster_directory();
    let key_path = directory.path().join("keys.toml");
    if std::os::unix::fs::chown(key_path, Some(KEY_OWNER_ID), None).is_err() {
        return pumice_testbed::skip_test("changing a file's owner needs root");
    }
    let (_gateway, address) = start_gateway(directory.path(), LOOPBACK_CONFIG);
    let send_as_user = |user_id, address, request: &str| {
        send_request(connect_as_user(user_id, address).unwrap(), request)
    };
    let revocation = format_request("PUT /config", r#"{"revoked_endpoints": [4242]}"#);
    for request in CHANGING_REQUESTS.map(|(target, body)| format_request(target, body)) {
        let (code, response) = send_as_user(OTHER_USER_ID, address, &request);
        assert!(code == 403 && response.contains("61002"), "{response}");
    }
    // Linux lists a closed socket as root's.
    for _ in 0..20 {
        let mut stream = connect_as_user(OTHER_USER_ID, address).unwrap();
        stream.write_all(revocation.as_bytes()).unwrap();
    }
    let reading = format_request("GET /config", "");
    let (code, response) = send_as_user(OTHER_USER_ID, address, &reading);
    assert!(code == 200 && !response.contains("4242"), "{response}");

    // A dual-stack client, such as a Java program, has an IPv6 socket.
    let mapped_ip = std::net::Ipv4Addr::LOCALHOST.to_ipv6_mapped();
    for address in [address, SocketAddr::from((mapped_ip, address.port()))] {
        for (user_id, expected) in [(OTHER_USER_ID, 403), (KEY_OWNER_ID, 200), (0, 200)] {
            let (code, response) = send_as_user(user_id, address, &revocation);
            assert_eq!(code, expected, "user {user_id} at {address}: {response}");
        }
    }
}

#[test]
fn array_is_no_configuration() {
    let directory = create_cluster_directory();
    let (_gateway, address) = start_gateway(directory.path(), LOOPBACK_CONFIG);
    for body in ["[]", " [[]]"] {
        let request = format_request("PUT /config", body);
        let (code, response) = send_request(connect(address), &request);
        assert!(code == 422 && response.contains("no keys"), "{response}");
    }
}

#[test]
fn every_route_refuses_an_unknown_parameter() {
    let directory = create_cluster_directory();
    let (_gateway, address) = start_gateway(directory.path(), LOOPBACK_CONFIG);
    let reading_requests = [
        "GET /live",
        "GET /ready",
        "GET /metrics",
        "GET /status",
        "GET /cluster",
        "GET /settings",
        "GET /keys",
        "GET /flows",
        "GET /cluster/flows",
        "GET /explain",
        "GET /owner",
        "GET /config",
        "GET /config/history",
        "GET /config/status",
    ];
    let requests = reading_requests.map(|target| (target, "")).into_iter();
    for (target, body) in requests.chain(CHANGING_REQUESTS) {
        let has_dry_run = ["PUT /config", "POST /config/", "POST /evict"]
            .iter()
            .any(|prefix| target.starts_with(prefix));
        let name = if has_dry_run { "dryrun" } else { "dry_run" };
        let request = format_request(&format!("{target}?{name}=true"), body);
        let (code, response) = send_request(connect(address), &request);
        assert!(
            code == 400 && response.contains(name),
            "{target}: {response}"
        );
    }
    let request = format_request("POST /reload", r#"{"dry_run": true}"#);
    let (code, response) = send_request(connect(address), &request);
    assert_eq!(code, 400, "{response}");
}

#[test]
fn loopback_without_a_token_refuses_web_pages_and_dns_names() {
    let directory = create_cluster_directory();
    let (_gateway, address) = start_gateway(directory.path(), LOOPBACK_CONFIG);
    let mut silent_stream = connect(address);
    for (header, expected) in [
        ("Host: 127.0.0.1:7402", 200),
        ("Host: [::1]:7402", 200),
        ("Host: LocalHost", 200),
        ("Sec-Fetch-Site: none", 200),
        ("Host: rebound.example:7402", 403),
        ("Host: localhost.example", 403),
        ("Origin: http://localhost:8080", 403),
        ("Origin: null", 403),
        ("Sec-Fetch-Site: cross-site", 403),
    ] {
        assert_eq!(
            fetch_status_code(address, "/status", header),
            expected,
            "{header}"
        );
    }
    assert_eq!(
        retry_on_interrupt(|| silent_stream.read(&mut [0])).unwrap(),
        0,
        "a silent connection is closed"
    );
}

#[test]
fn every_route_needs_the_token_once_there_is_one() {
    let directory = create_cluster_directory();
    write_secret_file(
        &directory.path().join("token"),
        &format!("\u{feff}{TOKEN}\r\n"),
        ExistingFile::Refuse,
    )
    .unwrap();
    let (_gateway, address) = start_gateway(
        directory.path(),
        &format!("{LOOPBACK_CONFIG}admin_token_file = 'token'"),
    );
    for path in [
        "/live", "/ready", "/status", "/cluster", "/metrics", "/flows",
    ] {
        for (header, expected) in [
            ("Host: localhost".to_owned(), 401),
            (format!("Authorization: Bearer {}", &TOKEN[1..]), 401),
            (format!("Authorization: Basic {TOKEN}"), 401),
            (
                format!("Authorization: bearer {TOKEN}\r\nHost: gateway.example"),
                200,
            ),
        ] {
            assert_eq!(
                fetch_status_code(address, path, &header),
                expected,
                "{path} {header}"
            );
        }
    }
    expect_exit(
        directory.path(),
        &format!("status --admin {address}"),
        1,
        "401 Unauthorized",
    );
    expect_exit(
        directory.path(),
        &format!("status --admin {address} --token-file token"),
        0,
        "GATEWAY",
    );
}

#[test]
fn read_only_token_changes_nothing() {
    let directory = create_cluster_directory();
    let path = directory.path();
    for (name, token) in [("token", TOKEN), ("read-token", &TOKEN.to_uppercase())] {
        write_secret_file(&path.join(name), token, ExistingFile::Refuse).unwrap();
    }
    for (text, expected) in [
        ("", "needs `admin_token_file`"),
        ("admin_token_file = 'read-token'", "expected another token"),
    ] {
        let text = format!("{text}\nadmin_read_token_file = 'read-token'");
        std::fs::write(path.join("bad.toml"), text).unwrap();
        expect_exit(path, "config check --config bad.toml", 2, expected);
    }
    std::fs::write(path.join("site.toml"), "revoked_endpoints = [7]").unwrap();
    let keys = "admin_token_file = 'token'\nadmin_read_token_file = 'read-token'";
    let (_gateway, address) = start_gateway(path, &format!("{LOOPBACK_CONFIG}{keys}"));
    for (command, token_file, code, expected) in [
        ("status", "read-token", 0, "GATEWAY"),
        ("reload", "read-token", 1, "the token is read-only"),
        ("config show", "read-token", 0, "[public]"),
        (
            "config rollback 1",
            "read-token",
            1,
            "the token is read-only",
        ),
        (
            "config apply site.toml",
            "read-token",
            1,
            "the token is read-only",
        ),
        (
            "config apply site.toml",
            "token",
            0,
            "+ revoked_endpoints[7]",
        ),
        ("reload", "token", 0, "Reloaded"),
    ] {
        let arguments = format!("{command} --admin {address} --token-file {token_file}");
        expect_exit(path, &arguments, code, expected);
    }
}

#[test]
fn gateway_does_not_start_with_an_unprotected_admin_api() {
    let directory = create_cluster_directory();
    let (config_path, token_path) = (
        directory.path().join("gateway.toml"),
        directory.path().join("token"),
    );
    std::fs::write(&config_path, "admin = '192.0.2.1:7402'").unwrap();
    expect_exit(
        directory.path(),
        "config check --config gateway.toml",
        2,
        "needs `admin_token_file`",
    );
    std::fs::write(
        &config_path,
        format!("{LOOPBACK_CONFIG}admin_token_file = 'token'"),
    )
    .unwrap();
    for (token, mode, expected) in [("short", 0o600, "32 to 512"), (TOKEN, 0o644, "chmod 600")] {
        std::fs::write(&token_path, token).unwrap();
        std::fs::set_permissions(&token_path, PermissionsExt::from_mode(mode)).unwrap();
        expect_exit(
            directory.path(),
            "gateway --config gateway.toml",
            2,
            expected,
        );
    }
}

#[test]
fn path_with_control_characters_stays_one_log_line() {
    let directory = create_cluster_directory();
    std::fs::write(
        directory.path().join("gateway.toml"),
        "listen = '127.0.0.1:0'\nadmin = \"unix:a\\nb\\u001b\"",
    )
    .unwrap();
    let mut command = build_command(directory.path(), "gateway --config gateway.toml");
    Process::spawn(command.env("PUMICE_LOG", "info"))
        .wait_for_output(r"a\nb\u{1b} is_authenticated=false");
}

#[test]
fn clients_that_never_read_do_not_block_a_probe() {
    let directory = create_cluster_directory();
    let config = "listen = '127.0.0.1:0'\nadmin = 'unix:admin.sock'\nworkers = 1";
    std::fs::write(directory.path().join("gateway.toml"), config).unwrap();
    let _gateway = Process::spawn(&mut build_command(
        directory.path(),
        "gateway --config gateway.toml",
    ));
    let connect = || {
        wait_for_value("the admin API listens", || {
            UnixStream::connect(directory.path().join("admin.sock")).ok()
        })
    };
    // The responses to these requests exceed a socket's buffer.
    let requests = "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(40);
    let _stalled_streams = [(); 300].map(|()| {
        let mut stream = connect();
        stream.write_all(requests.as_bytes()).unwrap();
        stream
    });
    let (mut probe, mut response) = (connect(), String::new());
    probe.set_read_timeout(Some(TIMEOUT)).unwrap();
    probe.write_all(b"GET /live HTTP/1.0\r\n\r\n").unwrap();
    probe.read_to_string(&mut response).unwrap();
    assert!(response.ends_with("live\n"), "{response}");
}

#[test]
fn waiting_reloads_share_one() {
    let directory = create_cluster_directory();
    let (_gateway, address) = start_gateway(directory.path(), LOOPBACK_CONFIG);
    // A reload blocks on this pipe until the test writes to it.
    let path = directory.path().join("gateway.toml");
    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let request_reload = || {
        let mut stream = connect(address);
        stream.write_all(b"POST /reload HTTP/1.0\r\n\r\n").unwrap();
        stream
    };
    let mut streams = vec![request_reload()];
    let mut pipe = std::fs::File::options().write(true).open(&path).unwrap();
    streams.extend((0..50).map(|_| request_reload()));
    // The server has read those requests when it has answered a later one.
    assert_eq!(
        fetch_status_code(address, "/status", "Host: localhost"),
        200
    );
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, LOOPBACK_CONFIG).unwrap();
    pipe.write_all(LOOPBACK_CONFIG.as_bytes()).unwrap();
    drop(pipe);
    for mut stream in streams {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.contains(" 200 "), "{response}");
    }
    let admin = pumice_node::config::AdminAddress::Tcp(address);
    let status = pumice_node::admin::fetch_status(&admin, TIMEOUT).unwrap();
    let reload_count = status.counters["config.reloads"];
    assert!((2..10).contains(&reload_count), "{reload_count} reloads");
}

#[test]
fn reload_with_a_replaced_token_names_sighup() {
    let directory = create_cluster_directory();
    let path = directory.path();
    write_secret_file(&path.join("token"), TOKEN, ExistingFile::Refuse).unwrap();
    let config = format!("{LOOPBACK_CONFIG}admin_token_file = 'token'");
    let (_gateway, address) = start_gateway(path, &config);
    write_secret_file(&path.join("token"), &TOKEN.repeat(2), ExistingFile::Replace).unwrap();
    expect_exit(
        path,
        &format!("reload --admin {address} --token-file token"),
        1,
        "SIGHUP",
    );
}

#[test]
fn gateway_raises_its_limit_of_open_files() {
    let directory = create_cluster_directory();
    let config = format!("{LOOPBACK_CONFIG}workers = 16");
    std::fs::write(directory.path().join("gateway.toml"), config).unwrap();
    let script = "ulimit -S -n 32 && exec \"$0\" gateway --config gateway.toml";
    let mut command = std::process::Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_pumice")]);
    Process::spawn(command.current_dir(&directory).env("PUMICE_LOG", "info"))
        .wait_for_output("admin API listening");
}
