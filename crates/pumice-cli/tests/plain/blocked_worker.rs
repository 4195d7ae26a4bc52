//! `[announce]` at a gateway whose worker is blocked in a system call while its other threads run.

use std::fs;

use pumice_testbed::{Process, check_requirements, repeat_after_pause, wait_until};

use crate::failover_fixture::{ALL_GATEWAYS, FailoverTest};

/// The id of the thread of `process` that has the name `thread_name`.
fn find_thread_id(process: &Process, thread_name: &str) -> String {
    let threads = fs::read_dir(format!("/proc/{}/task", process.get_id())).unwrap();
    let thread = threads.flatten().find(|thread| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name.trim() == thread_name)
    });
    thread.unwrap().file_name().into_string().unwrap()
}

#[test]
fn flows_leave_a_gateway_until_its_blocked_worker_resumes() {
    repeat_after_pause(|| {
        if !check_requirements(&["strace"]) {
            return;
        }
        let Some(mut test) = FailoverTest::start("[announce]") else {
            return;
        };
        test.expect_gateways(&ALL_GATEWAYS);
        test.connections = test.open_connections(&test.client);

        // The worker holds no lock while it polls, so no other thread blocks with it.
        let thread_id = find_thread_id(&test.site.gateways[&0], "worker-0");
        let command =
            format!("strace -p {thread_id} -e trace=/poll -e inject=/poll:delay_enter=600s");
        let mut tracer = None;
        test.expect_failover(0, |test| {
            let process = tracer.insert(test.site.gateway_hosts[0].start(&command));
            process.wait_for_output("attached");
        });
        wait_until("`/ready` names the blocked thread", || {
            (test.fetch_page(0, "/ready")).contains("thread `worker-0` makes no progress")
        });

        drop(tracer);
        test.expect_gateways(&ALL_GATEWAYS);
    });
}
