//! The pages of a configuration copy and of a service table, which are lost, repeated, reordered or edited.

use arbitrary::Arbitrary;
use pumice_wire::{
    CONFIG_PAGE_LENGTH, ConfigDownload, Frame, Instant, PageHeader, ServiceTableCopy,
    iter_config_pages,
};

const PAGE_COUNT: u8 = 3;

#[derive(Arbitrary)]
enum Step {
    /// A genuine page of one of two copies.
    Genuine(bool, u8),
    /// The index, the count and the length of a page of a third copy.
    Invalid(u16, u16, u16),
    ServicePage(bool, (u64, u64), [u8; 32], u8),
}

/// A completed download must be one of the copies that were sent, never a mix of them.
pub fn assemble_pages(input: &[u8]) {
    let create_page = |byte| [byte; CONFIG_PAGE_LENGTH];
    let copies =
        [1, 11].map(|first| Vec::from_iter((first..first + PAGE_COUNT).flat_map(create_page)));
    let (now, mut table) = (Instant::ZERO, ServiceTableCopy::default());
    let mut download = ConfigDownload::new(now, 0);
    for step in crate::decode_steps(input) {
        match step {
            Step::Genuine(is_second, index) => {
                let copy = &copies[usize::from(is_second)];
                if let Some(Frame::ConfigPage { header, bytes }) =
                    iter_config_pages(copy, 0, (index % PAGE_COUNT).into()).next()
                    && let Some(result) = download.add_page(now, header, bytes)
                {
                    assert_eq!(&result, copy);
                    download = ConfigDownload::new(now, 0);
                }
            }
            Step::Invalid(index, page_count, length) => {
                let header = PageHeader {
                    token: 0,
                    copy_id: 0,
                    index,
                    page_count,
                };
                download.add_page(now, header, &vec![0; usize::from(length) % 2048]);
            }
            Step::ServicePage(is_first, (start, end), mut rows, length) => {
                // Most fields of a row are flags.
                rows.iter_mut().for_each(|byte| *byte >>= 7);
                let range = (if is_first { 0 } else { start }, end);
                let _ = table.apply_page(range, &rows[..usize::from(length) % rows.len()]);
            }
        }
        download.poll_request(now);
    }
}
