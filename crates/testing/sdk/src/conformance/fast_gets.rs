//! A library gets a row in one round trip when the nodes invite that, and uses it only if a quorum
//! confirms it. The leader's unconfirmed read finds a row, and a plain get finds none.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kore_model::{NodeId, NotAttempted, Response, Row, Term, TermReport, UnconfirmedRead, Version};
use kore_sdk_tests::messages::{Found, Op};

use super::scripted::{self, CONFIRMED_PARTITION, FastGets, Reply, ScriptedCluster};
use crate::driver::{Driver, Library};

const TERM: Term = Term(7);
/// Nodes that are no replicas in the clients' map.
const STRANGERS: [NodeId; 2] = [NodeId(98), NodeId(99)];
/// A library passes over a follower that was late, for up to half a minute.
const TIMEOUT: Duration = Duration::from_secs(90);

/// Each has a name, and the responses of the leader and of any follower.
const CONFIRMED: [(&str, Reply, Reply); 3] = [
    ("the leader's term", usual_read, usual_report),
    ("an earlier term", usual_read, |node, all| term(report(node, Term(TERM.0 - 1), all))),
    ("both majorities of a joint change", |node, all| read(node, all, all, all), usual_report),
];
const UNCONFIRMED: [(&str, Reply, Reply); 11] = [
    ("a later term", usual_read, |node, all| term(report(node, Term(TERM.0 + 1), all))),
    ("a refusal", usual_read, |_, _| {
        Some(Response::NotAttempted(NotAttempted::Unavailable { partition: None }))
    }),
    ("silence", usual_read, |_, _| None),
    ("another life of the follower", usual_read, |node, all| changed(node, all, node, Some(0))),
    ("another life of the leader", usual_read, |node, all| changed(node, all, all[0], Some(0))),
    ("no life of the leader", usual_read, |node, all| changed(node, all, all[0], None)),
    (
        "lives that neither names",
        |node, all| read(node, &[], all, &[]),
        |node, all| changed(node, &[], all[0], None),
    ),
    ("a follower that has no vote", |node, all| read(node, all, &others(node), &[]), usual_report),
    (
        "too few of five voters",
        |node, all| read(node, all, &[all, &STRANGERS].concat(), &[]),
        usual_report,
    ),
    (
        "half of four voters",
        |node, all| read(node, all, &[all, &STRANGERS[..1]].concat(), &[]),
        usual_report,
    ),
    ("too few outgoing voters", |node, all| read(node, all, all, &others(node)), usual_report),
];

pub async fn run(libraries: &[Library]) -> Result<()> {
    scripted::for_each(libraries, "a get in one round trip needs a quorum", case).await
}

async fn case(cluster: &ScriptedCluster, driver: &Driver) -> Result<()> {
    let key = cluster.keys(CONFIRMED_PARTITION.0).next().expect("endless");
    // Gets until the library has tried one round trip, and the result is as `wanted`, if that is given.
    let finds_row = async |(name, leader, follower): (&str, Reply, Reply), wanted: Option<bool>| {
        let began = Instant::now();
        loop {
            *cluster.fast_gets.lock() = Some(FastGets { leader, follower, count: 0 });
            let found = driver.ok::<Found>(Op::Get { key: key.clone() }).await?.row.is_some();
            let count = cluster.fast_gets.lock().map_or(0, |it| it.count);
            ensure!(count <= 1, "with {name}, it sent {count} unconfirmed copies of one get");
            if count == 1 && wanted.is_none_or(|wanted| wanted == found) {
                return Ok(found);
            }
            ensure!(began.elapsed() < TIMEOUT, "with {name}, no get took one round trip");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    for script in CONFIRMED {
        finds_row(script, Some(true)).await?;
    }
    for script in UNCONFIRMED {
        ensure!(!finds_row(script, None).await?, "it took {} for a confirmation", script.0);
        // This ends the follower's run of failures. Its report must not count for the next get.
        finds_row(CONFIRMED[0], Some(true)).await?;
    }
    Ok(())
}

fn usual_read(leader: NodeId, replicas: &[NodeId]) -> Option<Response> {
    read(leader, replicas, replicas, &[])
}

fn usual_report(follower: NodeId, replicas: &[NodeId]) -> Option<Response> {
    term(report(follower, TERM, replicas))
}

/// The leader names the incarnations of the `known` nodes, and its own.
fn read(
    leader: NodeId,
    known: &[NodeId],
    voters: &[NodeId],
    outgoing: &[NodeId],
) -> Option<Response> {
    let row = Some(Row { value: "paid".into(), version: Version(1), expires: None });
    let (leader, voters, outgoing) = (report(leader, TERM, known), voters.into(), outgoing.into());
    Some(Response::Unconfirmed(UnconfirmedRead { row, leader, voters, outgoing }.into()))
}

fn report(node: NodeId, term: Term, known: &[NodeId]) -> TermReport {
    let mut report = TermReport::new(node, term, known.iter().copied());
    report.set_incarnations(|node| Some(node.0.into()));
    report
}

/// A report that names another incarnation of the node `of`, or none.
fn changed(
    node: NodeId,
    known: &[NodeId],
    of: NodeId,
    incarnation: Option<u64>,
) -> Option<Response> {
    let mut report = report(node, TERM, known);
    report.set_incarnations(|it| if it == of { incarnation } else { Some(it.0.into()) });
    term(report)
}

fn term(report: TermReport) -> Option<Response> {
    Some(Response::Term(report.into()))
}

/// Voters among whom no follower in the clients' map is.
fn others(leader: NodeId) -> [NodeId; 3] {
    [leader, STRANGERS[0], STRANGERS[1]]
}
