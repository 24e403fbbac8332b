//! The `kore` command: what it prints, where, and how it exits.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

use kore_model::{Event, Header};
use serde_json::{Value, json};

use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, key, until};

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn tables_are_made_written_read_and_dropped() {
    let kore = Kore::start(1).await;
    assert_eq!(kore.run("table create stock").text(), "created table stock\n");
    assert_eq!(
        kore.run("table list").text(),
        "NAME    SIZE  ORDERED  CHANGES IN\norders  0 B   no       -\nstock   0 B   no       -\n"
    );

    let put = kore.run("table put stock pears 5 --if-absent --ttl 1h --json").json();
    let version = &put["writes"][0]["version"];
    kore.run(&format!("table put stock pears 6 --if-version {version}")).text();
    kore.run("table put stock pears -7 --if-value 6").text();
    assert!(kore.run("table add stock pears -3 --floor -10").text().contains("sum -10"));

    let get = kore.run("table get stock pears figs --json").json();
    let version = get["reads"][0]["version"].to_string();
    let pears = json!({"table": "stock", "key": "pears", "value": "-10", "version": get["reads"][0]["version"], "expires": null});
    assert_eq!((&get["reads"][0], &get["reads"][1]["value"]), (&pears, &Value::Null));
    let text = format!(
        "KEY    VERSION  EXPIRES  VALUE\npears  {version:7}  -        -10\nfigs   absent   -        -\n"
    );
    assert_eq!(kore.run("table get stock pears figs").text(), text);

    kore.run("table delete stock pears --if-present").text();
    assert!(kore.run("table get stock pears").text().contains("absent"));
    kore.run("table drop stock").failed(2, &["needs --yes", "Nothing was changed."]);
    kore.run("table drop stock --yes").text();
    assert_eq!(
        kore.run("--json table list").json(),
        json!({"tables": ["orders"], "size_bytes": {"orders": 0}})
    );
}

#[tokio::test]
async fn streams_are_made_written_read_and_dropped() {
    let kore = Kore::start(1).await;
    kore.run("stream create audit --partitions 2 --retention 1h --retention-bytes 4KiB").text();
    let audit = json!({"name": "audit", "partitions": 2, "retention": "1h", "retention_bytes": 4096, "size_bytes": 0, "quota_bytes": null});
    assert_eq!(kore.run("stream list --json").json()["streams"][0], audit);
    for (partition, value) in [(1, "a"), (1, "b"), (0, "c"), (1, "d")] {
        kore.run(&format!("stream append audit {value} --partition {partition} --header h=1"))
            .text();
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert_eq!(kore.run("stream end audit").text(), "PARTITION  END\n0          1\n1          3\n");

    let read = |flags: &str| lines(kore.run(&format!("stream {flags} --json")).text());
    let all = read("fetch audit");
    assert_eq!(all.iter().map(|line| &line["value"]).collect::<Vec<_>>(), ["c", "a", "b", "d"]);
    let time = all[2]["time"].as_str().unwrap();
    assert_eq!(read("fetch audit --since 1h"), all);
    assert_eq!(read(&format!("fetch audit --partition 1 --since {time}")), all[2..]);
    assert_eq!(read("tail audit --partition 1 --from 1 --limit 2"), all[2..]);
    let text = kore.run("stream fetch audit --from 1 --limit 1");
    assert_eq!(text.text(), format!("1\t1\t{time}\t-\tb\th=1\n"));

    kore.run("stream drop audit").failed(2, &["needs --yes", "Nothing was changed."]);
    kore.run("stream drop audit --yes").text();
    kore.run("stream fetch audit").failed(4, &["no stream named `audit`", "kore stream list"]);
}

#[tokio::test]
async fn a_tail_prints_what_commits_next_and_ends_quietly_when_its_reader_does() {
    let kore = Kore::start(1).await;
    kore.run("stream append payments old --key m").text();
    let mut tail = kore.command("stream tail payments --partition-of m");
    let mut tail = tail.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(tail.stderr.take().unwrap());
    notes.read_line(&mut String::new()).unwrap();

    kore.run("stream append payments new --key m").text();
    let first = BufReader::new(tail.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first.ends_with("\tm\tnew"), "{first}");
    // A process that another test is forking can hold the pipe open for a moment.
    until("the tail has ended", async || {
        kore.run("stream append payments unheard --key m").text();
        tail.try_wait().unwrap().is_some()
    })
    .await;
    assert!(tail.wait().unwrap().success());
    assert_eq!(notes.bytes().count(), 0);
}

#[tokio::test]
async fn a_batch_takes_its_parts_from_flags_and_from_json() {
    let kore = Kore::start(1).await;
    let flags = "batch --if-absent orders claim --put-for orders claim done 1h --get orders ann \
        --add-within orders ann -30 -50.. --add orders bob 30 --append payments m paid \
        --request-id transfer-5 --keep 1h --json";
    let first = kore.run(flags).json();
    assert_eq!(
        (&first["outcome"], &first["request_id"]),
        (&json!("committed"), &json!("transfer-5"))
    );
    assert_eq!(first["writes"][2]["sum"], -30);
    let mut replay = first.clone();
    replay["replayed"] = true.into();
    assert_eq!(kore.run(flags).json(), replay);

    let partition = &first["events"][0]["partition"];
    let document = json!({"parts": [
        {"if_value": {"table": "orders", "key": "bob", "value": "30"}},
        {"if_next_offset": {"stream": STREAM, "partition": partition, "offset": 1}},
        {"put": {"table": "orders", "key": "blob", "value": {"base64": "/wA="}, "ttl": "1h"}},
        {"append": {"stream": STREAM, "key": "m", "headers": [{"name": "h", "value": "1"}]}},
    ]});
    let second = kore.feed("batch --file - --delete orders claim", document.to_string().as_bytes());
    assert!(second.text().contains(&format!("partition {partition}, offset 1")));
    assert_eq!(kore.value(&key("blob")).await.unwrap(), &b"\xff\0"[..]);
    assert_eq!(kore.value(&key("claim")).await, None);

    let misspelt = br#"{"parts": [{"if_absnet": {"table": "orders", "key": "bob"}}]}"#;
    kore.feed("batch -f - --delete orders bob", misspelt)
        .failed(2, &["if_absnet", "Nothing was sent"]);
    kore.run("batch --add orders bob many").failed(2, &["`many` is not an integer"]);
    kore.run("batch --delete orders bob --request-id mine").failed(2, &["--keep"]);
    kore.run("batch").failed(2, &["no parts"]);
    assert_eq!(kore.value(&key("bob")).await.unwrap(), "30");
}

#[tokio::test]
async fn a_failure_has_its_own_exit_code_and_says_that_nothing_was_written() {
    let kore = Kore::start(1).await;
    kore.run("table put orders k first").text();
    let rejected = kore.run("table put orders k second --if-absent");
    rejected.failed(3, &["`k` in orders had to be absent", "holds `first`", "Nothing was written"]);
    assert_eq!(rejected.stdout, "");
    let [rejected] = &lines(&kore.run("table put orders k 2 --if-absent --json").stdout)[..] else {
        panic!("a failure is one line of JSON");
    };
    assert_eq!([&rejected["outcome"], &rejected["found"]["value"]], ["aborted", "first"]);

    kore.run("table add orders k 1").failed(3, &["does not hold a 64-bit decimal integer"]);
    kore.run("table put nowhere k v").failed(4, &["no table named", "Nothing was written"]);
    kore.run("table create orders").failed(4, &["exists already"]);
    finish(&mut command("table list --servers 127.0.0.1:1")).failed(4, &["Nothing was sent"]);
}

#[tokio::test]
async fn stored_bytes_come_back_whole_in_json_and_never_command_the_terminal() {
    let kore = Kore::start(1).await;
    let hostile = "\u{1b}]0;owned\u{7}\r\u{9b}2J\u{202e}\nforged line";
    kore.feed("table put orders text --file -", hostile.as_bytes()).text();
    kore.feed("table put orders binary --file -", b"\x1b[2J\xff").text();
    let headers = vec![Header { name: hostile.into(), value: Some(hostile.into()) }];
    kore.client.append(STREAM, Event { headers, ..Event::new(hostile, hostile) }).await.unwrap();

    let reads = &kore.run("table get orders text binary --json").json()["reads"];
    assert_eq!(reads[0]["value"], hostile);
    assert_eq!(reads[1]["value"], json!({"base64": "G1sySv8="}));
    for line in [
        "table get orders text binary",
        "table put orders text v --if-absent",
        "batch --get orders text",
        "stream fetch payments",
    ] {
        for finished in [kore.run(line), kore.run(&format!("{line} --json"))] {
            let all = finished.stdout + &finished.stderr;
            assert!(all.contains("forged line") && !all.contains("\nforged"), "{all}");
            assert!(all.chars().all(|c| matches!(c, ' '..='~' | '\n' | '\t')), "{all:?}");
        }
    }
}

#[tokio::test]
async fn status_is_short_and_names_a_dead_node() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let status = kore.run("cluster status --wait 60s");
    assert!(status.text().contains("is healthy: 3 nodes, 5 partitions"), "{status:?}");
    assert_eq!(status.text().lines().count(), 6);

    kore.nodes.kill(1);
    until("the others lead, and only the dead node is a problem", async || {
        let status = kore.run("cluster status --json").status();
        assert_eq!(
            (&status["healthy"], &status["nodes"][1]["state"]),
            (&json!(false), &json!("unreachable"))
        );
        matches!(&status["problems"].as_array().unwrap()[..], [only] if only["node"] == 2)
    })
    .await;
}

#[tokio::test]
async fn a_routing_key_is_part_of_a_key_even_where_two_share_a_partition() {
    let kore = Kore::start(1).await;
    let [ann, bob] = ["ann", "bob"].map(|name| kore.key_on(2, name).bytes);
    let [ann, bob] = [&ann, &bob].map(|name| str::from_utf8(name).unwrap());
    kore.run(&format!("table put orders balance 1 --routing-key {ann}")).text();
    kore.run(&format!("batch --add orders balance 2 --routing-key orders balance {bob}")).text();
    for (routing_key, value) in [(ann, "1"), (bob, "2")] {
        let get = kore.run(&format!("table get orders balance --routing-key {routing_key} --json"));
        let read = &get.json()["reads"][0];
        assert_eq!((&read["routing_key"], &read["value"]), (&json!(routing_key), &json!(value)));
        let row = kore.client.get(key("balance").routed_by(routing_key.to_owned())).await;
        assert_eq!(row.unwrap().unwrap().value, value);
    }
    assert_eq!(kore.client.get(key("balance")).await, Ok(None));
    let misspelt = kore.run("batch --add orders balance 2 --routing-key orders balanse ann");
    misspelt.failed(2, &["`balanse`"]);
}

#[tokio::test]
async fn a_fetch_fails_if_its_stream_is_made_again_while_it_prints() {
    let kore = Kore::start(1).await;
    // They take several pages, and one is more than the pipe holds.
    let fill = async |letter: &str| {
        for _ in 0..8 {
            kore.client.append(STREAM, kore.event_on(0, letter.repeat(500_000))).await.unwrap();
        }
    };
    fill("o").await;
    let mut fetch = kore.command("stream fetch payments");
    let mut fetch = fetch.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let (mut output, mut printed) = (fetch.stdout.take().unwrap(), String::new());
    output.read_exact(&mut [0]).unwrap();

    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, Default::default()).await.unwrap();
    fill("n").await;
    output.read_to_string(&mut printed).unwrap();
    assert!(!printed.contains("nnn"), "it went on in the middle of another stream");
    assert_eq!(fetch.wait().unwrap().code(), Some(4));
}
