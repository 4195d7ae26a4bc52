//! The XDP program that forwards cache hits and recovers flows, and the layout of the maps that the gateway writes.
//!
//! For the host this crate is only the layout, and needs no special toolchain. The program is
//! compiled for `bpfel-unknown-none` by the build script of `pumice-io`, with the feature `xdp`.
//! `docs/development/architecture.md` describes the whole path.
#![no_std]
#![cfg_attr(target_arch = "bpf", feature(asm_experimental_arch))]
#![allow(unsafe_code)]

mod entries;
mod flows;
mod headers;
#[cfg(target_arch = "bpf")]
mod program;
mod recovery;
mod ring;
mod slot;
mod syn_credit;

pub use entries::{
    ENDPOINT_HINT_COUNT, EndpointEntry, EndpointKeys, FIN_REPORT_SLOT_COUNT, IPV4_WORD_COUNT,
    IPV6_WORD_COUNT, MAC_SLOT_COUNT, NextHop, Outcome, PackedIp, Parameters, PrefixKey,
    ProgramSlot, SEALING_KEY_COUNT, pack_key_name, pack_mac_address,
};
pub use flows::{
    CHUNK_BYTES, ChainLink, FlowContainer, FlowEnd, FlowEntry, FlowHeader, FlowTableLayout,
    FlowValue, Head, Ipv4FlowEntry, MAX_CHAIN_LENGTH, MAX_HEADROOM_CHUNK_COUNT, MAX_LOAD_FACTOR,
    WideFlowEntry,
};
pub use headers::{ETHERNET_HEADER_LENGTH, Headers, UnderlayAddress, write_ethernet_header};
pub use recovery::{
    MAX_PARKED_LENGTH, PLAIN_SHARD_COUNT, ParkedDatagram, Phase, RECOVERY_SLOT_COUNT, RecoverySlot,
    RecoveryTable, SlotLock, get_plain_table_index, select_plain_shard,
};
pub use ring::{RingClass, RingHeader};
pub use slot::{PROBE_COUNT, Slot, SlotValue, get_first_index};
pub use syn_credit::{RefusalReport, SynCredit};
