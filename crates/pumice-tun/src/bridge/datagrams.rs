//! UDP and ping: the agent's packets for the kernel, and its mappings and records in the state file.

use std::io;
use std::net::SocketAddr;

use pumice_agent::DatagramNotice;
use pumice_io::tun::OFFLOAD_HEADER_LENGTH;
use pumice_wire::Instant;

use super::Bridge;
use crate::coalescer::Coalescer;

impl Bridge {
    /// The addresses to which the agent may send its own datagrams.
    pub fn iter_gateway_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        (self.agent.iter_known_gateways()).chain(self.agent.get_config().anycast)
    }

    /// A flow whose slot cannot be written continues, but not through a restart.
    pub(super) fn handle_datagram_notices(&mut self, output: &mut Coalescer) {
        while let Some(notice) = self.agent.poll_datagram_notice() {
            let result = match notice {
                DatagramNotice::Deliver(packet) => {
                    output.push_packet(0, &[&[0; OFFLOAD_HEADER_LENGTH], &packet[..]].concat());
                    Ok(())
                }
                DatagramNotice::Save(entry) => {
                    let slot = *(self.entry_slots.entry(entry.get_key()))
                        .or_insert_with(|| self.state_file.allocate_slot());
                    self.state_file.write_udp_entry(slot, &entry)
                }
                DatagramNotice::Remove(key) => (self.entry_slots.remove(&key))
                    .map_or(Ok(()), |slot| self.state_file.clear_flow(slot)),
            };
            if let Err(error) = result {
                self.count_state_file_error(&error);
            }
        }
    }

    /// Continues the mappings and records that the last read of the state file has found.
    pub(super) fn restore_mappings(&mut self, now: Instant) -> io::Result<()> {
        for (slot, entry) in self.state_file.take_udp_entries() {
            let key = entry.get_key();
            if self.agent.restore_entry(now, entry) {
                self.entry_slots.insert(key, slot);
            } else {
                self.state_file.clear_flow(slot)?;
            }
        }
        Ok(())
    }
}
