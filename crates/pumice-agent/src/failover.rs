//! The mechanisms that take flows off a failed gateway without overloading the others. Each is a
//! plain type with no access to the agent. `docs/development/architecture.md` describes how they combine.

mod connect_limiter;
mod destination_delays;
mod gateway_health;
mod gateway_table;
mod queue_delay;
mod resend_budget;
mod resend_timer;
mod return_route;
mod search;

pub(crate) use connect_limiter::ConnectLimiter;
pub(crate) use destination_delays::DestinationDelays;
pub(crate) use gateway_health::Evidence;
pub(crate) use gateway_table::GatewayTable;
pub(crate) use queue_delay::QueueDelay;
pub(crate) use resend_budget::ResendBudget;
pub(crate) use resend_timer::{
    BackoffInput, MAX_EARLY_SILENCE, MIN_RESEND_INTERVAL, PathState, RECOVERY_BOUND, ResendTimer,
    TimeoutAction, WaitReason,
};
pub(crate) use return_route::ReturnRoute;
pub(crate) use search::{Search, Silence};

#[cfg(test)]
fn to_instant(millis: u64) -> pumice_wire::Instant {
    pumice_wire::Instant::from_micros(millis * 1000)
}
