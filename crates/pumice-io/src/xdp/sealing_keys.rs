//! The keys with which the program opens backups.

use std::io;

use aya::maps::{HashMap, MapData};
use pumice_wire::{KeyId, SealingKey};
use pumice_xdp::{SEALING_KEY_COUNT, pack_key_name};

use super::Plain;

// SAFETY: the fields are arrays of bytes.
unsafe impl aya::Pod for Plain<SealingKey> {}

/// The program's copy of the gateway's sealing keys.
pub struct SealingKeyTable(pub(super) HashMap<MapData, u32, Plain<SealingKey>>);

impl SealingKeyTable {
    /// Replaces the contents with the leading `keys`. Meanwhile, workers open the backups.
    pub fn set_keys(&mut self, keys: impl Iterator<Item = (KeyId, SealingKey)>) -> io::Result<()> {
        for name in self.0.keys().collect::<Vec<_>>() {
            (name.and_then(|name| self.0.remove(&name))).map_err(io::Error::other)?;
        }
        for (key_id, key) in keys.take(SEALING_KEY_COUNT as usize) {
            (self
                .0
                .insert(pack_key_name(key_id, key.check), Plain(key), 0))
            .map_err(io::Error::other)?;
        }
        Ok(())
    }
}
