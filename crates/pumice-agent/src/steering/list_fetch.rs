//! Fetching the gateway list page by page, and whose list counts.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{Frame, GatewayInfo, Instant, LIST_REQUEST_PADDING};

use super::{Gateway, GatewayKey, Prober, RequestKind, View};

/// Gateways disagree on the list while gossip spreads, so each disagreement must not cost a fetch.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// An unlisted gateway shows that the list is stale, and the last request may have gone to a dead one.
const UNLISTED_FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while no gateway is usable.
const URGENT_FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// A version is only its sender's claim, so a seed's list is fetched again at this age.
const SEED_LIST_LIFETIME: Duration = Duration::from_secs(60);
/// A gateway that the newest list omits stays in the view if it was heard this recently. The list
/// may have come from a gateway that is partitioned from the others.
const UNLISTED_RETENTION: Duration = Duration::from_secs(5);
/// One that the seeds omit stays for at most this long, however often it is heard.
const MAX_OMISSION_DURATION: Duration = Duration::from_secs(30);
/// Ten times the design size. A longer list is ignored.
const MAX_GATEWAY_COUNT: u16 = 4096;

#[derive(Debug, Default)]
pub(super) struct ListFetch {
    /// The version of the last complete list.
    known_version: Option<u64>,
    last_request: Option<Instant>,
    last_seed_request: Option<Instant>,
    /// When the view's list needs a seed's confirmation. `None` if it is not a fetched one.
    seed_check_time: Option<Instant>,
    /// The pages so far of the list that `partial_origin` names by its sender and version.
    partial_entries: Vec<GatewayInfo>,
    partial_origin: Option<(GatewayKey, u64)>,
}

impl ListFetch {
    /// Whether a list was fetched that no seed has confirmed within [`SEED_LIST_LIFETIME`].
    pub fn is_seed_check_due(&self, now: Instant) -> bool {
        self.seed_check_time.is_some_and(|time| time <= now)
    }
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

impl View {
    /// Makes the next version that arrives cause a fetch. A gateway that drains and restarts
    /// restores the known version, and only a new list ends the state that its datagrams reported.
    #[cold]
    pub(super) fn forget_list_version(&mut self) {
        let observations = self.observations.get_or_insert_default();
        observations.fetch.known_version = None;
    }

    /// Fetches the list from the gateway at `address`, unless its `version` is the known one.
    pub fn handle_list_version(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        version: u64,
    ) {
        let now = prober.now;
        let is_seed = prober.is_seed(GatewayKey::from_address(address));
        let has_omitted_gateway = (self.list.iter()).any(|gateway| gateway.omitted_since.is_some());
        let is_listed = self.list.find(GatewayKey::from_address(address)).is_some();
        let interval = match (self.has_usable_gateway(), is_listed) {
            (true, true) => FETCH_INTERVAL,
            (true, false) => UNLISTED_FETCH_INTERVAL,
            (false, _) => URGENT_FETCH_INTERVAL,
        };
        let fetch = &mut self.observations.get_or_insert_default().fetch;
        let is_check_due = is_seed && (has_omitted_gateway || fetch.is_seed_check_due(now));
        // Seeds have their own limit, so that no other gateway can keep them from being asked.
        let last_request = if is_seed {
            fetch.last_seed_request
        } else {
            fetch.last_request
        };
        if (is_check_due || fetch.known_version != Some(version))
            && !is_recent(last_request, now, interval)
        {
            fetch.last_request = Some(now);
            if is_seed {
                fetch.last_seed_request = Some(now);
            }
            request_page(prober, address, 0);
        }
    }

    /// Whether an outside endpoint takes a list from `key`. Only a seed can overrule a seed, unless
    /// no gateway is usable.
    pub fn is_list_source(&self, prober: &Prober<'_>, key: GatewayKey) -> bool {
        let gateway = self.list.find(key);
        prober.is_seed(key)
            || gateway.is_some_and(|gateway| gateway.omitted_since.is_none())
            || !self.has_usable_gateway()
    }

    /// Replaces the list with the `gateways` that `source` sent, and the recently heard ones that it
    /// omits. Unless `gateways` is complete, every gateway that is not suspected stays too.
    pub fn merge_list(
        &mut self,
        prober: &Prober<'_>,
        source: GatewayKey,
        is_complete: bool,
        gateways: &[GatewayInfo],
    ) {
        let now = prober.now;
        let is_authoritative = is_complete && prober.is_seed(source);
        let is_retained = |gateway: &&Gateway| {
            (self.was_heard_within(now, gateway.key, UNLISTED_RETENTION)
                || !is_complete && !self.is_suspected(gateway.key))
                && (gateway.omitted_since).is_none_or(|time| now - time < MAX_OMISSION_DURATION)
        };
        let retained = self.list.iter().filter(is_retained).map(|gateway| {
            let is_omitted = is_authoritative && !prober.is_seed(gateway.key);
            Gateway {
                is_ready: self.get_class(gateway) == 0,
                omitted_since: gateway.omitted_since.or(is_omitted.then_some(now)),
                ..*gateway
            }
        });
        let listed = gateways.iter().map(Gateway::from_info);
        self.set_list(listed.chain(retained).collect());
        let fetch = &mut self.observations.get_or_insert_default().fetch;
        fetch.seed_check_time = Some(now + SEED_LIST_LIFETIME * u32::from(is_authoritative));
    }

    /// Takes a page from the gateway at `address`, and returns the list if it is now complete.
    pub fn handle_list_page(
        &mut self,
        prober: &mut Prober<'_>,
        address: SocketAddr,
        mut page: ListPage<'_>,
    ) -> Option<Vec<GatewayInfo>> {
        let fetch = &mut self.observations.get_or_insert_default().fetch;
        let key = GatewayKey::from_address(address);
        let is_seed_sending = !fetch.partial_entries.is_empty()
            && (fetch.partial_origin).is_some_and(|(sender, _)| prober.is_seed(sender))
            && is_recent(fetch.last_seed_request, prober.now, FETCH_INTERVAL);
        if page.offset == 0 && (prober.is_seed(key) || !is_seed_sending) {
            fetch.partial_entries.clear();
            fetch.partial_origin = Some((key, page.version));
        }
        let start = usize::from(page.offset);
        if fetch.partial_origin != Some((key, page.version))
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
    prober.send_request(RequestKind::List, address, |token| Frame::ListRequest {
        token,
        offset,
        padding: LIST_REQUEST_PADDING,
    });
}
