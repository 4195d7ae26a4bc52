//! A blocking client of the admin API.

use std::str::FromStr;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use hyper::http::request::Builder;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};

use super::{AdminToken, Status};
use crate::config::AdminAddress;

/// Far above the status of a cluster with the most members.
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The most characters of an error response that a message repeats.
const MAX_MESSAGE_LENGTH: usize = 2000;

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// A request that failed, timed out or was not answered with 200 and the expected JSON.
#[derive(Debug, thiserror::Error)]
#[error("request to the admin API at {address} failed")]
pub struct AdminError {
    address: AdminAddress,
    source: Cause,
}

#[derive(Debug, thiserror::Error)]
#[error("{status}: {message}")]
struct ErrorResponse {
    status: StatusCode,
    message: String,
}

impl AdminError {
    /// The HTTP status, if the gateway answered with an error.
    pub fn get_status_code(&self) -> Option<u16> {
        let response = self.source.downcast_ref::<ErrorResponse>()?;
        Some(response.status.as_u16())
    }
}

/// Sends requests to one gateway. They block, so they must not be made from an async task.
#[derive(Clone, Debug)]
pub struct AdminClient {
    /// The gateway's `admin` address.
    pub address: AdminAddress,
    /// The token, if the gateway has an `admin_token_file`.
    pub token: Option<AdminToken>,
    /// The longest time for one request.
    pub timeout: Duration,
}

/// Fetches `/status` from a gateway that needs no token.
pub fn fetch_status(address: &AdminAddress, timeout: Duration) -> Result<Status, AdminError> {
    AdminClient::new(address.clone(), timeout).fetch_json("/status")
}

impl AdminClient {
    /// A client without a token.
    pub fn new(address: AdminAddress, timeout: Duration) -> Self {
        Self {
            address,
            token: None,
            timeout,
        }
    }

    /// Sends `GET path` and returns the response's text.
    #[cfg(feature = "fault-injection")]
    pub fn fetch_text(&self, path: &str) -> Result<String, AdminError> {
        self.block_on(async {
            let body = self.send_request(Request::get(path), Body::empty()).await?;
            Ok(String::from_utf8(body.into())?)
        })
    }

    /// Sends `GET path` and deserializes the response.
    pub fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, AdminError> {
        self.block_on(async {
            let body = self.send_request(Request::get(path), Body::empty()).await?;
            Ok(serde_json::from_slice(&body)?)
        })
    }

    /// Like [`Self::fetch_json`], and also parses the `ETag`.
    pub(super) fn fetch_tagged_json<T: DeserializeOwned, Tag: FromStr>(
        &self,
        path: &str,
    ) -> Result<(T, Tag), AdminError> {
        self.block_on(async {
            let response = self
                .fetch_response(Request::get(path), Body::empty())
                .await?;
            let tag = (response.headers().get(header::ETAG)).and_then(parse_entity_tag);
            let tag = tag.ok_or("the response has no valid ETag")?;
            Ok((serde_json::from_slice(response.body())?, tag))
        })
    }

    /// Like [`Self::fetch_json`], with the fields of `parameters` as the query.
    pub(super) fn query_json<T: DeserializeOwned>(
        &self,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T, AdminError> {
        let query = serde_urlencoded::to_string(parameters)
            .map_err(|error| self.create_error(error.into()))?;
        self.fetch_json(&format!("{path}?{query}"))
    }

    fn create_error(&self, source: Cause) -> AdminError {
        AdminError {
            address: self.address.clone(),
            source,
        }
    }

    /// Sends `POST path` with `body` as JSON, and deserializes the response.
    pub fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        self.send_json(Request::post(path), body)
    }

    pub(super) fn send_json<T: DeserializeOwned>(
        &self,
        head: Builder,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        self.block_on(async {
            let body = serde_json::to_vec(body)?.into();
            Ok(serde_json::from_slice(
                &self.send_request(head, body).await?,
            )?)
        })
    }

    fn block_on<T>(
        &self,
        request: impl Future<Output = Result<T, Cause>>,
    ) -> Result<T, AdminError> {
        (tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build())
        .map_err(Cause::from)
        .and_then(|runtime| {
            runtime.block_on(async { tokio::time::timeout(self.timeout, request).await? })
        })
        .map_err(|source| self.create_error(source))
    }

    async fn send_request(&self, head: Builder, body: Body) -> Result<Bytes, Cause> {
        Ok(self.fetch_response(head, body).await?.into_body())
    }

    async fn fetch_response(&self, head: Builder, body: Body) -> Result<Response<Bytes>, Cause> {
        let mut builder = head
            .header(header::HOST, "localhost")
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(token) = &self.token {
            builder = builder.header(header::AUTHORIZATION, token.format_authorization());
        }
        let request = builder.body(body)?;
        match &self.address {
            AdminAddress::Tcp(address) => {
                send_on_stream(TcpStream::connect(address).await?, request).await
            }
            AdminAddress::Unix(socket) => {
                send_on_stream(UnixStream::connect(socket).await?, request).await
            }
        }
    }
}

pub(super) fn parse_entity_tag<Tag: FromStr>(value: &header::HeaderValue) -> Option<Tag> {
    value.to_str().ok()?.trim_matches('"').parse().ok()
}

async fn send_on_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<Body>,
) -> Result<Response<Bytes>, Cause> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    let status = head.status;
    let body = to_bytes(Body::new(body), MAX_RESPONSE_BYTES).await?;
    if status == StatusCode::OK {
        return Ok(Response::from_parts(head, body));
    }
    let message = (String::from_utf8_lossy(&body).trim().chars())
        .map(|character| {
            if character.is_control() {
                ' '
            } else {
                character
            }
        })
        .take(MAX_MESSAGE_LENGTH)
        .collect();
    Err(ErrorResponse { status, message }.into())
}
