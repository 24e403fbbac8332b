//! The output of `kore group list` and `kore group describe`.

use std::fmt;

use kore_client::{
    EventRetry, GroupPartitionStatus, GroupState, GroupStatus, GroupSummary, MemberDescription,
    StreamPartitionRef, UnnamedOffsets,
};
use kore_model::group::GroupSettings;
use kore_model::{Generation, Name, Offset, StreamPartition};
use serde::Serialize;

use crate::output::{columns, count, or_dash};

#[derive(Serialize)]
pub struct Groups {
    groups: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: Name,
    state: &'static str,
    protocol_type: Option<Name>,
    members: u32,
}

#[derive(Serialize)]
pub struct Described {
    name: Name,
    state: &'static str,
    protocol_type: Option<Name>,
    generation: Generation,
    /// Unknown if any partition's is.
    lag: Option<u64>,
    members: Vec<Member>,
    partitions: Vec<Partition>,
    #[serde(flatten)]
    unnamed: Unnamed,
}

/// What the group does with a Kafka transaction whose offsets name no member.
#[derive(Default, Serialize)]
struct Unnamed {
    accepts_unnamed_offsets: bool,
    refused_transactional_id: Option<String>,
}

#[derive(Serialize)]
struct Member {
    member: Name,
    instance: Option<Name>,
    client: Name,
    host: Name,
    partitions: usize,
}

#[derive(Serialize)]
struct Partition {
    stream: Name,
    partition: StreamPartition,
    #[serde(rename = "position")]
    committed: Option<Offset>,
    end: Option<Offset>,
    lag: Option<u64>,
    member: Option<Name>,
    retry: Option<Retry>,
}

/// The event that a partition waits for.
#[derive(Serialize)]
struct Retry {
    offset: Offset,
    attempts: u32,
    error: Name,
}

impl From<Vec<GroupSummary>> for Groups {
    fn from(groups: Vec<GroupSummary>) -> Self {
        Self { groups: groups.into_iter().map(Listed::from).collect() }
    }
}

impl From<GroupSummary> for Listed {
    fn from(GroupSummary { group, state, protocol_type, members }: GroupSummary) -> Self {
        let state = match state {
            GroupState::Empty => "empty",
            GroupState::Joining => "joining",
            GroupState::Assigning => "assigning",
            GroupState::Stable => "stable",
        };
        let protocol_type = Some(protocol_type).filter(|it| !it.is_empty());
        Self { name: group, state, protocol_type, members }
    }
}

impl From<GroupStatus> for Described {
    fn from(status: GroupStatus) -> Self {
        let (lag, GroupStatus { description, partitions }) = (status.lag(), status);
        let Listed { name, state, protocol_type, .. } = description.summary.into();
        let member = |MemberDescription { member, instance, client, partitions, .. }| Member {
            member,
            instance,
            client: client.id,
            host: client.host,
            partitions: partitions.len(),
        };
        let partition =
            |(StreamPartitionRef { stream, partition }, status): (_, GroupPartitionStatus)| {
                let (lag, GroupPartitionStatus { committed, end, member, retry, .. }) =
                    (status.lag(), status);
                let retry = retry.map(|EventRetry { offset, attempts, error }| Retry {
                    offset,
                    attempts,
                    error,
                });
                Partition { stream, partition, committed, end, lag, member, retry }
            };
        let members = description.members.into_iter().map(member).collect();
        let (generation, partitions) =
            (description.generation, partitions.into_iter().map(partition).collect());
        Self {
            name,
            state,
            protocol_type,
            generation,
            lag,
            members,
            partitions,
            unnamed: Unnamed::default(),
        }
    }
}

impl Described {
    pub fn with_unnamed(
        self,
        UnnamedOffsets { are_accepted, last_refused }: UnnamedOffsets,
    ) -> Self {
        let unnamed = Unnamed {
            accepts_unnamed_offsets: are_accepted,
            refused_transactional_id: last_refused,
        };
        Self { unnamed, ..self }
    }
}

impl fmt::Display for Groups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |Listed { name, state, protocol_type, members }: &Listed| {
            [
                name.to_string(),
                state.to_string(),
                or_dash(protocol_type.as_ref()),
                members.to_string(),
            ]
        };
        columns(f, ["NAME", "STATE", "PROTOCOL", "MEMBERS"], self.groups.iter().map(row))
    }
}

impl fmt::Display for Described {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, state, generation, lag, members, partitions, .. } = self;
        let lag = lag.map_or("unknown, as a partition did not answer".into(), |it| it.to_string());
        let size = count(members.len(), "member");
        writeln!(f, "group {name} is {state}: {size}, generation {generation}, lag {lag}")?;
        if self.unnamed.accepts_unnamed_offsets {
            writeln!(f, "It accepts Kafka transactions whose offsets name no member.")?;
        } else if let Some(id) = &self.unnamed.refused_transactional_id {
            writeln!(
                f,
                "In the last day it refused transactional ID {id:?}, whose offsets named no member."
            )?;
            writeln!(f, "{}.", GroupSettings::unnamed_offsets_remedy(name))?;
        }
        if !members.is_empty() {
            let row = |Member { member, client, host, partitions, .. }: &Member| {
                [member.to_string(), client.to_string(), host.to_string(), partitions.to_string()]
            };
            writeln!(f)?;
            columns(f, ["MEMBER", "CLIENT", "HOST", "PARTITIONS"], members.iter().map(row))?;
        }
        if !partitions.is_empty() {
            let row =
                |Partition { stream, partition, committed, end, lag, member, .. }: &Partition| {
                    let (stream, partition) = (stream.to_string(), partition.to_string());
                    [
                        stream,
                        partition,
                        or_dash(*committed),
                        or_dash(*end),
                        or_dash(*lag),
                        or_dash(member.as_ref()),
                    ]
                };
            let heading = ["STREAM", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER"];
            writeln!(f)?;
            columns(f, heading, partitions.iter().map(row))?;
        }
        let retrying = Vec::from_iter(partitions.iter().filter_map(|it| {
            let Retry { offset, attempts, error } = it.retry.as_ref()?;
            let (stream, partition) = (it.stream.to_string(), it.partition.to_string());
            let error = error.replace(char::is_control, " ");
            Some([stream, partition, offset.to_string(), attempts.to_string(), error])
        }));
        if !retrying.is_empty() {
            writeln!(f, "\nretrying an event in {}:", count(retrying.len(), "partition"))?;
            let heading = ["STREAM", "PARTITION", "OFFSET", "ATTEMPTS", "LAST ERROR"];
            columns(f, heading, retrying)?;
        }
        Ok(())
    }
}
