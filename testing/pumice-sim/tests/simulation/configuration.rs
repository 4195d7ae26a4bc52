//! Changes of the cluster configuration, through the API and through the gateways' files.

mod acceptance;
mod changed_files;
mod conflicts;
mod discovery;
mod egress_edits;
mod last_runs;
mod releases;
mod removals;
mod restarts;
mod transfers;
mod udp_conflicts;

use pumice_gateway::{
    ConfigAction, ConfigStatus, ConfigUpdate, ConfigVersion, Controller, OutsideRoute, Settings,
    SettingsError, SharedConfig,
};
use pumice_sim::{
    Connection, End, FilterAction, ProcessId, RuleId, SECOND, SERVER, SERVICE, TestCluster,
};
use pumice_wire::{InnerAddress, Instant, ServiceId};

use crate::plain_site::Site;

/// Longer than the time from an entry's last flow to its release.
const RELEASE_TIME: u64 = 7 * SECOND;

fn rename_service(settings: &mut Settings) {
    settings.services[0].service_id = ServiceId::from_name("api");
}

fn add_routes(cluster: &mut TestCluster, route_count: u8) {
    let underlay = cluster.create_address(9, 1);
    (cluster.settings.routes).extend((0..route_count).map(|index| OutsideRoute {
        prefix: format!("100.64.{index}.0/24").parse().unwrap(),
        underlay,
    }));
}

fn create_inbound_site() -> (Site, Connection) {
    let mut site = Site::new();
    let ends = [site.peer, site.cluster.add_backend(1)];
    let connection = site.connect_ends(ends, SERVICE);
    (site, connection)
}

fn create_outbound_site() -> (Site, Connection) {
    let mut site = Site::new();
    let ends = [site.cluster.add_client(40), site.peer];
    let connection = site.connect_ends(ends, site.get_server_address());
    (site, connection)
}

/// The pool has one port, so a second server would give its first flow the tuple of the returned one.
fn create_routed_site(route_count: u8) -> (Site, Connection) {
    let mut site = Site::with_config(|cluster| {
        cluster.settings.public_ports = 2000..=2000;
        add_routes(cluster, route_count);
    });
    let ends = [site.cluster.add_client(1), site.cluster.add_server()];
    let connection = site.connect_ends(ends, SERVER);
    (site, connection)
}

impl Site {
    fn connect_ends(&mut self, ends: [ProcessId; 2], destination: InnerAddress) -> Connection {
        self.cluster.wait_until_ready();
        let index = self.cluster.get_endpoint(ends[1]).unwrap().flows.len();
        let opener = self.cluster.start_connect(ends[0], 0, destination);
        self.cluster.run_for(2 * SECOND);
        let acceptor = End {
            process: ends[1],
            index,
        };
        self.cluster.exchange(opener, acceptor);
        Connection { opener, acceptor }
    }

    /// Starts a second outside server for `address`, and returns its socket.
    fn add_other_server(&mut self, address: InnerAddress) -> std::net::SocketAddr {
        let via = self.cluster.create_address(9, 2);
        let server = self.cluster.start_endpoint(0, via);
        self.cluster.listen(server, address.port, None);
        via
    }

    fn call_gateway<R>(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Controller, Instant) -> R,
    ) -> R {
        let result = (self.cluster).update_gateway(self.gateways[index], |gateway, now| {
            call(&mut gateway.controller, now)
        });
        result.unwrap()
    }

    /// Gives the gateway `cluster.settings` as its file.
    fn reload_gateway(&mut self, index: usize) -> Result<(), SettingsError> {
        let settings = self.cluster.settings.clone();
        self.call_gateway(index, |controller, now| {
            controller.replace_settings(now, settings)
        })
    }

    fn update_config(
        &mut self,
        index: usize,
        update: impl Into<ConfigUpdate>,
    ) -> Result<ConfigVersion, SettingsError> {
        self.call_gateway(index, |controller, now| {
            controller.update_config(now, &update.into())
        })
    }

    /// Applies an edit of the configuration in force at that gateway. No file changes.
    fn apply_edit(
        &mut self,
        index: usize,
        edit: impl FnOnce(&mut Settings),
    ) -> Result<ConfigVersion, SettingsError> {
        let mut settings =
            self.call_gateway(index, |controller, _| controller.get_settings().clone());
        edit(&mut settings);
        self.update_config(index, ConfigAction::Apply(settings.shared))
    }

    fn get_status(&mut self, index: usize) -> ConfigStatus {
        self.call_gateway(index, |controller, now| {
            controller.inspect().get_config_status(now)
        })
    }

    fn count_retired(&mut self) -> [usize; 2] {
        [0, 1].map(|index| self.get_status(index).retired.len())
    }

    fn count_refusals(&self) -> usize {
        let gateways = self.cluster.iter_gateways();
        (gateways.filter_map(|gateway| gateway.controller.inspect().get_start_refusal())).count()
    }

    /// The gateway has no saved state.
    fn restart_gateway(&mut self, index: usize) {
        self.gateways[index] = self.cluster.restart_gateway(self.gateways[index]);
        self.cluster.wait_until_ready();
    }

    fn restart_all_gateways(&mut self) {
        self.cluster.kill(self.gateways[1]);
        self.gateways[0] = self.cluster.restart_gateway(self.gateways[0]);
        self.restart_gateway(1);
        self.cluster.run_for(2 * SECOND);
    }

    /// Restarts both gateways at once, each with what it has saved.
    fn restart_all_from_disks(&mut self) {
        let disks =
            [0, 1].map(|index| self.call_gateway(index, |own, _| own.poll_config_to_save()));
        self.cluster.kill(self.gateways[1]);
        for (index, disk) in disks.into_iter().enumerate() {
            self.gateways[index] = self.cluster.restart_gateway(self.gateways[index]);
            (self.call_gateway(index, |own, now| own.restore_config(now, &disk.unwrap()))).unwrap();
        }
        self.cluster.run_for(2 * SECOND);
    }

    /// Drops every datagram from and to the gateway.
    fn isolate_gateway(&mut self, index: usize) -> RuleId {
        let ip = self.cluster.get_address(self.gateways[index]).ip();
        (self.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source.ip() == ip || datagram.destination.ip() == ip
        })
    }

    #[track_caller]
    fn assert_in_force(&self, expected: &SharedConfig) {
        for gateway in self.cluster.iter_gateways() {
            assert_eq!(expected.list_changes(gateway.controller.get_settings()), []);
        }
    }

    #[track_caller]
    fn assert_request_arrives(&mut self, Connection { opener, acceptor }: Connection) {
        let length = self.cluster.get_flow(acceptor).received.len();
        self.cluster.send(opener, b"request");
        self.cluster.run_for(5 * SECOND);
        let received = &self.cluster.get_flow(acceptor).received[length..];
        assert!(received == b"request", "the request has not arrived");
        self.cluster.exchange(acceptor, opener);
    }

    /// Checks that the flow of `opener`, if it was accepted, has another public tuple than `connection`.
    #[track_caller]
    fn assert_tuples_differ(&self, opener: End, connection: Connection) {
        let get_tuple = |end| self.cluster.get_flow(end).tuple;
        assert_ne!(
            self.cluster.find_acceptor(opener).and_then(get_tuple),
            get_tuple(connection.acceptor),
            "two flows share a public tuple"
        );
    }

    #[track_caller]
    fn assert_connection_is_refused(&mut self, opener: ProcessId, destination: InnerAddress) {
        let opener = self.cluster.start_connect(opener, 0, destination);
        self.cluster.run_for(2 * SECOND);
        assert!(self.cluster.get_flow(opener).error.is_some());
    }
}
