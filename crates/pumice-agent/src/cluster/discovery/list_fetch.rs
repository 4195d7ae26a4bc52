//! Fetching the gateway list page by page, and whose list counts.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{GatewayInfo, Instant, ListKeyId, ListSignature};

use super::cluster_identity::ClusterIdentity;
use super::{Gateway, GatewayKey, GatewayList, Prober};
use crate::cluster::DropReason;
use crate::cluster::host::Host;

/// The minimum time between two list fetches. Versions differ while gossip spreads, and each mismatch would
/// otherwise cause one.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The fetch interval after a frame from an unlisted gateway. The list is then stale, and the last request
/// may have gone to a dead gateway.
const UNLISTED_FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while no gateway is usable.
const URGENT_FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// A list's version is not authenticated, so a seed's list is fetched again after this many refreshes even
/// if the version is unchanged.
const SEED_LIST_REFRESH_COUNT: u32 = 12;
/// A gateway that the newest list omits stays in the view if it was heard this recently. The list
/// may have come from a gateway that is partitioned from the others.
const UNLISTED_RETENTION: Duration = Duration::from_secs(5);
/// One that the seeds omit stays for at most this long, however often it is heard.
const MAX_OMISSION_DURATION: Duration = Duration::from_secs(30);
/// Ten times the design size. A longer list is ignored.
const MAX_GATEWAY_COUNT: u16 = 4096;

#[derive(Debug, Default)]
pub(crate) struct ListFetch {
    pub cluster: ClusterIdentity,
    /// The key that has signed the last list of a known sender. It is the default if that had no signature.
    pub key_id: ListKeyId,
    /// The version of the last complete list.
    known_version: Option<u64>,
    last_request: Option<Instant>,
    last_seed_request: Option<Instant>,
    /// When the host's list needs a seed's confirmation. `None` if it is not a merged one.
    seed_check_time: Option<Instant>,
    partial_list: Option<Box<PartialList>>,
    /// Whether the last list named only its sender.
    is_source_alone: bool,
}

/// The pages of one list that have arrived so far.
#[derive(Debug)]
struct PartialList {
    sender: GatewayKey,
    version: u64,
    entries: Vec<GatewayInfo>,
    /// `entries` as they arrived, which the signature covers.
    encoding: Vec<u8>,
}

fn is_recent(time: Option<Instant>, now: Instant, duration: Duration) -> bool {
    time.is_some_and(|time| now - time < duration)
}

/// The fields of a `List` frame.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListPage<'a> {
    pub version: u64,
    pub total_count: u16,
    pub offset: u16,
    pub entries: &'a [u8],
}

impl ListFetch {
    /// Makes the next version that arrives cause a fetch. A gateway that drains and restarts
    /// restores the known version, and only a new list ends the state that its datagrams reported.
    pub fn forget_version(&mut self) {
        self.known_version = None;
    }

    pub fn get_known_version(&self) -> Option<u64> {
        self.known_version
    }

    pub fn is_known_version(&self, version: u64) -> bool {
        self.known_version == Some(version)
    }

    /// Records the length of a fetched list, and returns whether it has just become one.
    pub fn record_gateway_count(&mut self, gateway_count: usize) -> bool {
        let was_alone = std::mem::replace(&mut self.is_source_alone, gateway_count == 1);
        self.is_source_alone && !was_alone
    }

    /// Takes a page from the gateway at `address`, and returns the list if it is now complete. Unless
    /// `is_sender_known`, that list needs the signature of `key_id`.
    pub fn handle_page(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        is_sender_known: bool,
        mut page: ListPage<'_>,
    ) -> Result<Option<Vec<GatewayInfo>>, DropReason> {
        let Some(list) = self.append_page(prober, address, &mut page) else {
            return Ok(None);
        };
        let signature = ListSignature::read(&mut page.entries).ok();
        let is_signed =
            |own: ListSignature| own.verify_list(self.key_id, list.version, &list.encoding);
        if is_sender_known {
            self.key_id = signature.map_or_else(ListKeyId::default, |own| own.compute_key_id());
        } else if self.key_id != ListKeyId::default() && !signature.is_some_and(is_signed) {
            return Err(DropReason::Unauthenticated);
        }
        self.known_version = Some(list.version);
        Ok(Some(list.entries))
    }

    /// Consumes the gateways of `page`, and returns the list if it is now complete.
    fn append_page(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        page: &mut ListPage<'_>,
    ) -> Option<Box<PartialList>> {
        let (sender, version) = (GatewayKey::from_address(address), page.version);
        let is_seed_sending = (self.partial_list.as_ref())
            .is_some_and(|list| prober.is_seed(list.sender))
            && is_recent(self.last_seed_request, prober.now, FETCH_INTERVAL);
        if page.offset == 0 && (prober.is_seed(sender) || !is_seed_sending) {
            self.partial_list = Some(Box::new(PartialList {
                sender,
                version,
                entries: Vec::new(),
                encoding: Vec::new(),
            }));
        }
        let start = usize::from(page.offset);
        let list = self.partial_list.as_mut()?;
        if (list.sender, list.version, list.entries.len()) != (sender, version, start)
            || page.total_count > MAX_GATEWAY_COUNT
        {
            return None;
        }
        let entries = std::iter::from_fn(|| {
            let mut remainder = page.entries;
            let entry = GatewayInfo::read(&mut remainder).ok()?;
            (list.encoding).extend(&page.entries[..page.entries.len() - remainder.len()]);
            page.entries = remainder;
            Some(entry)
        });
        let missing_count = usize::from(page.total_count).saturating_sub(start);
        list.entries.extend(entries.take(missing_count));
        let entry_count = list.entries.len();
        if entry_count == start {
            return None;
        }
        if entry_count < page.total_count.into() {
            prober.request_list_page(address, entry_count as u16);
            return None;
        }
        self.partial_list.take()
    }
}

impl Host {
    /// Returns true if `version` confirms the host's list. Otherwise fetches the list from `address`.
    pub fn handle_list_version(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        version: u64,
    ) -> bool {
        let (now, key) = (prober.now, GatewayKey::from_address(address));
        let (fetch, list, is_seed) = (
            &mut self.list_fetch,
            self.gateways.get_list(),
            prober.is_seed(key),
        );
        let is_check_due = is_seed
            && (fetch.seed_check_time.is_some_and(|time| time <= now)
                || list.iter().any(|gateway| gateway.omitted_since.is_some()));
        if fetch.known_version == Some(version) && !is_check_due {
            return true;
        }
        let interval = match (self.gateways.has_usable_gateway(), list.find(key)) {
            (true, Some(_)) => FETCH_INTERVAL,
            (true, None) => UNLISTED_FETCH_INTERVAL,
            (false, _) => URGENT_FETCH_INTERVAL,
        };
        // Seeds have their own limit, so that no other gateway can keep them from being asked.
        let last_request = if is_seed {
            fetch.last_seed_request
        } else {
            fetch.last_request
        };
        if !is_recent(last_request, now, interval) {
            fetch.last_request = Some(now);
            if is_seed {
                fetch.last_seed_request = Some(now);
            }
            prober.request_list_page(address, 0);
        }
        false
    }

    /// Whether an outside endpoint takes a list from `key`. Only a seed can overrule a seed, unless
    /// no gateway is usable.
    pub fn is_list_source(&self, prober: &Prober<'_>, key: GatewayKey) -> bool {
        let gateway = self.gateways.get_list().find(key);
        prober.is_seed(key)
            || gateway.is_some_and(|gateway| gateway.omitted_since.is_none())
            || !self.gateways.has_usable_gateway()
    }

    /// Returns the `gateways` that `source` sent, and the recently heard ones that it omits. Unless
    /// `gateways` is complete, every gateway that is not suspected stays too.
    pub fn merge_list(
        &mut self,
        prober: &Prober<'_>,
        source: GatewayKey,
        is_complete: bool,
        gateways: &[GatewayInfo],
        refresh_interval: Duration,
    ) -> GatewayList {
        let (now, table) = (prober.now, &self.gateways);
        let is_authoritative = is_complete && prober.is_seed(source);
        self.list_fetch.seed_check_time = Some(
            now + refresh_interval
                .saturating_mul(SEED_LIST_REFRESH_COUNT * u32::from(is_authoritative)),
        );
        let is_retained = |gateway: &&Gateway| {
            (table.is_heard_after(gateway.key, now - UNLISTED_RETENTION)
                || !is_complete && !table.is_failed(gateway.key))
                && (gateway.omitted_since).is_none_or(|time| now - time < MAX_OMISSION_DURATION)
        };
        let retained = table.get_list().iter().filter(is_retained).map(|gateway| {
            let is_omitted = is_authoritative && !prober.is_seed(gateway.key);
            Gateway {
                is_ready: table.is_usable(gateway.key),
                omitted_since: gateway.omitted_since.or(is_omitted.then_some(now)),
                ..*gateway
            }
        });
        gateways
            .iter()
            .map(Gateway::from_info)
            .chain(retained)
            .collect()
    }
}
