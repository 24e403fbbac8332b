//! Who chooses the partition of a stream's keys: Kore's hash, or Kafka's producers.
//!
//! Writers that choose differently send one key to two partitions, which loses its order. So the first
//! writer to choose settles it for the stream, and a writer that disagrees is refused. A native event
//! that names its partition takes no part, and nor do the first few *strays*: the Kafka records that are
//! off their keys' hash. See `journal/key-placement.md`.

use std::str::FromStr;

use crate::{Batch, Catalog, Invalid, Name, StreamId, StreamInfo, StreamPartition, TopicConfigs};

/// How the keys of a stream are placed. It is stored among the stream's [`TopicConfigs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPlacement {
    /// No writer has chosen yet.
    Open,
    /// The stream is older than this setting. Native batches may depend on it, so only they can
    /// settle it.
    Unrecorded,
    /// Native batches have hashed its keys, and Kafka's producers must hash them alike.
    Hashed,
    /// A Kafka producer has put a key elsewhere, and native events must name their partitions.
    Producers,
    /// An operator has said that the order of a key's events does not matter.
    Any,
}

impl KeyPlacement {
    pub const SETTING: &str = "kore.key.placement";
    /// The setting that lists the stream's last few numbers of partitions, newest first.
    const FORMER_COUNTS: &str = "kore.former.partitions";
    const FORMER_COUNTS_MAX: usize = 4;
    /// The setting that counts an open stream's strays.
    const STRAYS: &str = "kore.strays";
    /// So many may be typed by hand, to try a new stream. They must not lock its application out.
    pub const STRAYS_MAX: usize = 10;
    /// The settings that stay when a change of a stream's settings leaves them out.
    pub const LASTING_SETTINGS: [&str; 3] = [Self::SETTING, Self::FORMER_COUNTS, Self::STRAYS];

    pub fn store_in(self, configs: &mut TopicConfigs) {
        let name = match self {
            Self::Open => "open",
            Self::Unrecorded => "unrecorded",
            Self::Hashed => "hashed",
            Self::Producers => "producers",
            Self::Any => "any",
        };
        configs.insert(Self::SETTING.into(), name.into());
    }

    /// Adds to the count of an open stream's strays, unless they would be too many for it to stay open.
    pub fn try_add_strays(more: usize, configs: &mut TopicConfigs) -> bool {
        let before: usize = configs.get(Self::STRAYS).and_then(|it| it.parse().ok()).unwrap_or(0);
        let stays_open = before.saturating_add(more) <= Self::STRAYS_MAX;
        if stays_open {
            configs.insert(Self::STRAYS.into(), (before + more).to_string().into());
        }
        stays_open
    }

    /// The refusal of a batch that would hash a key in a stream whose keys Kafka's producers place.
    pub fn refusal_to_hash(stream: &Name) -> Invalid {
        Invalid::Malformed(format!(
            "a Kafka producer has placed the keys of `{stream}` by another hash, so this event \
             could overtake those of its key; name its partition, or give the producers \
             partitioner=murmur2_random and run `kore stream alter {stream} --key-placement hashed`"
        ))
    }

    /// Records that the stream had this many partitions until now.
    pub fn store_former_count(count: u32, configs: &mut TopicConfigs) {
        let counts = [count].into_iter().chain(former_counts(configs));
        let counts = Vec::from_iter(counts.take(Self::FORMER_COUNTS_MAX).map(|it| it.to_string()));
        configs.insert(Self::FORMER_COUNTS.into(), counts.join(",").into());
    }
}

impl FromStr for KeyPlacement {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        match text {
            "open" => Ok(Self::Open),
            "hashed" => Ok(Self::Hashed),
            "producers" => Ok(Self::Producers),
            "any" => Ok(Self::Any),
            _ => Err(Invalid::Malformed("write hashed, producers, any or open".into())),
        }
    }
}

fn former_counts(configs: &TopicConfigs) -> impl Iterator<Item = u32> {
    let counts = configs.get(KeyPlacement::FORMER_COUNTS).into_iter().flat_map(|it| it.split(','));
    counts.filter_map(|it| it.parse().ok()).filter(|&count| count > 0)
}

impl Catalog {
    pub fn key_placement(&self, stream: StreamId) -> KeyPlacement {
        let stored = self.topic_configs.get(&stream).and_then(|it| it.get(KeyPlacement::SETTING));
        stored.and_then(|it| it.parse().ok()).unwrap_or(KeyPlacement::Unrecorded)
    }

    /// Whether Kore's hash puts the key on this partition, or did before partitions were added. A
    /// producer hears of those only minutes later.
    pub fn hashes_to(&self, stream: &StreamInfo, key: &[u8], partition: StreamPartition) -> bool {
        let former = self.topic_configs.get(&stream.id).into_iter().flat_map(former_counts);
        let mut counts = [stream.partitions].into_iter().chain(former);
        counts.any(|partitions| {
            StreamInfo { partitions, ..*stream }.partition_of_key(key) == partition
        })
    }

    /// The known streams in which the batch has Kore hash a key. One may be given more than once.
    pub fn streams_hashed_by<'a>(
        &'a self,
        batch: &'a Batch,
    ) -> impl Iterator<Item = (&'a Name, &'a StreamInfo, KeyPlacement)> {
        let hashed =
            batch.events.iter().filter(|it| it.partition.is_none() && it.event.key.is_some());
        let streams = hashed.filter_map(|it| self.streams.get_key_value(&it.stream));
        streams.map(|(name, stream)| (name, stream, self.key_placement(stream.id)))
    }
}
