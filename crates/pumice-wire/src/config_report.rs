//! What gateways and inside endpoints report about their copies of the cluster configuration.

use core::fmt;
use core::net::SocketAddr;
use core::ops::RangeInclusive;
use core::str::FromStr;

use arrayvec::ArrayVec;

use crate::codec::Suffix;
use crate::{ParseError, wire_struct};

/// The most [`ConfigReport::flow_counts`].
pub const MAX_RETIRED_COUNTS: usize = 12;
/// The most [`SummarySuffix::awaited_ids`].
pub const MAX_AWAITED_IDS: usize = 96;

wire_struct! {
    /// Names one state of the cluster configuration. The default names none.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
    #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
    pub struct ConfigVersion {
        /// Starts at 1, and rises with each change.
        pub generation: u64,
        /// A hash of the contents and of the parents' digests.
        pub digest: u64,
    }
}

impl fmt::Display for ConfigVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.generation, self.digest)
    }
}

impl FromStr for ConfigVersion {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (generation, digest) = text.split_once('-').ok_or(ParseError::InvalidField)?;
        Ok(Self {
            generation: generation.parse().or(Err(ParseError::InvalidField))?,
            digest: u64::from_str_radix(digest, 16).or(Err(ParseError::InvalidField))?,
        })
    }
}

wire_struct! {
    /// An endpoint's flows on one retired entry.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct RetiredCount {
        /// The `id` of the entry's selector.
        pub id: u64,
        /// The number of flows, or [`Self::UNKNOWN`].
        pub flow_count: u32,
    }
}

impl RetiredCount {
    /// The endpoint has no flow on the entry, but may still get one.
    pub const UNKNOWN: u32 = u32::MAX;
}

wire_struct! {
    /// The copy that an inside endpoint holds. It is the default while there is none.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct ConfigReport {
        /// The copy's version.
        pub version: ConfigVersion,
        /// The fingerprint of the cluster secret that has signed the copy.
        pub secret_fingerprint: u64,
        /// The report says nothing of lower ids.
        pub first_id: u64,
        /// The copy's retired entries from `first_id` on that may have flows, lowest id first.
        pub flow_counts: ArrayVec<RetiredCount, MAX_RETIRED_COUNTS>,
    }
}

impl ConfigReport {
    /// The ids that the report covers. A full list says nothing of higher ones.
    pub fn get_id_range(&self) -> RangeInclusive<u64> {
        let last_count = self.flow_counts.get(MAX_RETIRED_COUNTS - 1);
        self.first_id..=last_count.map_or(u64::MAX, |count| count.id)
    }

    /// The flows on the copy's retired entry `id`, if that is known.
    pub fn find_flow_count(&self, id: u64) -> Option<u32> {
        match self.flow_counts.iter().find(|count| count.id >= id) {
            Some(count) if count.id == id => {
                Some(count.flow_count).filter(|&count| count != RetiredCount::UNKNOWN)
            }
            _ => self.get_id_range().contains(&id).then_some(0),
        }
    }
}

wire_struct! {
    /// The copy that a gateway holds.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ConfigSummary {
        /// The sender's control address.
        pub sender: SocketAddr,
        /// The version in force.
        pub version: ConfigVersion,
        /// Whether that is only the sender's file, which yields to any copy.
        pub is_provisional: bool,
        /// Whether the sender knows every endpoint that may hold flows, and all of them are in lease.
        pub hears_all_holders: bool,
        /// The fields that are omitted while they have their defaults.
        pub suffix: Suffix<SummarySuffix>,
    }
}

wire_struct! {
    /// The end of a [`ConfigSummary`].
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct SummarySuffix {
        /// The lowest ids of the retired entries that a silent endpoint may use.
        pub awaited_ids: ArrayVec<u64, MAX_AWAITED_IDS>,
        /// Version 0.4.0 neither sends nor reads it.
        pub copy_state: Suffix<CopyState>,
    }
}

wire_struct! {
    /// How far a gateway's copy can be relied on.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct CopyState {
        /// Whether the sender has started, and a later generation may still reach it.
        pub is_discovering: bool,
        /// While it is discovering: the cluster time at which its former process stopped with peers still running, or 0.
        pub stopped_at_millis: u64,
        /// Whether the version in force is on the sender's disk.
        pub is_saved: bool,
        /// The latest version that every member is known to have accepted, or the default.
        pub accepted_version: ConfigVersion,
        /// Whether the sender has known every gateway of the cluster, and so notices the loss of any.
        pub knows_members: bool,
        /// A gateway that the sender does not hear, and that has neither drained nor been evicted.
        pub missing_address: Option<SocketAddr>,
        /// Whether the sender's `peers` omits the receiver, so that its successor may not know of the receiver.
        pub omits_receiver: Suffix<bool>,
    }
}

impl ConfigSummary {
    /// It is the default for a sender of version 0.4.0.
    pub fn get_copy_state(&self) -> CopyState {
        self.suffix.0.copy_state.0
    }

    /// Whether the sender may know a silent endpoint with flows on the retired entry `id`.
    pub fn is_awaited(&self, id: u64) -> bool {
        let ids = &self.suffix.0.awaited_ids;
        (ids.binary_search(&id).err()).is_none_or(|index| index == MAX_AWAITED_IDS)
    }
}

wire_struct! {
    /// Says which part of which copy a page is.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PageHeader {
        /// That of the request.
        pub token: u64,
        /// The last bytes of the copy's signature.
        pub copy_id: u64,
        /// The position among the copy's pages.
        pub index: u16,
        /// The number of the copy's pages.
        pub page_count: u16,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{Field, encode};

    #[test]
    fn report_says_nothing_of_ids_outside_its_range() {
        let create_count = |id| RetiredCount { id, flow_count: 3 };
        let mut report = ConfigReport {
            flow_counts: (1..=MAX_RETIRED_COUNTS as u64)
                .map(|id| create_count(2 * id))
                .collect(),
            ..ConfigReport::default()
        };
        report.flow_counts[1].flow_count = RetiredCount::UNKNOWN;
        let counts = [1, 2, 4, 25].map(|id| report.find_flow_count(id));
        assert_eq!(counts, [Some(0), Some(3), None, None]);
        report.flow_counts.pop();
        assert_eq!(report.find_flow_count(25), Some(0));
        report.first_id = 2;
        assert_eq!(report.find_flow_count(1), None);
    }

    #[test]
    fn copy_state_follows_the_list_that_version_0_4_0_reads() {
        let suffix = Suffix(SummarySuffix {
            awaited_ids: ArrayVec::new(),
            copy_state: Suffix(CopyState {
                is_discovering: true,
                stopped_at_millis: 0x0102,
                ..CopyState::default()
            }),
        });
        let bytes = encode(&suffix);
        assert_eq!(
            bytes,
            [&[0, 1, 0, 0, 0, 0, 0, 0, 1, 2, 0][..], &[0; 18]].concat()
        );
        let former_field = Suffix::<ArrayVec<u64, MAX_AWAITED_IDS>>::read(&mut &bytes[..]);
        assert_eq!(former_field, Ok(Suffix::default()));
        assert_eq!(Field::read(&mut &bytes[..]), Ok(suffix));
    }
}
