//! A gateway's saved cluster configuration and evictions, and the bodies of admin requests.
//!
//! The inputs get valid tags, so they are those of a faulty or newer gateway.

use std::path::Path;

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit, Nonce};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec;
use pumice_gateway::{ClusterKeys, ConfigAction, Controller};
use pumice_node::admin::{EvictionRequest, TracePage, TraceRequest};
use pumice_node::config::SharedKeys;
use pumice_sim::{SECOND, TestCluster};
use pumice_wire::codec::Field;
use pumice_wire::{CopyHeader, Instant};

use crate::tampering::derive_key;

pub const GOLDEN_COPY: &[u8] = include_bytes!("../../../golden/v3/cluster-config.bin");
const COPY_TAG_LENGTH: usize = 16;

/// Those of the golden files.
fn create_keys() -> ClusterKeys {
    ClusterKeys::from_seed([1; 32])
}

fn create_cipher() -> Aes128GcmSiv {
    let key = derive_key(&create_keys().cluster_secret, "pumice v3 configuration");
    Aes128GcmSiv::new(&key.into())
}

/// The header of `copy`, and the rest.
fn split_copy(copy: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut body = copy;
    CopyHeader::read(&mut body).ok()?;
    Some(copy.split_at(copy.len() - body.len()))
}

fn create_cluster() -> TestCluster {
    let mut cluster = TestCluster::new();
    cluster.settings.keys = create_keys();
    cluster
}

/// A controller before its first turn.
fn create_controller() -> Controller {
    let cluster = create_cluster();
    Controller::new(
        cluster.gateway_config.clone(),
        cluster.settings.clone(),
        [0; 32],
        Instant::ZERO,
    )
    .expect("the settings are valid")
}

/// Runs a gateway that `prepare` has changed with a peer and a backend, and rolls its configuration back.
/// A new gateway must restore whatever it saves.
fn run_cluster(prepare: impl FnOnce(&mut Controller, Instant)) {
    let mut cluster = create_cluster();
    let [gateway] = cluster.add_gateways();
    cluster.update_gateway(gateway, |gateway, now| {
        prepare(&mut gateway.controller, now)
    });
    cluster.add_gateways::<1>();
    cluster.add_backend(1);
    for action in [ConfigAction::Rollback(1), ConfigAction::ResetRetiredFlows] {
        cluster.run_for(SECOND / 2);
        cluster.update_gateway(gateway, |gateway, now| {
            let (controller, mut successor) = (&mut gateway.controller, create_controller());
            controller.inspect().get_config_status(now);
            controller.inspect().list_config_history();
            if let Some(bytes) = controller.poll_config_to_save() {
                (successor.restore_config(now, &bytes)).expect("a saved configuration is valid");
            }
            let bytes = controller.inspect().encode_evictions();
            (successor.restore_evictions(now, &bytes)).expect("saved evictions are valid");
            let _ = controller.update_config(now, &action.into());
        });
    }
    cluster.run_for(SECOND / 2);
}

/// The input is the header of a copy and its JSON.
pub fn restore_config(input: &[u8]) {
    let Some((header, json)) = split_copy(input) else {
        return;
    };
    let mut body = compress_to_vec(json, 1);
    let tag = create_cipher().encrypt_in_place_detached(&Nonce::default(), header, &mut body);
    let copy = [header, &body, &tag.expect("the body is short")].concat();
    if create_controller()
        .restore_config(Instant::ZERO, &copy)
        .is_ok()
    {
        run_cluster(|controller, now| {
            (controller.restore_config(now, &copy)).expect("another gateway has restored it")
        });
    }
}

/// The golden copy, and a short one with a retired entry.
pub fn create_config_corpus() -> Vec<Vec<u8>> {
    let mut cluster = create_cluster();
    let [gateway] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    let mut shared = cluster.settings.shared.clone();
    shared.services.truncate(1);
    let short_copy = cluster.update_gateway(gateway, |gateway, now| {
        let update = ConfigAction::Apply(shared).into();
        gateway.controller.update_config(now, &update).ok()?;
        gateway.controller.poll_config_to_save()
    });
    let short_copy = short_copy.flatten().expect("the update is valid");
    let decrypt_copy = |copy: &[u8]| {
        let (header, rest) = split_copy(copy).expect("the copy has a header");
        let (body, tag) = rest.split_at(rest.len() - COPY_TAG_LENGTH);
        let mut body = body.to_vec();
        (create_cipher().decrypt_in_place_detached(
            &Nonce::default(),
            header,
            &mut body,
            tag.into(),
        ))
        .expect("the copy has the key of the target");
        [
            header,
            &decompress_to_vec(&body).expect("the body is compressed"),
        ]
        .concat()
    };
    [GOLDEN_COPY, &short_copy].map(decrypt_copy).into()
}

/// The input is the file without its tag.
pub fn restore_evictions(input: &[u8]) {
    let key = blake3::derive_key("pumice v3 eviction file", &create_keys().hash_secret.0);
    let file = [input, blake3::keyed_hash(&key, input).as_bytes()].concat();
    run_cluster(|controller, now| {
        let result = controller.restore_evictions(now, &file);
        assert_eq!(result.is_ok(), input.starts_with(&[1]));
    });
}

pub fn create_eviction_corpus() -> Vec<Vec<u8>> {
    let file = include_bytes!("../../../golden/v3/evictions.bin");
    vec![file[..file.len() - blake3::OUT_LEN].into()]
}

/// The keys that a gateway has accepted in `PUT /config` must be valid again as `GET /config` returns them.
pub fn apply_request_body(input: &[u8]) {
    let _ = serde_json::from_slice::<EvictionRequest>(input);
    let _ = serde_json::from_slice::<TraceRequest>(input);
    let _ = serde_json::from_slice::<TracePage>(input);
    let path = Path::new("body");
    let keys = serde_json::from_slice::<SharedKeys>(input).ok();
    let Some(shared) = keys.and_then(|keys| keys.build_config(path).ok()) else {
        return;
    };
    run_cluster(|controller, now| {
        let _ = controller.update_config(now, &ConfigAction::Apply(shared).into());
        let keys = SharedKeys::from(&controller.get_settings().shared);
        keys.format_toml().expect("accepted keys can be printed");
        keys.build_config(path).expect("accepted keys stay valid");
    });
}

pub fn create_request_corpus() -> Vec<Vec<u8>> {
    let mut controller = create_controller();
    let default_keys = SharedKeys::from(&controller.get_settings().shared);
    (controller.restore_config(Instant::ZERO, GOLDEN_COPY)).expect("the golden copy is valid");
    let golden_keys = SharedKeys::from(&controller.get_settings().shared);
    let mut corpus = Vec::from(
        [default_keys, golden_keys].map(|keys| serde_json::to_vec(&keys).expect("keys are JSON")),
    );
    corpus.extend([r#"{"zone":"a"}"#, r#"{"id":1,"client":"192.0.2.9"}"#].map(Vec::from));
    corpus
}
