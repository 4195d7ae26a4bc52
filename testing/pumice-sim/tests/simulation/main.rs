//! Tests of whole clusters on the virtual clock.

mod anycast_resends;
mod attached_backup;
mod bundling;
mod closed_window;
mod congestion;
mod devices;
mod failure_cases;
mod fixtures;
mod harness;
mod idle_devices;
mod migration;
mod overload;
mod plain_failure_cases;
mod plain_resets;
mod plain_services;
mod plain_site;
mod prompt_recovery;
mod readiness;
mod regressions;
mod seeds;
mod source_quota;
mod steering;
mod stream_integrity;
mod superseded_process;
mod trust;
mod unanswered_segments;
