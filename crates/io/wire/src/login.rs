//! Authentication of a framed connection to a secured node.
//!
//! Inside TLS, the client sends [`MAGIC`], the token's length in two big-endian bytes, and the
//! token. The node sends one [`framed`] `CallResponse`, which is either empty or `not_attempted`.
//! If it is empty, the connection continues as it would without security. A node that connects to
//! another sends no token, because its certificate identifies it.

use std::io::{self, ErrorKind};

use kore_control::Token;
use kore_model::NotAttempted;
use prost::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{framed, pb};

/// Its first byte distinguishes it from every other protocol on the port.
pub const MAGIC: [u8; 7] = *b"\x03login1";
/// This is several times the size of the longest token, and of the longest response.
const BYTES_MAX: usize = 1 << 10;

/// Logs in, on the client's side.
pub async fn log_in(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    token: Option<&Token>,
) -> io::Result<Result<(), NotAttempted>> {
    let token = token.map_or("", Token::expose).as_bytes();
    // Anything longer is not a valid token, and the node also refuses it when it is truncated.
    let token = &token[..token.len().min(BYTES_MAX)];
    socket.write_all(&[&MAGIC[..], &(token.len() as u16).to_be_bytes(), token].concat()).await?;
    read_response(socket).await
}

/// Reads what [`respond`] has sent.
pub async fn read_response(
    socket: &mut (impl AsyncRead + Unpin),
) -> io::Result<Result<(), NotAttempted>> {
    let length = socket.read_u32().await? as usize;
    match pb::CallResponse::decode(&read(socket, length).await?[..])?.response {
        None => Ok(Ok(())),
        Some(pb::call_response::Response::NotAttempted(why)) => {
            Ok(Err(why.try_into().map_err(io::Error::other)?))
        }
        Some(_) => Err(ErrorKind::InvalidData.into()),
    }
}

/// Reads the login on the node's side, and no bytes beyond it. Returns `None` if the token is
/// empty.
pub async fn read_token(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<String>> {
    if read(socket, MAGIC.len()).await? != MAGIC {
        return Err(ErrorKind::InvalidData.into());
    }
    let length = socket.read_u16().await?.into();
    let token = read(socket, length).await?;
    Ok((length > 0).then(|| String::from_utf8_lossy(&token).into()))
}

/// Accepts the login, or refuses it with the given reason.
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
