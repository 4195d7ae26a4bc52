//! The response to a request that fails.

use std::fmt::Display;

use axum::extract::rejection::JsonRejection;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use pumice_config::ConfigError;
use pumice_gateway::SettingsError;

use crate::runtime::RequestError;

/// An error status with one line of plain text, which the client shows.
#[derive(Debug)]
pub(crate) struct ApiError(StatusCode, String);

impl ApiError {
    pub(crate) fn new(status: StatusCode, message: impl Display) -> Self {
        Self(status, format!("{message}\n"))
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(error: JsonRejection) -> Self {
        Self::new(error.status(), error.body_text())
    }
}

/// For an error in a request's body, which has no path.
impl From<ConfigError> for ApiError {
    fn from(error: ConfigError) -> Self {
        let key = (error.key.map(|key| format!("key `{key}`: "))).unwrap_or_default();
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, key + &error.cause)
    }
}

impl From<SettingsError> for ApiError {
    fn from(error: SettingsError) -> Self {
        let status = match error {
            SettingsError::CatchingUp => StatusCode::SERVICE_UNAVAILABLE,
            SettingsError::Conflict(_) => StatusCode::CONFLICT,
            SettingsError::VersionMismatch(_) => StatusCode::PRECONDITION_FAILED,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
