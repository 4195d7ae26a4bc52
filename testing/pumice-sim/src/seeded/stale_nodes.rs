//! Nodes that return with an old or wrong disk or memory, a holder that is slower than its lease, a
//! replay of old traffic, and backends whose servers are down.

use std::ops::Range;

use pumice_check::{Action, Event, Micros, NEVER, Role, SECOND, Target, to_micros};
use pumice_gateway::{ClusterKeys, Secret, Settings, StandbySecret};
use pumice_wire::GatewayState;

use super::addresses::get_host_address;
use super::network::{Disturbance, Effect, Scope};
use super::run::Run;
use super::script::{Generator, Script, Step, to_duration};

/// Each way, which makes the round trip longer than a lease.
const SLOW_HOLDER_LATENCY: Micros = 1_600_000;
const RETIRED_SECRET: Secret = Secret([1; 32]);

/// What is wrong with a gateway's key file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WrongKeyFile {
    /// It has the next secret of an abandoned `pumice key add`, and not the cluster's.
    AbandonedSecret,
    /// It has missed the activation of the cluster secret, and still uses the retired one.
    RetiredSecret,
    /// It is another cluster's.
    OtherCluster,
}

/// The fault that one seed in seven has beside its others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StaleNode {
    /// A gateway joins with this file, and gets the right one when the faults end.
    Gateway(WrongKeyFile),
    /// The clock of a superseded process stops while it is paused.
    SuspendedVm,
    /// A second process runs with a backend's incarnation.
    ClonedVm,
    /// A backend's round trip rises to 3.2 s.
    SlowHolder,
    /// A backend that moves starts from a snapshot, with the incarnation and wall clock of its predecessor.
    RestoredVm,
    /// Every datagram arrives again, in order and seconds later, also those of aborted flows.
    Replay,
    /// Every backend but the first offers the service and rejects its SYNs.
    DeadServers,
}

impl StaleNode {
    /// No regression seed that is older than these faults has one of these remainders.
    pub fn from_seed(seed: u64) -> Option<Self> {
        match seed % 61 {
            7 => Some(Self::Gateway(WrongKeyFile::AbandonedSecret)),
            8 => Some(Self::Gateway(WrongKeyFile::RetiredSecret)),
            15 => Some(Self::Gateway(WrongKeyFile::OtherCluster)),
            45 => Some(Self::SuspendedVm),
            47 => Some(Self::ClonedVm),
            51 => Some(Self::SlowHolder),
            6 => Some(Self::RestoredVm),
            17 => Some(Self::Replay),
            22 => Some(Self::DeadServers),
            _ => None,
        }
    }
}

/// The keys of a cluster that has retired [`RETIRED_SECRET`].
pub fn create_rotated_keys(seed: [u8; 32]) -> ClusterKeys {
    let mut keys = ClusterKeys::from_seed(seed);
    keys.standby_secret = Some(StandbySecret::Previous(RETIRED_SECRET));
    keys.numbered_key_id = None;
    keys.retire_outdated_keys();
    keys
}

impl Script {
    /// Adds the seed's stale node to `window`, after the cluster's first second.
    pub fn add_stale_node(&mut self, generator: &mut Generator, window: &Range<Micros>) {
        let mut span = generator.draw_number(SECOND..=window.end / 2)..window.end;
        let is_added_gateway = |event: &&Event| {
            event.action == Action::Add && event.targets[0].has_role(Role::Gateway)
        };
        let additions = self.scenario.events.iter().filter(is_added_gateway);
        let added_count = additions.clone().count();
        let last_added_at = additions.map(|event| to_micros(event.at)).max();
        let gateway = Target::new(
            Role::Gateway,
            self.scenario.cluster.gateways + added_count as u32,
        );
        let backend = Target::new(Role::Backend, 0);
        let (target, effect) = match self.tuning.stale_node {
            None
            | Some(StaleNode::SuspendedVm | StaleNode::RestoredVm | StaleNode::DeadServers) => {
                return;
            }
            Some(StaleNode::Replay) => {
                return self.disturbances.push(Disturbance {
                    span: window.clone(),
                    scope: Scope::All,
                    effect: Effect::Replay(generator.draw_number(SECOND..=10 * SECOND)),
                    probability: 1.0,
                });
            }
            Some(StaleNode::ClonedVm) => {
                return self.steps.push((span.start, Step::Clone(backend)));
            }
            Some(StaleNode::SlowHolder) => (backend, Effect::Latency(SLOW_HOLDER_LATENCY)),
            Some(StaleNode::Gateway(file)) => {
                // Gateways are added in the order of their indexes.
                span.start = span.start.max(last_added_at.unwrap_or(0) + 1);
                if span.is_empty() {
                    return;
                }
                let mut event = Event::new(to_duration(span.start), Action::Add);
                event.targets = vec![gateway.into()];
                self.scenario.events.push(event);
                self.steps.extend([
                    (span.start - 1, Step::SetKeyFile(gateway.index, Some(file))),
                    (span.end, Step::SetKeyFile(gateway.index, None)),
                ]);
                if file == WrongKeyFile::RetiredSecret {
                    // The gateway then lacks the key of the backups from before this rotation.
                    let step = Step::RotateKey {
                        lag: 0,
                        activates_at_once: false,
                    };
                    self.steps.push((span.start - 2, step));
                }
                (gateway, Effect::Unserved)
            }
        };
        self.disturbances.push(Disturbance {
            span,
            scope: Scope::Host(get_host_address(target, self.tuning.is_underlay_ipv6)),
            effect,
            probability: 1.0,
        });
    }
}

impl Run<'_> {
    /// What the gateway with `index` reads when it starts or reloads.
    pub fn read_settings(&self, index: u32) -> Settings {
        let mut settings = self.settings.clone();
        let keys = &mut settings.keys;
        match self.wrong_key_file.filter(|file| file.0 == index) {
            None => {}
            Some((_, WrongKeyFile::OtherCluster)) => *keys = ClusterKeys::from_seed([0; 32]),
            Some((_, WrongKeyFile::AbandonedSecret)) if keys.get_previous_secret().is_some() => {}
            Some((_, WrongKeyFile::AbandonedSecret)) => {
                keys.standby_secret = Some(StandbySecret::Next(Secret([0; 32])));
            }
            Some((_, WrongKeyFile::RetiredSecret)) => {
                let next = std::mem::replace(&mut keys.cluster_secret, RETIRED_SECRET);
                keys.standby_secret = Some(StandbySecret::Next(next));
                keys.reset_only_keys.clear();
            }
        }
        settings
    }

    /// Whether a gateway that starts now will hear of a ready one.
    fn has_witness(&self) -> bool {
        let span = self.cluster.now()..self.cluster.now() + SECOND / 5;
        let is_disturbed = self.cluster.network.disturbances.iter().any(|disturbance| {
            matches!(disturbance.effect, Effect::Drop | Effect::Delay(_))
                && disturbance.span.start < span.end
                && span.start < disturbance.span.end
        });
        let has_outage = |index| {
            [span.start, span.end]
                .iter()
                .any(|&at| !self.plan.routes.is_live(index, at))
        };
        !is_disturbed
            && self.iter_gateways().any(|(index, _, gateway)| {
                gateway.controller.get_state() == GatewayState::Ready && !has_outage(index as u16)
            })
    }

    /// An outside endpoint joins the cluster of its first ready seed, so a gateway gets another cluster's
    /// file only if it has a witness.
    pub fn set_key_file(&mut self, index: u32, file: Option<WrongKeyFile>) {
        // A gateway that no peer has told of the mismatch takes another secret only at a restart.
        let needs_restart = self.is_of_other_cluster(index)
            && (self.iter_gateways()).any(|(other, _, gateway)| {
                other == index && !gateway.controller.has_wrong_key_file()
            });
        self.wrong_key_file = file
            .filter(|&file| file != WrongKeyFile::OtherCluster || self.has_witness())
            .map(|file| (index, file));
        self.wrong_key_file_count += u64::from(self.wrong_key_file.is_some());
        let (target, now) = (Target::new(Role::Gateway, index), self.cluster.now());
        if self.is_of_other_cluster(index) {
            self.history.foreign_gateway = Some((target, now..NEVER));
        } else if let Some((_, span)) = &mut self.history.foreign_gateway {
            span.end = now;
        }
        if needs_restart {
            self.stop_lifetime(target);
            self.start_lifetime(target, 0);
        }
        self.reload_settings(index);
        self.schedule_membership_updates();
    }

    /// The refusals for lack of a listener, unless a fault may have hidden the one that listens.
    pub fn list_needless_refusals(&self) -> Vec<String> {
        let hides_listener = |event: &Event| {
            event.targets.iter().any(|target| match target.get_role() {
                Some(Role::Gateway) => matches!(event.action, Action::Pause | Action::Isolate),
                role => role == Some(Role::Backend),
            })
        };
        let script = self.script;
        let is_listener_visible = script.tuning.stale_node == Some(StaleNode::DeadServers)
            && script.get_max_loss().is_none()
            && script.get_max_delay() == 0
            && !script.scenario.events.iter().any(hides_listener);
        (self.cluster.network.not_listening_times.iter())
            .filter(|_| is_listener_visible)
            .map(|at| format!("a connect was refused at {at} µs, although backend:0 listens"))
            .collect()
    }

    /// Whether the gateway with `index` cannot exchange gossip with the others.
    pub fn has_other_secret(&self, index: u32) -> bool {
        self.is_of_other_cluster(index)
            || self.wrong_key_file == Some((index, WrongKeyFile::RetiredSecret))
    }

    fn is_of_other_cluster(&self, index: u32) -> bool {
        self.wrong_key_file == Some((index, WrongKeyFile::OtherCluster))
    }
}
