//! The retransmission, persist, reordering and delayed-ACK timers, and the caller's probes.

use pumice_wire::Instant;

use super::{Connection, Flags, NO_DEADLINE};
use crate::{Config, Events, State};

impl Connection {
    /// When `handle_timeout` is due. Valid after `poll_segment` has returned `None`.
    pub fn get_deadline(&self, config: &Config) -> Option<Instant> {
        let sender_deadline = (self.sender.iter())
            .flat_map(|sender| [sender.loss_deadline, sender.pacing_deadline])
            .flatten()
            .min();
        let deadline = self
            .retransmission_deadline
            .min(self.ack_deadline)
            .min(self.get_orphan_deadline(config))
            .min(sender_deadline.unwrap_or(NO_DEADLINE));
        (deadline != NO_DEADLINE).then_some(deadline)
    }

    /// Runs the timers that have expired at `now`. Returns [`Events::RESET`] if a closed connection gives up.
    pub fn handle_timeout(&mut self, config: &Config, now: Instant) -> Events {
        if has_expired(self.get_orphan_deadline(config), now) {
            self.abort();
            return Events::RESET;
        }
        if has_expired(self.ack_deadline, now) {
            self.ack_deadline = NO_DEADLINE;
            self.request_ack();
        }
        if let Some(sender) = &mut self.sender
            && sender.loss_deadline.is_some_and(|deadline| deadline <= now)
        {
            sender.detect_losses(&mut self.path, now);
        }
        if has_expired(self.retransmission_deadline, now) {
            self.handle_retransmission_timeout();
        }
        Events::empty()
    }

    fn handle_retransmission_timeout(&mut self) {
        // The transmission that follows starts the timer again.
        self.retransmission_deadline = NO_DEADLINE;
        if self.state == State::SynSent {
            self.path.rtt.increase_backoff();
            self.flags.insert(Flags::SYN_PENDING);
        } else if let Some(sender) = &mut self.sender {
            if sender.scoreboard.is_empty() {
                sender.window_probe_count = sender.window_probe_count.saturating_add(1);
                self.flags.insert(Flags::PROBE_PENDING);
            } else {
                sender.handle_retransmission_timeout(&mut self.path);
                self.mark_retransmission();
            }
        }
    }

    /// Probes a path that may have lost everything in flight, like a tail loss probe (RFC 8985, 7).
    ///
    /// The next poll yields one segment that the peer must answer: the SYN, the newest missing
    /// data or FIN, or else a window probe, which also serves as a keepalive. The retransmission
    /// timer restarts without backoff. When the probe is acknowledged, everything sent before it
    /// and still missing is retransmitted. If the peer has discarded SACKed data, this is a
    /// retransmission timeout instead. Does nothing in `SynReceived`, `TimeWait` and `Closed`.
    pub fn resend(&mut self, now: Instant) {
        match self.state {
            State::SynSent => self.flags.insert(Flags::SYN_PENDING),
            State::SynReceived | State::TimeWait | State::Closed => {}
            // No probe repeats SACKed data, and each would postpone the timeout that does.
            _ if (self.sender.as_ref()).is_some_and(|sender| sender.scoreboard.has_reneged()) => {
                self.handle_retransmission_timeout();
            }
            _ => {
                self.flags.insert(Flags::PROBE_PENDING);
                if self.send_unacknowledged != self.send_next {
                    self.restart_retransmission_timer(now);
                }
            }
        }
    }

    /// Makes the next poll yield an ACK. Does nothing during the handshake and in `Closed`.
    pub fn request_ack(&mut self) {
        if !self.is_in_handshake() {
            self.flags.insert(Flags::ACK_PENDING);
        }
    }

    pub(super) fn schedule_delayed_ack(&mut self, config: &Config, now: Instant) {
        self.ack_deadline = self.ack_deadline.min(now + config.max_ack_delay);
    }

    pub(super) fn restart_retransmission_timer(&mut self, now: Instant) {
        let min_timeout = (self.sender.as_ref()).map(|sender| sender.get_slow_path_timeout());
        self.retransmission_deadline =
            now + (self.path.rtt.get_timeout()).max(min_timeout.unwrap_or_default());
    }

    /// Starts the persist timer if the peer's window is all that stops the sender.
    pub(super) fn start_persist_timer(&mut self, now: Instant) {
        if self.retransmission_deadline == NO_DEADLINE
            && let Some(sender) = &self.sender
        {
            self.retransmission_deadline =
                now + self.path.rtt.get_timeout_after(sender.window_probe_count);
        }
    }

    /// An ACK that acknowledges nothing still shows that the path works, so a timed-out sender
    /// probes at once, unless its last transmission may still be in flight. After any delivery such
    /// an ACK only answers a duplicate, and a probe would cause the next one and void the RTT sample.
    pub(super) fn resume_after_outage(&mut self, now: Instant) {
        let is_path_slow = (self.sender.as_ref()).is_some_and(|sender| sender.is_path_slow());
        if !self.path.is_timed_out() || self.send_window == 0 || is_path_slow {
            return;
        }
        self.path.rtt.limit_backoff();
        self.retransmission_deadline = self
            .retransmission_deadline
            .min(now + self.path.rtt.get_timeout());
        if now - self.last_send_time >= self.path.rtt.get_timeout_after(0) {
            self.flags.insert(Flags::PROBE_PENDING);
        }
    }
}

fn has_expired(deadline: Instant, now: Instant) -> bool {
    deadline != NO_DEADLINE && deadline <= now
}
