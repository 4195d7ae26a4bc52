//! The evidence for P2: which flow a received segment belongs to.

use pumice_agent::Stack;
use pumice_wire::{Frame, Packet, SessionId, Tuple};

use super::compute_plain_session_id;

/// Names the flow of a segment that only the ends of that flow may receive.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SegmentKey {
    Session(SessionId),
    /// The tuple of the receiver's own packets.
    Plain(Tuple),
}

impl SegmentKey {
    /// A plain segment without a payload has no key, since it reveals no more than a query does.
    pub fn from_frame(frame: &Frame<'_>) -> Option<Self> {
        match frame {
            Frame::Packet { .. } => frame.peek_session_id().map(Self::Session),
            Frame::Plain { packet, .. } => {
                let packet = Packet::parse(packet).ok()?;
                (!packet.payload.is_empty()).then(|| Self::Plain(packet.tuple.reverse()))
            }
            _ => None,
        }
    }

    pub fn has_flow(self, stack: &Stack) -> bool {
        match self {
            Self::Session(session_id) => stack.find_flow(session_id).is_some(),
            Self::Plain(tuple) => stack.get_agent().has_plain_flow(&tuple),
        }
    }

    /// Returns the session that the records of the flow's ends name.
    pub fn get_session_id(self) -> SessionId {
        match self {
            Self::Session(session_id) => session_id,
            Self::Plain(tuple) => compute_plain_session_id(tuple),
        }
    }
}
