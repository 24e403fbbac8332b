//! Each library connects with settings that are unusual but sound, and makes some calls.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use kore_local::{Cluster, Options};
use serde_json::{Value, from_value, json};

use super::{ORDERS, PAYMENTS, prepare};
use crate::driver::{Access, Driver, Library};

/// Each case is a script that starts the driver, `"$@"`. It has a directory of its own in `$0`.
const CASES: &[(&str, &str)] = &[
    (
        "credentials may come from pipes",
        r#"exec env KORE_CA=<(cat "$KORE_CA") KORE_TOKEN_FILE=<(echo "$KORE_TOKEN") KORE_TOKEN= "$@""#,
    ),
    (
        "credentials may come from named pipes",
        r#"mkfifo "$0/ca" "$0/token"
        timeout 60 cp "$KORE_CA" "$0/ca" >&- &
        timeout 60 tee "$0/token" <<< "$KORE_TOKEN" >/dev/null &
        exec env KORE_CA="$0/ca" KORE_TOKEN_FILE="$0/token" KORE_TOKEN= "$@""#,
    ),
    ("a token takes the place of its file", r#"exec env KORE_TOKEN_FILE="$0/missing" "$@""#),
    ("the longest timeout is as good as none", r#"exec env KORE_DRIVER_TIMEOUT=Infinity "$@""#),
];

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let options = Options { nodes: 1, partitions: 8, shards: Some(1), ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, secure: true, ..options })?;
    let (_, access) = prepare(&cluster).await?;
    let mut failures = Vec::new();
    for (number, (case, script)) in CASES.iter().enumerate() {
        let check = async |library: &Library| {
            let dir = cluster.dir().join(format!("{}-{number}", library.name));
            let checked = make_calls(library, &access, script, &dir).await;
            checked.with_context(|| format!("{} fails the case: {case}", library.name)).err()
        };
        let errors = join_all(libraries.iter().map(check)).await;
        failures.extend(errors.into_iter().flatten().map(|error| format!("{error:#}")));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("every library takes unusual settings");
    Ok(cluster.check()?)
}

async fn make_calls(library: &Library, access: &Access, script: &str, dir: &Path) -> Result<()> {
    std::fs::create_dir(dir)?;
    let shell = ["bash", "-c", script, &dir.to_string_lossy()].map(String::from);
    let wrapped = Library { command: [&shell[..], &library.command].concat(), ..library.clone() };
    let driver = Driver::start(&wrapped, access).await?.patient();
    let (key, group) = (json!({"table": ORDERS, "key": "order"}), format!("app.{}", library.name));
    for call in [
        json!({"op": "update", "key": key, "batch": {}, "wait_ms": 0}),
        json!({"op": "join", "reader": "a", "stream": PAYMENTS, "group": group, "session_timeout_ms": 10_000}),
        json!({"op": "close", "reader": "a"}),
    ] {
        driver.ok::<Value>(from_value(call)?).await?;
    }
    Ok(())
}
