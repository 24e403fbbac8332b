//! What the old release printed for each command that reads, and how a later one may differ.
//!
//! - It may add fields, and word its errors differently.
//! - It may list other sizes for tables and streams, which include what was written after the report.
//! - It may report a cancelled ID of the caller's own as too old.
//! - It may list a group's partitions that have neither an offset nor a member, and add their lag.
//! - It may end a TTL later, by up to the time since the report, but never sooner.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::shell::{ABORTED, NOT_ATTEMPTED, Printed, Shell};

const MAY_DIFFER: [&str; 3] = ["error", "advice", "size_bytes"];
/// An expiry is given by the cluster's time, which may be this far from the machine's.
const CLOCK_ERROR: Duration = Duration::from_secs(10);
/// How far behind the writer's clock the cluster's was at most, with some slack.
const REPORT_BEHIND_MAX: Duration = Duration::from_secs(2 * 3600);

#[derive(Serialize, Deserialize)]
pub struct Report {
    made: SystemTime,
    commands: Vec<(String, Printed)>,
}

impl Report {
    pub fn make(shell: &Shell, commands: &[String]) -> Result<Self> {
        let ask = |command: &String| {
            let printed = shell.try_run(command)?;
            ensure!(
                [0, ABORTED, NOT_ATTEMPTED].contains(&printed.code)
                    || is_cancellation(command, &printed),
                "`kore {command}` failed: {printed:?}"
            );
            Ok((command.clone(), printed))
        };
        let commands = commands.iter().map(ask).collect::<Result<_>>()?;
        Ok(Self { made: SystemTime::now(), commands })
    }

    /// `now` is the date by the nodes' clocks.
    pub fn check(&self, shell: &Shell, now: SystemTime) -> Result<()> {
        self.compare(shell, now.duration_since(self.made).unwrap_or_default() + REPORT_BEHIND_MAX)
    }

    /// Also requires that no TTL ends later.
    pub fn check_exactly(&self, shell: &Shell) -> Result<()> {
        self.compare(shell, CLOCK_ERROR)
    }

    fn compare(&self, shell: &Shell, late_max: Duration) -> Result<()> {
        // A retry that gives its first send must find the outcome that was stored without one.
        let dated = self.commands.iter().filter_map(|(command, old)| {
            let rest = command.strip_prefix("batch --request-id")?;
            Some((format!("batch {FIRST_SENT} --request-id{rest}"), old))
        });
        for (command, old) in self.commands.iter().map(|(it, old)| (it.clone(), old)).chain(dated) {
            let command = &command;
            let ask = if old.code == NOT_ATTEMPTED { Shell::try_run } else { Shell::insist };
            let (old, new) =
                (essence(command, old.clone()), essence(command, ask(shell, command)?));
            if is_cancellation(command, &old) && is_cancellation(command, &new) {
                continue;
            }
            ensure!(
                (old.code, old.lines.len()) == (new.code, new.lines.len()),
                "`kore {command}` printed\n{new:?}\nand the old release\n{old:?}"
            );
            for (old, new) in old.lines.iter().zip(&new.lines) {
                ensure!(
                    agrees(old, new, late_max),
                    "`kore {command}` printed\n{new}\nand the old release\n{old}"
                );
            }
        }
        Ok(())
    }
}

/// It is before any fixture was made, and within the decades for which they keep their IDs.
pub(crate) const FIRST_SENT: &str = "--first-sent 2025-01-01T00:00:00Z";

fn is_cancellation(command: &str, printed: &Printed) -> bool {
    command.starts_with("batch inspect")
        && command.ends_with("-cancelled")
        && printed.is_cancelled()
}

/// Leaves out what two replicas may rightly differ in. An export's rows are in no order, and each
/// replica compacts a stream by itself.
fn essence(command: &str, mut printed: Printed) -> Printed {
    if command.starts_with("stream fetch") && command.ends_with("compacted") && printed.code == 0 {
        let events = printed.lines.into_iter().map(|event| (event["key"].to_string(), event));
        let latest = BTreeMap::from_iter(events).into_values();
        printed.lines = latest.filter(|event| !event["value"].is_null()).collect();
    }
    if command.starts_with("table export") && printed.code == 0 {
        printed.lines.sort_by_key(|row| (row["key"].to_string(), row["routing_key"].to_string()));
    }
    if command.starts_with("group describe") && printed.code == 0 {
        printed.lines.iter_mut().for_each(leave_out_unread_partitions);
    }
    printed
}

fn leave_out_unread_partitions(group: &mut Value) {
    let Some(partitions) = group["partitions"].as_array_mut() else { return };
    let unread = partitions.extract_if(.., |it| it["position"].is_null() && it["member"].is_null());
    let their_lag: i64 = unread.filter_map(|it| it["lag"].as_i64()).sum();
    group["lag"] = group["lag"].as_i64().map(|lag| lag - their_lag).into();
}

fn agrees(old: &Value, new: &Value, late_max: Duration) -> bool {
    match (old, new) {
        (Value::Object(old), Value::Object(new)) => old.iter().all(|(name, old)| {
            let Some(new) = new.get(name) else { return false };
            match (name.as_str(), date(old), date(new)) {
                (name, ..) if MAY_DIFFER.contains(&name) => true,
                ("expires", Some(old), Some(new)) => {
                    (old - CLOCK_ERROR..=old + late_max).contains(&new)
                }
                _ => agrees(old, new, late_max),
            }
        }),
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(a, b)| agrees(a, b, late_max))
        }
        _ => old == new,
    }
}

fn date(value: &Value) -> Option<SystemTime> {
    humantime::parse_rfc3339(value.as_str()?).ok()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_new_field_other_wording_another_size_or_a_later_expiry_is_allowed() {
        let row = |value, expires| json!({"rows": [{"value": value, "expires": expires}]});
        let old = row("1", json!("2077-01-08T01:00:00Z"));
        let is_allowed = |new: Value| agrees(&old, &new, Duration::from_secs(3600));
        assert!(is_allowed(row("1", json!("2077-01-08T01:30:00Z"))));
        assert!(!is_allowed(row("1", json!("2077-01-08T00:59:00Z"))));
        assert!(!is_allowed(row("1", json!("2077-01-08T02:01:00Z"))));
        assert!(!is_allowed(row("1", Value::Null)));
        assert!(!is_allowed(row("2", json!("2077-01-08T01:00:00Z"))));
        assert!(!is_allowed(json!({"rows": []})) && !is_allowed(json!({})));
        assert!(agrees(&json!({"size_bytes": 1}), &json!({"size_bytes": 2}), Duration::ZERO));
        assert!(agrees(&json!({"error": "a"}), &json!({"error": "b", "new": 1}), Duration::ZERO));
    }
}
