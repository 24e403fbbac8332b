//! A library sends an overloaded Raft group only the share of calls that it takes, and all calls to the others.
//! It holds the rest until the overload ends, and fails them at once only when that has outlasted their timeout.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_model::{RaftGroupId, Response, Share, Ticket, UnknownOutcome};
use kore_sdk_tests::messages::{FailureKind, Found, Key, Op};
use serde_json::{Value, from_value, json};

use super::scripted::{self, NODES, ScriptedCluster};
use crate::driver::{Driver, Library};

const OVERLOADED: RaftGroupId = RaftGroupId(3);
/// The group's second partition, and one of a group that is well.
const LIMITED: u32 = OVERLOADED.0 + NODES;
const FREE: u32 = 0;
const SHARE: Share = Share(200);
/// The counts below are over seven standard deviations from their means.
const CALLS: usize = 500;
/// A share lapses, so a library that is held up may send a call without a ticket.
const TRIES: usize = 20;

pub async fn run(libraries: &[Library]) -> Result<()> {
    scripted::for_each(libraries, "an overloaded group gets only its share", case).await
}

async fn case(cluster: &ScriptedCluster, driver: &Driver) -> Result<()> {
    let (mut limited, mut free) = (cluster.keys(LIMITED), cluster.keys(FREE));
    let (mut limited, mut free) =
        (|| limited.next().expect("endless"), || free.next().expect("endless"));
    let probe = Probe { cluster, driver, key: free() };
    let refusal = Response::NotAttempted(Share::REFUSAL);

    // No response renews the share while a call is held, so it lapses. Each call meets another group's
    // overload, which has only just begun.
    let key_of = |group: u32| cluster.keys(group).next().expect("endless");
    let mut was_held = false;
    for group in 4..NODES {
        probe.announce(RaftGroupId(group), Share(999)).await?;
        *cluster.answers.lock() = vec![refusal.clone(), Response::Row(None)];
        driver.ok::<Found>(Op::Get { key: key_of(group) }).await?;
        was_held = cluster.tickets.lock().last() == Some(&Some(Ticket::LAST));
        if was_held {
            break;
        }
    }
    ensure!(was_held, "a call that a node had refused was not sent again with the last ticket");
    for group in [1, 2] {
        probe.announce(RaftGroupId(group), Share(1)).await?;
        driver.ok::<Value>(puts([key_of(group), free()])?).await?;
        let tickets = cluster.tickets.lock().clone();
        ensure!(tickets.len() == 1, "a held batch was sent with {tickets:?}");
    }

    probe.announce(OVERLOADED, SHARE).await?;
    let failed = probe.sends("gets", 35..=165, || Ok(Op::Get { key: limited() })).await?;
    ensure!(failed > 0, "it still held calls when the overload had outlasted their timeout");
    probe.sends("batches", 220..=380, || puts([limited(), free()])).await?;
    probe.sends("batches from another home", 220..=380, || puts([free(), limited()])).await?;
    probe.sends("other gets", CALLS..=CALLS, || Ok(Op::Get { key: free() })).await?;
    probe.sends("other batches", CALLS..=CALLS, || puts([free(), free()])).await?;

    // Every batch draws a ticket within this share.
    *cluster.shares.lock() = vec![(OVERLOADED, Share(999))];
    let mut copies = 0;
    for _ in 0..TRIES {
        let (kind, tickets) =
            probe.fails(vec![refusal.clone()], puts([limited(), free()])?).await?;
        ensure!(kind == FailureKind::NotAttempted, "a refusal gave {kind:?} after {tickets:?}");
        copies = tickets.len();
        if copies == 1 {
            break;
        }
    }
    ensure!(copies == 1, "under a lasting overload, a refused batch had {copies} copies");
    let mut went_first = false;
    for _ in 0..TRIES {
        let answers = vec![Response::Unknown(UnknownOutcome::Interrupted), refusal.clone()];
        let (kind, tickets) = probe.fails(answers, puts([limited(), free()])?).await?;
        ensure!(kind == FailureKind::Unknown, "a refused retry made an unknown outcome {kind:?}");
        went_first = tickets.len() > 1 && tickets[1] == Some(Ticket::FIRST);
        if went_first {
            break;
        }
    }
    ensure!(went_first, "the retry of a batch that may have run did not get the first ticket");

    probe.announce(OVERLOADED, Share(1)).await?;
    cluster.shares.lock().clear();
    tokio::time::sleep(Duration::from_millis(600)).await;
    probe
        .sends("gets after the share has lapsed", CALLS..=CALLS, || Ok(Op::Get { key: limited() }))
        .await?;
    Ok(())
}

fn puts(keys: [Key; 2]) -> Result<Op> {
    let writes = keys.map(|key| json!({"kind": "put", "key": key, "value": "paid"}));
    Ok(from_value(json!({"op": "commit", "batch": {"writes": writes}}))?)
}

struct Probe<'a> {
    cluster: &'a ScriptedCluster,
    driver: &'a Driver,
    /// No share limits it.
    key: Key,
}

impl Probe<'_> {
    async fn announce(&self, group: RaftGroupId, share: Share) -> Result<()> {
        *self.cluster.shares.lock() = vec![(group, share)];
        self.renew_share().await
    }

    async fn renew_share(&self) -> Result<()> {
        self.cluster.answers.lock().clear();
        self.driver.ok::<Found>(Op::Get { key: self.key.clone() }).await?;
        self.cluster.tickets.lock().clear();
        Ok(())
    }

    /// Makes the calls, and checks how many are sent at once. The rest must be held, or fail as busy.
    /// Returns how many failed.
    async fn sends(
        &self,
        what: &str,
        due: RangeInclusive<usize>,
        mut call: impl FnMut() -> Result<Op>,
    ) -> Result<usize> {
        let (mut sent, mut with_ticket, mut failed) = (0, 0, 0);
        for _ in 0..CALLS {
            self.renew_share().await?;
            let reply = self.driver.ask::<Value>(call()?).await?;
            let tickets = self.cluster.tickets.lock().clone();
            failed += usize::from(reply.is_err());
            match reply {
                Ok(_) if tickets == [Some(Ticket::LAST)] => continue,
                Ok(_) => sent += 1,
                Err(it) => ensure!(
                    it.kind == FailureKind::NotAttempted
                        && it.reason == "busy"
                        && tickets.is_empty(),
                    "one of the {what} failed with {it:?}, after {tickets:?}"
                ),
            }
            ensure!(tickets.iter().flatten().all(|&it| SHARE.admits(it)), "it sent {tickets:?}");
            with_ticket += tickets.iter().flatten().count();
        }
        ensure!(due.contains(&sent), "it sent {sent} of {CALLS} {what}");
        let has_tickets = if sent < CALLS { with_ticket > sent / 2 } else { with_ticket == 0 };
        ensure!(has_tickets, "{with_ticket} of {sent} {what} had a ticket");
        Ok(failed)
    }

    /// Returns how the call fails when it gets these answers, and the tickets of its copies.
    async fn fails(
        &self,
        answers: Vec<Response>,
        call: Op,
    ) -> Result<(FailureKind, Vec<Option<Ticket>>)> {
        self.renew_share().await?;
        *self.cluster.answers.lock() = answers;
        let Err(failure) = self.driver.ask::<Value>(call).await? else {
            anyhow::bail!("it succeeded")
        };
        Ok((failure.kind, self.cluster.tickets.lock().clone()))
    }
}
