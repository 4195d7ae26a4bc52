//! The error of every file operation in this crate.

use std::fmt;
use std::path::{Path, PathBuf};

/// A file that cannot be read, written or accepted. Displayed as `FILE:LINE: key `KEY`: CAUSE`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// The line, counted from 1, if the parser found the error.
    pub line: Option<usize>,
    /// The full key, such as `services[1].address`, unless the error concerns the whole file.
    pub key: Option<String>,
    /// What is wrong.
    pub cause: String,
}

impl ConfigError {
    /// An error that concerns the whole file at `path`.
    pub fn for_file(path: &Path, cause: impl fmt::Display) -> Self {
        Self {
            path: path.to_owned(),
            line: None,
            key: None,
            cause: cause.to_string(),
        }
    }

    /// An error in the value of `key`, found by validation after parsing.
    pub fn for_key(path: &Path, key: impl Into<String>, cause: impl fmt::Display) -> Self {
        Self {
            key: Some(key.into()),
            ..Self::for_file(path, cause)
        }
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(formatter, ":{line}")?;
        }
        if let Some(key) = &self.key {
            write!(formatter, ": key `{}`", key.escape_debug())?;
        }
        write!(formatter, ": {}", self.cause)
    }
}
