//! Any bytes, as each message that a client may get. It routes by a map, and reads a page.

use kore_model::{Batch, Event, Key, NotAttempted, Offset, Request, StreamPartition};
use kore_wire::{
    CallResponse, ClusterDescription, GroupList, NodeStatus, Page, PartitionStop, Push, pb,
};
use prost::Message;

use crate::{batches, records};

pub fn run(bytes: &[u8]) {
    decode::<pb::CallResponse, CallResponse>(bytes);
    decode::<pb::NodeStatus, NodeStatus>(bytes);
    decode::<pb::GroupResponse, kore_model::group::GroupResult>(bytes);
    decode::<pb::GroupList, GroupList>(bytes);
    let fetched =
        decode::<pb::FetchResponse, Result<Page, NotAttempted>>(bytes).and_then(Result::ok);
    let pushed = decode::<pb::Push, Push>(bytes).unwrap_or_default().pages;
    for page in pushed.into_iter().chain(fetched) {
        if let Ok(records) = page.records().collect::<Result<Vec<_>, _>>() {
            assert!(records.iter().map(|it| it.offset.0).eq(page.first.0..page.next.0));
        }
    }
    if let Some(map) =
        decode::<pb::ClusterDescription, ClusterDescription>(bytes).and_then(|it| it.map)
    {
        let appends =
            map.catalog.streams.keys().map(|it| Batch::new().append(it.clone(), Event::default()));
        for request in appends.map(Request::Batch).chain([Request::Get(Key::new("t", "k"))]) {
            let partition = map.catalog.route(&request).expect("the map has the name");
            assert_eq!(map.placement(map.group_of(partition)).is_some(), map.is_formed());
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for rig in batches::histories() {
        let layout = rig.map.layout();
        let (cluster, node, map) = (rig.map.cluster, rig.map.last_founder, Some(rig.map));
        let description =
            ClusterDescription { cluster, node, map, leaders: Vec::new(), time: None };
        seeds.push(description.encode(layout).encode_to_vec());
        let answer = |response| {
            pb::CallResponse::from(CallResponse { correlation_id: 1, generated_id: None, response })
        };
        seeds.extend(rig.responses.into_iter().map(|it| answer(it).encode_to_vec()));
    }
    for batches in records::seeds() {
        let (partition, first, next) = (StreamPartition(0), Offset(0), Offset(1));
        let page = Page { partition, first, next, end: next, batches: batches.into() };
        seeds.push(pb::FetchResponse::from(Ok(page.clone().into())).encode_to_vec());
        let stops = vec![PartitionStop::new(partition, NotAttempted::Contended)];
        seeds
            .push(pb::Push::from(Push { pages: vec![page], stops, partitions: 3 }).encode_to_vec());
    }
    seeds
}

fn decode<M: Message + Default, T: TryFrom<M>>(bytes: &[u8]) -> Option<T> {
    M::decode(bytes).ok()?.try_into().ok()
}
