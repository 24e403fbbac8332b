//! `kore stream list`.

use std::fmt;

use bytesize::ByteSize;
use kore_client::Client;
use kore_model::{Collection, Name, StreamInfo};
use serde::Serialize;

use super::retention::format_age;
use crate::failure::Failure;
use crate::output::{Output, columns, or_dash};

#[derive(Serialize)]
struct Streams {
    streams: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: Name,
    partitions: u32,
    retention: String,
    retention_bytes: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    compacted: bool,
    /// It is unknown while some partition's leader does not answer.
    size_bytes: Option<u64>,
    quota_bytes: Option<u64>,
}

pub async fn print(client: &Client, output: Output) -> Result<(), Failure> {
    let (map, sizes) = (client.latest_map().await?, client.sizes().await);
    let listed = |(name, &StreamInfo { id, partitions, retention, .. }): (&Name, _)| Listed {
        name: name.clone(),
        partitions,
        retention: format_age(retention.age),
        retention_bytes: retention.bytes,
        compacted: retention.compaction.is_some(),
        size_bytes: sizes.as_ref().map(|it| it.get(&Collection::Stream(id)).copied().unwrap_or(0)),
        quota_bytes: map.catalog.quota(id),
    };
    Ok(output.print(&Streams { streams: map.catalog.streams.iter().map(listed).collect() })?)
}

impl fmt::Display for Streams {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |it: &Listed| {
            let limit = it.retention_bytes.map(|it| format!("{} a partition", ByteSize(it)));
            let compacted = it.compacted.then(|| "compacted".into());
            let retention = [Some(it.retention.clone()), limit, compacted];
            let retention = Vec::from_iter(retention.into_iter().flatten()).join(", ");
            let [size, quota] = [it.size_bytes, it.quota_bytes].map(|it| or_dash(it.map(ByteSize)));
            [it.name.to_string(), it.partitions.to_string(), retention, size, quota]
        };
        let heading = ["NAME", "PARTITIONS", "RETENTION", "SIZE", "QUOTA"];
        columns(f, heading, self.streams.iter().map(row))
    }
}
