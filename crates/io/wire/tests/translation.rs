//! Every kind of message survives a round trip through the wire format, and a damaged message
//! neither causes a panic nor is mistaken for a success.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId, MetadataChange,
    MetadataProposal, NodeState,
};
use kore_model::*;
use kore_wire::*;
use proptest::prelude::*;
use prost::Message;

const OPTIONS: CallOptions = CallOptions {
    timeout: Duration::from_secs(1),
    direct: true,
    coordinator: None,
    unconfirmed: false,
    ticket: Some(kore_model::Ticket(333)),
};

fn encode<M: Message + From<T>, T>(value: T) -> Vec<u8> {
    M::from(value).encode_to_vec()
}

fn decode<M: Message + Default, T: TryFrom<M>>(bytes: &[u8]) -> Option<T> {
    M::decode(bytes).ok()?.try_into().ok()
}

fn survives<M, T>(values: impl IntoIterator<Item = T>)
where
    M: Message + Default + From<T>,
    T: TryFrom<M> + Clone + Debug + PartialEq,
{
    for value in values {
        assert_eq!(decode::<M, T>(&encode::<M, T>(value.clone())), Some(value));
    }
}

fn calls() -> Vec<Call> {
    let key = Key::new("orders", "7");
    let headers = vec![Header { name: "trace".into(), value: None }];
    let mut batch = Batch::new()
        .expect(key.clone(), Expect::Absent)
        .expect(key.clone(), Expect::Present)
        .expect(key.clone(), Expect::Version(Version(0)))
        .expect(key.clone(), Expect::Value("".into()))
        .read(key.clone())
        .read(key.clone().routed_by("merchant"))
        .put(key.clone(), "")
        .put_with_ttl(key.clone(), "paid", Duration::from_secs(30))
        .delete(key.clone())
        .add(key.clone(), Add { delta: i64::MIN, floor: Some(0), ceiling: None })
        .escrow(key.clone(), Add { delta: 1, floor: None, ceiling: Some(5) })
        .append(
            "payments",
            Event { key: None, value: Some("".into()), headers, created: Some(Timestamp(7)) },
        );
    let (stream, partition) = (Name::from("payments"), StreamPartition(0));
    let next = Condition::NextOffset { stream: stream.clone(), partition, offset: Offset(3) };
    batch.conditions.push(next);
    batch.home = Some(PartitionId(0));
    let generated =
        RequestId::Generated(GeneratedId::new(Timestamp(1 << 40), PartitionId(9), u64::MAX));
    let chosen = RequestId::chosen("x".into(), Timestamp(7), Duration::from_secs(1));
    let (name, routing_key) = ("x".into(), Some("merchant".into()));
    let routed =
        RequestId::Chosen { name, routing_key, first_sent: None, keep: Duration::from_secs(1) };
    let advance = PartitionCommit {
        partition,
        generation: Generation(2),
        expected: Some(Offset(0)),
        offset: Offset(5),
    };
    let partitions = vec![advance, PartitionCommit { expected: None, ..advance }];
    let commit =
        OffsetCommit { group: "g".into(), member: "m".into(), stream: "s".into(), partitions };
    let requests = [
        Request::Batch(batch.clone().commit_offsets(commit)),
        Request::Batch(batch.clone().with_id(generated)),
        Request::Inspect(routed.clone()),
        Request::Cancel(routed.clone()),
        Request::Scan(kore_model::Scan::new("t").into()),
        Request::Scan(kore_model::Scan::new("t").live().into()),
        Request::Snapshot(Box::new(kore_model::SnapshotRequest {
            group: RaftGroupId(3),
            id: SnapshotId(7),
            step: kore_model::SnapshotStep::Settle { committed: vec![1, 2] },
        })),
        Request::Scan(Box::new(kore_model::Scan {
            partition: PartitionId(3),
            cursor: "pb".into(),
            limit: 5,
            detail: kore_model::ScanDetail::Keys,
            view: kore_model::ScanView::Snapshot(SnapshotId(7)),
            lease: Duration::from_secs(30),
            query: kore_model::query::Query {
                filter: vec!["/a <= 1".parse().unwrap()],
                select: vec!["/b".into()],
                sums: vec!["/c".into()],
                index: Some("i".into()),
            },
            ..kore_model::Scan::new("t").with_prefix("p").routed_by("m")
        })),
        Request::Batch(batch.clone().with_id(routed)),
        Request::Batch(batch.with_id(chosen)),
        Request::Get(key),
        Request::EndOffset { stream, partition },
    ];
    requests.map(|request| Call { correlation_id: 7, options: OPTIONS, request }).into()
}

fn not_attempted_reasons() -> impl Iterator<Item = NotAttempted> {
    let invalid = [
        Invalid::TooLarge { what: "a key".into(), size: 2, limit: 1 },
        Invalid::UnknownTable("t".into()),
        Invalid::UnknownStream("s".into()),
        Invalid::UnknownPartition { partition: 2, count: 1 },
        Invalid::AlreadyExists("t".into()),
        Invalid::IdReused,
        Invalid::IdFromFuture,
        Invalid::SnapshotExpired,
        Invalid::OffsetDropped { asked: Offset(1), first: Offset(2) },
        Invalid::Malformed("why".into()),
    ];
    let passing = [
        NotAttempted::NotLeader { partition: Some(PartitionId(0)), leader: Some(NodeId(2)) },
        NotAttempted::Busy { retry_after: Duration::from_millis(5) },
        NotAttempted::Contended,
        NotAttempted::Unavailable { partition: None },
        NotAttempted::DiskFull,
        NotAttempted::TierUnreadable { partition: PartitionId(3) },
        NotAttempted::IndexBuilding { partition: PartitionId(3) },
        NotAttempted::EventsMissing { partition: PartitionId(3) },
        NotAttempted::ClocksInDoubt { partition: PartitionId(3) },
        NotAttempted::NearLimit { node: NodeId(2), resource: kore_model::Resource::Disk },
    ];
    invalid.map(NotAttempted::Invalid).into_iter().chain(passing)
}

fn responses() -> Vec<CallResponse> {
    let version = Version(4);
    let row = Row { value: "paid".into(), version, expires: Some(Timestamp(9)) };
    let receipt = Receipt {
        reads: vec![None, Some(row.clone())],
        writes: vec![
            WriteResult::Version(version),
            WriteResult::Counter { version, value: -1 },
            WriteResult::Added,
        ],
        events: vec![EventOffset { partition: StreamPartition(1), offset: Offset(0) }],
    };
    let present = FoundState::Present { version, value: Some("".into()) };
    let failed = [FoundState::Absent, present, FoundState::NextOffset(Offset(0))]
        .map(|found| AbortReason::ConditionFailed { condition: 1, found });
    let reasons = failed.into_iter().chain([
        AbortReason::OutOfBounds { write: 1, current: -2 },
        AbortReason::Overflow { write: 1, current: i64::MAX },
        AbortReason::NotACounter { write: 0 },
        AbortReason::ReadsTooLarge,
        AbortReason::Dropped,
        AbortReason::Fenced { index: 0 },
        AbortReason::OffsetMoved { index: 1, found: Offset(2) },
    ]);
    let (key, routing_key) = ("k".into(), Some("m".into()));
    let rows = vec![kore_model::ScannedRow { key, routing_key, row: row.clone(), value_bytes: 4 }];
    let page = kore_model::ScanPage {
        rows,
        count: 1,
        stored_bytes: 9,
        cursor: "k".into(),
        scan_digest: 7,
        is_done: true,
        is_merged: true,
        are_expiries_in_doubt: true,
        snapshot: Some(SnapshotId(0)),
        is_renewal_due: false,
        totals: Some(kore_model::query::Totals {
            rows: 3,
            left_out: 2,
            sums: vec![kore_model::query::Sum { total: "-0.5".parse().unwrap(), left_out: 1 }],
        }),
        is_restarted: true,
        index_stamp: Some(kore_model::IndexStamp {
            definition: 1,
            build: 2,
            changes: 4,
            last_change: 3,
        }),
    };
    let successes = [
        Response::Scanned(page.into()),
        Response::Snapshot(kore_model::SnapshotAnswer::Done.into()),
        Response::NoOutcome,
        Response::Replayed(Ok(receipt.clone())),
        Response::Replayed(Err(AbortReason::Cancelled)),
        Response::Final(Ok(receipt)),
        Response::Row(Some(row)),
        Response::Row(None),
        Response::Offset(Offset(0)),
        Response::Changed { map_version: 2 },
    ];
    (successes.into_iter())
        .chain(reasons.map(|aborted| Response::Final(Err(aborted))))
        .chain(not_attempted_reasons().map(Response::NotAttempted))
        .chain(
            [UnknownOutcome::TimedOut, UnknownOutcome::Interrupted, UnknownOutcome::TooOld]
                .map(Response::Unknown),
        )
        .map(|response| CallResponse { correlation_id: 7, generated_id: None, response })
        .collect()
}

fn proposals() -> impl Iterator<Item = MetadataProposal> {
    let retention = Retention { age: Duration::from_secs(1), bytes: Some(1), compaction: None };
    let changes = [
        MetadataChange::Join { disk: DiskId(9), address: "a:1".into(), rack: "r".into() },
        MetadataChange::SetNodeState { node: NodeId(2), state: NodeState::Draining },
        MetadataChange::ChooseVoters(vec![NodeId(1), NodeId(3), NodeId(4)]),
        MetadataChange::CreateTable { name: "t".into() },
        MetadataChange::DropTable { name: "t".into() },
        MetadataChange::CreateStream { name: "s".into(), partitions: None, retention },
        MetadataChange::DropStream { name: "s".into() },
        MetadataChange::CreateTable { name: "u".into() },
        MetadataChange::CreateStream { name: "r".into(), partitions: Some(3), retention },
        MetadataChange::CreateTableWithChanges { table: "v".into(), stream: "w".into(), retention },
    ];
    (1..).zip(changes).map(|(token, change)| {
        let first_send = kore_control::FirstSend::Undated;
        MetadataProposal { token, change, first_send }
    })
}

fn is_join(proposal: &MetadataProposal) -> bool {
    matches!(proposal.change, MetadataChange::Join { .. })
}

fn description() -> ClusterDescription {
    let settings =
        ClusterSettings { partitions: 10, raft_groups: Some(4), ..ClusterSettings::default() };
    let members = (1..=4).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), "r"));
    let mut map = ClusterMap::bootstrap(ClusterId(1), settings, members.collect());
    proposals().for_each(|proposal| map.apply(proposal).unwrap());
    // Only nodes need these.
    (map.founders, map.undated_tokens) = Default::default();
    let leaders = [GroupId::Control, RaftGroupId(0).into()]
        .map(|group| Leadership { group, leader: Some(NodeId(2)), term: Term(3) })
        .into();
    ClusterDescription {
        cluster: map.cluster,
        node: NodeId(2),
        map: Some(Arc::new(map)),
        leaders,
        time: Some(Timestamp(7)),
    }
}

/// Offsets 10 to 14 in its bytes.
fn page(first: u64, next: u64) -> Page {
    let mut batches = Vec::new();
    kore_records::encode(Offset(10), Timestamp(1), &vec![Event::new("k", "v"); 5], &mut batches);
    let (first, next) = (Offset(first), Offset(next));
    Page { partition: StreamPartition(1), first, next, end: Offset(99), batches: batches.into() }
}

fn encoded_description() -> Vec<u8> {
    let layout = description().map.unwrap().layout();
    encode::<pb::ClusterDescription, _>(description().encode(layout))
}

fn push() -> Push {
    let stops = not_attempted_reasons()
        .map(|reason| PartitionStop {
            partition: StreamPartition(2),
            reason,
            preferred_follower: Some(NodeId(3)),
        })
        .collect();
    Push { pages: vec![page(11, 15)], stops, partitions: 3 }
}

#[test]
fn every_kind_of_message_survives_the_wire() {
    survives::<pb::Call, _>(calls());
    survives::<pb::CallResponse, _>(responses());
    survives::<pb::AlterClusterRequest, _>(
        proposals()
            .filter(|it| !is_join(it))
            .map(|proposal| AlterCluster { proposal, options: OPTIONS }),
    );
    assert_eq!(decode::<pb::ClusterDescription, _>(&encoded_description()), Some(description()));
    survives::<pb::Push, _>([push(), Push::default()]);
    let starts = [Start::Offset(Offset(0)), Start::OLDEST, Start::End];
    survives::<pb::FetchRequest, _>(starts.map(|start| Fetch::new("s", StreamPartition(1), start)));
}

#[test]
fn group_requests_and_responses_survive_the_wire() {
    use kore_model::group::{
        Assignment, ClientInfo, EventRetry, GroupDescription, GroupError, GroupHeartbeat,
        GroupResponse, GroupState, GroupSubscription, GroupSummary, MemberDescription,
        StreamPartitionRef,
    };

    let (partition, client) = (StreamPartition(1), ClientInfo { id: "c".into(), host: "h".into() });
    let partition_ref = StreamPartitionRef { stream: "s".into(), partition };
    let offsets =
        vec![(partition_ref.clone(), CommittedOffset { offset: Offset(2), metadata: "n".into() })];
    let retry = EventRetry { offset: Offset(5), attempts: 7, error: "no".into() };
    let heartbeat = GroupHeartbeat {
        retries: [(partition, retry.clone())].into(),
        replaces: Some("old".into()),
        is_rejoin: true,
        start: Start::End,
        start_offsets: Default::default(),
        idle: Duration::from_millis(7),
        member: "m".into(),
        client: client.clone(),
        subscription: GroupSubscription {
            stream: "s".into(),
            stream_id: None,
            partitions: vec![partition],
        },
        session_timeout: Duration::from_secs(1),
        release_timeout: Duration::from_secs(2),
        known_generation: Generation(4),
        acked_generation: Generation(3),
        instance: Some("ledger-0".into()),
    };
    let requests = [
        NativeGroupRequest::Heartbeat(heartbeat),
        NativeGroupRequest::Leave("m".into()),
        NativeGroupRequest::FetchOffsets(vec![partition_ref.clone()]),
        NativeGroupRequest::ResetOffsets(offsets.clone()),
        NativeGroupRequest::Describe,
        NativeGroupRequest::Delete,
    ];
    survives::<pb::GroupRequest, _>(requests.map(|request| GroupCall {
        group: "g".into(),
        options: OPTIONS,
        request,
    }));

    let summary = GroupSummary {
        group: "g".into(),
        state: GroupState::Joining,
        protocol_type: "t".into(),
        members: 1,
    };
    let members = vec![MemberDescription {
        instance: Some("i".into()),
        client,
        partitions: vec![partition_ref],
        retries: [(partition, retry)].into(),
        ..MemberDescription::default()
    }];
    let (generation, partitions) = (Generation(4), [(partition, Generation(3))].into());
    survives::<pb::GroupList, _>([GroupList {
        groups: vec![summary.clone()],
        partitions: vec![PartitionId(2)],
    }]);
    survives::<pb::GroupResponse, _>([
        Ok(GroupResponse::Done),
        Ok(GroupResponse::Assigned(Assignment { generation, partitions })),
        Ok(GroupResponse::Offsets(offsets)),
        Ok(GroupResponse::Described(GroupDescription {
            streams: [("payments".into(), 3)].into(),
            summary,
            generation,
            protocol: "p".into(),
            members,
        })),
        Err(NotAttempted::Contended.into()),
        Err(GroupError::UnknownOutcome),
        Err(GroupError::UnknownMember),
        Err(GroupError::NotEmpty),
    ]);
}

#[test]
fn a_call_written_straight_from_the_model_is_read_by_the_generated_code() {
    // Across the sizes at which each enclosing length takes one more byte.
    let large = (0..150).chain(16_300..16_400).map(|size| {
        let mut batch = Batch::new()
            .append("payments", Event::new("m", vec![1; size]))
            .add(Key::new("t", "k"), Add { delta: 1, floor: None, ceiling: Some(-1) });
        batch.events[0].partition = Some(StreamPartition(0));
        batch.events[0].event.headers.push(Header { name: "h".into(), value: Some("v".into()) });
        Call { correlation_id: u64::MAX, options: OPTIONS, request: Request::Batch(batch) }
    });
    for call in calls().into_iter().chain(large) {
        let mut bytes = Vec::new();
        framed::put_call(&call, &mut bytes);
        let message = framed::take(&mut &bytes[..]).unwrap().unwrap();
        assert_eq!(decode::<pb::Call, _>(message), Some(call));
    }
}

#[test]
fn a_response_written_straight_from_the_model_is_read_by_the_generated_code() {
    for answer in responses()
        .into_iter()
        .flat_map(|it| [CallResponse { generated_id: None, ..it.clone() }, it])
    {
        let mut bytes = Vec::new();
        framed::put_response(answer.clone(), &mut bytes);
        let message = framed::take(&mut &bytes[..]).unwrap().unwrap();
        assert_eq!(decode::<pb::CallResponse, _>(message), Some(answer));
    }
}

#[test]
fn a_call_read_straight_into_the_model_is_what_the_generated_code_reads_whatever_the_damage() {
    let compare = |bytes: &[u8]| {
        let expected = pb::Call::decode(bytes).ok().map(PipelineRequest::from);
        assert_eq!(
            codec::decode_pipeline_request(bytes.to_vec().into()).ok(),
            expected,
            "{bytes:?}"
        );
    };
    for whole in calls().into_iter().map(encode::<pb::Call, _>) {
        compare(&whole.repeat(2));
        for at in 0..whole.len() {
            compare(&whole[..=at]);
            for byte in 0..=u8::MAX {
                compare(&[&whole[..at], &[byte], &whole[at + 1..]].concat());
            }
        }
    }
}

/// A join at a member's address retires that member.
#[test]
fn no_client_can_ask_for_a_join_or_fill_the_control_log() {
    let name = "n".repeat(1 << 20).into();
    let huge = MetadataProposal::new(1, MetadataChange::DropTable { name });
    for proposal in proposals().filter(is_join).chain([huge]) {
        let request = pb::AlterClusterRequest::from(AlterCluster { proposal, options: OPTIONS });
        assert!(AlterCluster::try_from(request).is_err());
    }
}

#[test]
fn a_subscription_cannot_have_a_huge_name_repeated_to_it() {
    let tail = pb::TailRequest { stream: "n".repeat(1 << 20), ..Default::default() };
    assert!(kore_wire::TailRequest::try_from(tail).is_err());
}

#[test]
fn a_response_of_an_unknown_kind_is_an_error() {
    let from_a_later_version = [0x08, 7, 0x7a, 0];
    assert_eq!(decode::<pb::CallResponse, CallResponse>(&from_a_later_version), None);
    assert_eq!(decode::<pb::CallResponse, CallResponse>(&[]), None);
    assert_eq!(decode::<pb::FetchResponse, Result<Page, NotAttempted>>(&[]), None);
}

#[test]
fn a_page_yields_the_offsets_that_it_claims_or_an_error() {
    let offsets =
        |page: Page| page.records().map(|r| r.ok().map(|r| r.offset.0)).collect::<Vec<_>>();
    assert_eq!(offsets(page(12, 14)), [Some(12), Some(13)]);
    assert_eq!(offsets(page(14, 17)), [Some(14), None]);
    assert_eq!(offsets(page(9, 12)), [None]);
}

proptest! {
    #[test]
    fn damage_never_panics(damage: [(prop::sample::Index, u8); 2]) {
        let damaged = |mut bytes: Vec<u8>| {
            damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            bytes
        };
        for call in calls() {
            decode::<pb::Call, Call>(&damaged(encode::<pb::Call, _>(call)));
        }
        for answer in responses() {
            decode::<pb::CallResponse, CallResponse>(&damaged(encode::<pb::CallResponse, _>(answer)));
        }
        let push = decode::<pb::Push, Push>(&damaged(encode::<pb::Push, _>(push())));
        push.into_iter().flat_map(|push| push.pages).for_each(|page| drop(page.decoded()));

        let bytes = damaged(encoded_description());
        if let Some(ClusterDescription { map: Some(map), .. }) = decode::<pb::ClusterDescription, _>(&bytes) {
            map.catalog.route(&calls()[2].request).ok();
            map.catalog.home(&Batch::new().append("s", Event::default())).ok();
        }
    }
}
