//! Runs the commands of `docs/patching.md`. The test stands in for `ssh`, and starts each rebooted node
//! in a new time namespace, which is a new boot to it.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use kore_local::Options;
use tokio::task::block_in_place;

use crate::reboots::{can_reboot, rebooted_binary, write_script};
use crate::support::load::Load;
use crate::support::{BINARY, Kore, TABLE, until};

/// Each host's name begins with its zone.
async fn start(hosts: &[&str], options: Options) -> Kore {
    let own_flags = hosts.iter().map(|it| vec![format!("--rack={}", &it[..1])]).collect();
    Kore::start_with(Options { own_flags, ..options }).await
}

/// Runs the shell's `code`, and does what it asks of each host. Returns the hosts that it rebooted.
fn run(code: &str, hosts: &[&str], kore: &mut Kore) -> Vec<String> {
    let (has_succeeded, rebooted) = run_with(boot, code, hosts, kore);
    assert!(has_succeeded);
    rebooted
}

fn run_with(
    boot: fn(usize, &mut Kore),
    code: &str,
    hosts: &[&str],
    kore: &mut Kore,
) -> (bool, Vec<String>) {
    let dir = tempfile::tempdir().unwrap();
    write_script(&dir.path().join("ssh"), r#"echo "ssh $*"; read -r _"#);
    write_script(&dir.path().join("kore"), &format!(r#"exec '{BINARY}' "$@""#));
    let mut shell = Command::new("timeout")
        .args(["300", "sh", "-ec", code])
        .envs(kore.command("").get_envs().filter_map(|(name, value)| Some((name, value?))))
        .env("PATH", format!("{}:{}", dir.path().display(), std::env::var("PATH").unwrap()))
        .current_dir(kore_docs::root())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut answers, mut rebooted) = (shell.stdin.take().unwrap(), Vec::new());
    for line in BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap) {
        println!("{line}");
        let Some((host, command)) = line.strip_prefix("ssh ").and_then(|it| it.split_once(' '))
        else {
            continue;
        };
        let node = hosts.iter().position(|it| *it == host).unwrap();
        if command == "systemctl stop kore" {
            shut_down(node, kore);
        } else if command == "systemctl reboot" {
            boot(node, kore);
            rebooted.push(host.to_owned());
        }
        writeln!(answers).unwrap();
    }
    (shell.wait().unwrap().success(), rebooted)
}

fn shut_down(node: usize, kore: &mut Kore) {
    kore.nodes.forget_flush_record(node);
    assert!(kore.nodes.stop(node).unwrap().success());
}

fn boot(node: usize, kore: &mut Kore) {
    let boot = rand::random_range(1..1_000_000);
    kore.nodes.options_mut().binary = rebooted_binary(kore.nodes.dir(), boot);
    kore.nodes.restart(node).unwrap();
}

/// The page's commands for when all nodes are up, and for when zone `c` is down.
fn commands() -> [String; 2] {
    let blocks = kore_docs::blocks().into_iter().filter(|it| it.page == "docs/patching.md");
    Vec::from_iter(blocks.map(|it| it.code)).try_into().expect("the page has two blocks")
}

/// Kills the nodes, and waits until the map shows that.
async fn lose(nodes: &[usize], kore: &mut Kore) {
    nodes.iter().for_each(|&node| kore.nodes.kill(node));
    until("the map shows them as silent", async || {
        let map = kore.client.describe().await;
        map.is_ok_and(|map| map.nodes().filter(|it| map.is_silent(it.0)).count() == nodes.len())
    })
    .await;
}

/// Reboots the node while zone `c` is down, and does what the page says.
async fn reboot_and_trust(node: usize, kore: &mut Kore) {
    block_in_place(|| shut_down(node, kore));
    boot(node, kore);
    let address = kore.nodes.address(node).to_owned();
    until("the node waits", async || {
        let output = block_in_place(|| kore.command("cluster status").output().unwrap());
        String::from_utf8_lossy(&output.stdout).contains("waits to hear from")
    })
    .await;
    let [_, zone_down] = commands();
    block_in_place(|| run(&format!("NODE={address}\n{zone_down}"), &[], kore));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_secured_zones_are_patched_by_the_manual_and_again_with_one_zone_down() {
    if !can_reboot() {
        return;
    }
    let hosts = ["c1", "a1", "b1", "c2", "a2", "b2"];
    let mut kore = start(&hosts, Options { secure: true, ..Kore::options(6) }).await;
    let user = kore.run(&format!("user create shop --grant read:table:{TABLE}")).text().to_owned();
    kore.run(&format!("table put {TABLE} order/7 paid")).text();
    let [all_up, _] = commands();

    let load = Load::start(&kore).await;
    assert_eq!(block_in_place(|| run(&all_up, &hosts, &mut kore)).len(), 6);
    // The harder case, in which the control group has no voter to spare.
    let voters = [0, 1, 2, 3, 4].map(|node| kore.nodes.address(node)).join(" ");
    kore.run(&format!("cluster voters {voters}")).text();
    kore.run("cluster status --wait 60s").text();
    lose(&[0, 3], &mut kore).await;
    for node in [1, 4, 2, 5] {
        reboot_and_trust(node, &mut kore).await;
    }

    load.advance().await;
    let token = kore.nodes.dir().join("shop.token");
    std::fs::write(&token, user).unwrap();
    let get = format!("table get {TABLE} order/7 --token-file {}", token.display());
    assert!(kore.run(&get).text().contains("paid"));
    [0, 3].into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
    kore.run("cluster status --wait 60s").text();
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_nodes_with_no_ntp_are_rebooted_in_turn_beside_a_dead_one() {
    if !can_reboot() {
        return;
    }
    let (hosts, flags) = (["a", "b", "c"], vec!["--clock-sync-file=/nonexistent".into()]);
    let options = Options { flags, trusts_clock: false, reserves_http: true, ..Kore::options(3) };
    let mut kore = start(&hosts, options).await;
    let load = Load::start(&kore).await;
    lose(&[2], &mut kore).await;
    kore.run("cluster status --except 2").failed(1, &["Node 3 is unreachable"]);
    kore.run("cluster status --except d").failed(2, &["no node or rack is named `d`"]);

    kore.run("cluster status --wait 60s --except 3").text();
    for node in [0, 1, 0, 1] {
        reboot_and_trust(node, &mut kore).await;
    }
    load.advance().await;
    let http = kore.http(0);
    until("it is ready", async || http.get("/readyz/strict").await.status == 200).await;
    kore.nodes.restart(2).unwrap();
    kore.run("cluster status --wait 60s").text();
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_host_is_patched_after_one_that_did_not_come_back() {
    let (hosts, flags) = (["a", "b", "c", "d"], vec!["--replace-after=2s".into()]);
    let mut kore = start(&hosts, Options { flags, ..Kore::options(4) }).await;
    let stays_down = |_, kore: &mut Kore| _ = kore.run("cluster status --wait 60s").text();
    let code = "PATCH=patch BACK_WITHIN_SECONDS=3 deploy/patch.sh a b";
    let patched = block_in_place(|| run_with(stays_down, code, &hosts, &mut kore));
    assert_eq!(patched, (false, vec!["a".into()]));
}
