//! An export that exits with 0 is whole, and an import that does has kept its rows' expiry times.

use std::io::{Read, Write};
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use kore_model::Timestamp;

use crate::support::command::backup_dir;
use crate::support::{Kore, key};

#[tokio::test]
async fn an_export_whose_reader_leaves_fails_and_says_so() {
    let (kore, backups) = (Kore::start(1).await, backup_dir());
    let rows: String = (0..200).map(|it| format!("{it},{:>1000}\n", "paid")).collect();
    kore.feed("table import orders -", format!("key,value\n{rows}").as_bytes()).text();
    let backups = backups.path().display();
    kore.run(&format!("backup create {backups}")).text();
    for line in ["table export orders", &format!("backup export {backups} orders")] {
        let mut command = kore.command(line);
        let mut export = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        export.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let end = export.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&end.stderr);
        assert!(end.status.code() == Some(1) && said.contains("incomplete"), "{line}: {said}");
    }
}

#[tokio::test]
async fn an_outage_during_an_import_moves_no_expiry() {
    let mut kore = Kore::start(1).await;
    let mut command = kore.command("table import orders - --timeout 55s");
    let mut import = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let (mut file, expires) =
        (import.stdin.take().unwrap(), SystemTime::now() + Duration::from_secs(3600));
    // These are more than a pipe holds, so the import has connected once they are written.
    write!(file, "key,value,expires{}", "\n".repeat(1 << 20)).unwrap();
    kore.nodes.freeze(0);
    writeln!(file, "hold,30,{}", humantime::format_rfc3339(expires)).unwrap();
    drop(file);
    tokio::time::sleep(Duration::from_secs(4)).await;
    kore.nodes.thaw(0);
    assert!(import.wait().unwrap().success());

    let row = kore.client.get(key("hold")).await.unwrap().unwrap();
    let late = row.expires.unwrap() - (Timestamp(0) + expires.duration_since(UNIX_EPOCH).unwrap());
    assert!(late < Duration::from_secs(2), "it expires {late:?} late");
}

#[tokio::test]
async fn an_expiry_beyond_the_longest_ttl_is_not_cut_short() {
    let kore = Kore::start(1).await;
    kore.run("table put orders century paid --ttl 100y").text();
    kore.feed("table import orders -", b"key,value,expires\nfar,paid,2999-01-01T00:00Z\n").text();
    assert_eq!(kore.client.get(key("far")).await.unwrap().unwrap().expires, None);
}

#[tokio::test]
async fn an_export_refuses_a_condition_in_words_wherever_it_stands() {
    let kore = Kore::start(1).await;
    for words in ["/a in (1,2) and", "/a is null AND", "/a between 1 and 5 and", "/a is null or"] {
        let export = kore.run(&format!("table export orders --where '{words} /amount > 0'"));
        export.failed(2, &["has several paths"]);
    }
}
