//! A blocking client of the admin API.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use hyper::{Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};

use super::Status;
use crate::config::AdminAddress;

/// Far above the status of a cluster with the most members.
const MAX_RESPONSE_BYTES: usize = 64 << 20;

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// A request that failed, timed out or was not answered with 200 and the expected JSON.
#[derive(Debug, thiserror::Error)]
#[error("request to the admin API at {address} failed")]
pub struct AdminError {
    address: AdminAddress,
    source: Cause,
}

/// Fetches `/status`. Like [`fetch_json`], it must not be called from an async task.
pub fn fetch_status(address: &AdminAddress, timeout: Duration) -> Result<Status, AdminError> {
    fetch_json(address, "/status", timeout)
}

/// Sends `GET path` and deserializes the response, blocking for at most `timeout`.
pub fn fetch_json<T: DeserializeOwned>(
    address: &AdminAddress,
    path: &str,
    timeout: Duration,
) -> Result<T, AdminError> {
    let request = async {
        match address {
            AdminAddress::Tcp(address) => send_get(TcpStream::connect(address).await?, path).await,
            AdminAddress::Unix(socket) => send_get(UnixStream::connect(socket).await?, path).await,
        }
    };
    (tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build())
    .map_err(Cause::from)
    .and_then(|runtime| runtime.block_on(async { tokio::time::timeout(timeout, request).await? }))
    .map_err(|source| AdminError {
        address: address.clone(),
        source,
    })
}

async fn send_get<T: DeserializeOwned>(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    path: &str,
) -> Result<T, Cause> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = Request::get(path)
        .header(header::HOST, "localhost")
        .body(Body::empty())?;
    let response = sender.send_request(request).await?;
    if response.status() != StatusCode::OK {
        return Err(format!("GET {path} returned {}", response.status()).into());
    }
    let body = to_bytes(Body::new(response.into_body()), MAX_RESPONSE_BYTES).await?;
    Ok(serde_json::from_slice(&body)?)
}
