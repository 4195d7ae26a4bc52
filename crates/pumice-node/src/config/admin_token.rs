//! The contents of `admin_token_file` and `admin_read_token_file`.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::Path;

use pumice_config::{ConfigError, load_secret_text};

/// The minimum is 128 bits in hexadecimal.
const TOKEN_LENGTH_RANGE: RangeInclusive<usize> = 32..=512;

/// The tokens of an admin API that requires one.
#[derive(Clone, Debug)]
pub struct AdminTokens {
    /// Allows every request.
    pub full: AdminToken,
    /// Allows the requests that change nothing.
    pub read_only: Option<AdminToken>,
}

/// The bearer token (RFC 6750) of an admin API.
#[derive(Clone)]
pub struct AdminToken(String);

impl AdminToken {
    /// Reads the file at `path`, which only its owner may have access to.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = load_secret_text(path)?;
        let token = text.trim_start_matches('\u{feff}').trim();
        if TOKEN_LENGTH_RANGE.contains(&token.len())
            && token.bytes().all(|byte| byte.is_ascii_graphic())
        {
            return Ok(Self(token.into()));
        }
        let (min_length, max_length) = TOKEN_LENGTH_RANGE.into_inner();
        Err(ConfigError::for_file(
            path,
            format_args!(
                "expected one token of {min_length} to {max_length} printable ASCII characters without spaces"
            ),
        ))
    }

    pub(crate) fn format_authorization(&self) -> String {
        format!("Bearer {}", self.0)
    }

    /// Whether `authorization`, the value of that header, presents this token.
    pub(crate) fn is_presented_by(&self, authorization: &str) -> bool {
        authorization
            .split_once(' ')
            .is_some_and(|(scheme, token)| {
                // `blake3::Hash` compares in constant time.
                scheme.eq_ignore_ascii_case("bearer")
                    && blake3::hash(token.trim().as_bytes()) == blake3::hash(self.0.as_bytes())
            })
    }
}

impl fmt::Debug for AdminToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AdminToken(..)")
    }
}
