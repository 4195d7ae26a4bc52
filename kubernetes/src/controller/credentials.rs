//! The agents' credentials, which spare the nodes the cluster's key file.

use std::collections::BTreeMap;

use anyhow::Context as _;
use k8s_openapi::ByteString;
use k8s_openapi::api::core::v1::Secret;
use kube::Api;
use kube::api::{ObjectMeta, Patch, PatchParams};
use pumice_config::{CredentialFile, CredentialKind, ExistingFile};
use pumice_gateway::issue_group_credential;

use super::{Arguments, CONTROLLER_NAME, Context, REQUEST_TIMEOUT};
use crate::settings::{MAX_GROUP, format_credential_name, list_service_claims};

/// Writes the credential of each group to the Secret. It reads the key file again, and so follows a rotation.
pub fn publish_credentials(context: &Context, arguments: &Arguments) -> anyhow::Result<()> {
    let keys = pumice_node::keys::load_keys(&arguments.key_file)?;
    let (directory, mut files) = (tempfile::tempdir()?, BTreeMap::new());
    // An agent needs the credential of a removed rule to reset that rule's connections.
    for group in 0..=MAX_GROUP {
        let claims = context.settings.build_group_claims(group);
        let file = CredentialFile {
            credential: CredentialKind::Group(issue_group_credential(&keys.cluster_secret, claims)),
            service_names: list_service_claims(group),
        };
        let name = format_credential_name(group);
        let path = directory.path().join(&name);
        file.save(&path, ExistingFile::Refuse)?;
        files.insert(name, ByteString(std::fs::read(path)?));
    }
    let patch = Patch::Apply(Secret {
        metadata: ObjectMeta {
            name: Some(arguments.credential_secret.clone()),
            ..ObjectMeta::default()
        },
        data: Some(files),
        ..Secret::default()
    });
    let (name, parameters) = (
        &arguments.credential_secret,
        PatchParams::apply(CONTROLLER_NAME).force(),
    );
    let api = Api::<Secret>::default_namespaced(context.server.client.clone());
    (context.server)
        .send_request(REQUEST_TIMEOUT, api.patch(name, &parameters, &patch))
        .with_context(|| format!("cannot write the Secret {name}"))?;
    Ok(())
}
