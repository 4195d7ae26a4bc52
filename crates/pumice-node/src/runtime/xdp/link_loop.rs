//! The thread that follows the kernel's interfaces, routes and neighbours.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use pumice_io::xdp::{InterfaceReport, InterfaceSet, NextHopTable, TransmitQueues};
use pumice_io::{Waker, read_clock, wait_readable};
use tokio::sync::watch;

use crate::runtime::event_loop::EventLoop;

/// The bounds of the time between two readings of the kernel's tables.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Within those bounds, the readings take this fraction of a core.
const REFRESH_TIME_DIVISOR: u32 = 200;

/// A thread of its own, since a large routing table would delay heartbeats.
pub(super) struct LinkLoop {
    pub interfaces: InterfaceSet,
    pub next_hops: NextHopTable,
    /// Present with `xdp.raw_send`.
    pub queues: Option<TransmitQueues>,
    /// Why the workers forward instead of the program, on some interface.
    pub failure: watch::Sender<Option<String>>,
}

impl LinkLoop {
    /// The first attachment, at which every interface must work.
    pub fn attach_program(&mut self) -> io::Result<()> {
        let mut report = self.interfaces.refresh()?;
        for interface in &report.stripping_fixed {
            tracing::warn!(
                interface,
                "the driver cannot turn off `rx-vlan-offload`, so XDP takes frames with any VLAN tag; allow no tagged VLAN on its switch port"
            );
        }
        self.use_interfaces(&mut report)
    }

    fn refresh(&mut self) -> io::Result<()> {
        let mut report = self.interfaces.refresh()?;
        for interface in &report.stripping_disabled {
            tracing::warn!(interface, "turned `rx-vlan-offload` off again for XDP");
        }
        let result = self.next_hops.refresh(&report).map_err(|error| {
            io::Error::other(format!("cannot copy the routes to the program: {error}"))
        });
        self.use_interfaces(&mut report).and(result)
    }

    fn use_interfaces(&mut self, report: &mut InterfaceReport) -> io::Result<()> {
        if !report.attached.is_empty() {
            tracing::info!(interfaces = ?report.attached, "XDP program attached");
        }
        let result = (self.queues.as_mut()).map_or(Ok(()), |queues| queues.refresh(report));
        report.errors.pop().map_or(result, Err)
    }
}

impl EventLoop for LinkLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let start = read_clock();
        let failure = self.refresh().err().map(|error| error.to_string());
        self.failure.send_replace(failure);
        let interval = ((read_clock() - start) * REFRESH_TIME_DIVISOR)
            .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
