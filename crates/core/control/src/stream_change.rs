//! Altering a live stream: its retention, its number of partitions, and Kafka's settings for it.

use kore_model::{
    Catalog, Invalid, KeyPlacement, Name, NotAttempted, Retention, StreamId, StreamQuota,
    TopicConfigs, limits,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterVersion};

/// Every stream may have this much, and the map is always sent whole.
const TOPIC_CONFIGS_BYTES_MAX: usize = 1024;
/// The limit for all streams together. With the longest names, the map then fits in half a message.
const ALL_CONFIGS_BYTES_MAX: usize = 4 << 20;
/// What a setting counts for there besides its text. It takes several times that in memory.
const SETTING_BYTES: usize = 16;
/// No value that Kore writes for a stream's key placement is longer.
const OWN_VALUE_BYTES_MAX: usize = 24;

/// What to change about a stream. What is `None` stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamChange {
    /// The number can only rise. Events stay where they are, so a key's later events may go to
    /// another partition than its earlier ones.
    pub partitions: Option<u32>,
    pub retention: Option<Retention>,
    pub configs: Option<TopicConfigs>,
    /// The change fails unless this is the stream's [`kore_model::StreamInfo::revision`].
    pub if_revision: Option<u64>,
}

impl ClusterMap {
    pub(crate) fn alter_stream(
        &mut self,
        name: &Name,
        StreamChange { partitions, retention, configs, if_revision }: StreamChange,
    ) -> Result<(), NotAttempted> {
        let mut stream = *self.catalog.stream(name)?;
        if if_revision.is_some_and(|expected| expected != stream.revision) {
            return Err(
                Invalid::Malformed(format!("`{name}` has changed since it was read")).into()
            );
        }
        let (least, most) = (stream.partitions, self.catalog.partitions);
        stream.partitions = partitions.unwrap_or(least);
        if !(least..=most).contains(&stream.partitions) {
            let why = format!("`{name}` can have {least} to {most} partitions");
            return Err(Invalid::Malformed(why).into());
        }
        let was_compacted = self.catalog.was_ever_compacted(&stream);
        stream.retention = retention.unwrap_or(stream.retention);
        // The tier's objects cannot be compacted, and it takes no stream that ever was.
        if self.tier.is_some() && !was_compacted && stream.retention.compaction.is_some() {
            let why =
                "with tiered history, compaction can be turned on only when a stream is created";
            return Err(Invalid::Malformed(why.into()).into());
        }
        if stream.id.changed_table().is_some() {
            check_change_stream(stream.retention)?;
        }
        if let Some(configs) = configs {
            self.check_topic_configs(Some(stream.id), &configs)?;
            self.set_topic_configs(stream.id, configs);
        }
        if was_compacted
            && !self.catalog.was_ever_compacted(&stream)
            && self.cluster_version >= ClusterVersion::WAS_COMPACTED
        {
            let configs = self.catalog.topic_configs.entry(stream.id).or_default();
            configs.insert(Catalog::WAS_COMPACTED.into(), "true".into());
        }
        if stream.partitions > least && self.cluster_version >= ClusterVersion::KEY_PLACEMENT {
            let configs = self.catalog.topic_configs.entry(stream.id).or_default();
            KeyPlacement::store_former_count(least, configs);
        }
        stream.revision = match self.cluster_version >= ClusterVersion::RISING_REVISIONS {
            true => self.version.max(stream.revision) + 1,
            false => self.version + 1,
        };
        self.catalog.streams.insert(name.clone(), stream);
        Ok(())
    }

    /// Checks the settings for a stream, or for a new one. They may always shrink.
    pub(crate) fn check_topic_configs(
        &self,
        stream: Option<StreamId>,
        configs: &TopicConfigs,
    ) -> Result<(), Invalid> {
        StreamQuota::of(configs)?;
        limits::at_most(
            "the size of a topic's settings",
            size(configs, 2),
            TOPIC_CONFIGS_BYTES_MAX,
        )?;
        let (all, bytes) = (&self.catalog.topic_configs, |it| size(it, SETTING_BYTES));
        let replaced = stream.and_then(|id| all.get(&id)).map_or(0, bytes);
        let added = bytes(configs).saturating_sub(replaced);
        if added > 0 && self.cluster_version >= ClusterVersion::BOUNDED_CONFIGS {
            let total = all.values().map(bytes).sum::<usize>() + added;
            limits::at_most("the size of all topics' settings", total, ALL_CONFIGS_BYTES_MAX)?;
        }
        Ok(())
    }

    pub(crate) fn set_topic_configs(&mut self, stream: StreamId, mut configs: TopicConfigs) {
        let old = self.catalog.topic_configs.get(&stream).into_iter().flatten();
        for (name, value) in old.filter(|(name, _)| KeyPlacement::is_lasting(name)) {
            configs.entry(name.clone()).or_insert_with(|| value.clone());
        }
        if configs.is_empty() {
            self.catalog.topic_configs.remove(&stream);
        } else {
            self.catalog.topic_configs.insert(stream, configs);
        }
    }
}

/// Kore's own short settings do not count, so that there is always room for them.
fn size(configs: &TopicConfigs, setting_bytes: usize) -> usize {
    let is_counted = |(name, value): &(&Name, &Name)| {
        !KeyPlacement::is_lasting(name) || value.len() > OWN_VALUE_BYTES_MAX
    };
    configs
        .iter()
        .filter(is_counted)
        .map(|(name, value)| name.len() + value.len() + setting_bytes)
        .sum()
}

/// Two rows that differ only in their routing keys have events with the same key, so compaction
/// would lose one of them.
pub(crate) fn check_change_stream(retention: Retention) -> Result<(), Invalid> {
    match retention.compaction {
        Some(_) => Err(Invalid::Malformed("a change stream cannot be compacted".into())),
        None => Ok(()),
    }
}
