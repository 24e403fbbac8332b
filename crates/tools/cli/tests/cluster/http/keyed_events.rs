//! Finding a key's events.

use kore_client::StreamChange;
use kore_model::{Batch, Event, Retention};
use serde_json::json;

use crate::support::Kore;

#[tokio::test]
async fn a_search_finds_each_event_of_a_key_once_across_pages_and_added_partitions() {
    let kore = Kore::start_with_http(1).await;
    let (http, client) = (kore.http(0), &kore.client);
    client.create_stream("audit", Some(1), Retention::default()).await.unwrap();
    let append = async |value| client.append("audit", Event::new("abc", value)).await.unwrap();
    append("a").await;
    append("b").await;
    for _ in 0..20 {
        client
            .commit(Batch::new().append("audit", Event::new("ab", vec![0; 900_000])))
            .await
            .unwrap();
    }
    append("c").await;
    let more = StreamChange { partitions: Some(5), ..Default::default() };
    client.alter_stream("audit", more).await.unwrap();
    assert_eq!(append("d").await.partition.0, 2);
    let named = json!({ "stream": "audit", "partition": 4, "key": "abc", "value": "e" });
    http.batch(&json!({ "parts": [{ "append": named }] })).await.json(200);

    let find = async |query: &str| {
        let (mut values, mut cursor) = (String::new(), json!("0"));
        while let Some(at) = cursor.as_str() {
            let page =
                http.get(&format!("/v1/streams/audit/events?{query}&cursor={at}")).await.json(200);
            let events = page["events"].as_array().unwrap();
            values.extend(events.iter().map(|it| it["value"].as_str().unwrap()));
            cursor = page["cursor"].clone();
        }
        values
    };
    assert_eq!(find("key=abc").await, "abcd");
    assert_eq!(find("key=abc&limit=1&all_partitions=true").await, "abcde");
    assert_eq!(find("key=nobody").await, "");
    http.get("/v1/streams/audit/events?key=abc&cursor=0:x").await.json(400);
}

#[tokio::test]
async fn a_query_that_is_not_text_is_refused_and_not_taken_for_another_key() {
    let kore = Kore::start_with_http(1).await;
    kore.client.create_stream("audit", Some(1), Retention::default()).await.unwrap();
    kore.client.create_table("cards").await.unwrap();
    for path in
        ["streams/audit/events?key", "tables/cards/rows?prefix", "tables/cards/count?routing_key"]
    {
        kore.http(0).get(&format!("/v1/{path}=%C3%A9")).await.json(200);
        kore.http(0).get(&format!("/v1/{path}=%E9")).await.json(400);
    }
}

#[tokio::test]
async fn a_search_finds_events_that_were_placed_before_many_growths_or_by_another_hash() {
    let kore = Kore::start_with(kore_local::Options {
        partitions: 32,
        reserves_http: true,
        ..Kore::options(1)
    })
    .await;
    let keys = || (0..8).map(|nth| format!("key-{nth}"));
    kore.run("stream create grown --partitions 1").text();
    kore.run("stream create rehashed --partitions 5").text();
    kore.run("stream alter rehashed --key-placement producers").text();
    for key in keys() {
        let named = json!({ "stream": "rehashed", "partition": 0, "key": key, "value": "" });
        let hashed = json!({ "stream": "grown", "key": key, "value": "" });
        let batch = json!({ "parts": [{ "append": named }, { "append": hashed }] });
        kore.http(0).batch(&batch).await.json(200);
    }
    kore.run("stream alter rehashed --key-placement hashed").text();
    for partitions in [2, 4, 8, 16, 32] {
        kore.run(&format!("stream alter grown --partitions {partitions}")).text();
    }
    for (stream, key) in keys().flat_map(|key| [("grown", key.clone()), ("rehashed", key)]) {
        let (mut found, mut cursor) = (0, json!("0"));
        while let Some(at) = cursor.as_str() {
            let path = format!("/v1/streams/{stream}/events?key={key}&cursor={at}");
            let page = kore.http(0).get(&path).await.json(200);
            found += page["events"].as_array().unwrap().len();
            cursor = page["cursor"].clone();
        }
        assert_eq!(found, 1, "{key} in {stream}");
    }
}
