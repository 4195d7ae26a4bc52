//! A network that does exactly what a test tells it.

use std::net::SocketAddr;

use pumice_check::Micros;

use crate::{Datagram, Network};

/// What a rule does with a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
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

type Rule = Box<dyn FnMut(&Datagram) -> Fate>;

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
}

impl Default for ScriptedNetwork {
    fn default() -> Self {
        Self {
            latency: 500,
            is_recording: true,
            sent: Vec::new(),
            held: Vec::new(),
            rules: Vec::new(),
        }
    }
}

impl ScriptedNetwork {
    /// Adds `rule` after the existing ones.
    pub fn add_rule(&mut self, rule: impl FnMut(&Datagram) -> Fate + 'static) -> RuleId {
        self.rules.push(Some(Box::new(rule)));
        RuleId(self.rules.len() - 1)
    }

    /// Adds a rule that gives `fate` to each datagram that satisfies `predicate`.
    pub fn add_filter(
        &mut self,
        fate: Fate,
        mut predicate: impl FnMut(&Datagram) -> bool + 'static,
    ) -> RuleId {
        self.add_rule(move |datagram| {
            if predicate(datagram) {
                fate
            } else {
                Fate::Pass
            }
        })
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
                Fate::Pass => {}
                Fate::Redirect(destination) => datagram.destination = destination,
                Fate::Drop => return,
                Fate::Hold => return self.held.push(datagram),
                Fate::Delay(delay) => return deliver(self.latency + delay, datagram),
                Fate::Duplicate => {
                    deliver(self.latency, datagram.clone());
                    break;
                }
            }
        }
        deliver(self.latency, datagram);
    }
}
