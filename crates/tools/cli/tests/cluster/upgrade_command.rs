//! `kore cluster upgrade`, under load and with kills at each of its steps.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use kore_control::ClusterVersion;
use kore_local::Options;
use kore_model::NodeId;
use kore_wire::pb::{Release, UpgradeRequest, UpgradeStep};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::support::command::{Finished, backup_dir, finish};
use crate::support::load::Load;
use crate::support::{BINARY, Kore, TEST_TIMEOUT, soon, until};

const UPGRADE: &str = "cluster upgrade --yes --wait 60s";

/// The load goes on meanwhile. A test that fails kills the command, which might never end.
async fn run(command: Command) -> Finished {
    let mut command = tokio::process::Command::from(command);
    command.stdin(Stdio::null()).kill_on_drop(true).output().await.unwrap().into()
}

/// Starts the upgrade, and returns once it has said this.
async fn run_until(kore: &Kore, said: &str) -> Child {
    let mut command = tokio::process::Command::from(kore.command(UPGRADE));
    command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    while !soon(lines.next_line()).await.unwrap().expect("it says so").contains(said) {}
    tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
    child
}

fn count_in_logs(kore: &Kore, phrase: &str) -> Vec<usize> {
    let log = |node| fs::read_to_string(kore.nodes.log_file(node)).unwrap();
    (0..kore.nodes.nodes()).map(|node| log(node).matches(phrase).count()).collect()
}

fn switches(kore: &Kore) -> Vec<usize> {
    count_in_logs(kore, "switching to the installed program")
}

#[track_caller]
fn assert_runs(kore: &Kore, release: &Path) {
    for pid in kore.nodes.pids() {
        let running = fs::read_link(format!("/proc/{pid}/exe")).unwrap();
        assert_eq!(running, release.canonicalize().unwrap());
    }
}

async fn assert_version_rose(kore: &Kore) {
    let map = kore.client.latest_map().await.unwrap();
    assert_eq!(map.cluster_version.0, ClusterVersion::latest().0 + 1);
}

#[tokio::test]
async fn the_manuals_commands_upgrade_a_secured_cluster_and_fail_no_call() {
    let kore = Kore::start_installed(Options { secure: true, ..Kore::options(3) }).await;
    let (next, backups, pids) = (kore.release(1), backup_dir(), kore.nodes.pids());
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    load.advance().await;

    let is_ours = |it: &kore_docs::Block| it.page.ends_with("upgrading.md") && it.language == "sh";
    let steps = kore_docs::blocks().into_iter().find(is_ours).unwrap().code;
    let steps = steps.replace("s3://backups/kore", &backups.path().to_string_lossy());
    let steps = steps.replace("/usr/local/bin", "$host");
    fs::copy(&next, kore.nodes.dir().join("kore")).unwrap();
    let mut shell = Command::new("bash");
    let functions = r#"ssh() { "${@:2}"; }; sudo() { "$@"; }; kore() { "$0" "$@"; }"#;
    shell.args(["-ec", &format!("{functions}\n{steps}")]).arg(next).current_dir(kore.nodes.dir());
    shell.envs(kore.command("").get_envs().filter_map(|(name, it)| Some((name, it?))));
    let done = run(shell).await;
    assert!(done.text().contains("nodes 1, 2, 3 will switch together"), "{done:?}");

    assert_version_rose(&kore).await;
    assert_eq!((switches(&kore), kore.nodes.pids()), (vec![1; 3], pids));
    assert_eq!(count_in_logs(&kore, "transferring leaderships"), [0; 3]);
    load.advance().await;
    assert_eq!(load.audit(&kore).await, 0);
    run(kore.command(UPGRADE)).await.text();
    assert_eq!(switches(&kore), [1; 3], "nothing was left to do");
}

#[tokio::test]
async fn nodes_restart_in_turn_if_the_cluster_version_stays() {
    let kore = Kore::start_installed(Kore::options(3)).await;
    let (patch, load) = (kore.release(0), Load::with_timeout(&kore, TEST_TIMEOUT).await);
    kore.install_everywhere(&patch);
    run_until(&kore, "restarting node 2").await.kill().await.unwrap();
    run(kore.command("cluster upgrade")).await.text();
    assert_runs(&kore, &patch);
    assert_eq!(count_in_logs(&kore, "other nodes have taken the lead"), [1; 3]);
    assert_eq!(load.audit(&kore).await, 0);
}

#[tokio::test]
async fn a_cluster_of_one_node_is_upgraded() {
    let kore = Kore::start_installed(Kore::options(1)).await;
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    kore.install_everywhere(&kore.release(1));
    load.advance().await;
    run(kore.command(UPGRADE)).await.text();
    assert_version_rose(&kore).await;
    assert_eq!(load.audit(&kore).await, 0);
}

#[tokio::test]
async fn nothing_switches_unless_every_node_is_ready() {
    let config = tempfile::NamedTempFile::new().unwrap();
    let flags = vec![format!("--config={}", config.path().display())];
    let mut kore = Kore::start_installed(Options { flags, ..Kore::options(3) }).await;
    let next = kore.release(1);
    let refuses = |kore: &Kore, line: &str, why: &str| {
        kore.run(line).failed(4, &[why, "Nothing was switched"]);
    };
    kore.install_everywhere(&next);
    kore.install(2, Path::new(BINARY));
    refuses(&kore, UPGRADE, &format!("at {}, and node", kore.program(2).display()));
    for (program, why) in [
        (Path::new("/nowhere"), "No such file"),
        (Path::new("/bin/true"), "no release of Kore"),
        (&kore.release(-1), "this program is too old"),
    ] {
        kore.install(2, program);
        refuses(&kore, UPGRADE, why);
    }
    kore.install(2, &next);
    for (setting, why) in [("colour = 1", "colour"), ("replace-after = '9h'", "--replace-after")] {
        fs::write(&config, setting).unwrap();
        refuses(&kore, UPGRADE, why);
    }
    fs::write(&config, "").unwrap();
    refuses(&kore, "cluster upgrade --yes --max-pause 1ms", "over --max-pause");
    kore.run("cluster upgrade").failed(2, &["needs --yes"]);
    kore.nodes.kill(1);
    refuses(&kore, "cluster upgrade --yes --wait 1s", "does not answer");
    assert_eq!(switches(&kore), [0; 3]);
}

#[tokio::test]
async fn a_node_runs_only_the_file_that_it_has_inspected() {
    let kore = Kore::start_installed(Kore::options(1)).await;
    let (map, next) = (kore.client.map(), kore.release(1));
    let ask = async |step: UpgradeStep| {
        let cluster_version = ClusterVersion::latest().0 + 1;
        let release = Some(Release { name: env!("CARGO_PKG_VERSION").into(), cluster_version });
        let request = UpgradeRequest { step: step.into(), release };
        kore.client.upgrade_step(&map, NodeId(1), request).await.map_err(|it| it.to_string())
    };
    kore.install(0, &next);
    assert!(ask(UpgradeStep::Switch).await.unwrap_err().contains("was inspected"));
    ask(UpgradeStep::Inspect).await.unwrap();
    assert!(ask(UpgradeStep::Restart).await.unwrap_err().contains("together"));
    kore.install(0, Path::new("/bin/true"));
    assert!(ask(UpgradeStep::Switch).await.unwrap_err().contains("was inspected"));
    assert_runs(&kore, Path::new(BINARY));
}

#[tokio::test]
async fn an_order_that_has_reached_one_node_switches_all() {
    let kore = Kore::start_installed(Kore::options(3)).await;
    let (map, cluster_version) = (kore.client.map(), ClusterVersion::latest().0 + 1);
    kore.install_everywhere(&kore.release(1));
    kore.run("cluster upgrade --dry-run").text();
    let release = Some(Release { name: env!("CARGO_PKG_VERSION").into(), cluster_version });
    let request = UpgradeRequest { step: UpgradeStep::Switch.into(), release };
    _ = kore.client.upgrade_step(&map, NodeId(2), request).await;
    until("all have switched", async || switches(&kore) == [1; 3]).await;
    assert_version_rose(&kore).await;
}

/// Waiting for the last would leave the cluster with no majority, until somebody ran the command.
#[tokio::test]
async fn nodes_that_have_the_order_do_not_wait_for_one_that_stays_behind() {
    let kore = Kore::start_installed(Kore::options(3)).await;
    let (map, next) = (kore.client.map(), kore.release(1));
    kore.install_everywhere(&next);
    kore.run("cluster upgrade --dry-run").text();
    kore.install(2, Path::new(BINARY));
    let cluster_version = ClusterVersion::latest().0 + 1;
    let release = Some(Release { name: env!("CARGO_PKG_VERSION").into(), cluster_version });
    let request = UpgradeRequest { step: UpgradeStep::Switch.into(), release };
    let first = map.nodes().find(|(_, it)| it.address == kore.nodes.address(0)).unwrap().0;
    _ = kore.client.upgrade_step(&map, first, request).await;
    let marks = || count_in_logs(&kore, "marked the data directory");
    until("two have marked their directories", async || marks() == [1, 1, 0]).await;
    Load::with_timeout(&kore, TEST_TIMEOUT).await.advance().await;

    kore.install(2, &next);
    run(kore.command(UPGRADE)).await.text();
    assert_runs(&kore, &next);
}

#[tokio::test]
async fn the_command_finishes_once_a_node_that_was_frozen_in_the_switch_has_thawed() {
    let mut kore = Kore::start_installed(Options { secure: true, ..Kore::options(3) }).await;
    let (next, load) = (kore.release(1), Load::with_timeout(&kore, TEST_TIMEOUT).await);
    kore.install_everywhere(&next);
    let mut command = run_until(&kore, "switching").await;
    kore.nodes.freeze(2);
    until("two have switched", async || switches(&kore)[..2] == [1, 1]).await;
    load.advance().await;
    kore.nodes.thaw(2);
    assert!(soon(command.wait()).await.unwrap().success());
    assert_runs(&kore, &next);
    assert_eq!(load.audit(&kore).await, 0);
}

/// Each of these edits would have stopped every node, after a check that passed.
#[tokio::test]
async fn the_check_refuses_a_configuration_with_which_the_node_could_not_serve() {
    let dir = tempfile::tempdir().unwrap();
    let check = |setting: &str| {
        fs::write(dir.path().join("kore.toml"), setting).unwrap();
        let line = ["serve", "--check", "--config=kore.toml", "--data-dir=data"];
        finish(Command::new(BINARY).args(line).current_dir(&dir))
    };
    check("").text();
    check("listen = '0.0.0.0:7400'\nadvertise = 'localhost:7400'\ninsecure = true").text();
    for (setting, why) in [
        ("listen = '0.0.0.0:7400'\nadvertise = 'localhost:7400'", "--insecure"),
        ("http-listen = '0.0.0.0:7480'", "--insecure"),
        ("kafka-listen = '0.0.0.0:9092'", "--insecure"),
        ("listen = '0.0.0.0:7400'\ninsecure = true", "--advertise"),
        ("kafka-listen = '127.0.0.1'", "cannot listen"),
        ("kafka-listen = '127.0.0.1:7480'\nhttp-listen = '127.0.0.1:7480'", "cannot listen"),
        (&format!("rack = '{}'", "a".repeat(1000)), "rack"),
    ] {
        check(setting).failed(1, &[why]);
    }
    assert!(!dir.path().join("data").exists());
}

#[tokio::test]
async fn nothing_switches_if_the_next_start_would_not_find_the_nodes_data() {
    let kore = Kore::start_installed(Kore::options(1)).await;
    kore.install_everywhere(&kore.release(1));
    fs::rename(kore.nodes.data_dir(0), kore.nodes.dir().join("elsewhere")).unwrap();
    kore.run(UPGRADE).failed(4, &["data directory", "Nothing was switched"]);
}

/// It would drop the new fields of the map, and label the rest with the new version.
#[tokio::test]
async fn an_earlier_release_stores_no_backup_of_an_upgraded_cluster() {
    let kore = Kore::start_installed(Kore::options(1)).await;
    let (next, [followed, single]) = (kore.release(1), [backup_dir(), backup_dir()]);
    let [follow, create] = [("follow", &followed), ("create", &single)]
        .map(|(verb, dir)| format!("backup {verb} {}", dir.path().display()));
    let follower = tokio::spawn(run(kore.command(&follow)));
    let list = format!("backup list {}", followed.path().display());
    until("it has a base", async || kore.run(&list).text().contains("restore points")).await;
    kore.install_everywhere(&next);
    run(kore.command(UPGRADE)).await.text();

    let why = ["only a newer release can back it up"];
    soon(follower).await.unwrap().failed(1, &why);
    kore.run(&create).failed(1, &why);
    assert!(kore.run(&list).text().contains("restore points"), "it can read all that it stored");
}

/// A check is a child, which at first shares the node's lock and ports.
#[tokio::test]
async fn a_node_switches_only_once_its_check_has_ended() {
    let kore = Kore::start_installed(Kore::options(1)).await;
    let (map, dir) = (kore.client.map(), kore.nodes.dir());
    let script = format!(
        r#"#!/bin/sh
        case "$*" in *--check) touch {0}/checks; sleep 2; rm {0}/checks;; *) test -e {0}/checks && exit 1;; esac
        exec {BINARY} "$@""#,
        dir.display()
    );
    let write = r#"printf %s "$1" > "$0" && chmod +x "$0""#;
    finish(Command::new("sh").args(["-c", write]).arg(dir.join("slow")).arg(script)).text();
    kore.install(0, &dir.join("slow"));
    let inspect = || kore.client.upgrade_step(&map, NodeId(1), UpgradeRequest::default());
    let release = inspect().await.unwrap().running;
    let switch = async {
        until("it checks again", async || dir.join("checks").exists()).await;
        let request = UpgradeRequest { step: UpgradeStep::Switch.into(), release };
        kore.client.upgrade_step(&map, NodeId(1), request).await
    };
    _ = tokio::join!(inspect(), switch);
    until("it is ready again", async || count_in_logs(&kore, " ready") == [3]).await;
}

/// Kills the command, and these nodes, once it has said `step`. They come back with the new release.
async fn survives_kills_at(step: &str, killed: &[usize]) {
    let mut kore = Kore::start_installed(Kore::options(3)).await;
    let (next, load) = (kore.release(1), Load::with_timeout(&kore, TEST_TIMEOUT).await);
    kore.install_everywhere(&next);
    load.advance().await;
    let mut command = run_until(&kore, step).await;
    killed.iter().for_each(|&node| kore.nodes.kill(node));
    command.kill().await.unwrap();
    killed.iter().for_each(|&node| kore.restart_installed(node));

    run(kore.command(UPGRADE)).await.text();
    assert_runs(&kore, &next);
    assert_version_rose(&kore).await;
    load.advance().await;
    assert_eq!(load.audit(&kore).await, 0, "after kills of {killed:?} at `{step}`");
}

#[tokio::test]
async fn a_second_run_finishes_after_kills_during_the_preparation() {
    for killed in [&[][..], &[0], &[1, 2]] {
        survives_kills_at("will switch together", killed).await;
    }
}

#[tokio::test]
async fn a_second_run_finishes_after_kills_of_prepared_nodes() {
    for killed in [&[][..], &[2], &[0, 1, 2]] {
        survives_kills_at("are prepared", killed).await;
    }
}

#[tokio::test]
async fn a_second_run_finishes_after_kills_during_the_switch() {
    for killed in [&[][..], &[0], &[1], &[0, 2]] {
        survives_kills_at("switching", killed).await;
    }
}

#[tokio::test]
async fn a_half_switched_cluster_is_brought_back_beside_a_dead_node() {
    let mut kore = Kore::start_installed(Kore::options(3)).await;
    kore.install_everywhere(&kore.release(1));
    kore.nodes.kill(2);
    kore.restart_installed(0);
    let mut command = run_until(&kore, "switching").await;
    assert_version_rose(&kore).await;
    kore.restart_installed(2);
    assert!(soon(command.wait()).await.unwrap().success());
}

#[tokio::test]
async fn the_command_outlasts_the_kill_of_a_node() {
    let mut kore = Kore::start_installed(Kore::options(3)).await;
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    kore.install_everywhere(&kore.release(1));
    let mut command = run_until(&kore, "will switch together").await;
    kore.restart_installed(0);
    assert!(soon(command.wait()).await.unwrap().success());
    assert_version_rose(&kore).await;
    assert_eq!(load.audit(&kore).await, 0);
}

#[tokio::test]
async fn nothing_switches_if_a_new_port_is_taken_or_the_audit_log_cannot_be_written() {
    let config = tempfile::NamedTempFile::new().unwrap();
    let flags = vec![format!("--config={}", config.path().display())];
    let options = Options { flags, secure: true, reserves_http: false, ..Kore::options(1) };
    let kore = Kore::start_installed(options).await;
    kore.install_everywhere(&kore.release(1));
    let other_program = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for (setting, why) in [
        (format!("http-listen = '{}'", other_program.local_addr().unwrap()), "cannot listen"),
        (format!("audit-dir = '{}/audit'", config.path().display()), "audit log"),
    ] {
        fs::write(&config, setting).unwrap();
        kore.run(UPGRADE).failed(4, &[why, "Nothing was switched"]);
    }
}

/// The check's child is another process, so the script waits only when the node itself runs it.
const WAITS_IN_THE_SWITCH: &str = r#"#!/bin/sh
case "$*" in *--check*) exec "$0.real" "$@" ;; esac
touch "$0.switched"
exec sleep 600
"#;

/// Threads write to clients' sockets until the very moment of the switch.
#[tokio::test]
async fn a_node_ignores_sigpipe_throughout_a_switch() {
    let mut kore = Kore::start_installed(Kore::options(1)).await;
    let (program, pid) = (kore.program(0), kore.nodes.pids()[0]);
    let script = kore.nodes.dir().join("waits");
    let write = r#"printf %s "$1" > "$0" && chmod +x "$0""#;
    finish(Command::new("sh").args(["-c", write]).arg(&script).arg(WAITS_IN_THE_SWITCH)).text();
    std::os::unix::fs::symlink(kore.release(1), program.with_extension("real")).unwrap();
    kore.install(0, &script);
    let _command = run_until(&kore, "switching node 1").await;
    until("the node has switched", async || program.with_extension("switched").exists()).await;

    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let ignored = status.lines().find_map(|it| it.strip_prefix("SigIgn:")).unwrap();
    let ignored = u64::from_str_radix(ignored.trim(), 16).unwrap();
    assert_ne!(ignored & 1 << (libc::SIGPIPE - 1), 0, "{status}");
    kore.nodes.kill(0);
}

#[tokio::test]
async fn a_founder_that_knows_only_silent_addresses_starts_once_a_later_member_has() {
    let mut kore = Kore::start_installed(Kore::options(3)).await;
    let seed = format!("--seeds={}", kore.nodes.address(0));
    kore.nodes.options_mut().flags.push(seed);
    kore.nodes.options_mut().binary = BINARY.into();
    let later = kore.nodes.add().unwrap();
    kore.settle().await;
    kore.nodes.freeze(1);
    kore.nodes.freeze(2);
    kore.nodes.kill(later);
    kore.nodes.options_mut().binary = kore.release(1);
    kore.nodes.restart(0).unwrap();
    kore.nodes.restart(later).unwrap();
    until("both have gone on", async || count_in_logs(&kore, "marked the data") == [1, 0, 0, 1])
        .await;
}

#[tokio::test]
async fn an_early_node_whose_peers_are_silent_can_still_go_back() {
    let mut kore = Kore::start_installed(Kore::options(3)).await;
    kore.install(0, &kore.release(1));
    kore.nodes.freeze(1);
    kore.nodes.freeze(2);
    kore.restart_installed(0);
    until("it waits, or has gone on", async || {
        count_in_logs(&kore, "members are silent")[0] + count_in_logs(&kore, "marked the data")[0]
            > 0
    })
    .await;
    kore.install(0, Path::new(BINARY));
    kore.restart_installed(0);
    kore.nodes.thaw(1);
    kore.nodes.thaw(2);
    kore.settle().await;
}
