//! The maps by which the program forwards the packets of plain peers.

use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64};

use aya::maps::MapData;
use aya::maps::lpm_trie::{Key, LpmTrie};
use ipnet::IpNet;
use pumice_wire::{DatagramTable, HolderBucket, PlainTable};
use pumice_xdp::PrefixKey;

use super::mapped_array::{MappedArray, SharedElement};

type Bucket = HolderBucket<AtomicU64>;

// SAFETY: it has only atomic integers.
unsafe impl SharedElement for Bucket {}

/// The buckets of the table of holders.
pub struct HolderTable(pub(super) MappedArray<Bucket>);

impl AsRef<[Bucket]> for HolderTable {
    fn as_ref(&self) -> &[Bucket] {
        &self.0
    }
}

type Table = PlainTable<AtomicU64, AtomicU32>;

// SAFETY: it has only atomic integers.
unsafe impl SharedElement for Table {}

/// The grants and the candidates.
pub struct MappedPlainTable(pub(super) MappedArray<Table>);

impl AsRef<Table> for MappedPlainTable {
    fn as_ref(&self) -> &Table {
        &self.0[0]
    }
}

// SAFETY: it has only atomic integers.
unsafe impl SharedElement for DatagramTable<AtomicU64> {}

/// The UDP services and their backends.
pub struct MappedDatagramTable(pub(super) MappedArray<DatagramTable<AtomicU64>>);

impl AsRef<DatagramTable<AtomicU64>> for MappedDatagramTable {
    fn as_ref(&self) -> &DatagramTable<AtomicU64> {
        &self.0[0]
    }
}

/// The destinations whose TCP packets the program takes.
pub struct PlainPrefixTable {
    pub(super) map: LpmTrie<MapData, [u32; 5], u8>,
    pub(super) prefixes: Vec<IpNet>,
}

impl PlainPrefixTable {
    /// Makes the table hold exactly `prefixes`. It makes no system call if they are unchanged.
    pub fn set_prefixes(
        &mut self,
        prefixes: impl Iterator<Item = IpNet> + Clone,
    ) -> io::Result<()> {
        if prefixes.clone().eq(self.prefixes.iter().copied()) {
            return Ok(());
        }
        let mut stale_prefixes = std::collections::BTreeSet::from_iter(self.prefixes.drain(..));
        for prefix in prefixes {
            self.map
                .insert(&build_key(prefix), 0, 0)
                .map_err(io::Error::other)?;
            stale_prefixes.remove(&prefix);
            self.prefixes.push(prefix);
        }
        (stale_prefixes.into_iter()).try_for_each(|prefix| {
            self.map
                .remove(&build_key(prefix))
                .map_err(io::Error::other)
        })
    }
}

fn build_key(prefix: IpNet) -> Key<[u32; 5]> {
    let PrefixKey { is_ipv4, ip } = prefix.network().into();
    let [a, b, c, d] = ip.0;
    Key::new(
        PrefixKey::VERSION_BIT_COUNT + u32::from(prefix.prefix_len()),
        [is_ipv4, a, b, c, d],
    )
}
