//! Counts the payload of each connection for the flow log, while a gateway asks for that.

use std::time::Duration;

use pumice_wire::{EndCause, FlowUsage, HeldFlow, Instant};

use crate::cluster::link::Target;

/// Connections are reported this long after the latest request, which every answer to a heartbeat repeats.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
struct Entry {
    start_time: Instant,
    received_bytes: u64,
    sent_bytes: u64,
    /// Whether the peer's latest segment was an RST.
    is_reset: bool,
}

/// A report that waits for the next timeout, which supplies its duration.
#[derive(Debug)]
struct PendingReport {
    target: Target,
    flow: HeldFlow,
    cause: EndCause,
    entry: Option<Entry>,
}

#[derive(Debug, Default)]
pub(crate) struct UsageMeter {
    requested_at: Option<Instant>,
    /// By flow index. It stays empty without a request.
    entries: Vec<Option<Entry>>,
    reports: Vec<PendingReport>,
}

impl UsageMeter {
    pub fn handle_heartbeat_ack(&mut self, now: Instant, is_requested: bool) {
        if is_requested {
            self.requested_at = Some(now);
        } else if (self
            .requested_at
            .take_if(|time| now - *time >= REQUEST_LIFETIME))
        .is_some()
        {
            self.entries = Vec::new();
        }
    }

    #[inline]
    pub fn is_requested(&self) -> bool {
        self.requested_at.is_some()
    }

    pub fn start_flow(&mut self, now: Instant, index: u32) {
        if self.is_requested() {
            let length = self.entries.len().max(index as usize + 1);
            self.entries.resize(length, None);
            self.entries[index as usize] = Some(Entry {
                start_time: now,
                received_bytes: 0,
                sent_bytes: 0,
                is_reset: false,
            });
        }
    }

    #[inline]
    pub fn record_received(&mut self, index: u32, length: usize, is_reset: bool) {
        if let Some(Some(entry)) = self.entries.get_mut(index as usize) {
            entry.received_bytes += length as u64;
            entry.is_reset = is_reset;
        }
    }

    #[inline]
    pub fn record_sent(&mut self, index: u32, length: usize) {
        if let Some(Some(entry)) = self.entries.get_mut(index as usize) {
            entry.sent_bytes += length as u64;
        }
    }

    /// Queues the report for `target`. A transport does not say which end has reset a connection, so a `cause` of
    /// [`EndCause::Reset`] is refined if the flow has an entry.
    pub fn end_flow(&mut self, index: u32, target: Target, flow: HeldFlow, cause: EndCause) {
        let entry = self.entries.get_mut(index as usize).and_then(Option::take);
        let cause = match entry {
            Some(entry) if cause == EndCause::Reset && entry.is_reset == flow.is_opener => {
                EndCause::AcceptorReset
            }
            Some(_) if cause == EndCause::Reset => EndCause::OpenerReset,
            _ => cause,
        };
        self.reports.push(PendingReport {
            target,
            flow,
            cause,
            entry,
        });
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.reports.is_empty()).then_some(Instant::ZERO)
    }

    pub fn take_reports(
        &mut self,
        now: Instant,
    ) -> impl Iterator<Item = (Target, HeldFlow, EndCause, Option<FlowUsage>)> {
        self.reports.drain(..).map(move |report| {
            let usage = report.entry.map(|entry| {
                let (opener_bytes, acceptor_bytes) = match report.flow.is_opener {
                    true => (entry.sent_bytes, entry.received_bytes),
                    false => (entry.received_bytes, entry.sent_bytes),
                };
                let duration_ms = (now - entry.start_time).as_millis() as u64;
                FlowUsage {
                    duration_ms,
                    opener_bytes,
                    acceptor_bytes,
                }
            });
            (report.target, report.flow, report.cause, usage)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn meter_takes_memory_only_while_some_gateway_asks() {
        let (mut meter, start) = (UsageMeter::default(), Instant::ZERO);
        meter.start_flow(start, 9);
        assert!(meter.entries.is_empty());
        meter.handle_heartbeat_ack(start, true);
        meter.start_flow(start, 9);
        meter.handle_heartbeat_ack(start + REQUEST_LIFETIME / 2, false);
        assert!(meter.is_requested() && meter.entries[9].is_some());
        meter.handle_heartbeat_ack(start + REQUEST_LIFETIME, false);
        assert!(!meter.is_requested() && meter.entries.is_empty());
    }
}
