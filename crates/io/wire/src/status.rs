//! Failures as gRPC errors, so that a caller that checks only for an error cannot take a batch that
//! did not commit for a success.
//!
//! The details follow gRPC's standard error model: a `google.rpc.Status` that holds one
//! `kore.v1.CallResponse`. A proxy or a gRPC library can produce the same codes, so only the details
//! prove that a request was aborted or not attempted.

use kore_model::{AbortReason, FoundState, Invalid, Key, NotAttempted, Response, UnknownOutcome};
use prost::Message;
use tonic::{Code, Status};

use crate::{CallResponse, pb};

const TYPE_URL: &str = "type.googleapis.com/kore.v1.CallResponse";
/// An error travels in trailers, of which most gRPC libraries accept 8 KiB. These two limits keep it
/// under that after encoding.
const FOUND_VALUE_BYTES_MAX: usize = 2 << 10;
const MESSAGE_BYTES_MAX: usize = 512;

/// `google.rpc.Status`.
#[derive(Message)]
struct RpcStatus {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
    #[prost(message, repeated, tag = "3")]
    details: Vec<Any>,
}

/// `google.protobuf.Any`.
#[derive(Message)]
struct Any {
    #[prost(string, tag = "1")]
    type_url: String,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

/// Returns a success as a response, and anything else as an error. `key` is the key that caused an
/// abort, for the error's message.
pub fn to_result(mut call: CallResponse, key: Option<&Key>) -> Result<pb::CallResponse, Status> {
    let (code, mut message) = match &mut call.response {
        Response::Final(Err(reason)) | Response::Replayed(Err(reason)) => {
            if let AbortReason::ConditionFailed {
                found: FoundState::Present { value, .. }, ..
            } = reason
            {
                value.take_if(|value| value.len() > FOUND_VALUE_BYTES_MAX);
            }
            (Code::Aborted, reason.describe(key))
        }
        Response::NotAttempted(why) => (code_of(why), format!("not attempted: {why}")),
        Response::Unknown(why) => {
            let is_timeout = *why == UnknownOutcome::TimedOut;
            let code = if is_timeout { Code::DeadlineExceeded } else { Code::Unknown };
            (code, format!("the outcome is unknown: {why}"))
        }
        Response::NoOutcome => (Code::NotFound, "the request ID has no outcome so far".into()),
        _ => return Ok(call.into()),
    };
    message
        .truncate((0..=MESSAGE_BYTES_MAX).rfind(|&at| message.is_char_boundary(at)).unwrap_or(0));
    let value = pb::CallResponse::from(call).encode_to_vec();
    let details = vec![Any { type_url: TYPE_URL.into(), value }];
    let status = RpcStatus { code: code as i32, message: message.clone(), details };
    Err(Status::with_details(code, message, status.encode_to_vec().into()))
}

/// The reverse of [`to_result`]. An error that does not come from Kore stays an error.
pub fn from_result(
    result: Result<tonic::Response<pb::CallResponse>, Status>,
) -> Result<pb::CallResponse, Status> {
    result.map(tonic::Response::into_inner).or_else(|status| details(&status).ok_or(status))
}

/// Returns the error for any RPC that was not attempted.
pub fn to_status(why: NotAttempted) -> Status {
    let response = Response::NotAttempted(why);
    to_result(CallResponse { correlation_id: 0, generated_id: None, response }, None)
        .expect_err("it is not a success")
}

/// The reverse of [`to_status`]. Returns `None` for any other status.
pub fn from_status(status: &Status) -> Option<NotAttempted> {
    match details(status)?.response? {
        pb::call_response::Response::NotAttempted(why) => why.try_into().ok(),
        _ => None,
    }
}

fn details(status: &Status) -> Option<pb::CallResponse> {
    let RpcStatus { details, .. } = RpcStatus::decode(status.details()).ok()?;
    pb::CallResponse::decode(&details.iter().find(|it| it.type_url == TYPE_URL)?.value[..]).ok()
}

fn code_of(why: &NotAttempted) -> Code {
    match why {
        NotAttempted::Invalid(Invalid::Unauthenticated) => Code::Unauthenticated,
        NotAttempted::Invalid(Invalid::PermissionDenied { .. }) => Code::PermissionDenied,
        NotAttempted::Invalid(Invalid::AlreadyExists(_)) => Code::AlreadyExists,
        // An unknown table is not `NotFound`, which a caller could take for an absent key.
        NotAttempted::Invalid(_) => Code::InvalidArgument,
        NotAttempted::Busy { .. }
        | NotAttempted::DiskFull
        | NotAttempted::NearLimit { .. }
        | NotAttempted::StreamFull { .. } => Code::ResourceExhausted,
        _ => Code::Unavailable,
    }
}
