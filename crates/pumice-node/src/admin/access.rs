//! Who may use the admin API.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::error::ApiError;
use crate::config::{AdminToken, AdminTokens};

pub(super) async fn check_access(
    State(tokens): State<Option<AdminTokens>>,
    request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    let forbid = |message| ApiError::new(StatusCode::FORBIDDEN, message).into_response();
    let authorization = (headers.get(header::AUTHORIZATION)).and_then(|value| value.to_str().ok());
    let is_presented =
        |token: &AdminToken| token.is_presented_by(authorization.unwrap_or_default());
    match tokens {
        Some(tokens) if is_presented(&tokens.full) => next.run(request).await,
        Some(tokens) if tokens.read_only.as_ref().is_some_and(is_presented) => {
            match request.method().is_safe() {
                true => next.run(request).await,
                false => forbid("the token is read-only; expected that of `admin_token_file`"),
            }
        }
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
