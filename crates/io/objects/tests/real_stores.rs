//! What real S3 servers and their operators do, and `object_store` does not expect.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use kore_objects::object_store::path::Path;
use kore_objects::object_store::{ObjectStore, ObjectStoreExt};
use kore_objects::{IfMissing, OpenError, open_with};
use kore_s3::{Quirks, S3Server};

type Store = Arc<dyn ObjectStore>;

fn open_as(
    server: &S3Server,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Store, OpenError> {
    // Whatever goes wrong, no request leaves for the machine's role.
    let role = [("AWS_METADATA_ENDPOINT".into(), server.endpoint())];
    let variables = variables.into_iter().chain(role);
    open_with(&server.url("prefix"), IfMissing::Fail, Duration::from_secs(120), variables)
}

async fn with_one_object() -> (S3Server, Store, Path) {
    let (server, path) = (S3Server::start().unwrap(), Path::from("object"));
    let store = open_as(&server, server.variables()).unwrap();
    store.put(&path, "old".into()).await.unwrap();
    (server, store, path)
}

async fn listed(store: &Store) -> Vec<String> {
    store.list(None).map_ok(|it| it.location.to_string()).try_collect().await.unwrap()
}

fn error(code: &str) -> String {
    format!("<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code><Message>No.</Message></Error>")
}

#[tokio::test]
async fn a_listing_that_fails_inside_a_200_or_is_cut_short_is_repeated() {
    let (server, store, _) = with_one_object().await;
    let no_token = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    for body in [&error("InternalError"), no_token, "<ListBucketResult>", "<html></html>", ""] {
        server.answer_next(200, body);
        assert_eq!(listed(&store).await, ["object"], "{body}");
    }
}

#[tokio::test]
async fn an_upload_that_stalled_or_failed_inside_a_200_is_repeated() {
    let (server, store, path) = with_one_object().await;
    for (status, code) in [(400, "RequestTimeout"), (200, "InternalError")] {
        server.answer_next(status, &error(code));
        store.put(&path, code.into()).await.unwrap();
        assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), code);
    }
}

#[tokio::test]
async fn a_delete_whose_error_names_none_of_its_keys_is_repeated() {
    for key in ["", "another"] {
        let (server, store, path) = with_one_object().await;
        let entry = format!("<Key>{key}</Key><Code>AccessDenied</Code><Message>No.</Message>");
        server.answer_next(200, &format!("<DeleteResult><Error>{entry}</Error></DeleteResult>"));
        store.delete(&path).await.unwrap();
        assert!(listed(&store).await.is_empty());
    }
}

#[tokio::test]
async fn a_key_with_a_numeric_reference_is_listed_unless_that_is_a_control_character() {
    let (server, store, _) = with_one_object().await;
    let rest = "<Size>1</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified>";
    let entries = ["tollgate&#39;s", "stray&#x1;"]
        .map(|key| format!("<Contents><Key>prefix/{key}</Key>{rest}</Contents>"));
    server.answer_next(200, &format!("<ListBucketResult>{}</ListBucketResult>", entries.concat()));
    assert_eq!(listed(&store).await, ["tollgate's"]);
}

#[tokio::test]
async fn a_bucket_with_object_lock_gets_checksums_though_the_location_names_its_endpoint() {
    let (server, store, path) = with_one_object().await;
    server.set_quirks(Quirks { has_object_lock: true, ..Quirks::default() });
    for value in ["first", "second"] {
        store.put(&path, value.into()).await.unwrap();
        assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), value);
    }
}

#[tokio::test]
async fn a_line_break_is_ignored_at_the_end_of_a_variable_and_refused_inside_it() {
    let server = S3Server::start().unwrap();
    let others = [("AWS_REGION", "eu-west-1"), ("AWS_SESSION_TOKEN", "a-token")];
    let others = others.map(|(name, value)| (name.to_owned(), value.to_owned()));
    for (name, value) in server.variables().into_iter().chain(others) {
        let open = |value: String| {
            open_as(&server, server.variables().into_iter().chain([(name.clone(), value)]))
        };
        assert!(listed(&open(format!("{value}\r\n")).unwrap()).await.is_empty());
        if name != "AWS_SECRET_ACCESS_KEY" {
            let refusal = open(value.replace('-', "\n")).unwrap_err().to_string();
            assert!(refusal.starts_with(&name), "{refusal}");
        }
    }
}

#[tokio::test]
async fn a_profile_may_have_a_hash_in_its_secret_and_be_rewritten_in_place() {
    let (server, file) = (S3Server::start().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let [(_, id), (_, secret)] = server.variables();
    assert!(secret.contains('#'));
    let keys = format!("aws_access_key_id = {id} # ours\naws_secret_access_key = {secret}\n");
    std::fs::write(&file, format!("# A comment\n[default]\n{keys}")).unwrap();
    let variable = ("AWS_SHARED_CREDENTIALS_FILE".into(), file.path().display().to_string());
    let store = open_as(&server, [variable]).unwrap();
    store.put(&"object".into(), "".into()).await.unwrap();
    std::fs::write(&file, "").unwrap();
    assert_eq!(listed(&store).await, ["object"]);
}
