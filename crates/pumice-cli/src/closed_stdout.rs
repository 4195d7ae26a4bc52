//! Ends the process as SIGPIPE would, once a reader such as `head` has closed standard output.
//!
//! The signal itself stays ignored, because a write to a closed socket or to a dead child raises it too.

use std::io::{self, ErrorKind};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::consts::SIGPIPE;
use signal_hook::low_level::emulate_default_handler;

/// How the panic message of `println!` starts when its write fails.
const PRINT_FAILURE_PREFIX: &str = "failed printing to stdout";

/// Covers `println!` in any thread, which panics instead of returning the error.
pub fn install_panic_hook() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if (panic.payload_as_str()).is_some_and(|text| text.starts_with(PRINT_FAILURE_PREFIX)) {
            exit_if_closed();
        }
        report_panic(panic);
    }));
}

/// Covers a command that has returned `error`, and so has stopped its children and removed its files.
pub fn handle_error(error: &anyhow::Error) {
    let mut causes = error
        .chain()
        .filter_map(|cause| cause.downcast_ref::<io::Error>());
    if causes.any(|cause| cause.kind() == ErrorKind::BrokenPipe) {
        exit_if_closed();
    }
}

fn exit_if_closed() {
    let stdout = io::stdout();
    // A pipe without a reader reports an error, and a socket without a peer a hang-up.
    let mut descriptors = [PollFd::new(&stdout, PollFlags::empty())];
    if poll(&mut descriptors, Some(&Timespec::default())).is_ok()
        && (descriptors[0].revents()).intersects(PollFlags::ERR | PollFlags::HUP)
    {
        // It returns only for an unknown signal.
        let _ = emulate_default_handler(SIGPIPE);
    }
}
