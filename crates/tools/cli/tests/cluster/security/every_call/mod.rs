//! Every call of every interface checks its caller's rights, and is audited if it needs `admin`.
//!
//! Each interface lists its calls, and fails if the product has one that the list lacks. The rules are all in
//! [`check`]. It learns from the node which calls need `admin`, so no list can leave one out of the audit.

mod http;
mod kafka;
mod native;
pub mod rpcs;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use kore_client::{Start, Token, UserChange};

use crate::http::security::secured;
use crate::support::{Kore, STREAM, key, until};

/// The user whose every right is a near miss.
const OUTSIDER: &str = "other";
const NEAR_MISSES: &str = "admin:table:order admin:table:payments admin:stream:orders \
    admin:stream:pay admin:group:ledger2* read,write:group:own";
const ALL_BUT_ADMIN: &str = "read,write:table:* read,write:stream:* read,write:group:* \
    read,write:transaction:* read:cluster read:backup";
/// A list refuses by leaving out what its caller may not see.
const HIDDEN: &str = "an empty list";

#[derive(Debug, PartialEq)]
enum Verdict {
    Unauthenticated,
    /// With as much as the interface says of the missing right.
    Denied(String),
    /// It got past the checks, and failed for another reason.
    Failed(String),
    Served,
}

struct Probe<'a> {
    name: String,
    /// What the outsider gets.
    expected: Verdict,
    /// How its action starts, if the audit log must also have its outcome.
    action: Option<&'static str>,
    send: Box<dyn Fn(Option<Token>) -> LocalBoxFuture<'a, Verdict> + 'a>,
}

impl<'a> Probe<'a> {
    /// Any user may make a call that has no `denial`.
    fn new<F: Future<Output = Verdict> + 'a>(
        name: String,
        denial: Option<&str>,
        send: impl Fn(Option<Token>) -> F + 'a,
    ) -> Self {
        let expected = denial.map_or(Verdict::Served, |it| Verdict::Denied(it.into()));
        Self { name, expected, action: None, send: Box::new(move |it| send(it).boxed_local()) }
    }

    async fn send_as(&self, token: &Token) -> Verdict {
        (self.send)(Some(token.clone())).await
    }
}

#[tokio::test]
async fn every_call_of_every_interface_checks_rights_and_is_audited_if_it_needs_admin() {
    // An admin's calls drop what the others name, so each interface has its own cluster.
    let (grpc, framed, http, kafka) = tokio::join!(start(3), start(1), start(1), start(1));
    let kafkas_misses = format!("{NEAR_MISSES} admin:table:*");
    tokio::join!(
        check(&grpc, NEAR_MISSES, native::grpc_probes(&grpc)),
        check(&framed, NEAR_MISSES, native::framed_probes(&framed)),
        check(&http, NEAR_MISSES, http::probes(&http)),
        check(&kafka, &kafkas_misses, kafka::probes(&kafka).await),
    );
}

async fn start(nodes: usize) -> Kore {
    let kore = Box::pin(secured(nodes, &[])).await;
    kore.client.put(key("k"), "own").await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "secret")).await.unwrap();
    kore.client.reset_group("ledger", STREAM, Start::End).await.unwrap();
    kore
}

async fn check(kore: &Kore, near_misses: &str, probes: Vec<Probe<'_>>) {
    let revoked = kore.create_user("former", "admin:cluster").await;
    // The last call of each list changes nothing.
    assert_ne!(probes.last().unwrap().send_as(&revoked).await, Verdict::Unauthenticated);
    kore.revoke(&revoked).await;
    let outsider = kore.create_user(OUTSIDER, near_misses).await;
    let ordinary = kore.create_user("ordinary", ALL_BUT_ADMIN).await;
    kore.alter_user(OUTSIDER, UserChange::Grant(Vec::new())).await;
    let before = state(kore).await;

    let wrong =
        [Token::new("root", [7; 32]), Token::new(OUTSIDER, [7; 32]), "junk".into(), revoked];
    for token in wrong.map(Some).into_iter().chain([None]) {
        let tries = probes.iter().map(async |probe| {
            assert_eq!(
                (probe.send)(token.clone()).await,
                Verdict::Unauthenticated,
                "{}",
                probe.name
            );
        });
        join_all(tries).await;
    }
    let mut faults = Vec::new();
    for probe in &probes {
        let verdict = probe.send_as(&outsider).await;
        if verdict != probe.expected {
            faults.push(format!("{}: {verdict:?}, not {:?}", probe.name, probe.expected));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
    assert_eq!(state(kore).await, before);

    let mut for_admins = Vec::new();
    for probe in &probes {
        let is_admitted =
            matches!(probe.send_as(&ordinary).await, Verdict::Served | Verdict::Failed(_));
        let names = |text| matches!(&probe.expected, Verdict::Denied(it) if it.contains(text));
        let is_for_admins = names("admin:") || probe.action.is_some();
        assert!(!(is_admitted && is_for_admins), "{} needs no admin", probe.name);
        // Only nodes have rights on internal tables.
        if !is_admitted && !names(":table:$") {
            for_admins.push(probe);
        }
    }
    for (n, probe) in for_admins.into_iter().enumerate() {
        let user = format!("admin-{n}");
        probe.send_as(&kore.create_user(&user, "admin:cluster").await).await;
        let entries = || kore.audit("admin.log").into_iter().filter(|it| it["user"] == user);
        if let Some(action) = probe.action {
            let mut ended =
                entries().filter(|it| it["outcome"] != "begun" && it["outcome"] != "allowed");
            let is_audited = ended.any(|it| it["action"].as_str().unwrap().starts_with(action));
            assert!(is_audited, "the audit log lacks the outcome of {}", probe.name);
        }
        until(&format!("{} is in the audit log", probe.name), async || entries().count() > 0).await;
    }
}

/// All that the calls could change.
pub async fn state(kore: &Kore) -> String {
    let (root, map) = (&kore.client, kore.client.describe().await.unwrap());
    let standings: Vec<_> = map.nodes().map(|(_, member)| member.state).collect();
    let (users, positions) =
        (root.users().await.unwrap(), root.committed_offsets("ledger").await.unwrap());
    let values = [kore.value(&key("k")).await, kore.value(&key("tried")).await];
    format!("{:?}", (&map.catalog, standings, users, positions, values, kore.end(0).await))
}
