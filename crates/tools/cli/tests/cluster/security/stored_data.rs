//! Who can read a node's files and its backups, and who is served from them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use kore_local::{Cluster, Options};
use kore_model::{Batch, Event};

use crate::backup::{connect, edit_manifests, name, restore, start};
use crate::support::command::{command, finish, init_backups};
use crate::support::{BINARY, Kore, STREAM, committed, key};

/// `path`, and all that is under it.
fn tree(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    children.flat_map(|child| tree(&child.path())).chain([path.into()]).collect()
}

#[track_caller]
fn assert_private(path: &Path) {
    assert!(path.exists(), "{path:?}");
    let is_open = |it: &PathBuf| it.metadata().is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    assert_eq!(Vec::from_iter(tree(path).into_iter().filter(is_open)), [] as [PathBuf; 0]);
}

/// The same command, with a umask that hides nothing.
fn with_open_umask(original: &Command) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 0; exec "$0" "$@""#, BINARY]).args(original.get_args());
    command.envs(original.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

pub async fn with_a_card(secure: bool) -> Kore {
    let kore = Kore::start_with(Options { secure, ..Kore::options(1) }).await;
    let batch = Batch::new().put(key("card"), "4111").append(STREAM, Event::new("card", "4111"));
    committed(kore.client.commit_outcome(batch).await);
    kore
}

#[tokio::test]
async fn only_the_owner_can_read_data_logs_backups_and_restored_data() {
    let kore = with_a_card(true).await;
    let store = kore.nodes.dir().join("backups");
    finish(&mut with_open_umask(command("backup init").arg(&store))).text();
    let create = kore.command(&format!("backup create {} --json", store.display()));
    let created = finish(&mut with_open_umask(&create)).json();
    let restored = Cluster::prepare(Kore::options(1)).unwrap();
    let line = restore(store.to_str().unwrap(), name(&created), &restored);
    finish(&mut with_open_umask(&command(&line))).text();
    for path in [kore.nodes.data_dir(0), kore.nodes.log_file(0), store, restored.data_dir(0)] {
        assert_private(&path);
    }
}

#[tokio::test]
async fn a_node_closes_a_data_directory_that_was_open_to_others() {
    let mut kore = with_a_card(true).await;
    kore.nodes.stop(0).unwrap();
    fs::write(kore.nodes.data_dir(0).join("founding.copy"), "of an earlier release").unwrap();
    for path in tree(&kore.nodes.data_dir(0)) {
        let mode = if path.is_dir() { 0o755 } else { 0o644 };
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
    start(&mut kore.nodes);
    assert_private(&kore.nodes.data_dir(0));
}

/// The node shares a directory with somebody else's files, both for its data and for its audit log.
#[tokio::test]
async fn a_node_closes_only_its_own_files_in_a_directory_that_it_shares() {
    let mut kore = with_a_card(true).await;
    kore.nodes.stop(0).unwrap();
    let (data, logs) = (kore.nodes.data_dir(0), kore.nodes.dir().join("logs"));
    fs::rename(data.join("audit"), &logs).unwrap();
    let ours = Vec::from_iter([&data, &logs].into_iter().flat_map(|it| tree(it)));
    let theirs = [data.join("index.html"), logs.join("syslog"), data, logs.clone()];
    theirs[..2].iter().for_each(|it| fs::write(it, "theirs").unwrap());
    for path in ours.iter().chain(&theirs) {
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    }
    kore.nodes.options_mut().flags.push(format!("--audit-dir={}", logs.display()));
    start(&mut kore.nodes);
    for path in &theirs {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o755, "{path:?}");
    }
    ours.iter().filter(|it| it.exists() && !theirs.contains(it)).for_each(|it| assert_private(it));
}

/// Checks that the node refuses to run without security, until it is told `--insecure`.
pub async fn assert_needs_insecure(cluster: &mut Cluster) {
    cluster.options_mut().secure = false;
    cluster.restart(0).unwrap();
    let refusal = cluster.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("holds the data of a secured cluster"), "{refusal}");
    cluster.options_mut().flags.push("--insecure".into());
    start(cluster);
    assert_eq!(connect(cluster).await.get(key("card")).await.unwrap().unwrap().value, "4111");
}

#[tokio::test]
async fn a_secured_node_that_restarts_without_its_certificates_does_not_serve() {
    assert_needs_insecure(&mut with_a_card(true).await.nodes).await;
}

#[tokio::test]
async fn a_secured_backup_is_served_without_security_only_on_request() {
    let kore = with_a_card(true).await;
    let store = kore.nodes.dir().join("backups").display().to_string();
    init_backups(&store);
    let created = kore.run(&format!("backup create {store} --json")).json();
    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    let advice = finish(&mut command(&restore(&store, name(&created), &cluster))).stderr;
    assert!(advice.contains("--certs CERTS"), "{advice}");
    assert_needs_insecure(&mut cluster).await;
}

/// An earlier release's manifest does not say, and root is not among its users.
#[tokio::test]
async fn a_backup_that_does_not_say_whether_it_was_secured_is_taken_for_secured() {
    let kore = with_a_card(true).await;
    let store = kore.nodes.dir().join("backups");
    init_backups(&store);
    let created = kore.run(&format!("backup create {} --json", store.display())).json();
    edit_manifests(&store, |it| _ = it.as_object_mut().unwrap().remove("secured").unwrap());
    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&restore(store.to_str().unwrap(), name(&created), &cluster))).text();
    assert_needs_insecure(&mut cluster).await;
}

#[tokio::test]
async fn restore_prints_the_flags_with_which_each_node_starts() {
    let kore = with_a_card(false).await;
    let (store, dir) = (kore.nodes.dir().join("backups"), kore.nodes.dir().join("new data"));
    let (store, dir) = (store.display(), dir.display());
    init_backups(store.to_string());
    let created = kore.run(&format!("backup create {store} --json")).json();
    let (nodes, name) = ("--nodes kore-1.invalid:7420@east", name(&created));
    let line = format!("restore {store} {name} {nodes} --into 'kore-1.invalid:7420={dir}'");
    let advice = finish(&mut command(&line)).stderr;
    for flag in ["--listen kore-1.invalid:7420", "--rack east", "--insecure", "/new data'"] {
        assert!(advice.contains(flag), "{advice}");
    }
}
