//! How the control group's records are stored: the map, a proposal, and the group's state. Each is
//! written tagged, and is read in the frozen layout of earlier releases too.

use bytes::Bytes;
use kore_control::{ClusterMap, MetadataProposal, frozen};
use kore_model::LogIndex;
use kore_tagged::{decode_or, encode};

use crate::Corrupt;

pub(crate) fn encode_map(map: &ClusterMap) -> Vec<u8> {
    encode(map)
}

pub(crate) fn decode_map(bytes: &[u8]) -> Result<ClusterMap, Corrupt> {
    Ok(decode_or(bytes, frozen::ClusterMap::into)?)
}

pub(crate) fn encode_proposal(proposal: &MetadataProposal) -> Vec<u8> {
    encode(proposal)
}

pub(crate) fn decode_proposal(bytes: &[u8]) -> Result<MetadataProposal, Corrupt> {
    Ok(decode_or(bytes, frozen::MetadataProposal::into)?)
}

/// The control group's state at `index`, as snapshots and truncation points carry it.
pub(crate) fn encode_control_state(index: LogIndex, map: &ClusterMap) -> Bytes {
    encode(&(index, map)).into()
}

pub(crate) fn decode_control_state(bytes: &[u8]) -> Result<(LogIndex, ClusterMap), Corrupt> {
    Ok(decode_or(bytes, |(index, map): (LogIndex, frozen::ClusterMap)| (index, map.into()))?)
}
