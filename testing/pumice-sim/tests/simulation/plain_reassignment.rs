//! A service address or an endpoint that passes to another service, with plain clients.

use pumice_agent::Listener;
use pumice_gateway::{Service, SettingsError, issue_credential};
use pumice_sim::{Connection, End, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Claims, Frame, InnerAddress, ServiceId};

use crate::fixtures::{clear_caches, count_frames};
use crate::plain_site::Site;

const CLIENT_PORT: u16 = 5000;
const API_PORT: u16 = 8080;

fn create_listener(port: u16, service_id: ServiceId) -> Listener {
    Listener {
        address: InnerAddress {
            ip: [0; 4].into(),
            port,
        },
        service: Some(service_id),
        weight: 1,
    }
}

impl Site {
    /// Starts a backend whose credential names only the service `api`.
    fn add_api_backend(&mut self, endpoint_id: u32) -> ProcessId {
        self.add_api_backend_with_claims(endpoint_id, &["api"])
    }

    /// Starts a backend that listens for `api`, and whose credential has `service_names`.
    fn add_api_backend_with_claims(
        &mut self,
        endpoint_id: u32,
        service_names: &[&str],
    ) -> ProcessId {
        let (cluster, service_id) = (&mut self.cluster, ServiceId::from_name("api"));
        let claims = Claims {
            services: (service_names.iter().map(|name| ServiceId::from_name(name))).collect(),
            ..TestCluster::create_claims(endpoint_id)
        };
        let credential = issue_credential(&cluster.settings.keys.cluster_secret, claims);
        let address = cluster.create_address(4, endpoint_id as usize);
        let backend = cluster.start_with_credential(credential, address);
        let listener = create_listener(API_PORT, service_id);
        (cluster.update_stack(backend, |stack, now| stack.listen(now, listener))).unwrap();
        cluster.run_for(5 * SECOND);
        backend
    }

    /// Gives the address [`SERVICE`] to the service `api` at every gateway.
    fn rename_service(&mut self) -> Result<(), SettingsError> {
        (self.gateways.into_iter()).try_for_each(|id| self.rename_service_at(id))
    }

    fn rename_service_at(&mut self, gateway_id: ProcessId) -> Result<(), SettingsError> {
        let mut settings = self.cluster.settings.clone();
        settings.services[0].service_id = ServiceId::from_name("api");
        let result = self.cluster.update_gateway(gateway_id, |gateway, now| {
            gateway.controller.replace_settings(now, settings)
        });
        result.unwrap()
    }

    /// Connects from [`CLIENT_PORT`] to `backend`, which has had no flow, and exchanges data.
    fn connect_to(&mut self, backend: ProcessId) -> Connection {
        let opener = self.cluster.start_connect(self.peer, CLIENT_PORT, SERVICE);
        self.cluster.run_for(SECOND);
        let flow_count = self.cluster.get_endpoint(backend).unwrap().flows.len();
        assert_eq!(flow_count, 1, "the backend has not accepted the flow");
        let acceptor = End {
            process: backend,
            index: 0,
        };
        self.cluster.exchange(opener, acceptor);
        Connection { opener, acceptor }
    }

    /// The acceptor closes first, so that the client's port is free at once.
    fn close_flow(&mut self, Connection { opener, acceptor }: Connection) {
        self.cluster.close(Connection {
            opener: acceptor,
            acceptor: opener,
        });
        self.cluster.run_for(3 * SECOND);
    }

    /// Checks that the flow on the retired name is found without a cache entry, long after the rename.
    fn assert_flow_outlasts_rename(&mut self, Connection { opener, acceptor }: Connection) {
        self.rename_service().unwrap();
        self.cluster.run_for(70 * SECOND);
        clear_caches(&mut self.cluster, self.gateways[0]);
        self.cluster.exchange(opener, acceptor);
    }

    /// Checks that a new connection on the old tuple reaches `backend`, and no segment `former_holder`.
    fn assert_tuple_moves(&mut self, former_holder: ProcessId, backend: ProcessId) {
        self.cluster.run_for(SECOND);
        self.cluster.network.sent.clear();
        self.connect_to(backend);
        let address = self.cluster.get_address(former_holder);
        let segment_count = count_frames(&self.cluster, |datagram, frame| {
            datagram.destination == address && matches!(frame, Frame::Plain { .. })
        });
        assert_eq!(segment_count, 0);
    }
}

/// A site with backend 1 of `web`, and one flow to it.
fn create_site() -> (Site, Connection) {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let connection = site.connect_to(backend);
    (site, connection)
}

#[test]
fn backend_that_has_joined_another_service_gets_no_segment_of_a_reused_tuple() {
    let (mut site, connection) = create_site();
    site.close_flow(connection);
    let old_process = connection.acceptor.process;
    (site.cluster).update_stack(old_process, |stack, now| stack.leave(now));
    let backend = site.cluster.add_backend(2);
    site.cluster.run_for(SECOND);
    site.cluster.kill(old_process);
    let former_holder = site.add_api_backend(1);
    site.assert_tuple_moves(former_holder, backend);
}

#[test]
fn address_passes_to_another_service_while_it_has_flows() {
    let (mut site, connection) = create_site();
    let backend = site.add_api_backend(2);
    // A draining backend's flows count too.
    (site.cluster).update_stack(connection.acceptor.process, |stack, now| {
        let address = InnerAddress {
            ip: [0; 4].into(),
            port: 8080,
        };
        stack.stop_listening(now, address)
    });
    site.cluster.run_for(3 * SECOND);
    site.assert_flow_outlasts_rename(connection);
    let other_opener = site
        .cluster
        .start_connect(site.peer, CLIENT_PORT + 1, SERVICE);
    site.cluster.run_for(SECOND);
    let other_acceptor = End {
        process: backend,
        index: 0,
    };
    clear_caches(&mut site.cluster, site.gateways[0]);
    site.cluster.exchange(other_opener, other_acceptor);
    site.cluster
        .exchange(connection.opener, connection.acceptor);
}

#[test]
fn backend_of_a_released_name_gets_no_segment_of_a_reused_tuple() {
    let (mut site, connection) = create_site();
    let backend = site.add_api_backend(2);
    site.close_flow(connection);
    site.rename_service().unwrap();
    site.cluster.run_for(7 * SECOND);
    site.assert_tuple_moves(connection.acceptor.process, backend);
}

#[test]
fn flow_on_the_former_port_of_a_backend_outlasts_a_rename() {
    let (mut site, connection) = create_site();
    let result = (site.cluster).update_stack(connection.acceptor.process, |stack, now| {
        let [old_address, address] = [8080, 8081].map(|port| InnerAddress {
            ip: [0; 4].into(),
            port,
        });
        stack.stop_listening(now, old_address);
        let service = Some(ServiceId::from_name("web"));
        stack.listen(
            now,
            Listener {
                address,
                service,
                weight: 1,
            },
        )
    });
    result.unwrap();
    site.cluster.run_for(3 * SECOND);
    site.assert_flow_outlasts_rename(connection);
}

/// A site whose only backend serves `web` and `api`, and has a flow of `web` at another address than [`SERVICE`].
fn create_shared_backend_site() -> (Site, ProcessId) {
    let other_address = InnerAddress {
        port: SERVICE.port + 1,
        ..SERVICE
    };
    let web_id = ServiceId::from_name("web");
    let mut site = Site::with_config(|cluster| {
        (cluster.settings.services).push(Service::new_public(web_id, other_address));
    });
    let backend = site.add_api_backend_with_claims(1, &["web", "api"]);
    let listener = create_listener(API_PORT + 1, web_id);
    (site
        .cluster
        .update_stack(backend, |stack, now| stack.listen(now, listener)))
    .unwrap();
    site.cluster.run_for(5 * SECOND);
    site.cluster.start_connect(site.peer, 0, other_address);
    site.cluster.run_for(3 * SECOND);
    assert_eq!(site.cluster.get_endpoint(backend).unwrap().flows.len(), 1);
    (site, backend)
}

#[test]
fn closed_flow_of_the_new_name_does_not_undo_a_rename() {
    let (mut site, backend) = create_shared_backend_site();
    site.rename_service().unwrap();
    let opener = site.cluster.start_connect(site.peer, CLIENT_PORT, SERVICE);
    site.cluster.run_for(SECOND);
    let acceptor = End {
        process: backend,
        index: 1,
    };
    site.close_flow(Connection { opener, acceptor });
    for gateway in site.cluster.iter_gateways() {
        let service_id = gateway.controller.get_settings().services[0].service_id;
        assert_eq!(service_id, ServiceId::from_name("api"));
    }
}

#[test]
fn flow_of_the_new_name_does_not_stop_a_rolling_rename() {
    let (mut site, backend) = create_shared_backend_site();
    site.rename_service_at(site.gateways[0]).unwrap();
    site.route_through(0);
    let opener = site.cluster.start_connect(site.peer, CLIENT_PORT, SERVICE);
    site.cluster.run_for(3 * SECOND);
    let acceptor = End {
        process: backend,
        index: 1,
    };
    assert_eq!(site.rename_service_at(site.gateways[1]), Ok(()));
    site.route_through(1);
    site.cluster.exchange(opener, acceptor);
}

#[test]
fn flow_of_the_former_name_outlasts_a_rename_at_a_shared_backend() {
    let (mut site, backend) = create_shared_backend_site();
    let opener = site.cluster.start_connect(site.peer, CLIENT_PORT, SERVICE);
    site.cluster.run_for(3 * SECOND);
    let acceptor = End {
        process: backend,
        index: 1,
    };
    site.assert_flow_outlasts_rename(Connection { opener, acceptor });
}
