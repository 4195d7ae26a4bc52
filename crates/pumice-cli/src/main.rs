//! The `pumice` command.

mod closed_stdout;
mod commands;
mod logging;
#[cfg(all(test, feature = "lab"))]
mod reference;
mod table;

use std::process::ExitCode;

use clap::Parser;
use pumice::{FlowError, StartError, get_flow_error};
use pumice_config::ConfigError;
use pumice_tun::TunError;
use pumice_wire::EnrollmentError;

use crate::logging::{LogFormat, finish_logging, init_logging};

/// The status that clap uses for bad arguments.
const EXIT_BAD_INPUT: u8 = 2;
/// A supervisor must not restart such an endpoint, since it would fence its successor.
const EXIT_CREDENTIAL_LOST: u8 = 3;

/// A layer-4 load balancer and source NAT whose flows survive the loss of any gateway.
#[derive(Parser)]
#[command(
    name = "pumice",
    version,
    after_help = "\
Logs go to standard error. Set PUMICE_LOG to error, warn, info (default) or debug.
The exit status is 0 on success, 1 on failure, 2 for bad arguments or a bad input file,
and 3 for an endpoint that is fenced or revoked.

Examples:
  pumice demo
  pumice init cluster && pumice gateway --config cluster/gateway.toml"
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
    closed_stdout::install_panic_hook();
    let arguments = Arguments::parse();
    let log_guard = init_logging(arguments.log_format);
    let result = arguments.command.run();
    let error = result
        .as_ref()
        .err()
        .inspect(|error| closed_stdout::handle_error(error));
    finish_logging(log_guard, arguments.log_format, error);
    result.unwrap_or_else(|error| {
        if error.chain().any(is_bad_input) {
            ExitCode::from(EXIT_BAD_INPUT)
        } else if is_credential_lost(&error) {
            ExitCode::from(EXIT_CREDENTIAL_LOST)
        } else {
            ExitCode::FAILURE
        }
    })
}

/// Arguments that parse, and can never work.
#[derive(Debug)]
struct ArgumentError(String);

impl ArgumentError {
    fn from_cause(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

impl std::fmt::Display for ArgumentError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for ArgumentError {}

fn is_bad_input(cause: &(dyn std::error::Error + 'static)) -> bool {
    cause.is::<ConfigError>()
        || cause.is::<ArgumentError>()
        || matches!(
            cause.downcast_ref(),
            Some(StartError::InvalidSetting { .. })
        )
        || matches!(
            cause.downcast_ref(),
            Some(TunError::InvalidSetting(_) | TunError::Start(StartError::InvalidSetting { .. }))
        )
}

fn is_credential_lost(error: &anyhow::Error) -> bool {
    let flow_error = error.downcast_ref().and_then(get_flow_error);
    matches!(flow_error, Some(FlowError::Fenced | FlowError::Revoked))
        || matches!(
            error.downcast_ref(),
            Some(
                TunError::Fenced
                    | TunError::Revoked
                    | TunError::Start(StartError::Enrollment(EnrollmentError::Revoked))
            )
        )
        || matches!(
            error.downcast_ref(),
            Some(StartError::Enrollment(EnrollmentError::Revoked))
        )
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::Arguments;

    /// The `pumice` command lines in `help`.
    fn list_examples(help: &str) -> Vec<Vec<String>> {
        (help.replace("\\\n", " ").lines())
            .flat_map(|line| line.split(['&', '|', '>', '(', ')']))
            .filter(|part| part.starts_with(' ') || part.starts_with("pumice completions"))
            .filter_map(shlex::split)
            .filter(|words| words.first().is_some_and(|word| word == "pumice"))
            .collect()
    }

    #[test]
    fn every_command_has_examples_that_parse() {
        let mut problems = Vec::new();
        let mut commands = vec![(String::from("pumice"), Arguments::command())];
        while let Some((name, command)) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string);
            let examples = list_examples(&help.unwrap_or_default());
            if examples.is_empty() {
                problems.push(format!("`{name}` has no example"));
            }
            let errors = examples.iter().map(Arguments::try_parse_from);
            problems.extend(errors.filter_map(|result| Some(format!("{name}: {}", result.err()?))));
            let children = command
                .get_subcommands()
                .filter(|child| !child.is_hide_set());
            commands.extend(children.map(|child| (format!("{name} {child}"), child.clone())));
        }
        assert!(problems.is_empty(), "{}", problems.join("\n"));
    }
}
