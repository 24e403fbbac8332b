//! The flags that set a stream's retention and its quota.

use std::time::Duration;

use bytesize::ByteSize;
use humantime::{DurationError, format_duration, parse_duration};
use kore_model::{Retention, StreamQuota, limits};

const FOR_EVER: &str = "forever";

#[derive(clap::Args)]
pub struct RetentionFlags {
    /// Keep events at least this long, or `forever` [default for a new stream: 7d, or `forever` if
    /// it is compacted]
    #[arg(long, value_name = "TIME", value_parser = parse_age)]
    retention: Option<Duration>,
    /// Unless a partition would then hold more than this, such as 500MiB, or `none`. It deletes
    /// nothing of a compacted stream
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    retention_bytes: Option<ByteLimit>,
    /// Also remove an event once a later one has its key. The stream's offsets then have gaps
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true")]
    compact: Option<bool>,
    /// Refuse its new events while the whole stream takes this much disk, such as 50GiB, or `none`.
    /// A quota deletes nothing
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    quota: Option<ByteLimit>,
}

#[derive(Clone, Copy)]
struct ByteLimit(Option<u64>);

impl RetentionFlags {
    pub fn quota(&self) -> Option<StreamQuota> {
        self.quota.map(|limit| StreamQuota(limit.0))
    }

    pub fn for_new_stream(&self) -> Retention {
        self.over(if self.compact == Some(true) {
            Retention::FOR_EVER
        } else {
            Retention::default()
        })
    }

    /// Returns `old` with what the flags change.
    pub fn over(&self, old: Retention) -> Retention {
        let compaction = |is_on: bool| is_on.then(|| old.compaction.unwrap_or_default());
        Retention {
            // An earlier release may have stored a 0, which is now refused.
            age: self.retention.unwrap_or(old.age.max(Duration::from_millis(1))),
            bytes: self.retention_bytes.map_or(old.bytes.map(|it| it.max(1)), |limit| limit.0),
            compaction: self.compact.map_or(old.compaction, compaction),
        }
    }
}

pub fn format_age(age: Duration) -> String {
    if age < limits::LIFETIME { format_duration(age).to_string() } else { FOR_EVER.into() }
}

fn parse_age(text: &str) -> Result<Duration, DurationError> {
    if text == FOR_EVER { Ok(limits::LIFETIME) } else { parse_duration(text) }
}

fn parse_limit(text: &str) -> Result<ByteLimit, String> {
    let size = (text != "none").then(|| text.parse::<ByteSize>()).transpose()?;
    Ok(ByteLimit(size.map(|it| it.as_u64())))
}
