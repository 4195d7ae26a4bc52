//! Running `nft`, `ip` and `conntrack`.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

/// Runs the words of `command_line` without a shell, and returns the standard output.
pub fn run_program(command_line: &str, input: &str) -> anyhow::Result<String> {
    let mut words = command_line.split_whitespace();
    let mut child = (Command::new(words.next().unwrap_or_default()).args(words))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run `{command_line}`"))?;
    let mut stdin = child.stdin.take().context("expected a pipe")?;
    let output = std::thread::scope(|scope| {
        // A program that reads only part of its input reports why.
        scope.spawn(move || _ = stdin.write_all(input.as_bytes()));
        child.wait_with_output()
    })?;
    ensure!(
        output.status.success(),
        "`{command_line}` failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Applies `script` in one transaction.
pub fn run_nft(script: &str) -> anyhow::Result<()> {
    run_program("nft --file -", script).map(drop)
}

/// The commands that delete the nftables table `name`, whether or not it exists.
pub fn format_table_deletion(name: &str) -> String {
    format!("add table inet {name}\ndelete table inet {name}\n")
}

/// The name of an IP version in nftables.
pub fn format_family(is_ipv4: bool) -> &'static str {
    if is_ipv4 { "ip" } else { "ip6" }
}
