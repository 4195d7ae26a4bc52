//! Keeps the state file's [`ClusterRecord`] current.

use super::Bridge;
use crate::records::{ClusterRecord, MAX_SAVED_GATEWAYS};
use crate::state_file::StateFile;

#[derive(Debug)]
pub(super) struct SavedCluster {
    record: ClusterRecord,
    has_write_failed: bool,
}

impl SavedCluster {
    pub fn read(state_file: &StateFile) -> Self {
        Self {
            record: state_file.read_cluster().unwrap_or_default(),
            has_write_failed: false,
        }
    }
}

impl Bridge {
    /// Saves the gateways and their key if they have changed. It precedes each flush, so a successor knows those in use.
    pub(super) fn save_gateways(&mut self) {
        let gateways = self.agent.iter_gateways().take(MAX_SAVED_GATEWAYS - 1);
        let mut gateways = gateways.peekable();
        let saved_gateways = self.saved_cluster.record.gateways.iter().copied();
        let key_id = self.agent.get_list_key_id();
        let has_gateways = gateways.peek().is_some();
        let is_saved =
            gateways.eq(saved_gateways) && self.saved_cluster.record.list_key_id.0 == key_id;
        if has_gateways && !is_saved {
            self.saved_cluster.record.list_key_id.0 = key_id;
            let gateways = self.agent.iter_gateways().take(MAX_SAVED_GATEWAYS - 1);
            self.saved_cluster.record.gateways = gateways.collect();
            self.write_cluster();
        }
    }

    /// Saves the other fields of `record`, and repeats a failed write. Returns whether the file is current.
    pub fn save_cluster(&mut self, mut record: ClusterRecord) -> bool {
        let saved = &mut self.saved_cluster;
        record.gateways.clone_from(&saved.record.gateways);
        record.list_key_id = saved.record.list_key_id;
        if std::mem::replace(&mut saved.record, record) != saved.record || saved.has_write_failed {
            self.write_cluster();
        }
        !self.saved_cluster.has_write_failed
    }

    fn write_cluster(&mut self) {
        let result = self.state_file.write_cluster(&self.saved_cluster.record);
        self.saved_cluster.has_write_failed = result.is_err();
        if let Err(error) = result {
            self.count_state_file_error(&error);
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_agent::{Agent, AgentConfig};
    use pumice_wire::codec::encode;
    use pumice_wire::{
        Datagram, DatagramHeader, Frame, GatewayInfo, GatewayState, Instant, Outbox, Route,
    };

    use super::*;

    #[test]
    fn new_gateway_is_saved_before_the_flush_that_could_use_it() {
        let directory = tempfile::tempdir().unwrap();
        let (path, now) = (directory.path().join("state"), Instant::ZERO);
        let [seed, address] = ["192.0.2.1:7400", "192.0.2.2:7400"].map(|own| own.parse().unwrap());
        let config = AgentConfig {
            seeds: vec![seed],
            ..AgentConfig::default()
        };
        let agent = Agent::new(config, [0; 32], 0, now);
        let mut bridge = Bridge::new(agent, StateFile::open(&path).unwrap(), Vec::new());
        let entries = encode(&GatewayInfo {
            data_address: address,
            control_address: address,
            lane_count: 1,
            state: GatewayState::Ready,
        });
        let signature = pumice_wire::ListSignature::sign_list(&[1; 32], 1, &entries);
        let entries = [entries, encode(&signature)].concat();
        let route = Route {
            address: seed,
            is_bundled: false,
            header: DatagramHeader::default(),
            signer: None,
        };
        let output = &mut Default::default();
        bridge.agent.refresh_gateways(now);
        for now in (1..100).map(|index| Instant::from_micros(index * 10_000)) {
            bridge.handle_timeout(now, output);
            let mut outbox = Outbox::new(1232);
            bridge.agent.flush(|transmits| {
                for frame in
                    transmits.flat_map(|own| Datagram::parse(own.bytes).unwrap().iter_frames())
                {
                    let answer = match frame.unwrap() {
                        Frame::Probe { token, .. } => Frame::ProbeReply {
                            token,
                            list_version: 1,
                        },
                        Frame::ListRequest { token, offset, .. } => Frame::List {
                            token,
                            list_version: 1,
                            total_count: 1,
                            offset,
                            entries: &entries,
                        },
                        _ => continue,
                    };
                    outbox.push_frame(&route, &answer);
                }
            });
            (outbox.finish()).for_each(|own| bridge.handle_datagram(now, seed, own.bytes, output));
            bridge.handle_notices(now, output);
            assert!(
                bridge
                    .agent
                    .iter_gateways()
                    .eq(StateFile::read_gateways(&path))
            );
        }
        assert!(StateFile::read_gateways(&path).contains(&address));

        // A successor that starts in an outage still requires the signature.
        let saved = crate::records::IdentityRecord {
            kernel_id: crate::records::KernelId {
                boot_id: [0; 36],
                namespace_cookie: 0,
            },
            endpoint_id: pumice_wire::EndpointId::OUTSIDE,
            incarnation: pumice_wire::Incarnation(1),
            start_micros: 0,
            underlay_address: address,
        };
        let (config, state_file) = (AgentConfig::default(), &bridge.state_file);
        let successor = crate::setup::create_agent(config, state_file, Some(saved), [0; 32], now);
        assert_eq!(successor.get_list_key_id(), signature.compute_key_id());
    }
}
