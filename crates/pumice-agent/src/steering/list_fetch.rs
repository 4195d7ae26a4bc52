//! Fetching the gateway list, page by page.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{Frame, GatewayInfo, Instant, LIST_REQUEST_PADDING};

use super::{Prober, View};

/// Gateways disagree on the list while gossip spreads, so each disagreement must not cost a fetch.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while no gateway is usable.
const URGENT_FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// Ten times the design size. A longer list is ignored.
const MAX_GATEWAY_COUNT: u16 = 4096;

#[derive(Debug, Default)]
pub(super) struct ListFetch {
    /// The version of the last complete list.
    known_version: Option<u64>,
    last_request: Option<Instant>,
    /// The pages so far of the list `partial_version`.
    partial_entries: Vec<GatewayInfo>,
    partial_version: u64,
}

/// The fields of a `List` frame.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListPage<'a> {
    pub version: u64,
    pub total_count: u16,
    pub offset: u16,
    pub entries: &'a [u8],
}

impl View {
    /// Fetches the list from the gateway at `address`, unless its `version` is the known one.
    pub fn handle_list_version(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        version: u64,
    ) {
        let fetch = &self.observations.get_or_insert_default().fetch;
        if fetch.known_version == Some(version) {
            return;
        }
        let last_request = fetch.last_request;
        let interval = if self.has_usable_gateway() {
            FETCH_INTERVAL
        } else {
            URGENT_FETCH_INTERVAL
        };
        if last_request.is_none_or(|time| prober.now - time >= interval) {
            self.observations.get_or_insert_default().fetch.last_request = Some(prober.now);
            request_page(prober, address, 0);
        }
    }

    /// Takes a page from the gateway at `address`, and returns the list if it is now complete.
    pub fn handle_list_page(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        mut page: ListPage<'_>,
    ) -> Option<Vec<GatewayInfo>> {
        let fetch = &mut self.observations.get_or_insert_default().fetch;
        if page.offset == 0 {
            fetch.partial_entries.clear();
            fetch.partial_version = page.version;
        }
        let start = usize::from(page.offset);
        if page.version != fetch.partial_version
            || start != fetch.partial_entries.len()
            || page.total_count > MAX_GATEWAY_COUNT
        {
            return None;
        }
        let entries = std::iter::from_fn(|| GatewayInfo::read(&mut page.entries).ok());
        let missing_count = usize::from(page.total_count).saturating_sub(start);
        fetch.partial_entries.extend(entries.take(missing_count));
        let entry_count = fetch.partial_entries.len();
        if entry_count == start {
            return None;
        }
        if entry_count < page.total_count.into() {
            request_page(prober, address, entry_count as u16);
            return None;
        }
        fetch.known_version = Some(page.version);
        Some(std::mem::take(&mut fetch.partial_entries))
    }
}

fn request_page(prober: &mut Prober<'_>, address: SocketAddr, offset: u16) {
    prober.send_request(address, |token| Frame::ListRequest {
        token,
        offset,
        padding: LIST_REQUEST_PADDING,
    });
}
