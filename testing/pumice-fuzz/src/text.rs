//! The parsers of command-line arguments, entity tags, configuration entries and the responses to health checks.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use pumice::HostAddress;
use pumice::health::{HttpPath, parse_status};
use pumice_config::{ServicePorts, parse_service_name};
use pumice_gateway::{ConfigVersion, decode_config_entry};
use pumice_wire::Protocol;

/// Whatever parses must print as a text that parses to the same value.
pub fn parse_text(input: &[u8]) {
    if let Ok(status) = parse_status(input) {
        assert!(status == 101 || !(100..200).contains(&status));
    }
    let text = &*String::from_utf8_lossy(input);
    check_round_trip::<ServicePorts>(text);
    check_round_trip::<ConfigVersion>(text);
    check_round_trip::<Protocol>(text);
    let _ = (text.parse::<HttpPath>(), text.parse::<HostAddress>());
    if let Ok(name) = parse_service_name(text) {
        assert_eq!(parse_service_name(&name), Ok(name));
    }
    if let Some((key, value)) = text.split_once('=') {
        decode_config_entry(key, value);
    }
}

fn check_round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

pub fn create_corpus() -> Vec<Vec<u8>> {
    let version = ConfigVersion {
        generation: 12,
        digest: 0x1234_5678_9abc_def0,
    };
    let texts = [
        "udp/5000-5010",
        "web:udp/53",
        "/health?full=1",
        "[2001:db8::1]:80",
        "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\n\r\n",
        r#"public.addresses=["203.0.113.0/30"]"#,
        r#"services[192.0.2.1:80]={"name":"web"}"#,
        &version.to_string(),
    ];
    texts.map(Vec::from).into()
}
