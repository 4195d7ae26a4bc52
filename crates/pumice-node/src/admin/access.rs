//! Who may use the admin API.

use std::fmt;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::Path;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use pumice_config::{ConfigError, load_secret_text};

use super::routes::ApiError;

/// The minimum is 128 bits in hexadecimal.
const TOKEN_LENGTH_RANGE: RangeInclusive<usize> = 32..=512;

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

    pub(super) fn format_authorization(&self) -> String {
        format!("Bearer {}", self.0)
    }

    fn is_presented_in(&self, headers: &HeaderMap) -> bool {
        (headers.get(header::AUTHORIZATION))
            .and_then(|value| value.to_str().ok()?.split_once(' '))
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

pub(super) async fn check_access(
    State(token): State<Option<AdminToken>>,
    request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    let forbid = |message| ApiError::new(StatusCode::FORBIDDEN, message).into_response();
    match token {
        Some(token) if token.is_presented_in(headers) => next.run(request).await,
        Some(_) => {
            let message = "expected the bearer token of `admin_token_file`";
            let error = ApiError::new(StatusCode::UNAUTHORIZED, message);
            ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
        }
        None if is_from_web_page(headers) => forbid("requests from web pages are refused"),
        None if !headers.get_all(header::HOST).iter().all(is_literal_host) => {
            forbid("expected `localhost` or an IP address in the Host header")
        }
        None => next.run(request).await,
    }
}

/// A browser sends `Origin` with every POST, and `Sec-Fetch-Site: none` only for a typed address.
fn is_from_web_page(headers: &HeaderMap) -> bool {
    headers.contains_key(header::ORIGIN)
        || (headers.get("sec-fetch-site")).is_some_and(|site| site != "none")
}

/// A DNS name could have been rebound to this host by the site that owns it.
fn is_literal_host(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}
