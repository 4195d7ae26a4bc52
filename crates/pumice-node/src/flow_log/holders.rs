//! Infers from the records of one public address and port which flow held it at a given time.
//!
//! An acceptor holds one flow on a tuple at a time, and nothing else orders flows. So only an
//! acceptor's segments prove that a flow is live and its predecessors are not: `opened` and
//! `acceptor_finished`. An opener also sends on flows that the acceptor has long forgotten.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use jiff::Timestamp;
use pumice_gateway::FlowEventKind;
use serde::{Deserialize, Serialize};

use super::Record;
use super::outcomes::ReportedEnd;
use crate::flow_description::{FlowDescription, FlowEnd};

/// A plain flow's `opened` record within this time of the previous one is a retransmission.
const MAX_RETRANSMISSION_GAP: Duration = Duration::from_secs(3);
/// Two records of a UDP flow within this time show that it has lasted. A gateway repeats the record at the first
/// packet after 2 minutes.
const MAX_DATAGRAM_RECORD_GAP: Duration = Duration::from_secs(150);
/// A report of an end is taken to be logged within this time, unless no later opening is nearer to its start.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(5);

/// A flow that a query found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// How it relates to the time in question.
    pub relation: Relation,
    /// When its SYN-ACK was forwarded. Absent if that gateway's file was not among those read.
    pub opened_at: Option<Timestamp>,
    /// When its second FIN or an RST was forwarded, or its end was reported. Absent if it is open, or ended unseen.
    pub closed_at: Option<Timestamp>,
    /// The time of its last record. If it has not closed, the log knows nothing of it after that.
    pub last_record_at: Timestamp,
    /// When a device last proved the address in `flow`, up to the time in question. A record of a later
    /// move may be missing. Absent if the opener cannot migrate, or if no such proof was logged.
    pub address_proved_at: Option<Timestamp>,
    /// A device's first proof after the time in question.
    pub next_address_proof: Option<AddressProof>,
    /// Its cause of end, duration and bytes, if its inside endpoint has reported them.
    pub ending: Option<super::FlowEnding>,
    /// The flow, with the address that the records give its opener at the time in question.
    pub flow: FlowDescription,
}

/// A handshake or a migration, which shows that a device had an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressProof {
    /// When it was logged.
    pub time: Timestamp,
    /// The device's underlay address.
    pub address: SocketAddr,
}

/// How a flow relates to the time in question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Relation {
    /// It was the latest flow on its tuple, and had not been seen to close. This describes the flow,
    /// and [`Holder::address_proved_at`] a device's address.
    Held,
    /// The records neither show nor exclude that it held the tuple.
    PossiblyHeld,
    /// It was the latest flow on its tuple, and had closed.
    ClosedEarlier,
}

pub(super) struct Query {
    pub time: Timestamp,
    pub destination: Option<SocketAddr>,
    pub tolerance: Duration,
    pub deleted_until: Option<Timestamp>,
    pub loss_periods: Vec<RangeInclusive<Timestamp>>,
}

#[derive(Default)]
struct FlowHistory<'a> {
    /// In the order of their times, and never empty.
    records: Vec<&'a Record>,
    /// The earliest time of each kind of event.
    event_times: [Option<Timestamp>; 5],
    /// The last `opened` record of a plain flow whose host had used the tuple without a logged RST.
    /// An RST soon after it may be that of the earlier use, from a gateway whose clock is ahead.
    reopened_at: Option<Timestamp>,
    /// The first report of its end.
    ended_at: Option<Timestamp>,
    /// The first report that may also be of another use of the tuple.
    possibly_ended_at: Option<Timestamp>,
}

impl<'a> FlowHistory<'a> {
    fn add_record(&mut self, record: &'a Record) {
        self.event_times[record.event as usize].get_or_insert(record.time);
        self.records.push(record);
    }

    fn get_time(&self, event: FlowEventKind) -> Option<Timestamp> {
        self.event_times[event as usize]
    }

    fn get_flow(&self) -> &'a FlowDescription {
        &self.records[0].flow
    }

    /// The first sign of its end.
    fn get_close_time(&self) -> Option<Timestamp> {
        let times = [
            self.get_segment_close_time(),
            self.ended_at,
            self.possibly_ended_at,
        ];
        times.into_iter().flatten().min()
    }

    /// A plain peer's FIN or RST has no record, so this is absent for most plain flows.
    fn get_segment_close_time(&self) -> Option<Timestamp> {
        let finish_times = (self.get_time(FlowEventKind::OpenerFinished))
            .zip(self.get_time(FlowEventKind::AcceptorFinished));
        let finish_time = finish_times.map(|(opener, acceptor)| opener.max(acceptor));
        finish_time
            .into_iter()
            .chain(self.get_time(FlowEventKind::Reset))
            .min()
    }

    /// The first time at which the acceptor is known to have held the flow.
    fn get_first_proof_time(&self) -> Option<Timestamp> {
        (self.get_time(FlowEventKind::Opened)).or(self.get_time(FlowEventKind::AcceptorFinished))
    }

    /// The last time at which the acceptor is known to have held the flow.
    fn get_last_proof_time(&self) -> Option<Timestamp> {
        (self.get_time(FlowEventKind::Opened)).max(self.get_time(FlowEventKind::AcceptorFinished))
    }

    fn get_last_record(&self) -> &'a Record {
        self.records[self.records.len() - 1]
    }

    /// Empty unless the opener is a device.
    fn iter_address_proofs(&self) -> impl DoubleEndedIterator<Item = AddressProof> {
        self.records.iter().filter_map(|record| {
            let FlowEnd::Underlay(address) = record.flow.opener else {
                return None;
            };
            let is_proof = record.event == FlowEventKind::Opened || record.migrated == Some(true);
            let time = record.time;
            (is_proof && !is_plain(&record.flow)).then_some(AddressProof { time, address })
        })
    }

    /// Whether `record`, an `opened` of the same host, belongs to a later plain flow than this one.
    fn is_ended_by(&self, record: &Record) -> bool {
        let last = self.get_last_record();
        last.event != FlowEventKind::Opened
            || add_time(last.time, MAX_RETRANSMISSION_GAP) < record.time
    }
}

impl Query {
    /// `records` are in the order of their times.
    pub(super) fn find_holders(&self, records: &[Record], ends: &[ReportedEnd]) -> Vec<Holder> {
        let mut flow_ends = HashMap::<_, Vec<_>>::new();
        for end in ends {
            // The report of a plain flow has its inner port, so it looks like one of a flow between agents.
            for is_plain in [false, true] {
                let key = (
                    FlowKey::new(end.flow, is_plain),
                    end.flow.public_source,
                    end.flow.destination,
                );
                flow_ends.entry(key).or_default().push(end);
            }
        }
        let mut tuples = BTreeMap::<_, Vec<_>>::new();
        for record in records
            .iter()
            .filter(|record| self.matches_destination(&record.flow))
        {
            let flow = &record.flow;
            let key = (flow.public_destination, get_plain_service(flow));
            tuples.entry(key).or_default().push(record);
        }
        let mut holders = Vec::new();
        for records in tuples.values() {
            let mut flows = group_by_flow(records);
            let mut uses = HashMap::<_, Vec<_>>::new();
            for history in &mut flows {
                let flow = history.get_flow();
                let key = (
                    FlowKey::new(flow, is_plain(flow)),
                    flow.public_source,
                    flow.destination,
                );
                uses.entry(key).or_default().push(history);
            }
            for (key, histories) in &mut uses {
                self.assign_ends(histories, flow_ends.get(key).map_or(&[], Vec::as_slice));
            }
            for history in &flows {
                if let Some(relation) = self.find_relation(history, &flows) {
                    holders.extend(self.describe_flow(history, relation));
                }
            }
        }
        holders.sort_by_key(|holder| holder.relation);
        if holders
            .first()
            .is_some_and(|holder| holder.relation != Relation::ClosedEarlier)
        {
            holders.retain(|holder| holder.relation != Relation::ClosedEarlier);
        }
        holders
    }

    /// Gives each of `ends` to one of `histories`, which are the successive flows with its [`FlowKey`].
    fn assign_ends(&self, histories: &mut [&mut FlowHistory], ends: &[&ReportedEnd]) {
        let set_earlier = |time: &mut Option<Timestamp>, end: &ReportedEnd| {
            *time = Some(time.map_or(end.time, |own| own.min(end.time)));
        };
        if !is_plain(histories[0].get_flow()) {
            return (ends.iter()).for_each(|end| set_earlier(&mut histories[0].ended_at, end));
        }
        // Each `opened` record begins a use of the tuple, or repeats the previous one.
        let openings = Vec::from_iter(histories.iter().enumerate().flat_map(|(index, history)| {
            let records = history.records.iter();
            (records.filter(|record| record.event == FlowEventKind::Opened))
                .map(move |record| (record.time, index))
        }));
        let is_after = |time, earlier| time > add_time(earlier, self.tolerance);
        for end in ends {
            // With a clock that is behind, the report precedes its own opening.
            let nearest_position = end.start_time.and_then(|start| {
                let later_position = openings.partition_point(|&(time, _)| time < start);
                (later_position.saturating_sub(1)..openings.len().min(later_position + 1))
                    .filter(|&position| !is_after(openings[position].0, start))
                    .min_by_key(|&position| openings[position].0.duration_since(start).abs())
            });
            let last_position =
                (openings.partition_point(|&(time, _)| time <= end.time)).checked_sub(1);
            let Some(position) = nearest_position.max(last_position) else {
                continue;
            };
            let (opened_at, index) = openings[position];
            if openings
                .get(position + 1)
                .is_some_and(|next| next.1 == index)
            {
                continue;
            }
            // A paused gateway logs a report late, and perhaps after a later use has opened.
            let is_late = end
                .start_time
                .is_some_and(|start| is_after(start, opened_at));
            let excludes_previous_use = is_after(end.time, opened_at)
                || position.checked_sub(1).is_none_or(|previous| {
                    (end.start_time).is_some_and(|start| is_after(start, openings[previous].0))
                });
            // A delay shifts the start too, so an earlier use without a report may have had this duration.
            let fits_earlier_use = end.start_time.is_some_and(|start| {
                let duration = end.time.duration_since(start).unsigned_abs();
                let earliest_start = subtract_time(start, MAX_REPORT_DELAY);
                ((0..position).rev())
                    .take_while(|&earlier| {
                        nearest_position.is_some_and(|nearest| nearest <= earlier)
                            || !is_after(earliest_start, openings[earlier].0)
                    })
                    .any(|earlier| {
                        let (time, earlier_index) = openings[earlier];
                        let end_time = add_time(time.min(start), duration);
                        earlier_index != index
                            && histories[earlier_index].ended_at.is_none()
                            && !is_after(end_time, openings[earlier + 1].0)
                    })
            });
            let history = &mut histories[index];
            match excludes_previous_use && !is_late && !fits_earlier_use {
                true => set_earlier(&mut history.ended_at, end),
                false => set_earlier(&mut history.possibly_ended_at, end),
            }
        }
    }

    fn matches_destination(&self, flow: &FlowDescription) -> bool {
        self.destination
            .is_none_or(|destination| match get_plain_service(flow) {
                Some(service) => {
                    destination == service || destination.ip() == flow.public_destination.ip()
                }
                None => destination == flow.public_destination,
            })
    }

    /// `flows` are all those of the tuple, `history` included.
    fn find_relation(&self, history: &FlowHistory, flows: &[FlowHistory]) -> Option<Relation> {
        let (time, flow) = (self.time, history.get_flow());
        let opened_at = history.get_time(FlowEventKind::Opened);
        let (earliest, latest) = (
            subtract_time(time, self.tolerance),
            add_time(time, self.tolerance),
        );
        if opened_at > Some(latest) {
            return None;
        }
        let others = flows.iter().filter(|other| !std::ptr::eq(*other, history));
        let same_acceptor_flows =
            (others.clone()).filter(|other| other.get_flow().acceptor == flow.acceptor);
        // The plain flows of one host need no certain order, since each names that host.
        let is_same_host =
            |other: &FlowHistory| is_plain(flow) && other.get_flow().opener == flow.opener;

        let last_proof_time = history.get_last_proof_time();
        let known_since = last_proof_time.unwrap_or(history.records[0].time);
        let is_successor = |other: &FlowHistory, start| match is_same_host(other) {
            true => start > known_since,
            false => {
                start > add_time(opened_at.unwrap_or(known_since), self.tolerance)
                    && start > known_since
            }
        };
        // The flows are in the order of their first records, so the search ends early.
        let later_index = flows.partition_point(|other| other.records[0].time <= known_since);
        let is_replaced_by = |limit| {
            (flows[later_index..]
                .iter()
                .take_while(|other| other.records[0].time <= limit))
            .filter(|other| other.get_flow().acceptor == flow.acceptor)
            .any(|other| {
                other
                    .get_first_proof_time()
                    .is_some_and(|start| start <= limit && is_successor(other, start))
            })
        };
        if is_replaced_by(earliest) {
            return None;
        }
        let certain_close_time = (history.get_segment_close_time()).filter(|&closed_at| {
            (history.reopened_at)
                .is_none_or(|reopened_at| closed_at > add_time(reopened_at, self.tolerance))
        });
        if (certain_close_time.into_iter().chain(history.ended_at)).any(|own| own < earliest) {
            return (!is_replaced_by(time)).then_some(Relation::ClosedEarlier);
        }
        let Some(opened_at) = opened_at else {
            // Another flow held the tuple then, or between then and a time at which this one did.
            let own_proof_time = last_proof_time.map(|time| subtract_time(time, self.tolerance));
            let is_excluded = same_acceptor_flows.into_iter().any(|other| {
                let proof_times = other
                    .get_first_proof_time()
                    .zip(other.get_last_proof_time());
                proof_times.is_some_and(|(first, last)| {
                    last > latest && (first < earliest || Some(first.max(latest)) < own_proof_time)
                })
            });
            return (!is_excluded).then_some(Relation::PossiblyHeld);
        };
        let may_have_replaced = |other: &FlowHistory| match other.get_time(FlowEventKind::Opened) {
            Some(start) if start >= opened_at => start <= time,
            Some(start) => !is_same_host(other) && add_time(start, self.tolerance) >= opened_at,
            None => other.records[0].time > known_since,
        };
        // A flow that opened before `deleted_until`, or in a period of loss, may have no record left.
        let is_after_loss = (self.loss_periods.iter())
            .any(|period| known_since <= *period.end() && *period.start() <= latest);
        let is_latest = time <= known_since
            || self.deleted_until <= Some(known_since)
                && !is_after_loss
                && !others.into_iter().any(may_have_replaced);
        let is_open =
            (opened_at..history.get_close_time().unwrap_or(Timestamp::MAX)).contains(&time);
        // No record marks the end of a UDP flow or a ping, so only a record shows that one has lasted.
        let last_record = history.get_last_record();
        let is_repeated = || {
            let limit = add_time(last_record.time, MAX_DATAGRAM_RECORD_GAP);
            (flows[later_index..].iter())
                .take_while(|other| other.records[0].time <= limit)
                .any(|other| is_same_host(other) && other.get_flow().acceptor == flow.acceptor)
        };
        let has_lasted =
            last_record.protocol.is_tcp() || earliest <= last_record.time || is_repeated();
        Some(match is_open && is_latest && has_lasted {
            true => Relation::Held,
            false => Relation::PossiblyHeld,
        })
    }

    /// One holder for each address that the opener may have had, the likeliest first.
    fn describe_flow(&self, history: &FlowHistory, mut relation: Relation) -> Vec<Holder> {
        // A gateway's cache may keep a former address. Without records of migrations, which
        // earlier releases did not write, that cannot be told from a return to it. Gateways of
        // both kinds may have logged one flow.
        let has_migrations = history
            .records
            .iter()
            .any(|record| record.migrated == Some(true));
        let mut current = history.get_flow();
        let mut seen_openers = HashSet::from([current.opener]);
        let (mut likeliest, mut candidates) = (current, Vec::new());
        for pair in history.records.windows(2) {
            let (previous, record) = (pair[0], pair[1]);
            let is_new = seen_openers.insert(record.flow.opener);
            let is_stale = has_migrations && record.migrated == Some(false) && !is_new;
            if record.flow.opener == current.opener || is_stale {
                continue;
            }
            let moved_after = if record.migrated == Some(true) {
                record.time
            } else {
                previous.time
            };
            let period =
                subtract_time(moved_after, self.tolerance)..add_time(record.time, self.tolerance);
            if period.contains(&self.time) && relation != Relation::ClosedEarlier {
                candidates.extend([current, &record.flow]);
                relation = Relation::PossiblyHeld;
            }
            current = &record.flow;
            if record.time <= self.time {
                likeliest = current;
            }
        }
        let mut listed_openers = HashSet::new();
        ([likeliest].into_iter().chain(candidates))
            .filter(|flow| listed_openers.insert(flow.opener))
            .map(|flow| Holder {
                ending: None,
                relation,
                opened_at: history.get_time(FlowEventKind::Opened),
                closed_at: history.get_close_time(),
                last_record_at: history.get_last_record().time,
                address_proved_at: (history.iter_address_proofs())
                    .rfind(|proof| {
                        proof.time <= self.time && FlowEnd::Underlay(proof.address) == flow.opener
                    })
                    .map(|proof| proof.time),
                next_address_proof: (history.iter_address_proofs())
                    .find(|proof| proof.time > self.time),
                flow: flow.clone(),
            })
            .collect()
    }
}

/// What the records of one flow on a tuple have in common.
#[derive(PartialEq, Eq, Hash)]
enum FlowKey<'a> {
    Session(&'a str),
    /// A plain flow's `session` is the same for each use of the tuple, and changes when its
    /// agent restarts.
    PlainEnds(FlowEnd, FlowEnd),
}

impl<'a> FlowKey<'a> {
    fn new(flow: &'a FlowDescription, is_plain: bool) -> Self {
        match is_plain {
            true => Self::PlainEnds(flow.opener, flow.acceptor),
            false => Self::Session(&flow.session),
        }
    }
}

/// Returns the flows of one tuple's `records`, in the order of their first records.
fn group_by_flow<'a>(records: &[&'a Record]) -> Vec<FlowHistory<'a>> {
    let (mut flows, mut indices) = (Vec::<FlowHistory>::new(), HashMap::<_, usize>::new());
    for &record in records {
        let flow = &record.flow;
        let key = FlowKey::new(flow, is_plain(flow));
        let is_plain_opening = is_plain(flow) && record.event == FlowEventKind::Opened;
        let index = *indices
            .entry(key)
            .and_modify(|index| {
                let previous = &mut flows[*index];
                let reopened_at =
                    (previous.get_time(FlowEventKind::Reset).is_none()).then_some(record.time);
                if is_plain_opening && previous.is_ended_by(record) {
                    *index = flows.len();
                    flows.push(FlowHistory {
                        reopened_at,
                        ..FlowHistory::default()
                    });
                } else if is_plain_opening {
                    previous.reopened_at = reopened_at;
                }
            })
            .or_insert_with(|| {
                flows.push(FlowHistory::default());
                flows.len() - 1
            });
        flows[index].add_record(record);
    }
    flows
}

/// A gateway records the inner port of a plain flow as 0.
fn is_plain(flow: &FlowDescription) -> bool {
    flow.source.port() == 0 || get_plain_service(flow).is_some()
}

/// The service address of a plain client's flow.
fn get_plain_service(flow: &FlowDescription) -> Option<SocketAddr> {
    (flow.public_destination.port() == 0).then_some(flow.destination)
}

fn add_time(time: Timestamp, duration: Duration) -> Timestamp {
    time.checked_add(duration).unwrap_or(Timestamp::MAX)
}

fn subtract_time(time: Timestamp, duration: Duration) -> Timestamp {
    time.checked_sub(duration).unwrap_or(Timestamp::MIN)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pumice_config::FormatVersion;
    use rand::{Rng, SeedableRng};

    use super::*;

    const TOLERANCE_MILLIS: i64 = 1000;

    fn create_record(millis: i64, event: FlowEventKind, endpoint_id: u32) -> Record {
        let address = SocketAddr::from(([192, 0, 2, 1], 80));
        Record {
            protocol: Default::default(),
            version: FormatVersion,
            time: Timestamp::from_millisecond(millis).unwrap(),
            event,
            migrated: Some(false),
            flow: FlowDescription {
                session: endpoint_id.to_string(),
                source: address,
                destination: address,
                public_source: address,
                public_destination: address,
                opener: FlowEnd::EndpointId(endpoint_id),
                acceptor: FlowEnd::Underlay(address),
            },
        }
    }

    /// Successive flows of one tuple, each with its life in milliseconds, and their records. Clocks
    /// differ within the tolerance, records are lost, and openers send on flows that have ended.
    fn generate_history(random: &mut impl Rng) -> (Vec<Range<i64>>, Vec<Record>) {
        use FlowEventKind::*;
        let (mut lives, mut records, mut end) = (Vec::new(), Vec::new(), 0);
        for endpoint_id in 0..4 {
            let mut draw_duration = || [10, 700, 20_000][random.random_range(0..3)];
            let start = end + draw_duration();
            end = start + draw_duration();
            let mut events = vec![
                (start, Opened),
                (random.random_range(start..end), Recovered),
            ];
            let stale_time = end + random.random_range(0..40_000);
            events.extend(match random.random_range(0..5) {
                0 => vec![(end, Reset)],
                1 => vec![
                    (random.random_range(start..end), AcceptorFinished),
                    (end, OpenerFinished),
                ],
                2 => vec![(stale_time, Recovered), (stale_time, OpenerFinished)],
                3 => vec![(stale_time, Reset)],
                _ => Vec::new(),
            });
            // A flow without any record is beyond every query.
            let kept_index = random.random_range(0..events.len());
            for (index, (millis, event)) in events.into_iter().enumerate() {
                let offset = random.random_range(1 - TOLERANCE_MILLIS / 2..TOLERANCE_MILLIS / 2);
                if index == kept_index || random.random_bool(0.8) {
                    records.push(create_record(millis + offset, event, endpoint_id));
                }
            }
            lives.push(start..end);
        }
        records.sort_by_key(|record| record.time);
        (lives, records)
    }

    #[test]
    fn open_flow_is_always_listed_and_no_other_is_held() {
        let mut held_count = 0;
        for seed in 0..20_000 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let (lives, records) = generate_history(&mut random);
            for (endpoint_id, life) in (0..).zip(&lives) {
                let millis = random.random_range(life.clone());
                let query = Query {
                    time: Timestamp::from_millisecond(millis).unwrap(),
                    destination: None,
                    tolerance: Duration::from_millis(TOLERANCE_MILLIS as u64),
                    deleted_until: None,
                    loss_periods: Vec::new(),
                };
                let holders = query.find_holders(&records, &[]);
                let is_true =
                    |holder: &Holder| holder.flow.opener == FlowEnd::EndpointId(endpoint_id);
                let describe = || {
                    let records = records.iter().map(|record| {
                        (
                            record.time.as_millisecond(),
                            record.event,
                            &record.flow.session,
                        )
                    });
                    let holders = holders
                        .iter()
                        .map(|holder| (holder.relation, &holder.flow.session));
                    format!(
                        "seed {seed} at {millis} of {lives:?}: {:?} from {:?}",
                        Vec::from_iter(holders),
                        Vec::from_iter(records)
                    )
                };
                let relation =
                    (holders.iter().find(|holder| is_true(holder))).map(|holder| holder.relation);
                assert!(
                    matches!(relation, Some(Relation::Held | Relation::PossiblyHeld)),
                    "{}",
                    describe()
                );
                held_count += u32::from(relation == Some(Relation::Held));
                // `held` refers to the gateways' clocks, so it is exact only that far from a flow's ends.
                if (life.start + TOLERANCE_MILLIS..life.end - TOLERANCE_MILLIS).contains(&millis) {
                    let is_wrong =
                        |holder: &Holder| holder.relation == Relation::Held && !is_true(holder);
                    assert!(!holders.iter().any(is_wrong), "{}", describe());
                }
            }
        }
        assert!(held_count > 10_000, "{held_count}");
    }

    /// One host reuses a tuple at any pace. Clocks differ within the tolerance, and reports are lost.
    #[test]
    fn reported_ends_never_close_an_open_plain_flow() {
        let convert_time = |millis| Timestamp::from_millisecond(millis).unwrap();
        let create_plain_record = |millis| {
            let mut record = create_record(millis, FlowEventKind::Opened, 1);
            record.flow.source.set_port(0);
            record
        };
        let (flow, mut closed_count) = (create_record(0, FlowEventKind::Opened, 1).flow, 0);
        for seed in 0..20_000 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut lives, mut records, mut ends, mut end) = (vec![], vec![], vec![], 0);
            for _ in 0..4 {
                let mut draw_duration = || [10, 700, 2000, 20_000][random.random_range(0..4)];
                let start = end + draw_duration();
                end = start + draw_duration();
                let [opening_offset, end_offset] = [(); 2]
                    .map(|()| random.random_range(1 - TOLERANCE_MILLIS / 2..TOLERANCE_MILLIS / 2));
                records.push(create_plain_record(start + opening_offset));
                ends.extend(random.random_bool(0.8).then(|| ReportedEnd {
                    time: convert_time(end + end_offset),
                    start_time: (random.random_bool(0.9)).then(|| convert_time(start + end_offset)),
                    flow: &flow,
                }));
                lives.push(start..end);
            }
            records.sort_by_key(|record| record.time);
            let find_relation = |millis| {
                let query = Query {
                    time: convert_time(millis),
                    destination: None,
                    tolerance: Duration::from_millis(TOLERANCE_MILLIS as u64),
                    deleted_until: None,
                    loss_periods: Vec::new(),
                };
                (query.find_holders(&records, &ends).first()).map(|holder| holder.relation)
            };
            for life in lives {
                let relation = find_relation(random.random_range(life));
                assert!(
                    relation.is_some_and(|own| own != Relation::ClosedEarlier),
                    "seed {seed}"
                );
            }
            closed_count += u32::from(find_relation(end + 5000) == Some(Relation::ClosedEarlier));
        }
        assert!(
            closed_count > 10_000,
            "{closed_count} ended flows are known as closed"
        );
    }
}
