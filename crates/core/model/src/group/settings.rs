//! A group's settings. They may be set before the group exists, and outlast it, as in Kafka. So they
//! are a row of their own, on the group's partition.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{GROUP_SETTINGS, SessionTiming};
use crate::{Batch, Expect, Key, Name, Request, Row};

/// The rows that [`GROUP_SETTINGS`] has for a group.
#[derive(Clone, Copy, Debug)]
pub enum GroupSettingsRow {
    Settings,
    /// Has the transactional ID whose offsets were last refused for naming no member.
    Refusal,
}

/// The settings that have been given to one group.
#[derive(Clone, Debug, Default, derive_more::Display)]
#[display("{_0:?}")]
pub struct GroupSettings(BTreeMap<&'static str, Name>);

struct Setting {
    name: &'static str,
    default: &'static str,
    allowed: Allowed,
}

enum Allowed {
    Millis(RangeInclusive<u64>),
    Either([&'static str; 2]),
}

const SESSION: Setting = Setting {
    name: "consumer.session.timeout.ms",
    default: "45000",
    allowed: Allowed::Millis(500..=1_800_000),
};
const INTERVAL: Setting = Setting {
    name: "consumer.heartbeat.interval.ms",
    default: "1000",
    allowed: Allowed::Millis(100..=60_000),
};
const UNNAMED: Setting = Setting {
    name: GroupSettings::UNNAMED_OFFSETS,
    default: "refuse",
    allowed: Allowed::Either(["refuse", "accept"]),
};
const SETTINGS: &[Setting] = &[SESSION, INTERVAL, UNNAMED];

impl GroupSettingsRow {
    pub fn name(self) -> &'static str {
        ["settings", "refusal"][self as usize]
    }

    pub fn key(self, group: &str) -> Key {
        Key::new(GROUP_SETTINGS, self.name()).routed_by(group.to_owned())
    }

    /// The first group whose settings the request writes.
    pub fn altered_by(request: &Request) -> Option<&str> {
        let Request::Batch(batch) = request else { return None };
        batch.writes.iter().find_map(|it| Self::group_of(&it.key))
    }

    /// The group whose row this is, if it is one of these.
    pub fn group_of(key: &Key) -> Option<&str> {
        let is_named = |it: Self| key.bytes == it.name();
        let is_one = key.table == GROUP_SETTINGS
            && [Self::Settings, Self::Refusal].map(is_named).contains(&true);
        str::from_utf8(key.routing_key.as_ref().filter(|_| is_one)?).ok()
    }
}

impl GroupSettings {
    /// With `accept`, a transaction's offsets need name no member, as in Kafka.
    pub const UNNAMED_OFFSETS: &str = "unnamed.offsets";

    /// What to do about a transaction whose offsets were refused for naming no member.
    pub fn unnamed_offsets_remedy(group: &str) -> String {
        format!(
            "Send the consumer's group metadata with the offsets. If the client cannot, like KafkaJS, \
             aiokafka and kafka-python 2, run `kore group alter {group} --unnamed-offsets accept`: a member that has lost \
             its partition can then still commit, as in Kafka"
        )
    }

    /// A client can write the row. So a setting that is not valid is left out.
    pub fn decode(row: Option<&Row>) -> Self {
        let mut settings = Self::default();
        let text = row.map(|row| String::from_utf8_lossy(&row.value)).unwrap_or_default();
        for (name, value) in text.lines().filter_map(|line| line.split_once('=')) {
            _ = settings.set(name, Some(value));
        }
        settings
    }

    /// The batch that saves these settings, unless the group's row has changed since it was `read`.
    pub fn save(&self, group: &str, read: Option<&Row>) -> Batch {
        let key = GroupSettingsRow::Settings.key(group);
        let unchanged = read.map_or(Expect::Absent, |row| Expect::Version(row.version));
        let batch = Batch::new().expect(key.clone(), unchanged);
        let lines = Vec::from_iter(self.0.iter().map(|(name, value)| format!("{name}={value}")));
        if lines.is_empty() { batch.delete(key) } else { batch.put(key, lines.join("\n")) }
    }

    pub fn timing(&self) -> SessionTiming {
        let time = |it| Duration::from_millis(self.get(it).parse().expect("`set` checked it"));
        SessionTiming { session_timeout: time(SESSION), heartbeat_interval: time(INTERVAL) }
    }

    pub fn accepts_unnamed_offsets(&self) -> bool {
        self.get(UNNAMED) == "accept"
    }

    /// Each setting's name, the value that it has been given, and its default.
    pub fn all(&self) -> impl Iterator<Item = (&'static str, Option<&Name>, &'static str)> {
        SETTINGS.iter().map(|it| (it.name, self.0.get(it.name), it.default))
    }

    /// Sets a setting, or with `None` restores its default.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<(), String> {
        let Some(value) = value.map(str::trim) else {
            self.0.remove(name);
            return Ok(());
        };
        let setting = SETTINGS.iter().find(|it| it.name == name);
        let Setting { name, allowed, .. } =
            setting.ok_or_else(|| format!("a Kore group has no setting {name:.100}"))?;
        let value = match allowed {
            Allowed::Millis(range) => match value.parse() {
                Ok(millis) if range.contains(&millis) => millis.to_string().into(),
                _ => return Err(format!("{name} may be {} to {}", range.start(), range.end())),
            },
            Allowed::Either(words) if words.contains(&value) => value.into(),
            Allowed::Either([one, other]) => return Err(format!("{name} may be {one} or {other}")),
        };
        self.0.insert(name, value);
        Ok(())
    }

    /// Checks the settings against each other.
    pub fn check(&self) -> Result<(), &'static str> {
        let SessionTiming { session_timeout, heartbeat_interval } = self.timing();
        let why = "a heartbeat's interval must be shorter than the session's timeout";
        (heartbeat_interval < session_timeout).then_some(()).ok_or(why)
    }

    fn get(&self, setting: Setting) -> &str {
        self.0.get(setting.name).map_or(setting.default, Name::as_str)
    }
}
