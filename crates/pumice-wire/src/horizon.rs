//! The time that a gateway would need to recover its share of the cluster's flows.

use core::time::Duration;

/// A gateway's flows divided by its recovery rate, rounded up to 250 ms times a power of two.
/// Endpoints scale their resend timers by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon {
    exponent: u8,
}

impl Horizon {
    /// 250 ms.
    pub const MIN: Self = Self { exponent: 0 };
    /// 32 s.
    pub const MAX: Self = Self { exponent: 7 };
    /// The exponent is the top three bits of a datagram's flags.
    const FLAG_SHIFT: u8 = 5;

    /// The shortest horizon of at least `duration`, or [`Self::MAX`].
    pub fn from_duration(duration: Duration) -> Self {
        (0..Self::MAX.exponent)
            .map(|exponent| Self { exponent })
            .find(|horizon| horizon.as_duration() >= duration)
            .unwrap_or(Self::MAX)
    }

    /// Its length.
    #[inline]
    pub const fn as_duration(self) -> Duration {
        Duration::from_millis(250 << self.exponent)
    }

    /// The horizon in the flags of a gateway's datagram.
    #[inline]
    pub const fn from_flags(flags: crate::DatagramFlags) -> Self {
        Self {
            exponent: flags.bits() >> Self::FLAG_SHIFT,
        }
    }

    /// The flag bits that advertise this horizon.
    #[inline]
    pub const fn to_flags(self) -> crate::DatagramFlags {
        crate::DatagramFlags::from_bits_retain(self.exponent << Self::FLAG_SHIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DatagramFlags;

    #[test]
    fn horizon_rounds_up_saturates_and_survives_the_flags() {
        for (millis, expected_millis) in [(0, 250), (250, 250), (251, 500), (99_000, 32_000)] {
            let horizon = Horizon::from_duration(Duration::from_millis(millis));
            let decoded = Horizon::from_flags(horizon.to_flags() | DatagramFlags::NOT_READY);
            assert_eq!(decoded.as_duration().as_millis(), expected_millis);
        }
    }
}
