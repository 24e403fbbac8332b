//! Each kind of request on the native port, from each kind of caller who may not make it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream;
use kore_client::{
    Client, Fetch, GroupError, Grpc, ReadPosition, Start, StreamPartitionRef, Token, User,
    UserChange,
};
use kore_control::{ClusterVersion, MetadataChange, MetadataProposal, NodeState};
use kore_model::transaction::{TransactionKey, TransactionRequest, TransactionTable};
use kore_model::{
    Add, Batch, CommittedOffset, Condition, Event, Expect, Generation, Invalid, Key, NodeId,
    NotAttempted, Offset, OffsetCommit, Outcome, PRODUCERS, PartitionCommit, Request, RequestId,
    Response, Retention, SnapshotId, SnapshotRequest, SnapshotStep, StreamPartition, start_offsets,
};
use kore_wire::{
    AlterCluster, Call, CallOptions, CallResponse, GroupCall, NativeGroupRequest, Page, Push,
    TailRequest, TailRole, framed, login, pb, pushes,
};
use prost::Message;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{UNAUTHENTICATED, denied, refusal, until_closed};
use crate::support::command::{Finished, command, finish};
use crate::support::users::grants;
use crate::support::{Kore, STREAM, TABLE, TEST_TIMEOUT, committed, key, soon, until};

const FIRST: StreamPartition = StreamPartition(0);
const OPTIONS: CallOptions = CallOptions {
    timeout: TEST_TIMEOUT,
    direct: false,
    coordinator: None,
    unconfirmed: false,
    date: None,
    checks_id_age: false,
};

#[derive(Debug)]
enum Rpc {
    Call(Request),
    Pipeline(Request),
    Fetch,
    Tail,
    Group(NativeGroupRequest),
    AlterCluster(MetadataChange),
    ListGroups,
    Describe,
    ListUsers,
    NodeStatus,
    NodeSizes,
    NodeActivity,
    TrustDisk,
    AcceptClocks,
    Rebuild,
    ListUnsettled,
    Backup,
}

impl Rpc {
    /// Its name in the service.
    fn method(&self) -> String {
        let text = match self {
            Self::Call(request) => format!("{request:?}"),
            other => format!("{other:?}"),
        };
        text.chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

fn subscription() -> TailRequest {
    let from = vec![ReadPosition { partition: FIRST, start: Start::Offset(Offset(0)) }];
    TailRequest {
        stream: STREAM.into(),
        stream_id: None,
        from,
        decoded: false,
        role: TailRole::Any,
    }
}

fn call(request: Request) -> pb::Call {
    Call { correlation_id: 1, options: OPTIONS, request }.into()
}

fn heartbeat() -> kore_model::group::GroupHeartbeat {
    let beat = pb::GroupHeartbeat { stream: STREAM.into(), ..Default::default() };
    let request = Some(pb::group_request::Request::Heartbeat(beat));
    match GroupCall::try_from(pb::GroupRequest { request, ..Default::default() }).unwrap().request {
        NativeGroupRequest::Heartbeat(beat) => beat,
        other => panic!("{other:?}"),
    }
}

/// Each call that a pipeline carries, with the first right that it needs.
fn every_pipelined_call() -> Vec<(pb::call::Request, Option<&'static str>)> {
    use pb::call::Request as Kind;
    let pipelined = |(rpc, needs)| {
        let request = match rpc {
            Rpc::Call(request) | Rpc::Pipeline(request) => call(request).request?,
            Rpc::Group(request) => Kind::Group(
                pb::GroupRequest::from(GroupCall {
                    group: "ledger".into(),
                    options: OPTIONS,
                    request,
                })
                .into(),
            ),
            Rpc::AlterCluster(change) => {
                let proposal = MetadataProposal { token: 0, change };
                Kind::AlterCluster(
                    pb::AlterClusterRequest::from(AlterCluster { proposal, options: OPTIONS })
                        .into(),
                )
            }
            _ => return None,
        };
        Some((request, needs))
    };
    let open = [(Kind::Describe(Default::default()), None), (Kind::TermOfPartition(0), None)];
    every_rpc().into_iter().filter_map(pipelined).chain(open).collect()
}

/// Each with the first right that it needs, unless any user may make it.
fn every_rpc() -> Vec<(Rpc, Option<&'static str>)> {
    let put = || Request::Batch(Batch::new().put(key("k"), "stolen"));
    let end = Request::EndOffset { stream: STREAM.into(), partition: FIRST };
    let position = (
        StreamPartitionRef { stream: STREAM.into(), partition: FIRST },
        CommittedOffset::at(Offset(9)),
    );
    let (retention, state) = (Retention::default(), NodeState::Draining);
    let create_stream =
        MetadataChange::CreateStream { name: "new".into(), partitions: None, retention };
    let alter = |name: &str, change| {
        Rpc::AlterCluster(MetadataChange::AlterUser { name: name.into(), change })
    };
    let scan = || Request::Scan(kore_model::Scan::new(TABLE).into());
    let merged = || Request::Scan(kore_model::Scan::new(TABLE).reversed().live().into());
    let ordered = MetadataChange::CreateOrderedTable { table: "new".into(), changes: None };
    let id = || RequestId::chosen("pay/7".into(), TEST_TIMEOUT);
    let (table, stream) = ("new".into(), TABLE.into());
    let returned = kore_model::group::HandlerCall {
        member: "member".into(),
        stream: "payments".into(),
        events: [].into(),
        is_exclusive: false,
    };
    let with_changes = MetadataChange::CreateTableWithChanges { table, stream, retention };
    let admin = Some("admin:cluster");
    let resume = SnapshotRequest {
        group: Default::default(),
        id: SnapshotId(1),
        step: SnapshotStep::Resume,
    };
    let read_id = TransactionRequest::Get(TransactionKey::of_id(TransactionTable::Ids, "tx"));
    vec![
        (Rpc::Call(put()), Some("write:table:orders")),
        (Rpc::Pipeline(put()), Some("write:table:orders")),
        (Rpc::Call(Request::Get(key("k"))), Some("read:table:orders")),
        (Rpc::Call(end), Some("read:stream:payments")),
        (Rpc::Call(scan()), Some("read:table:orders")),
        (Rpc::Pipeline(scan()), Some("read:table:orders")),
        (Rpc::Call(merged()), Some("read:table:orders")),
        (Rpc::Pipeline(merged()), Some("read:table:orders")),
        (Rpc::AlterCluster(ordered), Some("admin:table:new")),
        (Rpc::Call(Request::Inspect(id())), None),
        (Rpc::Call(Request::Cancel(id())), None),
        (Rpc::AlterCluster(with_changes), Some("admin:table:new")),
        (Rpc::Fetch, Some("read:stream:payments")),
        (Rpc::Tail, Some("read:stream:payments")),
        (Rpc::Group(NativeGroupRequest::Describe), Some("read:group:ledger")),
        (Rpc::Group(NativeGroupRequest::FetchOffsets(Vec::new())), Some("read:group:ledger")),
        (Rpc::Group(NativeGroupRequest::HandlerCall(returned)), Some("write:group:ledger")),
        (Rpc::Group(NativeGroupRequest::Leave("member".into())), Some("write:group:ledger")),
        (Rpc::Group(NativeGroupRequest::ResetOffsets(vec![position])), Some("write:group:ledger")),
        (Rpc::Group(NativeGroupRequest::Delete), Some("admin:group:ledger")),
        (
            Rpc::AlterCluster(MetadataChange::CreateTable { name: "new".into() }),
            Some("admin:table:new"),
        ),
        (
            Rpc::AlterCluster(MetadataChange::DropTable { name: TABLE.into() }),
            Some("admin:table:orders"),
        ),
        (Rpc::AlterCluster(create_stream), Some("admin:stream:new")),
        (
            Rpc::AlterCluster(MetadataChange::DropStream { name: STREAM.into() }),
            Some("admin:stream:payments"),
        ),
        (Rpc::AlterCluster(MetadataChange::SetNodeState { node: NodeId(1), state }), admin),
        (Rpc::AlterCluster(MetadataChange::ChooseVoters(Vec::new())), admin),
        (Rpc::AlterCluster(MetadataChange::TrustDisks(false)), admin),
        (Rpc::AlterCluster(MetadataChange::RaiseClusterVersion(ClusterVersion::LATEST)), admin),
        (alter("mole", UserChange::Create(User::default())), admin),
        (alter("other", UserChange::Grant(grants("admin:cluster"))), admin),
        (Rpc::AlterCluster(MetadataChange::Barrier), None),
        (Rpc::ListGroups, None),
        (Rpc::Describe, None),
        (Rpc::ListUsers, admin),
        (Rpc::NodeStatus, Some("read:cluster")),
        (Rpc::NodeSizes, Some("read:cluster")),
        (Rpc::NodeActivity, admin),
        (Rpc::TrustDisk, admin),
        (Rpc::AcceptClocks, admin),
        (Rpc::Rebuild, admin),
        (Rpc::ListUnsettled, admin),
        (Rpc::AlterCluster(MetadataChange::DeclareLost(Vec::new())), admin),
        (Rpc::Backup, Some("read:backup")),
        (Rpc::AlterCluster(MetadataChange::ClearTears), admin),
        (
            Rpc::AlterCluster(MetadataChange::AlterStream {
                name: STREAM.into(),
                change: Default::default(),
            }),
            Some("admin:stream:payments"),
        ),
        (
            Rpc::AlterCluster(MetadataChange::DropTopic {
                name: STREAM.into(),
                id: kore_model::StreamId(2),
            }),
            Some("admin:stream:payments"),
        ),
        (Rpc::Group(NativeGroupRequest::Heartbeat(heartbeat())), Some("write:group:ledger")),
        (Rpc::Pipeline(Request::Snapshot(resume.into())), admin),
        (Rpc::Pipeline(read_id.into()), Some("write:table:$transactions")),
    ]
}

/// The refusal, whether it comes as a status or inside an answer.
async fn try_rpc(mut grpc: Grpc, rpc: Rpc) -> Option<NotAttempted> {
    let of_answer =
        |answer: pb::CallResponse| match CallResponse::try_from(answer).unwrap().response {
            Response::NotAttempted(refusal) => Some(refusal),
            _ => None,
        };
    let unit = pb::Unit {};
    let tried: Result<_, tonic::Status> = async {
        Ok(match rpc {
            Rpc::Call(request) => of_answer(unary(&mut grpc, request).await?),
            Rpc::Pipeline(request) => {
                let mut answers = grpc.pipeline(stream::iter([call(request)])).await?.into_inner();
                of_answer(answers.message().await?.unwrap())
            }
            Rpc::Fetch => {
                let fetch = Fetch::new(STREAM, FIRST, Start::Offset(Offset(0)));
                let page = grpc.fetch(pb::FetchRequest::from(fetch)).await?.into_inner();
                Result::<Page, NotAttempted>::try_from(page).unwrap().err()
            }
            Rpc::Tail => {
                let mut tail = grpc.tail(pb::TailRequest::from(subscription())).await?.into_inner();
                let push = Push::try_from(tail.message().await?.unwrap()).unwrap();
                push.stops.first().filter(|_| push.pages.is_empty()).map(|stop| stop.reason.clone())
            }
            Rpc::Group(request) => {
                let call = GroupCall { group: "ledger".into(), options: OPTIONS, request };
                let answer = grpc.group(pb::GroupRequest::from(call)).await?.into_inner();
                match Result::<_, GroupError>::try_from(answer).unwrap() {
                    Err(GroupError::NotAttempted(why)) => Some(why),
                    _ => None,
                }
            }
            Rpc::AlterCluster(change) => {
                let alter = AlterCluster {
                    proposal: MetadataProposal { token: 0, change },
                    options: OPTIONS,
                };
                of_answer(kore_wire::status::from_result(
                    grpc.alter_cluster(pb::AlterClusterRequest::from(alter)).await,
                )?)
            }
            Rpc::ListGroups => {
                let list = grpc.list_groups(pb::ListGroupsRequest::default()).await?.into_inner();
                assert_eq!(list.groups, []);
                None
            }
            Rpc::Describe => grpc.describe(pb::DescribeRequest::default()).await.map(|_| None)?,
            Rpc::ListUsers => grpc.list_users(unit).await.map(|_| None)?,
            Rpc::NodeStatus => grpc.node_status(unit).await.map(|_| None)?,
            Rpc::NodeSizes => grpc.node_sizes(unit).await.map(|_| None)?,
            Rpc::NodeActivity => grpc.node_activity(unit).await.map(|_| None)?,
            Rpc::TrustDisk => {
                grpc.trust_disk(pb::TrustDiskRequest::default()).await.map(|_| None)?
            }
            Rpc::Rebuild => grpc.rebuild(pb::RebuildRequest::default()).await.map(|_| None)?,
            Rpc::ListUnsettled => {
                grpc.list_unsettled(pb::ListUnsettledRequest::default()).await.map(|_| None)?
            }
            Rpc::Backup => {
                let body = kore_backup::protocol::encode(&kore_backup::protocol::NodeRequest::Map);
                grpc.backup(pb::BackupMessage { body }).await.map(|_| None)?
            }
            Rpc::AcceptClocks => {
                grpc.accept_clocks(pb::AcceptClocksRequest::default()).await.map(|_| None)?
            }
        })
    }
    .await;
    tried.unwrap_or_else(|status| Some(kore_wire::status::from_status(&status).expect("a refusal")))
}

async fn unary(grpc: &mut Grpc, request: Request) -> Result<pb::CallResponse, tonic::Status> {
    use pb::call::Request::{Batch, Cancel, EndOffset, Get, Inspect, Scan};
    let pb::Call { options, request, .. } = call(request);
    let answer = match request.unwrap() {
        Batch(batch) => grpc.batch(pb::BatchRequest { batch: Some(batch), options }).await,
        Get(key) => grpc.get(pb::GetRequest { key: Some(key), options }).await,
        EndOffset(of) => {
            grpc.end_offset(pb::EndOffsetRequest { partition: Some(of), options }).await
        }
        Inspect(id) => grpc.inspect(pb::InspectRequest { id: Some(id), options }).await,
        Cancel(id) => grpc.cancel(pb::CancelRequest { id: Some(id), options }).await,
        Scan(scan) => grpc.scan(pb::ScanRequest { scan: Some(scan), options }).await,
        other => panic!("{other:?}"),
    };
    kore_wire::status::from_result(answer)
}

/// All that the requests above could change.
async fn state(kore: &Kore) -> String {
    let (root, map) = (&kore.client, kore.client.describe().await.unwrap());
    let standings: Vec<_> = map.nodes().map(|(_, member)| member.state).collect();
    let (users, positions) =
        (root.users().await.unwrap(), root.committed_offsets("ledger").await.unwrap());
    let (value, end) = (kore.value(&key("k")).await, kore.end(0).await);
    format!("{:?}", (&map.catalog, standings, users, positions, value, end))
}

#[tokio::test]
async fn every_rpc_refuses_a_missing_wrong_or_revoked_token_and_a_missing_right() {
    let kore = Kore::secured(3).await;
    kore.client.put(key("k"), "own").await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "secret")).await.unwrap();
    kore.client.reset_group("ledger", STREAM, Start::End).await.unwrap();
    let revoked = kore.create_user("former", "admin:cluster").await;
    kore.revoke(&revoked).await;
    // Each is a near miss.
    let near = "admin:table:order admin:table:payments admin:stream:orders admin:group:ledger2*";
    let other = kore.create_user("other", near).await;
    kore.alter_user("other", UserChange::Grant(Vec::new())).await;
    let reader = kore.create_user("reader", "read:table:* read:stream:* read:cluster").await;
    let before = state(&kore).await;

    let wrong = [Token::new("root", [7; 32]), Token::new("other", [7; 32]), "junk".into(), revoked];
    let callers = wrong.iter().map(|token| kore.settings(token)).chain([kore.anonymous()]);
    let tries = callers.flat_map(|settings| {
        let kore = &kore;
        (0..).zip(every_rpc()).map(move |(n, (rpc, _))| try_rpc(kore.grpc(n % 3, &settings), rpc))
    });
    for refusal in futures::future::join_all(tries).await {
        assert_eq!(refusal, Some(UNAUTHENTICATED));
    }
    for (n, (rpc, needs)) in every_rpc().into_iter().enumerate() {
        let refusal = try_rpc(kore.grpc(n % 3, &kore.settings(&other)), rpc).await;
        assert_eq!(refusal, needs.map(|needs| denied("other", needs)), "request {n}");
    }
    let client = kore.log_in(&other).await;
    assert_eq!(refusal(client.consumer("ledger", STREAM).join().await), {
        denied("other", "write:group:ledger")
    });
    assert_eq!(refusal(client.consumer("ledger2", STREAM).join().await), {
        denied("other", "read:stream:payments")
    });
    let cancel = Rpc::Call(Request::Cancel(RequestId::chosen("pay/7".into(), TEST_TIMEOUT)));
    let refused = try_rpc(kore.grpc(0, &kore.settings(&reader)), cancel).await;
    assert_eq!(refused, Some(denied("reader", "write:table:<any>")));
    let created = client.create_table_with_changes("order", "changes", Retention::default()).await;
    assert_eq!(refusal(created), denied("other", "admin:stream:changes"));
    let changes = Some(("changes".into(), Retention::default()));
    let created = client.create_ordered_table("order", changes).await;
    assert_eq!(refusal(created), denied("other", "admin:stream:changes"));
    assert_eq!(state(&kore).await, before);
}

#[tokio::test]
async fn every_rpc_that_needs_admin_leaves_an_audit_entry() {
    let kore = Kore::secured(1).await;
    let needs_admin =
        |(_, needs): &(_, Option<&str>)| needs.is_some_and(|it| it.starts_with("admin"));
    for (n, (rpc, _)) in every_rpc().into_iter().filter(needs_admin).enumerate() {
        let (user, method) = (format!("admin-{n}"), rpc.method());
        let token = kore.create_user(&user, "admin:cluster").await;
        try_rpc(kore.grpc(0, &kore.settings(&token)), rpc).await;
        until(&format!("{method} is in the log"), async || {
            kore.audit("admin.log").iter().any(|it| it["user"] == user)
        })
        .await;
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

#[test]
fn these_tests_try_every_rpc_of_the_service() {
    let tried = Vec::from_iter(every_rpc().iter().map(|(rpc, _)| rpc.method()));
    let service = include_str!("../../../../../../proto/kore/v1/kore.proto").lines();
    let methods =
        Vec::from_iter(service.filter_map(|it| it.trim().strip_prefix("rpc ")?.split('(').next()));
    assert_eq!(
        BTreeSet::from_iter(tried),
        BTreeSet::from_iter(methods.into_iter().map(String::from))
    );
}

#[test]
fn these_tests_try_every_kind_of_call_of_request_to_a_group_and_of_change() {
    let tried = format!("{:?}", every_pipelined_call()).to_lowercase();
    let files = prost_types::FileDescriptorSet::decode(kore_wire::DESCRIPTORS).unwrap().file;
    let messages = Vec::from_iter(files.into_iter().flat_map(|it| it.message_type));
    for (name, start) in [
        ("Call", "("),
        ("GroupRequest", "request: some("),
        ("AlterClusterRequest", "change: some("),
    ] {
        let message = messages.iter().find(|it| it.name() == name).unwrap();
        for field in message.field.iter().filter(|it| it.oneof_index.is_some()) {
            let kind = field.name().replace('_', "");
            let is_tried =
                ["[", " "].iter().any(|before| tried.contains(&format!("{before}{start}{kind}(")));
            assert!(is_tried, "{name}.{} is not tried", field.name());
        }
    }
}

#[tokio::test]
async fn a_framed_connection_needs_the_same_rights_as_grpc() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("other", "admin:stream:orders").await;
    let mut socket = kore.tls(kore.nodes.address(0)).await;
    login::log_in(&mut socket, Some(&token)).await.unwrap().unwrap();
    socket.write_all(&framed::MAGIC).await.unwrap();
    for (correlation_id, (request, needs)) in (1..).zip(every_pipelined_call()) {
        let (call, mut frame) =
            (pb::Call { correlation_id, options: None, request: Some(request) }, Vec::new());
        framed::put_message(&call, &mut frame);
        socket.write_all(&frame).await.unwrap();
        let answer = loop {
            frame.resize(soon(socket.read_u32()).await.unwrap() as usize, 0);
            socket.read_exact(&mut frame).await.unwrap();
            let answer = pb::CallResponse::decode(&frame[..]).unwrap();
            if answer.correlation_id == correlation_id {
                break answer;
            }
        };
        let answer = format!("{answer:?}");
        assert_eq!(answer.contains("PermissionDenied"), needs.is_some(), "{call:?}: {answer}");
        assert!(answer.contains(needs.unwrap_or_default()), "{call:?}: {answer}");
    }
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

    let chosen = RequestId::chosen("pay/7".into(), Duration::from_secs(600));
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
