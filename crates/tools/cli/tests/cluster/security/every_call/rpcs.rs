//! An example of each RPC of the service, and how to send it.

use futures::stream;
use kore_client::{
    Fetch, GroupError, Grpc, ReadPosition, Start, StreamPartitionRef, User, UserChange,
};
use kore_control::{ClusterVersion, MetadataChange, MetadataProposal, NodeState};
use kore_model::transaction::{TransactionKey, TransactionRequest, TransactionTable};
use kore_model::{
    Batch, CommittedOffset, NodeId, NotAttempted, Offset, Request, RequestId, Response, Retention,
    SnapshotId, SnapshotRequest, SnapshotStep, StreamPartition,
};
use kore_wire::{
    AlterCluster, Call, CallOptions, CallResponse, GroupCall, NativeGroupRequest, Page, Push,
    TailRequest, TailRole, pb,
};

use super::{HIDDEN, OUTSIDER};
use crate::security::denied;
use crate::support::users::grants;
use crate::support::{STREAM, TABLE, TEST_TIMEOUT, key};

pub const FIRST: StreamPartition = StreamPartition(0);
const OPTIONS: CallOptions = CallOptions {
    timeout: TEST_TIMEOUT,
    direct: false,
    coordinator: None,
    unconfirmed: false,
    ticket: None,
};

#[derive(Clone, Debug)]
pub enum Rpc {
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
    Upgrade,
    Rebuild,
    ListUnsettled,
    Backup,
}

impl Rpc {
    /// Its name in the service.
    pub fn method(&self) -> String {
        let text = match self {
            Self::Call(request) => format!("{request:?}"),
            other => format!("{other:?}"),
        };
        text.chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

pub fn subscription() -> TailRequest {
    let from = vec![ReadPosition { partition: FIRST, start: Start::Offset(Offset(0)) }];
    TailRequest {
        stream: STREAM.into(),
        stream_id: None,
        from,
        decoded: false,
        role: TailRole::Any,
    }
}

pub fn call(request: Request) -> pb::Call {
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
pub fn every_pipelined_call() -> Vec<(pb::call::Request, Option<&'static str>)> {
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
                let proposal = MetadataProposal::new(0, change);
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
pub fn every_rpc() -> Vec<(Rpc, Option<&'static str>)> {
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
    let look_up = || Request::Scan(kore_model::Scan::new(TABLE).using_index("i").into());
    let (table, name) = (kore_model::Name::from(TABLE), kore_model::Name::from("i"));
    let drop_index = MetadataChange::DropIndex { table: table.clone(), name: name.clone() };
    let definition = kore_model::IndexDefinition::on(["/a"]);
    let create_index = MetadataChange::CreateIndex { table, name, definition };
    let id = || RequestId::chosen("pay/7".into(), std::time::SystemTime::now(), 10 * TEST_TIMEOUT);
    let (table, stream) = ("new".into(), TABLE.into());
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
        (Rpc::Call(look_up()), Some("read:table:orders")),
        (Rpc::Pipeline(look_up()), Some("read:table:orders")),
        (Rpc::AlterCluster(create_index), Some("admin:table:orders")),
        (Rpc::AlterCluster(drop_index), Some("admin:table:orders")),
        (Rpc::AlterCluster(ordered), Some("admin:table:new")),
        (Rpc::Call(Request::Inspect(id())), None),
        (Rpc::Call(Request::Cancel(id())), None),
        (Rpc::AlterCluster(with_changes), Some("admin:table:new")),
        (Rpc::Fetch, Some("read:stream:payments")),
        (Rpc::Tail, Some("read:stream:payments")),
        (Rpc::Group(NativeGroupRequest::Describe), Some("read:group:ledger")),
        (Rpc::Group(NativeGroupRequest::FetchOffsets(Vec::new())), Some("read:group:ledger")),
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
        (Rpc::AlterCluster(MetadataChange::RaiseClusterVersion(ClusterVersion::latest())), admin),
        (alter("mole", UserChange::Create(User::default())), admin),
        (alter("other", UserChange::Grant(grants("admin:cluster"))), admin),
        (Rpc::AlterCluster(MetadataChange::Barrier), None),
        (Rpc::ListGroups, Some(HIDDEN)),
        (Rpc::Describe, None),
        (Rpc::ListUsers, admin),
        (Rpc::NodeStatus, Some("read:cluster")),
        (Rpc::NodeSizes, Some("read:cluster")),
        (Rpc::NodeActivity, admin),
        (Rpc::TrustDisk, admin),
        (Rpc::AcceptClocks, admin),
        (Rpc::Upgrade, admin),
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
pub async fn try_rpc(mut grpc: Grpc, rpc: Rpc) -> Option<NotAttempted> {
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
                refusal_of_group(grpc.group(pb::GroupRequest::from(call)).await?.into_inner())
            }
            Rpc::AlterCluster(change) => {
                let alter =
                    AlterCluster { proposal: MetadataProposal::new(0, change), options: OPTIONS };
                of_answer(kore_wire::status::from_result(
                    grpc.alter_cluster(pb::AlterClusterRequest::from(alter)).await,
                )?)
            }
            Rpc::ListGroups => {
                let list = grpc.list_groups(pb::ListGroupsRequest::default()).await?.into_inner();
                list.groups.is_empty().then(|| denied(OUTSIDER, HIDDEN))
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
            Rpc::Upgrade => grpc.upgrade(pb::UpgradeRequest::default()).await.map(|_| None)?,
            Rpc::AcceptClocks => {
                grpc.accept_clocks(pb::AcceptClocksRequest::default()).await.map(|_| None)?
            }
        })
    }
    .await;
    tried.unwrap_or_else(|status| Some(kore_wire::status::from_status(&status).expect("a refusal")))
}

pub fn refusal_of_group(answer: pb::GroupResponse) -> Option<NotAttempted> {
    match Result::<_, GroupError>::try_from(answer).unwrap() {
        Err(GroupError::NotAttempted(why)) => Some(why),
        _ => None,
    }
}

pub async fn unary(grpc: &mut Grpc, request: Request) -> Result<pb::CallResponse, tonic::Status> {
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
