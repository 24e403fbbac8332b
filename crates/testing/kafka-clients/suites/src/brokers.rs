//! The cluster that a suite runs against: Kore's, or Kafka's.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_local::{Cluster, Options, Reservation};

/// Any 16 bytes, in base 64.
const KAFKA_CLUSTER_ID: &str = "a29yZS1jbGllbnQtc3VpdA";
const CONNECT_TRIES: u32 = 1200;

/// The cluster that a suite expects.
pub struct Layout {
    pub brokers: usize,
    /// If set, the brokers advertise consecutive ports from this one, where proxies will listen.
    pub first_proxy_port: Option<usize>,
    pub auto_create: bool,
    /// The groups whose transactions send offsets that name no member.
    pub unnamed_offsets: &'static [&'static str],
}

/// A running cluster, which ends when this is dropped.
pub struct Brokers {
    pub addresses: Vec<String>,
    kore: Option<Cluster>,
    _kafka: Vec<(Daemon, Reservation)>,
}

/// A child that is killed when this is dropped.
pub struct Daemon(Child);

impl Layout {
    pub fn proxy(&self, broker: usize) -> Option<String> {
        self.first_proxy_port.map(|first| format!("127.0.0.1:{}", first + broker))
    }
}

impl Brokers {
    pub fn kore(layout: &Layout, dir: &Path) -> Result<Self> {
        let own_flags = (0..layout.brokers).map(|broker| {
            let advertise = layout.proxy(broker).map(|it| format!("--kafka-advertise={it}"));
            advertise.into_iter().chain([format!("--rack={}", broker + 1)]).collect()
        });
        let kore = std::env::current_exe()?.with_file_name("kore");
        let cluster = Cluster::start(Options {
            nodes: layout.brokers,
            partitions: 128,
            shards: Some(2),
            dir: Some(dir.join("cluster")),
            flags: vec![
                format!("--kafka-auto-create={}", layout.auto_create),
                "--log-size=128MiB".into(),
            ],
            own_flags: own_flags.collect(),
            ..Options::new(kore.clone())
        })?;
        for group in layout.unnamed_offsets {
            let mut alter = Command::new(&kore);
            alter.args(["group", "alter", group, "--unnamed-offsets=accept", "--servers"]);
            let altered = alter.arg(cluster.address(0)).output()?;
            ensure!(altered.status.success(), "cannot alter group {group}: {altered:?}");
        }
        Ok(Self { addresses: cluster.kafka_addresses(), kore: Some(cluster), _kafka: Vec::new() })
    }

    /// Starts brokers that are also the controllers. Each has a pair of ports, one for either role.
    pub fn kafka(jars: &Path, layout: &Layout, dir: &Path) -> Result<Self> {
        let ports = |_| Ok([kore_local::reserve()?, kore_local::reserve()?]);
        let ports: Vec<_> = (0..layout.brokers).map(ports).collect::<Result<_>>()?;
        let after = |port: &Reservation| {
            let (host, port) = port.address.rsplit_once(':').expect("it is an address");
            format!("{host}:{}", port.parse::<u16>().expect("it is a port") + 1)
        };
        let voters = (1..).zip(&ports).map(|(id, [_, inner])| format!("{id}@{}", after(inner)));
        let voters = voters.collect::<Vec<_>>().join(",");
        let java = |class: &str| {
            let mut java = Command::new("java");
            java.args(["-Xmx1g", "-cp"]).arg(jars.join("*")).arg(class);
            java
        };
        let mut brokers = Self { addresses: Vec::new(), kore: None, _kafka: Vec::new() };
        for (broker, [outer, inner]) in ports.into_iter().enumerate() {
            let (id, data) = (broker + 1, dir.join(format!("kafka{}", broker + 1)));
            let (clients, peers, controller) = (&outer.address, &inner.address, after(&inner));
            let settings = format!(
                "process.roles=broker,controller node.id={id} broker.rack={id} log.dirs={} \
                 listeners=CLIENTS://{clients},PEERS://{peers},CONTROLLER://{controller} \
                 advertised.listeners=CLIENTS://{},PEERS://{peers} \
                 listener.security.protocol.map=CLIENTS:PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT \
                 inter.broker.listener.name=PEERS controller.listener.names=CONTROLLER \
                 controller.quorum.voters={voters} auto.create.topics.enable={} \
                 default.replication.factor=3 group.initial.rebalance.delay.ms=0 \
                 replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector",
                data.display(),
                layout.proxy(broker).unwrap_or(clients.clone()),
                layout.auto_create,
            );
            let file = data.with_extension("properties");
            fs::write(&file, settings.replace(' ', "\n"))?;
            let mut format = java("kafka.tools.StorageTool");
            let formatted =
                format.args(["format", "-t", KAFKA_CLUSTER_ID, "-c"]).arg(&file).output()?;
            ensure!(formatted.status.success(), "cannot format Kafka's directory: {formatted:?}");
            let daemon =
                Daemon::start(java("kafka.Kafka").arg(&file), &data.with_extension("log"))?;
            brokers.addresses.push(clients.clone());
            brokers._kafka.push((daemon, outer));
        }
        brokers.addresses.iter().try_for_each(|address| connect(address).map(drop))?;
        Ok(brokers)
    }

    /// Fails if one of Kore's nodes has stopped by itself.
    pub fn check(self) -> Result<()> {
        self.kore.map_or(Ok(()), |mut cluster| Ok(cluster.check()?))
    }
}

impl Daemon {
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::create(log)?;
        Ok(Self(command.stdout(log.try_clone()?).stderr(log).spawn()?))
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Connects as soon as something listens at the address.
pub fn connect(address: &str) -> Result<TcpStream> {
    for _ in 0..CONNECT_TRIES {
        if let Ok(socket) = TcpStream::connect(address) {
            return Ok(socket);
        }
        sleep(Duration::from_millis(100));
    }
    Ok(TcpStream::connect(address)?)
}
