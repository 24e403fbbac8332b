//! Kore's public API: the code generated from `proto/`, and its translation to and from the model.
//!
//! - `From` translates to the wire, and `TryFrom` translates back. No message makes either panic.
//! - A message that lacks a required field, or has an unknown `oneof` case, is
//!   [`kore_model::Invalid`]. It is never read as a default, so a damaged response cannot be
//!   mistaken for a success.

mod batch;
mod call;
mod cluster;
pub mod codec;
mod destination;
pub mod detour;
mod emit;
mod field;
pub mod framed;
mod group;
pub mod json;
pub mod login;
mod map;
mod not_attempted;
mod outcome;
mod page;
mod parse;
pub mod pushes;
mod query;
mod read_quorum;
mod recovery;
mod scan;
mod sizes;
pub mod status;
mod stream;
mod tier;
mod time;
mod transaction;
mod user;

/// The generated messages, client and server.
#[allow(clippy::large_enum_variant)]
pub mod pb {
    tonic::include_proto!("kore.v1");
}

pub use call::{Call, CallOptions, CallResponse, DEFAULT_TIMEOUT, PipelineRequest};
pub use cluster::{
    AlterCluster, ClusterDescription, Leadership, NodeStatus, ReplicaStatus, ResourceUsage,
};
pub use destination::Destination;
pub use group::{GroupCall, GroupList, NativeGroupRequest};
pub use map::encode_map;
pub use page::{Page, PageRecords};
pub use sizes::{CollectionSizes, IndexSizes, NodeSizes};
pub use stream::{
    Fetch, KEEP_ALIVE, PartitionStop, Push, ReadPosition, Start, TailRequest, TailRole,
};
pub use tier::TierStatus;
pub use time::parse_time;

/// All of `proto/`, as an encoded `FileDescriptorSet`, for gRPC's reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The largest message that either side accepts. It fits the largest batch or page, with ample room
/// for names and framing.
pub const MESSAGE_BYTES_MAX: usize = 16 << 20;
