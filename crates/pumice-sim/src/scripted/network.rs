//! A network that does exactly what a test tells it.

use std::net::SocketAddr;

use pumice_check::Micros;
use pumice_wire::DatagramFlags;

use crate::{Datagram, Network};

/// What a rule does with a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterAction {
    /// Leaves the datagram to the next rule. If there is none, it is delivered.
    Pass,
    /// Discards it.
    Drop,
    /// Moves it to [`ScriptedNetwork::held`].
    Hold,
    /// Delivers it twice.
    Duplicate,
    /// Delivers it this much later than usual.
    Delay(Micros),
    /// Changes its destination, as a router does for an anycast address. Later rules still apply.
    Redirect(SocketAddr),
}

/// Names a rule for [`ScriptedNetwork::remove_rule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(usize);

/// The finite capacity of the process at `address`, with a bounded queue before it. As at a gateway,
/// a PRIORITY datagram passes the queue, but uses capacity.
#[derive(Clone, Copy, Debug)]
struct Bottleneck {
    address: SocketAddr,
    service_time: Micros,
    max_queue_delay: Micros,
    busy_until: Micros,
}

impl Bottleneck {
    /// Returns the time that `datagram` waits, or `None` if the queue is full.
    fn enqueue_datagram(&mut self, now: Micros, datagram: &Datagram) -> Option<Micros> {
        let is_priority = pumice_wire::Datagram::parse(&datagram.bytes)
            .is_ok_and(|parsed| parsed.header.flags.contains(DatagramFlags::PRIORITY));
        let backlog = self.busy_until.saturating_sub(now);
        if !is_priority && backlog > self.max_queue_delay {
            return None;
        }
        let frame_count = datagram.iter_frames().count() as u64;
        self.busy_until = now + backlog + frame_count * self.service_time;
        Some(if is_priority { 0 } else { backlog })
    }
}

type Rule = Box<dyn FnMut(&Datagram) -> FilterAction>;

/// Delivers in order after a fixed latency, unless a rule says otherwise.
pub struct ScriptedNetwork {
    /// The one-way delay.
    pub latency: Micros,
    /// Whether [`Self::sent`] is kept. A flood should turn it off.
    pub is_recording: bool,
    /// Every datagram that a process sent, with the time, before any rule.
    pub sent: Vec<(Micros, Datagram)>,
    /// The datagrams that rules have held.
    pub held: Vec<Datagram>,
    rules: Vec<Option<Rule>>,
    bottlenecks: Vec<Bottleneck>,
}

impl Default for ScriptedNetwork {
    fn default() -> Self {
        Self {
            latency: 500,
            is_recording: true,
            sent: Vec::new(),
            held: Vec::new(),
            rules: Vec::new(),
            bottlenecks: Vec::new(),
        }
    }
}

impl ScriptedNetwork {
    /// Adds `rule` after the existing ones.
    pub fn add_rule(&mut self, rule: impl FnMut(&Datagram) -> FilterAction + 'static) -> RuleId {
        self.rules.push(Some(Box::new(rule)));
        RuleId(self.rules.len() - 1)
    }

    /// Adds a rule that applies `action` to each datagram that satisfies `predicate`.
    pub fn add_filter(
        &mut self,
        action: FilterAction,
        mut predicate: impl FnMut(&Datagram) -> bool + 'static,
    ) -> RuleId {
        self.add_rule(move |datagram| {
            if predicate(datagram) {
                action
            } else {
                FilterAction::Pass
            }
        })
    }

    /// Makes each frame to `address` take `service_time`. A datagram without PRIORITY is dropped if it
    /// would wait longer than `max_queue_delay`.
    pub fn limit_capacity(
        &mut self,
        address: SocketAddr,
        service_time: Micros,
        max_queue_delay: Micros,
    ) {
        self.bottlenecks.push(Bottleneck {
            address,
            service_time,
            max_queue_delay,
            busy_until: 0,
        });
    }

    /// Removes a rule. The datagrams that it held stay held.
    pub fn remove_rule(&mut self, id: RuleId) {
        self.rules[id.0] = None;
    }
}

impl Network for ScriptedNetwork {
    fn route(
        &mut self,
        now: Micros,
        mut datagram: Datagram,
        mut deliver: impl FnMut(Micros, Datagram),
    ) {
        if self.is_recording {
            self.sent.push((now, datagram.clone()));
        }
        for rule in self.rules.iter_mut().flatten() {
            match rule(&datagram) {
                FilterAction::Pass => {}
                FilterAction::Redirect(destination) => datagram.destination = destination,
                FilterAction::Drop => return,
                FilterAction::Hold => return self.held.push(datagram),
                FilterAction::Delay(delay) => return deliver(self.latency + delay, datagram),
                FilterAction::Duplicate => {
                    deliver(self.latency, datagram.clone());
                    break;
                }
            }
        }
        let mut bottlenecks = self.bottlenecks.iter_mut();
        let queue_delay = bottlenecks
            .find(|bottleneck| bottleneck.address == datagram.destination)
            .map_or(Some(0), |bottleneck| {
                bottleneck.enqueue_datagram(now, &datagram)
            });
        if let Some(queue_delay) = queue_delay {
            deliver(self.latency + queue_delay, datagram);
        }
    }
}
