//! Streams that are just under their limits, on one node with a tier, and a backup of them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kore_local::{Cluster, Options};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::shell::{Shell, text, until};
use crate::{BACKUPS, TIER, pack};

const EVENTS: u64 = 200;
const VALUE_BYTES: usize = 10_000;
const STREAMS: [&str; 4] = ["on-disk", "tiered", "with-quota", "compacted"];

/// What such an archive holds.
#[derive(Serialize, Deserialize)]
pub struct NearLimits {
    pub backup_name: String,
    /// For each stream, the latest event of each key.
    latest: BTreeMap<String, BTreeMap<String, Value>>,
    /// Whether its release counted events towards their limits as today's does.
    #[serde(default)]
    is_counted: bool,
}

impl NearLimits {
    pub(crate) fn write(options: Options, archive: &Path) -> Result<()> {
        let mut nodes = Cluster::start(options)?;
        let (tier, backups) = (nodes.dir().join(TIER), nodes.dir().join(BACKUPS));
        let (shell, back_up) =
            (Shell::of(&mut nodes), format!("backup create {}", backups.display()));
        shell.init_backups(&backups)?;
        for stream in STREAMS {
            // The tier takes no stream that was ever compacted.
            let flag = if stream == "tiered" { "" } else { "--compact" };
            shell.run(&format!("stream create {stream} --partitions 1 {flag}"))?;
            let (compacts, keys) =
                if stream == "compacted" { (true, 150) } else { (false, EVENTS) };
            shell
                .run(&format!("stream alter {stream} --compact={compacts} --retention forever"))?;
            for n in 0..EVENTS {
                let append =
                    json!({"stream": stream, "key": n.min(keys).to_string(), "value": value(n)});
                shell
                    .run(&format!("batch --file - < {}", json!({"parts": [{"append": append}]})))?;
            }
        }
        // Its checkpoints write every event to a segment.
        shell.run(&back_up)?;
        fs::remove_dir_all(&backups)?;
        shell.init_backups(&backups)?;
        let version = shell.run("cluster version")?[0]["cluster_version"].as_u64();
        let (logs_sizes, is_counted) = (version > Some(6), version > Some(7));
        for stream in STREAMS {
            let bytes = match stream {
                _ if logs_sizes => size_of(&shell, stream)?,
                // Up to cluster version 6, a limit counted objects uncompressed.
                "tiered" => EVENTS * (VALUE_BYTES as u64 + 100),
                // It deleted only whole segments, so it also kept a stream that was a little over.
                "on-disk" => size_of(&shell, stream)? * 3 / 4,
                _ => size_of(&shell, stream)?,
            };
            let flag = if stream == "with-quota" { "--quota" } else { "--retention-bytes" };
            shell.run(&format!("stream alter {stream} {flag} {}", bytes + bytes / 50))?;
        }
        nodes.stop(0);
        fs::create_dir(&tier)?;
        let flags = [format!("--tier={}", tier.display()), "--tier-after=1s".into()];
        nodes.options_mut().flags.extend(flags);
        nodes.restart(0)?;
        nodes.wait_ready()?;
        until("only the tier has it", || Ok(size_of(&shell, "tiered").is_ok_and(|it| it == 0)))?;
        let backup_name = text(&shell.run(&back_up)?[0], "name")?.to_owned();
        let latest = latest_events(&shell)?;
        ensure!(latest.values().all(|it| it.contains_key("0")), "a stream is over its limit");
        nodes.stop(0);
        pack(&Self { backup_name, latest, is_counted }, &nodes, archive)
    }

    /// Checks that no stream has lost an event or is full, that the status names those whose limits do not count
    /// their events, and that a trim or later events free those.
    pub fn check(&self, shell: &Shell) -> Result<()> {
        shell.run("stream create brief --partitions 1 --retention 1s")?;
        shell.run("stream append brief value")?;
        until("retention has run", || {
            Ok(shell.run("stream fetch brief").is_ok_and(|it| it.is_empty()))
        })?;
        for (stream, latest) in latest_events(shell)? {
            ensure!(latest == self.latest[&stream], "{stream} has only {} keys", latest.len());
        }
        shell.run("batch --append with-quota new value")?;
        if self.is_counted {
            return Ok(());
        }
        let named = || -> Result<Vec<Value>> {
            let status = shell.try_run("cluster status")?.lines.pop().context("no status")?;
            let problems = status["problems"].as_array().context("it has problems")?.iter();
            let uncounted = problems.filter(|it| it["kind"] == "uncounted_events");
            Ok(uncounted
                .filter(|it| it["is_compacted"] == false)
                .map(|it| it["stream"].clone())
                .collect())
        };
        until("the status names both", || Ok(named()? == ["on-disk", "tiered"]))?;
        shell.run(&format!("stream trim on-disk --partition 0 --before {EVENTS} --yes"))?;
        until("the trim has ended one", || Ok(named()? == ["tiered"]))?;
        for stream in STREAMS {
            shell.run(&format!("stream alter {stream} --retention-bytes 100"))?;
            // The newest 64 KiB always stay.
            for key in 1..5 {
                let noise =
                    String::from_iter((key * 70..(key + 1) * 70).map(value)).replace('.', "");
                shell.run(&format!("batch --append {stream} new-{key} {noise}"))?;
            }
        }
        for stream in STREAMS.into_iter().filter(|&it| it != "compacted") {
            let oldest = || shell.run(&format!("stream fetch {stream} --limit 1"));
            until("a lower limit frees events", || {
                Ok(oldest().is_ok_and(|it| it[0]["offset"].as_u64() >= Some(EVENTS)))
            })?;
        }
        until("the status names none", || Ok(named()?.is_empty()))?;
        let (now, before) = (&latest_events(shell)?["compacted"], &self.latest["compacted"]);
        ensure!(before.iter().all(|(key, it)| now.get(key) == Some(it)), "a live key is gone");
        Ok(())
    }
}

/// It compresses to about a thirtieth.
fn value(n: u64) -> String {
    let noise =
        (1..40_u64).map(|it| (n * 40 + it).wrapping_pow(9).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    format!("{:.<VALUE_BYTES$}", String::from_iter(noise.map(|it| format!("{it:x}"))))
}

fn size_of(shell: &Shell, stream: &str) -> Result<u64> {
    let lines = shell.run("stream list")?;
    let mut all = lines.iter().flat_map(|it| it["streams"].as_array()).flatten();
    let found = all.find(|it| it["name"] == stream).and_then(|it| it["size_bytes"].as_u64());
    found.with_context(|| format!("no size of {stream} is in {lines:?}"))
}

fn latest_events(shell: &Shell) -> Result<BTreeMap<String, BTreeMap<String, Value>>> {
    let of_stream = |stream: &str| {
        let events = shell.run(&format!("stream fetch {stream}"))?;
        let keyed = events
            .iter()
            .map(|it| Ok((text(it, "key")?.into(), json!([it["offset"], it["value"]]))));
        Ok((stream.into(), keyed.collect::<Result<_>>()?))
    };
    STREAMS.into_iter().map(of_stream).collect()
}
