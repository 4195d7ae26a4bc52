//! What a worker reports for the flow log. `journal/flow-log.md` has the design.

use pumice_wire::TcpFlags;

use crate::Session;
use crate::record::Side;

/// One step in the life of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowEvent {
    /// What happened.
    pub kind: FlowEventKind,
    /// The flow.
    pub session: Session,
}

/// The kinds of [`FlowEvent`]. Each may be reported several times, and by several gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowEventKind {
    /// The SYN-ACK is in the outbox. No flow is established without this event at some gateway.
    Opened,
    /// The flow's backup was fetched from an endpoint.
    Recovered,
    /// The opener sent a FIN.
    OpenerFinished,
    /// The acceptor sent a FIN.
    AcceptorFinished,
    /// An end sent an RST.
    Reset,
    /// The opener, a device, has proved the new address that the session names.
    Migrated,
}

impl FlowEventKind {
    #[inline]
    pub(crate) fn from_flags(flags: TcpFlags, sender: Side) -> Option<Self> {
        match sender {
            _ if flags.contains(TcpFlags::RST) => Some(Self::Reset),
            _ if !flags.contains(TcpFlags::FIN) => None,
            Side::Opener => Some(Self::OpenerFinished),
            Side::Acceptor => Some(Self::AcceptorFinished),
        }
    }
}

/// Whether a worker reports [`FlowEvent`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FlowLogMode {
    /// It does not.
    #[default]
    Disabled,
    /// It does, and the caller takes them in every turn, which bounds their number.
    Enabled,
    /// The log cannot be written. The worker forwards established flows, and opens no new one.
    /// It reports only migrations, without which the log would name a former address.
    Blocked,
}

#[derive(Default)]
pub(crate) struct FlowEvents {
    pub mode: FlowLogMode,
    pub pending: Vec<FlowEvent>,
}

impl FlowEvents {
    #[inline]
    pub fn push(&mut self, kind: FlowEventKind, session: &Session) {
        if self.mode == FlowLogMode::Enabled
            || self.mode == FlowLogMode::Blocked && kind == FlowEventKind::Migrated
        {
            self.pending.push(FlowEvent {
                kind,
                session: *session,
            });
        }
    }
}
