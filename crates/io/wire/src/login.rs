//! How a framed connection to a secured node says whose it is.
//!
//! Inside TLS the client sends [`MAGIC`], two big-endian bytes of length and its token. The node
//! sends one [`framed`] `Answer`, which is empty or is a refusal. If it is empty, the connection
//! goes on as it would without security. A node sends no token, and its certificate speaks for it.

use std::io::{self, ErrorKind};

use kore_control::Token;
use kore_model::{Invalid, NotAttempted};
use prost::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tonic::{Code, Status};

use crate::{framed, pb};

/// Its first byte tells it from whatever else a connection can start with.
pub const MAGIC: [u8; 7] = *b"\x03login1";
/// Several times the longest token, and the longest answer.
const BYTES_MAX: usize = 1 << 10;

/// How gRPC refuses a caller, or a request whose answer has no room for a refusal. The details
/// are the `NotAttempted`.
pub fn to_status(why: NotAttempted) -> Status {
    let code = match why {
        NotAttempted::Invalid(Invalid::Unauthenticated) => Code::Unauthenticated,
        NotAttempted::Invalid(_) => Code::PermissionDenied,
        NotAttempted::Busy { .. } => Code::ResourceExhausted,
        _ => Code::Unavailable,
    };
    Status::with_details(code, why.to_string(), pb::NotAttempted::from(why).encode_to_vec().into())
}

/// The reverse of [`status`]. `None` for any other status.
pub fn from_status(status: &Status) -> Option<NotAttempted> {
    pb::NotAttempted::decode(status.details()).ok()?.try_into().ok()
}

/// The client's side.
pub async fn log_in(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    token: Option<&Token>,
) -> io::Result<Result<(), NotAttempted>> {
    let token = token.map_or("", Token::expose).as_bytes();
    // What is longer is no token, and is refused as well when it is cut.
    let token = &token[..token.len().min(BYTES_MAX)];
    socket.write_all(&[&MAGIC[..], &(token.len() as u16).to_be_bytes(), token].concat()).await?;
    let length = socket.read_u32().await? as usize;
    match pb::CallResponse::decode(&read(socket, length).await?[..])?.response {
        None => Ok(Ok(())),
        Some(pb::call_response::Response::NotAttempted(why)) => {
            Ok(Err(why.try_into().map_err(io::Error::other)?))
        }
        Some(_) => Err(ErrorKind::InvalidData.into()),
    }
}

/// Reads no further than the token. `None` if it is empty.
pub async fn read_token(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<String>> {
    if read(socket, MAGIC.len()).await? != MAGIC {
        return Err(ErrorKind::InvalidData.into());
    }
    let length = socket.read_u16().await?.into();
    let token = read(socket, length).await?;
    Ok((length > 0).then(|| String::from_utf8_lossy(&token).into()))
}

pub async fn respond(
    socket: &mut (impl AsyncWrite + Unpin),
    why: Option<NotAttempted>,
) -> io::Result<()> {
    let response = why.map(|why| pb::call_response::Response::NotAttempted(why.into()));
    let mut bytes = Vec::new();
    framed::put_message(&pb::CallResponse { response, ..Default::default() }, &mut bytes);
    socket.write_all(&bytes).await
}

async fn read(socket: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Vec<u8>> {
    if length > BYTES_MAX {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).await.and(Ok(bytes))
}
