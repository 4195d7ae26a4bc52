//! The faults of a seed.
//!
//! Each seed enables a random subset of the kinds of fault. A run with few kinds goes deep into
//! each, where one with all of them would break most flows early.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use pumice_check::{
    Action, DamageMode, Event, Initiator, Micros, NEVER, Role, SECOND, Sides, Steering, Target,
};

use super::addresses::get_host_address;
use super::network::{Disturbance, Effect, Scope};
use super::script::{Generator, MILLISECOND, Script, Step, to_duration};
use super::stale_nodes::StaleNode;

/// A first action and, optionally, a later one that ends it.
type Episode = (Action, Option<Action>);

/// A gateway cannot move or be replaced.
const GATEWAY_EPISODES: &[Episode] = ENDPOINT_EPISODES.split_at(7).0;
const ENDPOINT_EPISODES: [Episode; 9] = [
    (Action::Kill, None),
    (Action::Kill, Some(Action::Restart)),
    (Action::Restart, None),
    (Action::Pause, Some(Action::Resume)),
    (Action::Isolate, Some(Action::Heal)),
    (Action::Drain, None),
    (Action::Drain, Some(Action::Restart)),
    (Action::Move, None),
    (Action::Replace, None),
];

/// Whether a partition cuts the traffic from the gateways, and whether it cuts that to them.
const DIRECTIONS: [[bool; 2]; 3] = [[true, true], [true, false], [false, true]];

struct FaultGenerator<'a> {
    script: &'a mut Script,
    generator: &'a mut Generator,
    /// The window being filled. Every fault starts and ends in it.
    window: Range<Micros>,
    /// For each target, when its last episode ends, or `None` if it has stopped for good.
    idle_from: BTreeMap<Target, Option<Micros>>,
}

/// Adds faults and bursts to each of `windows`.
pub fn add_faults(script: &mut Script, generator: &mut Generator, windows: &[Range<Micros>]) {
    let cluster = &script.scenario.cluster;
    let counts = [
        (Role::Gateway, cluster.gateways),
        (Role::Backend, cluster.backends),
        (Role::Client, cluster.clients),
        (Role::Server, cluster.servers),
    ];
    let idle_from = (counts.into_iter())
        .flat_map(|(role, count)| (0..count).map(move |index| (Target::new(role, index), Some(0))))
        .collect();
    let mut faults = FaultGenerator {
        script,
        generator,
        window: 0..0,
        idle_from,
    };
    for window in windows {
        faults.window = window.clone();
        faults.fill_window();
    }
    faults.repeat(0.15, 1, FaultGenerator::add_lasting_partition);
}

impl FaultGenerator<'_> {
    fn fill_window(&mut self) {
        self.repeat(0.3, 3, |faults| faults.add_process(Role::Gateway));
        self.repeat(0.15, 1, |faults| faults.add_process(Role::Backend));
        self.add_episodes(0.85, 6, &[Role::Gateway], GATEWAY_EPISODES);
        let tuning = &self.script.tuning;
        if tuning.has_superseded_processes || tuning.stale_node == Some(StaleNode::RestoredVm) {
            let roles = [Role::Backend, Role::Client];
            self.add_episodes(1.0, 2, &roles, &[(Action::Move, None)]);
        }
        self.add_episodes(
            0.4,
            4,
            &[Role::Backend, Role::Client, Role::Server],
            &ENDPOINT_EPISODES,
        );
        if !(self.idle_from.iter())
            .any(|(target, idle)| target.role == Role::Gateway && idle.is_some())
        {
            self.add_process(Role::Gateway);
        }
        self.repeat(0.8, 4, |faults| faults.add_flow_event(Action::Burst));
        self.repeat(0.15, 3, |faults| {
            faults.add_flow_event(Action::DamageBackups)
        });
        self.repeat(0.1, 2, |faults| faults.add_flow_event(Action::Forget));
        self.repeat(0.3, 3, Self::add_partition);
        self.repeat(0.35, 2, |faults| faults.add_noise(|_| Effect::Drop, 1..=1));
        self.repeat(0.3, 1, |faults| {
            faults.add_noise(Effect::Duplicate, 100..=10 * SECOND)
        });
        self.repeat(0.3, 1, |faults| {
            faults.add_noise(Effect::Delay, 100..=20 * MILLISECOND)
        });
        self.repeat(0.25, 2, |faults| {
            faults.add_noise(Effect::Delay, 50 * MILLISECOND..=6 * SECOND)
        });
        self.repeat(0.2, 5, |faults| {
            faults.add_gateway_steps(Step::ClearCache, None)
        });
        self.repeat(0.1, 2, |faults| {
            faults.add_gateway_steps(Step::ForgetPeers, Some(|_| Step::UpdateMembership))
        });
        self.repeat(0.05, 1, |faults| {
            let (start, stop) = (
                |index| Step::SetOverloaded(index, true),
                |index| Step::SetOverloaded(index, false),
            );
            faults.add_gateway_steps(start, Some(stop));
        });
        self.repeat(0.2, 1, |faults| {
            let step = Step::RotateKey {
                lag: faults.generator.draw_number(0..=SECOND),
                activates_at_once: faults.generator.draw_flag(0.5),
            };
            let at = faults.draw_time();
            faults.script.steps.push((at, step));
        });
        if self.script.tuning.has_congestion {
            self.add_congestion();
        }
        if self.script.tuning.has_closed_windows {
            self.repeat(1.0, 4, Self::add_reading_pause);
        }
    }

    /// With `probability`, calls `add` between 1 and `max_count` times.
    fn repeat(&mut self, probability: f64, max_count: u32, mut add: impl FnMut(&mut Self)) {
        if self.generator.draw_flag(probability) {
            (0..self.generator.draw_count(1..=max_count)).for_each(|_| add(self));
        }
    }

    /// Often close to an earlier event, since most races need two things at once.
    fn draw_time(&mut self) -> Micros {
        let Range { start, end } = self.window;
        let events = &self.script.scenario.events;
        if events.is_empty() || self.generator.draw_flag(0.6) {
            return self.generator.draw_number(start..=end);
        }
        let event = &events[self.generator.draw_count(0..=events.len() as u32 - 1) as usize];
        let distance = self.generator.draw_scale(10..=300 * MILLISECOND);
        let at = pumice_check::to_micros(event.at);
        let at = if self.generator.draw_flag(0.5) {
            at + distance
        } else {
            at.saturating_sub(distance)
        };
        at.clamp(start, end)
    }

    fn draw_span(&mut self) -> Range<Micros> {
        let start = self.draw_time();
        start..self.draw_end(start)
    }

    fn draw_end(&mut self, start: Micros) -> Micros {
        (start + self.generator.draw_scale(16 * MILLISECOND..=8 * SECOND)).min(self.window.end)
    }

    fn list_targets(&self, roles: &[Role]) -> Vec<Target> {
        self.idle_from
            .keys()
            .copied()
            .filter(|target| roles.contains(&target.role))
            .collect()
    }

    fn push_event(&mut self, at: Micros, action: Action, target: Target) {
        let mut event = Event::new(to_duration(at), action);
        event.targets = vec![target.into()];
        self.script.scenario.events.push(event);
    }

    fn add_process(&mut self, role: Role) {
        let target = Target::new(role, self.list_targets(&[role]).len() as u32);
        let at = self.draw_time();
        self.push_event(at, Action::Add, target);
        self.idle_from.insert(target, Some(at + 1));
    }

    fn add_episodes(
        &mut self,
        probability: f64,
        max_count: u32,
        roles: &[Role],
        episodes: &[Episode],
    ) {
        let kinds: Vec<_> = (0..self.generator.draw_count(1..=4))
            .map(|_| self.generator.draw_item(episodes))
            .collect();
        let targets = self.list_targets(roles);
        let mut times = Vec::new();
        self.repeat(probability, max_count, |faults| {
            times.push(faults.draw_time())
        });
        times.sort_unstable();
        for at in times {
            let target = self.generator.draw_item(&targets);
            let Some(at) = self.idle_from[&target].map(|idle_from| idle_from.max(at)) else {
                continue;
            };
            if at < self.window.end {
                let episode = self.generator.draw_item(&kinds);
                self.add_episode(target, at, episode);
            }
        }
    }

    fn add_episode(&mut self, target: Target, at: Micros, (first, second): Episode) {
        if target.role != Role::Gateway && self.generator.draw_flag(0.3) {
            let millis = self.generator.draw_item(&[-86_400_000, -5000, 86_400_000]);
            self.script
                .steps
                .push((at - 1, Step::ShiftWallClock(target, millis)));
        }
        if first == Action::Replace && self.generator.draw_flag(0.3) {
            let revoked_at = self.draw_end(at);
            self.script.steps.push((revoked_at, Step::RevokeReplaced));
        }
        self.push_event(at, first, target);
        let idle_from = match (first, second) {
            (_, Some(second)) => {
                let end = self.draw_end(at);
                self.push_event(end, second, target);
                Some(end + 1)
            }
            (Action::Kill | Action::Drain, None) => None,
            (_, None) => Some(at + 1),
        };
        self.idle_from.insert(target, idle_from);
    }

    fn add_flow_event(&mut self, action: Action) {
        let mut event = Event::new(to_duration(self.draw_time()), action);
        let (generator, classes) = (&mut *self.generator, &self.script.scenario.flows);
        let class = &classes[generator.draw_count(0..=classes.len() as u32 - 1) as usize];
        event.flows = Some(class.name.clone());
        if action == Action::Burst {
            if class.is_short() {
                return;
            }
            event.over = Some(to_duration(generator.draw_item(&[
                0,
                MILLISECOND,
                100 * MILLISECOND,
            ])));
            event.initiator = Some(generator.draw_item(&[
                Initiator::Opener,
                Initiator::Acceptor,
                Initiator::Alternate,
            ]));
        } else {
            event.offset = Some(generator.draw_number(0..=class.count.unwrap_or(4) - 1));
            event.count = Some(generator.draw_number(1..=4));
            event.side = Some(generator.draw_item(&[Sides::Opener, Sides::Acceptor, Sides::Both]));
        }
        if action == Action::DamageBackups {
            event.mode = Some(generator.draw_item(&[
                DamageMode::Delete,
                DamageMode::Corrupt,
                DamageMode::Swap,
            ]));
        }
        self.script.scenario.events.push(event);
    }

    /// Delays what the backends send to some gateways, or all control traffic, until the window ends.
    fn add_congestion(&mut self) {
        let is_ipv6 = self.script.tuning.is_underlay_ipv6;
        let backends = self.list_targets(&[Role::Backend]).into_iter();
        let scope = match self.generator.draw_flag(0.5) {
            true => Scope::Control,
            false => Scope::Links {
                sources: backends
                    .map(|backend| get_host_address(backend, is_ipv6))
                    .collect(),
                destinations: self.draw_hosts(&self.list_targets(&[Role::Gateway]), 4),
            },
        };
        let start = self.draw_time().min(self.window.start + SECOND);
        self.script.disturbances.push(Disturbance {
            span: start..self.window.end,
            scope,
            effect: Effect::Delay(self.generator.draw_scale(500 * MILLISECOND..=2 * SECOND)),
            probability: 1.0,
        });
    }

    fn add_reading_pause(&mut self) {
        let mut targets = self.list_hosts();
        targets.retain(|target| target.role != Role::Gateway);
        let (target, span) = (self.generator.draw_item(&targets), self.draw_span());
        let start = self.generator.draw_item(&[self.window.start, span.start]);
        self.script.steps.extend([
            (start, Step::SetReadingPaused(target, true)),
            (span.end, Step::SetReadingPaused(target, false)),
        ]);
    }

    /// Cuts one or both directions between some gateways and some other hosts.
    fn add_partition(&mut self) {
        let gateways = self.list_targets(&[Role::Gateway]);
        let hosts = [
            self.draw_hosts(&gateways, 2),
            self.draw_hosts(&self.list_hosts(), 4),
        ];
        let span = self.draw_span();
        let directions = self.generator.draw_item(&DIRECTIONS);
        self.push_partition(span, hosts, directions);
    }

    /// Cuts one gateway off from some hosts until the sweep is over, if another gateway remains.
    fn add_lasting_partition(&mut self) {
        let mut gateways = self.list_targets(&[Role::Gateway]);
        gateways.retain(|gateway| self.idle_from[gateway].is_some());
        if gateways.len() < 2 {
            return;
        }
        // Routers do not react, so only a relay around a lapsed lease leaves a path under ECMP.
        let (others, directions) = match self.script.scenario.cluster.steering {
            Steering::Endpoint => (self.list_hosts(), self.generator.draw_item(&DIRECTIONS)),
            _ => (
                self.list_targets(&[Role::Backend, Role::Client]),
                [true, false],
            ),
        };
        let (gateway, span) = (self.generator.draw_item(&gateways), self.draw_time()..NEVER);
        let hosts = [self.draw_hosts(&[gateway], 1), self.draw_hosts(&others, 4)];
        self.push_partition(span, hosts, directions);
    }

    fn list_hosts(&self) -> Vec<Target> {
        (self.idle_from.keys().copied())
            .chain([Target::new(Role::Device, 0)])
            .collect()
    }

    fn draw_hosts(&mut self, targets: &[Target], max_count: u32) -> Vec<IpAddr> {
        let is_ipv6 = self.script.tuning.is_underlay_ipv6;
        (0..self.generator.draw_count(1..=max_count))
            .map(|_| get_host_address(self.generator.draw_item(targets), is_ipv6))
            .collect()
    }

    fn push_partition(
        &mut self,
        span: Range<Micros>,
        [first, second]: [Vec<IpAddr>; 2],
        directions: [bool; 2],
    ) {
        let links = [(first.clone(), second.clone()), (second, first)];
        for ((sources, destinations), _) in links.into_iter().zip(directions).filter(|link| link.1)
        {
            (self.script.disturbances).push(Disturbance::cut_links(
                span.clone(),
                sources,
                destinations,
            ));
        }
    }

    fn add_noise(
        &mut self,
        create_effect: fn(Micros) -> Effect,
        limits: std::ops::RangeInclusive<Micros>,
    ) {
        let limit = self.generator.draw_scale(limits);
        let span = if self.generator.draw_flag(0.5) {
            self.window.clone()
        } else {
            self.draw_span()
        };
        let scope = if self.generator.draw_flag(0.2) {
            Scope::Control
        } else {
            Scope::All
        };
        self.script.disturbances.push(Disturbance {
            span,
            scope,
            effect: create_effect(limit),
            probability: self.generator.draw_item(&[0.01, 0.05, 0.2, 0.5]),
        });
    }

    fn add_gateway_steps(
        &mut self,
        create_first: fn(u32) -> Step,
        create_last: Option<fn(u32) -> Step>,
    ) {
        let gateways = self.list_targets(&[Role::Gateway]);
        let index = self.generator.draw_item(&gateways).index;
        let span = self.draw_span();
        self.script.steps.push((span.start, create_first(index)));
        self.script
            .steps
            .extend(create_last.map(|create| (span.end, create(index))));
    }
}
