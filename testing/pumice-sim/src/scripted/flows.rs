//! Connections in a [`TestCluster`].

use std::net::SocketAddr;

use pumice_agent::{ConnectError, FlowError, FlowId, Stack};
use pumice_wire::{InnerAddress, Instant, Tuple};

use crate::{FlowLog, ProcessId, TestCluster};

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    /// The endpoint.
    pub process: ProcessId,
    /// The index into its [`flows`](crate::ScriptedEndpoint::flows).
    pub index: usize,
}

/// Both ends of an established connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    /// The end that sent the SYN.
    pub opener: End,
    /// The end that accepted it.
    pub acceptor: End,
}

impl TestCluster {
    /// Starts a connection from `source_port`, or from any port if that is 0, and runs nothing.
    pub fn start_connect(
        &mut self,
        opener: ProcessId,
        source_port: u16,
        destination: InnerAddress,
    ) -> End {
        (self.try_start_connect(opener, source_port, destination))
            .expect("the opener takes the flow")
    }

    /// Like [`Self::start_connect`], for an opener that may refuse at once.
    pub fn try_start_connect(
        &mut self,
        opener: ProcessId,
        source_port: u16,
        destination: InnerAddress,
    ) -> Result<End, ConnectError> {
        let index = self.update_endpoint(opener, |endpoint, now| {
            let ip = endpoint
                .claims
                .get_address_for(destination.ip)
                .expect("claims have both versions");
            let source = InnerAddress {
                ip,
                port: source_port,
            };
            let flow = match endpoint.is_emulating_devices {
                true => endpoint.stack.connect_device(
                    now,
                    Tuple {
                        source,
                        destination,
                    },
                    0,
                ),
                false => endpoint.stack.connect(now, source, destination, 0),
            };
            flow.map(|flow| endpoint.add_flow(flow))
        });
        Ok(End {
            process: opener,
            index: index.expect("the opener runs")?,
        })
    }

    /// Runs until an application has accepted the connection of `opener`. Panics if it fails.
    #[track_caller]
    pub fn finish_connect(&mut self, opener: End) -> Connection {
        self.wait_until(|cluster| {
            cluster.get_flow(opener).error.is_some() || cluster.find_acceptor(opener).is_some()
        });
        assert_eq!(self.get_flow(opener).error, None);
        let acceptor = self.find_acceptor(opener).expect("the wait ended");
        Connection { opener, acceptor }
    }

    /// Opens a connection and runs until it is accepted.
    #[track_caller]
    pub fn connect(&mut self, opener: ProcessId, destination: InnerAddress) -> Connection {
        let opener = self.start_connect(opener, 0, destination);
        self.finish_connect(opener)
    }

    /// The other end of the session of `opener`, once an application has accepted it.
    pub fn find_acceptor(&self, opener: End) -> Option<End> {
        let session_id = self.get_flow(opener).session_id?;
        let mut others = self
            .endpoints
            .iter()
            .filter(|&&process| process != opener.process);
        others.find_map(|&process| {
            let flows = &self.get_endpoint(process)?.flows;
            let index = flows
                .iter()
                .rposition(|log| log.session_id == Some(session_id))?;
            Some(End { process, index })
        })
    }

    /// What the application has seen at `end`.
    pub fn get_flow(&self, end: End) -> &FlowLog {
        &self
            .get_endpoint(end.process)
            .expect("the endpoint runs")
            .flows[end.index]
    }

    /// The running gateway that `end` last sent to.
    pub fn find_gateway(&self, end: End) -> Option<ProcessId> {
        let stack = &self.get_endpoint(end.process)?.stack;
        let address: SocketAddr = stack.get_flow_info(self.get_flow(end).flow)?.gateway?;
        let mut gateways = self
            .gateways
            .iter()
            .filter(|&&(id, _)| self.get_gateway(id).is_some());
        gateways
            .find(|gateway| gateway.1 == address)
            .map(|gateway| gateway.0)
    }

    /// Calls `update` with the stack, the handle and the clock of `end`.
    pub fn update_flow<R>(
        &mut self,
        end: End,
        update: impl FnOnce(&mut Stack, FlowId, Instant) -> R,
    ) -> R {
        let flow = self.get_flow(end).flow;
        self.update_stack(end.process, |stack, now| update(stack, flow, now))
    }

    fn update_log(&mut self, end: End, update: impl FnOnce(&mut FlowLog)) {
        self.update_endpoint(end.process, |endpoint, _| {
            update(&mut endpoint.flows[end.index]);
            endpoint.changed_flows.push(end.index);
        })
        .expect("the endpoint runs");
    }

    /// Queues `bytes`, of any length, for writing at `end`, and runs nothing.
    pub fn send(&mut self, end: End, bytes: &[u8]) {
        self.update_log(end, |log| log.unwritten.extend(bytes));
    }

    /// Queues a FIN after the queued bytes, and runs nothing.
    pub fn shutdown(&mut self, end: End) {
        self.update_log(end, |log| log.is_shutdown_pending = true);
    }

    /// Stops or continues reading at `end`.
    pub fn set_reading(&mut self, end: End, is_reading: bool) {
        self.update_log(end, |log| log.is_reading = is_reading);
    }

    /// Sends `bytes` and runs until `receiver` has read exactly those. Panics if either end fails.
    #[track_caller]
    pub fn transfer(&mut self, sender: End, receiver: End, bytes: &[u8]) {
        let offset = self.get_flow(receiver).received.len();
        let get_errors = |cluster: &Self| [sender, receiver].map(|end| cluster.get_flow(end).error);
        self.send(sender, bytes);
        self.wait_until(|cluster| {
            cluster.get_flow(receiver).received.len() >= offset + bytes.len()
                || get_errors(cluster) != [None; 2]
        });
        assert_eq!(get_errors(self), [None; 2]);
        assert!(
            self.get_flow(receiver).received[offset..] == *bytes,
            "the receiver read other bytes"
        );
    }

    /// Transfers a request from `initiator` to `responder`, and then a response.
    #[track_caller]
    pub fn exchange(&mut self, initiator: End, responder: End) {
        let request = format!("request at {}", self.now());
        self.transfer(initiator, responder, request.as_bytes());
        self.transfer(responder, initiator, b"response");
    }

    /// Shuts down both ends and runs until both have closed cleanly.
    #[track_caller]
    pub fn close(&mut self, Connection { opener, acceptor }: Connection) {
        self.shutdown(opener);
        self.wait_until(|cluster| cluster.get_flow(acceptor).has_reached_end);
        self.shutdown(acceptor);
        self.wait_until(|cluster| {
            [opener, acceptor]
                .iter()
                .all(|&end| cluster.get_flow(end).is_closed)
        });
    }

    /// Runs until the connection fails at `end`, and returns the error.
    #[track_caller]
    pub fn wait_for_error(&mut self, end: End) -> FlowError {
        self.wait_until(|cluster| cluster.get_flow(end).error.is_some());
        self.get_flow(end).error.expect("the wait ended")
    }
}
