//! Builds the history of a faultless run, which tests then alter.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use pumice_check::*;

pub const MILLISECOND: Micros = 1000;
pub const ROUND_TRIP: Micros = 20 * MILLISECOND;

pub const SCENARIO: &str = r#"
    seed = 1
    duration = "10s"
    cluster = { gateways = 2, backends = 2, clients = 2, servers = 1, user_timeout = "10s" }
    network.outside.rtt = "20ms"
    [[flows]]
    name = "device"
    direction = "inbound"
    count = 8
    stop = "1s"
    interval = "4s"
    [[flows]]
    name = "short"
    direction = "outbound"
    rate = 20
"#;

/// Accepted by backend 0, and swept by its opener. No other flow of the fixture uses that backend.
pub const FLOW: FlowId = FlowId::new(0, 0);
/// Accepted by backend 1, and swept by its acceptor.
pub const OTHER_FLOW: FlowId = FlowId::new(0, 1);
pub const SHORT_FLOW: FlowId = FlowId::new(1, 0);
pub const BACKEND: Target = Target::new(Role::Backend, 0);
pub const GATEWAY: Target = Target::new(Role::Gateway, 0);

pub fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse(text, Path::new("test.toml")).unwrap()
}

pub fn create_exchange(flow: FlowId, side: Side, kind: ExchangeKind, at: Micros) -> ExchangeRecord {
    ExchangeRecord {
        flow,
        side,
        kind,
        scheduled_at: at,
        previous_at: at,
        path_before: GatewayPath::default(),
        path_after: GatewayPath::default(),
        first_sent_at: Some(at),
        first_live_at: Some(at),
        acknowledged_at: Some(at + ROUND_TRIP),
        completed_at: Some(at + ROUND_TRIP),
    }
}

pub struct Run(pub History);

impl Run {
    pub fn new() -> Self {
        Self::from_scenario(SCENARIO)
    }

    pub fn from_scenario(text: &str) -> Self {
        let schedule = Schedule::new(parse_scenario(text)).unwrap();
        let mut run = Self(History::new(RunLog::new(schedule.scenario().clone())));
        for class in 0..schedule.scenario().flows.len() {
            for (opened_at, flow) in schedule.iter_opens(class, 0, 1) {
                run.add_flow(&schedule, flow, opened_at);
            }
        }
        run
    }

    fn add_flow(&mut self, schedule: &Schedule, flow: FlowId, opened_at: Micros) {
        let class = schedule.get_class(flow);
        let established_at = opened_at + ROUND_TRIP;
        let initiator = schedule.get_initiator(flow);
        let exchanges = &mut self.0.exchanges;
        exchanges.push(create_exchange(
            flow,
            initiator,
            ExchangeKind::Opening,
            established_at,
        ));
        let mut at = established_at;
        while let Some(next) = schedule.get_next_exchange_time(flow, at) {
            exchanges.push(create_exchange(
                flow,
                initiator,
                ExchangeKind::Periodic,
                next,
            ));
            at = next;
        }
        let sweeper = schedule.get_sweep_initiator(flow);
        if !class.is_short() {
            exchanges.push(create_exchange(
                flow,
                sweeper,
                ExchangeKind::Sweep,
                schedule.duration(),
            ));
        }

        let (destination, cluster) = (schedule.get_destination(flow), &schedule.scenario().cluster);
        let acceptor = match class.direction {
            Direction::Outbound => Target::new(Role::Server, destination),
            _ if flow == FLOW => Target::new(Role::Backend, destination),
            _ => Target::new(Role::Backend, destination + cluster.services),
        };
        let [opener, acceptor] = [schedule.get_opener(flow), acceptor].map(|target| Endpoint {
            target,
            generation: 0,
        });
        let public_ip = Ipv4Addr::new(192, 0, flow.class() as u8, (flow.index() >> 16) as u8);
        let tuple = Tuple::new(
            SocketAddr::from((Ipv4Addr::from(acceptor.target.index), 80)),
            SocketAddr::from((public_ip, flow.index() as u16)),
        );
        for (side, endpoint) in [(Side::Opener, opener), (Side::Acceptor, acceptor)] {
            let (outcome, ended_at, sweep) = match (class.is_short(), side == sweeper) {
                (true, _) => (
                    Outcome::Closed,
                    established_at + 2 * ROUND_TRIP,
                    Sweep::NotSwept,
                ),
                (false, true) => (
                    Outcome::Open,
                    schedule.duration() + SECOND,
                    Sweep::Completed,
                ),
                (false, false) => (Outcome::Open, schedule.duration() + SECOND, Sweep::Answered),
            };
            self.0.push(Record::End(EndRecord {
                flow: Some(flow),
                peer: (side == Side::Opener).then(|| acceptor.into()),
                session: flow.0 + 1,
                established_at: Some(established_at),
                ended_at,
                outcome,
                bytes_sent: 64,
                bytes_received: 64,
                completed_exchanges: 1,
                sweep,
                ..EndRecord::new(side, endpoint, tuple, opened_at)
            }));
        }
    }

    pub fn get_end(&mut self, flow: FlowId, side: Side) -> &mut EndRecord {
        let mut ends = self.0.ends.iter_mut();
        ends.find(|end| end.flow == Some(flow) && end.side == side)
            .unwrap()
    }

    /// Logs an action that takes 100 ms.
    pub fn add_fault(&mut self, action: Action, target: Target, at: Micros) {
        let fault = Fault::new(action, target, at, at + 100 * MILLISECOND);
        self.0.log.faults.push(fault);
    }

    /// Records that the network dropped a packet of [`FLOW`].
    pub fn add_drop(&mut self, at: Micros) {
        self.0.drops.push(DropRecord {
            session: 1,
            at,
            waiver: Waiver::LostPacket,
        });
    }

    /// Ends one end of [`FLOW`], and removes the flow's exchanges after 3 s.
    pub fn end_flow(&mut self, side: Side, outcome: Outcome, at: Micros) -> &mut EndRecord {
        self.0
            .exchanges
            .retain(|exchange| exchange.flow != FLOW || exchange.scheduled_at < 3 * SECOND);
        let end = self.get_end(FLOW, side);
        (end.outcome, end.ended_at, end.sweep) = (outcome, at, Sweep::NotSwept);
        end
    }

    /// Kills gateway 0 at 5 s, and adds an exchange of [`FLOW`] that is due then, reaches gateway 1
    /// 200 ms later, and is acknowledged after `recovery` and a round trip.
    pub fn add_stall(&mut self, recovery: Micros) -> &mut ExchangeRecord {
        self.add_fault(Action::Kill, GATEWAY, 5 * SECOND);
        let path_after = GatewayPath {
            send: 1,
            receive: 1,
        };
        for exchange in self
            .0
            .exchanges
            .iter_mut()
            .filter(|exchange| exchange.completed_at >= Some(5 * SECOND))
        {
            (exchange.path_before, exchange.path_after) = (path_after, path_after);
        }
        let first_live_at = 5200 * MILLISECOND;
        let acknowledged_at = Some(first_live_at + recovery + ROUND_TRIP);
        self.0.exchanges.push(ExchangeRecord {
            previous_at: SECOND,
            path_after,
            first_live_at: Some(first_live_at),
            acknowledged_at,
            completed_at: acknowledged_at,
            ..create_exchange(FLOW, Side::Acceptor, ExchangeKind::Periodic, 5 * SECOND)
        });
        self.0.exchanges.last_mut().unwrap()
    }

    pub fn check_alone(&self) -> Report {
        check_history(&mut self.0.clone()).unwrap()
    }

    /// Puts openers on host 0 and acceptors on host 1. The summaries pass through JSON.
    pub fn summarize_hosts(&self) -> Vec<Summary> {
        let summarize_host = |side: Side| {
            let mut history = self.0.clone();
            (history.log.host_index, history.log.host_count) = (side as u32, 2);
            history.ends.retain(|end| end.side == side);
            history.exchanges.retain(|exchange| exchange.side == side);
            if side == Side::Opener {
                history.unknown_sessions.clear();
                history.strays.clear();
                history.identities.clear();
            }
            let json = serde_json::to_string(&summarize_history(&mut history).unwrap()).unwrap();
            serde_json::from_str(&json).unwrap()
        };
        vec![summarize_host(Side::Acceptor), summarize_host(Side::Opener)]
    }

    pub fn check_split(&self) -> Report {
        merge_summaries(self.summarize_hosts()).unwrap()
    }

    /// Asserts that exactly the `expected` promises fail, on one host and with the ends apart.
    #[track_caller]
    pub fn assert_violations(&self, expected: &[Promise]) -> Report {
        let reports = [self.check_split(), self.check_alone()];
        for report in &reports {
            assert_eq!(list_violated(report), expected, "{report}");
            assert_eq!(report.passed, expected.is_empty());
        }
        let [_, report] = reports;
        report
    }
}

pub fn list_violated(report: &Report) -> Vec<Promise> {
    let promises = Promise::ALL.into_iter();
    promises
        .filter(|&promise| report.violations.get_count(promise) > 0)
        .collect()
}
