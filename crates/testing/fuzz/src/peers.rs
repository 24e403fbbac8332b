//! Any bytes from another node: as a run of frames, and as each thing that a frame may hold.

use std::io;

use futures::executor::block_on;
use kore_control::{DiskId, MetadataChange, MetadataProposal};
use kore_node::{Envelope, Epoch, Incarnation};
use kore_server::Awaited;
use kore_server::formats::{FrameReader, Hello, HelloResponse, put_frame};

use crate::batches;

pub fn run(bytes: &[u8]) {
    read_body(bytes);
    _ = block_on(read_frames(bytes));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let histories = batches::histories();
    let change =
        MetadataChange::Join { disk: DiskId(4), address: "newcomer:1".into(), rack: "".into() };
    let hello = Hello::Admit(histories[0].map.cluster, MetadataProposal::new(1, change));
    let epoch = Epoch { number: 1, incarnation: Incarnation(1) };
    let accepted = HelloResponse::Accepted { epoch, accepted_before: Some(epoch), echo: None };
    let awaited = postcard::to_stdvec(&Some(Awaited::Replace));
    let greetings = [postcard::to_stdvec(&hello), postcard::to_stdvec(&accepted), awaited];
    let mut bodies: Vec<_> = greetings.into_iter().flatten().collect();
    bodies.extend(histories.iter().flat_map(|rig| &rig.envelopes).map(encode));
    // Most are heartbeats and the like, which differ only in their numbers.
    bodies.sort_by_key(Vec::len);
    bodies.dedup_by_key(|body| body.len());
    let mut frames = Vec::new();
    bodies.iter().take(8).for_each(|body| put_frame(&mut frames, |out| out.extend(body)));
    bodies.push(frames);
    bodies
}

async fn read_frames(mut bytes: &[u8]) -> io::Result<()> {
    let mut frames = FrameReader::new(Envelope::BYTES_MAX);
    while frames.fill(&mut bytes).await? {
        while let Some(body) = frames.take()? {
            read_body(body);
        }
    }
    Ok(())
}

fn read_body(mut body: &[u8]) {
    _ = postcard::from_bytes::<Hello>(body);
    _ = postcard::from_bytes::<HelloResponse>(body);
    _ = postcard::from_bytes::<Option<Awaited>>(body);
    while let Ok(envelope) = Envelope::take(&mut body) {
        let bytes = encode(&envelope);
        let derived = postcard::to_allocvec(&envelope).expect("memory has no limit");
        let is_letter = envelope.commit_message().is_some();
        assert!(
            is_letter || derived.ends_with(&bytes[Envelope::HEADER_BYTES..]),
            "the body is postcard's"
        );
        assert_eq!(Envelope::decode(&bytes).as_ref().map(encode), Ok(bytes));
    }
}

fn encode(envelope: &Envelope) -> Vec<u8> {
    let mut bytes = Vec::new();
    envelope.encode(&mut bytes);
    bytes
}
