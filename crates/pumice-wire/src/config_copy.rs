//! A signed copy of the cluster configuration: the header that endpoints read, and the transfer in pages.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use crate::codec::{Field, List, Suffix, read_bytes};
use crate::{ConfigVersion, Frame, Instant, PageHeader, ParseError, ServiceId};
use crate::{wire_enum, wire_struct};

/// The longest copy, in bytes.
pub const MAX_CONFIG_COPY_LENGTH: usize = 8 << 20;
/// A page fits the smallest datagram behind a heartbeat with the longest claims.
pub const CONFIG_PAGE_LENGTH: usize = 896;
/// The pages that answer one request.
const WINDOW_PAGE_COUNT: u16 = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A download is abandoned after this long without a new page.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Takes the place of a selector's [`FlowKind`] in the record with [`CopyHeader::accepted_version`].
const ACCEPTED_VERSION_KIND: u8 = 255;

wire_enum! {
    /// The flows that a [`FlowSelector`] applies to.
    pub enum FlowKind {
        /// From a plain client to a service address.
        Inbound = 0,
        /// To a plain server.
        Egress = 1,
        /// To an outside agent. The opener does not know its public address.
        Routed = 2,
    }
}

wire_struct! {
    /// The flows of one retired entry. Address ranges are inclusive, and lists of them are sorted and disjoint.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct FlowSelector {
        /// The kind of the flows.
        pub kind: FlowKind,
        /// Names the entry. Its flows never change.
        pub id: u64,
        /// The service of an inbound flow.
        pub service_id: Option<ServiceId>,
        /// The service or public addresses of a plain flow.
        pub sources: List<(IpAddr, IpAddr)>,
        /// Their first and last port.
        pub ports: (u16, u16),
        /// The peers of an outbound flow.
        pub destinations: List<(IpAddr, IpAddr)>,
        /// The generation that has ordered a reset of the flows, or 0.
        pub reset_generation: u64,
        /// The destinations that the order leaves out.
        pub exempt_destinations: List<(IpAddr, IpAddr)>,
        /// Whether gateways still refuse every other entry that has these tuples.
        pub is_reserved: bool,
        /// The peers' ports as inclusive ranges, where an empty list stands for all. Then the protocols that the entry
        /// does not carry, which only gateways read: 1 for TCP, 2 for UDP and 4 for ping. Version 0.4.0 omits those.
        pub suffix: Suffix<(List<(u16, u16)>, Suffix<u8>)>,
    }
}

/// The start of a copy. The rest is encrypted, and only gateways can verify the signature that ends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyHeader {
    /// The version of the contents.
    pub version: ConfigVersion,
    /// The fingerprint of the cluster secret that has signed the copy.
    pub secret_fingerprint: u64,
    /// One for each retired entry. Each has a length, so that a reader skips later kinds and fields.
    pub selectors: Vec<FlowSelector>,
    /// Only in a gateway's saved copy, while new reservations wait: the latest version that every member has accepted.
    /// It follows the selectors as one of a later kind.
    pub accepted_version: Option<ConfigVersion>,
}

impl Field<'_> for CopyHeader {
    fn get_length(&self) -> usize {
        let lengths = self
            .selectors
            .iter()
            .map(|selector| 4 + selector.get_length());
        let record_length = (self.accepted_version).map_or(0, |own| 4 + 1 + own.get_length());
        self.version.get_length() + 8 + 4 + lengths.sum::<usize>() + record_length
    }

    fn write(&self, output: &mut &mut [u8]) {
        (self.version, self.secret_fingerprint).write(output);
        (self.selectors.len() as u32 + u32::from(self.accepted_version.is_some())).write(output);
        for selector in &self.selectors {
            (selector.get_length() as u32).write(output);
            selector.write(output);
        }
        if let Some(version) = self.accepted_version {
            let record = (ACCEPTED_VERSION_KIND, version);
            (record.get_length() as u32, record).write(output);
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let (version, secret_fingerprint) = Field::read(input)?;
        let (mut selectors, mut accepted_version) = (Vec::new(), None);
        for _ in 0..u32::read(input)? {
            let length = u32::read(input)? as usize;
            let mut bytes = read_bytes(input, length)?;
            if FlowKind::read(&mut { bytes }).is_ok() {
                selectors.push(FlowSelector::read(&mut bytes)?);
            } else if u8::read(&mut bytes) == Ok(ACCEPTED_VERSION_KIND) {
                accepted_version = Some(Field::read(&mut bytes)?);
            }
        }
        Ok(Self {
            version,
            secret_fingerprint,
            selectors,
            accepted_version,
        })
    }
}

/// The pages of `copy` that answer a [`Frame::ConfigRequest`].
pub fn iter_config_pages(
    copy: &[u8],
    token: u64,
    first_index: u16,
) -> impl Iterator<Item = Frame<'_>> {
    let copy_id = copy.last_chunk().map_or(0, |&end| u64::from_be_bytes(end));
    let pages = copy.chunks(CONFIG_PAGE_LENGTH);
    let page_count = pages.len() as u16;
    // The request may be for a longer copy that this one has replaced.
    let first_index = first_index.min(page_count.saturating_sub(1));
    let window = (0..page_count).zip(pages).skip(first_index.into());
    (window.take(WINDOW_PAGE_COUNT.into())).map(move |(index, bytes)| Frame::ConfigPage {
        header: PageHeader {
            token,
            copy_id,
            index,
            page_count,
        },
        bytes,
    })
}

/// Fetches the copy of one sender, a window of pages at a time.
#[derive(Debug)]
pub struct ConfigDownload {
    /// Identifies the answers.
    pub token: u64,
    /// The `copy_id` and the `page_count` of `pages`.
    identity: (u64, u16),
    pages: BTreeMap<u16, Vec<u8>>,
    first_missing_index: u16,
    window_end: u16,
    request_at: Instant,
    expires_at: Instant,
}

impl ConfigDownload {
    /// A download whose first request is due.
    pub fn new(now: Instant, token: u64) -> Self {
        Self {
            token,
            identity: (0, 0),
            pages: BTreeMap::new(),
            first_missing_index: 0,
            window_end: 0,
            request_at: now,
            expires_at: now + DOWNLOAD_TIMEOUT,
        }
    }

    /// When [`Self::poll_request`] is due.
    pub fn get_deadline(&self) -> Instant {
        self.request_at
    }

    /// Whether the sender has stopped answering.
    pub fn is_expired(&self, now: Instant) -> bool {
        self.expires_at <= now
    }

    /// The `first_index` of a request, if one is due.
    pub fn poll_request(&mut self, now: Instant) -> Option<u16> {
        (self.request_at <= now).then(|| {
            self.request_at = now + RETRY_INTERVAL;
            self.window_end = self.first_missing_index + WINDOW_PAGE_COUNT;
            self.first_missing_index
        })
    }

    /// Stores a page, and returns the copy if that completes it. A page of another copy starts again.
    pub fn add_page(&mut self, now: Instant, header: PageHeader, bytes: &[u8]) -> Option<Vec<u8>> {
        let max_page_count = MAX_CONFIG_COPY_LENGTH.div_ceil(CONFIG_PAGE_LENGTH);
        if header.index >= header.page_count
            || usize::from(header.page_count) > max_page_count
            || bytes.len() > CONFIG_PAGE_LENGTH
        {
            return None;
        }
        if self.identity != (header.copy_id, header.page_count) {
            self.identity = (header.copy_id, header.page_count);
            self.pages.clear();
            self.first_missing_index = 0;
        }
        if self.pages.insert(header.index, bytes.to_vec()).is_none() {
            self.expires_at = now + DOWNLOAD_TIMEOUT;
        }
        while self.pages.contains_key(&self.first_missing_index) {
            self.first_missing_index += 1;
        }
        if self.first_missing_index >= self.window_end {
            self.request_at = now;
        }
        (self.first_missing_index == header.page_count)
            .then(|| self.pages.values().flatten().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    /// Downloads `copies[0]`, which becomes `copies[1]` after two requests. Each window arrives in reverse
    /// order, and every seventh page is lost.
    fn download_copy(copies: [&[u8]; 2]) -> Vec<u8> {
        let (mut download, mut page_number) = (ConfigDownload::new(Instant::ZERO, 9), 0);
        for request_number in 0.. {
            let now = download.get_deadline();
            assert!(!download.is_expired(now));
            let first_index = download.poll_request(now).unwrap();
            let copy = copies[usize::from(request_number >= 2)];
            let pages = Vec::from_iter(iter_config_pages(copy, 9, first_index));
            for page in pages.into_iter().rev() {
                page_number += 1;
                if let Frame::ConfigPage { header, bytes } = page
                    && page_number % 7 != 0
                    && let Some(copy) = download.add_page(now, header, bytes)
                {
                    return copy;
                }
            }
        }
        unreachable!()
    }

    #[test]
    fn download_survives_loss_reordering_and_a_replaced_copy() {
        let [first, second] = [(50_000, 251), (60_001, 241)]
            .map(|(length, modulus)| Vec::from_iter((0..length).map(|n| (n % modulus) as u8)));
        assert_eq!(download_copy([&first, &first]), first);
        assert_eq!(download_copy([&first, &second]), second);
        assert_eq!(download_copy([&first, &second[..10]]), second[..10]);
    }

    #[test]
    fn header_skips_a_selector_of_an_unknown_kind() {
        let mut bytes = encode(&(ConfigVersion::default(), (5u64, 1u32)));
        bytes.extend([0, 0, 0, 2, 200, 1]);
        let header = CopyHeader::read(&mut bytes.as_slice()).unwrap();
        assert_eq!((header.secret_fingerprint, header.selectors), (5, vec![]));
    }
}
