//! The timestamps option of a connection whose kernel uses none, as with `tcp_timestamps=0`.
//!
//! Without it, a segment that a paused gateway releases after 4 GiB looks like new data. The bridge
//! negotiates the option with the peer, checks it, and hides it from the kernel.

use pumice_wire::{SequenceNumber, Timestamps};

#[derive(Clone, Copy, Debug)]
pub(super) struct AddedTimestamps {
    /// The option of the next segment. `value` counts bytes, and is saved before it is sent.
    pub option: Timestamps,
    /// Whether `value` is from the state file, where it is too low if a write has failed.
    may_lag: bool,
}

impl AddedTimestamps {
    pub fn new(value: u32, echo: u32) -> Self {
        Self {
            option: Timestamps { value, echo },
            may_lag: false,
        }
    }

    pub fn restore((value, echo): (u32, u32)) -> Self {
        Self {
            may_lag: true,
            ..Self::new(value, echo)
        }
    }

    /// Counts the bytes from `previous` to `current`, and returns whether the value has changed.
    pub fn count_bytes(&mut self, previous: SequenceNumber, current: SequenceNumber) -> bool {
        current.is_after(previous) && self.option.count_bytes(previous, current) > 0
    }

    /// Takes the option of the peer's segment, and returns `false` if the segment may be from before a
    /// wrap. `initial_value` is that of the handshake. `is_in_order` selects the segments that update
    /// `TS.Recent` (RFC 7323, 4.3).
    pub fn try_accept(&mut self, peer: Timestamps, initial_value: u32, is_in_order: bool) -> bool {
        if self.may_lag && peer.echo.wrapping_sub(self.option.value).cast_signed() > 0 {
            (self.option.value, self.may_lag) = (peer.echo, false);
        }
        let may_have_wrapped = self.option.is_stale_echo(initial_value);
        if may_have_wrapped && self.option.is_stale_echo(peer.echo) {
            return false;
        }
        if is_in_order {
            self.option.echo = peer.value;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_that_was_not_saved_is_taken_from_an_echo() {
        let mut timestamps = AddedTimestamps::restore((1000, 7));
        let build_option = |echo| Timestamps { value: 8, echo };
        assert!(timestamps.try_accept(build_option(1300), 1000, true));
        assert!(!timestamps.try_accept(build_option(1000), 1000, true));
        let expected = Timestamps {
            value: 1300,
            echo: 8,
        };
        assert_eq!(timestamps.option, expected);
    }
}
