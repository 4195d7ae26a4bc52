//! The injected losses that exempt a flow from the 2 s bounds of P4 and P5, and from nothing else.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hashbrown::{HashMap, HashSet};
use pumice_check::{
    DropRecord, EndRecord, History, Micros, Operation, Role, SECOND, Steering, Target, to_micros,
};
use pumice_wire::{DatagramFlags, Frame, SessionId};
use pumice_workload::Plan;

use super::addresses::{get_host_address, is_control_datagram};
use crate::Datagram;

/// How long a lost probe can keep an endpoint on a dead gateway: the time until its next one.
const PROBE_MEMORY: Micros = 500_000;

/// A gateway stops reporting congestion within a heartbeat period of the last late heartbeat.
const CONGESTION_REPORT_LAG: Micros = SECOND;
/// How long a report exempts the flows of its host. `journal/simulation.md` has the seeds that need this much.
const BACKOFF_MEMORY: Micros = 5 * SECOND;
const BLACKHOLE_SAMPLE_INTERVAL: Micros = 20_000;

/// A datagram that the network lost or much delayed.
struct Loss {
    /// From its departure to its late arrival, if any.
    span: Range<Micros>,
    source: SocketAddr,
    destination: SocketAddr,
    sessions: Vec<SessionId>,
    is_control: bool,
    is_probe: bool,
}

impl Loss {
    fn has_host(&self, host: IpAddr) -> bool {
        self.source.ip() == host || self.destination.ip() == host
    }

    fn is_recent(&self, now: Micros, memory: Micros) -> bool {
        (self.span.start..self.span.end + memory).contains(&now)
    }
}

/// A datagram with the flag CONGESTED.
struct CongestionReport {
    at: Micros,
    gateway: IpAddr,
    host: IpAddr,
}

/// What a run has seen that may exempt a flow.
#[derive(Default)]
pub struct LossLog {
    losses: Vec<Loss>,
    /// Each time that a gateway said `Unreachable` about a session, or relayed it.
    redirections: Vec<(Micros, IpAddr, SessionId)>,
    congestion_reports: Vec<CongestionReport>,
    /// Packets that arrived while a recovery table that the seed has shrunk was overflowing.
    pub overflows: Vec<(Micros, SessionId)>,
}

impl LossLog {
    pub fn record_loss(&mut self, span: Range<Micros>, datagram: &Datagram) {
        let is_probe = |frame| {
            matches!(
                frame,
                Frame::Probe { .. }
                    | Frame::ProbeReply { .. }
                    | Frame::ListRequest { .. }
                    | Frame::List { .. }
            )
        };
        self.losses.push(Loss {
            span,
            source: datagram.source,
            destination: datagram.destination,
            sessions: datagram.list_sessions(),
            is_control: is_control_datagram(datagram),
            is_probe: datagram.iter_frames().any(is_probe),
        });
    }

    pub fn record_redirections(&mut self, now: Micros, datagram: &Datagram) {
        for frame in datagram.iter_frames() {
            let sessions = match frame {
                Frame::Unreachable { session_id } => vec![session_id],
                Frame::Relay { .. } => datagram.list_sessions(),
                _ => continue,
            };
            let gateway = datagram.source.ip();
            (self.redirections).extend(sessions.into_iter().map(|id| (now, gateway, id)));
        }
    }

    pub fn record_congestion(&mut self, now: Micros, datagram: &Datagram) {
        if datagram.has_flags(DatagramFlags::CONGESTED) {
            self.congestion_reports.push(CongestionReport {
                at: now,
                gateway: datagram.source.ip(),
                host: datagram.destination.ip(),
            });
        }
    }

    pub fn count_congested_hosts(&self) -> usize {
        HashSet::<_>::from_iter(self.congestion_reports.iter().map(|report| report.host)).len()
    }

    /// Adds the evidence to `history`. `unbound` has the flow traffic that arrived where no process ran.
    /// Returns the number of flows that congestion exempts.
    pub fn exempt_flows(
        mut self,
        plan: &Plan,
        history: &mut History,
        unbound: &[(Micros, Datagram)],
    ) -> usize {
        let (ends, lease) = (&history.ends, history.log.lease);
        let backoffs = self.list_backoffs(plan, ends);
        let backoff_flow_count =
            HashSet::<_>::from_iter(backoffs.iter().map(|entry| entry.1)).len();
        // What a failed gateway would have lost anyway exempts nothing.
        self.losses.retain(|loss| {
            (plan.find_gateway(loss.destination)).is_none_or(|gateway| {
                [loss.span.start, loss.span.end]
                    .iter()
                    .any(|&at| plan.routes.is_live(gateway, at))
            })
        });
        let mut drops = std::mem::take(&mut self.overflows);
        for Loss { span, sessions, .. } in &self.losses {
            drops.extend(
                sessions
                    .iter()
                    .flat_map(|&id| [(span.start, id), (span.end, id)]),
            );
        }
        drops.extend(self.iter_unreachable_holders(plan, ends, lease));
        drops.extend(self.iter_failed_searches(unbound));
        drops.extend(backoffs);
        for at in iter_long_blackholes(plan) {
            drops.extend(ends.iter().map(|end| (at, SessionId(end.session))));
        }
        history
            .drops
            .extend(drops.into_iter().map(|(at, session_id)| DropRecord {
                session: session_id.0,
                at,
            }));
        backoff_flow_count
    }

    /// For each host, the spans in which it may back off. A report of congestion counts only if the
    /// seed has just lost or delayed control traffic of its gateway.
    fn list_backoff_spans(&self) -> HashMap<IpAddr, Vec<Range<Micros>>> {
        let has_injected_cause = |report: &&CongestionReport| {
            self.losses.iter().any(|loss| {
                loss.is_control
                    && loss.has_host(report.gateway)
                    && loss.is_recent(report.at, CONGESTION_REPORT_LAG)
            })
        };
        let mut spans_by_host = HashMap::<_, Vec<Range<Micros>>>::new();
        for report in self.congestion_reports.iter().filter(has_injected_cause) {
            let spans = spans_by_host.entry(report.host).or_default();
            let start =
                (spans.pop_if(|span| span.end >= report.at)).map_or(report.at, |span| span.start);
            spans.push(start..report.at + BACKOFF_MEMORY);
        }
        spans_by_host
    }

    /// Lists every second in which an open end may back off, and the last moment of each such span.
    fn list_backoffs(&self, plan: &Plan, ends: &[EndRecord]) -> Vec<(Micros, SessionId)> {
        let spans_by_host = self.list_backoff_spans();
        let mut backoffs = Vec::new();
        for end in ends {
            let target = match end.endpoint.target.role {
                Role::Device => Target::new(Role::Device, 0),
                _ => end.endpoint.target,
            };
            let host = get_host_address(target, plan.options.anycast.is_ipv6());
            for span in spans_by_host.get(&host).into_iter().flatten() {
                let span = span.start.max(end.opened_at)..span.end.min(end.ended_at);
                let times = span.clone().step_by(SECOND as usize).chain(span.last());
                backoffs.extend(times.map(|at| (at, SessionId(end.session))));
            }
        }
        backoffs
    }

    /// Yields the redirections by a gateway whose heartbeats or probes with an inside end of that
    /// flow were lost.
    fn iter_unreachable_holders(
        &self,
        plan: &Plan,
        ends: &[EndRecord],
        lease: Micros,
    ) -> impl Iterator<Item = (Micros, SessionId)> {
        let mut holders = HashMap::<_, Vec<Target>>::new();
        for end in ends {
            let targets = holders.entry(SessionId(end.session)).or_default();
            targets.push(end.endpoint.target);
            targets.extend(end.peer.map(|peer| peer.target));
            targets.retain(|target| matches!(target.role, Role::Backend | Role::Client));
        }
        let is_ipv6 = plan.options.anycast.is_ipv6();
        let redirections = self.redirections.iter();
        redirections.filter_map(move |&(at, gateway, session_id)| {
            let targets = holders.get(&session_id)?;
            let is_cut_off = self.losses.iter().any(|loss| {
                (loss.is_control || loss.is_probe)
                    && loss.is_recent(at, lease)
                    && loss.has_host(gateway)
                    && (targets.iter())
                        .any(|&target| loss.has_host(get_host_address(target, is_ipv6)))
            });
            is_cut_off.then_some((at, session_id))
        })
    }

    /// Yields the packets sent to a dead gateway just after the loss of their sender's probe of a
    /// live one.
    fn iter_failed_searches(
        &self,
        unbound: &[(Micros, Datagram)],
    ) -> impl Iterator<Item = (Micros, SessionId)> {
        let failed_searches = unbound.iter().filter(|(at, datagram)| {
            self.losses.iter().any(|loss| {
                loss.is_probe
                    && loss.is_recent(*at, PROBE_MEMORY)
                    && loss.has_host(datagram.source.ip())
            })
        });
        failed_searches
            .flat_map(|(at, datagram)| datagram.list_sessions().into_iter().map(|id| (*at, id)))
    }
}

/// Yields the times at which routers have sent to failed gateways for more than half of the last 2 s.
/// One failure never takes that long, and no endpoint can avoid it.
fn iter_long_blackholes(plan: &Plan) -> impl Iterator<Item = Micros> {
    let (cluster, routes) = (&plan.schedule.scenario().cluster, &plan.routes);
    let has_blackhole = |&at: &Micros| {
        (routes.get_announced_gateways(at).iter()).any(|&gateway| !routes.is_live(gateway, at))
    };
    let events = plan.schedule.events().iter().filter(|event| {
        matches!(event.operation, Operation::Process { target, .. } if target.role == Role::Gateway)
            && cluster.steering != Steering::Endpoint
    });
    let detection_times = events.map(|event| event.at + to_micros(cluster.detection_delay));
    detection_times.filter(move |&end| {
        let times =
            (end.saturating_sub(2 * SECOND)..end).step_by(BLACKHOLE_SAMPLE_INTERVAL as usize);
        times.filter(has_blackhole).count() as Micros * BLACKHOLE_SAMPLE_INTERVAL > SECOND
    })
}

#[cfg(test)]
mod tests {
    use pumice_wire::DatagramHeader;

    use super::super::addresses::{CONTROL_PORT, DATA_PORT};
    use super::*;

    #[test]
    fn report_of_congestion_exempts_only_just_after_a_loss_of_its_gateways_control_traffic() {
        let create_datagram = |gateway_index, port| {
            let source = SocketAddr::from(([10, 0, 0, gateway_index], port));
            let destination = SocketAddr::from(([10, 1, 0, 0], DATA_PORT));
            let header = DatagramHeader {
                flags: DatagramFlags::CONGESTED,
                ..DatagramHeader::default()
            };
            let session_id = SessionId(1);
            let frames = [Frame::Unreachable { session_id }];
            Datagram::from_frames((source, destination), header, None, &frames)
        };
        for (gateway_index, port, reported_at, is_exempt) in [
            (0, CONTROL_PORT, 2 * SECOND, true),
            (0, CONTROL_PORT, SECOND - 1, false),
            (0, CONTROL_PORT, 2 * SECOND + CONGESTION_REPORT_LAG, false),
            (0, DATA_PORT, 2 * SECOND, false),
            (1, CONTROL_PORT, 2 * SECOND, false),
        ] {
            let mut log = LossLog::default();
            log.record_loss(SECOND..2 * SECOND, &create_datagram(gateway_index, port));
            log.record_congestion(reported_at, &create_datagram(0, DATA_PORT));
            let spans = Vec::from_iter(log.list_backoff_spans().into_values().flatten());
            let expected = is_exempt.then_some(reported_at..reported_at + BACKOFF_MEMORY);
            assert_eq!(spans, expected.as_slice());
        }
    }
}
