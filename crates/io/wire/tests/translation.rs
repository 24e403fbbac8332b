//! Every kind of message survives the wire, and no damage to one panics or passes for success.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    MetadataChange, ClusterId, ClusterMap, DiskId, GroupId, ClusterMember, MetadataProposal,
    ClusterSettings, NodeState,
};
use kore_model::*;
use kore_wire::*;
use proptest::prelude::*;
use prost::Message;

const OPTIONS: Options = Options {
    timeout: Duration::from_secs(1),
    direct: true,
    coordinator: None,
    unconfirmed: false,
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
        .append(
            "payments",
            Event { key: None, value: Some("".into()), headers, created: Some(Timestamp(7)) },
        );
    let (stream, partition) = (Name::from("payments"), StreamPartition(0));
    let next = Condition::NextOffset { stream: stream.clone(), partition, offset: Offset(3) };
    batch.conditions.push(next);
    batch.home = Some(PartitionId(0));
    let minted = RequestId::Minted(MintedId::new(Timestamp(1 << 40), PartitionId(9), u64::MAX));
    let chosen = RequestId::chosen("x".into(), Duration::from_secs(1));
    let (name, routing_key) = ("x".into(), Some("merchant".into()));
    let routed = RequestId::Chosen { name, routing_key, keep: Duration::from_secs(1) };
    let advance =
        Advance { partition, generation: Generation(2), from: Some(Offset(0)), to: Offset(5) };
    let advances = vec![advance, Advance { from: None, ..advance }];
    let progress = Progress { group: "g".into(), member: "m".into(), stream: "s".into(), advances };
    let requests = [
        Request::Batch(batch.clone().save(progress)),
        Request::Batch(batch.clone().with_id(minted)),
        Request::Batch(batch.clone().with_id(routed)),
        Request::Batch(batch.with_id(chosen)),
        Request::Get(key),
        Request::EndOffset { stream, partition },
    ];
    requests.map(|request| Call { number: 7, options: OPTIONS, request }).into()
}

fn refusals() -> impl Iterator<Item = Refusal> {
    let invalid = [
        Invalid::TooLarge { what: "a key".into(), size: 2, limit: 1 },
        Invalid::UnknownTable("t".into()),
        Invalid::UnknownStream("s".into()),
        Invalid::UnknownPartition { partition: 2, count: 1 },
        Invalid::AlreadyExists("t".into()),
        Invalid::IdReused,
        Invalid::IdFromFuture,
        Invalid::OffsetDropped { asked: Offset(1), first: Offset(2) },
        Invalid::Malformed("why".into()),
    ];
    let passing = [
        Refusal::NotLeader { partition: Some(PartitionId(0)), leader: Some(NodeId(2)) },
        Refusal::Busy { retry_after: Duration::from_millis(5) },
        Refusal::Contended,
        Refusal::Unavailable { partition: None },
        Refusal::DiskFull,
        Refusal::NearLimit { node: NodeId(2), resource: kore_model::Resource::Disk },
    ];
    invalid.map(Refusal::Invalid).into_iter().chain(passing)
}

fn answers() -> Vec<Answer> {
    let version = Version(4);
    let row = Row { value: "paid".into(), version, expires: Some(Timestamp(9)) };
    let receipt = Receipt {
        reads: vec![None, Some(row.clone())],
        writes: vec![
            Written::Version(version),
            Written::Counter { version, value: -1 },
            Written::Added,
        ],
        events: vec![Placed { partition: StreamPartition(1), offset: Offset(0) }],
    };
    let present = Found::Present { version, value: Some("".into()) };
    let failed = [Found::Absent, present, Found::NextOffset(Offset(0))]
        .map(|found| Rejection::ConditionFailed { condition: 1, found });
    let rejections = failed.into_iter().chain([
        Rejection::OutOfBounds { write: 1, current: -2 },
        Rejection::Overflow { write: 1, current: i64::MAX },
        Rejection::NotACounter { write: 0 },
        Rejection::ReadsTooLarge,
        Rejection::Dropped,
        Rejection::Fenced { position: 0 },
        Rejection::Moved { position: 1, found: Offset(2) },
    ]);
    let successes = [
        Response::Verdict(Ok(receipt)),
        Response::Row(Some(row)),
        Response::Row(None),
        Response::Offset(Offset(0)),
        Response::Changed { map_version: 2 },
    ];
    (successes.into_iter())
        .chain(rejections.map(|rejection| Response::Verdict(Err(rejection))))
        .chain(refusals().map(Response::Refused))
        .chain([Doubt::TimedOut, Doubt::Interrupted, Doubt::TooOld].map(Response::Unknown))
        .map(|response| Answer { number: 7, minted: None, response })
        .collect()
}

fn proposals() -> impl Iterator<Item = MetadataProposal> {
    let retention = Retention { age: Duration::from_secs(1), bytes: Some(0) };
    let amendments = [
        MetadataChange::Join { disk: DiskId(9), address: "a:1".into(), rack: "r".into() },
        MetadataChange::SetNodeState { node: NodeId(2), state: NodeState::Draining },
        MetadataChange::ChooseVoters(vec![NodeId(1), NodeId(3), NodeId(4)]),
        MetadataChange::CreateTable { name: "t".into() },
        MetadataChange::DropTable { name: "t".into() },
        MetadataChange::CreateStream { name: "s".into(), partitions: None, retention },
        MetadataChange::DropStream { name: "s".into() },
        MetadataChange::CreateTable { name: "u".into() },
        MetadataChange::CreateStream { name: "r".into(), partitions: Some(3), retention },
    ];
    (1..).zip(amendments).map(|(token, change)| MetadataProposal { token, change })
}

fn is_join(proposal: &MetadataProposal) -> bool {
    matches!(proposal.change, MetadataChange::Join { .. })
}

fn description() -> Description {
    let settings = ClusterSettings { partitions: 4, ..ClusterSettings::default() };
    let founders = (1..=4).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), "r"));
    let mut map = ClusterMap::bootstrap(ClusterId(1), settings, founders.collect());
    proposals().for_each(|proposal| map.apply(proposal).unwrap());
    let leaders = [GroupId::Control, PartitionId(0).into()]
        .map(|group| Leadership { group, leader: Some(NodeId(2)), term: 3 })
        .into();
    Description {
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

fn push() -> Push {
    let stops = refusals()
        .map(|why| Stop { partition: StreamPartition(2), why, follower: Some(NodeId(3)) })
        .collect();
    Push { pages: vec![page(11, 15)], stops }
}

#[test]
fn every_kind_of_message_survives_the_wire() {
    survives::<pb::Call, _>(calls());
    survives::<pb::Answer, _>(answers());
    survives::<pb::AmendRequest, _>(
        proposals().filter(|it| !is_join(it)).map(|proposal| Amend { proposal, options: OPTIONS }),
    );
    survives::<pb::Description, _>([description()]);
    survives::<pb::Push, _>([push(), Push::default()]);
    let starts = [Start::Offset(Offset(0)), Start::OLDEST, Start::End];
    survives::<pb::FetchRequest, _>(starts.map(|start| Fetch::new("s", StreamPartition(1), start)));
}

#[test]
fn what_is_said_of_groups_survives_the_wire() {
    use kore_model::group::{
        Answer, Assignment, Denial, Description, Heartbeat, Lane, Origin, Profile, State,
        Subscription, Summary,
    };

    let (partition, origin) = (StreamPartition(1), Origin { client: "c".into(), host: "h".into() });
    let lane = Lane { stream: "s".into(), partition };
    let positions = vec![(lane.clone(), Saved { offset: Offset(2), note: "n".into() })];
    let beat = Heartbeat {
        member: "m".into(),
        origin: origin.clone(),
        subscription: Subscription { stream: "s".into(), partitions: vec![partition] },
        session_timeout: Duration::from_secs(1),
        release_timeout: Duration::from_secs(2),
        heard: Generation(4),
        obeyed: Generation(3),
    };
    let requests = [
        GroupRequest::Heartbeat(beat),
        GroupRequest::Leave("m".into()),
        GroupRequest::Positions(vec![lane.clone()]),
        GroupRequest::Reset(positions.clone()),
        GroupRequest::Describe,
        GroupRequest::Delete,
    ];
    survives::<pb::GroupRequest, _>(requests.map(|request| GroupCall {
        group: "g".into(),
        options: OPTIONS,
        request,
    }));

    let summary =
        Summary { group: "g".into(), state: State::Joining, protocol_type: "t".into(), members: 1 };
    let members = vec![Profile {
        instance: Some("i".into()),
        origin,
        lanes: vec![lane],
        ..Profile::default()
    }];
    let (generation, partitions) = (Generation(4), [(partition, Generation(3))].into());
    survives::<pb::GroupList, _>([GroupList {
        groups: vec![summary.clone()],
        partitions: vec![PartitionId(2)],
    }]);
    survives::<pb::GroupAnswer, _>([
        Ok(Answer::Done),
        Ok(Answer::Assigned(Assignment { generation, partitions })),
        Ok(Answer::Positions(positions)),
        Ok(Answer::Described(Description { summary, generation, protocol: "p".into(), members })),
        Err(Refusal::Contended.into()),
        Err(Denial::InDoubt),
        Err(Denial::UnknownMember),
        Err(Denial::Active),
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
        Call { number: u64::MAX, options: OPTIONS, request: Request::Batch(batch) }
    });
    for call in calls().into_iter().chain(large) {
        let mut bytes = Vec::new();
        framed::put_call(&call, &mut bytes);
        let message = framed::take(&mut &bytes[..]).unwrap().unwrap();
        assert_eq!(decode::<pb::Call, _>(message), Some(call));
    }
}

#[test]
fn an_answer_written_straight_from_the_model_is_read_by_the_generated_code() {
    for answer in answers().into_iter().flat_map(|it| [Answer { minted: None, ..it.clone() }, it]) {
        let mut bytes = Vec::new();
        framed::put_answer(answer.clone(), &mut bytes);
        let message = framed::take(&mut &bytes[..]).unwrap().unwrap();
        assert_eq!(decode::<pb::Answer, _>(message), Some(answer));
    }
}

#[test]
fn a_call_read_straight_into_the_model_is_what_the_generated_code_reads_whatever_the_damage() {
    let compare = |bytes: &[u8]| {
        let expected = pb::Call::decode(bytes).ok().map(Inquiry::from);
        assert_eq!(codec::decode_inquiry(bytes.to_vec().into()).ok(), expected, "{bytes:?}");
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
    let huge = MetadataProposal { token: 1, change: MetadataChange::DropTable { name } };
    for proposal in proposals().filter(is_join).chain([huge]) {
        let request = pb::AmendRequest::from(Amend { proposal, options: OPTIONS });
        assert!(Amend::try_from(request).is_err());
    }
}

#[test]
fn a_subscription_cannot_have_a_huge_name_repeated_to_it() {
    let tail = pb::TailRequest { stream: "n".repeat(1 << 20), ..Default::default() };
    assert!(kore_wire::Subscription::try_from(tail).is_err());
}

#[test]
fn an_answer_that_says_nothing_known_is_no_answer() {
    let from_a_later_version = [0x08, 7, 0x7a, 0];
    assert_eq!(decode::<pb::Answer, Answer>(&from_a_later_version), None);
    assert_eq!(decode::<pb::Answer, Answer>(&[]), None);
    assert_eq!(decode::<pb::FetchResponse, Result<Page, Refusal>>(&[]), None);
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
        for answer in answers() {
            decode::<pb::Answer, Answer>(&damaged(encode::<pb::Answer, _>(answer)));
        }
        let push = decode::<pb::Push, Push>(&damaged(encode::<pb::Push, _>(push())));
        push.into_iter().flat_map(|push| push.pages).for_each(|page| drop(page.decoded()));

        let bytes = damaged(encode::<pb::Description, _>(description()));
        if let Some(Description { map: Some(map), .. }) = decode::<pb::Description, _>(&bytes) {
            map.catalog.route(&calls()[2].request).ok();
            map.catalog.home(&Batch::new().append("s", Event::default())).ok();
        }
    }
}
