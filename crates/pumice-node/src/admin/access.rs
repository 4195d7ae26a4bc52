//! Who may use the admin API.

use std::io;
use std::net::{IpAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::error::ApiError;
use super::local_user::find_peer_user;
use crate::config::{AdminToken, AdminTokens};

/// A request's TCP connection. It is absent if the socket's mode or a token decides who may change anything.
#[derive(Clone)]
pub(super) struct LoopbackConnection(pub Arc<io::Result<TcpStream>>);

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

/// Without a token, a request that changes anything must come from root, the gateway's user or the owner of
/// `key_path`. Each of them can read the key file, and so could join the cluster as a gateway.
pub(super) async fn check_local_user(
    State(key_path): State<PathBuf>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !request.method().is_safe()
        && let Some(LoopbackConnection(stream)) = request.extensions().get().cloned()
    {
        let forbid = |found: String| {
            let message = format_args!(
                "without `admin_token_file`, only root, the gateway's user and the key file's owner may send this request; {found}"
            );
            ApiError::new(StatusCode::FORBIDDEN, message)
        };
        let refuse_unknown = |error: &io::Error| forbid(format!("the user is unknown: {error}"));
        let stream = stream.as_ref().as_ref().map_err(refuse_unknown)?;
        let user_id = (find_peer_user(stream).await).map_err(|error| refuse_unknown(&error))?;
        let is_key_owner = || std::fs::metadata(&key_path).is_ok_and(|file| file.uid() == user_id);
        if user_id != 0 && user_id != rustix::process::geteuid().as_raw() && !is_key_owner() {
            return Err(forbid(format!("found user {user_id}")));
        }
    }
    Ok(next.run(request).await)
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
