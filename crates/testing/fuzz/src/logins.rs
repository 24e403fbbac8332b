//! Any bytes, as what a stranger says inside TLS before it has logged in: the framed login, and
//! Kafka's SASL.

use std::future::ready;

use bytes::BufMut;
use futures::executor::block_on;
use kafka_protocol::messages::{
    ApiVersionsRequest, RequestHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Encodable, Request};
use kore_control::Token;
use kore_model::{Invalid, NotAttempted};
use kore_wire::login;
use tokio::io::{join, sink};

pub fn run(bytes: &[u8]) {
    if let Ok(Some(token)) = block_on(login::read_token(&mut &*bytes)) {
        assert!(Token::from(&*token).user().is_none_or(|user| token.contains(user)));
    }
    // A client reads the node's answer from the same bytes.
    _ = block_on(login::log_in(&mut join(bytes, sink()), None));
    logs_in_with_sasl(bytes);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let token = Token::new("app", [7; 32]);
    let mut framed = Vec::new();
    _ = block_on(login::log_in(&mut join(&[][..], &mut framed), Some(&token)));
    let mut refused = Vec::new();
    _ = block_on(login::respond(&mut refused, Some(Invalid::Unauthenticated.into())));

    let plain = format!("\0app\0{}", token.expose());
    let handshake = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
    let authenticate = SaslAuthenticateRequest::default().with_auth_bytes(plain.clone().into());
    let versions = frame(3, &ApiVersionsRequest::default());
    let newer = [versions, frame(1, &handshake), frame(2, &authenticate)].concat();
    let older = [frame(0, &handshake), with_length(plain.as_bytes())].concat();
    assert!(logs_in_with_sasl(&newer) && logs_in_with_sasl(&older));
    vec![framed, refused, newer, older]
}

fn logs_in_with_sasl(bytes: &[u8]) -> bool {
    let check = |user: String, password: String| {
        let is_own = Token::from(&*password).user() == Some(&user);
        ready(is_own.then_some(Some(())).ok_or(NotAttempted::from(Invalid::Unauthenticated)))
    };
    block_on(kore_kafka::log_in(&mut join(bytes, sink()), check)).is_ok()
}

fn frame<R: Request>(version: i16, request: &R) -> Vec<u8> {
    let header = RequestHeader::default().with_request_api_key(R::KEY);
    let (header, mut body) = (header.with_request_api_version(version), Vec::new());
    header.encode(&mut body, R::header_version(version)).expect("it has that version");
    request.encode(&mut body, version).expect("it has that version");
    with_length(&body)
}

fn with_length(body: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    frame.put_u32(body.len() as u32);
    frame.put_slice(body);
    frame
}
