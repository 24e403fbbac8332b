//! The calls of gRPC and of the framed protocol, which must be all that the service's descriptor has.

use std::collections::BTreeSet;

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kore_client::Token;
use kore_model::{Invalid, NotAttempted};
use kore_tls::MaybeTlsStream;
use kore_wire::{Push, framed, login, pb, pushes};
use prost::Message;
use prost_types::{FileDescriptorProto, FileDescriptorSet};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::Code;

use super::rpcs::{every_pipelined_call, every_rpc, refusal_of_group, subscription, try_rpc};
use super::{OUTSIDER, Probe, Verdict};
use crate::support::{Kore, soon};

/// They need only a token.
const STANDARD_METHODS: [&str; 4] = [
    "grpc.health.v1.Health/Check",
    "grpc.health.v1.Health/Watch",
    "grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
    "grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
];

fn descriptors() -> impl Iterator<Item = FileDescriptorProto> {
    let files = FileDescriptorSet::decode(kore_wire::DESCRIPTORS).unwrap().file;
    files.into_iter().filter(|it| it.package().starts_with("kore."))
}

fn verdict(refusal: Option<NotAttempted>) -> Verdict {
    match refusal {
        Some(NotAttempted::Invalid(Invalid::Unauthenticated)) => Verdict::Unauthenticated,
        Some(NotAttempted::Invalid(Invalid::PermissionDenied { user, needs })) => {
            // The outsider's denial is as expected only if it names the outsider.
            let whose = if &*user == OUTSIDER { String::new() } else { format!(" for {user}") };
            Verdict::Denied(format!("{needs}{whose}"))
        }
        Some(other) => Verdict::Failed(other.to_string()),
        None => Verdict::Served,
    }
}

pub fn grpc_probes(kore: &Kore) -> Vec<Probe<'_>> {
    let methods = descriptors().flat_map(|it| it.service).flat_map(|it| it.method);
    assert_eq!(
        BTreeSet::from_iter(every_rpc().iter().map(|(rpc, _)| rpc.method())),
        BTreeSet::from_iter(methods.map(|it| it.name().to_owned()))
    );
    let own = every_rpc().into_iter().enumerate().map(|(n, (rpc, needs))| {
        Probe::new(format!("gRPC's {rpc:?}"), needs, move |token| {
            let settings = token.map_or_else(|| kore.anonymous(), |it| kore.settings(&it));
            let tried = try_rpc(kore.grpc(n % kore.nodes.nodes(), &settings), rpc.clone());
            async { verdict(tried.await) }
        })
    });
    let standard = STANDARD_METHODS.map(|method| {
        Probe::new(method.into(), None, move |token| call_standard(kore, method, token))
    });
    own.chain(standard).collect()
}

/// Sends one empty message.
async fn call_standard(kore: &Kore, method: &str, token: Option<Token>) -> Verdict {
    let address = kore.nodes.address(0);
    let opening = http2::handshake(TokioExecutor::new(), TokioIo::new(kore.tls(address).await));
    let (mut sender, connection) = opening.await.unwrap();
    tokio::spawn(connection);
    let request = hyper::Request::post(format!("https://{address}/{method}"))
        .header("content-type", "application/grpc")
        .header("authorization", format!("Bearer {}", token.as_ref().map_or("", Token::expose)));
    let request = request.body(Full::new(Bytes::from_static(&[0; 5]))).unwrap();
    let response = sender.send_request(request).await.unwrap();
    match response.headers().get("grpc-status").map(|code| Code::from_bytes(code.as_bytes())) {
        Some(Code::Unauthenticated) => Verdict::Unauthenticated,
        Some(other) => Verdict::Failed(other.to_string()),
        None => Verdict::Served,
    }
}

pub fn framed_probes(kore: &Kore) -> Vec<Probe<'_>> {
    assert_every_kind_of_call_is_tried();
    let tail =
        Probe::new("a framed tail".into(), Some("read:stream:payments"), move |token| async move {
            verdict(tail(kore, token).await.err())
        });
    // A direct call has a path of its own through the node.
    let calls = every_pipelined_call().into_iter().flat_map(|it| [(it.clone(), false), (it, true)]);
    let calls = calls.map(|((request, needs), direct)| {
        let options = Some(pb::CallOptions { direct, ..Default::default() });
        let call = pb::Call { correlation_id: 1, options, request: Some(request) };
        Probe::new(format!("the framed {call:?}"), needs, move |token| {
            let tried = call_framed(kore, call.clone(), token);
            async { verdict(tried.await.err()) }
        })
    });
    [tail].into_iter().chain(calls).collect()
}

/// A request to a group and a change of the cluster each have kinds of their own.
fn assert_every_kind_of_call_is_tried() {
    let tried = format!("{:?}", every_pipelined_call()).to_lowercase();
    let messages = Vec::from_iter(descriptors().flat_map(|it| it.message_type));
    for (name, start) in [
        ("Call", "("),
        ("GroupRequest", "request: some("),
        ("AlterClusterRequest", "change: some("),
    ] {
        let message = messages.iter().find(|it| it.name() == name).unwrap();
        for field in message.field.iter().filter(|it| it.oneof_index.is_some()) {
            let kind = field.name().replace('_', "");
            let is_tried =
                ["[", " "].iter().any(|before| tried.contains(&format!("{before}{start}{kind}(")));
            assert!(is_tried, "{name}.{} is not tried", field.name());
        }
    }
}

async fn open(
    kore: &Kore,
    token: Option<Token>,
    opening: &[u8],
) -> Result<MaybeTlsStream, NotAttempted> {
    let mut socket = kore.tls(kore.nodes.address(0)).await;
    login::log_in(&mut socket, token.as_ref()).await.unwrap()?;
    socket.write_all(opening).await.unwrap();
    Ok(socket)
}

async fn receive<M: Message + Default>(socket: &mut MaybeTlsStream) -> M {
    let mut frame = vec![0; soon(socket.read_u32()).await.unwrap() as usize];
    socket.read_exact(&mut frame).await.unwrap();
    M::decode(&frame[..]).unwrap()
}

async fn tail(kore: &Kore, token: Option<Token>) -> Result<(), NotAttempted> {
    let mut socket = open(kore, token, &pushes::opening(subscription())).await?;
    let push = Push::try_from(receive::<pb::Push>(&mut socket).await).unwrap();
    push.stops.first().filter(|_| push.pages.is_empty()).map_or(Ok(()), |it| Err(it.reason.clone()))
}

async fn call_framed(
    kore: &Kore,
    call: pb::Call,
    token: Option<Token>,
) -> Result<(), NotAttempted> {
    use pb::call_response::Response;
    let mut opening = framed::MAGIC.to_vec();
    framed::put_message(&call, &mut opening);
    let mut socket = open(kore, token, &opening).await?;
    loop {
        let answer: pb::CallResponse = receive(&mut socket).await;
        return match answer.response {
            _ if answer.correlation_id != call.correlation_id => continue,
            Some(Response::NotAttempted(why)) => Err(why.try_into().unwrap()),
            Some(Response::Group(answer)) => refusal_of_group(*answer).map_or(Ok(()), Err),
            _ => Ok(()),
        };
    }
}
