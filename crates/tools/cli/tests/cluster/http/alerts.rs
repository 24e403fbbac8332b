//! The examples in `deploy/`, on a real Prometheus. `cargo xtask alerts` installs that.

use std::process::Command;
use std::time::{Duration, Instant};

use kore_client::{EventError, RetryPolicy, Start};
use kore_local::Options;
use kore_model::{Batch, Event};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;

use crate::support::tool::Tool;
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, until};

const RULES: &str = include_str!("../../../../../../deploy/alerts.yml");
const CONFIG: &str = include_str!("../../../../../../deploy/prometheus.yml");
const DASHBOARD: &str = include_str!("../../../../../../deploy/grafana.json");
const GUIDE: &str = include_str!("../../../../../../docs/monitoring.md");
const RUNBOOKS: &str = include_str!("../../../../../../docs/runbooks.md");

struct Prometheus {
    tool: Tool,
    timeout: Duration,
}

impl Prometheus {
    /// Unless `KORE_REAL_TIME` is set, the examples' minutes become seconds. Nothing else changes.
    async fn start(kore: &Kore) -> Self {
        let targets: Vec<_> = (0..3).filter_map(|node| kore.nodes.http_address(node)).collect();
        let example = r#"["10.0.0.1:7480", "10.0.0.2:7480", "10.0.0.3:7480"]"#;
        let (mut config, mut rules) =
            (CONFIG.replace(example, &format!("{targets:?}")), RULES.to_owned());
        let is_real_time = std::env::var_os("KORE_REAL_TIME").is_some();
        if !is_real_time {
            config = config.replace("scrape_interval: 10s", "scrape_interval: 2s");
            config = config.replace("evaluation_interval: 10s", "evaluation_interval: 500ms");
            for wait in ["30s", "1m", "2m", "5m"] {
                rules = rules.replace(&format!("for: {wait}"), "for: 1s");
            }
            rules =
                rules.replace("[1m]", "[7s]").replace("stalled_seconds[5m]", "stalled_seconds[7s]");
        }
        let tool = Tool::start(|dir, port| {
            std::fs::write(dir.join("prometheus.yml"), config).unwrap();
            std::fs::write(dir.join("alerts.yml"), rules).unwrap();
            let mut command = Command::new("prometheus");
            command
                .current_dir(dir)
                .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
            command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
            command
        });
        let tool = tool.await;
        until("it is ready", async || tool.http.get("/-/ready").await.status == 200).await;
        Self { tool, timeout: if is_real_time { 12 * TEST_TIMEOUT } else { TEST_TIMEOUT } }
    }

    async fn query(&self, expression: &str) -> Vec<Value> {
        let path =
            format!("/api/v1/query?query={}", utf8_percent_encode(expression, NON_ALPHANUMERIC));
        self.tool.http.get(&path).await.json(200)["data"]["result"].as_array().unwrap().clone()
    }

    async fn wait_for(&self, expression: &str) {
        let began = Instant::now();
        while self.query(expression).await.is_empty() {
            assert!(began.elapsed() < self.timeout, "waited in vain for {expression}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        eprintln!("after {:.0?}: {expression}", began.elapsed());
    }

    async fn wait_until_firing(&self, labels: &str) {
        self.wait_for(&format!(r#"ALERTS{{alertstate="firing",{labels}}}"#)).await;
    }

    async fn wait_until_quiet(&self, alerts: &str) {
        self.wait_for(&format!(r#"absent(ALERTS{{alertname=~"{alerts}"}})"#)).await;
    }
}

#[tokio::test]
#[ignore = "it needs Prometheus"]
async fn alerts_fire_for_a_slow_disk_a_lagging_group_a_dead_node_and_a_lost_quorum() {
    let own_flags = vec![Vec::new(), Vec::new(), vec!["--fsync-delay=80ms".into()]];
    let mut kore =
        Kore::start_with(Options { reserves_http: true, own_flags, ..Kore::options(3) }).await;
    let (prometheus, client) = (Prometheus::start(&kore).await, kore.client.clone());
    let instance = |node| format!(r#"instance="{}""#, kore.nodes.http_address(node).unwrap());
    let (dead, slow) = (instance(1), instance(2));
    let story = async {
        // Its name would end a label, if that were not escaped.
        let group = "ledger\"} 1\\";
        kore.client.reset_group(group, STREAM, Start::OLDEST).await.unwrap();
        prometheus.wait_for("sum(kore_ready) == 3 and sum(kore_group_lag_events) == 0").await;
        prometheus.wait_until_quiet("Kore(NodeDown|QuorumLost|ClusterDown|GroupLagging)").await;

        for _ in 0..3 {
            let append = |batch: Batch, n: u32| batch.append(STREAM, Event::new(n.to_string(), ""));
            committed(kore.client.commit_outcome((0..4000).fold(Batch::new(), append)).await);
        }
        prometheus.wait_until_firing(&format!(r#"alertname="KoreSlowDisk",{slow}"#)).await;
        prometheus
            .wait_until_firing(&format!(r#"alertname="KoreGroupLagging",group={group:?}"#))
            .await;
        prometheus.wait_for("max(kore_group_lag_events) == 12000").await;
        prometheus.wait_until_firing(r#"alertname="KoreGroupStalled""#).await;
        client.create_stream("dead", Some(1), Default::default()).await.unwrap();
        let member = client.consumer(group, STREAM).join_processor(RetryPolicy::new("dead"));
        let mut processor = member.await.unwrap();
        let fail = async {
            loop {
                processor.process(async |_, _| Err(EventError::Retry("no".into()))).await.unwrap();
            }
        };
        tokio::select! {
            () = prometheus.wait_until_firing(r#"alertname="KoreGroupRetrying""#) => {}
            () = fail => {}
        }
        processor.leave().await.unwrap();
        kore.client.reset_group(group, STREAM, Start::End).await.unwrap();

        let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
        for panel in dashboard["panels"].as_array().unwrap() {
            for target in panel["targets"].as_array().unwrap() {
                let expression = target["expr"].as_str().unwrap().replace("$job", "kore");
                prometheus.wait_for(&expression.replace("$__rate_interval", "1m")).await;
            }
        }

        kore.nodes.kill(1);
        prometheus.wait_until_firing(&format!(r#"alertname="KoreNodeDown",{dead}"#)).await;
        prometheus.wait_until_quiet("KoreQuorumLost").await;
        kore.nodes.kill(2);
        prometheus.wait_until_firing(r#"alertname="KoreQuorumLost""#).await;

        kore.nodes.restart(1).unwrap();
        kore.nodes.restart(2).unwrap();
        prometheus.wait_until_quiet("Kore(NodeDown|QuorumLost|ClusterDown|GroupLagging)").await;
        let rules = prometheus.tool.http.get("/api/v1/rules").await.json(200);
        for rule in rules["data"]["groups"][0]["rules"].as_array().unwrap() {
            assert_eq!(rule["health"], "ok", "{rule}");
        }
    };
    let write = async {
        loop {
            _ = client.put(key("steady"), "load").await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = story => {}
        () = write => {}
    }
}

#[tokio::test]
async fn each_metric_is_in_the_guide_and_each_alert_has_a_runbook_and_real_metrics() {
    let kore = Kore::start_with_http(1).await;
    let mut scrape = String::new();
    until("the workers have answered", async || {
        scrape = kore.http(0).get("/metrics").await.text;
        scrape.contains("kore_keys")
    })
    .await;
    let metrics = scrape.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    let metrics: Vec<_> = metrics.collect();
    for metric in &metrics {
        assert!(GUIDE.contains(&format!("`{metric}`")), "docs/monitoring.md lacks {metric}");
    }
    let texts = [RULES, DASHBOARD, GUIDE, RUNBOOKS];
    let words = texts.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_'));
    for name in words.filter(|word| word.starts_with("kore_")) {
        let metric = name.trim_end_matches("_bucket").trim_end_matches("_count");
        assert!(metrics.contains(&metric), "there is no metric {name}");
    }
    for alert in RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(RUNBOOKS.contains(&format!("\n## {alert}\n")), "{alert} has no runbook");
        assert!(RULES.contains(&format!("runbooks.md#{}\n", alert.to_lowercase())), "{alert}");
    }
}
