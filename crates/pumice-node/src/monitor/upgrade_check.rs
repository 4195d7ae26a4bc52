//! Checks a start against peers that announce no plan, by the shared settings that they report.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_io::read_clock;

use crate::config::SharedSettings;
use crate::runtime::{Node, RequestError};

/// The release that announces no plan. The digest of a later one is only lost or late.
const VERSION_WITHOUT_PLAN: &str = "0.3.0";

#[derive(Default)]
pub(super) struct UpgradeCheck {
    /// By data address. A peer's later reload must not be taken for the plan that flows depend on.
    first_hashes: BTreeMap<SocketAddr, String>,
}

impl UpgradeCheck {
    /// Makes the check once such a peer's settings have arrived. One that has this gateway's settings ends it.
    pub async fn compare_with_peers(&mut self, node: &Node) -> Result<(), RequestError> {
        let reports = node.control.call(|control| {
            let peers = control.controller.list_peers_without_plan().into_iter();
            Vec::from_iter(peers.filter_map(|peer| {
                let (_, summary) = control.reports.summaries.get(&peer.data_address)?;
                let settings = control.reports.settings.get(&summary.settings_hash);
                (summary.version == VERSION_WITHOUT_PLAN)
                    .then(|| (peer, summary.settings_hash.clone(), settings.cloned()))
            }))
        });
        let (reports, config) = (reports.await?, node.get_config());
        if reports.is_empty() {
            return Ok(());
        }
        let own_hash = SharedSettings::new(&config).compute_hash();
        let mut reference = None;
        for (peer, hash, settings) in reports {
            let first_hash = (self.first_hashes.entry(peer.data_address)).or_insert(hash.clone());
            if *first_hash == own_hash {
                return (node.control)
                    .call(move |control| control.controller.confirm_start(read_clock(), peer))
                    .await;
            }
            reference = reference.or(Some(peer).zip(settings).filter(|_| *first_hash == hash));
        }
        let Some((peer, settings)) = reference else {
            return Ok(());
        };
        let path = node.config_path.clone();
        let load_settings = move || {
            settings
                .build_config(&config)
                .ok()?
                .load_settings(&path)
                .ok()
        };
        if let Ok(Some(running)) = tokio::task::spawn_blocking(load_settings).await {
            (node.control.call(move |control| {
                (control.controller).check_start_against(read_clock(), peer, running)
            }))
            .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pumice_config::ExistingFile;
    use pumice_wire::GatewayInfo;

    use super::super::{collect_status, summary::build_summary};
    use super::*;
    use crate::config::NodeConfig;
    use crate::keys::{generate_keys, save_keys};
    use crate::reports::Report;

    #[tokio::test]
    async fn start_keeps_the_route_of_a_peer_that_announces_no_plan() {
        check_start_beside_peer(2, "0.3.0").await;
    }

    /// Plan backups, which such a peer does not replace, then no longer count.
    #[tokio::test]
    async fn peer_with_the_same_settings_and_no_plan_ends_the_start_check() {
        check_start_beside_peer(1, "0.3.0").await;
    }

    /// After a restart of all gateways, the peer's file is as unchecked as the starting gateway's.
    #[tokio::test]
    async fn summary_that_precedes_the_plan_digest_does_not_end_the_start_check() {
        check_start_beside_peer(1, env!("CARGO_PKG_VERSION")).await;
    }

    /// The `via` is 127.0.0.1 at the peer, and ends in `own_host` at the starting gateway.
    async fn check_start_beside_peer(own_host: u8, peer_version: &str) {
        let directory = tempfile::tempdir().unwrap();
        let [old_config, config] = [1, own_host].map(|host| NodeConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            key_file: directory.path().join("keys.toml"),
            workers: 1,
            ..toml::from_str(&format!(
                "public.addresses = ['203.0.113.1']
                routes = [{{prefix = '198.18.0.0/15', via = '127.0.0.{host}:7400'}}]"
            ))
            .unwrap()
        });
        save_keys(&config.key_file, &generate_keys(), ExistingFile::Refuse).unwrap();
        let (exit_sender, _exits) = tokio::sync::mpsc::unbounded_channel();
        let path = directory.path().join("gateway.toml");
        let node = Node::start(&config, &path, &exit_sender).unwrap();
        let status = collect_status(&node).await.unwrap();
        let mut summary = build_summary(&node, &status, &status).await.unwrap();
        let old_settings = SharedSettings::new(&old_config);
        summary.settings_hash = old_settings.compute_hash();
        summary.version = peer_version.into();
        let peer_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = peer_socket.local_addr().unwrap();
        let add_peer = node.control.call(move |control| {
            let peer = GatewayInfo {
                data_address: address,
                control_address: address,
                ..control.controller.get_info()
            };
            control.controller.set_peers(read_clock(), [peer]);
            let pages = Report::split_settings(&old_settings);
            for report in pages.into_iter().chain([Report::Summary(summary)]) {
                (control.reports).insert_report(read_clock(), address, report);
            }
        });
        add_peer.await.unwrap();

        let mut check = UpgradeCheck::default();
        check.compare_with_peers(&node).await.unwrap();
        let result = node.control.call(|control| {
            let controller = &control.controller;
            (
                controller.list_peers_without_plan().is_empty(),
                controller.get_settings().routes.clone(),
                controller.get_start_refusal(),
            )
        });
        let (is_final, routes, refusal) = result.await.unwrap();
        assert_eq!(routes, old_config.load_settings(&path).unwrap().routes);
        assert_eq!(refusal.is_some(), own_host != 1);
        assert_eq!(is_final, peer_version == VERSION_WITHOUT_PLAN);
    }
}
