//! The audit log has each administrative act, before it starts and with its outcome.

use crate::support::Kore;

#[tokio::test]
async fn each_administrative_command_is_logged_as_begun_and_then_as_done() {
    let kore = Kore::secured(3).await;
    kore.run("cluster status --wait 60s").text();
    kore.run("stream append payments paid --partition 0").text();
    kore.run("group reset ledger payments --to-end").text();
    for (command, action) in [
        ("table create stock", "create table stock"),
        ("table create holds --changes hold-changes", "create table holds with change stream"),
        ("table drop stock --yes", "drop table stock"),
        ("stream create notes", "create stream notes"),
        ("stream alter notes --retention 30d", "alter stream notes"),
        ("stream drop notes --yes", "drop stream notes"),
        ("group alter ledger --unnamed-offsets accept", "alter group ledger"),
        ("group reset ledger payments --to-oldest", "reset group ledger: payments/0=0"),
        ("group delete ledger", "delete group ledger"),
        ("user create app", "create user app"),
        ("user grant app read:table:orders", "grant [read:table:orders] to app"),
        ("user revoke app read:table:orders", "revoke [read:table:orders] from app"),
        ("user quota app --connections 9", "for app"),
        ("user create-token app", "create token"),
        ("user drop app", "drop user app"),
        ("cluster accept-clocks --yes", "accept clocks"),
        ("cluster forget values --kept-longer-than 30d --yes", "forget the values"),
        ("cluster trust-disk --always on --yes", "Trust"),
    ] {
        let entries = |outcome: &str| {
            let log = kore.audit("admin.log").into_iter();
            let log = log.filter(|it| it["user"] == "root" && it["outcome"] == outcome);
            log.filter(|it| it["action"].as_str().unwrap().contains(action)).count()
        };
        let before = [entries("begun"), entries("done")];
        kore.run(command).text();
        let after = [entries("begun"), entries("done")];
        assert!(
            after[0] > before[0] && after[1] > before[1],
            "{command}: {:#?}",
            kore.audit("admin.log")
        );
    }
}

#[tokio::test]
async fn the_founding_and_the_replacement_of_a_disk_are_logged() {
    let mut kore = Kore::secured(3).await;
    let has = |kore: &Kore, action: &str, outcome: &str| {
        let is_it = |it: &serde_json::Value| {
            it["outcome"] == outcome && it["action"].as_str().unwrap().starts_with(action)
        };
        kore.audit("admin.log").iter().any(is_it)
    };
    assert!(has(&kore, "found a cluster", "begun"));
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert!(has(&kore, "replace the member at", "begun") && has(&kore, "Replace", "done"));
}
