//! Reading and parsing of a TOML file.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::ConfigError;

/// The largest accepted file. 100,000 routes take about 8 MiB.
pub const MAX_FILE_BYTES: u64 = 16 << 20;

/// Reads the UTF-8 file at `path` and deserializes it. A byte-order mark and CRLF are accepted.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse_toml(&load_text(path)?, path)
}

/// Reads the UTF-8 file at `path`.
pub fn load_text(path: &Path) -> Result<String, ConfigError> {
    read_text(open_file(path)?, path)
}

/// Deserializes `text`. `path` only names the source in errors.
pub fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T, ConfigError> {
    // Only the message is kept: the parser's own rendering quotes the line, which may be secret.
    let convert_error = |error: &toml::de::Error, key| ConfigError {
        line: error.span().map(|span| get_line_number(text, span.start)),
        key,
        ..ConfigError::for_file(path, error.message())
    };
    let table = toml::de::DeTable::parse(text).map_err(|error| {
        let mut converted = convert_error(&error, None);
        // A pasted no-break space or typographic quote looks right in an editor.
        let line = converted.line.and_then(|line| text.lines().nth(line - 1));
        let mut characters = line
            .unwrap_or_default()
            .trim_start_matches('\u{feff}')
            .chars();
        if let Some(character) = characters.find(|character| !character.is_ascii()) {
            let code = u32::from(character);
            converted.cause += &format!(" (the line has the non-ASCII character U+{code:04X})");
        }
        converted
    })?;
    // With defaults for all keys, a file that a failed copy has emptied would be valid.
    if table.get_ref().is_empty() {
        return Err(ConfigError::for_file(path, "the file has no keys"));
    }
    let deserializer = toml::Deserializer::from(table);
    serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let has_key = error.path().iter().next().is_some();
        convert_error(error.inner(), has_key.then(|| error.path().to_string()))
    })
}

/// Resolves `value`, a path written in the file at `config_path`, against that file's directory.
pub fn resolve_path(config_path: &Path, value: &Path) -> PathBuf {
    config_path.parent().unwrap_or(Path::new("")).join(value)
}

pub(crate) fn open_file(path: &Path) -> Result<File, ConfigError> {
    File::open(path)
        .map_err(|error| ConfigError::for_file(path, format_args!("cannot open: {error}")))
}

pub(crate) fn read_text(file: File, path: &Path) -> Result<String, ConfigError> {
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES + 1)
        .read_to_end(&mut bytes)
        .map_err(|error| ConfigError::for_file(path, format_args!("cannot read: {error}")))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        let cause = format_args!("the file exceeds the limit of {MAX_FILE_BYTES} bytes");
        return Err(ConfigError::for_file(path, cause));
    }
    String::from_utf8(bytes)
        .map_err(|error| ConfigError::for_file(path, format_args!("expected UTF-8: {error}")))
}

fn get_line_number(text: &str, offset: usize) -> usize {
    1 + text
        .bytes()
        .take(offset)
        .filter(|&byte| byte == b'\n')
        .count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ConfigDuration;

    #[derive(Debug, PartialEq, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Document {
        items: Vec<Item>,
    }

    #[derive(Debug, PartialEq, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Item {
        timeout: ConfigDuration,
    }

    fn load_bytes(bytes: impl AsRef<[u8]>) -> Result<Document, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), bytes).unwrap();
        load_toml(file.path())
    }

    #[test]
    fn byte_order_mark_crlf_and_units_do_not_change_the_result() {
        assert_eq!(
            load_bytes("\u{feff}# comment\r\n\r\n[[items]]\r\ntimeout = \"2000MS\"\r\n").unwrap(),
            load_bytes("[[items]]\ntimeout = \"2s\"").unwrap()
        );
    }

    #[test]
    fn errors_name_file_line_key_and_cause() {
        let text = "[[items]]\ntimeout = '1s'\n[[items]]\ntimeuot = '1s'\n";
        let error = parse_toml::<Document>(text, Path::new("a.toml")).unwrap_err();
        assert_eq!(
            error.to_string(),
            "a.toml:4: key `items[1].timeuot`: unknown field `timeuot`, expected `timeout`"
        );
        let error = load_bytes("[[items]]\ntimeout = 2").unwrap_err();
        assert_eq!(error.key.as_deref(), Some("items[0].timeout"));
        assert!(error.cause.contains("a duration with a unit"), "{error}");
        assert_eq!(load_bytes("\n\nitems = ").unwrap_err().line, Some(3));
    }

    #[test]
    fn empty_file_and_invisible_character_are_named() {
        let error = load_bytes("\u{feff}# items = []\n").unwrap_err();
        assert_eq!(error.cause, "the file has no keys");
        let error = load_bytes("items =\u{a0}[]").unwrap_err();
        assert!(error.cause.contains("U+00A0"), "{error}");
    }

    #[test]
    fn oversized_nested_and_non_utf8_files_are_refused() {
        let error = load_bytes(vec![b' '; MAX_FILE_BYTES as usize + 1]).unwrap_err();
        assert!(error.cause.contains("exceeds the limit"), "{error}");
        let error = load_bytes(b"\xff\xfea\0").unwrap_err();
        assert!(error.cause.contains("expected UTF-8"), "{error}");
        assert!(load_bytes(format!("items = {}", "[".repeat(100_000))).is_err());
    }
}
