//! A node that wakes from a long pause runs nothing that waited through it.

use std::time::Duration;

use kore_model::{Add, Batch, Request, RequestId, limits};
use kore_wire::{Call, CallOptions, framed, pb};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Kore, TABLE, TEST_TIMEOUT, key, soon, until};

fn payment(name: &'static str) -> Batch {
    let id = RequestId::undated(name.into(), limits::UNDATED_KEEP_MIN);
    Batch::new().add(key(name), Add::unbounded(1)).with_id(id)
}

fn framed_call(request: Request) -> Vec<u8> {
    let (options, mut bytes) = (CallOptions::new(TEST_TIMEOUT), Vec::new());
    framed::put_call(&Call { correlation_id: 1, options, request }, &mut bytes);
    bytes
}

/// Only the pause has to be long. A request that is dropped after it could not run after a longer one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_that_waited_through_a_long_pause_are_dropped() {
    let mut kore = Kore::start_with_http(1).await;
    let (address, http) = (kore.nodes.address(0).to_owned(), kore.nodes.http_address(0).unwrap());
    let mut grpc = kore.plain(0).await;
    let over_grpc = |name| pb::BatchRequest { batch: Some(payment(name).into()), options: None };
    grpc.batch(over_grpc("before")).await.unwrap();
    let mut open = TcpStream::connect(&address).await.unwrap();
    let get = framed_call(Request::Get(key("before")));
    open.write_all(&[&framed::MAGIC[..], &get].concat()).await.unwrap();
    soon(open.read_u32()).await.unwrap();

    kore.nodes.freeze(0);
    open.write_all(&framed_call(Request::Batch(payment("open")))).await.unwrap();
    let mut unaccepted = TcpStream::connect(&address).await.unwrap();
    let call = framed_call(Request::Batch(payment("unaccepted")));
    unaccepted.write_all(&[&framed::MAGIC[..], &call].concat()).await.unwrap();
    let mut web = TcpStream::connect(&http).await.unwrap();
    let body = json!({ "parts": [{ "add": { "table": TABLE, "key": "web", "delta": 1 } }] });
    let (body, head) = (body.to_string(), "POST /v1/batch HTTP/1.1\r\nconnection: close");
    let head =
        format!("{head}\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
    web.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
    let wake = async {
        tokio::time::sleep(limits::TIMEOUT + Duration::from_secs(2)).await;
        kore.nodes.thaw(0);
    };
    let (answer, ()) = tokio::join!(grpc.batch(over_grpc("grpc")), wake);

    for mut socket in [open, unaccepted, web] {
        // Once that is said, the node closes a sound connection only after it has answered.
        _ = socket.shutdown().await;
        _ = soon(socket.read_to_end(&mut Vec::new())).await;
    }
    until("it serves again", async || kore.client.commit(payment("after")).await.is_ok()).await;
    for name in ["open", "unaccepted", "web", "grpc"] {
        assert_eq!(kore.value(&key(name)).await, None, "{name}, and gRPC got {answer:?}");
    }
    kore.http(0).get("/v1/tables").await.json(200);
}
