//! The `pumice` command.
//!
//! The exit status is 0 on success, 1 on failure, and 2 for bad arguments or a bad input file.

mod commands;
mod logging;
mod table;

use std::io::{self, ErrorKind};
use std::process::ExitCode;

use clap::Parser;
use pumice_config::ConfigError;

use crate::logging::{LogFormat, init_logging};

/// The status that clap uses for bad arguments.
const EXIT_BAD_INPUT: u8 = 2;

/// A layer-4 load balancer and source NAT whose flows survive the loss of any gateway.
#[derive(Parser)]
#[command(
    name = "pumice",
    version,
    after_help = "Logs go to standard error. Set PUMICE_LOG to error, warn, info (default) or debug."
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// The format of log lines
    #[arg(
        long,
        global = true,
        env = "PUMICE_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text",
        ignore_case = true,
        help_heading = "Logging"
    )]
    log_format: LogFormat,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let log_guard = init_logging(arguments.log_format);
    let result = arguments.command.run();
    drop(log_guard);
    result.unwrap_or_else(|error| {
        // A reader of the output, such as `head`, has closed it.
        if (error.downcast_ref::<io::Error>()).is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
            return ExitCode::FAILURE;
        }
        match arguments.log_format {
            LogFormat::Text => eprintln!("error: {error:#}"),
            LogFormat::Json => eprintln!("{}", serde_json::json!({"timestamp": jiff::Timestamp::now(), "level": "ERROR", "message": format!("{error:#}")})),
        }
        if error.chain().any(|cause| cause.is::<ConfigError>()) {
            ExitCode::from(EXIT_BAD_INPUT)
        } else {
            ExitCode::FAILURE
        }
    })
}
