//! Runs `kore backup follow` while it is killed and its store fails, and picks restore points to check.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use kore_client::Client;
use kore_s3::{S3Server, StoreCondition};
use rand::Rng;
use rand::rngs::StdRng;

use super::command::Kore;
use super::{Taken, main_ends};
use crate::wait;

/// Returns so many points. Each comes after one more fault, while the nodes have their own.
pub(super) async fn take_points(
    kore: &Kore,
    client: &Client,
    servers: &str,
    s3: &S3Server,
    (count, mut rng): (usize, StdRng),
) -> Result<Vec<Taken>> {
    let location = s3.url("follow");
    let words = ["backup", "follow", &location, "--servers", servers, "--timeout=60s"];
    let start = || kore.spawn(&[&words[..], &["--every=300ms", "--base-every=30s"]].concat());
    let (mut follower, mut taken) = (start()?, Vec::new());
    for number in 0..count {
        let main_ends = wait::until("all partitions answer", || main_ends(client)).await?;
        let (since, instant) = (SystemTime::now(), Instant::now());
        let newer = || newest_point(kore, &location, since);
        let time = wait::until("the backup has a new restore point", newer).await?;
        ensure!(follower.try_wait()?.is_none(), "the backup has ended");
        let choice = format!("--at={}", humantime::format_rfc3339_millis(time));
        eprintln!("took restore point {} after {:.1?}", number + 1, instant.elapsed());
        let (location, began) = (location.clone(), instant + time.duration_since(since)?);
        taken.push(Taken { location, summary: choice.clone(), choice, began, main_ends });

        match number % 4 {
            0 => follower.kill().await?,
            1 => s3.set_condition(StoreCondition::LosesAnswers),
            2 => s3.set_condition(StoreCondition::Away),
            _ => s3.set_condition(StoreCondition::Hung),
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(500..4000))).await;
        s3.set_condition(StoreCondition::Well);
        if number % 4 == 0 {
            follower = start()?;
        }
    }
    Ok(taken)
}

/// The time of the newest cut, if that is after `since` and is not the base that began its window.
async fn newest_point(kore: &Kore, location: &str, since: SystemTime) -> Result<SystemTime> {
    let list = kore.run(&["backup", "list", location]).await?;
    let window = list["windows"].as_array().and_then(|it| it.last()).context("it has no base")?;
    let time = humantime::parse_rfc3339(window["to"].as_str().unwrap_or_default())?;
    ensure!(time > since && window["to"] != window["from"], "its last window is {window}");
    Ok(time)
}
