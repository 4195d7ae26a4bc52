//! The interface of `xdp.rs` in a build without the feature `xdp`.

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use pumice_gateway::{Controller, Forwarder, QueriedMiss, Worker};
use pumice_io::{ReceiveBatch, SendBatch, SendReport, Transmit, UdpSocket};
use pumice_wire::Instant;

use super::{ExitSender, RawPaths, XdpSamples};
use crate::NodeError;
use crate::config::NodeConfig;

pub(super) fn detach_programs() -> io::Result<()> {
    Ok(())
}

/// It has no value: [`NodeConfig::validate`] refuses `xdp.interfaces` in this build.
pub(crate) enum XdpPath {}

impl XdpPath {
    pub(super) fn start(
        _: &NodeConfig,
        _: SocketAddr,
        _: &mut Controller,
        _: &mut [Worker],
        _: &ExitSender,
    ) -> Result<Self, NodeError> {
        Err(NodeError::Xdp(io::ErrorKind::Unsupported.into()))
    }

    pub(super) fn take_raw_paths(&mut self) -> RawPaths {
        match *self {}
    }

    pub(super) fn publish_changes(&mut self, _: Instant, _: &Controller) -> io::Result<()> {
        match *self {}
    }

    pub(super) fn read_samples(&self) -> XdpSamples {
        match *self {}
    }
}

pub(super) enum RawSender {}

impl RawSender {
    pub(super) fn push_plain_packet(&mut self, _: &[u8], _: &mut SendReport) -> bool {
        match *self {}
    }

    pub(super) fn send<'a>(
        &mut self,
        _: Instant,
        _: (&mut SendBatch, &UdpSocket),
        _: impl Iterator<Item = Transmit<'a>>,
    ) -> SendReport {
        match *self {}
    }
}

pub(super) enum ReceiveRing {}

impl ReceiveRing {
    pub(super) fn discard_records(&mut self) {
        match *self {}
    }

    pub(super) fn receive(&mut self, _: &mut ReceiveBatch) -> usize {
        match *self {}
    }

    pub(super) fn has_records(&self) -> bool {
        match *self {}
    }

    pub(super) fn enable_wakeups(&self) -> BorrowedFd<'_> {
        match *self {}
    }
}

pub(super) enum ProgramRecoveries {}

impl ProgramRecoveries {
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        match *self {}
    }

    pub(super) fn record_plain_packet(&mut self, _: &[u8]) -> bool {
        match *self {}
    }

    pub(super) fn handle_datagram(&mut self, _: &mut Worker, _: Instant, _: SocketAddr, _: &[u8]) {
        match *self {}
    }

    pub(super) fn poll_table(&mut self, _: &mut Worker, _: Instant) {
        match *self {}
    }
}

impl Forwarder for ProgramRecoveries {
    fn park_miss(&mut self, _: &mut Worker, _: Instant, _: &QueriedMiss, _: &[u8]) -> bool {
        match *self {}
    }
}
