//! A network that does exactly what a test tells it.

use std::net::{IpAddr, SocketAddr};

use hashbrown::HashMap;
use pumice_check::Micros;
use pumice_wire::DatagramFlags;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Datagram, Network};

/// The Ethernet, IPv4 and UDP headers of a datagram.
const HEADER_LENGTH: u64 = 42;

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

/// One direction of a link, with a bounded queue before it.
#[derive(Clone, Copy, Debug)]
struct LinkQueue {
    service_time: Micros,
    max_queue_delay: Micros,
    busy_until: Micros,
}

impl LinkQueue {
    fn new(service_time: Micros, max_queue_delay: Micros) -> Self {
        Self {
            service_time,
            max_queue_delay,
            busy_until: 0,
        }
    }

    /// Returns the time that `item_count` items wait, or `None` if the queue is full. Priority items
    /// pass the queue, but use capacity.
    fn enqueue_items(&mut self, now: Micros, item_count: u64, is_priority: bool) -> Option<Micros> {
        let backlog = self.busy_until.saturating_sub(now);
        (is_priority || backlog <= self.max_queue_delay).then(|| {
            self.busy_until = now + backlog + item_count * self.service_time;
            if is_priority { 0 } else { backlog }
        })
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
    max_jitters: HashMap<IpAddr, Micros>,
    frame_queues: HashMap<SocketAddr, LinkQueue>,
    random: ChaCha8Rng,
    /// For each limited host, its outgoing and its incoming link.
    links: HashMap<IpAddr, [LinkQueue; 2]>,
    /// The same for the hosts whose links are limited in bytes.
    byte_links: HashMap<IpAddr, [LinkQueue; 2]>,
}

impl Default for ScriptedNetwork {
    fn default() -> Self {
        Self {
            latency: 500,
            is_recording: true,
            sent: Vec::new(),
            held: Vec::new(),
            rules: Vec::new(),
            max_jitters: HashMap::new(),
            frame_queues: HashMap::new(),
            random: ChaCha8Rng::seed_from_u64(0),
            links: HashMap::new(),
            byte_links: HashMap::new(),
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

    /// Makes each frame to `address` take `service_time`, in a queue that its receiver cannot see. A
    /// datagram without PRIORITY is dropped if it would wait longer than `max_queue_delay`.
    pub fn limit_frame_rate(
        &mut self,
        address: SocketAddr,
        service_time: Micros,
        max_queue_delay: Micros,
    ) {
        self.frame_queues
            .insert(address, LinkQueue::new(service_time, max_queue_delay));
    }

    /// Delays each datagram from `host` by a random time of up to `max_jitter`.
    pub fn set_jitter(&mut self, host: IpAddr, max_jitter: Micros) {
        self.max_jitters.insert(host, max_jitter);
    }

    /// Makes each datagram from or to `host` take `service_time` on a link for that direction. Control
    /// traffic shares the queue, which drops what would wait longer than `max_queue_delay`.
    pub fn limit_links(&mut self, host: IpAddr, service_time: Micros, max_queue_delay: Micros) {
        let link = LinkQueue::new(service_time, max_queue_delay);
        self.links.insert(host, [link; 2]);
    }

    /// Makes each byte from or to `host` take `byte_time` on a link for that direction, whose queue drops
    /// what would wait longer than `max_queue_delay`.
    pub fn limit_byte_rate(&mut self, host: IpAddr, byte_time: Micros, max_queue_delay: Micros) {
        let link = LinkQueue::new(byte_time, max_queue_delay);
        self.byte_links.insert(host, [link; 2]);
    }

    /// The time that `datagram` waits in all its queues, or `None` if one of them drops it.
    fn enqueue_datagram(&mut self, now: Micros, datagram: &Datagram) -> Option<Micros> {
        let mut delay = 0;
        for (direction, address) in [datagram.source, datagram.destination].iter().enumerate() {
            if let Some(links) = self.links.get_mut(&address.ip()) {
                delay += links[direction].enqueue_items(now, 1, false)?;
            }
            if let Some(links) = self.byte_links.get_mut(&address.ip()) {
                let length = datagram.bytes.len() as u64 + HEADER_LENGTH;
                delay += links[direction].enqueue_items(now, length, false)?;
            }
        }
        if let Some(queue) = self.frame_queues.get_mut(&datagram.destination) {
            let is_priority = datagram.has_flags(DatagramFlags::PRIORITY);
            delay +=
                queue.enqueue_items(now, datagram.iter_frames().count() as u64, is_priority)?;
        }
        if let Some(&max_jitter) = self.max_jitters.get(&datagram.source.ip()) {
            delay += self.random.random_range(0..=max_jitter);
        }
        Some(delay)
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
        if let Some(queue_delay) = self.enqueue_datagram(now, &datagram) {
            deliver(self.latency + queue_delay, datagram);
        }
    }
}
