//! Every kind of message survives the wire, and no damage to one panics or passes for success.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{Amendment, ClusterId, ClusterMap, DiskId, GroupId, Proposal, Settings};
use kore_model::*;
use kore_wire::*;
use proptest::prelude::*;
use prost::Message;

const OPTIONS: Options = Options { timeout: Duration::from_secs(1), direct: true };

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
        .put(key.clone(), "")
        .put_with_ttl(key.clone(), "paid", Duration::from_secs(30))
        .delete(key.clone())
        .add(key.clone(), Add { delta: i64::MIN, floor: Some(0), ceiling: None })
        .append("payments", Event { key: None, value: Some("".into()), headers });
    let (stream, partition) = (Name::from("payments"), StreamPartition(0));
    let next = Condition::NextOffset { stream: stream.clone(), partition, offset: Offset(3) };
    batch.conditions.push(next);
    batch.home = Some(PartitionId(0));
    let minted = RequestId::Minted(MintedId::new(Timestamp(1 << 40), PartitionId(9), u64::MAX));
    let chosen = RequestId::Chosen { name: "x".into(), keep: Duration::from_secs(1) };
    let requests = [
        Request::Batch(batch.clone().with_id(minted)),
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

fn proposals() -> impl Iterator<Item = Proposal> {
    let retention = Retention { age: Duration::from_secs(1), bytes: Some(0) };
    let amendments = [
        Amendment::Join { disk: DiskId(9), address: "a:1".into() },
        Amendment::CreateTable { name: "t".into() },
        Amendment::DropTable { name: "t".into() },
        Amendment::CreateStream { name: "s".into(), partitions: None, retention },
        Amendment::DropStream { name: "s".into() },
        Amendment::CreateTable { name: "t".into() },
        Amendment::CreateStream { name: "s".into(), partitions: Some(3), retention },
    ];
    (1..).zip(amendments).map(|(token, amendment)| Proposal { token, amendment })
}

fn description() -> Description {
    let settings = Settings { partitions: 4, ..Settings::default() };
    let mut map = ClusterMap::found(ClusterId(1), settings, vec![(DiskId(1), "a:1".into())]);
    proposals().for_each(|proposal| map.amend(proposal).unwrap());
    let leaders = [GroupId::Control, PartitionId(0).into()]
        .map(|group| Leadership { group, leader: Some(NodeId(2)), term: 3 })
        .into();
    Description { cluster: map.cluster, node: NodeId(2), map: Some(Arc::new(map)), leaders }
}

/// Offsets 10 to 14 in its bytes.
fn page(first: u64, next: u64) -> Page {
    let mut batches = Vec::new();
    kore_records::encode(Offset(10), Timestamp(1), &vec![Event::new("k", "v"); 5], &mut batches);
    let (first, next) = (Offset(first), Offset(next));
    Page { partition: StreamPartition(1), first, next, end: Offset(99), batches: batches.into() }
}

fn push() -> Push {
    let stops = refusals().map(|why| Stop { partition: StreamPartition(2), why }).collect();
    Push { pages: vec![page(11, 15)], stops }
}

#[test]
fn every_kind_of_message_survives_the_wire() {
    survives::<pb::Call, _>(calls());
    survives::<pb::Answer, _>(answers());
    survives::<pb::AmendRequest, _>(
        proposals().map(|proposal| Amend { proposal, options: OPTIONS }),
    );
    survives::<pb::Description, _>([description()]);
    survives::<pb::Push, _>([push(), Push::default()]);
    let starts = [Start::Offset(Offset(0)), Start::OLDEST, Start::End];
    survives::<pb::FetchRequest, _>(starts.map(|start| Fetch::new("s", StreamPartition(1), start)));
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
