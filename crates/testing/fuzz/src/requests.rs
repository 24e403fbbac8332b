//! Any bytes, as each message that a client may send. What passes goes on to a real node.

use std::time::Duration;

use arbitrary::Unstructured;
use kore_model::{Offset, StreamPartition};
use kore_wire::{
    AlterCluster, Call, CallOptions, Fetch, GroupCall, Start, TailRequest, TailRole, pb,
};
use prost::Message;

use crate::hostile::Hostile;
use crate::rig::{EPOCH, Rig, STREAM};

pub fn run(bytes: &[u8]) {
    let inquiry = kore_wire::codec::decode_pipeline_request(bytes.to_vec().into()).ok();
    assert_eq!(inquiry, decode::<pb::Call>(bytes).map(Into::into), "the two readers differ");
    let calls = [
        decode::<pb::Call>(bytes),
        decode::<pb::BatchRequest>(bytes).map(Into::into),
        decode::<pb::GetRequest>(bytes).map(Into::into),
        decode::<pb::EndOffsetRequest>(bytes).map(Into::into),
    ];
    let calls: Vec<Call> = calls.into_iter().flatten().flat_map(Call::try_from).collect();
    let alter_cluster =
        decode::<pb::AlterClusterRequest>(bytes).and_then(|it| AlterCluster::try_from(it).ok());
    decode::<pb::FetchRequest>(bytes).map(Fetch::try_from);
    decode::<pb::TailRequest>(bytes).map(TailRequest::try_from);
    decode::<pb::GroupRequest>(bytes).map(GroupCall::try_from);
    decode::<pb::DescribeRequest>(bytes);
    if !calls.is_empty() || alter_cluster.is_some() {
        let mut rig = Rig::new(1);
        calls.iter().for_each(|call| rig.call(&call.request));
        alter_cluster.inspect(|alter_cluster| rig.alter_cluster(&alter_cluster.proposal));
        rig.settle();
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let options = CallOptions {
        timeout: Duration::from_secs(1),
        direct: false,
        coordinator: None,
        unconfirmed: false,
        ticket: None,
    };
    let fetch = Fetch::new(STREAM, StreamPartition(1), Start::Offset(Offset(7)));
    let (stream, from) = (STREAM.into(), vec![fetch.from]);
    let tail = TailRequest { stream, stream_id: None, from, decoded: true, role: TailRole::Leader };
    let mut seeds = vec![
        pb::FetchRequest::from(fetch).encode_to_vec(),
        pb::TailRequest::from(tail).encode_to_vec(),
    ];
    for bytes in crate::noise(32, 200) {
        let mut hostile = Hostile(Unstructured::new(&bytes));
        let call = |request| pb::Call::from(Call { correlation_id: 1, options, request });
        let alter_cluster =
            |proposal| pb::AlterClusterRequest::from(AlterCluster { proposal, options });
        seeds.extend(hostile.request(EPOCH).map(|it| call(it).encode_to_vec()));
        seeds.extend(hostile.proposal().map(|it| alter_cluster(it).encode_to_vec()));
    }
    seeds
}

fn decode<M: Message + Default + 'static>(bytes: &[u8]) -> Option<M> {
    kore_wire::codec::decode(bytes.to_vec().into()).ok()
}
