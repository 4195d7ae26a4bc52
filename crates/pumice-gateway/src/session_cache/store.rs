//! The storage of a table, apart from its eviction policy.

use pumice_wire::SessionId;

use crate::Session;

/// The entries with one timeout. Closing sessions have their own region, so a fast sweep finds
/// them without passing over millions of open ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    /// No FIN or reset has passed.
    Open,
    /// The rest.
    Closing,
}

impl Region {
    /// Both regions, in the order of their discriminants.
    pub const ALL: [Self; 2] = [Self::Open, Self::Closing];
}

/// The region of an entry in the lowest bit, and its index within that region above.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position(pub u32);

impl Position {
    /// `index` is below 2^31.
    #[inline]
    pub fn new(region: Region, index: usize) -> Self {
        Self((index << 1 | region as usize) as u32)
    }

    /// The arguments of [`Self::new`].
    #[inline]
    pub fn split(self) -> (Region, usize) {
        (Region::ALL[self.0 as usize & 1], self.0 as usize >> 1)
    }
}

/// Two dense regions of sessions, and an index by session id. Every position passed is an entry's.
///
/// Times are the low 32 bits of [`Instant::as_millis`](pumice_wire::Instant::as_millis). A forwarder
/// outside the worker, such as the XDP program, may read the store and advance those times.
pub trait SessionStore: Send {
    /// The entries of `region`.
    fn get_length(&self, region: Region) -> usize;

    /// The memory that depends on the entry count.
    fn get_allocated_bytes(&self) -> usize;

    /// The session at `position`.
    fn get_session(&self, position: Position) -> Session;

    /// The time of the latest use of the entry at `position`.
    fn get_last_use(&self, position: Position) -> u32;

    /// Sets that time.
    fn record_use(&mut self, position: Position, now_millis: u32);

    /// The first entry with `session_id` that satisfies `is_match`.
    fn find_position(
        &self,
        session_id: SessionId,
        is_match: &mut dyn FnMut(Session) -> bool,
    ) -> Option<Position>;

    /// Starts to load the entries of `session_ids`, of which there are at most
    /// [`BATCH_LENGTH`](pumice_memory::prefetch::BATCH_LENGTH).
    fn prefetch_entries(&self, session_ids: &[SessionId]);

    /// Appends `session` to the open region. Returns `false` if it does not fit this store.
    fn insert(&mut self, session: &Session, now_millis: u32) -> bool;

    /// Moves an open entry to the end of the closing region, as [`Self::remove`] would vacate it.
    fn mark_closing(&mut self, position: Position);

    /// Replaces the entry at `position` with the last one of its region.
    fn remove(&mut self, position: Position);

    /// Frees the memory that removals have left unused.
    fn release_memory(&mut self);
}
