//! A stream's quota, which keeps it from filling the disks that other streams and tables need. See
//! `journal/stream-quotas.md`.

use crate::{Catalog, Invalid, Name, StreamId, TopicConfigs};

/// The most that one copy of a stream may take on the nodes' disks. It is stored among the stream's
/// [`TopicConfigs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamQuota(pub Option<u64>);

impl StreamQuota {
    /// Its value is a number of bytes, or empty for no quota.
    pub const SETTING: &str = "kore.quota.bytes";

    pub fn of(configs: &TopicConfigs) -> Result<Self, Invalid> {
        let text = configs.get(Self::SETTING).filter(|it| !it.is_empty());
        let why = |_| Invalid::Malformed(format!("{} must be a number, or empty", Self::SETTING));
        text.map(|it| it.parse()).transpose().map(Self).map_err(why)
    }

    pub fn store_in(self, configs: &mut TopicConfigs) {
        let text = self.0.map_or_else(Name::default, |bytes| bytes.to_string().into());
        configs.insert(Self::SETTING.into(), text);
    }
}

impl Catalog {
    pub fn quota(&self, stream: StreamId) -> Option<u64> {
        StreamQuota::of(self.topic_configs.get(&stream)?).ok()?.0
    }

    /// It looks at every stream.
    pub fn stream_name(&self, stream: StreamId) -> Option<&Name> {
        self.streams.iter().find_map(|(name, it)| (it.id == stream).then_some(name))
    }
}
