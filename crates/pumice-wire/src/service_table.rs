//! The offers and thresholds of a host whose services do not fit a heartbeat.
//!
//! The host numbers each change of a row, and sends a gateway the rows that have changed since the last ones that
//! it sent there. A heartbeat has only the table's digest, and counts only at a gateway whose copy has that digest.
//! So every accepted heartbeat covers all of the host's flows, whatever pages were lost or reordered.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::codec::{Field, encode};
use crate::{
    CONFIG_PAGE_LENGTH, FlowHashKind, MacKey, ParseError, ServiceId, ServiceOffer,
    ServiceTableVersion, Threshold, wire_struct,
};

/// The most services of one protocol that a host offers at a time.
pub const MAX_HOST_SERVICES: usize = 16_384;
/// Has room for both protocols, and for as many withdrawn services that still have flows.
const MAX_ROW_COUNT: usize = 4 * MAX_HOST_SERVICES;
/// The pages ahead of one heartbeat, about 1,200 rows. The gateway then requests the next ones.
const WINDOW_PAGE_COUNT: usize = 64;
/// Beyond this many empty rows, they are dropped. A gateway that has missed one then fetches the whole table.
const MAX_EMPTY_ROW_COUNT: usize = MAX_HOST_SERVICES;

wire_struct! {
    /// What a host reports of one service. A row with only `service_id` deletes it.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ServiceRow {
        /// The service.
        pub service_id: ServiceId,
        /// Present while the host listens for it, or has flows on its port.
        pub offer: Option<ServiceOffer>,
        /// The thresholds of the flows that were placed by tuple and by source.
        pub max_draws: (Option<u32>, Option<u32>),
        /// Whether `offer` is of UDP.
        pub is_udp: bool,
    }
}

impl ServiceRow {
    /// The row's thresholds, in order.
    pub fn iter_thresholds(&self) -> impl Iterator<Item = Threshold> + use<> {
        let service_id = self.service_id;
        let kinds = [FlowHashKind::Tuple, FlowHashKind::Source].into_iter();
        (kinds.zip(<[_; 2]>::from(self.max_draws))).filter_map(move |(kind, max_draw)| {
            Some(Threshold {
                service_id,
                kind,
                max_draw: max_draw?,
            })
        })
    }

    fn is_empty(&self) -> bool {
        (self.offer, self.max_draws) == (None, (None, None))
    }

    /// The row's term in the sum that is the table's digest.
    fn compute_hash(&self) -> u64 {
        match self.is_empty() {
            true => 0,
            false => MacKey([0; 16]).compute_hash(&encode(self)),
        }
    }
}

/// A host's own table.
#[derive(Debug, Default)]
pub struct ServiceTable {
    version: ServiceTableVersion,
    /// By the sequence number of each row's last change.
    rows: BTreeMap<u64, ServiceRow>,
    sequences: BTreeMap<ServiceId, u64>,
    empty_row_count: usize,
}

impl ServiceTable {
    /// What a heartbeat says of the table.
    pub fn get_version(&self) -> ServiceTableVersion {
        self.version
    }

    /// The services with a row that is not empty, in order, starting at `first_id`.
    pub fn iter_service_ids(&self, first_id: ServiceId) -> impl Iterator<Item = ServiceId> {
        (self.sequences.range(first_id..))
            .filter(|(_, sequence)| !self.rows[sequence].is_empty())
            .map(|(&service_id, _)| service_id)
    }

    /// Replaces the row of `row.service_id`. An equal row is not sent again.
    pub fn set_row(&mut self, row: ServiceRow) {
        let old_sequence = self.sequences.get(&row.service_id).copied();
        if old_sequence.map_or(row.is_empty(), |sequence| self.rows[&sequence] == row) {
            return;
        }
        if let Some(old) = old_sequence.and_then(|sequence| self.rows.remove(&sequence)) {
            self.version.digest = self.version.digest.wrapping_sub(old.compute_hash());
            self.empty_row_count -= usize::from(old.is_empty());
        }
        self.version.digest = self.version.digest.wrapping_add(row.compute_hash());
        self.version.sequence += 1;
        self.rows.insert(self.version.sequence, row);
        self.sequences.insert(row.service_id, self.version.sequence);
        self.empty_row_count += usize::from(row.is_empty());
        if self.empty_row_count > MAX_EMPTY_ROW_COUNT {
            self.rows.retain(|_, row| !row.is_empty());
            (self.sequences).retain(|_, sequence| self.rows.contains_key(sequence));
            self.empty_row_count = 0;
        }
    }

    /// Continues the numbering after `sequence`, which a gateway has from an earlier process or snapshot.
    pub fn skip_to(&mut self, sequence: u64) {
        self.version.sequence = self.version.sequence.max(sequence.min(u64::MAX / 2));
    }

    /// The next pages for a gateway that has the changes up to `sequence`, which this advances. Each has the range
    /// and the rows of a [`Frame::ServicePage`](crate::Frame::ServicePage).
    pub fn build_pages(&self, sequence: &mut u64) -> Vec<((u64, u64), Vec<u8>)> {
        let mut rows = self.rows.range((Excluded(*sequence), Unbounded)).peekable();
        let mut pages = Vec::new();
        while *sequence < self.version.sequence && pages.len() < WINDOW_PAGE_COUNT {
            let mut bytes = Vec::new();
            while let Some((_, row)) =
                rows.next_if(|(_, row)| bytes.len() + row.get_length() <= CONFIG_PAGE_LENGTH)
            {
                bytes.extend(encode(row));
            }
            let last = (rows.peek()).map_or(self.version.sequence, |&(next, _)| next - 1);
            pages.push(((std::mem::replace(sequence, last), last), bytes));
        }
        pages
    }
}

/// A gateway's copy of one host's table.
#[derive(Debug, Default)]
pub struct ServiceTableCopy {
    version: ServiceTableVersion,
    rows: BTreeMap<ServiceId, ServiceRow>,
}

impl ServiceTableCopy {
    /// Applies a page, unless the copy lacks an earlier one or already has this one.
    pub fn apply_page(&mut self, range: (u64, u64), mut bytes: &[u8]) -> Result<(), ParseError> {
        if !(range.0..range.1).contains(&self.version.sequence) {
            return Ok(());
        }
        while !bytes.is_empty() {
            let row = ServiceRow::read(&mut bytes)?;
            if self.rows.len() >= MAX_ROW_COUNT
                || row
                    .offer
                    .is_some_and(|own| own.service_id != row.service_id)
            {
                *self = Self::default();
                return Err(ParseError::InvalidField);
            }
            let old = match row.is_empty() {
                true => self.rows.remove(&row.service_id),
                false => self.rows.insert(row.service_id, row),
            };
            self.version.digest = (self.version.digest.wrapping_add(row.compute_hash()))
                .wrapping_sub(old.unwrap_or_default().compute_hash());
        }
        self.version.sequence = range.1;
        Ok(())
    }

    /// The rows by service, if the copy is that of a heartbeat with `version`. The error is the sequence number
    /// after which the host must send its changes.
    pub fn match_version(
        &mut self,
        version: ServiceTableVersion,
    ) -> Result<impl Iterator<Item = &ServiceRow> + Clone, u64> {
        if self.version.digest == version.digest {
            self.version.sequence = version.sequence;
            return Ok(self.rows.values());
        } else if self.version.sequence == version.sequence {
            *self = Self::default();
        }
        Err(self.version.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_row(id: u64, max_draw: Option<u32>) -> ServiceRow {
        ServiceRow {
            is_udp: false,
            service_id: ServiceId(id),
            offer: None,
            max_draws: (max_draw, None),
        }
    }

    fn create_table(ids: std::ops::Range<u64>) -> ServiceTable {
        let mut table = ServiceTable::default();
        ids.for_each(|id| table.set_row(create_row(id, Some(1))));
        table
    }

    /// Exchanges pages and heartbeats until one is accepted, checks the copy, and returns the number of pages.
    fn synchronize_copy(
        table: &mut ServiceTable,
        copy: &mut ServiceTableCopy,
        is_lost: impl Fn(usize) -> bool,
    ) -> usize {
        let mut page_count = 0;
        while let Some(mut sequence) = copy.match_version(table.get_version()).err() {
            assert!(page_count < 10_000, "the copy does not converge");
            table.skip_to(sequence);
            for (range, bytes) in table.build_pages(&mut sequence) {
                page_count += 1;
                if !is_lost(page_count) {
                    copy.apply_page(range, &bytes).unwrap();
                }
            }
        }
        let ids = table.iter_service_ids(ServiceId(0));
        assert!((copy.rows.values()).eq(ids.map(|id| &table.rows[&table.sequences[&id]])));
        page_count
    }

    #[test]
    fn only_changed_rows_are_sent_again() {
        let (mut table, mut copy) = (create_table(0..10_000), ServiceTableCopy::default());
        assert!(synchronize_copy(&mut table, &mut copy, |index| index % 7 == 0) > 100);
        table.set_row(create_row(5, Some(1)));
        assert_eq!(synchronize_copy(&mut table, &mut copy, |_| false), 0);
        table.set_row(create_row(5, Some(2)));
        table.set_row(create_row(6, None));
        assert_eq!(synchronize_copy(&mut table, &mut copy, |_| false), 1);
    }

    #[test]
    fn copy_of_an_earlier_process_is_replaced() {
        let mut copy = ServiceTableCopy::default();
        for ids in [0..100, 50..70, 0..200, 1..201] {
            synchronize_copy(&mut create_table(ids), &mut copy, |_| false);
        }
    }

    #[test]
    fn copy_that_has_missed_dropped_deletions_is_replaced() {
        let (mut table, mut copy) = (create_table(0..17_000), ServiceTableCopy::default());
        synchronize_copy(&mut table, &mut copy, |_| false);
        (10..17_000).for_each(|id| table.set_row(create_row(id, None)));
        assert!(table.rows.len() < 1000);
        synchronize_copy(&mut table, &mut copy, |_| false);
    }

    #[test]
    fn copy_refuses_more_rows_than_a_host_may_have() {
        let (table, mut sequence) = (create_table(0..MAX_ROW_COUNT as u64 + 1), 0);
        let mut copy = ServiceTableCopy::default();
        let windows = std::iter::repeat_with(|| table.build_pages(&mut sequence));
        let result = (windows.take_while(|pages| !pages.is_empty()).flatten())
            .try_for_each(|(range, bytes)| copy.apply_page(range, &bytes));
        assert_eq!(
            (result, copy.rows.len()),
            (Err(ParseError::InvalidField), 0)
        );
    }
}
