//! Times the direct codec against the generated one, on the four messages of an order update.
//!
//! ```sh
//! cargo run --release -p kore-wire --example codec_costs
//! ```

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_model::{
    Batch, Event, EventOffset, Expect, GeneratedId, Key, Offset, Receipt, Request, RequestId,
    Response, Row, StreamPartition, Version, WriteResult,
};
use kore_wire::{Call, CallResponse, PipelineRequest, codec, framed, pb};
use prost::Message;

#[global_allocator]
static ALLOCATOR: kore_heap::Allocator = kore_heap::Allocator;

const VERSION: Version = Version(1 << 44);

/// Prints the least time that `work` took for both messages, so that other load does not count.
fn time<M, T>(name: &str, messages: &[M; 2], mut work: impl FnMut(&M, &mut Vec<u8>) -> T) {
    let mut out = Vec::new();
    let run = |_| {
        let began = Instant::now();
        for message in messages.iter().cycle().take(2000) {
            out.clear();
            black_box(work(black_box(message), &mut out));
        }
        began.elapsed() / 1000
    };
    println!("{name:30} {:?}", (0..200).map(run).min().unwrap_or_default());
}

fn calls() -> [Call; 2] {
    let [claim, status] = [1, 2].map(|byte| Key::new("orders", vec![byte; 40]));
    let batch = Batch::new()
        .with_id(RequestId::Generated(GeneratedId(u128::MAX / 3)))
        .expect(claim.clone(), Expect::Absent)
        .expect(status.clone(), Expect::Version(VERSION))
        .put_with_ttl(claim, vec![3; 60], Duration::from_secs(30))
        .put(status.clone(), vec![4; 200])
        .append("payments", Event::new("merchant-7", vec![5; 300]));
    let call = |request| Call { correlation_id: 9999, options: None.into(), request };
    [Request::Get(status), Request::Batch(batch)].map(call)
}

fn responses() -> [CallResponse; 2] {
    let row = Row { value: vec![4; 200].into(), version: VERSION, expires: None };
    let receipt = Receipt {
        reads: Vec::new(),
        writes: vec![WriteResult::Version(VERSION); 2],
        events: vec![EventOffset { partition: StreamPartition(300), offset: Offset(1 << 20) }],
    };
    let answer = |response| CallResponse { correlation_id: 9999, generated_id: None, response };
    [Response::Row(Some(row)), Response::Final(Ok(receipt))].map(answer)
}

fn main() {
    let (calls, responses) = (calls(), responses());
    // A client keeps its request for a retry, so the generated code needs a copy.
    time("write calls, direct", &calls, framed::put_call);
    time("write calls, generated", &calls, |it, out| {
        framed::put_message(&pb::Call::from(it.clone()), out)
    });
    let calls = calls.map(|it| pb::Call::from(it).encode_to_vec());
    time("read calls, direct", &calls, |it, _| {
        codec::decode_pipeline_request(Bytes::copy_from_slice(it))
    });
    time("read calls, generated", &calls, |it, _| {
        codec::decode::<pb::Call>(Bytes::copy_from_slice(it)).map(PipelineRequest::from)
    });
    time("write responses, direct", &responses, |it, out| framed::put_response(it.clone(), out));
    time("write responses, generated", &responses, |it, out| {
        framed::put_message(&pb::CallResponse::from(it.clone()), out)
    });
    let responses = responses.map(|it| pb::CallResponse::from(it).encode_to_vec());
    time("read responses, generated", &responses, |it, _| {
        pb::CallResponse::decode(&it[..]).map(CallResponse::try_from)
    });
}
