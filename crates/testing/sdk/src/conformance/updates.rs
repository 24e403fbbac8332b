//! An update reports only an abort that holds at one instant with the rows that it decided on.

use std::pin::pin;

use anyhow::{Result, bail, ensure};
use kore_model::{Batch, Key, Retention, limits};
use kore_sdk_tests::messages::{self, Op, Receipt};
use serde_json::{Value, from_value, json};

use super::relayed::Relayed;
use crate::driver::{Driver, Reply};

const TABLE: &str = "holds";
const STREAM: &str = "taken";

/// The update reads a hold as absent. The hold is there when its batch runs, and has gone by its next read.
pub async fn key_comes_and_goes(it: &Relayed<'_>) -> Result<()> {
    it.admin.create_table(TABLE).await?;
    it.admin.create_stream(STREAM, None, Retention::default()).await?;
    let (driver, admin) = (it.unhurried_driver().await?, it.direct_client().await?);
    // An event puts the batch's home with the hold. The home votes last, so the balance is blamed.
    let catalog = &it.admin.describe().await?.catalog;
    let partition = |name: &str| catalog.partition_of_key(name.as_bytes());
    let mut names = (0..).map(|n| format!("hold/{n}"));
    let hold = names.find(|it| partition(it) != partition("balance")).expect("names never end");
    let (hold_key, balance_key) = (Key::new(TABLE, hold.clone()), Key::new(TABLE, "balance"));
    let set = async |hold: Option<&'static str>, balance: Option<&'static str>| {
        let write = |batch: Batch, key: &Key, value| match value {
            Some(value) => batch.put(key.clone(), value),
            None => batch.delete(key.clone()),
        };
        admin.commit(write(write(Batch::new(), &hold_key, hold), &balance_key, balance)).await
    };
    let key = |name: &str| json!({"table": TABLE, "key": name});
    let debit = json!({"kind": "add", "key": key("balance"), "delta": -10, "floor": 0});
    let expect = |kind| json!({"kind": kind, "key": key("balance"), "value": "10"});
    let (ten, least, commits) = (Some("10"), Some("-9223372036854775808"), Value::Null);
    let reason = |reason| json!({"reason": reason});
    // The part that fails, the balance with the hold and after it, and what the update must report.
    let cases = [
        (debit.clone(), Some("0"), ten, commits.clone()),
        (debit.clone(), Some("0"), Some("+9"), json!({"reason": "out_of_bounds", "current": 9})),
        (debit.clone(), Some("1"), None, json!({"reason": "out_of_bounds", "current": 0})),
        (debit.clone(), Some("frozen"), ten, commits.clone()),
        (debit.clone(), Some("0"), Some("1_0"), reason("not_a_counter")),
        (debit.clone(), least, ten, commits.clone()),
        (debit, least, least, reason("overflow")),
        (expect("value"), Some("0"), ten, commits.clone()),
        (expect("value"), Some("0"), None, json!({"found": "absent"})),
        (expect("present"), None, ten, commits.clone()),
        (expect("absent"), ten, None, commits),
        (expect("absent"), ten, Some("7"), json!({"found": "present", "value": "7"})),
    ];
    for (part, during, after, expected) in cases {
        set(None, after).await?;
        let put = json!({"kind": "put", "key": key(&hold), "value": "taken by an update"});
        let mut batch = match part["kind"] == "add" {
            true => json!({"writes": [put, part]}),
            false => json!({"conditions": [part], "writes": [put]}),
        };
        batch["events"] = json!([{"stream": STREAM, "key": hold}]);
        let update =
            Op::Update { key: from_value(key(&hold))?, batch: from_value(batch)?, wait_ms: 0 };
        let (before, between) = (set(Some("another's"), during), set(None, after));
        let reply =
            meddle(it, &driver, update, ["taken by an update", &hold], before, between).await?;
        let failure = json!(reply.err());
        let is_right = match expected.as_object() {
            Some(fields) => fields.iter().all(|(name, value)| failure[name] == *value),
            None => failure.is_null(),
        };
        ensure!(is_right, "{part} on {during:?} and then {after:?} ended with {failure}");
    }
    Ok(())
}

/// As above, but a value that the batch reads has another size while the hold is there.
pub async fn size_comes_and_goes(it: &Relayed<'_>) -> Result<()> {
    const TABLE: &str = "sizes";
    it.admin.create_table(TABLE).await?;
    it.admin.create_stream(TABLE, None, Retention::default()).await?;
    let (driver, admin) = (it.unhurried_driver().await?, it.direct_client().await?);
    // The batch's home is with the hold, and votes last.
    let catalog = &it.admin.describe().await?.catalog;
    let partition = |name: &str| catalog.partition_of_key(name.as_bytes());
    let mut names = (0..).map(|n| format!("lease/{n}"));
    let hold = names.find(|it| partition(it) != partition("blob")).expect("names never end");
    let set = async |is_held: bool, bytes: usize| {
        let (hold, blob) = (Key::new(TABLE, hold.clone()), Key::new(TABLE, "blob"));
        let batch = Batch::new().put(blob, vec![b'x'; bytes]);
        admin.commit(if is_held { batch.put(hold, "another's") } else { batch.delete(hold) }).await
    };
    it.admin.put(Key::new(TABLE, "sized by an update"), "").await?;
    let key = |name: &str| json!({"table": TABLE, "key": name});
    let routed = json!({"table": TABLE, "key": "routed", "routing_key": hold});
    // Each kind of part counts towards the limit on reads.
    let writing = json!({
        "conditions": [{"kind": "absent", "key": routed}, {"kind": "value", "key": key("mode"), "value": "on"}],
        "reads": [key("blob")],
        "writes": [{"kind": "put", "key": routed, "value": "sized by an update"}],
        "events": [{"stream": TABLE, "key": hold, "value": "é", "headers": [{"name": "é", "value": "h"}]}],
    });
    it.admin.put(Key::new(TABLE, "mode"), "on").await?;
    let sent = Batch::try_from(from_value::<messages::Batch>(writing.clone())?)?;
    let limit = limits::check_batch(&sent)? + hold.len() + limits::STORED_OUTCOME_BYTES;
    let reads = [vec![key(&hold)], vec![key("blob"); 8], vec![key("sized by an update")]].concat();
    let (reading, eighth) = (json!({"reads": reads}), limits::READ_BYTES / 8);
    // The batch, the size with the hold and after it, and whether the update must commit.
    let cases = [
        (&writing, limit + 1, limit + 1, false),
        (&writing, limit + 1, limit, true),
        (&reading, eighth + 1, eighth + 1, false),
        (&reading, eighth + 1, eighth, true),
    ];
    for (batch, during, after, must_commit) in cases {
        set(false, after).await?;
        let batch = from_value(batch.clone())?;
        let update = Op::Update { key: from_value(key(&hold))?, batch, wait_ms: 0 };
        let (before, between) = (set(true, during), set(false, after));
        let reply =
            meddle(it, &driver, update, ["sized by an update", &hold], before, between).await?;
        let failure = reply.err().map(|it| it.reason);
        let expected = (!must_commit).then_some("reads_too_large");
        ensure!(failure.as_deref() == expected, "{during} and then {after} bytes gave {failure:?}");
    }
    Ok(())
}

/// Runs the update. It does `before` while the relay holds the commit, and `between` while it holds the
/// read that must follow the abort. The relay knows the two by their texts.
async fn meddle<T>(
    it: &Relayed<'_>,
    driver: &Driver,
    update: Op,
    [in_commit, in_read]: [&str; 2],
    before: impl Future<Output = Result<T, kore_client::CommitError>>,
    between: impl Future<Output = Result<T, kore_client::CommitError>>,
) -> Result<Reply<Receipt>> {
    let commit = it.relay.hold_all(in_commit);
    let meddling = async {
        commit.until_holding().await?;
        before.await?;
        let read = it.relay.hold_all(in_read);
        drop(commit);
        read.until_holding().await?;
        between.await?;
        anyhow::Ok(())
    };
    let mut reply = pin!(driver.ask::<Receipt>(update));
    tokio::select! {
        biased;
        meddled = meddling => meddled?,
        reply = &mut reply => {
            bail!("the update ended before it had read again: {:?}", reply?.map(|_| "committed"))
        }
    }
    reply.await
}
