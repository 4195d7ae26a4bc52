//! What a successor needs to accept this process's SYN cookies, each at most once.

use pumice_wire::{InnerAddress, Instant, MacKey, PlainOffer, SessionId};

use super::Agent;
use crate::FlowId;
use crate::plain::PlainTable;

/// What the valid cookies of one service address stand for.
#[derive(Clone, Copy, Debug)]
pub struct CookieOffer {
    /// The address to which the clients connect.
    pub address: InnerAddress,
    /// The gateway's offer with the highest draw.
    pub offer: PlainOffer,
    /// No cookie is accepted from then on.
    pub expiry_time: Instant,
}

impl Agent {
    /// The secret of the cookies.
    pub fn get_cookie_key(&self) -> MacKey {
        self.plain.cookies.key
    }

    /// Every address's offer, if a cookie has been issued since the last call.
    #[inline]
    pub fn poll_cookie_offers(&mut self) -> Option<Vec<CookieOffer>> {
        let jar = &mut self.plain.cookies;
        std::mem::take(&mut jar.has_issued_cookie).then(|| {
            let offers = jar.offers.iter();
            (offers.map(|(&address, &(offer, expiry_time))| CookieOffer {
                address,
                offer,
                expiry_time,
            }))
            .collect()
        })
    }

    /// The name of the cookie that has opened the flow `id`, from the transport's SYN-ACK until the
    /// handshake is complete.
    pub fn get_spent_cookie(&self, id: FlowId) -> Option<SessionId> {
        self.flows.get_by_id(id)?;
        let flow = self.plain.get(id.index)?;
        let syn_ack = flow
            .record
            .splice
            .and(flow.handshake.as_ref()?.syn_ack.as_ref())?;
        let tuple = flow.record.outer_tuple.reverse();
        Some((self.plain).compute_tombstone_id(&tuple, (syn_ack.sequence + 1).0))
    }

    /// Accepts the cookies that an earlier process has issued under `key`, except `spent_cookies`, which
    /// must be complete. The agent must have no flow yet.
    pub fn restore_cookies(
        &mut self,
        now: Instant,
        key: MacKey,
        offers: impl Iterator<Item = CookieOffer>,
        spent_cookies: impl Iterator<Item = SessionId>,
    ) {
        self.plain = PlainTable::new(self.plain.token, key);
        for CookieOffer {
            address,
            offer,
            expiry_time,
        } in offers
        {
            self.plain
                .cookies
                .offers
                .insert(address, (offer, expiry_time));
            self.plain.thresholds.reserve(now, offer.threshold);
        }
        for cookie in spent_cookies {
            self.plain.spent_cookies.insert(now, cookie);
        }
    }
}
