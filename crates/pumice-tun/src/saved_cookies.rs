//! Keeps the state of SYN cookies in the state file. A client with a cookie is established, so the next
//! process must accept it. It must not accept a spent one, or a replayed request would run twice.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use pumice_agent::{Agent, CookieOffer, MAX_COOKIE_AGE};
use pumice_wire::{InnerAddress, Instant, MacKey, PlainOffer, SessionId};

use crate::records::CookieRecord;
use crate::state_file::StateFile;

/// An offer is saved with this much more time, so that a flood rewrites it only this often.
const EXPIRY_MARGIN: Duration = Duration::from_secs(10);

/// The slots in use. Expired ones are freed when another is written, and at the start.
#[derive(Debug, Default)]
pub(super) struct SavedCookies {
    /// For each service address: the slot, and the offer and expiry in it.
    offers: BTreeMap<InnerAddress, (u32, PlainOffer, Instant)>,
    /// The slots of spent cookies, with their expiry, oldest first.
    spent_slots: VecDeque<(u32, Instant)>,
    /// The contents of the last of those, while it has room.
    open_record: Option<CookieRecord>,
    /// Whether a spent cookie is missing from the file, so that no successor may have the key.
    is_incomplete: bool,
}

impl SavedCookies {
    /// Gives `agent`, which has no flow yet, the cookies of `file`. If `is_damaged`, a lost slot may have
    /// had spent ones, so all are discarded.
    pub fn restore(
        now: Instant,
        file: &mut StateFile,
        agent: &mut Agent,
        is_damaged: bool,
    ) -> io::Result<Self> {
        let mut records = file.take_cookie_records();
        records.sort_by_key(|(_, record)| record.expiry_micros);
        let is_live = |record: &CookieRecord| now.as_micros() < record.expiry_micros;
        let key = (records.iter().rev())
            .find(|(_, record)| !is_damaged && record.offer.is_some() && is_live(record))
            .map(|(_, record)| record.key);
        let (mut saved, mut spent_cookies) = (Self::default(), Vec::new());
        for (slot, record) in records {
            let expiry_time = Instant::from_micros(record.expiry_micros);
            if Some(record.key) != key || !is_live(&record) {
                file.clear_flow(slot)?;
            } else if let Some((address, offer)) = record.offer {
                saved.offers.insert(address, (slot, offer, expiry_time));
            } else {
                saved.spent_slots.push_back((slot, expiry_time));
                spent_cookies.extend(record.spent_cookies);
            }
        }
        if let Some(key) = key {
            let offers =
                (saved.offers.iter()).map(|(&address, &(_, offer, expiry_time))| CookieOffer {
                    address,
                    offer,
                    expiry_time,
                });
            agent.restore_cookies(now, MacKey(key), offers, spent_cookies.into_iter());
        }
        Ok(saved)
    }

    /// Writes each offer of `agent` that its slot no longer covers. It must precede the cookies' sending.
    #[inline]
    pub fn save_offers(&mut self, file: &mut StateFile, agent: &mut Agent) -> io::Result<()> {
        let offers = agent.poll_cookie_offers().filter(|_| !self.is_incomplete);
        for CookieOffer {
            address,
            offer,
            expiry_time,
        } in offers.into_iter().flatten()
        {
            // The rest of an offer differs from SYN to SYN, and a cookie's ACK does not use it.
            let get_terms = |offer: PlainOffer| {
                (
                    offer.port,
                    offer.threshold,
                    offer.quota.map(|quota| quota.max_count),
                )
            };
            let saved = self.offers.get(&address).copied();
            if saved.is_some_and(|(_, old, time)| {
                get_terms(old) == get_terms(offer) && time >= expiry_time
            }) {
                continue;
            }
            let expiry_time = expiry_time + EXPIRY_MARGIN;
            let record = CookieRecord {
                key: agent.get_cookie_key().0,
                expiry_micros: expiry_time.as_micros(),
                offer: Some((address, offer)),
                spent_cookies: Default::default(),
            };
            let slot = saved.map_or_else(|| file.allocate_slot(), |(slot, ..)| slot);
            self.offers.insert(address, (slot, offer, expiry_time));
            file.write_cookies(slot, &record)?;
        }
        Ok(())
    }

    /// Writes `cookie`, before its flow takes any data. A failure removes the offers from the file.
    pub fn save_spent_cookie(
        &mut self,
        now: Instant,
        file: &mut StateFile,
        key: MacKey,
        cookie: SessionId,
    ) -> io::Result<()> {
        if self.is_incomplete {
            return Ok(());
        }
        let result = self.append_cookie(now, file, key, cookie);
        if result.is_err() {
            self.is_incomplete = true;
            for (slot, ..) in std::mem::take(&mut self.offers).into_values() {
                // The first error is the one to report.
                let _ = file.clear_flow(slot);
            }
        }
        result
    }

    fn append_cookie(
        &mut self,
        now: Instant,
        file: &mut StateFile,
        key: MacKey,
        cookie: SessionId,
    ) -> io::Result<()> {
        let open_slot = self
            .open_record
            .take()
            .and_then(|record| Some((self.spent_slots.pop_back()?.0, record)));
        while let Some((slot, _)) = self.spent_slots.pop_front_if(|(_, time)| *time <= now) {
            file.clear_flow(slot)?;
        }
        let (slot, mut record) = open_slot.unwrap_or_else(|| {
            let record = CookieRecord {
                key: key.0,
                expiry_micros: 0,
                offer: None,
                spent_cookies: Default::default(),
            };
            (file.allocate_slot(), record)
        });
        let expiry_time = now + MAX_COOKIE_AGE;
        record.expiry_micros = expiry_time.as_micros();
        record.spent_cookies.push(cookie);
        self.spent_slots.push_back((slot, expiry_time));
        file.write_cookies(slot, &record)?;
        self.open_record = Some(record).filter(|record| !record.spent_cookies.is_full());
        Ok(())
    }
}
