//! `pumice config`, the API behind it, and files as differences from the cluster configuration.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;

use pumice::RefuseReason;
use pumice_io::Signal;
use pumice_node::config::{NodeConfig, ServiceConfig, SharedKeys};
use pumice_testbed::wait_until;

use super::{Site, start_site};
use crate::fixture::SERVICE_NAME;
use crate::monitoring::wait_for_metric;

/// Another address of the site's service.
pub fn create_service(host: u8) -> ServiceConfig {
    ServiceConfig::new(SERVICE_NAME, SocketAddr::from(([192, 0, 2, host], 443)))
}

impl Site {
    pub fn fetch_shared_keys(&self, index: usize) -> SharedKeys {
        toml::from_str(&self.run_command(index, "config show", 0)).unwrap()
    }

    /// Writes the keys of gateway `index` with `edit`, and returns the arguments that apply them.
    pub fn prepare_update(&self, index: usize, edit: impl FnOnce(&mut SharedKeys)) -> String {
        let (mut keys, path) = (self.fetch_shared_keys(index), self.get_path("site.toml"));
        edit(&mut keys);
        std::fs::write(&path, keys.format_toml().unwrap()).unwrap();
        format!("config apply {}", path.display())
    }

    pub fn apply_edit(&self, index: usize, edit: impl FnOnce(&mut SharedKeys)) -> String {
        self.run_command(index, &self.prepare_update(index, edit), 0)
    }

    pub fn list_generations(&self, index: usize) -> Vec<u64> {
        let text = self.run_command(index, "config history", 0);
        let parse_line = |line: &str| line.split(' ').next().unwrap().parse().unwrap();
        text.lines().map(parse_line).collect()
    }

    /// Rewrites the file of gateway `index`.
    pub fn edit_file(&mut self, index: usize, edit: impl FnOnce(&mut NodeConfig)) {
        let path = self.fixture.cluster.get_config_path(index);
        let config = self.fixture.cluster.get_gateway_config_mut(index);
        edit(config);
        config.save(&path).unwrap();
    }

    /// Waits until every running gateway has `generation`, and checks its keys with `is_expected`.
    #[track_caller]
    fn wait_for_keys(&self, generation: u64, is_expected: impl Fn(&SharedKeys) -> bool) {
        for index in self.list_gateways() {
            wait_until("the gateway has the generation", || {
                self.list_generations(index).last() >= Some(&generation)
            });
            let keys = self.fetch_shared_keys(index);
            assert!(is_expected(&keys), "{keys:?}");
            assert_eq!(self.list_generations(index).last(), Some(&generation));
        }
    }

    /// Returns the status code, the `ETag` and the body.
    fn send_request(&self, line: &str, header: &str, body: &str) -> (u16, String, String) {
        let mut stream = UnixStream::connect(self.get_path("gateway-0.sock")).unwrap();
        let length = body.len();
        let request = format!("{line} HTTP/1.0\r\n{header}Content-Length: {length}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        let tag = head.lines().find_map(|line| line.strip_prefix("etag: "));
        let code = head.split(' ').nth(1).unwrap().parse().unwrap();
        (code, tag.unwrap_or_default().into(), body.into())
    }
}

#[test]
fn update_and_rollback_reach_every_live_gateway_and_break_no_flow() {
    let mut site = start_site(2, |_| {});
    let (load, service) = (site.start_load(), create_service(2));
    let first_keys = site.fetch_shared_keys(0);
    let update = site.prepare_update(0, |keys| keys.services.push(service.clone()));
    let output = site.run_command(0, &format!("{update} --dry-run"), 0);
    assert!(output.contains("+ services[192.0.2.2:443] = "), "{output}");
    assert_eq!(site.list_generations(0), [1]);

    site.fixture.cluster.kill_gateway(2).unwrap();
    site.run_command(0, &update, 0);
    assert_eq!(site.list_generations(1), [1, 2]);
    let mut flow = site.open_flow(&site.client, service.address).unwrap();
    assert!(site.run_command(1, &update, 0).contains("No key differs"));

    // Its file lacks the service.
    site.fixture.cluster.restart_gateway(2).unwrap();
    assert_eq!(site.list_generations(2), [1, 2]);
    site.run_command(2, "config rollback 9", 2);
    site.run_command(2, "config rollback 1", 0);
    site.wait_for_keys(3, |keys| *keys == first_keys);
    site.assert_refused(&site.client, service.address, RefuseReason::NoRoute);
    wait_for_metric(&site.fixture, 0, "pumice_config_generation", 3.0);
    site.finish_load(load);
    site.run(flow.exchange()).unwrap();
    site.wait_for_keys(3, |keys| *keys == first_keys);
}

#[test]
fn invalid_file_is_refused_with_its_cause() {
    let site = start_site(0, |_| {});
    let (text, path) = (
        site.run_command(0, "config show", 0),
        site.get_path("site.toml"),
    );
    let service = "[[services]]\nname = 'a'\naccess = 'public'\n";
    let own_address = site.fixture.cluster.get_data_addresses()[0];
    for (text, expected) in [
        (String::new(), "has no keys"),
        ("workers = 2".into(), "expected at least one of"),
        (format!("service = 1\n{text}"), "unknown field `service`"),
        (format!("{text}{service}"), "missing field `address`"),
        (
            format!("{text}{service}address = '192.0.2.1:80'"),
            "listed twice",
        ),
        (
            format!("{text}{service}address = '192.0.2.1:0'"),
            "services[1].address",
        ),
        (
            format!("{text}[[routes]]\nprefix = '198.18.0.0/15'\nvia = '{own_address}'"),
            "is an address of this gateway",
        ),
        (
            format!("{text}[plain]\n[[egress]]\ninner = '10.0.0.1'\npublic = '198.51.100.1'"),
            "need a `[plain]` table",
        ),
    ] {
        std::fs::write(&path, text).unwrap();
        let output = site.run_command(0, &format!("config apply {}", path.display()), 2);
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(site.list_generations(0), [1]);
}

#[test]
fn put_needs_the_version_of_its_if_match() {
    let site = start_site(0, |_| {});
    let (_, tag, body) = site.send_request("GET /config", "", "");
    let header = format!("If-Match: {tag}\r\n");
    let edit_body = |id| {
        body.replace(
            "\"revoked_endpoints\":[]",
            &format!("\"revoked_endpoints\":[{id}]"),
        )
    };
    for (header, body, expected) in [
        (header.as_str(), body[..body.len() - 1].to_owned(), 400),
        (&header, "{}".into(), 422),
        (&header, body.replace("routes", "listen"), 422),
        (&header, edit_body(0), 422),
        ("If-Match: \"1\"\r\n", edit_body(7), 412),
        (&header, body.clone(), 200),
        (&header, edit_body(7), 200),
        (&header, edit_body(8), 412),
    ] {
        let (code, _, text) = site.send_request("PUT /config", header, &body);
        assert_eq!(code, expected, "{header}{body}: {text}");
    }
    let update = site.prepare_update(0, |keys| keys.revoked_endpoints.clear());
    site.run_command(
        0,
        &format!("{update} --if-match {}", tag.trim_matches('"')),
        1,
    );
    site.wait_for_keys(2, |keys| keys.revoked_endpoints == [7]);
}

#[test]
fn same_edit_of_every_file_makes_one_generation_and_keeps_an_applied_change() {
    let mut site = start_site(1, |_| {});
    let load = site.start_load();
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    let add_service = |config: &mut NodeConfig| config.services.push(create_service(2));
    site.fixture.cluster.edit_configs(add_service).unwrap();
    let output = site.run_command(0, "reload", 0);
    assert!(output.contains("services"), "{output}");
    site.fixture.cluster.signal_gateway(1, Signal::HUP).unwrap();
    wait_for_metric(&site.fixture, 1, "pumice_config_reloads_total", 1.0);
    site.fixture.cluster.restart_gateway(2).unwrap();
    site.run_command(0, "status --wait-for-agreement 90s", 0);
    site.wait_for_keys(3, |keys| {
        keys.services.len() == 2 && keys.revoked_endpoints == [7]
    });

    // The first file is in the history, and a reload still returns to it.
    (site
        .fixture
        .cluster
        .edit_configs(|config| config.services.truncate(1)))
    .unwrap();
    site.reload_gateways();
    site.wait_for_keys(4, |keys| {
        keys.services.len() == 1 && keys.revoked_endpoints == [7]
    });

    // A restart alone applies a new file.
    (site
        .fixture
        .cluster
        .edit_configs(|config| config.drained_endpoints.push(9)))
    .unwrap();
    site.finish_load(load);
    site.wait_for_keys(5, |keys| {
        keys.drained_endpoints == [9] && keys.revoked_endpoints == [7]
    });
}

#[test]
fn file_removes_a_revocation_only_with_if_match() {
    let site = start_site(0, |_| {});
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    let update = site.prepare_update(1, |keys| keys.revoked_endpoints = vec![8]);
    let output = site.run_command(1, &update, 0);
    assert!(output.contains("lacks the revocations of 7,"), "{output}");
    site.wait_for_keys(3, |keys| keys.revoked_endpoints == [7, 8]);
    let (_, tag, _) = site.send_request("GET /config", "", "");
    site.run_command(
        0,
        &format!("{update} --if-match {}", tag.trim_matches('"')),
        0,
    );
    site.wait_for_keys(4, |keys| keys.revoked_endpoints == [8]);
}

/// The same restarts would follow from an old image, which must not take the cluster back.
#[test]
fn restart_without_saved_state_reverts_no_file_and_a_reload_says_so() {
    let mut site = start_site(1, |_| {});
    for drained_ids in [vec![9], vec![]] {
        let edit = |config: &mut NodeConfig| config.drained_endpoints = drained_ids.clone();
        site.fixture.cluster.edit_configs(edit).unwrap();
        (0..3).for_each(|index| site.fixture.cluster.restart_gateway(index).unwrap());
        site.wait_for_keys(2, |keys| keys.drained_endpoints == [9]);
    }
    let output = site.run_command(0, "reload", 0);
    assert!(output.contains("another file stay in force"), "{output}");
    let path = site.fixture.cluster.get_config_path(0);
    site.run_command(0, &format!("config apply {}", path.display()), 0);
    site.wait_for_keys(3, |keys| keys.drained_endpoints.is_empty());
}

#[test]
fn reload_names_an_entry_that_an_update_has_changed_otherwise() {
    let mut site = start_site(0, |_| {});
    site.apply_edit(0, |keys| keys.services[0].fail_open = Some(false));
    site.edit_file(0, |config| {
        config.services[0].allowed_sources = Some(Vec::new())
    });
    let output = site.run_command(0, "reload", 2);
    assert!(output.contains("services[192.0.2.1:80]"), "{output}");
    let services = site.fetch_shared_keys(0).services;
    site.edit_file(0, |config| config.services = services.clone());
    site.run_command(0, "reload", 0);
    assert_eq!(site.fetch_shared_keys(0).services, services);
}

#[test]
fn gateway_without_shared_keys_joins_and_removes_nothing() {
    let mut site = start_site(1, |_| {});
    let expected = site.fetch_shared_keys(0);
    (site
        .fixture
        .cluster
        .edit_configs(|config| config.set_shared_keys(SharedKeys::default())))
    .unwrap();
    site.fixture.cluster.add_gateway().unwrap();
    let output = site.run_command(0, "reload", 0);
    assert!(
        output.contains("changes them: public, services"),
        "{output}"
    );
    site.reload_gateways();
    site.wait_for_keys(1, |keys| *keys == expected);
}

#[test]
fn endpoints_restore_the_configuration_after_all_gateways_restart_with_old_files() {
    let mut site = start_site(1, |_| {});
    site.apply_edit(0, |keys| keys.services.push(create_service(2)));
    let mut flow = site
        .open_flow(&site.client, create_service(2).address)
        .unwrap();
    // The backend fetches its copy after its next heartbeat.
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..3).for_each(|index| site.fixture.cluster.kill_gateway(index).unwrap());
    (0..3).for_each(|index| site.fixture.cluster.restart_gateway(index).unwrap());
    site.wait_for_keys(2, |keys| keys.services.len() == 2);
    site.run(flow.exchange()).unwrap();
}
