//! How a connection to a secured node logs in: SASL/PLAIN, with a token as the password.
//!
//! Until it has, a client can send only a few small requests of three kinds, and none of them
//! reaches the broker.

use std::io::{self, ErrorKind};

use anyhow::{anyhow, bail, ensure};
use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ApiKey, SaslAuthenticateResponse, SaslHandshakeResponse};
use kore_model::NotAttempted;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::connection::api_versions;
use crate::produce::UnknownOffset;
use crate::request::{KafkaRequest, RequestBody, RequestHead};
use crate::response::EncodedResponse;
use crate::topic_partition::text;

const PLAIN: &str = "PLAIN";
const FRAME_BYTES_MAX: u32 = 4 << 10;
/// A client asks for the versions again if its first try was too new.
const REQUESTS_MAX: usize = 4;

/// Runs the SASL exchange, and returns the result of `check` for the user's name and password. It
/// reads nothing beyond the exchange. A client may name its software only here, so that is returned too.
///
/// `check` gives `None` for a token that is right as far as this node knows, but that cannot be served now. Its
/// client is told that the exchange is over, and the connection is then closed unread. KafkaJS retries after that,
/// but takes any failure within the exchange for a wrong password.
///
/// A client that sends any other request first gets [`ErrorKind::InvalidData`].
pub async fn log_in<T, F: Future<Output = Result<Option<T>, NotAttempted>>>(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    check: impl FnOnce(String, String) -> F,
) -> io::Result<(T, UnknownOffset)> {
    let invalid = |error: anyhow::Error| match error.downcast() {
        Ok(error) => error,
        Err(error) => io::Error::new(ErrorKind::InvalidData, error.to_string()),
    };
    let mut unknown_offset = UnknownOffset::default();
    let (head, message) = read_credentials(socket, &mut unknown_offset).await.map_err(invalid)?;
    let (user, password) = parse_plain(&message).unwrap_or_default();
    let checked = check(user.into(), password.into()).await;
    let response = SaslAuthenticateResponse::default();
    let response = match &checked {
        Ok(_) => Some(response),
        // A client gives up on an authentication error, but retries if the connection just closes.
        Err(why) if why.is_retryable() => None,
        Err(why) => {
            let code = Code::SaslAuthenticationFailed.code();
            Some(response.with_error_code(code).with_error_message(Some(text(why))))
        }
    };
    match (head, response) {
        (Some(head), Some(response)) => {
            let response = EncodedResponse::new(&head, &response).map_err(io::Error::other)?;
            socket.write_all(&response.into_frame()).await?;
        }
        (None, _) if checked.is_ok() => socket.write_u32(0).await?,
        _ => {}
    }
    Ok((checked.map_err(io::Error::other)?.ok_or(ErrorKind::ConnectionRefused)?, unknown_offset))
}

/// Returns the credentials, with the header of the request that carried them. After version 0 of
/// the handshake there is no header, because the credentials follow as a bare frame.
async fn read_credentials(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    unknown_offset: &mut UnknownOffset,
) -> anyhow::Result<(Option<RequestHead>, Bytes)> {
    let mut has_mechanism = false;
    for _ in 0..REQUESTS_MAX {
        let frame = read_frame(socket).await?;
        let key = frame.clone().try_get_i16().ok().and_then(|key| ApiKey::try_from(key).ok());
        use ApiKey::{ApiVersions, SaslAuthenticate, SaslHandshake};
        let is_allowed = matches!(key, Some(ApiVersions | SaslHandshake | SaslAuthenticate));
        ensure!(is_allowed, "the caller did not log in");
        let KafkaRequest { head, body, .. } = KafkaRequest::decode(frame)?;
        match body {
            RequestBody::ApiVersions(its_own) => {
                *unknown_offset = its_own;
                socket.write_all(&api_versions(&head)?.into_frame()).await?
            }
            RequestBody::SaslHandshake(request) => {
                has_mechanism = request.mechanism.as_str() == PLAIN;
                let error = if has_mechanism { 0 } else { Code::UnsupportedSaslMechanism.code() };
                let response = SaslHandshakeResponse::default().with_mechanisms(vec![text(PLAIN)]);
                let response = EncodedResponse::new(&head, &response.with_error_code(error))?;
                socket.write_all(&response.into_frame()).await?;
                ensure!(has_mechanism, "the caller asked for a SASL mechanism other than PLAIN");
                if head.version == 0 {
                    return Ok((None, read_frame(socket).await?));
                }
            }
            RequestBody::SaslAuthenticate(request) if has_mechanism => {
                return Ok((Some(head), request.auth_bytes));
            }
            _ => break,
        }
    }
    Err(anyhow!("the caller did not log in"))
}

async fn read_frame(socket: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<Bytes> {
    let len = socket.read_u32().await?;
    if len > FRAME_BYTES_MAX {
        bail!("the caller did not log in");
    }
    let mut frame = vec![0; len as usize];
    socket.read_exact(&mut frame).await?;
    Ok(frame.into())
}

/// Parses the user's name and password by RFC 4616. Nobody may ask to act as another user.
fn parse_plain(message: &[u8]) -> Option<(&str, &str)> {
    let (acting_as, rest) = str::from_utf8(message).ok()?.split_once('\0')?;
    rest.split_once('\0').filter(|(user, _)| acting_as.is_empty() || acting_as == *user)
}
