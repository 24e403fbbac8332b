//! An import that stops leaves nothing that a second run cannot mend.

use std::io::{Read, Write};
use std::process::Stdio;

use flate2::Compression;
use flate2::read::GzEncoder;

use crate::support::command::Finished;
use crate::support::{Kore, key, until};

const HOLDS: &str = "key,value,expires\ndue,50,2020-01-01T00:00Z\n";

/// Feeds the input through a pipe, which cannot be read twice.
fn pipe(kore: &Kore, line: &str, input: &[u8]) -> Finished {
    let mut command = kore.command(line);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input).unwrap();
    child.wait_with_output().unwrap().into()
}

fn fired(kore: &Kore) -> usize {
    kore.run("stream fetch hold-changes --json").text().matches("expire\"").count()
}

async fn await_no_holds(kore: &Kore) {
    until("no hold is left", async || kore.run("table export holds").text().is_empty()).await;
    until("a timer has fired", async || fired(kore) > 0).await;
}

#[tokio::test]
async fn no_row_of_a_damaged_gzip_file_is_imported() {
    let (kore, mut packed) = (Kore::start(1).await, Vec::new());
    let text = &b"key,value\na,100\n"[..];
    GzEncoder::new(text, Compression::none()).read_to_end(&mut packed).unwrap();
    let digit = packed.windows(3).position(|it| it == b"100").unwrap();
    kore.feed("table import orders - --dry-run", &packed).text();
    packed[digit] = b'9';
    kore.feed("table import orders -", &packed).failed(1, &["Nothing was imported"]);
    assert_eq!(kore.value(&key("a")).await, None);

    let piped = pipe(&kore, "table import orders -", &packed);
    piped.failed(1, &["may be wrong"]);
    assert!(!piped.stderr.contains("--if-absent"));
    packed[digit] = b'1';
    kore.feed("table import orders -", &packed).text();
    assert_eq!(kore.value(&key("a")).await.unwrap(), "100");
}

#[tokio::test]
async fn a_file_of_timers_with_a_bad_line_sets_none() {
    let kore = Kore::start(1).await;
    kore.run("table create holds --changes hold-changes").text();
    let bad = format!("{HOLDS}last,50,soon\n");
    kore.feed("table import holds -", bad.as_bytes())
        .failed(1, &["line 3", "Nothing was imported"]);
    assert_eq!(kore.run("stream fetch hold-changes").text(), "");
}

#[tokio::test]
#[should_panic(expected = "known issue 9612")]
async fn the_second_run_of_a_stopped_import_fires_no_timer_again() {
    let kore = Kore::start(1).await;
    kore.run("table create holds --changes hold-changes").text();
    let bad = format!("{HOLDS}last,50,soon\n");
    pipe(&kore, "table import holds -", bad.as_bytes()).failed(1, &["would fire again"]);
    await_no_holds(&kore).await;
    let second =
        pipe(&kore, "table import holds - --if-absent", HOLDS.as_bytes()).text().to_owned();
    assert!(second.contains("imported 0 rows"), "known issue 9612: {second}");
}
