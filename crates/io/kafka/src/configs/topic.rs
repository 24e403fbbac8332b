//! The settings that a topic can have, and the [`Retention`] that they amount to.
//!
//! These are all that Kafka 4.4 has, and three that a topic of Kafka 3 may bring along. A value is
//! accepted if Kore acts on it, or if no client could tell that it does not. The map keeps the accepted
//! ones as they were written, so that a tool reads back what it set.

use std::str::FromStr;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::{Append, Compaction, Name, Retention, Timestamp, TopicConfigs, limits};

use crate::error::KafkaError;
use crate::topic_partition::Topic;
use crate::topics::replication_factor;

pub const CLEANUP_POLICY: &str = "cleanup.policy";
pub const MAX_MESSAGE_BYTES: &str = "max.message.bytes";
pub const MIN_INSYNC_REPLICAS: &str = "min.insync.replicas";
const DELETE_RETENTION_MS: &str = "delete.retention.ms";
const MAX_COMPACTION_LAG_MS: &str = "max.compaction.lag.ms";
const MAX_RECORD_BYTES: &str = "max.decompressed.message.bytes";
const MIN_COMPACTION_LAG_MS: &str = "min.compaction.lag.ms";
const RETENTION_BYTES: &str = "retention.bytes";
const RETENTION_MS: &str = "retention.ms";
const SEGMENT_MS: &str = "segment.ms";
const TIMESTAMP_AFTER_MS: &str = "message.timestamp.after.max.ms";
const TIMESTAMP_BEFORE_MS: &str = "message.timestamp.before.max.ms";
const TIMESTAMP_DIFFERENCE_MS: &str = "message.timestamp.difference.max.ms";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";

const LOG_APPEND_TIME: &str = "LogAppendTime";
const NEVER: &str = "9223372036854775807";
const WEEK_MS: &str = "604800000";
/// This many settings of the usual sizes fit in what the map allows a topic.
const VERBATIM_SETTINGS_MAX: usize = 26;

/// One setting of a topic.
pub struct Setting {
    pub name: &'static str,
    /// The broker's setting that gives its default in Kafka. It is empty if there is none.
    pub broker_name: &'static str,
    default: &'static str,
    values: Values,
}

/// The values that a setting may have.
enum Values {
    OneOf(&'static [&'static str]),
    Flag,
    AtLeast(i64),
    Between(i32, i32),
    Text,
    List,
    Ratio,
    Policies,
    UpToMajority,
}

const fn setting(
    name: &'static str,
    broker_name: &'static str,
    default: &'static str,
    values: Values,
) -> Setting {
    Setting { name, broker_name, default, values }
}

#[rustfmt::skip]
pub const SETTINGS: &[Setting] = {
    use Values::*;
    &[
        setting(CLEANUP_POLICY, "log.cleanup.policy", "delete", Policies),
        setting("compression.gzip.level", "compression.gzip.level", "-1", Between(-1, 9)),
        setting("compression.lz4.level", "compression.lz4.level", "9", Between(1, 17)),
        setting("compression.type", "compression.type", "producer", OneOf(&["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"])),
        setting("compression.zstd.level", "compression.zstd.level", "3", Between(-131_072, 22)),
        setting(DELETE_RETENTION_MS, "log.cleaner.delete.retention.ms", "86400000", AtLeast(0)),
        setting("errors.deadletterqueue.group.enable", "", "false", Flag),
        setting("file.delete.delay.ms", "log.segment.delete.delay.ms", "60000", AtLeast(0)),
        setting("flush.messages", "log.flush.interval.messages", "1", AtLeast(0)),
        setting("flush.ms", "log.flush.interval.ms", "0", AtLeast(0)),
        setting("follower.replication.throttled.replicas", "", "", List),
        setting("index.interval.bytes", "log.index.interval.bytes", "65536", AtLeast(0)),
        setting("leader.replication.throttled.replicas", "", "", List),
        setting("local.retention.bytes", "log.local.retention.bytes", "-2", AtLeast(-2)),
        setting("local.retention.ms", "log.local.retention.ms", "-2", AtLeast(-2)),
        setting(MAX_COMPACTION_LAG_MS, "log.cleaner.max.compaction.lag.ms", NEVER, AtLeast(1)),
        setting(MAX_RECORD_BYTES, MAX_RECORD_BYTES, "2147483639", Between(1, i32::MAX)),
        setting(MAX_MESSAGE_BYTES, "message.max.bytes", "1048588", Between(0, i32::MAX)),
        setting("message.downconversion.enable", "", "true", Flag),
        setting("message.format.version", "", "3.0-IV1", Text),
        setting(TIMESTAMP_AFTER_MS, "log.message.timestamp.after.max.ms", NEVER, AtLeast(0)),
        setting(TIMESTAMP_BEFORE_MS, "log.message.timestamp.before.max.ms", NEVER, AtLeast(0)),
        setting(TIMESTAMP_DIFFERENCE_MS, "", NEVER, AtLeast(0)),
        setting(TIMESTAMP_TYPE, "log.message.timestamp.type", "CreateTime", OneOf(&["CreateTime", LOG_APPEND_TIME])),
        setting("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio", "0.5", Ratio),
        setting(MIN_COMPACTION_LAG_MS, "log.cleaner.min.compaction.lag.ms", "0", AtLeast(0)),
        setting(MIN_INSYNC_REPLICAS, "min.insync.replicas", "", UpToMajority),
        setting("preallocate", "log.preallocate", "false", Flag),
        setting("remote.copy.lag.bytes", "log.remote.copy.lag.bytes", "-1", AtLeast(-1)),
        setting("remote.copy.lag.ms", "log.remote.copy.lag.ms", "0", AtLeast(-1)),
        setting("remote.log.copy.disable", "", "false", Flag),
        setting("remote.log.delete.on.disable", "", "false", Flag),
        setting("remote.storage.enable", "", "false", Flag),
        setting(RETENTION_BYTES, "log.retention.bytes", "-1", AtLeast(i64::MIN)),
        setting(RETENTION_MS, "log.retention.ms", WEEK_MS, AtLeast(-1)),
        setting("segment.bytes", "log.segment.bytes", "67108864", AtLeast(0)),
        setting("segment.index.bytes", "log.index.size.max.bytes", "40960", AtLeast(0)),
        setting("segment.jitter.ms", "log.roll.jitter.ms", "0", AtLeast(0)),
        setting(SEGMENT_MS, "log.roll.ms", WEEK_MS, AtLeast(0)),
        setting("unclean.leader.election.enable", "unclean.leader.election.enable", "false", OneOf(&["false"])),
    ]
};

impl Setting {
    pub fn named(name: &str) -> Result<&'static Self, KafkaError> {
        let found = SETTINGS.iter().find(|setting| setting.name == name);
        found.ok_or_else(|| invalid(format!("a Kore stream has no setting {name:.100}")))
    }

    pub fn default(&self, map: &ClusterMap) -> Name {
        match self.values {
            Values::UpToMajority => majority(map).to_string().into(),
            _ => Name::new_static(self.default),
        }
    }

    pub fn is_list(&self) -> bool {
        matches!(self.values, Values::Policies | Values::List)
    }

    /// Returns Kafka's code for the type of its values.
    pub fn type_code(&self) -> i8 {
        match self.values {
            Values::OneOf(values) if values.contains(&"false") => 1,
            Values::Flag => 1,
            Values::OneOf(_) | Values::Text => 2,
            Values::UpToMajority | Values::Between(..) => 3,
            Values::AtLeast(_) => 5,
            Values::Ratio => 6,
            Values::Policies | Values::List => 7,
        }
    }

    /// Returns the value as the map keeps it, if the setting may have it.
    pub fn check(&self, map: &ClusterMap, value: &str) -> Result<Name, KafkaError> {
        let value = value.trim();
        let is_allowed = match self.values {
            Values::OneOf(values) => values.iter().any(|it| it.eq_ignore_ascii_case(value)),
            Values::AtLeast(least) => value.parse().is_ok_and(|it: i64| it >= least),
            Values::Ratio => value.parse().is_ok_and(|it: f64| (0.0..=1.0).contains(&it)),
            Values::Policies => items(value).all(|policy| matches!(policy, "compact" | "delete")),
            Values::UpToMajority => value.parse().is_ok_and(|it| (1..=majority(map)).contains(&it)),
            Values::Between(least, most) => {
                value.parse().is_ok_and(|it| (least..=most).contains(&it))
            }
            Values::Flag => value.to_ascii_lowercase().parse::<bool>().is_ok(),
            Values::Text | Values::List => true,
        };
        let refusal = || invalid(format!("{}, and not {value:.100}", self.documentation(map)));
        is_allowed.then(|| value.into()).ok_or_else(refusal)
    }

    /// Says which values it may have.
    pub fn documentation(&self, map: &ClusterMap) -> String {
        let allowed = match self.values {
            Values::OneOf(values) => values.join(" or "),
            Values::AtLeast(i64::MIN) => "any whole number".into(),
            Values::AtLeast(least) => format!("{least} or more"),
            Values::Ratio => "0 to 1".into(),
            Values::Policies => "compact, delete or both".into(),
            Values::UpToMajority => format!("up to {}, which is a majority", majority(map)),
            Values::Between(least, most) => format!("{least} to {most}"),
            Values::Flag => "true or false".into(),
            Values::Text | Values::List => "anything".into(),
        };
        format!("in Kore, {} may be {allowed}", self.name)
    }
}

/// Checks a whole list of settings, as a request gives them.
pub fn check_all<'a>(
    map: &ClusterMap,
    asked: impl IntoIterator<Item = (&'a str, Option<&'a str>)>,
) -> Result<TopicConfigs, KafkaError> {
    let check = |(name, value): (&str, Option<&str>)| {
        let value = value.ok_or_else(|| invalid(format!("{name:.100} has no value")))?;
        Ok((name.into(), Setting::named(name)?.check(map, value)?))
    };
    asked.into_iter().map(check).collect::<Result<_, _>>().map(|configs| abridge(map, configs))
}

/// Leaves out the settings that repeat their defaults, if there are very many. A tool that copies a
/// topic names every setting, and the map has no room for that.
pub fn abridge(map: &ClusterMap, mut configs: TopicConfigs) -> TopicConfigs {
    if configs.len() > VERBATIM_SETTINGS_MAX {
        configs
            .retain(|name, value| !Setting::named(name).is_ok_and(|it| it.default(map) == *value));
    }
    configs
}

/// The items of a setting that is a list.
pub fn items(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty())
}

/// The retention that checked settings ask for. As in Kafka, the limits on age and size apply only
/// if the policy includes `delete`.
pub fn retention(configs: &TopicConfigs) -> Retention {
    // In Kafka a 0 plainly asks to keep nothing. The native protocol takes it for a slip.
    const LEAST_AGE: Duration = Duration::from_millis(1);
    let value = |name| {
        let default = || Setting::named(name).map_or("", |setting| setting.default);
        configs.get(name).map_or_else(default, Name::as_str)
    };
    let time = |name| {
        value(name).parse().map_or(Duration::MAX, Duration::from_millis).min(limits::LIFETIME)
    };
    let has_policy = |policy| items(value(CLEANUP_POLICY)).any(|it| it == policy);
    let compaction = has_policy("compact").then(|| Compaction {
        tombstone_age: time(DELETE_RETENTION_MS).max(LEAST_AGE),
        min_lag: time(MIN_COMPACTION_LAG_MS),
        // Kafka compacts only closed segments, so its users set `segment.ms` to hasten compaction.
        max_lag: time(MAX_COMPACTION_LAG_MS).min(time(SEGMENT_MS)),
    });
    if has_policy("delete") {
        Retention {
            age: time(RETENTION_MS).max(LEAST_AGE),
            bytes: value(RETENTION_BYTES).parse().ok().map(|it: u64| it.max(1)),
            compaction,
        }
    } else {
        Retention { compaction, ..Retention::FOR_EVER }
    }
}

impl Topic<'_> {
    /// The settings that do not come from defaults. If a native client has set the retention, that
    /// replaces what Kafka's clients said of it.
    pub fn configs(&self) -> TopicConfigs {
        let mut configs = self.stored_configs().cloned().unwrap_or_default();
        if retention(&configs) != self.stream.retention {
            // Without compaction, a retention says nothing of the settings for that.
            let said = if self.stream.retention.compaction.is_some() { usize::MAX } else { 3 };
            for (name, value) in spell_out(self.stream.retention).into_iter().take(said) {
                if Setting::named(name).is_ok_and(|setting| setting.default == value) {
                    configs.remove(name);
                } else {
                    configs.insert(name.into(), value.into());
                }
            }
        }
        configs
    }

    /// The topic's own limit on the size of a produced record batch.
    pub fn message_bytes_max(&self) -> Option<usize> {
        self.parsed(MAX_MESSAGE_BYTES)
    }

    /// Whether its records get the time of their commit, in place of their producer's.
    pub fn has_log_append_time(&self) -> bool {
        self.parsed(TIMESTAMP_TYPE)
            .is_some_and(|it: String| it.eq_ignore_ascii_case(LOG_APPEND_TIME))
    }

    /// As in Kafka, a topic whose policy lacks `delete` is a table, whose oldest records still count.
    pub fn allows_deleting_records(&self) -> bool {
        let configs = self.configs();
        configs
            .get(CLEANUP_POLICY)
            .is_none_or(|it| it.is_empty() || items(it).any(|it| it == "delete"))
    }

    /// Checks produced records against the topic's own limits on their timestamps and sizes.
    pub fn check_records(&self, records: &[Append], now: Timestamp) -> Result<(), KafkaError> {
        let bound = |name| {
            self.parsed(name).or_else(|| self.parsed(TIMESTAMP_DIFFERENCE_MS)).unwrap_or(u64::MAX)
        };
        let times = now.0.saturating_sub(bound(TIMESTAMP_BEFORE_MS))
            ..=now.0.saturating_add(bound(TIMESTAMP_AFTER_MS));
        let bytes_max = self.parsed(MAX_RECORD_BYTES);
        for Append { event, .. } in records {
            if let Some(Timestamp(time)) = event.created.filter(|it| !times.contains(&it.0)) {
                let why = format!("the timestamp {time} is outside the topic's range, {times:?}");
                return Err(KafkaError::new(Code::InvalidTimestamp, why));
            } else if bytes_max.is_some_and(|most: usize| event.size() > most) {
                let why = format!("a record is over the topic's {MAX_RECORD_BYTES}");
                return Err(KafkaError::new(Code::InvalidRecord, why));
            }
        }
        Ok(())
    }

    fn parsed<T: FromStr>(&self, setting: &str) -> Option<T> {
        self.stored_configs()?.get(setting)?.parse().ok()
    }
}

/// The settings for which [`retention`] gives this one.
fn spell_out(Retention { age, bytes, compaction }: Retention) -> [(&'static str, String); 7] {
    let deletes = age < limits::LIFETIME || bytes.is_some();
    let policy = match compaction {
        None => "delete",
        Some(_) if deletes => "compact,delete",
        Some(_) => "compact",
    };
    let Compaction { tombstone_age, min_lag, max_lag } = compaction.unwrap_or_default();
    let millis = |time: Duration| time.as_millis().to_string();
    [
        (CLEANUP_POLICY, policy.into()),
        (RETENTION_MS, if age < limits::LIFETIME { millis(age) } else { "-1".into() }),
        (RETENTION_BYTES, bytes.map_or("-1".into(), |bytes| bytes.to_string())),
        (DELETE_RETENTION_MS, millis(tombstone_age)),
        (MIN_COMPACTION_LAG_MS, millis(min_lag)),
        (MAX_COMPACTION_LAG_MS, NEVER.into()),
        (SEGMENT_MS, millis(max_lag)),
    ]
}

/// How many replicas have a write on their disks before it is acknowledged.
fn majority(map: &ClusterMap) -> u64 {
    replication_factor(map) as u64 / 2 + 1
}

pub fn invalid(why: impl ToString) -> KafkaError {
    KafkaError::new(Code::InvalidConfig, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_retention_can_be_said_in_settings() {
        let hour = Duration::from_secs(3600);
        let eager = Compaction { tombstone_age: hour, min_lag: 2 * hour, max_lag: 3 * hour };
        assert_eq!(retention(&TopicConfigs::new()), Retention::default());
        for (age, bytes) in [(hour, None), (limits::LIFETIME, None), (limits::LIFETIME, Some(9))] {
            for compaction in [None, Some(Compaction::default()), Some(eager)] {
                let wanted = Retention { age, bytes, compaction };
                let configs = spell_out(wanted).map(|(name, value)| (name.into(), value.into()));
                assert_eq!(retention(&configs.into()), wanted);
            }
        }
    }
}
