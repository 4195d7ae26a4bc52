//! The injected losses that exempt a flow from the 2 s bounds of P4 and P5, and from nothing else.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hashbrown::HashMap;
use pumice_check::{
    Action, DropRecord, EndRecord, Fault, History, Micros, Operation, Role, SECOND, Steering,
    Target, Waiver, to_micros,
};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, Heartbeat, SessionId};
use pumice_workload::Plan;

use super::addresses::{get_host_address, is_control_datagram};
use crate::Datagram;

/// How long a lost probe can keep an endpoint on a dead gateway: the time until its next one.
const PROBE_MEMORY: Micros = 500_000;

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
    /// Whether it is a heartbeat without a nonce, with which an inside endpoint joins a gateway.
    is_registration: bool,
}

impl Loss {
    fn has_host(&self, host: IpAddr) -> bool {
        self.source.ip() == host || self.destination.ip() == host
    }

    fn is_recent(&self, now: Micros, memory: Micros) -> bool {
        (self.span.start..self.span.end + memory).contains(&now)
    }
}

/// What a run has seen that may exempt a flow.
#[derive(Default)]
pub struct LossLog {
    losses: Vec<Loss>,
    /// Each time that a gateway said `Unreachable` about a session, or relayed it.
    redirections: Vec<(Micros, IpAddr, SessionId)>,
    /// Packets that arrived while a recovery table that the seed has shrunk was overflowing.
    pub overflows: Vec<(Micros, SessionId)>,
    /// The time, sender and sessions of each datagram that a host dropped for an isolated gateway, or
    /// that arrived with flow traffic at a paused one.
    pub undelivered_sends: Vec<(Micros, IpAddr, Vec<SessionId>)>,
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
        let is_registration = |frame| match frame {
            Frame::Heartbeat { mut body } => {
                Heartbeat::read(&mut body).is_ok_and(|heartbeat| heartbeat.nonce.issued_micros == 0)
            }
            _ => false,
        };
        self.losses.push(Loss {
            is_registration: datagram.iter_frames().any(is_registration),
            span,
            source: datagram.source,
            destination: datagram.destination,
            sessions: datagram.list_sessions(),
            is_control: is_control_datagram(datagram),
            is_probe: datagram.iter_frames().any(is_probe),
        });
    }

    /// Notes `frame` of `datagram`, if it redirects flows.
    pub fn record_redirection(&mut self, now: Micros, datagram: &Datagram, frame: &Frame<'_>) {
        let sessions = match *frame {
            Frame::Unreachable { session_id } => vec![session_id],
            Frame::Relay { .. } => datagram.list_sessions(),
            _ => return,
        };
        let gateway = datagram.source.ip();
        (self.redirections).extend(sessions.into_iter().map(|id| (now, gateway, id)));
    }

    /// Adds the evidence to `history`. `unbound` has the flow traffic that arrived where no process ran.
    pub fn exempt_flows(
        mut self,
        plan: &Plan,
        history: &mut History,
        unbound: &[(Micros, Datagram)],
    ) {
        let (ends, lease) = (&history.ends, history.log.lease);
        // What a failed gateway would have lost anyway exempts nothing.
        self.losses.retain(|loss| {
            (plan.find_gateway(loss.destination)).is_none_or(|gateway| {
                [loss.span.start, loss.span.end]
                    .iter()
                    .any(|&at| plan.routes.is_live(gateway, at))
            })
        });
        let mut futile_sends = std::mem::take(&mut self.undelivered_sends);
        futile_sends.extend(
            (unbound.iter())
                .map(|(at, datagram)| (*at, datagram.source.ip(), datagram.list_sessions())),
        );
        let mut add_drops = |waiver, drops: &mut dyn Iterator<Item = (Micros, SessionId)>| {
            (history.drops).extend(drops.map(|(at, SessionId(session))| DropRecord {
                session,
                at,
                waiver,
            }));
        };
        add_drops(
            Waiver::FullRecoveryTable,
            &mut self.overflows.iter().copied(),
        );
        for Loss { span, sessions, .. } in &self.losses {
            let mut drops = (sessions.iter()).flat_map(|&id| [(span.start, id), (span.end, id)]);
            add_drops(Waiver::LostPacket, &mut drops);
        }
        add_drops(
            Waiver::UnheardHolder,
            &mut self.iter_unreachable_holders(plan, ends, lease),
        );
        add_drops(
            Waiver::LostProbe,
            &mut self.iter_failed_searches(&futile_sends),
        );
        for at in iter_long_blackholes(plan, &history.log.faults) {
            let mut drops = iter_recent_sessions(&futile_sends, at).map(|id| (at, id));
            add_drops(Waiver::RouterBlackhole, &mut drops);
        }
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

    /// Yields those of `futile_sends`, which went to a failed gateway, that left just after the loss of
    /// their sender's probe of a live one, or of its first heartbeat to one.
    fn iter_failed_searches(
        &self,
        futile_sends: &[(Micros, IpAddr, Vec<SessionId>)],
    ) -> impl Iterator<Item = (Micros, SessionId)> {
        let failed_searches = futile_sends.iter().filter(|(at, sender, _)| {
            (self.losses.iter()).any(|loss| {
                (loss.is_probe || loss.is_registration)
                    && loss.is_recent(*at, PROBE_MEMORY)
                    && loss.has_host(*sender)
            })
        });
        failed_searches.flat_map(|(at, _, sessions)| sessions.iter().map(|&id| (*at, id)))
    }
}

/// Yields the sessions of those `futile_sends` that precede `end` by at most 2 s.
fn iter_recent_sessions(
    futile_sends: &[(Micros, IpAddr, Vec<SessionId>)],
    end: Micros,
) -> impl Iterator<Item = SessionId> {
    (futile_sends.iter())
        .filter(move |(at, ..)| (end.saturating_sub(2 * SECOND)..=end).contains(at))
        .flat_map(|(.., sessions)| sessions.iter().copied())
}

/// Yields the times at which routers have sent to failed gateways for more than half of the last 2 s.
/// One failure never takes that long, and no endpoint can avoid it.
fn iter_long_blackholes(plan: &Plan, faults: &[Fault]) -> impl Iterator<Item = Micros> {
    let (cluster, routes) = (&plan.schedule.scenario().cluster, &plan.routes);
    // While every gateway drains, routers keep their last route, also after its gateway has exited.
    let drains = Vec::from_iter(faults.iter().filter_map(|fault| match fault.operation {
        Operation::Process {
            action: Action::Drain,
            target,
        } if target.role == Role::Gateway => {
            Some((target.index as u16, fault.started_at..fault.finished_at))
        }
        _ => None,
    }));
    let failures = plan.schedule.events().iter().filter(|event| {
        matches!(event.operation, Operation::Process { target, .. } if target.role == Role::Gateway)
    });
    let spans = Vec::from_iter(
        (failures.map(|event| event.at..=event.at + to_micros(cluster.detection_delay)))
            .chain(
                drains
                    .iter()
                    .map(|(_, span)| span.end..=span.end.saturating_add(2 * SECOND)),
            )
            .filter(|_| cluster.steering != Steering::Endpoint),
    );
    let has_blackhole = move |at: Micros| {
        routes.iter_announced_gateways(at).any(|gateway| {
            !routes.is_live(gateway, at)
                || routes.has_left(gateway, at..at)
                    && (drains
                        .iter()
                        .rfind(|drain| drain.0 == gateway && drain.1.start <= at))
                    .is_some_and(|drain| drain.1.end <= at)
        })
    };
    let blackhole_times = (spans.into_iter())
        .flat_map(|span| span.rev().step_by(5 * BLACKHOLE_SAMPLE_INTERVAL as usize));
    blackhole_times.filter(move |&end| {
        let times =
            (end.saturating_sub(2 * SECOND)..end).step_by(BLACKHOLE_SAMPLE_INTERVAL as usize);
        times.filter(|&at| has_blackhole(at)).count() as Micros * BLACKHOLE_SAMPLE_INTERVAL > SECOND
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blackhole_exempts_only_the_flows_that_were_sent_into_it() {
        let sender = IpAddr::from([10, 1, 0, 0]);
        let sends = [1, 4, 6].map(|second| (second * SECOND, sender, vec![SessionId(second)]));
        let sessions = Vec::from_iter(iter_recent_sessions(&sends, 5 * SECOND));
        assert_eq!(sessions, [SessionId(4)]);
    }
}
