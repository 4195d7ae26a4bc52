//! The parsers of files: configurations, keys, credentials, scenarios, histories and flow logs.

use std::fs;
use std::path::Path;
use std::time::Duration;

use jiff::Timestamp;
use pumice::EndpointConfig;
use pumice_check::{Scenario, StreamEnd, StreamWriter, decode_stream};
use pumice_config::{CredentialFile, CredentialKind, ExistingFile};
use pumice_gateway::{ClusterKeys, issue_credential};
use pumice_node::config::{CONFIG_TEMPLATE, NodeConfig, SiteFile};
use pumice_node::flow_log::TupleHistory;
use pumice_node::keys::{load_keys, save_keys};
use pumice_sim::TestCluster;
use tempfile::NamedTempFile;

/// The first byte chooses the kind of file. An error must name the file, and a gateway
/// configuration that loads must load again after it is saved.
pub fn parse_config(input: &[u8]) {
    let Some((kind, text)) = input.split_first() else {
        return;
    };
    let file = NamedTempFile::new().expect("the temporary directory is writable");
    let path = file.path();
    fs::write(path, text).expect("the file is writable");
    let result = match kind % 6 {
        0 => NodeConfig::load(path).map(|config| {
            config
                .save(path)
                .expect("a loaded configuration can be saved");
            NodeConfig::load(path).expect("a saved configuration loads");
        }),
        1 => EndpointConfig::load(path).map(drop),
        2 => load_keys(path).map(drop),
        3 => CredentialFile::load(path).map(drop),
        4 => Scenario::load(path).map(drop),
        _ => SiteFile::load(path).and_then(|file| file.shared_keys.build_config(path).map(drop)),
    };
    if let Err(error) = result {
        assert!(
            error.to_string().contains(&*path.to_string_lossy()),
            "{error}"
        );
    }
}

pub fn create_config_corpus() -> Vec<Vec<u8>> {
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let [key_path, credential_path] =
        ["keys", "credential"].map(|name| directory.path().join(name));
    let keys = ClusterKeys::from_seed([1; 32]);
    save_keys(&key_path, &keys, ExistingFile::Refuse).expect("the file is new");
    let credential_file = CredentialFile {
        credential: CredentialKind::Endpoint(issue_credential(
            &keys.cluster_secret,
            TestCluster::create_claims(1),
        )),
        service_names: vec!["web".into()],
    };
    (credential_file.save(&credential_path, ExistingFile::Refuse)).expect("the file is new");
    let read_file = |path: &Path| fs::read_to_string(path).expect("the file exists");
    // Drops the prose, and turns the examples in comments into settings.
    let uncommented: String = (CONFIG_TEMPLATE.split_inclusive('\n'))
        .map(|line| line.trim_start_matches(['#', ' ']))
        .filter(|line| line.starts_with('[') || line.split(' ').nth(1) == Some("="))
        .collect();
    let endpoint_text = "gateways = ['a.example:1', '[::1]:2']\ninner_addresses = ['10.0.0.1']\n\
                         user_timeout = '2s'\npath_mtu = 1500\n";
    let mut corpus = vec![
        format!("\0{CONFIG_TEMPLATE}"),
        format!("\0{uncommented}"),
        format!("\x05{uncommented}"),
        format!("\x01{endpoint_text}"),
        format!("\x02{}", read_file(&key_path)),
        format!("\x03{}", read_file(&credential_path)),
    ];
    let scenarios = [
        include_str!("../../../scenarios/smoke.toml"),
        include_str!("../../../scenarios/churn.toml"),
        include_str!("../../../scenarios/storm-ecmp.toml"),
    ];
    corpus.extend(scenarios.map(|text| format!("\x04{text}")));
    corpus.into_iter().map(String::into_bytes).collect()
}

/// The records that decode must make a complete stream of as many records.
pub fn parse_history(input: &[u8]) {
    let (mut writer, mut record_count) = (StreamWriter::new(Vec::new()), 0);
    decode_stream(input, |record| {
        writer.append(&record).expect("a decoded record encodes");
        record_count += 1;
    });
    let stream = writer.finish().expect("a vector takes every write");
    let end = decode_stream(&stream, |_| record_count -= 1);
    assert_eq!((end, record_count), (StreamEnd::Complete, 0));
}

/// One stream for each kind of record, whose fields are all zero.
pub fn create_history_corpus() -> Vec<Vec<u8>> {
    let mut header = StreamWriter::new(Vec::new())
        .finish()
        .expect("a vector takes every write");
    header.truncate(
        header
            .iter()
            .position(|&byte| byte == b'\n')
            .expect("the header is a line")
            + 1,
    );
    (0..8)
        .map(|kind| [&header[..], &[0, kind], &[0; 100]].concat())
        .collect()
}

/// The public sources of the flows in the golden logs.
const PUBLIC_SOURCES: [([u8; 4], u16); 2] = [([203, 0, 113, 0], 7449), ([203, 0, 113, 16], 25216)];

/// An error must name the file.
pub fn query_flow_log(input: &[u8]) {
    let file = NamedTempFile::new().expect("the temporary directory is writable");
    let paths = [file.path().to_owned()];
    fs::write(&paths[0], input).expect("the file is writable");
    let flow_time = "2027-01-10T12:14:56.8Z".parse().expect("the time is valid");
    for source in PUBLIC_SOURCES {
        match TupleHistory::load(&paths, source.into()) {
            Ok(history) => {
                for time in [Timestamp::MIN, flow_time, Timestamp::MAX] {
                    history.find_holders(time, None, Duration::from_secs(1));
                }
            }
            Err(error) => assert!(error.to_string().contains(&*paths[0].to_string_lossy())),
        }
    }
}

pub fn create_flow_log_corpus() -> Vec<Vec<u8>> {
    let logs: [&[u8]; _] = [
        include_bytes!("../../../golden/v1/flow-log.jsonl"),
        include_bytes!("../../../golden/v3/udp-flow-log.jsonl"),
        include_bytes!("../../../golden/v3/outcome-flow-log.jsonl"),
    ];
    let mut corpus = Vec::from(logs.map(Vec::from));
    corpus.push(logs[1..].concat().repeat(2));
    corpus
}
