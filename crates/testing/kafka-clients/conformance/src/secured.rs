//! The clients that can log in, on a secured cluster of their own: SASL/PLAIN over TLS.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kore_client::{Grant, Quotas, Token};
use kore_drivers::{Client, Drivers, Isolation, Login, Role};
use kore_local::{Cluster, Options};
use kore_model::{Event, Retention};

use crate::member::Member;
use crate::story::Story;
use crate::{Cast, wait};

/// Long enough for KafkaJS to dial the lone node, and for that to give up waiting for its peers.
const ALONE_FOR: Duration = Duration::from_secs(15);

/// Each client is a user with rights on its own topic and groups, and nothing else.
pub async fn play(clients: &[Client], options: Options, home: &Path, logs: &Path) -> Result<Cast> {
    let mut cluster = Cluster::start(Options { secure: true, ..options })?;
    let (ca, root) = (cluster.ca_file(), Some(cluster.root_token_file()));
    let kore = wait::patient_client().with_files(Some(ca.clone()), root)?;
    let kore = kore.connect(cluster.addresses()).await?;
    let drivers = Drivers::new(home, &cluster.kafka_addresses(), logs);
    let as_user = |user: &str, token: &Token| {
        let (user, token) = (user.into(), token.expose().into());
        drivers.clone().with_login(Login { ca: ca.clone(), user, token })
    };

    let mut cast = Cast { stories: Vec::new(), passed: 0, failed: 0, began: Instant::now() };
    for &client in clients.iter().filter(|client| client.can_log_in()) {
        let user = client.to_string();
        let grants = [
            format!("read,write:stream:{user}"),
            format!("read,write:group:{user}*"),
            format!("write:transaction:{user}"),
        ];
        let grants = grants.iter().map(|it| Grant::parse(it)).collect::<Result<Vec<_>, _>>()?;
        let (token, _) = kore.create_user(&user, grants.concat(), Quotas::default()).await?;
        cast.stories.push(Story::begin(client, &as_user(&user, &token), &kore).await?);
    }
    let (token, _) = kore.create_user("idler", [], Quotas::default()).await?;
    let (idler, impostor) =
        (as_user("idler", &token), as_user("idler", &Token::new("idler", [0; 32])));

    cast.act("produces with SASL over TLS", Story::produce).await;
    cast.act("commits a transaction with SASL over TLS", Story::transact).await;
    cast.act("consumes in a group with SASL over TLS", Story::consume).await;
    cast.act("is refused for a wrong token", async |story| {
        story.intrude("impostor", &impostor, &["missing, wrong or revoked"]).await
    })
    .await;
    cast.act("is refused without the right", async |story| {
        story.intrude("idler", &idler, &["authorization", "not authorized"]).await
    })
    .await;
    let has_intruders = !cast.stories.is_empty();
    cast.spare_slow_clients(clients);
    cast.lose_node(&mut cluster, 0).await?;
    if clients.contains(&Client::Kafkajs) {
        let grants = ["read:stream:lone", "read,write:group:lone"].map(Grant::parse);
        let grants = grants.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        let (token, _) = kore.create_user("lone", grants, Quotas::default()).await?;
        let drivers = as_user("lone", &token);
        let outcome = wait::within(meet_lone_node(&mut cluster, &drivers, &kore)).await;
        cast.judge("kafkajs", "goes on after it has logged in at a node without peers", outcome);
    }
    cluster.check()?;
    let mut audit = String::new();
    for node in 0..cluster.nodes() {
        let log = cluster.data_dir(node).join("audit/refusals.log");
        // A node makes it at its first refusal.
        if log.try_exists()? {
            audit += &std::fs::read_to_string(log)?;
        }
    }
    ensure!(!has_intruders || audit.contains("idler"), "no refusal is in the audit log");
    ensure!(!audit.contains(token.expose()), "a token is in the audit log");
    Ok(cast)
}

/// After a stop of all nodes, one starts before the others. It can let no user in.
async fn meet_lone_node(
    cluster: &mut Cluster,
    drivers: &Drivers,
    kore: &kore_client::Client,
) -> Result<()> {
    kore.create_stream("lone", Some(1), Retention::default()).await?;
    let role = Role::Consume { group: "lone", isolation: Isolation::ReadCommitted };
    let child = drivers.start("lone", Client::Kafkajs, "lone", role)?;
    let mut member = Member::new(Client::Kafkajs, child);
    let mut deliver = async || {
        kore.append("lone", Event::new("key", "paid")).await?;
        let end = kore.end_offset("lone", kore_model::StreamPartition(0)).await?;
        wait::until(async || {
            let is_last = member.got().last().is_some_and(|it| it.offset.0 + 1 == end.0);
            ensure!(is_last, "it lacks the last event, and {:?}", member.check());
            Ok(())
        })
        .await
    };
    deliver().await?;
    cluster.kill_all();
    cluster.restart(0)?;
    tokio::time::sleep(ALONE_FOR).await;
    (1..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
    cluster.wait_ready()?;
    deliver().await
}
