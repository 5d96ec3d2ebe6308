//! Errors, as HTTP has them. The body is that of `seamline device`: `{"error":{"code","message"}}`.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use seamline_api::failure::{Code, Failure};
use serde_json::json;

pub const BODY_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("{}", .0.message)]
    Command(Failure),
    #[error("this needs a token: send the header `Authorization: Bearer TOKEN`")]
    NoToken,
    #[error("that is not one of this gateway's bearer tokens")]
    WrongToken,
    #[error("this idempotency key was used for a different request: give each request its own")]
    KeyReused,
    #[error("{}", match .0 {
        Some(name) => format!("this idempotency key belongs to the gateway {name:?}: send the request there"),
        None => "this idempotency key belongs to no gateway: begin it with this one's --keys".to_owned(),
    })]
    WrongGateway(Option<String>),
    #[error("a body has at most {BODY_BYTES_MAX} bytes")]
    TooLarge,
    #[error("send the body as JSON, with the header `Content-Type: application/json`")]
    NotJson,
    #[error("this path does not take that method: see /openapi.json")]
    WrongMethod,
    #[error("too many {0} are under way: try again in a moment")]
    Busy(&'static str),
    #[error("too many requests are under way: try again in a moment")]
    Overloaded,
}

impl Problem {
    pub fn bad_request(message: impl ToString) -> Self {
        Failure::bad_request(message).into()
    }

    pub fn late_body() -> Self {
        Self::bad_request("the body took too long to arrive")
    }

    fn status_and_code(&self) -> (StatusCode, serde_json::Value) {
        let (status, code) = match self {
            Self::Command(Failure { code, .. }) => return (status(*code), json!(code)),
            Self::NoToken | Self::WrongToken => (StatusCode::UNAUTHORIZED, "unauthorized"),
            Self::KeyReused => (StatusCode::UNPROCESSABLE_ENTITY, "key_reused"),
            Self::WrongGateway(_) => (StatusCode::MISDIRECTED_REQUEST, "wrong_gateway"),
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "bad_request"),
            Self::NotJson => (StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_request"),
            Self::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, "bad_request"),
            Self::Busy(_) => (StatusCode::TOO_MANY_REQUESTS, "busy"),
            Self::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "busy"),
        };
        (status, code.into())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (status, code) = self.status_and_code();
        let mut body = Json(json!({ "error": { "code": code, "message": self.to_string() } }));
        match self {
            Self::Command(Failure { state: Some(state), .. }) => body["error"]["state"] = state.into(),
            Self::WrongGateway(name) => body["error"]["gateway"] = name.into(),
            _ => {}
        }
        let advice = match status {
            StatusCode::UNAUTHORIZED => Some([(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))]),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some([(RETRY_AFTER, 1.into())])
            }
            _ => None,
        };
        (status, advice, body).into_response()
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        Self::Command(failure)
    }
}

impl From<seamline_device::Error> for Problem {
    fn from(error: seamline_device::Error) -> Self {
        Self::Command(error.into())
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Self::TooLarge,
            StatusCode::UNSUPPORTED_MEDIA_TYPE => Self::NotJson,
            _ => Self::bad_request(rejection.body_text()),
        }
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::bad_request(rejection.body_text())
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::bad_request(rejection.body_text())
    }
}

fn status(code: Code) -> StatusCode {
    match code {
        Code::BadRequest => StatusCode::BAD_REQUEST,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Conflict => StatusCode::CONFLICT,
        Code::Rejected | Code::KeyReused => StatusCode::UNPROCESSABLE_ENTITY,
        Code::NotHeld | Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::Failed => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
