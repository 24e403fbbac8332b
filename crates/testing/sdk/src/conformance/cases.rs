//! Fixed cases on a healthy cluster, for what the load does not reach. Each library has its own table
//! and stream, which are created after it has connected, so its map is stale.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kore_client::{Client, Fetch, Start, StreamChange, Token};
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Batch, Compaction, Event, Key, Retention, StreamPartition, limits};
use kore_sdk_tests::messages::{
    Done, Found, Op, Paged, Polled, Receipt, Record, Scanned, ScannedRow, Selection,
};
use serde_json::{Value, json};

use super::processors::{Processors, counter};
use super::queries;
use crate::driver::{Access, Driver, GivenToken, Library};

pub const FORBIDDEN_TABLE: &str = "secrets";
const POLLS_MAX: usize = 300;

struct Cases<'a> {
    driver: &'a Driver,
    admin: &'a Client,
    /// Of its table, its stream and its group.
    name: String,
}

pub async fn run(
    library: &Library,
    driver: &Driver,
    admin: &Client,
    access: &Access,
) -> Result<()> {
    let cases = Cases { driver, admin, name: format!("app.cases.{}", library.name) };
    admin.create_table(&*cases.name).await?;
    admin.create_stream(&*cases.name, Some(3), Retention::default()).await?;
    let report = |case: &str, result: Result<()>| {
        result.with_context(|| format!("{} fails the case: {case}", library.name))
    };
    report("an event comes back as it was sent", cases.events_round_trip().await)?;
    report("a large value comes back whole", cases.large_values().await)?;
    report("a mistake is not attempted, and says why", cases.mistakes().await)?;
    report("an aborted batch is an error, and says why", cases.aborts().await)?;
    report("a request ID applies once", cases.request_ids().await)?;
    report("a trace reaches the events, and a retry may have another", cases.traces().await)?;
    report("a retry learns its outcome, though its reads are freed", cases.freed_reads().await)?;
    report("a consumer goes back after an abort", cases.rewinds().await)?;
    report("a cancelled commit skips no event", cases.abandoned_commit().await)?;
    report("a poll takes the whole backlog", cases.backlog().await)?;
    report("readers miss nothing in partitions that are added", cases.added_partitions().await)?;
    report("a member commits past what compaction has removed", cases.compacted_end().await)?;
    report("a stream may be dropped and created again", cases.recreated_stream().await)?;
    report("a retry gets its outcome after a drop", cases.retry_after_drop().await)?;
    report("a wrong token is refused", wrong_token(library, access).await)?;
    report("an outcome can be looked up, and made final", cases.outcomes().await)?;
    report("a scan gives each row once", cases.scans().await)?;
    report("an ordered table is listed in order", cases.ordered_scans().await)?;
    report("a scan shows all of a batch or none", cases.scans_beside_writes().await)?;
    report("the nodes filter and add up", queries::run(driver, admin, &cases.name).await)?;
    let processors = Processors { library, access, admin };
    report(
        "a processor commits past what compaction has removed",
        processors.compacted_end().await,
    )?;
    report("crashes make no dead letter", processors.crashes().await)?;
    report("kills and stops make no dead letter", processors.kills().await)?;
    report("only the handler makes a dead letter", processors.retries().await)?;
    report("a processor refuses to let dead letters expire", processors.expiry().await)?;
    report("restarts during an outage make no dead letter", processors.restarts().await)?;
    report("a static member that has been replaced stops", processors.replaced().await)?;
    println!("{} passes the fixed cases", library.name);
    Ok(())
}

async fn wrong_token(library: &Library, access: &Access) -> Result<()> {
    let token = Token::new("app", [0; 32]).expose().to_owned();
    let login = access.login.clone().map(|(ca, _)| (ca, GivenToken::Text(token)));
    match Driver::try_start(library, &Access { login, ..access.clone() }).await? {
        Err(failure) if failure.reason == "unauthenticated" => Ok(()),
        other => bail!("it got {:?}", other.map(|_| "a connection")),
    }
}

/// Creates a stream of three events. The first two are a key and its tombstone, and both are purged.
pub async fn create_with_purged_start(admin: &Client, name: &str) -> Result<()> {
    let soon = Duration::from_millis(1);
    let compaction = Compaction { tombstone_age: soon, min_lag: Duration::ZERO, max_lag: soon };
    let retention = Retention { compaction: Some(compaction), ..Retention::default() };
    admin.create_stream(name, Some(1), retention).await?;
    let tombstone = Event { value: None, ..Event::new("b", "") };
    let events = [Event::new("b", "purged"), tombstone, Event::new("a", "kept")];
    admin.commit(events.into_iter().fold(Batch::new(), |batch, it| batch.append(name, it))).await?;
    let fetch = Fetch::new(name, StreamPartition(0), Start::OLDEST);
    let is_purged = async || {
        let page = admin.fetch(fetch.clone()).await?;
        Ok(page.next.0 == 3 && page.records().count() == 1)
    };
    until("the tombstone is purged", is_purged).await
}

pub async fn until(what: &str, is_so: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_so().await? {
        ensure!(Instant::now() < deadline, "it waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

impl Cases<'_> {
    async fn events_round_trip(&self) -> Result<()> {
        let headers = json!([{"name": "a", "value": "1"}, {"name": "a", "value": null}, {"name": "", "value": ""}]);
        let sent = [
            json!({"key": "ключ", "value": "✓", "headers": headers}),
            json!({"key": null, "value": "", "headers": []}),
            json!({"key": "", "value": null, "headers": []}),
        ];
        let events = sent.clone().map(|mut event| {
            (event["stream"], event["partition"]) = (json!(self.name), json!(2));
            event
        });
        self.commit(json!({"events": events})).await?;
        self.done(json!({"op": "tail", "reader": "tail", "stream": self.name})).await?;
        for (offset, (record, sent)) in (0..).zip(self.poll("tail", 3).await?.into_iter().zip(sent))
        {
            let got = json!({"key": record.key, "value": record.value, "headers": record.headers});
            ensure!(
                (record.partition, record.offset, &got) == (2, offset, &sent),
                "{got} is not {sent}"
            );
        }
        self.done(json!({"op": "close", "reader": "tail"})).await
    }

    async fn traces(&self) -> Result<()> {
        let stream = format!("{}.traced", self.name);
        self.admin.create_stream(&*stream, Some(1), Retention::default()).await?;
        let trace = |span: u64| format!("00-{:032x}-{span:016x}-01", 7);
        let headers = |value: &str| json!([{"name": "traceparent", "value": value}]);
        let events = json!([{"stream": stream}, {"stream": stream, "headers": headers("its own")}]);
        for traceparent in [trace(1), trace(2), "nonsense".into()] {
            let id = json!({"chosen": stream, "keep_ms": 3_600_000});
            self.commit(json!({"id": id, "events": events, "traceparent": traceparent})).await?;
        }
        self.done(json!({"op": "tail", "reader": "traced", "stream": stream})).await?;
        let got = Vec::from_iter(self.poll("traced", 2).await?.iter().map(|it| json!(it.headers)));
        ensure!(got == [headers(&trace(1)), headers("its own")], "the headers are {got:?}");
        self.done(json!({"op": "close", "reader": "traced"})).await
    }

    async fn large_values(&self) -> Result<()> {
        let value = "0123456789".repeat(100_000);
        self.commit(json!({"writes": [self.put("large", &value)]})).await?;
        ensure!(self.get("large").await? == Some(value), "the value differs");
        Ok(())
    }

    async fn mistakes(&self) -> Result<()> {
        let get = |table| json!({"op": "get", "key": {"table": table, "key": "k"}});
        let append = |stream, partition| {
            commit(json!({"events": [{"stream": stream, "partition": partition}]}))
        };
        let appends = [0, 3].map(|it| json!({"stream": self.name, "partition": it}));
        for (request, reason) in [
            (get("app.missing"), "unknown_table"),
            (get(FORBIDDEN_TABLE), "permission_denied"),
            (append("app.missing", 0), "unknown_stream"),
            (append(&self.name, 3), "unknown_partition"),
            (commit(json!({"events": appends})), "unknown_partition"),
            (json!({"op": "tail", "reader": "none", "stream": "app.missing"}), "unknown_stream"),
            (commit(json!({"writes": [self.put("k", &"x".repeat((1 << 20) + 1))]})), "too_large"),
            (commit(json!({"writes": [self.put("k", "1"), self.put("k", "2")]})), "malformed"),
        ] {
            self.fails(request, json!({"kind": "not_attempted", "reason": reason})).await?;
        }
        ensure!(self.get("k").await?.is_none(), "a batch that was not attempted wrote a key");
        Ok(())
    }

    async fn aborts(&self) -> Result<()> {
        let version =
            self.commit(json!({"writes": [self.put("claim", "first")]})).await?.writes[0].version;
        let present = json!({"kind": "present", "key": self.key("claim")});
        let add = json!({"kind": "add", "key": self.key("n"), "delta": -1, "floor": 0});
        for (condition, mut expected) in [
            (
                json!({"kind": "absent", "key": self.key("claim")}),
                json!({"found": "present", "version": version, "value": "first"}),
            ),
            (
                json!({"kind": "version", "key": self.key("none"), "version": 1}),
                json!({"found": "absent"}),
            ),
            (
                json!({"kind": "next_offset", "stream": self.name, "partition": 0, "offset": 9}),
                json!({"found": "next_offset", "offset": 0}),
            ),
        ] {
            (expected["kind"], expected["reason"], expected["index"]) =
                (json!("aborted"), json!("condition_failed"), json!(1));
            let batch =
                json!({"conditions": [present, condition], "writes": [self.put("lost", "x")]});
            self.fails(commit(batch), expected).await?;
        }
        let expected =
            json!({"kind": "aborted", "reason": "out_of_bounds", "index": 1, "current": 0});
        self.fails(commit(json!({"writes": [self.put("lost", "x"), add]})), expected).await?;
        ensure!(self.get("lost").await?.is_none(), "an aborted batch wrote a key");
        Ok(())
    }

    async fn request_ids(&self) -> Result<()> {
        let batch = |delta| {
            let add =
                json!({"kind": "add", "key": self.key("sum"), "delta": delta, "ceiling": 100});
            json!({"id": {"chosen": self.name, "keep_ms": 600_000}, "writes": [add]})
        };
        let (first, second) = (self.commit(batch(5)).await?, self.commit(batch(5)).await?);
        ensure!(
            first.writes[0].sum == Some(5) && first.writes == second.writes,
            "{first:?}, then {second:?}"
        );
        self.fails(commit(batch(6)), json!({"kind": "not_attempted", "reason": "id_reused"}))
            .await?;

        let old = json!({"id": {"generated": "00000000000100000000000000000001"}, "writes": [self.put("old", "x")]});
        // It may have committed long ago, so nothing may say that it has not.
        let ask = |op| json!({"op": op, "id": old["id"]});
        for request in [commit(old.clone()), ask("inspect"), ask("cancel")] {
            self.fails(request, json!({"kind": "unknown", "reason": "too_old"})).await?;
        }
        Ok(())
    }

    /// No other case keeps an ID for so long.
    async fn freed_reads(&self) -> Result<()> {
        self.commit(json!({"writes": [self.put("price", &"9".repeat(100))]})).await?;
        let (name, keep) = (format!("{}.freed", self.name), limits::LIFETIME);
        let id = json!({"chosen": name, "keep_ms": keep.as_millis() as u64});
        let batch =
            json!({"id": id, "reads": [self.key("price")], "writes": [self.put("paid", "x")]});
        let first = self.commit(batch.clone()).await?;
        let order = ForgetOrder { what: Forget::Values, kept_longer_than: keep / 2 };
        for batch in order.batches(&self.admin.map().catalog) {
            self.admin.commit(batch).await?;
        }
        let retry = self.commit(batch).await?;
        ensure!(
            retry.reads.is_empty() && retry.writes == first.writes,
            "{first:?}, then {retry:?}"
        );
        Ok(())
    }

    async fn rewinds(&self) -> Result<()> {
        let name = &self.name;
        let join = json!({"op": "join", "reader": "member", "stream": name, "group": name, "session_timeout_ms": 30_000});
        self.done(join).await?;
        let through_member = |batch| json!({"op": "commit", "reader": "member", "batch": batch});
        let first = self.poll("member", 3).await?;
        let doomed = json!({"conditions": [{"kind": "present", "key": self.key("none")}]});
        self.fails(through_member(doomed.clone()), json!({"kind": "aborted"})).await?;
        ensure!(self.poll("member", 3).await? == first, "other events came the second time");
        self.fails(through_member(doomed), json!({"kind": "aborted"})).await?;
        self.done(json!({"op": "commit_offsets", "reader": "member"})).await?;
        let committed = self.admin.committed_offsets(&**name).await?;
        ensure!(committed.values().all(|it| it.0 == 0), "an aborted batch's offsets committed");
        ensure!(self.poll("member", 3).await? == first, "other events came the third time");
        self.done(through_member(json!({"writes": [self.put("done", "x")]}))).await?;
        self.done(json!({"op": "close", "reader": "member"})).await?;

        let group = self.admin.describe_group(&**name).await?;
        ensure!(group.description.members.is_empty(), "the member did not leave");
        ensure!(group.lag() == Some(0), "the group's lag is {:?}", group.lag());
        Ok(())
    }

    /// The batch adds the number of its events to a counter. It may commit all the same.
    async fn abandoned_commit(&self) -> Result<()> {
        let group = format!("{}.hasty", self.name);
        let join = json!({"op": "join", "reader": "hasty", "stream": self.name, "group": group, "session_timeout_ms": 30_000});
        self.done(join).await?;
        let count = |op, events: usize| {
            let add = json!({"kind": "add", "key": self.key("hasty"), "delta": events});
            json!({"op": op, "reader": "hasty", "batch": {"writes": [add]}})
        };
        self.poll("hasty", 3).await?;
        self.done(count("abandon_commit", 3)).await?;
        self.done(json!({"op": "commit_offsets", "reader": "hasty"})).await?;
        let has_read_all = async || {
            let Polled { records } =
                self.driver.ok(Op::Poll { reader: "hasty".into(), wait_ms: 100 }).await?;
            _ = self.driver.ask::<Value>(op(count("commit", records.len()))?).await?;
            Ok(self.admin.describe_group(&*group).await?.lag() == Some(0))
        };
        until("the group has read all", has_read_all).await?;
        let counted = counter(self.admin, &self.name, "hasty").await?;
        ensure!(counted == 3, "{counted} of 3 events had their effects");
        self.done(json!({"op": "close", "reader": "hasty"})).await
    }

    /// A member that commits after each poll would otherwise fall ever further behind a stream that
    /// has more pushes than the member has commits.
    async fn backlog(&self) -> Result<()> {
        const EVENTS: usize = 150;
        const POLLS: usize = 15;
        let name = format!("{}.backlog", self.name);
        self.admin.create_stream(&*name, Some(1), Retention::default()).await?;
        let join = json!({"op": "join", "reader": "slow", "stream": name, "group": name, "session_timeout_ms": 30_000});
        self.done(join).await?;
        let append = || self.commit(json!({"events": [{"stream": name, "value": "x"}]}));
        append().await?;
        self.poll("slow", 1).await?;
        for _ in 0..EVENTS {
            append().await?;
        }
        let (mut events, mut polls) = (0, 0);
        while events < EVENTS {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let Polled { records } =
                self.driver.ok(Op::Poll { reader: "slow".into(), wait_ms: 5000 }).await?;
            (events, polls) = (events + records.len(), polls + 1);
            ensure!(polls <= POLLS, "{POLLS} polls gave only {events} of {EVENTS} waiting events");
        }
        self.done(json!({"op": "close", "reader": "slow"})).await
    }

    /// The member starts at the end, and hears of each new partition only after it has an event.
    async fn added_partitions(&self) -> Result<()> {
        let name = format!("{}.grown", self.name);
        self.admin.create_stream(&*name, Some(1), Retention::default()).await?;
        let append = |partition: u32| {
            self.commit(json!({"events": [{"stream": name, "partition": partition, "value": "x"}]}))
        };
        append(0).await?;
        self.done(json!({"op": "tail", "reader": "whole", "stream": name})).await?;
        self.poll("whole", 1).await?;
        let join = json!({"op": "join", "reader": "late", "stream": name, "group": name, "session_timeout_ms": 30_000, "from_end": true});
        self.done(join).await?;
        self.poll_until_committed("late", &name, 1).await?;
        for partition in 1..4 {
            let change = StreamChange { partitions: Some(partition + 1), ..Default::default() };
            self.admin.alter_stream(&*name, change).await?;
            append(partition).await?;
            for reader in ["whole", "late"] {
                let Record { partition: got, offset, .. } = self.poll(reader, 1).await?[0];
                ensure!((got, offset) == (partition, 0), "{reader} got {got}@{offset}");
            }
        }
        self.done(json!({"op": "close", "reader": "whole"})).await?;
        self.done(json!({"op": "close", "reader": "late"})).await
    }

    async fn compacted_end(&self) -> Result<()> {
        let name = format!("{}.compacted", self.name);
        create_with_purged_start(self.admin, &name).await?;
        let join = json!({"op": "join", "reader": "folder", "stream": name, "group": name, "session_timeout_ms": 30_000});
        self.done(join).await?;
        self.poll_until_committed("folder", &name, 3).await?;
        self.done(json!({"op": "close", "reader": "folder"})).await
    }

    /// Polls and commits until the group's offset in its first partition is this.
    async fn poll_until_committed(&self, reader: &str, group: &str, offset: u64) -> Result<()> {
        for _ in 0..POLLS_MAX {
            self.driver.ok::<Polled>(Op::Poll { reader: reader.into(), wait_ms: 100 }).await?;
            self.done(json!({"op": "commit", "reader": reader, "batch": {}})).await?;
            let committed = self.admin.committed_offsets(group).await?;
            if committed.values().next().is_some_and(|it| it.0 == offset) {
                return Ok(());
            }
        }
        bail!("{reader} never committed offset {offset}")
    }

    async fn recreated_stream(&self) -> Result<()> {
        self.done(json!({"op": "tail", "reader": "old", "stream": self.name})).await?;
        self.poll("old", 3).await?;
        self.admin.drop_stream(&*self.name).await?;
        let poll = json!({"op": "poll", "reader": "old", "wait_ms": 30_000});
        self.fails(poll, json!({"kind": "not_attempted", "reason": "unknown_stream"})).await?;
        self.admin.create_stream(&*self.name, Some(2), Retention::default()).await?;
        let event = json!({"stream": self.name, "partition": 1, "value": "anew"});
        let placed = self.commit(json!({"events": [event]})).await?.events[0];
        ensure!((placed.partition, placed.offset) == (1, 0), "it was put at {placed:?}");
        Ok(())
    }

    async fn retry_after_drop(&self) -> Result<()> {
        let name = format!("{}.dropped", self.name);
        self.admin.create_stream(&*name, Some(3), Retention::default()).await?;
        let batch = |id: &str, value: &str| {
            let event = json!({"stream": name, "partition": 2, "value": value});
            json!({"id": {"chosen": format!("{name}.{id}"), "keep_ms": 600_000}, "events": [event]})
        };
        let refused = |reason| json!({"kind": "not_attempted", "reason": reason});
        let first = self.commit(batch("paid", "x")).await?;
        self.admin.drop_stream(&*name).await?;
        for reason in ["unknown_stream", "unknown_partition"] {
            // This also brings the library's map up to date.
            self.fails(commit(batch("new", "x")), refused(reason)).await?;
            let retry = self.commit(batch("paid", "x")).await?;
            ensure!(retry.events[0].offset == first.events[0].offset, "{first:?}, then {retry:?}");
            self.fails(commit(batch("paid", "y")), refused("id_reused")).await?;
            if reason == "unknown_stream" {
                self.admin.create_stream(&*name, Some(1), Retention::default()).await?;
            }
        }
        Ok(())
    }

    async fn outcomes(&self) -> Result<()> {
        let now_ms = super::now_ms();
        let sent = |name, ms: u64| json!({"chosen": format!("{}.{name}", self.name), "keep_ms": 600_000, "first_sent_ms": ms});
        let id = |name| sent(name, now_ms);
        let ask = |op, name| json!({"op": op, "id": id(name)});
        let batch = |name| json!({"id": id(name), "writes": [self.put(name, "x")]});
        self.fails(ask("inspect", "paid"), json!({"kind": "unknown", "reason": "no_outcome"}))
            .await?;
        let (first, second) =
            (self.commit(batch("paid")).await?, self.commit(batch("paid")).await?);
        ensure!(second.replayed == Some(true), "a replay does not say that it is one");
        for request in ["inspect", "cancel"] {
            let found: Receipt = self.driver.ok(op(ask(request, "paid"))?).await?;
            ensure!(found.writes == first.writes, "{request} found {found:?}, and not {first:?}");
        }
        for request in [ask("cancel", "late"), ask("inspect", "late")] {
            self.fails(request, json!({"kind": "aborted", "reason": "cancelled"})).await?;
        }
        self.fails(commit(batch("late")), json!({"kind": "aborted", "reason": "cancelled"}))
            .await?;
        // A batch from before the ID's time to keep may have committed. What is stored is of a later use of the name.
        let old = |name| json!({"op": "cancel", "id": sent(name, now_ms - 700_000)});
        for name in ["late", "paid"] {
            self.fails(old(name), json!({"kind": "unknown", "reason": "too_old"})).await?;
        }
        let undated = json!({"op": "cancel", "id": {"chosen": "undated", "keep_ms": 600_000}});
        self.fails(undated, json!({"reason": "malformed"})).await
    }

    /// The values are large enough that each partition has several pages.
    async fn scans(&self) -> Result<()> {
        let row = |n| ScannedRow { key: format!("scan/{n:03}"), value: "v".repeat(20_000) };
        let rows: Vec<_> = (0..300).map(row).collect();
        for chunk in rows.chunks(50) {
            let writes: Vec<_> = chunk.iter().map(|row| self.put(&row.key, &row.value)).collect();
            self.commit(json!({"writes": writes})).await?;
        }
        let scan = Op::Scan(Selection::new(&self.name, "scan/"));
        let Scanned { rows: mut found } = self.driver.ok(scan).await?;
        found.sort();
        ensure!(
            found == rows,
            "it gave {} rows, which are not the {} there",
            found.len(),
            rows.len()
        );
        Ok(())
    }

    async fn ordered_scans(&self) -> Result<()> {
        let table = format!("ordered.{}", self.name);
        let Done {} = self.driver.ok(Op::CreateOrderedTable { table: table.clone() }).await?;
        let rows =
            Vec::from_iter((10..99).map(|n| ScannedRow { key: n.to_string(), value: "v".into() }));
        let put = |it: Batch, row: &ScannedRow| it.put(Key::new(&*table, row.key.clone()), "v");
        self.admin.commit(rows.iter().fold(Batch::new(), put)).await?;
        let all: Scanned = self.driver.ok(Op::Scan(Selection::new(&table, ""))).await?;
        ensure!(all.rows == rows, "it gave {:?}", all.rows);

        let mut cursor = String::new();
        for expected in rows[10..35].rchunks(10) {
            let (of, from, to) = (Selection::new(&table, ""), "20".into(), "45".into());
            let page: Paged =
                self.driver.ok(Op::PageBack { of, from, to, limit: 10, cursor }).await?;
            ensure!(page.rows.iter().eq(expected.iter().rev()), "it gave {:?}", page.rows);
            cursor = page.cursor;
        }
        ensure!(cursor.is_empty(), "the last page has a cursor");
        Ok(())
    }

    /// Each batch puts its number in every row, and the rows are on all partitions.
    async fn scans_beside_writes(&self) -> Result<()> {
        let acknowledged = Cell::new(0);
        let write = async || -> Result<()> {
            let (value, keys) = ((acknowledged.get() + 1).to_string(), 0..40);
            let keys = keys.map(|n| Key::new(&*self.name, format!("instant/{n}")));
            self.admin
                .commit(keys.fold(Batch::new(), |it, key| it.put(key, value.clone())))
                .await?;
            acknowledged.set(acknowledged.get() + 1);
            Ok(())
        };
        write().await?;
        let scan = async {
            for _ in 0..5 {
                let before = acknowledged.get();
                let scan = Op::Scan(Selection::new(&self.name, "instant/"));
                let Scanned { rows } = self.driver.ok(scan).await?;
                let is_whole = rows.len() == 40 && rows.iter().all(|it| it.value == rows[0].value);
                ensure!(is_whole, "it tore a batch: {rows:?}");
                ensure!(rows[0].value.parse::<u64>()? >= before, "it lacks batch {before}");
            }
            Ok(())
        };
        let keep_writing = async {
            loop {
                write().await?;
            }
        };
        tokio::select! {
            result = scan => result,
            result = keep_writing => result,
        }
    }

    fn key(&self, key: &str) -> Value {
        json!({"table": self.name, "key": key})
    }

    fn put(&self, key: &str, value: &str) -> Value {
        json!({"kind": "put", "key": self.key(key), "value": value})
    }

    async fn get(&self, key: &str) -> Result<Option<String>> {
        let Found { row } = self.driver.ok(op(json!({"op": "get", "key": self.key(key)}))?).await?;
        Ok(row.map(|row| row.value))
    }

    async fn commit(&self, batch: Value) -> Result<Receipt> {
        self.driver.ok(op(commit(batch))?).await
    }

    async fn done(&self, request: Value) -> Result<()> {
        self.driver.ok(op(request)?).await.map(|Done {}| ())
    }

    async fn poll(&self, reader: &str, count: usize) -> Result<Vec<Record>> {
        let mut all = Vec::new();
        for _ in 0..POLLS_MAX {
            let Polled { records } =
                self.driver.ok(Op::Poll { reader: reader.into(), wait_ms: 100 }).await?;
            all.extend(records);
            if all.len() == count {
                return Ok(all);
            }
        }
        bail!("{reader} got {} events, and not {count}", all.len())
    }

    /// The request must fail, with all the fields of `expected`.
    async fn fails(&self, request: Value, expected: Value) -> Result<()> {
        let asked = request.to_string();
        let reply = self.driver.ask::<Value>(op(request)?).await?;
        let got = json!(reply.as_ref().err());
        let mut fields = expected.as_object().into_iter().flatten();
        ensure!(
            fields.all(|(field, value)| got[field] == *value),
            "{asked:.300} got {reply:?}, and not {expected}"
        );
        Ok(())
    }
}

fn commit(batch: Value) -> Value {
    json!({"op": "commit", "batch": batch})
}

fn op(request: Value) -> Result<Op> {
    Ok(serde_json::from_value(request)?)
}
