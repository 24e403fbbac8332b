//! No message repeats a secret that was given in the wrong place.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use kore_client::{Batch, Client, Expect, RetryPolicy, Token};

use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, TABLE, key, soon, until};

#[test]
fn a_token_that_is_given_as_a_files_name_is_not_printed() {
    let token = Token::new("app", rand::random());
    let (token, list) = (token.expose(), "table list --servers 127.0.0.1:1");
    let as_flag = finish(&mut command(&format!("{list} --token-file {token}")));
    for refused in [as_flag, finish(command(list).env("KORE_TOKEN_FILE", token))] {
        assert!(refused.stderr.contains("a token in place of a file"), "{}", refused.stderr);
        assert!(!refused.stderr.contains(token));
    }
}

#[tokio::test]
async fn a_token_that_is_given_in_place_of_its_id_is_not_printed() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "").await;
    let refused = kore.run(&format!("user revoke-token app {}", token.expose()));
    assert!(refused.stderr.contains("16 hex digits"), "{}", refused.stderr);
    assert!(!refused.stderr.contains(token.expose()));
}

/// Starts a store that refuses every request, and repeats it. Returns its address.
fn echoing_store() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.skip(1).take_while(|it| !it.is_empty())).join(" ");
            let body = format!(
                "<Error><Code>ExpiredToken</Code><Message>{head}</Message><Token-0>{head}</Token-0></Error>"
            );
            let length = body.len();
            _ = write!(
                socket,
                "HTTP/1.1 400 Bad\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
            );
        }
    });
    address
}

fn list_backups(endpoint: &str) -> String {
    let mut list = command(&format!("backup list s3://kore/backups?endpoint=http://{endpoint}"));
    let keys = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")];
    finish(list.envs(keys).env("AWS_SESSION_TOKEN", "hush-token")).stderr
}

#[test]
fn a_session_token_that_a_store_repeats_is_not_printed() {
    let said = list_backups(&echoing_store());
    assert!(said.contains("ExpiredToken") && !said.contains("hush-token"), "{said}");
}

#[test]
fn a_password_in_a_stores_endpoint_is_not_printed() {
    let said = list_backups(&format!("me:hush-password@{}", echoing_store()));
    assert!(said.contains("AWS_*") && !said.contains("hush-password"), "{said}");
}

#[tokio::test]
async fn a_token_that_is_given_as_a_name_is_neither_printed_nor_audited() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "").await;
    let secret = token.expose();
    kore.log_in(&token).await.create_table(secret).await.unwrap_err();
    for line in [
        "user revoke-token @ 0123456789abcdef",
        "user revoke-token app 0123456789abcdef @",
        "table get @ k --json",
    ] {
        let refused = kore.run(&line.replace('@', secret));
        assert!(
            !refused.stderr.is_empty() && !(refused.stderr + &refused.stdout).contains(secret),
            "{line}"
        );
    }
    for file in ["admin.log", "refusals.log"] {
        let log = || format!("{:?}", kore.audit(file));
        until("the slip is audited", async || log().contains("kore_app_")).await;
        assert!(!log().contains(secret), "{file}");
    }
}

/// A named pipe keeps a secret off the disk, and blocks whoever opens it a second time.
#[tokio::test]
async fn the_command_reads_credentials_from_pipes() {
    let kore = Kore::secured(1).await;
    let mut list = tokio::process::Command::from(kore.command("table list"));
    for (variable, file) in
        [("KORE_CA", kore.nodes.ca_file()), ("KORE_TOKEN_FILE", kore.nodes.root_token_file())]
    {
        let pipe = kore.nodes.dir().join(variable);
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        list.env(variable, &pipe);
        std::thread::spawn(move || std::fs::write(pipe, std::fs::read(file).unwrap()));
    }
    let listed = soon(list.kill_on_drop(true).output()).await.unwrap();
    assert!(String::from_utf8_lossy(&listed.stdout).contains(TABLE), "{listed:?}");
}

#[tokio::test]
async fn a_groups_last_error_needs_the_right_to_read_all_that_it_may_quote() {
    const CARD: &str = "card/4111";
    let kore = Kore::secured(1).await;
    kore.client.create_stream("dead", Some(1), Default::default()).await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    let mut processor = kore.member().join_processor(RetryPolicy::new("dead")).await.unwrap();
    let errors = async |client: &Client| {
        let description = client.describe_group("ledger").await.unwrap().description;
        Vec::from_iter(description.retries().map(|(_, it)| it.error.to_string()))
    };
    let aborting = async |_: &[_], _: &_| Ok(Batch::new().expect(key(CARD), Expect::Present));
    while soon(processor.process(aborting)).await.unwrap().failures.is_empty() {}
    until("the error shows", async || errors(&kore.client).await.concat().contains(CARD)).await;

    let seen_with = async |user, rights: &str| {
        let token = kore.create_user(user, &format!("read:group:ledger {rights}")).await;
        errors(&kore.log_in(&token).await).await.concat()
    };
    assert_eq!(seen_with("a", "read:table:*").await, "");
    let hidden = seen_with("b", "read:stream:payments read:table:other*").await;
    assert_eq!(hidden, "(hidden without the right read:table:*)");
    assert!(seen_with("c", "read:stream:payments read:table:*").await.contains(CARD));
}
