//! What gateways and endpoints share to avoid cache misses when they hold millions of flows.

pub mod hash_index;
pub mod inline_queue;
pub mod prefetch;
pub mod slab;
