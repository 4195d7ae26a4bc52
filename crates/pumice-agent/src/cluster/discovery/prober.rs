//! Sends a host's `Probe` and `ListRequest` frames.

use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::codec::Padding;
use pumice_wire::{Frame, Instant, LIST_REQUEST_PADDING};

use super::{GatewayKey, GatewayList, RequestKind, TokenCodec};
use crate::cluster::link::{Link, Target};

/// Makes a `Probe` as long as its reply.
const PROBE_PADDING: Padding = Padding(6);

/// What the probers of all hosts share.
#[derive(Debug)]
pub(crate) struct ProberConfig {
    pub seeds: Arc<GatewayList>,
    pub codec: TokenCodec,
}

impl ProberConfig {
    pub fn build_prober<'a>(
        &'a self,
        now: Instant,
        link: &'a mut Link,
        host_index: u32,
    ) -> Prober<'a> {
        Prober {
            now,
            link,
            seeds: &self.seeds,
            codec: &self.codec,
            host_index,
        }
    }
}

pub(crate) struct Prober<'a> {
    pub now: Instant,
    pub link: &'a mut Link,
    pub seeds: &'a GatewayList,
    pub codec: &'a TokenCodec,
    pub host_index: u32,
}

impl Prober<'_> {
    fn send_request(
        &mut self,
        kind: RequestKind,
        address: SocketAddr,
        build_frame: impl FnOnce(u64) -> Frame<'static>,
    ) {
        let token = self.codec.encode(self.now, kind, address, self.host_index);
        // With a fixed lane, one stalled worker would make its whole gateway suspected.
        let lane = token as u8;
        (self.link).push_frame(Target { address, lane }, &build_frame(token));
    }

    pub fn send_probe(&mut self, address: SocketAddr) {
        self.send_request(RequestKind::Probe, address, |token| Frame::Probe {
            token,
            padding: PROBE_PADDING,
        });
    }

    pub fn request_list_page(&mut self, address: SocketAddr, offset: u16) {
        self.send_request(RequestKind::List, address, |token| Frame::ListRequest {
            token,
            offset,
            padding: LIST_REQUEST_PADDING,
        });
    }

    /// Probes the seeds that are not in `list`. An answer leads to a new list.
    pub fn probe_unlisted_seeds(&mut self, list: &GatewayList) {
        let seeds = self.seeds.iter();
        for seed in seeds.filter(|seed| list.find(seed.key).is_none()) {
            self.send_probe(seed.address);
        }
    }

    pub fn is_seed(&self, key: GatewayKey) -> bool {
        self.seeds.find(key).is_some()
    }
}
