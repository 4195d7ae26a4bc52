//! The text form of changes, conflicts, generations and retired entries.

use std::cmp::Reverse;
use std::io::{self, Write};

use jiff::Timestamp;
use pumice_gateway::{ConfigChange, ConfigConflict, GenerationSummary, RetiredStatus};

use crate::table::{escape_controls, format_list, write_rows, write_table};

/// Writes a `-` line for each former value, and a `+` line for each new one.
pub fn write_changes(output: &mut impl Write, changes: &[ConfigChange]) -> io::Result<()> {
    for change in changes {
        for (sign, value) in [('-', &change.old), ('+', &change.new)] {
            if let Some(value) = value {
                let line = format!("{sign} {} = {value}", change.key);
                writeln!(output, "{}", escape_controls(&line))?;
            }
        }
    }
    Ok(())
}

pub fn write_conflict(output: &mut impl Write, conflict: &ConfigConflict) -> io::Result<()> {
    for (version, changes) in &conflict.others {
        let in_force = conflict.in_force;
        writeln!(
            output,
            "Version {in_force} (-) is in force, and conflicts with {version} (+):"
        )?;
        write_changes(output, changes)?;
    }
    writeln!(
        output,
        "Merge them in a file from `pumice config show`, and run `pumice config apply --resolve FILE`."
    )
}

pub fn write_history(output: &mut impl Write, history: &[GenerationSummary]) -> io::Result<()> {
    let rows = history.iter().map(|generation| {
        let time = Timestamp::from_second(generation.unix_seconds as i64).unwrap_or_default();
        let mut keys = format_list(&generation.changed_keys);
        if let hidden_count @ 1.. =
            (generation.change_count).saturating_sub(generation.changed_keys.len())
        {
            keys += &format!(" and {hidden_count} more");
        }
        if !generation.can_roll_back {
            keys += " (too old for a rollback)";
        }
        [
            generation.version.generation.to_string(),
            generation.version.to_string(),
            time.to_string(),
            generation.origin.to_string(),
            keys,
        ]
    });
    write_rows(output, rows)
}

/// Writes the `limit` entries with the most flows.
pub fn write_retired_entries(
    output: &mut impl Write,
    entries: &[RetiredStatus],
    limit: usize,
) -> io::Result<()> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|entry| Reverse(entry.flow_count));
    let rows = entries.iter().take(limit).map(|entry| {
        [
            entry.description.clone(),
            entry.generation.to_string(),
            if entry.is_reset { "reset" } else { "serving" }.into(),
            entry.flow_count.to_string(),
            format_list(&entry.awaited_endpoints),
        ]
    });
    let header = ["RETIRED", "GENERATION", "STATE", "FLOWS", "AWAITED"];
    write_table(output, header, rows)?;
    if let hidden_count @ 1.. = entries.len().saturating_sub(limit) {
        writeln!(output, "and {hidden_count} more")?;
    }
    Ok(())
}

pub fn warn_of_save_failure(failure: Option<&str>) {
    if let Some(cause) = failure.map(escape_controls) {
        eprintln!("warning: the change is in force, but this gateway has not saved it: {cause}");
    }
}
