//! Starting, running and stopping the agent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pumice::offer::warn_of_unknown_service;
use pumice::underlay::{AddressMonitor, CredentialWatcher, LookupTrigger, Resolver, Underlay};
use pumice_agent::AgentState;
use pumice_agent::{Statistics, Status};
use pumice_io::read_clock;
use pumice_io::tun::SocketDiagnostics;
use pumice_wire::{Instant, ServiceId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::data_path::{DataPath, Output, Threads};
use crate::former_addresses::FormerAddresses;
use crate::host::{HostSetup, check_conflicts};
use crate::records::ClusterRecord;
use crate::socket_checks::{TICK_INTERVAL, check_sockets, check_udp_sockets, leave_cluster};
use crate::{TunConfig, TunCounters, TunError, TunServices, queries, setup};

/// A running agent. Dropping it leaves the device and the state file for a successor.
pub struct TunAgent {
    config: TunConfig,
    path: Arc<DataPath>,
    threads: Threads,
    host: HostSetup,
    former_addresses: FormerAddresses,
    /// Aborted on drop.
    _tasks: JoinSet<()>,
    diagnostics: SocketDiagnostics,
    output: Output,
    has_save_failed: bool,
    /// The earliest time of the next tick.
    next_tick_time: Instant,
    address_monitor: AddressMonitor,
    lookup_trigger: LookupTrigger,
    lookup_interval: Option<Duration>,
    services: TunServices,
    is_draining: bool,
    has_been_ready: bool,
}

impl TunAgent {
    /// Sets up the device, continues the flows of the state file and starts forwarding. It needs
    /// `CAP_NET_ADMIN`, and a tokio runtime with I/O and time.
    pub async fn start(config: TunConfig) -> Result<Self, TunError> {
        let instance = &config.instance;
        let addresses = config.get_inner_addresses()?;
        let (state_file, mut old_device) = setup::claim_instance(instance).await?;
        check_conflicts(&addresses, &config.routes, old_device.as_mut())?;
        let saved = setup::read_current_identity(&state_file)?;
        let saved_gateways = state_file.read_cluster().unwrap_or_default().gateways;
        let Underlay {
            socket,
            agent_config,
            resolver,
            credential_watcher,
        } = setup::open_underlay(&config.endpoint, saved, &saved_gateways).await?;
        config.validate_settings(&agent_config, &addresses, old_device.is_some())?;
        let underlay = socket.local_address();
        if let Some(mut table) = socket.lock_source_table()
            && let Some(server_ip) = table.get_server_ip_mut()
        {
            *server_ip = saved.and_then(|_| state_file.read_cluster()?.server_ip);
        }
        let (mut bridge, passing_checks) = setup::create_bridge(
            &config,
            agent_config,
            state_file,
            saved,
            underlay,
            addresses.clone(),
        )?;

        let lookup_interval = resolver.get_lookup_interval();
        let opened =
            setup::open_device(&config, &addresses, &mut bridge, lookup_interval.is_some())
                .and_then(|device| {
                    Ok((
                        device,
                        queries::bind_query_socket(&instance.get_socket_path())?,
                    ))
                });
        let ((queues, host, diagnostics), query_socket) = opened.inspect_err(|_| {
            if old_device.is_none() {
                // The first error is the one to report.
                let _ = setup::delete_device(instance);
            }
        })?;
        let TunCounters {
            restored_flows,
            lost_slots,
            orphaned_sockets,
            ..
        } = bridge.counters;
        let restored_udp_flows = bridge.agent.count_udp_flows();
        tracing::info!(
            device = instance.device, ?addresses, %underlay, restored_flows, restored_udp_flows, lost_slots,
            orphaned_sockets,
            "the agent has started"
        );

        // An outside endpoint opens flows from any address.
        let is_inside = bridge.agent.get_config().credential.is_some();
        let credential = bridge.agent.get_config().credential.as_ref();
        let named_ids = credential.map_or_else(Default::default, |own| own.claims.services.clone());
        let required_addresses = if is_inside { &addresses[..] } else { &[] };
        let former_addresses = FormerAddresses::new(&bridge.device_addresses, required_addresses);
        let path = DataPath::new(
            bridge,
            socket,
            queues,
            config.endpoint.create_busy_poll(),
            config.max_batch_delay,
        )
        .map_err(TunError::describe("create an eventfd"))?;
        let services = TunServices::new(path.clone(), config.has_datagrams());
        let mut tasks = JoinSet::new();
        tasks.spawn(queries::serve_queries(
            query_socket,
            path.clone(),
            services.clone(),
        ));
        tasks.spawn(leave_for_other_claims(&credential_watcher, path.clone()));
        tasks.spawn(follow_credential(credential_watcher, path.clone()));
        let lookup_trigger = resolver.get_trigger();
        tasks.spawn(follow_seeds(resolver, path.clone()));
        let mut monitor = pumice::offer::OfferMonitor::new(false);
        for listener in &config.listeners {
            let check = listener.offer.health_check.clone();
            if let Some(check) = check.filter(|own| passing_checks.contains(&own.compute_id())) {
                monitor.resume_check(check);
            }
            let source = monitor.spawn_source(listener.offer.clone());
            tasks.spawn(services.follow_source(listener, source));
            // Gateways say only which of the credential's names they lack.
            let is_named = |name: &String| named_ids.contains(&ServiceId::from_name(name));
            if let Some(name) = listener.service.clone().filter(is_named) {
                let path = path.clone();
                tasks.spawn(warn_of_unknown_service(name, move |name| {
                    (path.bridge.lock().agent).is_service_unknown(ServiceId::from_name(name))
                }));
            }
        }
        Ok(Self {
            threads: path
                .spawn_threads()
                .map_err(TunError::describe("start a thread"))?,
            services,
            config,
            path,
            host,
            former_addresses,
            _tasks: tasks,
            diagnostics,
            output: Output::default(),
            has_save_failed: false,
            next_tick_time: read_clock() + TICK_INTERVAL,
            address_monitor: AddressMonitor::default(),
            lookup_trigger,
            lookup_interval,
            is_draining: false,
            has_been_ready: false,
        })
    }

    /// Runs until `stop_count` is 1 and the flows have drained, or until it is 2. Then it resets
    /// the remaining flows, says goodbye, and removes the device and the state file. It does the
    /// same when it is fenced or revoked, but after any other error it leaves them in place.
    pub async fn run(mut self, mut stop_count: watch::Receiver<u8>) -> Result<(), TunError> {
        self.path.bridge.lock().agent.refresh_gateways(read_clock());
        let mut drain_deadline = None;
        let result = loop {
            self.run_tick().await?;
            let status = self.path.bridge.lock().agent.get_status();
            match status.state {
                AgentState::Fenced if status.is_evicted_from_start => {
                    break Err(TunError::EvictedState);
                }
                AgentState::Fenced => break Err(TunError::Fenced),
                AgentState::Revoked => break Err(TunError::Revoked),
                AgentState::Departed => break Err(TunError::ClaimsChanged),
                AgentState::Ready
                    if status.has_heard_gateway
                        && !std::mem::replace(&mut self.has_been_ready, true) =>
                {
                    tracing::info!("the agent is ready");
                }
                _ => {}
            }
            let (signal_count, now) = (*stop_count.borrow_and_update(), read_clock());
            if signal_count == 0 {
                self.wait_for_work(&mut stop_count).await?;
            } else {
                let deadline = *drain_deadline.get_or_insert_with(|| {
                    let udp_flows = self.path.bridge.lock().agent.count_udp_flows();
                    tracing::info!(flows = status.active_flow_count, udp_flows, "draining");
                    self.path.bridge.lock().expedite_checks(now);
                    now + self.config.drain_timeout
                });
                self.is_draining = true;
                let is_drained = status.active_flow_count == 0
                    && !self.path.bridge.lock().agent.is_serving_datagrams(now);
                if signal_count > 1 || is_drained || deadline <= now {
                    break Ok(());
                }
            }
        };
        // No successor may continue an incarnation that has said goodbye.
        let deletion = self.path.bridge.lock().state_file.delete();
        leave_cluster(&self.path, &mut self.diagnostics)?;
        self.threads
            .join_all()
            .map_err(TunError::describe("forward packets"))?;
        // It owns the table for containers, which nothing else can delete until then.
        drop(self.host);
        setup::delete_device(&self.config.instance)?;
        deletion.map_err(TunError::describe("delete the state file"))?;
        result
    }

    /// Returns the handle that adds, changes and removes services while the agent runs.
    pub fn get_services(&self) -> TunServices {
        self.services.clone()
    }

    /// Returns a function that reads the agent's state and totals.
    pub fn create_status_reader(
        &self,
    ) -> impl Fn() -> (Status, Statistics) + Clone + Send + Sync + use<> {
        let path = self.path.clone();
        move || {
            let agent = &path.bridge.lock().agent;
            (agent.get_status(), agent.get_statistics().clone())
        }
    }

    /// Waits until an input of [`Self::run_tick`] or `stop_count` may have changed.
    async fn wait_for_work(
        &mut self,
        stop_count: &mut watch::Receiver<u8>,
    ) -> Result<(), TunError> {
        let now = read_clock();
        let deadlines = {
            let bridge = self.path.bridge.lock();
            [
                bridge.get_check_deadline(),
                (self.lookup_interval)
                    .filter(|_| bridge.agent.may_need_new_seeds())
                    .map(|interval| now + interval),
                self.address_monitor.get_deadline(),
                self.former_addresses.get_deadline(),
                self.host.get_review_deadline(),
                self.has_save_failed.then_some(self.next_tick_time),
            ]
        };
        let timeout = (deadlines.into_iter().flatten().min()).map(|time| time - now);
        tokio::select! {
            () = self.path.tick_request.notified() => {}
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {}
            Ok(()) = stop_count.changed() => {}
            result = self.host.wait_until_repair_due() => {
                result.map_err(TunError::describe("monitor the host's routing"))?;
            }
        }
        Ok(())
    }

    async fn run_tick(&mut self) -> Result<(), TunError> {
        let delay = self.next_tick_time - read_clock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        // This tick serves every earlier request, so it consumes the stored permit.
        std::pin::pin!(self.path.tick_request.notified()).enable();
        if self.threads.is_any_finished() {
            self.threads
                .join_all()
                .map_err(TunError::describe("forward packets"))?;
        }
        (self.host).exempt_own_datagrams(
            self.path.bridge.lock().iter_gateway_addresses(),
            self.lookup_interval.is_some(),
        );
        if self.host.is_repair_due(read_clock()) {
            self.repair_host();
        }
        let availability = crate::services::Availability {
            is_draining: self.is_draining,
            has_host_error: self.path.bridge.lock().host_error.is_some(),
        };
        let (services, mut output) = (self.services.clone(), std::mem::take(&mut self.output));
        services.apply_offers(&mut output, availability, |is_healthy, passing_checks| {
            self.save_cluster(is_healthy, passing_checks)
        });
        self.output = output;
        (self.path).update_bridge_without_tick(&mut self.output, |bridge, now, _| {
            if let Some(address) =
                (self.address_monitor).poll_local_address(now, &self.path.socket, &bridge.agent)
            {
                bridge.agent.set_local_address(now, address);
                if self.address_monitor.take_route_change() {
                    bridge.agent.handle_route_change(now);
                }
            }
            self.lookup_trigger.request_lookup_if_needed(&bridge.agent);
        });
        check_sockets(&self.path, &mut self.diagnostics, &mut self.output)?;
        check_udp_sockets(&self.path, &mut self.diagnostics, &mut self.output);
        self.host.review_settings(read_clock(), &self.path);
        let device_name = &self.config.instance.device;
        (self.former_addresses).demote_unused(read_clock(), device_name, &self.path);
        self.next_tick_time = read_clock() + TICK_INTERVAL;
        Ok(())
    }

    fn repair_host(&mut self) {
        let result = self.host.repair(read_clock(), &self.path.queues);
        let mut bridge = self.path.bridge.lock();
        match result {
            Ok(repair) => {
                self.diagnostics.finder.device_index = repair.device_index;
                if let Some(diagnostics) = &mut bridge.diagnostics {
                    diagnostics.finder.device_index = repair.device_index;
                }
                (bridge.host_addresses, bridge.host_error) = (repair.host_addresses, None);
                bridge.counters.host_repairs += u64::from(repair.change_count > 0);
                drop(bridge);
                if repair.change_count > 0 {
                    tracing::warn!(
                        repair.change_count,
                        "restored the device or its routing, which another program had changed"
                    );
                }
            }
            Err(error) => {
                let is_first = bridge.host_error.replace(error.to_string()).is_none();
                drop(bridge);
                if is_first {
                    tracing::error!(%error, "cannot restore the device or its routing; taking no new flows");
                }
            }
        }
    }

    fn save_cluster(&mut self, is_healthy: bool, passing_checks: BTreeSet<u64>) {
        let mut bridge = self.path.bridge.lock();
        let result = bridge.state_file.write_passing_checks(passing_checks);
        if let Err(error) = &result {
            bridge.count_state_file_error(error);
        }
        let order = bridge.agent.get_saved_order();
        let cluster = ClusterRecord {
            epoch: order.map(|order| order.epoch),
            takeover_count: order.map(|order| order.takeover_count),
            zone: order.map(|order| order.zone).unwrap_or_default(),
            zone_changed_at_millis: order.map_or(0, |order| order.zone_changed_at_millis),
            is_healthy,
            server_ip: (self.path.socket.lock_source_table())
                .and_then(|mut table| *table.get_server_ip_mut()?),
            ..ClusterRecord::default()
        };
        self.has_save_failed = !bridge.save_cluster(cluster) || result.is_err();
    }
}

async fn follow_credential(mut watcher: CredentialWatcher, path: Arc<DataPath>) {
    let source = path.clone();
    watcher.set_gateway_source(move || source.bridge.lock().agent.iter_gateways().collect());
    loop {
        let credential = watcher.wait_for_change().await;
        path.update_bridge(&mut Output::default(), |bridge, now, _| {
            bridge.agent.replace_keys(now, &credential)
        });
    }
}

fn leave_for_other_claims(
    watcher: &CredentialWatcher,
    path: Arc<DataPath>,
) -> impl Future<Output = ()> + use<> {
    let source = path.clone();
    let other_claims = watcher
        .wait_for_other_claims(move || source.bridge.lock().agent.list_gateways_if_cut_off());
    async move {
        other_claims.await;
        path.update_bridge(&mut Output::default(), |bridge, now, _| {
            bridge.agent.leave(now)
        });
    }
}

async fn follow_seeds(mut resolver: Resolver, path: Arc<DataPath>) {
    loop {
        let seeds = resolver.wait_for_change().await;
        path.update_bridge(&mut Output::default(), |bridge, now, _| {
            bridge.agent.set_seeds(now, &seeds)
        });
    }
}
