//! The commands and their options, from their help texts.

use std::collections::BTreeMap;

use clap::{Arg, Command, CommandFactory};

use super::format_table;

/// The table of each help heading. Several commands share such a group of options.
type OptionGroups = BTreeMap<String, String>;

pub(super) fn build_sections() -> [(&'static str, String); 3] {
    let mut root = crate::Arguments::command();
    root.build();
    let mut groups = OptionGroups::new();
    let index_rows = iter_subcommands(&root).map(|command| {
        [
            format!("[`{command}`](#pumice-{command})"),
            format_summary(command),
        ]
    });
    let index = format_table(["command", "purpose"], &Vec::from_iter(index_rows));
    let commands = (iter_subcommands(&root))
        .map(|command| format_command(&format!("pumice {command}"), command, &mut groups))
        .collect();
    let groups = (groups.iter()).map(|(title, table)| format!("### {title} options\n\n{table}"));
    [
        ("index", index),
        ("commands", commands),
        ("groups", groups.collect()),
    ]
}

fn iter_subcommands(command: &Command) -> impl Iterator<Item = &Command> {
    (command.get_subcommands()).filter(|child| !child.is_hide_set() && child.get_name() != "help")
}

fn format_summary(command: &Command) -> String {
    format_prose(&format!("{}.", command.get_about().unwrap()))
}

fn format_command(name: &str, command: &Command, groups: &mut OptionGroups) -> String {
    let after_help = command
        .get_after_help()
        .map(ToString::to_string)
        .unwrap_or_default();
    let notes = after_help.split("Example").next().unwrap().trim();
    let paragraph = format!("{} {}", format_summary(command), format_prose(notes));
    let mut text = format!("### {name}\n\n{}\n\n", paragraph.trim_end());

    let mut rows_by_heading = BTreeMap::<_, Vec<_>>::new();
    for argument in command.get_arguments() {
        if !argument.is_hide_set() && argument.get_id() != "help" {
            // A heading may end with an explanation in parentheses.
            let heading = (argument.get_help_heading()).and_then(|text| text.split(" (").next());
            rows_by_heading
                .entry(heading)
                .or_default()
                .push(format_argument(argument));
        }
    }
    let mut links = Vec::new();
    for (heading, rows) in rows_by_heading {
        let table = format_table(["option", "default", "meaning"], &rows);
        let Some(title) = heading else {
            text += &table;
            continue;
        };
        let group = groups.entry(title.into()).or_insert_with(|| table.clone());
        assert_eq!(
            *group, table,
            "`{name}` has other options under the heading {title}"
        );
        if title != "Logging" {
            let title = title.to_lowercase();
            links.push(format!("[{title}](#{}-options)", title.replace(' ', "-")));
        }
    }
    if !links.is_empty() {
        text += &format!("Common options: {}.\n\n", links.join(", "));
    }
    for child in iter_subcommands(command) {
        text += &format_command(&format!("{name} {child}"), child, groups);
    }
    text
}

fn format_argument(argument: &Arg) -> [String; 3] {
    let short_name = (argument.get_short()).map_or(String::new(), |name| format!("-{name}, "));
    let syntax = format!(
        "`{short_name}{}`",
        argument.to_string().replace(['<', '>'], "")
    );
    let help = argument.get_help().unwrap().to_string();
    let (help, described_default) = help.split_once(" [default: ").unwrap_or((&help, ""));
    let mut help = format_prose(help) + ".";
    let mut default = format_prose(described_default.trim_end_matches(']'));
    if argument.is_required_set() {
        default = "required".into();
    }
    if argument.get_action().takes_values() {
        if let [value] = argument.get_default_values() {
            default = format!("`{}`", value.display());
        }
        let values = argument.get_possible_values();
        let values = Vec::from_iter(values.iter().map(|value| format!("`{}`", value.get_name())));
        if !values.is_empty() {
            help += &format!(" One of {}.", values.join(", "));
        }
    }
    [syntax, default, help]
}

/// Joins the lines of `text`, and formats as code each option that is not code yet.
fn format_prose(text: &str) -> String {
    let mut is_code = false;
    let words = text.split_whitespace().map(|word| {
        let option = word.trim_end_matches(['.', ',', ':', ';']);
        is_code ^= word.matches('`').count() % 2 == 1;
        match option.starts_with("--") && !is_code && !word.contains('`') {
            true => word.replacen(option, &format!("`{option}`"), 1),
            false => word.into(),
        }
    });
    Vec::from_iter(words).join(" ")
}
