//! Who chooses the partition of a stream's keys: Kore's hash, or Kafka's producers.
//!
//! Writers that choose differently send one key to two partitions, which loses its order. So the first
//! writer to choose settles it for the stream, and a writer that disagrees is refused. A native event
//! that names its partition takes no part.
//!
//! A *stray* is a key that a producer has put off its hash. The first few are settled one by one, so that
//! a record typed by hand does not take the whole stream. See `journal/key-placement.md`.

use std::collections::BTreeSet;
use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64;

use crate::{Batch, Catalog, Invalid, Name, StreamId, StreamInfo, StreamPartition, TopicConfigs};

/// The settings that hold the fingerprints of a stream's strays. The first that is unset or empty ends them.
const STRAYS: [&str; 8] = [
    "kore.stray.0",
    "kore.stray.1",
    "kore.stray.2",
    "kore.stray.3",
    "kore.stray.4",
    "kore.stray.5",
    "kore.stray.6",
    "kore.stray.7",
];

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

/// What the writers that wait for an open stream want of it.
#[derive(Clone, Debug, Default)]
pub struct KeyClaim {
    /// Whether a native batch waits. It then wins, and no more strays are recorded.
    is_native: bool,
    /// The fingerprints of producers' strays. One more than a stream can record is enough.
    strays: BTreeSet<Name>,
}

impl KeyClaim {
    pub fn native() -> Self {
        Self { is_native: true, ..Self::default() }
    }

    pub fn of_strays<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut claim = Self::default();
        claim.add_strays(keys.map(fingerprint));
        claim
    }

    pub fn merge(&mut self, other: &Self) {
        self.is_native |= other.is_native;
        self.add_strays(other.strays.iter().cloned());
    }

    /// Changes the settings of a stream that is not settled yet, so that the claim holds.
    pub fn store_in(&self, configs: &mut TopicConfigs) {
        let strays = BTreeSet::from_iter(strays(configs).chain(&self.strays).cloned());
        if self.is_native {
            configs.insert(KeyPlacement::SETTING.into(), KeyPlacement::Hashed.name().into());
        } else if strays.len() > STRAYS.len() {
            KeyPlacement::Producers.store_in(configs);
        } else {
            configs.extend(STRAYS.map(Name::new_static).into_iter().zip(strays));
        }
    }

    fn add_strays(&mut self, mut more: impl Iterator<Item = Name>) {
        while self.strays.len() <= STRAYS.len()
            && let Some(stray) = more.next()
        {
            self.strays.insert(stray);
        }
    }
}

impl KeyPlacement {
    pub const SETTING: &str = "kore.key.placement";
    /// The setting that lists the stream's last few numbers of partitions, newest first.
    const FORMER_COUNTS: &str = "kore.former.partitions";
    const FORMER_COUNTS_MAX: usize = 4;
    /// The setting that says that some keys may have been placed otherwise than by Kore's hash.
    const WAS_UNHASHED: &str = "kore.was.unhashed";

    /// Whether a setting stays when a change of a stream's settings leaves it out.
    pub fn is_lasting(setting: &str) -> bool {
        [Self::SETTING, Self::FORMER_COUNTS, Self::WAS_UNHASHED, crate::StreamQuota::SETTING]
            .contains(&setting)
            || STRAYS.contains(&setting)
    }

    /// Makes it the placement of all the stream's keys, strays included.
    pub fn store_in(self, configs: &mut TopicConfigs) {
        let old = configs.insert(Self::SETTING.into(), self.name().into());
        let was_unhashed =
            old.is_some_and(|it| matches!(it.parse(), Ok(Self::Producers | Self::Any)));
        if was_unhashed || strays(configs).next().is_some() {
            configs.insert(Self::WAS_UNHASHED.into(), "true".into());
        }
        for (_, stray) in configs.iter_mut().filter(|(name, _)| STRAYS.contains(&name.as_str())) {
            *stray = Name::default();
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Unrecorded => "unrecorded",
            Self::Hashed => "hashed",
            Self::Producers => "producers",
            Self::Any => "any",
        }
    }

    /// The refusal of a batch that would hash a key in a stream whose keys Kafka's producers place.
    pub fn refusal_to_hash(stream: &Name) -> Invalid {
        Invalid::Malformed(format!(
            "a Kafka producer places this key of `{stream}` by another hash, so this event \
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

fn strays(configs: &TopicConfigs) -> impl Iterator<Item = &Name> {
    STRAYS.into_iter().map_while(|setting| configs.get(setting).filter(|it| !it.is_empty()))
}

/// It is stored, so it cannot change. With 32 bits, some of a large stream's keys would pass for strays.
fn fingerprint(key: &[u8]) -> Name {
    format!("{:x}", xxh3_64(key)).into()
}

impl Catalog {
    pub fn key_placement(&self, stream: StreamId) -> KeyPlacement {
        let stored = self.topic_configs.get(&stream).and_then(|it| it.get(KeyPlacement::SETTING));
        stored.and_then(|it| it.parse().ok()).unwrap_or(KeyPlacement::Unrecorded)
    }

    /// The stream's placement, unless the key is one of its strays.
    pub fn placement_of_key(&self, stream: StreamId, key: &[u8]) -> KeyPlacement {
        let mut own = None;
        let mut strays = self.topic_configs.get(&stream).into_iter().flat_map(strays);
        let is_stray = strays.any(|it| it == own.get_or_insert_with(|| fingerprint(key)));
        if is_stray { KeyPlacement::Producers } else { self.key_placement(stream) }
    }

    /// Notes that any key of today's streams may be on any partition.
    pub fn forget_places_of_keys(&mut self) {
        for stream in self.streams.values() {
            let configs = self.topic_configs.entry(stream.id).or_default();
            configs.insert(KeyPlacement::WAS_UNHASHED.into(), "true".into());
        }
    }

    /// Whether [`Self::hashes_to`] holds for every partition that a hash of this key has ever chosen.
    pub fn knows_places_of(&self, stream: StreamId, key: &[u8]) -> bool {
        let is_complete = |configs: &TopicConfigs| {
            former_counts(configs).count() < KeyPlacement::FORMER_COUNTS_MAX
                && !configs.contains_key(KeyPlacement::WAS_UNHASHED)
        };
        self.placement_of_key(stream, key) == KeyPlacement::Hashed
            && self.topic_configs.get(&stream).is_some_and(is_complete)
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

    /// The known streams in which the batch has Kore hash a key, once for each such key, with its placement.
    pub fn streams_hashed_by<'a>(
        &'a self,
        batch: &'a Batch,
    ) -> impl Iterator<Item = (&'a Name, &'a StreamInfo, KeyPlacement)> {
        batch.events.iter().filter(|it| it.partition.is_none()).filter_map(|it| {
            let key = it.event.key.as_ref()?;
            let (name, stream) = self.streams.get_key_value(&it.stream)?;
            Some((name, stream, self.placement_of_key(stream.id, key)))
        })
    }
}
