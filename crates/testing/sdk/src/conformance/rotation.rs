//! The token and the certificate authority are replaced under running clients, by the steps of
//! `docs/security.md`. No call may fail, and no tail or group member may end or miss an event.
//! Another user's token must not be taken.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::{Client, UserChange};
use kore_control::{Grant, Quotas, Token};
use kore_local::{Cluster, Options};
use kore_model::Retention;
use kore_sdk_tests::messages::{Done, Op, Polled, Receipt};
use kore_tls::{CA_CERTIFICATE, CertificateAuthority, NODE_CERTIFICATE, NODE_KEY};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::cases::until;
use super::{ORDERS, PARTITIONS, now_ms, prepare};
use crate::driver::{Access, Driver, GivenToken, Library};

/// The user's token, in the file that the drivers are given.
pub struct TokenFile {
    path: PathBuf,
    token: Token,
}

impl TokenFile {
    /// Changes `access` to name the file in place of the token.
    pub fn create(cluster: &Cluster, access: &mut Access) -> Result<Self> {
        let (_, given) = access.login.as_mut().context("the cluster is secured")?;
        let path = cluster.dir().join("app.token");
        let GivenToken::Text(text) = std::mem::replace(given, GivenToken::File(path.clone()))
        else {
            anyhow::bail!("the token is in a file already");
        };
        fs::write(&path, &text)?;
        Ok(Self { path, token: Token::from(&*text) })
    }

    /// Revoking the old token closes every connection of the drivers.
    pub async fn rotate(&mut self, admin: &Client) -> Result<()> {
        let (new, _) = admin.create_token("app").await?;
        fs::write(&self.path, format!("{}\n", new.expose()))?;
        let old = std::mem::replace(&mut self.token, new);
        admin.alter_user("app", UserChange::RevokeToken(old.hash().id())).await?;
        Ok(())
    }
}

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let options = Options { partitions: PARTITIONS, shards: Some(1), ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, secure: true, ..options })?;
    let (admin, mut access) = prepare(&cluster).await?;
    let mut token = TokenFile::create(&cluster, &mut access)?;
    let drivers = try_join_all(libraries.iter().map(|it| Driver::start(it, &access))).await?;
    let (rounds, is_over) = (vec![Cell::new(0); drivers.len()], Cell::new(false));
    let working = drivers.iter().zip(&rounds).map(|(it, done)| work(it, &admin, done, &is_over));
    let rotating = async {
        for _ in 0..5 {
            all_go_on(&rounds).await?;
            token.rotate(&admin).await?;
        }
        all_go_on(&rounds).await?;
        replace_authority(&cluster).await?;
        for node in 0..cluster.nodes() {
            if node == 2 {
                // As in the middle of a rewrite. The clients have read the new files by now.
                fs::write(cluster.ca_file(), "")?;
                fs::remove_file(&token.path)?;
            }
            cluster = restart(cluster, node).await?;
            let is_healthy = async || Ok(admin.status().await.health().can_stop_any_node());
            until("it is healthy", is_healthy).await?;
            all_go_on(&rounds).await?;
        }
        is_over.set(true);
        Ok(cluster)
    };
    let (_, mut cluster) =
        tokio::try_join!(try_join_all(working), rotating).context("while credentials rotate")?;
    println!("every library goes on while its token and its authority are replaced");
    offer_another_user(&drivers, &admin, &mut token).await.context("with another user's token")?;
    println!("no library sends a batch again as another user");
    Ok(cluster.check()?)
}

/// The other user has every right that the batch needs, so only the library keeps it from running again.
async fn offer_another_user(
    drivers: &[Driver],
    admin: &Client,
    file: &mut TokenFile,
) -> Result<()> {
    let first_sent = now_ms();
    let pay = async |driver: &Driver| {
        let name = format!("once.{}", driver.name);
        let id = json!({"chosen": name, "keep_ms": 3_600_000, "first_sent_ms": first_sent});
        let add =
            json!({"kind": "add", "key": {"table": ORDERS, "key": name}, "delta": 1, "floor": 0});
        let op = json!({"op": "commit", "batch": {"id": id, "writes": [add]}});
        let reply = driver.ask::<Receipt>(serde_json::from_value(op)?).await?;
        let is_once = reply.as_ref().map_or(true, |it| it.writes[0].sum == Some(1));
        ensure!(is_once, "{} has paid twice", driver.name);
        Ok(reply.is_ok())
    };
    let until_all = async |what: &str, is_paid: bool| {
        let each = |it| until(what, async move || Ok(pay(it).await? == is_paid));
        try_join_all(drivers.iter().map(each)).await
    };
    until_all("it has paid", true).await?;
    let grants = Grant::parse(&format!("read,write:table:{ORDERS}"))?;
    let (other, _) = admin.create_user("app_2", grants, Quotas::default()).await?;
    fs::write(&file.path, other.expose())?;
    admin.alter_user("app", UserChange::RevokeToken(file.token.hash().id())).await?;
    for _ in 0..3 {
        until_all("it is refused", false).await?;
    }
    (file.token, _) = admin.create_token("app").await?;
    fs::write(&file.path, file.token.expose())?;
    until_all("it has its outcome again", true).await.map(drop)
}

/// It leaves this task free, so that the load goes on.
pub async fn restart(mut cluster: Cluster, node: usize) -> Result<Cluster> {
    let restart = move || {
        cluster.stop(node);
        cluster.restart(node).and_then(|()| cluster.wait_ready()).map(|()| cluster)
    };
    Ok(spawn_blocking(restart).await??)
}

async fn replace_authority(cluster: &Cluster) -> Result<()> {
    let new = cluster.dir().join("new");
    let authority = CertificateAuthority::create(&new)?;
    let dirs = Vec::from_iter((0..cluster.nodes()).map(|it| cluster.node_certs_dir(it)));
    // A node looks at its files every second, and says nothing of having done so to a client.
    let reloads = |dir| {
        let log = fs::read_to_string(cluster.log_file(dir));
        log.map(|it| it.matches("reloaded the certificates").count())
    };
    let await_reloads = async |count| {
        let all = async || Ok((0..dirs.len()).all(|it| reloads(it).is_ok_and(|it| it >= count)));
        until("the nodes have reloaded", all).await
    };
    let trust = |text: String| {
        let mut all = dirs.iter().cloned().chain([cluster.certs_dir()]);
        all.try_for_each(|dir| {
            fs::write(dir.join("next"), &text)?;
            fs::rename(dir.join("next"), dir.join(CA_CERTIFICATE))
        })
    };
    let alone = fs::read_to_string(new.join(CA_CERTIFICATE))?;
    trust(fs::read_to_string(cluster.ca_file())? + &alone)?;
    await_reloads(1).await?;
    for (node, dir) in dirs.iter().enumerate() {
        let (host, _) = cluster.address(node).rsplit_once(':').context("it has a port")?;
        authority.issue_node(&new.join("node"), &[host.into()], Duration::MAX)?;
        for name in [NODE_KEY, NODE_CERTIFICATE] {
            fs::copy(new.join("node").join(name), dir.join(name))?;
        }
    }
    await_reloads(2).await?;
    trust(alone)?;
    await_reloads(3).await
}

/// Waits until each driver has done more rounds of its [`work`].
pub async fn all_go_on(rounds: &[Cell<u64>]) -> Result<()> {
    let before = rounds.to_vec();
    let has_gone_on = |(now, then): (&Cell<u64>, &Cell<u64>)| now.get() > then.get() + 2;
    until("all go on", async || Ok(rounds.iter().zip(&before).all(has_gone_on))).await
}

/// In each round it commits an event to every partition, and reads them by a tail and as a member.
pub async fn work(
    driver: &Driver,
    admin: &Client,
    done: &Cell<u64>,
    is_over: &Cell<bool>,
) -> Result<()> {
    let name = format!("app.{}", driver.name);
    admin.create_stream(&name, None, Retention::default()).await?;
    let op = |op: Value| serde_json::from_value::<Op>(op);
    driver.ok::<Done>(op(json!({"op": "tail", "reader": "tail", "stream": name}))?).await?;
    let join = json!({"op": "join", "reader": "member", "stream": name, "group": name, "session_timeout_ms": 30_000});
    driver.ok::<Done>(op(join)?).await?;
    let add = json!({"kind": "add", "key": {"table": ORDERS, "key": name}, "delta": 1, "floor": 0});
    while !is_over.get() {
        let round = done.get();
        let events = (0..PARTITIONS).map(|it| json!({"stream": name, "partition": it}));
        let batch = json!({"writes": [add], "events": Vec::from_iter(events)});
        let receipt: Receipt = driver.ok(op(json!({"op": "commit", "batch": batch}))?).await?;
        ensure!(receipt.writes[0].sum == Some(round as i64 + 1), "{name} got {receipt:?}");
        for reader in ["tail", "member"] {
            let left = Cell::new(PARTITIONS as usize);
            let has_all = async || {
                let poll = Op::Poll { reader: reader.into(), wait_ms: 1000 };
                let Polled { records } = driver.ok(poll).await?;
                ensure!(records.iter().all(|it| it.offset == round), "it read {records:?}");
                left.set(left.get().checked_sub(records.len()).context("an event came twice")?);
                Ok(left.get() == 0)
            };
            until("it has read all", has_all)
                .await
                .with_context(|| format!("{name}'s {reader}"))?;
        }
        driver.ok::<Value>(Op::CommitOffsets { reader: "member".into() }).await?;
        done.set(round + 1);
        sleep(Duration::from_millis(1)).await;
    }
    Ok(())
}
