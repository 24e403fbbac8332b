//! The cases of a member's position and membership: seeks, the end, hangs and late joins.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_client::{Client, MemberDescription};
use kore_model::{Append, Batch, Event, Name, Retention, StreamPartition};
use kore_sdk_tests::messages::{
    Done, End, FailureKind, MemberOptions, Op, Polled, Receipt, Record,
};
use kore_wire::NativeGroupRequest;
use parking_lot::Mutex;
use serde_json::{Value, from_value, json};
use tokio::time::sleep;

use super::cases::until;
use super::relayed::Relayed;
use crate::driver::{Driver, Reply};

/// How long a library gets to do what it must not.
const GRACE: Duration = Duration::from_secs(1);

/// A group, and a driver for its members. Its table and its stream have one name, and it has another.
pub struct Members<'a> {
    pub admin: &'a Client,
    pub driver: Driver,
    pub stream: String,
    group: String,
}

pub async fn seek_after_abort(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::after_abort(lab, "retried").await?;
    it.seek("a", 5).await?;
    it.commit_at("a", 5).await?;
    it.expect("a", 5..10).await?;
    it.abort("a").await?;
    it.seek("a", 7).await?;
    it.expect("a", 7..10).await?;
    it.commit_at("a", 10).await
}

pub async fn abort_after_seek(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::after_abort(lab, "undone").await?;
    it.seek("a", 5).await?;
    it.abort("a").await?;
    it.expect("a", 0..10).await
}

pub async fn seek_before_poll(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "unpolled", 1).await?;
    it.append(0, 10).await?;
    it.join("a", MemberOptions::default()).await?;
    it.seek("a", 5).await?;
    it.commit_at("a", 5).await
}

pub async fn seek_past_end(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "beyond", 1).await?;
    it.append(0, 10).await?;
    it.join("a", MemberOptions::default()).await?;
    it.expect("a", 0..10).await?;
    it.seek("a", 50).await?;
    it.commit_at("a", 10).await
}

/// The member that fixed the end never polls, and another takes its place.
pub async fn join_at_end(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "latest", 1).await?;
    it.append(0, 3).await?;
    it.driver.ok::<Done>(it.joining("a", true, MemberOptions::default())).await?;
    let committed = it.committed(0).await?;
    ensure!(committed == 3, "the join returned with the group at {committed}");
    it.append(0, 2).await?;
    it.leave("a").await?;
    it.driver.ok::<Done>(it.joining("b", true, MemberOptions::default())).await?;
    it.expect("b", 3..5).await
}

pub async fn exit_block(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "unfinished", 1).await?;
    it.append(0, 1).await?;
    it.join("a", MemberOptions { auto_commit_ms: Some(50), ..MemberOptions::default() }).await?;
    it.expect("a", 0..1).await?;
    it.driver.ok::<Done>(Op::ExitBlock { reader: "a".into() }).await?;
    ensure!(it.committed(0).await? == 0, "the last poll was committed");
    Ok(())
}

pub async fn failed_offsets(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "unsent", 1).await?;
    it.append(0, 10).await?;
    it.join("a", MemberOptions::default()).await?;
    it.expect("a", 0..10).await?;
    let outage = lab.relay.cut(&it.stream);
    let reply = it.driver.ask::<Done>(Op::CommitOffsets { reader: "a".into() }).await?;
    ensure!(reply.is_err(), "it committed in an outage");
    drop(outage);
    it.driver.ok::<Done>(Op::Rewind { reader: "a".into() }).await?;
    it.expect("a", 0..10).await?;
    it.leave("a").await?;
    ensure!(it.committed(0).await? == 0, "the offsets were committed later");
    Ok(())
}

/// The member loses its partition with events uncommitted, and gets it back.
pub async fn offsets_after_removal(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "regained", 1).await?;
    it.append(0, 4).await?;
    it.join("a", MemberOptions::default()).await?;
    it.expect("a", 0..4).await?;
    it.remove_member().await?;
    it.expect("a", 0..4).await?;
    it.driver.ok::<Done>(Op::CommitOffsets { reader: "a".into() }).await?;
    ensure!(it.committed(0).await? == 4, "it succeeded, and committed nothing");
    it.append(0, 2).await?;
    it.expect("a", 4..6).await?;
    it.commit_at("a", 6).await
}

/// The member gathers the same events twice for one commit, before and after its group is deleted.
pub async fn deleted_group(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "deleted", 1).await?;
    it.append(0, 10).await?;
    it.join("a", MemberOptions::default()).await?;
    it.expect("a", 0..10).await?;
    let heartbeats = lab.relay.cut(&it.stream);
    it.remove_member().await?;
    it.admin.delete_group(&*it.group).await?;
    drop(heartbeats);
    it.expect("a", 0..10).await?;
    let reply = it.commit("a", json!({})).await?;
    ensure!(reply.as_ref().is_err_and(|it| it.reason == "fenced"), "it got {reply:?}");
    it.expect("a", 0..10).await?;
    it.commit_at("a", 10).await
}

pub async fn hung(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "hung", 2).await?;
    it.join("hung", quick_release()).await?;
    let hung = it.only_member().await?;
    it.join("healthy", MemberOptions::default()).await?;
    until("it is removed", async || Ok(it.members().await?.iter().all(|it| it.member != hung)))
        .await?;
    sleep(GRACE).await;
    it.only_member().await?;
    it.share(["hung", "healthy"]).await
}

pub async fn hung_in_stable_group(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "stable", 2).await?;
    it.join("healthy", MemberOptions::default()).await?;
    it.join("hung", quick_release()).await?;
    it.share(["hung", "healthy"]).await?;
    until("the other has every partition", async || {
        it.poll("healthy", 50).await?;
        Ok(matches!(&it.members().await?[..], [only] if only.partitions.len() == 2))
    })
    .await
}

/// Each poll's events take longer than ten release timeouts to handle.
pub async fn slow(lab: &Relayed<'_>) -> Result<()> {
    let it = &Members::new(lab, "plodding", 2).await?;
    for reader in ["a", "b"] {
        it.join(reader, quick_release()).await?;
    }
    it.share(["a", "b"]).await?;
    it.append(0, 1).await?;
    let work = async |reader| {
        let mut calls = 0;
        while it.committed(0).await? == 0 {
            if !it.poll(reader, 100).await?.is_empty() {
                calls += 1;
                ensure!(calls <= 4, "the members keep fencing each other");
                sleep(Duration::from_secs(5)).await;
                _ = it.commit(reader, json!({})).await?;
            }
        }
        Ok(())
    };
    tokio::try_join!(work("a"), work("b")).map(drop)
}

/// A leave has two steps, and must still end before a call that began half a timeout later.
pub async fn leave_in_outage(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "stranded", 1).await?;
    it.append(0, 1).await?;
    it.join("a", MemberOptions { auto_commit_ms: Some(60_000), ..MemberOptions::default() })
        .await?;
    it.expect("a", 0..1).await?;
    it.poll("a", 1).await?;
    let _outage = lab.relay.cut(&it.group);
    let later = async {
        sleep(Duration::from_millis(2500)).await;
        let key = from_value(json!({"table": it.stream, "key": it.group}))?;
        it.driver.ask::<Done>(Op::Get { key }).await
    };
    tokio::select! {
        biased;
        left = it.driver.ask::<Done>(Op::Close { reader: "a".into() }) => drop(left?),
        reply = later => anyhow::bail!("it outlasted a later call, which got {reply:?}"),
    }
    Ok(())
}

/// The join of a process that has died arrives after that of its successor.
pub async fn late_join(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "overtaken", 1).await?;
    let (dead, late) = (lab.driver().await?, lab.relay.hold("overtaken-pod"));
    tokio::select! {
        held = late.until_holding() => held?,
        _ = dead.ask::<Done>(it.joining("a", false, instance("overtaken-pod"))) => {}
    }
    drop(dead);
    it.join("a", instance("overtaken-pod")).await?;
    drop(late);
    sleep(GRACE).await;
    it.append(0, 1).await?;
    it.expect("a", 0..1).await?;
    it.commit_at("a", 1).await
}

/// A static member is removed, and polls again only when it has a successor.
pub async fn late_rejoin(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "succeeded", 1).await?;
    it.join("old", instance("pod")).await?;
    it.remove_member().await?;
    sleep(GRACE).await;
    it.join("new", instance("pod")).await?;
    until("the old one stops", async || {
        let reply = it.driver.ask::<Polled>(Op::Poll { reader: "old".into(), wait_ms: 50 }).await?;
        Ok(reply.is_err_and(|it| it.reason == "instance_replaced"))
    })
    .await?;
    it.append(0, 1).await?;
    it.expect("new", 0..1).await
}

fn quick_release() -> MemberOptions {
    MemberOptions { release_timeout_ms: Some(300), ..MemberOptions::default() }
}

fn instance(name: &str) -> MemberOptions {
    MemberOptions { instance: Some(name.into()), ..MemberOptions::default() }
}

impl<'a> Members<'a> {
    pub async fn new(lab: &Relayed<'a>, case: &str, partitions: u32) -> Result<Self> {
        let (stream, group) = (format!("{case}.events"), format!("{case}.group"));
        lab.admin.create_table(&*stream).await?;
        lab.admin.create_stream(&*stream, Some(partitions), Retention::default()).await?;
        Ok(Self { admin: lab.admin, driver: lab.driver().await?, stream, group })
    }

    /// Member `a` has polled ten events, and their batch has been aborted.
    pub async fn after_abort(lab: &Relayed<'a>, case: &str) -> Result<Self> {
        let it = Self::new(lab, case, 1).await?;
        it.append(0, 10).await?;
        it.join("a", MemberOptions::default()).await?;
        it.expect("a", 0..10).await?;
        it.abort("a").await?;
        Ok(it)
    }

    pub async fn append(&self, partition: u32, count: usize) -> Result<()> {
        let (stream, partition) = (self.stream.as_str().into(), Some(StreamPartition(partition)));
        let events = vec![Append { stream, partition, event: Event::new("key", "debit") }; count];
        Ok(self.admin.commit(Batch { events, ..Batch::new() }).await.map(drop)?)
    }

    fn joining(&self, reader: &str, from_end: bool, options: MemberOptions) -> Op {
        let (reader, stream, group) = (reader.into(), self.stream.clone(), self.group.clone());
        Op::Join { reader, stream, group, session_timeout_ms: 30_000, from_end, options }
    }

    pub async fn join(&self, reader: &str, options: MemberOptions) -> Result<()> {
        self.driver.ok::<Done>(self.joining(reader, false, options)).await.map(drop)
    }

    pub async fn leave(&self, reader: &str) -> Result<()> {
        self.driver.ok::<Done>(Op::Close { reader: reader.into() }).await.map(drop)
    }

    pub async fn poll(&self, reader: &str, wait_ms: u64) -> Result<Vec<Record>> {
        Ok(self.driver.ok::<Polled>(Op::Poll { reader: reader.into(), wait_ms }).await?.records)
    }

    /// The member's next events must be exactly these.
    async fn expect(&self, reader: &str, offsets: std::ops::Range<u64>) -> Result<()> {
        let (wanted, got) = (Vec::from_iter(offsets), Mutex::new(Vec::new()));
        until("the events come", async || {
            let records = self.poll(reader, 100).await?;
            let mut got = got.lock();
            got.extend(records.iter().map(|it| it.offset));
            ensure!(wanted.starts_with(&got), "it got {got:?}, and not {wanted:?}");
            Ok(*got == wanted)
        })
        .await
    }

    async fn seek(&self, reader: &str, offset: u64) -> Result<()> {
        self.driver
            .ok::<End>(Op::Seek { reader: reader.into(), partition: 0, offset })
            .await
            .map(drop)
    }

    pub async fn commit(&self, reader: &str, batch: Value) -> Result<Reply<Receipt>> {
        self.driver.ask(Op::Commit { batch: from_value(batch)?, reader: Some(reader.into()) }).await
    }

    /// A commit must succeed, and leave the group at this offset.
    async fn commit_at(&self, reader: &str, offset: u64) -> Result<()> {
        let (reply, committed) = (self.commit(reader, json!({})).await?, self.committed(0).await?);
        ensure!(
            reply.is_ok() && committed == offset,
            "the group is at {committed}, after {reply:?}"
        );
        Ok(())
    }

    pub fn false_condition(&self) -> Value {
        json!({"kind": "present", "key": {"table": self.stream, "key": "missing"}})
    }

    async fn abort(&self, reader: &str) -> Result<()> {
        let reply = self.commit(reader, json!({"conditions": [self.false_condition()]})).await?;
        ensure!(
            reply.as_ref().is_err_and(|it| it.kind == FailureKind::Aborted),
            "it got {reply:?}"
        );
        Ok(())
    }

    pub async fn committed(&self, partition: u32) -> Result<u64> {
        let offsets = self.admin.committed_offsets(&*self.group).await?;
        Ok(offsets.iter().find(|(of, _)| of.partition.0 == partition).map_or(0, |(_, it)| it.0))
    }

    pub async fn members(&self) -> Result<Vec<MemberDescription>> {
        Ok(self.admin.describe_group(&*self.group).await?.description.members)
    }

    async fn only_member(&self) -> Result<Name> {
        let members = <[_; 1]>::try_from(self.members().await?).ok();
        members.map(|[only]| only.member).context("the group has not exactly one member")
    }

    pub async fn remove_member(&self) -> Result<()> {
        self.remove(self.only_member().await?).await
    }

    /// To the member, this is as if its session had timed out.
    pub async fn remove(&self, member: Name) -> Result<()> {
        let group = self.group.as_str().into();
        Ok(self.admin.call_group(&group, NativeGroupRequest::Leave(member)).await.map(drop)?)
    }

    /// Polls until each of the two has one partition.
    async fn share(&self, readers: [&str; 2]) -> Result<()> {
        until("they share the partitions", async || {
            for reader in readers {
                self.poll(reader, 50).await?;
            }
            Ok(self.members().await?.iter().map(|it| it.partitions.len()).eq([1, 1]))
        })
        .await
    }
}
