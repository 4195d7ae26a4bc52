//! The text form of changes, conflicts, generations and retired entries.

use std::cmp::Reverse;
use std::io::{self, Write};

use jiff::Timestamp;
use pumice_gateway::{
    ConfigChange, ConfigConflict, GenerationSummary, RetiredStatus, decode_config_entry,
};
use pumice_node::config::SharedKeys;
use toml::Value;

use crate::table::{escape_controls, format_list, write_rows, write_table};

/// Writes a `-` line for each former value, and a `+` line for each new one, in the syntax of a file.
pub fn write_changes(output: &mut impl Write, changes: &[ConfigChange]) -> io::Result<()> {
    // The blocks follow from the rules, and no file has them.
    let has_rule_change = changes.iter().any(|change| change.key == "egress");
    for ConfigChange { key, old, new } in changes {
        if key == "egress_blocks" && has_rule_change {
            continue;
        }
        let [old_lines, new_lines] = [old, new].map(|value| {
            (value.as_deref()).map_or_else(Vec::new, |value| {
                format_entry(key, value).unwrap_or_else(|| vec![format!("{key} = {value}")])
            })
        });
        for (sign, lines, other_lines) in
            [('-', &old_lines, &new_lines), ('+', &new_lines, &old_lines)]
        {
            for line in lines.iter().filter(|line| !other_lines.contains(line)) {
                writeln!(output, "{sign} {}", escape_controls(line))?;
            }
        }
    }
    Ok(())
}

/// A line for each egress rule, or one for any other entry. It is `None` if the stored `value` needs no
/// conversion, or is from a later release.
fn format_entry(key: &str, value: &str) -> Option<Vec<String>> {
    let keys = SharedKeys::from(&decode_config_entry(key, value)?);
    let value = match key {
        "egress" => {
            let lines = (keys.egress.iter().enumerate()).map(|(index, rule)| {
                Some(format!("egress[{index}] = {}", Value::try_from(rule).ok()?))
            });
            return lines.collect();
        }
        "public.addresses" => Value::try_from(keys.public.addresses),
        "public.ports" => Value::try_from(keys.public.ports),
        "outbound_limits" => Value::try_from(keys.outbound_limits),
        _ => Value::try_from(keys.services.first()?),
    };
    Some(vec![format!("{key} = {}", value.ok()?)])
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

/// Writes the `limit` entries with the most flows. `count_header` names the column of their flows.
pub fn write_retired_entries(
    output: &mut impl Write,
    entries: &[RetiredStatus],
    limit: usize,
    count_header: &str,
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
    let header = ["RETIRED", "GENERATION", "STATE", count_header, "AWAITED"];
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

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn changes_have_the_syntax_of_a_file_and_omit_unchanged_rules() {
        let [old, new] = [
            "egress = [{inner = '10.0.0.0/28', public = '192.0.2.8'}, {inner = '10.0.1.0/28', public = '192.0.2.9'}]",
            "egress = [{inner = '10.0.0.0/28', public = '192.0.2.8'}, \
                {inner = '10.0.1.0/28', public = '192.0.2.9', destinations = ['198.51.100.0/24:443'], draining = true}]
            services = [{name = 'web', address = '192.0.2.1:80', slow_start = '30s'}]
            public = {addresses = ['203.0.113.1'], ports = '3000-3999'}
            revoked_endpoints = [7]",
        ]
        .map(|text| toml::from_str::<SharedKeys>(text).unwrap().build_config(Path::new("")).unwrap());
        let mut output = Vec::new();
        write_changes(&mut output, &old.list_changes(&new)).unwrap();
        let expected = r#"- egress[1] = { inner = "10.0.1.0/28", public = "192.0.2.9/32", ports = "1024-65535", draining = false }
+ egress[1] = { inner = "10.0.1.0/28", public = "192.0.2.9/32", ports = "1024-65535", destinations = ["198.51.100.0/24:443"], draining = true }
- public.addresses = []
+ public.addresses = ["203.0.113.1/32"]
- public.ports = "1024-65535"
+ public.ports = "3000-3999"
+ revoked_endpoints[7] = true
+ services[192.0.2.1:80] = { name = "web", address = "192.0.2.1:80", access = "inside", slow_start = "30s" }
"#;
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
