//! Network namespaces and child processes for privileged tests. Every failure is a panic.
//!
//! ```no_run
//! use pumice_testbed::{Namespace, check_requirements};
//!
//! if !check_requirements(&["ping"]) {
//!     return;
//! }
//! let (left, right) = (Namespace::create("left"), Namespace::create("right"));
//! left.connect("eth0", &["10.1.0.1/24"], &right, "eth0", &["10.1.0.2/24"]);
//! left.run("ping -c 1 10.1.0.2");
//! ```

mod bird;
mod cores;
pub mod cpu;
mod delayed_link;
mod failover_site;
mod filter;
mod namespace;
mod pause_window;
mod process;
mod routing_monitor;
pub mod scripted;

use std::io::{self, Write};
use std::net::TcpStream;
use std::panic::{self, AssertUnwindSafe};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub use bird::{Bird, apply_router_sysctls};
pub use cores::CoreReservation;
pub use delayed_link::DelayedLink;
pub use failover_site::{FailoverSettings, FailoverSite};
pub use filter::{FilterAction, LinkFilter};
pub use namespace::{Namespace, NamespaceGuard};
pub use pause_window::{PauseWindow, repeat_after_pause};
pub use process::Process;
pub use routing_monitor::RoutingMonitor;

/// The limit of every wait. It is generous because the machine may be busy.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns whether this process can create network namespaces and finds all `programs`.
/// Otherwise it prints that the test is skipped, or panics if `PUMICE_REQUIRE_ALL_TESTS` is 1.
#[must_use]
pub fn check_requirements(programs: &[&str]) -> bool {
    static CAN_CREATE_NAMESPACE: LazyLock<bool> =
        LazyLock::new(|| Namespace::try_create("probe").is_ok());
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let is_missing = |program: &&&str| {
        !std::env::split_paths(&search_path).any(|directory| directory.join(program).is_file())
    };
    match programs.iter().chain(&["ip"]).find(is_missing) {
        Some(program) => skip_test(&format!("`{program}` is not installed")),
        None if !*CAN_CREATE_NAMESPACE => skip_test("creating a network namespace needs root"),
        None => return true,
    }
    false
}

/// Prints that the current test is skipped, or panics if `PUMICE_REQUIRE_ALL_TESTS` is 1.
pub fn skip_test(reason: &str) {
    assert!(
        std::env::var_os("PUMICE_REQUIRE_ALL_TESTS").is_none_or(|value| value != "1"),
        "PUMICE_REQUIRE_ALL_TESTS is 1, but {reason}"
    );
    let thread = std::thread::current();
    let line = format!("SKIPPED {}: {reason}\n", thread.name().unwrap_or("test"));
    // The test harness captures `eprintln!`, but not the stream itself.
    let _ = io::stderr().write_all(line.as_bytes());
}

/// Runs `test`, which asserts the correct behaviour for a known issue, and panics unless it fails with
/// a message that contains `expected_message`. Unlike `#[should_panic]`, it lets the caller skip first.
#[track_caller]
pub fn expect_failure(expected_message: &str, test: impl FnOnce()) {
    let Err(payload) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("the test passed: remove its expected failure and its row in docs/known-issues.md");
    };
    let formatted_message = payload.downcast_ref::<String>().map(String::as_str);
    let message = formatted_message.or_else(|| payload.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(expected_message)) {
        panic::resume_unwind(payload);
    }
}

/// Makes each read and write of `stream` fail after [`TIMEOUT`], and each write leave at once.
pub fn set_timeouts(stream: TcpStream) -> TcpStream {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

/// Repeats `operation` while it fails with `EINTR`. Linux does not restart a call on a socket that has a
/// timeout, even without a signal handler (signal(7)).
pub fn retry_on_interrupt<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

/// Like [`wait_until`], for the first value that `get_value` returns.
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out after {TIMEOUT:?} waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[cfg(test)]
mod tests {
    use super::expect_failure;

    #[test]
    #[should_panic(expected = "the test passed")]
    fn expected_failure_rejects_a_passing_test() {
        expect_failure("flow was reset", || panic!("the flow was reset"));
        expect_failure("flow was reset", || {});
    }

    #[test]
    #[should_panic(expected = "setup failed")]
    fn expected_failure_propagates_another_panic() {
        expect_failure("flow was reset", || panic!("setup failed"));
    }
}
