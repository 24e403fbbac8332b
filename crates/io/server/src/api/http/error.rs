//! Converts failures to HTTP status codes and JSON bodies.
//!
//! Each outcome has its own codes: 409 means aborted, 504 means unknown, and any other error means
//! not attempted. The body's `outcome` says the same, and tells Kore's response from a proxy's.

use std::time::Duration;

use axum::Json;
use axum::extract::Request;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kore_model::{AbortReason, FoundState, Invalid, NotAttempted, UnknownOutcome};
use kore_wire::json::data::JsonBytes;
use serde_json::{Value, json};

use crate::metrics;

/// The routes whose responses describe a batch that was sent earlier.
const QUESTIONS: [&str; 2] = ["/v1/batch/outcome", "/v1/batch/cancel"];

tokio::task_local! {
    /// Whether the request that is being answered is for one of [`QUESTIONS`].
    static IS_QUESTION: bool;
}

/// The response to a request that was aborted or not attempted, or whose outcome is unknown.
pub struct HttpError {
    status: StatusCode,
    body: Value,
    retry_after: Option<Duration>,
}

pub fn malformed(why: impl ToString) -> HttpError {
    Invalid::Malformed(why.to_string()).into()
}

/// The outermost middleware, so that a failed question says "unknown", whichever layer refuses it.
pub async fn mark_questions(request: Request, next: Next) -> Response {
    let path = request.uri().path();
    IS_QUESTION.scope(QUESTIONS.iter().any(|it| path.starts_with(it)), next.run(request)).await
}

impl HttpError {
    /// An error for a request that was not attempted, and that would fail again if it were retried.
    pub fn not_attempted(status: StatusCode, reason: &str, message: impl ToString) -> Self {
        Self::new(status, "not_attempted", reason, message)
    }

    /// For a question about a batch that has failed. The caller would take "not attempted" for the
    /// answer, and might send a batch that has committed again under a new ID.
    fn unanswered(mut self) -> Self {
        if self.body["outcome"] != "not_attempted" {
            return self;
        }
        if self.body["retryable"] == true {
            self.status = StatusCode::GATEWAY_TIMEOUT;
        }
        self.with("outcome", "unknown")
    }

    pub fn with(mut self, field: &str, value: impl serde::Serialize) -> Self {
        self.body[field] = json!(value);
        self
    }

    pub fn into_body(self) -> Value {
        self.body
    }

    fn new(status: StatusCode, outcome: &str, reason: &str, message: impl ToString) -> Self {
        let message = message.to_string();
        let body =
            json!({ "outcome": outcome, "reason": reason, "message": message, "retryable": false });
        Self { status, body, retry_after: None }
    }
}

impl From<AbortReason> for HttpError {
    fn from(abort: AbortReason) -> Self {
        let because = |reason| Self::new(StatusCode::CONFLICT, "aborted", reason, &abort);
        match abort.clone() {
            AbortReason::ConditionFailed { condition, found } => {
                let found = match found {
                    FoundState::Absent => Value::Null,
                    FoundState::Present { version, value } => {
                        json!({ "version": version, "value": value.map(JsonBytes) })
                    }
                    FoundState::NextOffset(offset) => json!({ "next_offset": offset }),
                };
                because("condition_failed").with("condition", condition).with("found", found)
            }
            AbortReason::OutOfBounds { write, current } => {
                because("out_of_bounds").with("write", write).with("current", current)
            }
            AbortReason::Overflow { write, current } => {
                because("overflow").with("write", write).with("current", current)
            }
            AbortReason::NotACounter { write } => because("not_a_counter").with("write", write),
            AbortReason::ReadsTooLarge => because("reads_too_large"),
            AbortReason::Dropped => because("dropped"),
            AbortReason::Cancelled => because("cancelled"),
            AbortReason::Fenced { .. } => because("fenced"),
            AbortReason::OffsetMoved { .. } => because("offset_moved"),
        }
    }
}

impl From<NotAttempted> for HttpError {
    fn from(why: NotAttempted) -> Self {
        let (status, retry_after) = match why {
            NotAttempted::Invalid(invalid) => return invalid.into(),
            NotAttempted::Busy { retry_after } => {
                (StatusCode::TOO_MANY_REQUESTS, Some(retry_after))
            }
            NotAttempted::DiskFull
            | NotAttempted::NearLimit { .. }
            | NotAttempted::StreamFull { .. } => (StatusCode::INSUFFICIENT_STORAGE, None),
            _ => (StatusCode::SERVICE_UNAVAILABLE, Some(Duration::ZERO)),
        };
        let error = Self::not_attempted(status, metrics::reason(&why), &why);
        Self { retry_after, ..error.with("retryable", true) }
    }
}

impl From<Invalid> for HttpError {
    fn from(invalid: Invalid) -> Self {
        let because = |status, reason| Self::not_attempted(status, reason, &invalid);
        match invalid {
            Invalid::Unauthenticated => because(StatusCode::UNAUTHORIZED, "unauthenticated"),
            Invalid::PermissionDenied { .. } => because(StatusCode::FORBIDDEN, "permission_denied"),
            Invalid::TooLarge { .. } => because(StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Invalid::UnknownTable(_) => because(StatusCode::NOT_FOUND, "unknown_table"),
            Invalid::UnknownStream(_) => because(StatusCode::NOT_FOUND, "unknown_stream"),
            Invalid::UnknownPartition { .. } => because(StatusCode::NOT_FOUND, "unknown_partition"),
            Invalid::IdReused => because(StatusCode::UNPROCESSABLE_ENTITY, "id_reused"),
            Invalid::SnapshotExpired => because(StatusCode::GONE, "snapshot_expired"),
            Invalid::OffsetDropped { first, .. } => {
                because(StatusCode::GONE, "offset_dropped").with("first_offset", first)
            }
            _ => because(StatusCode::BAD_REQUEST, "invalid"),
        }
    }
}

impl From<UnknownOutcome> for HttpError {
    fn from(unknown: UnknownOutcome) -> Self {
        let reason = match unknown {
            UnknownOutcome::TimedOut => "timed_out",
            UnknownOutcome::Interrupted => "interrupted",
            UnknownOutcome::TooOld => "too_old",
        };
        Self::new(StatusCode::GATEWAY_TIMEOUT, "unknown", reason, unknown)
            .with("retryable", unknown != UnknownOutcome::TooOld)
    }
}

/// Converts any response but the expected one. A success of the wrong kind proves nothing, so its
/// outcome is unknown.
impl From<kore_model::Response> for HttpError {
    fn from(response: kore_model::Response) -> Self {
        match response {
            kore_model::Response::Final(Err(abort)) => abort.into(),
            kore_model::Response::NotAttempted(why) => why.into(),
            kore_model::Response::Unknown(unknown) => unknown.into(),
            kore_model::Response::NoOutcome => {
                let message = "no batch has an outcome under this ID so far, but one may yet";
                Self::new(StatusCode::NOT_FOUND, "unknown", "no_outcome", message)
                    .with("retryable", true)
            }
            _ => UnknownOutcome::Interrupted.into(),
        }
    }
}

impl From<QueryRejection> for HttpError {
    fn from(rejection: QueryRejection) -> Self {
        malformed(rejection.body_text())
    }
}

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        malformed(rejection.body_text())
    }
}

impl IntoResponse for HttpError {
    fn into_response(mut self) -> Response {
        if IS_QUESTION.try_with(|it| *it) == Ok(true) {
            self = self.unanswered();
        }
        let mut response = (self.status, Json(self.body)).into_response();
        if let Some(wait) = self.retry_after {
            let seconds = (wait.as_secs_f64().ceil() as u64).max(1);
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            // A browser asks for the token when it sees the first of these.
            for challenge in [r#"Basic realm="Kore", charset="UTF-8""#, r#"Bearer realm="Kore""#] {
                response
                    .headers_mut()
                    .append(WWW_AUTHENTICATE, HeaderValue::from_static(challenge));
            }
        }
        response
    }
}
