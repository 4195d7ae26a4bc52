//! Elections on a simulated link, judged by the router's neighbour cache.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const TIMEOUT: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_millis(1);
const ROUTER_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 1, 1, 1));
const ADDRESS_COUNT: usize = 32;
/// The timeout, and a query to the router or a burst of announcements.
const FAILOVER_MILLIS: u64 = 115;

struct Host {
    /// Absent while the gateway is dead.
    election: Option<Election>,
    rank: Rank,
    can_send: bool,
    can_receive: bool,
    can_reach_router: bool,
    /// The share of received frames that the host's own queue drops.
    input_loss_rate: f64,
    /// A paused gateway loses its input, as if its socket had overflowed.
    is_paused: bool,
    /// Gateways hear each other only on the same side.
    side: u8,
    next_poll_time: Instant,
    has_input: bool,
}

struct Link {
    now: Instant,
    hosts: Vec<Host>,
    /// The gateway whose announcement of each address the router has received last.
    cache: BTreeMap<IpAddr, usize>,
    /// How often an entry has changed.
    move_count: usize,
    /// The queries that have reached the router.
    query_count: usize,
    loss_rate: f64,
    /// The least time between two of the router's replies.
    reply_interval: Duration,
    next_reply_time: Instant,
    random: StdRng,
}

fn create_settings() -> ElectionSettings {
    ElectionSettings {
        timeout: TIMEOUT,
        prefixes: ["10.1.1.128/28", "fd01:1::100/124"]
            .map(|text| text.parse().unwrap())
            .into(),
        has_router: true,
    }
}

impl Link {
    /// Returns once the gateways share the addresses.
    fn start(gateway_count: usize, seed: u64) -> Self {
        let mut link = Self {
            now: Instant::from_micros(1 << 30),
            hosts: Vec::new(),
            cache: BTreeMap::new(),
            move_count: 0,
            query_count: 0,
            loss_rate: 0.0,
            reply_interval: Duration::ZERO,
            next_reply_time: Instant::ZERO,
            random: StdRng::seed_from_u64(seed),
        };
        for index in 0..gateway_count {
            link.hosts.push(link.create_host(index));
            let millis = link.random.random_range(0..50);
            link.run_for(millis);
        }
        link.run_for(3000);
        link.assert_converged(&Vec::from_iter(0..gateway_count));
        link.move_count = 0;
        link
    }

    fn create_host(&self, index: usize) -> Host {
        Host {
            election: Some(Election::new(
                GatewayId([index as u8; 4]),
                create_settings(),
                self.now,
            )),
            rank: Rank::Ready,
            can_send: true,
            can_receive: true,
            can_reach_router: true,
            input_loss_rate: 0.0,
            is_paused: false,
            side: 0,
            next_poll_time: self.now,
            has_input: false,
        }
    }

    fn restart_gateway(&mut self, index: usize) {
        self.hosts[index] = self.create_host(index);
    }

    fn get_election(&mut self, index: usize) -> &mut Election {
        self.hosts[index].election.as_mut().unwrap()
    }

    fn run_for(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += STEP;
            (0..self.hosts.len()).for_each(|index| self.poll_host(index));
        }
    }

    /// Polls only after input or at the election's own deadline, so a deadline that is too late fails a test.
    fn poll_host(&mut self, index: usize) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        let is_due = !host.is_paused && (host.has_input || host.next_poll_time <= now);
        let Some(election) = host.election.as_mut().filter(|_| is_due) else {
            return;
        };
        let output = election.poll_output(now, host.rank);
        let announcements = Vec::from_iter(election.poll_announcements());
        (host.next_poll_time, host.has_input) = (now + election.get_wait_time(), false);
        if !host.can_send {
            return;
        }
        let side = host.side;
        if let Some(heartbeat) = output.heartbeat {
            for receiver in 0..self.hosts.len() {
                if receiver != index && self.hosts[receiver].side == side {
                    self.deliver_frame(receiver, |election| {
                        election.handle_heartbeat(now, heartbeat.clone())
                    });
                }
            }
        }
        if !self.hosts[index].can_reach_router {
            return;
        }
        self.query_count += usize::from(output.should_query_routers);
        if output.should_query_routers && now >= self.next_reply_time {
            self.next_reply_time = now + self.reply_interval;
            self.deliver_frame(index, |election| {
                election.handle_router_reply(now, ROUTER_IP)
            });
        }
        for Announcement { ip, .. } in announcements {
            if !self.random.random_bool(self.loss_rate) {
                self.move_count += usize::from(self.cache.insert(ip, index) != Some(index));
            }
        }
    }

    fn deliver_frame(&mut self, index: usize, handle_frame: impl FnOnce(&mut Election)) {
        let host = &mut self.hosts[index];
        if let Some(election) = &mut host.election
            && host.can_receive
            && !host.is_paused
            && !(self.random).random_bool(self.loss_rate.max(host.input_loss_rate))
        {
            handle_frame(election);
            host.has_input = true;
        }
    }

    fn list_used_gateways(&self) -> Vec<usize> {
        Vec::from_iter(BTreeSet::from_iter(self.cache.values().copied()))
    }

    /// The router uses exactly the gateways `expected`, and among them each address has one owner: the router's.
    #[track_caller]
    fn assert_converged(&self, expected: &[usize]) {
        assert_eq!(self.list_used_gateways(), expected);
        assert_eq!(self.cache.len(), ADDRESS_COUNT);
        for (&ip, &index) in &self.cache {
            let is_owner =
                |&&other: &&usize| self.hosts[other].election.as_ref().unwrap().is_owner(ip);
            assert_eq!(
                Vec::from_iter(expected.iter().filter(is_owner)),
                [&index],
                "{ip}"
            );
        }
    }

    fn count_addresses(&self, index: usize) -> usize {
        self.cache.values().filter(|&&owner| owner == index).count()
    }
}

const FAULTS: [fn(&mut Host); 8] = [
    |host| host.election = None,
    |host| host.is_paused = true,
    |host| host.can_send = false,
    |host| host.can_receive = false,
    |host| (host.can_send, host.can_receive) = (false, false),
    |host| host.rank = Rank::LastResort,
    |host| host.rank = Rank::Draining,
    |host| host.rank = Rank::Withdrawn,
];

fn repair_host(link: &mut Link, index: usize) {
    let host = &mut link.hosts[index];
    (host.can_send, host.can_receive, host.is_paused) = (true, true, false);
    (host.rank, host.side) = (Rank::Ready, 0);
    if host.election.is_none() {
        link.restart_gateway(index);
    }
}

#[test]
fn each_fault_moves_only_that_gateways_addresses_and_its_repair_returns_them() {
    for gateway_count in [2, 4] {
        for (fault_index, fault) in FAULTS.iter().enumerate() {
            println!("{gateway_count} gateways, fault {fault_index}");
            let mut link = Link::start(gateway_count, fault_index as u64);
            let (original, share) = (link.cache.clone(), link.count_addresses(0));
            fault(&mut link.hosts[0]);
            link.run_for(FAILOVER_MILLIS);
            link.assert_converged(&Vec::from_iter(1..gateway_count));
            link.run_for(20_000);
            assert_eq!(link.move_count, share);
            repair_host(&mut link, 0);
            link.run_for(7000);
            link.assert_converged(&Vec::from_iter(0..gateway_count));
            assert_eq!((link.move_count, link.cache), (2 * share, original));
        }
    }
}

#[test]
fn drain_hands_over_at_once_and_takes_back_if_no_other_is_left() {
    let mut link = Link::start(3, 0);
    link.hosts[0].rank = Rank::Draining;
    link.hosts[0].has_input = true;
    link.run_for(2);
    link.assert_converged(&[1, 2]);
    (link.hosts[1].election, link.hosts[2].election) = (None, None);
    link.run_for(FAILOVER_MILLIS);
    link.assert_converged(&[0]);
}

#[test]
fn gateway_that_hears_its_peers_but_no_router_is_the_last_resort() {
    let mut link = Link::start(3, 0);
    link.hosts[0].can_reach_router = false;
    link.run_for(630);
    link.assert_converged(&[1, 2]);
    link.next_reply_time = Instant::MAX;
    link.run_for(1000);
    assert!((0..3).all(|index| link.get_election(index).count_addresses() > 0));
}

#[test]
fn fault_of_all_gateways_leaves_the_addresses_spread() {
    let mut link = Link::start(3, 0);
    let original = link.cache.clone();
    for rank in [Rank::LastResort, Rank::Ready, Rank::Withdrawn, Rank::Ready] {
        for index in 0..3 {
            link.hosts[index].rank = rank;
            link.run_for(100);
        }
        if rank != Rank::Withdrawn {
            assert_eq!(link.cache, original, "{rank:?}");
        }
        link.run_for(2000);
    }
}

#[test]
fn pause_of_all_gateways_moves_nothing() {
    let mut link = Link::start(3, 0);
    for _ in 0..10 {
        link.now += Duration::from_secs(5);
        link.run_for(50);
    }
    assert_eq!(link.move_count, 0);
}

#[test]
fn flapping_link_is_left_in_standby_but_takes_over_at_once_when_needed() {
    let mut link = Link::start(2, 0);
    let share = link.count_addresses(0);
    for _ in 0..30 {
        FAULTS[4](&mut link.hosts[0]);
        link.run_for(300);
        repair_host(&mut link, 0);
        link.run_for(3000);
    }
    assert_eq!(link.move_count, share);
    link.hosts[1].election = None;
    link.run_for(FAILOVER_MILLIS);
    link.assert_converged(&[0]);
}

#[test]
fn healed_partition_does_not_give_the_isolated_gateway_all_addresses() {
    for seed in 0..10 {
        let mut link = Link::start(4, seed);
        let original = link.cache.clone();
        link.hosts[0].side = 1;
        link.run_for(12_000 + seed * 431);
        assert_eq!(link.get_election(0).count_addresses(), ADDRESS_COUNT);
        link.hosts[0].side = 0;
        link.run_for(200);
        assert!(link.count_addresses(0) < ADDRESS_COUNT / 2);
        link.run_for(6000);
        assert_eq!(link.cache, original);
    }
}

#[test]
fn death_during_a_partition_is_repaired_by_the_periodic_announcement() {
    let mut link = Link::start(3, 0);
    link.hosts[0].side = 1;
    link.run_for(500);
    link.hosts[0].election = None;
    link.run_for(5100);
    link.assert_converged(&[1, 2]);
}

#[test]
fn gateway_that_starts_without_reception_claims_nothing() {
    let mut link = Link::start(2, 0);
    link.hosts.push(link.create_host(2));
    link.hosts[2].can_receive = false;
    link.run_for(30_000);
    assert_eq!(link.move_count, 0);
}

#[test]
fn solitary_gateway_yields_when_it_stops_receiving_and_stays_when_its_router_dies() {
    let mut link = Link::start(1, 0);
    link.hosts[0].can_receive = false;
    link.run_for(5000);
    assert_eq!(link.get_election(0).count_addresses(), ADDRESS_COUNT);
    link.hosts.push(link.create_host(1));
    link.run_for(300);
    link.assert_converged(&[1]);
}

#[test]
fn survivor_takes_over_behind_a_router_that_answers_once_a_second() {
    let mut link = Link::start(2, 0);
    link.reply_interval = Duration::from_secs(1);
    link.hosts[1].election = None;
    link.run_for(3000);
    link.assert_converged(&[0]);
}

#[test]
fn survivor_takes_over_on_a_link_without_a_router() {
    let mut link = Link::start(2, 0);
    link.get_election(0).settings.has_router = false;
    link.next_reply_time = Instant::MAX;
    link.hosts[1].election = None;
    link.run_for(FAILOVER_MILLIS);
    link.assert_converged(&[0]);
}

#[test]
#[should_panic(expected = "the router uses the gateway that cannot receive")]
fn known_issue_gateway_that_cannot_receive_yields_on_a_link_without_a_router() {
    let list_used_gateways = |fault: fn(&mut Host)| {
        let mut link = Link::start(2, 0);
        (0..2).for_each(|index| link.get_election(index).settings.has_router = false);
        link.next_reply_time = Instant::MAX;
        fault(&mut link.hosts[0]);
        link.run_for(30_000);
        link.list_used_gateways()
    };
    assert_eq!(
        list_used_gateways(|host| (host.can_send, host.can_receive) = (false, false)),
        [1]
    );
    assert_eq!(
        list_used_gateways(|host| host.can_receive = false),
        [1],
        "the router uses the gateway that cannot receive"
    );
}

/// A router's limit applies to queries and announcements together, so each query can displace an announcement.
#[test]
#[should_panic(expected = "lost replies have raised the rate of queries")]
fn known_issue_gateways_query_no_faster_when_the_router_limits_its_replies() {
    let count_queries = |reply_interval| {
        let mut link = Link::start(4, 0);
        link.reply_interval = reply_interval;
        link.run_for(5000);
        link.query_count = 0;
        link.run_for(10_000);
        link.query_count
    };
    let unlimited_count = count_queries(Duration::ZERO);
    let limited_count = count_queries(Duration::from_secs(1) / 20);
    assert!(
        limited_count <= unlimited_count * 5 / 4,
        "lost replies have raised the rate of queries from {unlimited_count} to {limited_count} in 10 s"
    );
}

#[test]
fn gateways_may_differ_in_their_addresses_and_timeouts() {
    let mut link = Link::start(3, 0);
    link.get_election(0)
        .settings
        .prefixes
        .push("10.1.1.64/28".parse().unwrap());
    link.get_election(1).settings.timeout = Duration::from_secs(10);
    link.run_for(30_000);
    assert_eq!(
        (link.cache.len(), link.move_count),
        (ADDRESS_COUNT + 16, 16)
    );
}

#[test]
fn loss_of_half_of_all_frames_causes_no_failover_and_prevents_none() {
    for seed in 0..10 {
        let mut link = Link::start(2 + seed as usize % 3, seed);
        link.loss_rate = 0.5;
        link.run_for(60_000);
        assert_eq!(link.move_count, 0, "seed {seed}");
        link.hosts[0].election = None;
        link.run_for(1300);
        assert_eq!(link.count_addresses(0), 0, "seed {seed}");
    }
}

/// A flood that overflows the kernel's receive queue drops heartbeats as often as its own packets.
#[test]
fn loss_of_80_percent_of_all_frames_causes_no_failover() {
    let mut link = Link::start(3, 0);
    link.loss_rate = 0.8;
    link.run_for(120_000);
    assert_eq!(link.move_count, 0, "addresses have moved");
}

#[test]
fn sudden_flood_at_any_gateways_moves_nothing_but_the_addresses_of_a_dead_one() {
    for seed in 0..24 {
        let gateway_count = [2, 3, 5][seed as usize % 3];
        let mut link = Link::start(gateway_count, seed);
        let flooded_count = link.random.random_range(1..=gateway_count);
        for host in link.hosts.iter_mut().rev().take(flooded_count) {
            host.input_loss_rate = [0.6, 0.7, 0.8, 0.9][seed as usize % 4];
        }
        link.run_for(20_000);
        assert_eq!(link.move_count, 0, "seed {seed}");
        let share = link.count_addresses(0);
        link.hosts[0].election = None;
        link.run_for(1300);
        link.assert_converged(&link.list_used_gateways());
        assert_eq!((link.count_addresses(0), link.move_count), (0, share));
    }
}

#[test]
fn failover_is_prompt_again_as_soon_as_a_flood_ends() {
    for gateway_count in [2, 3] {
        let mut link = Link::start(gateway_count, 0);
        link.loss_rate = 0.8;
        link.run_for(5000);
        (link.loss_rate, link.hosts[0].election) = (0.0, None);
        link.run_for(FAILOVER_MILLIS);
        link.assert_converged(&Vec::from_iter(1..gateway_count));
    }
}

/// After each random change, every address is soon at a gateway that can carry it. After the last,
/// every address returns to its first owner.
#[test]
fn random_faults_converge() {
    for seed in 0..60 {
        println!("seed {seed}");
        let gateway_count = 2 + seed as usize % 4;
        let mut link = Link::start(gateway_count, seed);
        let original = link.cache.clone();
        for _ in 0..40 {
            let index = link.random.random_range(0..gateway_count);
            let was_partitioned = link.hosts.iter().any(|host| host.side != 0);
            match link.random.random_range(0..2 * FAULTS.len()) {
                choice if choice < FAULTS.len() => FAULTS[choice](&mut link.hosts[index]),
                choice if choice == FAULTS.len() => link.hosts[index].side = 1,
                _ => repair_host(&mut link, index),
            }
            link.loss_rate = [0.0, 0.0, 0.2, 0.9][link.random.random_range(0..4)];
            let millis = link.random.random_range(0..400);
            link.run_for(millis);
            if link.random.random_bool(0.5) {
                continue;
            }
            link.loss_rate = 0.0;
            // The sides of a partition overwrite each other's announcements, and a fault during a total
            // loss may have been seen by no one.
            link.run_for(if was_partitioned { 6500 } else { 1500 });
            let is_working = |host: &Host| {
                host.election.is_some() && host.can_send && host.can_receive && !host.is_paused
            };
            let working_hosts = || link.hosts.iter().filter(|host| is_working(host));
            if working_hosts().any(|host| host.rank != Rank::Withdrawn) {
                for host in link.cache.values().map(|&index| &link.hosts[index]) {
                    let mut neighbors = working_hosts().filter(|other| other.side == host.side);
                    assert!(is_working(host) && host.rank != Rank::Withdrawn);
                    assert!(neighbors.all(|other| other.rank >= host.rank));
                }
            }
        }
        link.loss_rate = 0.0;
        (0..gateway_count).for_each(|index| repair_host(&mut link, index));
        link.run_for(162_000);
        link.assert_converged(&Vec::from_iter(0..gateway_count));
        assert_eq!(link.cache, original);
    }
}
