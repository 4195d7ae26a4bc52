//! What gateways tell each other for the operator, and what one of them has received.

mod problem;
mod summary;
mod totals;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::{GatewayInfo, Instant};
use serde::{Deserialize, Serialize};

pub use self::problem::{Problem, ProblemKind};
pub use self::summary::GatewaySummary;
pub(crate) use self::totals::TrafficTotals;
use crate::config::SharedSettings;

/// With the headers and the trailer, a report of this length fits the least `path_mtu`.
pub(crate) const MAX_REPORT_BYTES: usize = 1150;
/// Escaping in JSON at most doubles the text of a page.
const PAGE_BYTES: usize = 500;

/// The body of a `PeerSummary` frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Report {
    Summary(GatewaySummary),
    /// A part of the encoding of the [`SharedSettings`] with `hash`. It is sent only while gateways differ.
    SettingsPage {
        hash: String,
        index: usize,
        page_count: usize,
        text: String,
    },
}

impl Report {
    pub(crate) fn split_settings(settings: &SharedSettings) -> Vec<Self> {
        let (encoding, hash) = (settings.encode(), settings.compute_hash());
        let (mut rest, mut texts) = (encoding.as_str(), Vec::new());
        while !rest.is_empty() {
            let (text, tail) = rest.split_at(rest.floor_char_boundary(PAGE_BYTES));
            texts.push(text);
            rest = tail;
        }
        let pages = texts
            .iter()
            .enumerate()
            .map(|(index, &text)| Self::SettingsPage {
                hash: hash.clone(),
                index,
                page_count: texts.len(),
                text: text.into(),
            });
        pages.collect()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a report has only string keys")
    }
}

/// The latest reports of all gateways, this one included.
#[derive(Clone, Default)]
pub(crate) struct ReportStore {
    /// By data address, with the time of arrival.
    pub(crate) summaries: BTreeMap<SocketAddr, (Instant, GatewaySummary)>,
    /// By hash.
    pub(crate) settings: BTreeMap<String, Arc<SharedSettings>>,
    /// The pages of incomplete settings, by hash and index. Any gateway with that hash contributes.
    pages: BTreeMap<String, BTreeMap<usize, String>>,
}

impl ReportStore {
    pub(crate) fn insert_report(&mut self, now: Instant, sender: SocketAddr, report: Report) {
        match report {
            Report::Summary(summary) => drop(self.summaries.insert(sender, (now, summary))),
            Report::SettingsPage { hash, .. } if self.settings.contains_key(&hash) => {}
            Report::SettingsPage {
                hash,
                index,
                page_count,
                text,
            } => {
                let pages = self.pages.entry(hash.clone()).or_default();
                pages.insert(index, text);
                if pages.len() == page_count
                    && let Ok(settings) = serde_json::from_str(&String::from_iter(
                        std::mem::take(pages).into_values(),
                    ))
                {
                    self.settings.insert(hash, Arc::new(settings));
                }
            }
        }
    }

    /// Forgets the summaries of former members, and the settings that no member has.
    pub(crate) fn retain_members(&mut self, members: &[GatewayInfo]) {
        (self.summaries)
            .retain(|address, _| members.iter().any(|member| member.data_address == *address));
        let is_in_use = |hash: &String| {
            (self.summaries.values()).any(|(_, summary)| summary.settings_hash == *hash)
        };
        self.settings.retain(|hash, _| is_in_use(hash));
        self.pages.retain(|hash, _| is_in_use(hash));
    }

    pub(crate) fn has_other_settings(&self, hash: &str) -> bool {
        (self.summaries.values()).any(|(_, summary)| summary.settings_hash != hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_fit_a_datagram_and_reassemble_in_any_order() {
        let settings = SharedSettings(
            (0..300)
                .map(|index| (index.to_string(), "\"\\é".repeat(9)))
                .collect(),
        );
        let mut store = ReportStore::default();
        for page in Report::split_settings(&settings).into_iter().rev() {
            assert!(page.encode().len() <= MAX_REPORT_BYTES && store.settings.is_empty());
            store.insert_report(Instant::ZERO, "127.0.0.1:1".parse().unwrap(), page);
        }
        assert_eq!(*store.settings[&settings.compute_hash()], settings);
    }
}
