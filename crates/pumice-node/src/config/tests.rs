//! Parsing and validation of configuration files.

use pumice_config::{ExistingFile, parse_toml};

use super::*;
use crate::keys::{generate_keys, save_keys};

fn parse_config(text: &str) -> Result<NodeConfig, ConfigError> {
    let path = Path::new("gateway.toml");
    let config: NodeConfig = parse_toml(text, path)?;
    config.validate(path)?;
    let key_file = tempfile::NamedTempFile::new().unwrap();
    save_keys(key_file.path(), &generate_keys(), ExistingFile::Replace)?;
    let config_with_keys = NodeConfig {
        key_file: key_file.path().into(),
        ..config.clone()
    };
    config_with_keys.load_settings(path).map(|_| config)
}

#[test]
fn template_comments_are_valid_and_state_the_defaults() {
    let lines = CONFIG_TEMPLATE
        .lines()
        .filter(|line| !line.starts_with("# "));
    let uncommented_lines: Vec<_> = lines.map(|line| line.trim_start_matches('#')).collect();
    let uncommented = parse_config(&uncommented_lines.join("\n")).unwrap();
    let template = parse_config(CONFIG_TEMPLATE).unwrap();
    let expected = NodeConfig {
        services: vec![ServiceConfig {
            allowed_sources: uncommented.services[0].allowed_sources.clone(),
            algorithm: Some(Algorithm::default()),
            slow_start: Some(Duration::ZERO.into()),
            fail_open: Some(true),
            holder_timeout: Some(PlainConfig::default().holder_timeout),
            ..template.services[0].clone()
        }],
        control: Some(template.get_control_address()),
        peers: uncommented.peers.clone(),
        admin_token_file: uncommented.admin_token_file.clone(),
        state_directory: uncommented.state_directory.clone(),
        admin_read_token_file: uncommented.admin_read_token_file.clone(),
        flow_log: Some(FlowLogConfig::new("flow-log")),
        anycast: uncommented.anycast,
        zone: uncommented.zone.clone(),
        advertise: uncommented.advertise,
        routes: uncommented.routes.clone(),
        plain: Some(PlainConfig::default()),
        egress: uncommented.egress.clone(),
        outbound_limits: uncommented.outbound_limits,
        ..template
    };
    assert_eq!(uncommented, expected);
}

#[test]
fn saved_file_loads_with_paths_relative_to_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("gateway.toml");
    let mut config = parse_config(CONFIG_TEMPLATE).unwrap();
    config.admin = Some("UNIX:admin.sock".parse().unwrap());
    config.save(&path).unwrap();
    config.key_file = directory.path().join("keys.toml");
    config.admin = Some(AdminAddress::Unix(directory.path().join("admin.sock")));
    assert_eq!(NodeConfig::load(&path), Ok(config));
}

#[test]
fn each_invalid_value_names_its_key_and_cause() {
    let cases = [
        ("announce = {}\nfloating = {}", "floating", "either"),
        ("floating = {}", "floating.next_hops", "[plain]"),
        (
            "floating.next_hops = 'fd00::/64'",
            "floating.next_hops",
            "at most 1024",
        ),
        (
            "floating.next_hops = ['10.0.0.1/24']",
            "floating.next_hops",
            "host bits",
        ),
        (
            "floating.next_hops = 7",
            "floating.next_hops",
            "a prefix or a list",
        ),
        (
            "announce.prefixes = []",
            "announce.prefixes",
            "at least one",
        ),
        (
            "services = [{name = 'a', address = '192.0.2.1:80', holder_timeout = '0s'}]",
            "services[0].holder_timeout",
            "1s",
        ),
        ("zone = ''", "zone", "1 to 63"),
        ("announce.table = 254", "announce.table", "reserves"),
        ("announce.timeout = '1ms'", "announce.timeout", "30ms"),
        (
            "announce.prefixes = ['0.0.0.0/0']",
            "announce.prefixes[0]",
            "contains the gateway",
        ),
        ("listen = '0.0.0.0:7400'", "listen", "specific unicast"),
        ("listen = '[::ffff:127.0.0.1]:1'", "listen", "IPv4-mapped"),
        ("listen = '127.0.0.1'", "listen", "invalid socket address"),
        (
            "listen = '127.0.0.1:65535'",
            "control",
            "differs from `listen`",
        ),
        ("control = '[::1]:7401'", "control", "IP version"),
        ("anycast = '127.0.0.1:7401'", "anycast", "differs"),
        ("admin = '192.0.2.1:80'", "admin", "loopback"),
        ("peers = ['127.0.0.1:7400']", "peers[0]", "control address"),
        ("peers = ['127.0.0.1:0']", "peers[0]", "port"),
        (
            "outbound_limits.connections = 9",
            "outbound_limits.connections",
            "connections_per_source",
        ),
        (
            "plain = {}\nservices = [{name = 'dns', address = '192.0.2.1:53', protocol = 'udp', affinity = 'none', idle_timeout = '1m'}]",
            "services[0].idle_timeout",
            "`affinity = \"tuple\"`",
        ),
        (
            "plain = {}\nservices = [{name = 'a', address = '192.0.2.1:443', protocol = 'udp', affinity = 'quic'}]",
            "services[0].affinity",
            "it needs `connection_id_length`",
        ),
        (
            "plain = {}\nservices = [{name = 'a', address = '192.0.2.1:443', protocol = 'udp', affinity = 'DTLS', connection_id_length = 17}]",
            "services[0].connection_id_length",
            "4 to 16",
        ),
        (
            "plain = {}\nservices = [{name = 'a', address = '192.0.2.1:443', protocol = 'udp', connection_id_length = 8}]",
            "services[0].connection_id_length",
            "it needs",
        ),
        (
            "plain = {}\nservices = [{name = 'a', address = '192.0.2.1:443', protocol = 'udp', affinity = 'quic', connection_id_length = 8, server_id = {offset = 0, length = 5}}]",
            "services[0].server_id.length",
            "1 to 4",
        ),
        (
            "plain = {}\nservices = [{name = 'coap', address = '192.0.2.1:53', protocol = 'udp', idle_timeout = '0s'}]",
            "services[0].idle_timeout",
            "1s",
        ),
        (
            "plain = {}\nservices = [{name = 'dns', address = '192.0.2.1:53', protocol = 'udp', affinity = 'sticky'}]",
            "services[0].affinity",
            "`none`",
        ),
        (
            "services = [{name = 'dns', address = '192.0.2.1:53', affinity = 'none'}]",
            "services[0].affinity",
            "needs `protocol",
        ),
        (
            "plain = {}\nservices = [{name = 'dns', address = '192.0.2.1:53', protocol = 'icmp'}]",
            "services[0].protocol",
            "`tcp` or `udp`",
        ),
        (
            "services = [{name = 'dns', address = '192.0.2.1:53', protocol = 'udp', affinity = 'none'}]",
            "services",
            "`[plain]`",
        ),
        (
            "plain = {}\nservices = [{name = 'dns', address = '192.0.2.1:53', protocol = 'udp', affinity = 'none'}, {name = 'dns', address = '192.0.2.1:53'}]",
            "services",
            "a name of its own",
        ),
        (
            "plain = {}\nservices = [{name = 'dns', address = '192.0.2.1:53', protocol = 'udp', affinity = 'none', limits.connections = 1}]",
            "services",
            "count datagrams",
        ),
        (
            "plain = {}\negress = [{inner = '10.0.0.1', public = '192.0.2.9', protocols = []}]",
            "egress",
            "at least one of",
        ),
        ("workers = 0", "workers", "1 to 255"),
        ("worker = 2", "worker", "unknown field"),
        ("path_mtu = 576", "path_mtu", "1280 to 9000"),
        (
            "revoked_endpoints = [1, 0]",
            "revoked_endpoints[1]",
            "identifier 0",
        ),
        (
            "flow_log = {directory = 'a', max_age = '6M'}",
            "flow_log.max_age",
            "found 6m",
        ),
        (
            "flow_log = {directory = 'a', max_size = 10}",
            "flow_log.max_size",
            "found 10 B",
        ),
        (
            "flow_log = {directory = 'a', max_size = '1 GiG'}",
            "flow_log.max_size",
            "a size with a unit",
        ),
        ("cache.idle_timeout = 0", "cache.idle_timeout", "1ms to"),
        (
            "services = [{name = 'a', address = '[2001:db8::1]:1'}]",
            "public.addresses",
            "IP version",
        ),
        (
            "services = [{name = 'a', address = '[2001:db8::1]:1', access = 'public'}]",
            "public.addresses",
            "IP version",
        ),
        (
            "plain = {}\nservices = [{name = 'a', address = '[2001:db8::1]:1', access = 'inside'}]",
            "public.addresses",
            "IP version",
        ),
        (
            "public.addresses = ['10.0.0.1/24']",
            "public.addresses[0]",
            "host bits",
        ),
        (
            "public.addresses = ['2001:db8::/32']",
            "public.addresses[0]",
            "exceeds",
        ),
        (
            "public.addresses = ['10.0.0.0/24', '10.0.0.9']",
            "public.addresses",
            "twice",
        ),
        (
            "services = [{name = 'a b', address = '10.0.0.1:1'}]",
            "services[0].name",
            "ASCII",
        ),
        (
            "services = [{name = 'a', address = '10.0.0.1:1'}, {name = 'b', address = '10.0.0.1:1'}]",
            "services",
            "twice",
        ),
        (
            "services = [{name = 'a', address = '10.0.0.1:1', algorithm = 'Source-Affinity'}, {name = 'A', address = '10.0.0.1:2', algorithm = 'least-connections'}]",
            "services[1].algorithm",
            "another value",
        ),
        (
            "drained_endpoints = [0]",
            "drained_endpoints[0]",
            "identifier 0",
        ),
        (
            "routes = [{prefix = '0.0.0.0/0', via = '127.0.0.1:7400'}]",
            "routes[0].via",
            "this gateway",
        ),
    ];
    for (text, expected_key, expected_cause) in cases {
        let pool = if text.starts_with("public") {
            ""
        } else {
            "public.addresses = ['203.0.113.1']"
        };
        let error = parse_config(&format!("{text}\n{pool}")).unwrap_err();
        assert_eq!(error.key.as_deref(), Some(expected_key), "{error}");
        assert!(error.cause.contains(expected_cause), "{error}");
    }
}

#[test]
fn empty_flow_log_directory_is_that_of_the_file() {
    let config = NodeConfig {
        flow_log: Some(FlowLogConfig::new("")),
        ..NodeConfig::default()
    };
    let path = Path::new("gateway.toml");
    config.validate(path).unwrap();
    let flow_log = NodeConfig::resolve_paths(config, path).flow_log.unwrap();
    assert_eq!(flow_log.directory, Path::new("."));
}

#[test]
fn ports_times_allowed_sources_are_refused_before_their_expansion() {
    for (prefix_count, is_valid) in [(1024, true), (1025, false)] {
        let sources =
            (0..prefix_count).map(|index| format!("'10.{}.{}.0/25'", index / 256, index % 256));
        let text = format!(
            "services = [{{name = 'a', addresses = ['192.0.2.1'], ports = ['1-1024'], allowed_sources = [{}]}}]",
            Vec::from_iter(sources).join(",")
        );
        let keys: SharedKeys = toml::from_str(&text).unwrap();
        match keys.validate(Path::new("")) {
            Ok(()) => assert!(is_valid),
            Err(error) => {
                assert!(!is_valid && error.to_string().contains("services[0].allowed_sources"))
            }
        }
    }
}
