//! How a host learns the gateway list and keeps it current.

mod cluster_identity;
mod fallback;
mod gateway_list;
mod gateway_set_replacement;
mod list_fetch;
mod prober;
mod refresh_timer;
mod refresher;
mod token;

pub(crate) use fallback::Fallback;
pub(crate) use gateway_list::{Gateway, GatewayKey, GatewayList};
pub(crate) use gateway_set_replacement::GatewaySetReplacement;
pub(crate) use list_fetch::{ListFetch, ListPage};
pub(crate) use prober::{Prober, ProberConfig};
pub(crate) use refresh_timer::RefreshTimer;
#[cfg(test)]
pub(crate) use refresher::IDLE_REFRESH_INTERVAL;
pub(crate) use refresher::Refresher;
pub(crate) use token::{RequestKind, TOKEN_PERIOD, TokenCodec};
