//! Aligned tables, in which no cell can act on the terminal.

use std::fmt::Display;
use std::io::{self, Write};

use tabwriter::TabWriter;

/// Replaces each control character with its Rust escape sequence.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// The items with commas between them, or `-` if there are none.
pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    let texts = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    if texts.is_empty() {
        "-".into()
    } else {
        texts.join(",")
    }
}

/// Writes `rows`, with each column as wide as its longest cell.
pub fn write_table<const N: usize>(
    output: &mut impl Write,
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    write_rows(output, [header.map(String::from)].into_iter().chain(rows))
}

/// Like [`write_table`], without a header.
pub fn write_rows<const N: usize>(
    output: &mut impl Write,
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let mut table = TabWriter::new(output).minwidth(0);
    for row in rows {
        writeln!(
            table,
            "{}",
            row.map(|cell| escape_controls(&cell)).join("\t")
        )?;
    }
    table.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_in_a_cell_stay_text() {
        let mut output = Vec::new();
        write_table(
            &mut output,
            ["A", "B"],
            [["\x1b[2J\t\n".into(), "é".into()]],
        )
        .unwrap();
        assert_eq!(
            String::from_utf8(output).unwrap(),
            "A              B\n\\u{1b}[2J\\t\\n  é\n"
        );
    }
}
