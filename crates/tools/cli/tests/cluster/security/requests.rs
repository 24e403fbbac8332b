//! Requests on the native port, beyond what `every_call` tries of each.

use std::time::Duration;

use kore_client::{Client, Start, Token};
use kore_model::{
    Add, Batch, Condition, Event, Expect, Generation, Invalid, Key, Offset, OffsetCommit, Outcome,
    PRODUCERS, PartitionCommit, Request, RequestId, Response, Retention, Timestamp, start_offsets,
};
use kore_wire::{CallResponse, framed, login, pb, pushes};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::every_call::rpcs::{FIRST, Rpc, call, subscription, try_rpc, unary};
use super::every_call::state;
use super::{UNAUTHENTICATED, denied, refusal, until_closed};
use crate::support::command::{Finished, command, finish, init_backups};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, until};

#[tokio::test]
async fn a_call_that_needs_two_rights_is_refused_with_one() {
    let kore = Kore::secured(3).await;
    let other = kore.create_user("other", "admin:table:order admin:group:ledger2*").await;
    let reader = kore.create_user("reader", "read:table:* read:stream:* read:cluster").await;
    let before = state(&kore).await;
    let client = kore.log_in(&other).await;
    assert_eq!(refusal(client.consumer("ledger", STREAM).join().await), {
        denied("other", "write:group:ledger")
    });
    assert_eq!(refusal(client.consumer("ledger2", STREAM).join().await), {
        denied("other", "read:stream:payments")
    });
    let cancel = Rpc::Call(Request::Cancel(RequestId::chosen(
        "pay/7".into(),
        std::time::SystemTime::now(),
        10 * TEST_TIMEOUT,
    )));
    let refused = try_rpc(kore.grpc(0, &kore.settings(&reader)), cancel).await;
    assert_eq!(refused, Some(denied("reader", "write:table:<any>")));
    let created = client.create_table_with_changes("order", "changes", Retention::default()).await;
    assert_eq!(refusal(created), denied("other", "admin:stream:changes"));
    let changes = Some(("changes".into(), Retention::default()));
    let created = client.create_ordered_table("order", changes).await;
    assert_eq!(refusal(created), denied("other", "admin:stream:changes"));
    assert_eq!(state(&kore).await, before);
}

/// The coordinator's node looks the start up, and needs other nodes for that.
#[tokio::test]
async fn a_member_with_the_least_rights_starts_at_a_time_or_at_the_end() {
    let kore = Kore::secured(3).await;
    let token = kore.create_user("app", "write:group:* read:stream:payments").await;
    let client = kore.log_in(&token).await;
    kore.append_to_each(2).await;
    let starts = [("end", Start::End, 2), ("early", Start::Time(Timestamp(1)), 0)];
    for (group, start, offset) in starts {
        let _member = client.consumer(group, STREAM).start(start).join().await.unwrap();
        let committed = kore.client.committed_offsets(group).await.unwrap();
        assert_eq!(Vec::from_iter(committed.into_values()), [Offset(offset); 5]);
    }
}

#[tokio::test]
async fn a_reader_of_backups_cannot_make_a_node_take_a_checkpoint_for_damaged() {
    use kore_backup::protocol::{NodeRequest, NodeResponse, ReadFile, decode, encode};
    let kore = Kore::secured(1).await;
    let grpc = kore.grpc(0, &kore.settings(&kore.create_user("app", "read:backup").await));
    let read = async |from| {
        let read = ReadFile { group: Default::default(), from, block_bytes: 1, known: None };
        let message = pb::BackupMessage { body: encode(&NodeRequest::ReadFile(read)) };
        match decode(&grpc.clone().backup(message).await.unwrap().get_ref().body).unwrap() {
            NodeResponse::File { next, .. } => Some(next),
            _ => None,
        }
    };
    // A backup has each group write a checkpoint.
    init_backups(kore.nodes.dir().join("backups"));
    kore.run(&format!("backup create {}", kore.nodes.dir().join("backups").display())).text();
    let mut cursor = None;
    until("there is a checkpoint", async || {
        cursor = read(None).await;
        cursor.is_some()
    })
    .await;
    cursor.iter_mut().for_each(|it| it.offset -= 1);
    assert!(read(cursor).await.is_none());
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(!log.contains("will be written again"), "{log}");
}

#[tokio::test]
async fn a_framed_connection_is_closed_unanswered_unless_it_logs_in() {
    let kore = Kore::secured(1).await;
    kore.client.append(STREAM, kore.event_on(0, "secret")).await.unwrap();
    let mut pipeline = framed::MAGIC.to_vec();
    framed::put_message(&call(Request::Batch(Batch::new().put(key("k"), "v"))), &mut pipeline);
    let (address, wrong) = (kore.nodes.address(0), Token::new("root", [7; 32]));
    for opening in [pipeline, pushes::opening(subscription())] {
        let mut plain = TcpStream::connect(address).await.unwrap();
        plain.write_all(&opening).await.unwrap();
        assert_eq!(until_closed(plain).await, b"");

        let mut silent = kore.tls(address).await;
        silent.write_all(&opening).await.unwrap();
        assert_eq!(until_closed(silent).await, b"");

        for token in [None, Some(&wrong)] {
            let mut socket = kore.tls(address).await;
            assert_eq!(login::log_in(&mut socket, token).await.unwrap(), Err(UNAUTHENTICATED));
            _ = socket.write_all(&opening).await;
            assert_eq!(until_closed(socket).await, b"");
        }
    }
    assert!(Client::connect([address]).await.is_err());
    assert_eq!(kore.value(&key("k")).await, None);
}

#[tokio::test]
async fn a_large_first_request_gets_through_and_a_stranger_is_cut_off() {
    let kore = Kore::secured(1).await;
    let silent = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
    let (idle, mut grpc) =
        (kore.tls(&kore.nodes.kafka_address(0)).await, kore.tls(kore.nodes.address(0)).await);
    grpc.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();

    let large = Request::Batch(Batch::new().put(key("k"), vec![7; 1 << 20]));
    assert_eq!(try_rpc(kore.grpc(0, &kore.client.to_builder()), Rpc::Call(large)).await, None);
    tokio::join!(until_closed(silent), until_closed(idle), until_closed(grpc));
}

#[tokio::test]
async fn a_batch_with_one_forbidden_part_applies_none() {
    let kore = Kore::secured(3).await;
    kore.client.create_table("vault").await.unwrap();
    kore.client.create_table("inbox").await.unwrap();
    kore.client.create_stream("payouts", None, Retention::default()).await.unwrap();
    let rights = "read,write:table:ord* write:table:inbox write:stream:payments write:group:own";
    let token = kore.create_user("app", rights).await;
    let client = kore.log_in(&token).await;

    let allowed = || Batch::new().put(key("k"), "v").append(STREAM, kore.event_on(0, "paid"));
    let (vault, inbox) = (|| Key::new("vault", "k"), || Key::new("inbox", "k"));
    let save = |group: &str| {
        let advance = PartitionCommit {
            partition: FIRST,
            generation: Generation(1),
            expected: None,
            offset: Offset(1),
        };
        let (group, member, stream) = (group.into(), "m".into(), STREAM.into());
        allowed().commit_offsets(OffsetCommit { group, member, stream, partitions: vec![advance] })
    };
    let mut at_offset = allowed();
    let (stream, offset) = (STREAM.into(), Offset(0));
    at_offset.conditions.push(Condition::NextOffset { stream, partition: FIRST, offset });
    for (batch, needs) in [
        (allowed().put(vault(), "v"), "write:table:vault"),
        (allowed().delete(vault()), "write:table:vault"),
        (allowed().read(inbox()), "read:table:inbox"),
        (allowed().expect(inbox(), Expect::Absent), "read:table:inbox"),
        (allowed().add(inbox(), Add::unbounded(i64::MAX)), "read:table:inbox"),
        (allowed().append("payouts", Event::new("k", "v")), "write:stream:payouts"),
        (allowed().put(Key::new(PRODUCERS, "k"), "v"), "write:table:$producers"),
        (allowed().put(Key::new("absent", "k"), "v"), "write:table:absent"),
        (at_offset, "read:stream:payments"),
        (save("ledger"), "write:group:ledger"),
        (save("own"), "read:stream:payments"),
    ] {
        assert_eq!(
            client.commit_outcome(batch.clone()).await,
            Outcome::NotAttempted(denied("app", needs))
        );
        // Two of the nodes would forward it with their own rights.
        for node in 0..3 {
            let (grpc, request) =
                (kore.grpc(node, &kore.settings(&token)), Request::Batch(batch.clone()));
            assert_eq!(try_rpc(grpc, Rpc::Call(request)).await, Some(denied("app", needs)));
        }
    }
    assert_eq!((kore.value(&key("k")).await, kore.end(0).await), (None, Offset(0)));
    committed(client.commit_outcome(allowed().put(inbox(), "v")).await);
}

#[tokio::test]
async fn a_request_id_is_private_to_its_user_by_every_route_and_token() {
    let kore = Kore::secured(3).await;
    let rights = "read,write:stream:payments";
    let (ann, bob) = (kore.create_user("ann", rights).await, kore.create_user("bob", rights).await);
    let (ann_again, _) = kore.client.create_token("ann").await.unwrap();
    let batch = |value: &str| Batch::new().append(STREAM, kore.event_on(0, value));
    let send = async |token: &Token, node, batch: Batch| {
        let answer =
            unary(&mut kore.grpc(node, &kore.settings(token)), Request::Batch(batch)).await;
        CallResponse::try_from(answer.unwrap()).unwrap()
    };
    // The node generates this one.
    let CallResponse { generated_id, response, .. } = send(&ann, 1, batch("ann")).await;
    let by_node = generated_id.unwrap();
    let again = send(&ann, 2, batch("ann").with_id(by_node.clone())).await.response;
    assert!(again.is_replayed(), "{again:?}");
    assert_eq!(again.ignoring_replay(), response.ignoring_replay());

    let chosen = RequestId::undated("pay/7".into(), Duration::from_secs(600));
    for id in [by_node, kore.client.generate_id(&batch("")), chosen] {
        let with_id = |value| batch(value).with_id(id.clone());
        let first = committed(kore.log_in(&ann).await.commit_outcome(with_id("ann")).await);
        let bobs = committed(kore.log_in(&bob).await.commit_outcome(with_id("ann")).await);
        assert_ne!(bobs, first);
        committed(kore.client.commit_outcome(with_id("root")).await);
        for node in 0..3 {
            let retry = send(&ann_again, node, with_id("ann")).await.response;
            assert_eq!(retry, Response::Replayed(Ok(first.clone())));
        }
        let reused = send(&ann, 0, with_id("other")).await.response;
        assert_eq!(reused, Response::NotAttempted(Invalid::IdReused.into()));
    }
    assert_eq!(kore.end(0).await, Offset(9));
}

#[tokio::test]
async fn the_status_tells_a_user_without_the_right_of_no_outage() {
    let kore = Kore::secured(1).await;
    let token = kore.run("user create app --grant read:table:orders").text().to_owned();
    let status = finish(kore.command("cluster status").env("KORE_TOKEN", &token));
    let said = status.stdout + &status.stderr;
    assert!(said.contains("`read:cluster`"), "{said}");
    assert!(!said.contains("No majority"), "{said}");
    for verb in ["status", "recover --dry-run", "trust-disk --all --yes", "accept-clocks --yes"] {
        let refused = finish(kore.command(&format!("cluster {verb}")).env("KORE_TOKEN", &token));
        assert_eq!(refused.stdout, "", "{verb}");
        assert!(refused.stderr.contains("`read:cluster`"), "{verb}: {}", refused.stderr);
    }
}

#[tokio::test]
async fn the_status_tells_a_user_who_is_over_its_quota_of_no_outage() {
    let kore = Kore::secured(1).await;
    let line =
        "user create app --grant admin:cluster --grant write:table:orders --bytes-per-second 1";
    let token = kore.run(line).text().to_owned();
    let as_app = |line: &str| finish(kore.command(line).env("KORE_TOKEN", &token));
    as_app(&format!("table put orders k {}", "v".repeat(100))).text();
    for verb in ["status", "recover --dry-run", "trust-disk --all --yes", "accept-clocks --yes"] {
        let refused = as_app(&format!("cluster {verb}"));
        assert_eq!(refused.stdout, "", "{verb}");
        refused.failed(4, &["busy"]);
    }
}

#[tokio::test]
async fn a_recovery_takes_no_node_for_lost_that_has_yet_to_admit_its_user() {
    for _ in 0..5 {
        if let Some(plan) = plan_while_only_the_first_node_admits_users().await {
            return assert!(plan.text().contains("never let back in: node 3.\n"), "{plan:?}");
        }
    }
    panic!("the first node never admitted the user for long enough");
}

/// The second node is on an old disk, and admits no user until it hears from a leader. After 15 seconds
/// without a quorum, nor does the first. Returns `None` if a busy machine has taken that long.
async fn plan_while_only_the_first_node_admits_users() -> Option<Finished> {
    let mut kore = Kore::secured(3).await;
    let token = kore.run("user create ops --grant admin:cluster").text().to_owned();
    kore.settle().await;
    kore.nodes.kill(1);
    let old = kore.nodes.dir().join("old");
    finish(std::process::Command::new("cp").arg("-a").arg(kore.nodes.data_dir(1)).arg(&old)).text();
    kore.nodes.restart(1).unwrap();
    kore.settle().await;
    (1..3).for_each(|node| kore.nodes.wipe(node).unwrap());
    let first = kore.nodes.address(0).to_string();
    until("nobody leads", async || {
        let status = kore.client.node_status(&first).await;
        status.is_ok_and(|it| it.replicas.iter().all(|it| !it.serving))
    })
    .await;
    std::fs::rename(old, kore.nodes.data_dir(1)).unwrap();
    kore.nodes.restart(1).unwrap();
    let address = kore.nodes.address(1).to_string();
    until("it admits root", async || kore.client.node_status(&address).await.is_ok()).await;

    let plan = finish(kore.command("cluster recover --dry-run").env("KORE_TOKEN", &token));
    let as_ops = kore.settings(&token.trim().into()).timeout(Duration::from_secs(5));
    (!plan.stdout.is_empty() || as_ops.connect([first]).await.is_ok()).then_some(plan)
}

#[tokio::test]
async fn only_an_admin_of_the_cluster_can_trim_a_stream() {
    let kore = Kore::secured(3).await;
    kore.client.append(STREAM, kore.event_on(0, "lost")).await.unwrap();
    let stream = kore.client.stream(&STREAM.into()).await.unwrap().id;
    let deletion = || start_offsets::delete_before(stream, "k".into(), Offset(1));

    let token = kore.create_user("app", "admin:table:* admin:stream:*").await;
    let app = kore.log_in(&token).await;
    let refusal = app.commit(deletion()).await.unwrap_err().to_string();
    assert!(refusal.contains("admin:cluster"), "{refusal}");
    // The audit log could not tell of a second deletion in the same batch.
    let refusal = kore.client.commit(deletion().put(key("k"), "v")).await.unwrap_err().to_string();
    assert!(refusal.contains("only `kore stream trim`"), "{refusal}");

    kore.run(&format!("stream trim {STREAM} --partition 0 --before 1 --yes")).text();
    let action = format!("trim a partition of stream {STREAM} before 1");
    let entries = kore.audit("admin.log");
    assert!(entries.iter().any(|it| it["action"] == action && it["outcome"] == "done"));
}

#[tokio::test]
async fn only_an_admin_of_the_cluster_can_accept_a_gap() {
    let kore = Kore::secured(1).await;
    let stream = kore.client.stream(&STREAM.into()).await.unwrap().id;
    let order =
        |from, end| start_offsets::accept_gap(stream, "k".into(), Offset(from)..Offset(end));
    let token = kore.create_user("app", "admin:table:* admin:stream:* admin:backup").await;
    let refusal = kore.log_in(&token).await.commit(order(1, 2)).await.unwrap_err().to_string();
    assert!(refusal.contains("admin:cluster"), "{refusal}");
    assert!(kore.client.commit(order(2, 1)).await.is_err(), "it took a reversed range");

    kore.client.commit(order(1, 2)).await.unwrap();
    let action = format!("accept a gap in a partition of stream {STREAM} from 1 before 2");
    let entries = kore.audit("admin.log");
    assert!(entries.iter().any(|it| it["action"] == action && it["outcome"] == "done"));
}

#[tokio::test]
async fn the_commands_make_users_and_the_audit_log_tells_of_it_with_no_secret() {
    let kore = Kore::secured(1).await;
    let token =
        kore.run("user create app --grant read:table:ord* --connections 9").text().to_owned();
    let as_app = |line| finish(kore.command(line).env("KORE_TOKEN", &token));
    as_app("table put orders k v").failed(4, &["`app` lacks the right `write:table:orders`"]);
    kore.run("user grant app write:table:orders").text();
    as_app("table put orders k v").text();
    kore.run("user revoke app write:table:other").failed(4, &["has no grant"]);
    kore.run("user create root").failed(4, &["certificates directory"]);

    let listed = kore.run("user list --json").json()["users"][0].clone();
    assert_eq!(listed["grants"], json!(["read:table:ord*", "write:table:orders"]));
    assert_eq!(listed["quotas"]["connections"], 9);
    let id = listed["tokens"][0]["id"].as_str().unwrap();
    kore.run(&format!("user revoke-token app {id}")).text();
    as_app("table get orders k").failed(4, &["missing, wrong or revoked"]);
    let mut plain = command("table list --timeout 60s");
    finish(plain.env("KORE_SERVERS", kore.nodes.address(0))).failed(4, &["needs --ca"]);

    let acts = kore.audit("admin.log").into_iter();
    let revoked = acts.filter(|it| it["action"] == format!("revoke token {id} of app"));
    let told: Vec<_> = revoked.map(|it| json!([it["user"], it["outcome"]])).collect();
    assert_eq!(told, [json!(["root", "begun"]), json!(["root", "done"])]);
    until("both refusals are in the log", async || {
        let refusals = kore.audit("refusals.log");
        let is_told = |why| {
            let mut own = refusals.iter().filter(|it| it["user"] == "app" && it["token"] == id);
            own.any(|it| it["outcome"].as_str().unwrap().contains(why))
        };
        is_told("lacks the right") && is_told("revoked")
    })
    .await;

    let root = std::fs::read_to_string(kore.nodes.root_token_file()).unwrap();
    let mut grep = std::process::Command::new("grep");
    grep.arg("-rqF").args([&token, &root].map(|it| format!("-e{}", &it.trim()[it.len() - 40..])));
    let places = [kore.nodes.data_dir(0), kore.nodes.log_file(0), kore.nodes.node_certs_dir(0)];
    assert_eq!(grep.args(places).status().unwrap().code(), Some(1), "a node has stored a token");
}
