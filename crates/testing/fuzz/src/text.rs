//! Any bytes, as the files that people write: a node's config, a batch in JSON, and rows to import.

use kore_cli::data::{JsonBytes, is_hazard};
use kore_cli::document::JsonBatch;
use kore_import::Columns;
use kore_model::{Batch, limits};
use kore_server::ServeArgs;

const CONFIG: &str = r#"
listen = "0.0.0.0:7420"
advertise = "a:7420"
seeds = ["a:7420", "[::1]:7420"]
data-dir = "data"
shards = 4
log-size = "1.5GiB"
catch-up-rate = 1000000
fsync-delay = "1ms 500us"
partitions = 64
replicas = 3
nodes = 5
id-window = "2m"
"#;

pub(crate) const BATCH: &str = r#"{"home": 1, "parts": [
  {"if_absent": {"table": "t", "key": "a"}},
  {"if_present": {"table": "t", "key": {"base64": "AAE="}}},
  {"if_version": {"table": "t", "key": "b", "version": 12}},
  {"if_value": {"table": "t", "key": "c", "value": "\u00e9"}},
  {"if_next_offset": {"stream": "s", "partition": 0, "offset": 3}},
  {"get": {"table": "t", "key": "d"}},
  {"put": {"table": "t", "key": "e", "value": "v", "ttl": "30d 1.5h 1us"}},
  {"delete": {"table": "t", "key": "f"}},
  {"add": {"table": "t", "key": "g", "delta": -30, "floor": 0, "ceiling": 1000}},
  {"append": {"stream": "s", "key": "k", "value": null, "headers": [{"name": "h", "value": "v"}]}}
]}"#;

const ROWS: [&str; 3] = [
    "key;value;expires\r\na;\"b\"\"\n\";2030-01-31 10:00:00+00\r\n",
    r#"{"key": {"base64": "AAE="}, "routing_key": "r", "value": {"a": [1.5, "\""]}}"#,
    r#"[{"key": 1, "value": "v", "expires": null}, {"key": "k", "value": true}]"#,
];

pub fn run(bytes: &[u8]) {
    _ = toml::from_slice(bytes).map(ServeArgs::resolve);
    if let Ok(document) = serde_json::from_slice::<JsonBatch>(bytes) {
        _ = limits::check_batch(&Batch::from(document));
    }
    for key in [None, Some("key".into())] {
        _ = kore_import::read(bytes, &"t".into(), &Columns { key, ..Columns::default() }, |_| {
            Ok(())
        });
    }
    let shown = JsonBytes(bytes.to_vec().into()).to_string();
    assert!(!shown.contains(is_hazard), "stored bytes cannot command a terminal");
}

pub fn seeds() -> Vec<Vec<u8>> {
    CONFIG.lines().chain([CONFIG, BATCH]).chain(ROWS).map(Vec::from).collect()
}
