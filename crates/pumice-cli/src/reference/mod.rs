//! Generates the tables of `docs/reference/` from the source, and checks that the pages have them.
//!
//! This command rewrites the pages: `PUMICE_UPDATE_DOCS=1 cargo test --workspace --bin pumice reference`

mod commands;
mod configuration;

use std::path::{Path, PathBuf};

use pumice_node::admin::{GATEWAY_METRICS, MetricGroup};

use crate::commands::endpoint_metrics::ENDPOINT_METRICS;

const END_MARKER: &str = "<!-- end of generated text -->";
/// Longer descriptions are hard to read in a table. A key's doc comment continues in a second paragraph.
const MAX_CELL_WORD_COUNT: usize = 25;

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

fn format_table<const N: usize>(header: [&str; N], rows: &[[String; N]]) -> String {
    if rows.is_empty() {
        return String::new();
    }
    let mut text = format!("| {} |\n|{}\n", header.join(" | "), "---|".repeat(N));
    for row in rows {
        let is_short = |cell: &String| cell.split(' ').count() <= MAX_CELL_WORD_COUNT;
        assert!(
            row.iter().all(is_short),
            "a cell of {row:?} has over {MAX_CELL_WORD_COUNT} words"
        );
        let cells = row.each_ref().map(|cell| cell.replace('|', "\\|"));
        text += &format!("| {} |\n", cells.join(" | "));
    }
    text + "\n"
}

/// Checks that `page` has the text of each of `sections` after the marker with that section's name.
fn check_page(page: &str, sections: &[(&str, String)]) {
    let path = get_repository_path("docs/reference").join(page);
    let actual = std::fs::read_to_string(&path).unwrap();
    let mut expected = actual.clone();
    for (name, text) in sections {
        let marker = format!("<!-- generated from the source: {name} -->");
        let marker_index = expected.find(&marker);
        let start = marker_index.unwrap_or_else(|| panic!("{page} lacks {marker}")) + marker.len();
        let end = start + expected[start..].find(END_MARKER).unwrap();
        expected.replace_range(start..end, &format!("\n\n{text}"));
    }
    if std::env::var_os("PUMICE_UPDATE_DOCS").is_some() {
        return std::fs::write(path, expected).unwrap();
    }
    assert!(
        actual.lines().eq(expected.lines()),
        "docs/reference/{page} is stale. Run: PUMICE_UPDATE_DOCS=1 cargo test --workspace --bin pumice reference"
    );
}

fn format_metrics(group: &MetricGroup) -> String {
    let rows = (group.metrics.iter()).map(|&(series, help)| [format!("`{series}`"), help.into()]);
    format_table(["metric", "meaning"], &Vec::from_iter(rows))
}

#[test]
fn metrics_page_is_current() {
    let gateway_sections = (GATEWAY_METRICS.iter())
        .map(|group| format!("### {}\n\n{}", group.title, format_metrics(group)));
    let endpoint_text = ENDPOINT_METRICS.iter().map(format_metrics).collect();
    let sections = [
        ("gateways", gateway_sections.collect()),
        ("endpoints", endpoint_text),
    ];
    check_page("metrics.md", &sections);
}

#[test]
fn commands_page_is_current() {
    check_page("commands.md", &commands::build_sections());
}

#[test]
fn configuration_page_is_current() {
    check_page("configuration.md", &configuration::build_sections());
}
