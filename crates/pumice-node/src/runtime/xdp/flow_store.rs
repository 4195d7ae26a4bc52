//! A worker's sessions in the program's flow tables, which hold the only copy.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use pumice_gateway::{FinSource, Locator, Position, Region, Session, SessionStore};
use pumice_io::xdp::{FinReports, FlowTable};
use pumice_wire::{EndpointId, Incarnation, SessionId};
use pumice_xdp::{ChainLink, FlowContainer, FlowEnd, FlowEntry, FlowHeader, PackedIp, Slot};

/// Of two sessions with one id, the program matches only the later.
pub(super) struct FlowStore<const N: usize, V> {
    pub table: FlowTable<V>,
    pub is_underlay_ipv4: bool,
}

impl<const N: usize, V: FlowContainer<N>> FlowStore<N, V> {
    /// `None` if the value would lose anything, such as an IPv6 scope or a second outside end.
    fn pack_session(&self, session: &Session) -> Option<V> {
        let locators = [session.opener, session.acceptor];
        let mut outside_address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let ends = locators.map(|locator| match locator {
            Locator::Inside {
                endpoint_id,
                incarnation,
            } => FlowEnd {
                id_or_port: endpoint_id.0,
                incarnation: incarnation.0,
            },
            Locator::Outside(address) => {
                outside_address = address;
                FlowEnd {
                    id_or_port: address.port().into(),
                    incarnation: 0,
                }
            }
        });
        let header = FlowHeader::new(
            session.address_counter,
            session.flags,
            locators.map(|locator| matches!(locator, Locator::Outside(_))),
            session.opener_tuple.source.ip.is_ipv4(),
        );
        let tuples = [session.opener_tuple, session.public_tuple.reverse()];
        let flow = FlowEntry::new(header, ends, tuples);
        let value = V::new(flow, PackedIp::pack(outside_address.ip()));
        let has_width = N > 1 || header.is_ipv4() && self.is_underlay_ipv4;
        (has_width && unpack_session(session.session_id, &value, self.is_underlay_ipv4) == *session)
            .then_some(value)
    }
}

/// The session in `slot`, which no other thread is writing.
#[inline]
pub(super) fn read_session<const N: usize>(
    slot: &Slot<impl FlowContainer<N>>,
    is_underlay_ipv4: bool,
) -> Session {
    unpack_session(
        SessionId(slot.get_key()),
        &slot.read_unverified(),
        is_underlay_ipv4,
    )
}

#[inline]
fn unpack_session<const N: usize>(
    session_id: SessionId,
    value: &impl FlowContainer<N>,
    is_underlay_ipv4: bool,
) -> Session {
    let flow = value.get_flow();
    let [opener, acceptor] = [0, 1].map(|index| {
        let end = flow.ends[index];
        if flow.header.is_outside(index) {
            let ip = value.get_outside_ip(&end).unpack(is_underlay_ipv4);
            return Locator::Outside(SocketAddr::new(ip, end.id_or_port as u16));
        }
        Locator::Inside {
            endpoint_id: EndpointId(end.id_or_port),
            incarnation: Incarnation(end.incarnation),
        }
    });
    let is_ipv4 = flow.header.is_ipv4();
    Session {
        session_id,
        opener_tuple: flow.get_sent_tuple(0, is_ipv4),
        public_tuple: flow.get_sent_tuple(1, is_ipv4).reverse(),
        opener,
        acceptor,
        address_counter: flow.header.address_counter,
        flags: flow.header.flags,
    }
}

fn convert_position(position: Position) -> ChainLink {
    let (region, index) = position.split();
    ChainLink::new(region as u32, index as u32)
}

impl<const N: usize, V: FlowContainer<N>> SessionStore for FlowStore<N, V> {
    fn get_length(&self, region: Region) -> usize {
        self.table.get_length(region as u32) as usize
    }

    fn get_allocated_bytes(&self) -> usize {
        self.table.get_allocated_bytes()
    }

    fn get_session(&self, position: Position) -> Session {
        let slot = self.table.get_slot(convert_position(position));
        read_session(slot, self.is_underlay_ipv4)
    }

    fn get_last_use(&self, position: Position) -> u32 {
        (self.table.get_slot(convert_position(position))).get_last_use()
    }

    fn record_use(&mut self, position: Position, now_millis: u32) {
        (self.table.get_slot(convert_position(position))).record_use(now_millis);
    }

    fn find_position(
        &self,
        session_id: SessionId,
        is_match: &mut dyn FnMut(Session) -> bool,
    ) -> Option<Position> {
        let link = self.table.iter_chain(session_id.0).find(|&link| {
            let slot = self.table.get_slot(link);
            slot.get_key() == session_id.0 && is_match(read_session(slot, self.is_underlay_ipv4))
        })?;
        let (region, index) = link.split();
        Some(Position::new(Region::ALL[region as usize], index as usize))
    }

    fn prefetch_entries(&self, session_ids: &[SessionId]) {
        (self.table).prefetch_chains(session_ids.iter().map(|session_id| session_id.0));
    }

    fn insert(&mut self, session: &Session, now_millis: u32) -> bool {
        self.pack_session(session).is_some_and(|value| {
            (self.table).insert(Region::Open as u32, session.session_id.0, value, now_millis)
        })
    }

    fn mark_closing(&mut self, position: Position) {
        (self.table).move_entry(convert_position(position), Region::Closing as u32);
    }

    fn remove(&mut self, position: Position) {
        self.table.remove(convert_position(position));
    }

    fn release_memory(&mut self) {
        self.table.release_chunks();
    }
}

/// One worker's FIN reports.
pub(super) struct LaneFinReports {
    pub reports: Arc<FinReports>,
    pub lane: u8,
}

impl FinSource for LaneFinReports {
    fn take_sessions(&mut self) -> Vec<SessionId> {
        self.reports.drain(self.lane).collect()
    }
}
