//! Any bytes, as each thing that a node keeps inside its files: a chunk of the log, one record of
//! a chunk, an entry's commands, a block of a checkpoint, the identity, the map and a change to it.

use kore_control::{DiskId, MetadataChange, MetadataProposal, frozen};
use kore_model::{Layout, NodeId, RaftGroupId};
use kore_node::{DiskState, Incarnation, WalPosition};
use kore_partition::{CheckpointLoader, RaftGroupCommand};
use kore_server::formats::Identity;

use crate::batches;
use crate::rig::{ID_WINDOW, workers};

/// A record's length and checksum.
const HEADER_BYTES: usize = 8;

pub fn run(bytes: &[u8]) {
    replay(bytes);
    let header = [bytes.len() as u32, crc_fast::crc32_iscsi(bytes)].map(u32::to_le_bytes);
    replay(&[header.as_flattened(), bytes].concat());
    _ = postcard::from_bytes::<RaftGroupCommand>(bytes);
    _ = CheckpointLoader::new(RaftGroupId(0), Layout::new(4, Some(2)), ID_WINDOW).load(bytes);
    kore_node::stored_entries(bytes).for_each(drop);
    _ = Identity::decode(bytes);
    _ = kore_tagged::decode_or::<_, MetadataProposal>(bytes, frozen::MetadataProposal::into);
    _ = workers(NodeId(1), 3, Incarnation(1), DiskState::Intact)[0].load_map(bytes);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let identity = Identity { disk: DiskId(1), membership: None };
    let mut seeds = Vec::from_iter(postcard::to_stdvec(&identity));
    seeds.push(kore_tagged::encode(&identity));
    let change = MetadataChange::SetAddress { node: NodeId(1), address: "a:1".into() };
    seeds.push(kore_tagged::encode(&MetadataProposal::new(1, change)));
    for rig in batches::histories() {
        seeds.push(kore_tagged::encode(&*rig.map));
        let node = &rig.nodes[0];
        assert!(!node.checkpoints.is_empty(), "the history has checkpoints");
        seeds.extend(node.checkpoints.values().flatten().map(|block| block.to_vec()));
        let first_records = node.log.values().map(|chunk| chunk[HEADER_BYTES..].to_vec());
        seeds.extend(first_records.chain(node.log.values().take(8).map(|chunk| chunk.to_vec())));
    }
    seeds
}

fn replay(chunk: &[u8]) {
    for mut worker in workers(NodeId(1), 3, Incarnation(1), DiskState::Intact) {
        _ = worker.replay(WalPosition(0), chunk, &mut Vec::new());
    }
}
