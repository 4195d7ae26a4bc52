//! How a host learns the gateway list and keeps it current.

mod cluster_identity;
mod gateway_list;
mod list_fetch;
mod prober;
mod refresh_timer;
mod token;

pub(crate) use gateway_list::{Gateway, GatewayKey, GatewayList};
pub(crate) use list_fetch::{ListFetch, ListPage};
pub(crate) use prober::Prober;
pub(crate) use refresh_timer::RefreshTimer;
pub(crate) use token::{RequestKind, TokenCodec};
