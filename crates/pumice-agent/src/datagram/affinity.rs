//! A backend's side of tuple affinity: it answers gateways' lookups, and opens the flows that they place here.
//! `journal/udp-tuple-affinity.md` has the rules, and their model.

use pumice_wire::{FlowOffer, Frame, InnerAddress, RecordState, ServiceId, Threshold, Tuple};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Uplink;
use super::flow_records::{FlowRecords, SavedRecord, Stage};
use super::reply_records::ReplyRecords;
use super::reservations::{Request, Reservations};
use crate::cluster::Arrival;
use crate::cluster::registration::Publication;
use crate::listeners::Listeners;

/// A flood that fills the table has raised an agent to 530 MB.
const MAX_RECORD_COUNT: usize = 500_000;

/// What decides whether the host can take a new flow.
pub(super) struct Server<'a> {
    pub listeners: &'a Listeners,
    pub replies: &'a ReplyRecords,
}

#[derive(Debug)]
pub(super) struct TupleAffinity {
    pub records: FlowRecords,
    reservations: Reservations,
    rng: ChaCha8Rng,
}

impl TupleAffinity {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            records: FlowRecords::new(MAX_RECORD_COUNT),
            reservations: Reservations::new(),
            rng,
        }
    }

    /// Answers a [`Frame::DatagramQuery`]. One without an offer cancels the reservation of `tuple`.
    pub fn handle_query(
        &mut self,
        uplink: &mut Uplink<'_>,
        server: &Server<'_>,
        arrival: &Arrival,
        (lookup_id, tuple, service_id, offer): (u64, Tuple, ServiceId, Option<FlowOffer>),
    ) {
        let Some(offer) = offer else {
            self.reservations.cancel_reservation(&tuple);
            let answer = Frame::DatagramAnswer {
                lookup_id,
                tuple,
                state: self.records.get_state(&tuple, service_id),
                reservation: 0,
            };
            return uplink.cluster.link.push_frame(arrival.sender, &answer);
        };
        let request = Request {
            arrived_at: uplink.now,
            sender: arrival.sender,
            lookup_id,
            tuple,
            offer,
            may_ignore_health: arrival.may_ignore_health(uplink.cluster.registration.as_ref()),
        };
        self.answer_request(uplink, server, request);
    }

    fn answer_request(&mut self, uplink: &mut Uplink<'_>, server: &Server<'_>, request: Request) {
        let (now, tuple) = (uplink.now, request.tuple);
        let service_id = request.offer.threshold.service_id;
        let offer = (self.records.get_for_service(&tuple, service_id))
            .map_or(request.offer, |record| record.saved.offer);
        let (mut state, mut reservation) = (self.records.get_state(&tuple, service_id), 0);
        if state == RecordState::Absent {
            if !self.records.is_within_quota(&offer) {
                state = RecordState::OverQuota;
            } else if (self.find_inner_tuple(
                uplink,
                server,
                &tuple,
                &offer,
                request.may_ignore_health,
            ))
            .is_none()
            {
                state = RecordState::Rejected;
            }
        }
        if matches!(state, RecordState::Absent | RecordState::Provisional) {
            self.records.thresholds.reserve(now, offer.threshold);
            if check_publication(&self.records, uplink, offer.threshold) == Publication::Pending {
                self.reservations
                    .add_waiting_request(Request { offer, ..request });
            } else {
                reservation =
                    (self.reservations).reserve_tuple(now, tuple, offer, self.rng.random());
            }
        }
        let answer = Frame::DatagramAnswer {
            lookup_id: request.lookup_id,
            tuple,
            state,
            reservation,
        };
        uplink.cluster.link.push_frame(request.sender, &answer);
    }

    /// Call it after a gateway has accepted a heartbeat.
    pub fn answer_waiting_requests(&mut self, uplink: &mut Uplink<'_>, server: &Server<'_>) {
        let requests = self
            .reservations
            .take_ready_requests(uplink.now, |request| {
                check_publication(&self.records, uplink, request.offer.threshold)
                    != Publication::Pending
            });
        for request in requests.into_iter().rev() {
            self.answer_request(uplink, server, request);
        }
    }

    /// The tuple that the server would see for a new flow, if the host can take it.
    fn find_inner_tuple(
        &self,
        uplink: &Uplink<'_>,
        server: &Server<'_>,
        tuple: &Tuple,
        offer: &FlowOffer,
        may_ignore_health: bool,
    ) -> Option<Tuple> {
        let address = InnerAddress {
            ip: uplink.claims.get_address_for(tuple.destination.ip)?,
            port: offer.port,
        };
        let is_accepted = server.listeners.is_accepting(address)
            && (may_ignore_health || server.listeners.is_healthy(offer.port))
            && server.listeners.find_port(offer.threshold.service_id) == Some(offer.port)
            && self.records.has_room();
        // A flow that has begun without affinity keeps the tuple of its reply record.
        let own_tuple = server.replies.find_inner_tuple(uplink.now, tuple, address);
        let unused_tuples = server
            .replies
            .iter_unused_tuples(uplink.now, tuple, address);
        own_tuple
            .into_iter()
            .chain(unused_tuples)
            .find(|inner_tuple| {
                is_accepted
                    && self
                        .records
                        .find_tuple(inner_tuple)
                        .is_none_or(|own| own == *tuple)
            })
    }

    /// Handles a [`Frame::DatagramOpen`]. Returns whether it has added a record.
    pub fn open_flow(
        &mut self,
        uplink: &mut Uplink<'_>,
        server: &Server<'_>,
        arrival: &Arrival,
        (tuple, reservation, is_complete): (Tuple, u64, bool),
    ) -> bool {
        let Some(offer) = (self.reservations).take_offer(uplink.now, &tuple, reservation) else {
            return false;
        };
        // A gateway that has never heard this backend may not have learned yet that its peers do.
        let is_confirmed = is_complete
            && check_publication(&self.records, uplink, offer.threshold) == Publication::Universal;
        if self.records.get_state(&tuple, offer.threshold.service_id) != RecordState::Absent {
            if is_confirmed {
                self.records.confirm_record(&tuple);
            }
            return false;
        }
        let may_ignore_health = arrival.may_ignore_health(uplink.cluster.registration.as_ref());
        let inner_tuple = self.find_inner_tuple(uplink, server, &tuple, &offer, may_ignore_health);
        (inner_tuple.filter(|_| self.records.is_within_quota(&offer))).is_some_and(|inner_tuple| {
            let saved = SavedRecord {
                tuple,
                inner_tuple,
                offer,
                is_confirmed,
                is_internal: false,
            };
            // The service that had the address before may have left a record.
            self.records.remove(&tuple);
            self.records.insert(uplink.now, saved, Stage::Unanswered)
        })
    }

    /// Handles a [`Frame::DatagramYield`]. Returns whether it has ended a record.
    pub fn yield_flow(&mut self, uplink: &Uplink<'_>, tuple: &Tuple, reservation: u64) -> bool {
        let is_ended = ((self.reservations).take_offer(uplink.now, tuple, reservation))
            .is_some_and(|offer| {
                self.records.get_state(tuple, offer.threshold.service_id)
                    == RecordState::Provisional
            });
        if is_ended {
            self.records.remove(tuple);
        }
        is_ended
    }
}

/// Which gateways have a report that covers `threshold`. Those that may lack one get a heartbeat.
fn check_publication(
    records: &FlowRecords,
    uplink: &mut Uplink<'_>,
    threshold: Threshold,
) -> Publication {
    let covered_at = records.thresholds.find_cover_time(uplink.now, threshold);
    match (&mut uplink.cluster.registration, covered_at) {
        (Some(registration), Some(time)) => registration.publish_report(uplink.now, time),
        _ => Publication::Pending,
    }
}
