//! The clients, and the command line for each thing that they are asked to do.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use derive_more::Display;
use kore_model::Header;
use tokio::process::Command;

use crate::Child;
use crate::lines::NULL;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, clap::ValueEnum)]
#[display(rename_all = "kebab-case")]
pub enum Client {
    /// Apache Kafka's own
    Java,
    /// Its console producer and consumer
    Console,
    /// confluent-kafka, over a recent librdkafka
    Python,
    /// Over the system's librdkafka
    Kcat,
    FranzGo,
    Kafkajs,
    /// Java's, with `group.protocol=consumer`
    #[display("java-kip848")]
    JavaKip848,
    /// confluent-kafka, likewise
    #[display("python-kip848")]
    PythonKip848,
    /// franz-go, likewise
    #[display("franz-go-kip848")]
    FranzGoKip848,
}

#[derive(Clone, Copy, Debug, Display)]
#[display(rename_all = "lowercase")]
pub enum Codec {
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

#[derive(Clone, Copy, Debug, Display)]
#[display(rename_all = "snake_case")]
pub enum Isolation {
    ReadUncommitted,
    ReadCommitted,
}

#[derive(Clone, Copy, Debug)]
pub enum Role<'a> {
    /// `kcat` can only give all records the same headers: these. The rest read them from each line.
    Produce {
        codec: Codec,
        headers: &'a [Header],
        /// Has Python's do what Java's and franz-go's do anyway: be idempotent, and hash with murmur2.
        is_like_java: bool,
    },
    Consume {
        group: &'a str,
        isolation: Isolation,
    },
    /// Commits one record in a Kafka transaction, or ends in failure.
    Transact,
}

/// The installed clients, aimed at one cluster.
#[derive(Clone, Debug)]
pub struct Drivers {
    pub(crate) home: PathBuf,
    pub(crate) brokers: String,
    pub(crate) logs: PathBuf,
    login: Option<Login>,
    retries: Option<u32>,
}

/// What a client needs for SASL/PLAIN over TLS.
#[derive(Clone, Debug)]
pub struct Login {
    pub ca: PathBuf,
    pub user: String,
    pub token: String,
}

impl Client {
    /// A tool, unlike a driver, cannot choose a timestamp or carry just any bytes.
    pub fn is_tool(self) -> bool {
        matches!(self, Self::Console | Self::Kcat)
    }

    /// Whether it is one of the others, with only its group protocol changed.
    pub fn uses_kip848(self) -> bool {
        matches!(self, Self::JavaKip848 | Self::PythonKip848 | Self::FranzGoKip848)
    }

    /// The rest could too, but they are the same libraries.
    pub fn can_log_in(self) -> bool {
        self != Self::Console && !self.uses_kip848()
    }

    /// Whether, by default, it numbers its records so that a retry is known for one.
    pub fn is_idempotent(self) -> bool {
        !matches!(self, Self::Python | Self::PythonKip848 | Self::Kcat | Self::Kafkajs)
    }

    /// KafkaJS needs a plug-in for each codec but gzip.
    pub fn codecs(self) -> &'static [Codec] {
        match self {
            Self::Kafkajs => &[Codec::None, Codec::Gzip],
            _ if self.uses_kip848() => &[Codec::None],
            _ => &Codec::ALL,
        }
    }
}

impl Codec {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];
}

impl Drivers {
    /// `home` is where they are installed, and `logs` where each child's complaints go.
    pub fn new(home: &Path, brokers: &[String], logs: &Path) -> Self {
        Self {
            home: home.into(),
            brokers: brokers.join(","),
            logs: logs.into(),
            login: None,
            retries: None,
        }
    }

    /// For the clients that [`Client::can_log_in`].
    pub fn with_login(self, login: Login) -> Self {
        Self { login: Some(login), ..self }
    }

    /// For the producers of Java and Python, which otherwise never give up on a record.
    pub fn with_retries(self, retries: u32) -> Self {
        Self { retries: Some(retries), ..self }
    }

    /// `name` is for its log.
    pub fn start(&self, name: &str, client: Client, topic: &str, role: Role) -> Result<Child> {
        let mut command = match client {
            Client::Java | Client::JavaKip848 => self.driver(self.java("Driver"), topic, role),
            Client::Python | Client::PythonKip848 => self.driver(self.python(), topic, role),
            Client::FranzGo | Client::FranzGoKip848 => self.driver(self.franz_go(), topic, role),
            Client::Kafkajs => self.driver(self.kafkajs(), topic, role),
            Client::Console => self.console(topic, role),
            Client::Kcat => self.kcat(topic, role),
        };
        choose_protocol(&mut command, client);
        Child::spawn(command, &self.logs.join(format!("{client}-{name}.log")))
    }

    /// A consumer of franz-go's that commits and polls once for each line that it is told, and says
    /// what it is granted and what it saves. Its session is 3 s.
    pub fn start_saver(
        &self,
        name: &str,
        client: Client,
        topic: &str,
        group: &str,
    ) -> Result<Child> {
        let mut command = self.franz_go();
        command.args(["save", &self.brokers, topic, group]);
        choose_protocol(&mut command, client);
        Child::spawn(command, &self.logs.join(format!("{client}-{name}.log")))
    }

    /// The Kafka Streams application in `java/Invoices.java`, with its stores in `state`.
    pub fn start_streams(&self, state: &Path) -> Result<Child> {
        self.start_application("Invoices", state)
    }

    pub(crate) fn start_application(&self, class: &str, state: &Path) -> Result<Child> {
        let mut command = self.java(class);
        // RocksDB unpacks its library into this directory, and leaves it there when it is killed.
        command.arg(&self.brokers).arg(state).env("ROCKSDB_SHAREDLIB_DIR", state);
        Child::spawn(command, &self.logs.join("streams.log"))
    }

    /// A worker of distributed Connect, with only the settings that have no default.
    pub fn start_connect(&self, rest_address: &str) -> Result<Child> {
        let (file, brokers) = (self.logs.join("connect.properties"), &self.brokers);
        let settings = format!(
            "bootstrap.servers={brokers} listeners=http://{rest_address} group.id=connect \
             config.storage.topic=connect-configs offset.storage.topic=connect-offsets \
             status.storage.topic=connect-status offset.flush.interval.ms=1000 \
             key.converter=org.apache.kafka.connect.json.JsonConverter \
             value.converter=org.apache.kafka.connect.json.JsonConverter"
        );
        std::fs::write(&file, settings.replace(' ', "\n"))?;
        let mut command = self.java("org.apache.kafka.connect.cli.ConnectDistributed");
        command.arg(file);
        Child::spawn(command, &self.logs.join("connect.log"))
    }

    /// Runs a class of `org.apache.kafka.tools` to its end, and gives what it printed.
    pub async fn run_tool(&self, class: &str, flags: &str) -> Result<Vec<String>> {
        let mut command = self.tool(class);
        command.args(flags.split_whitespace());
        Child::spawn(command, &self.logs.join(format!("{class}.log")))?.finish().await
    }

    fn driver(&self, mut command: Command, topic: &str, role: Role) -> Command {
        let words = match role {
            Role::Produce { codec, is_like_java, .. } => {
                format!("produce {} {topic} {codec} {is_like_java}", self.brokers)
            }
            Role::Consume { group, isolation } => {
                format!("consume {} {topic} {group} {isolation}", self.brokers)
            }
            Role::Transact => format!("transact {} {topic}", self.brokers),
        };
        command.args(words.split(' '));
        command
    }

    fn console(&self, topic: &str, role: Role) -> Command {
        let (class, flags) = match role {
            Role::Produce { codec, .. } => (
                "ConsoleProducer",
                format!(
                    "--compression-codec {codec} --reader-property null.marker={NULL} \
                     --reader-property parse.key=true --reader-property parse.headers=true \
                     --reader-property headers.key.separator=="
                ),
            ),
            Role::Consume { group, isolation } => (
                "consumer.ConsoleConsumer",
                ["timestamp", "partition", "offset", "headers", "key"].iter().fold(
                    format!(
                        "--group {group} --isolation-level {isolation} --from-beginning \
                         --formatter-property null.literal={NULL}"
                    ),
                    |flags, part| flags + &format!(" --formatter-property print.{part}=true"),
                ),
            ),
            Role::Transact => (
                "ProducerPerformance",
                "--num-records 1 --record-size 1 --throughput -1 --transactional-id console".into(),
            ),
        };
        let mut command = self.tool(class);
        command.args(["--topic", topic]).args(flags.split(' '));
        command
    }

    fn kcat(&self, topic: &str, role: Role) -> Command {
        let mut command = Command::new("kcat");
        command.args(["-b", &self.brokers, "-Z"]);
        if let Some(Login { ca, user, token }) = &self.login {
            command.args(["-Xsecurity.protocol=SASL_SSL", "-Xsasl.mechanisms=PLAIN"]);
            command.arg(format!("-Xssl.ca.location={}", ca.display()));
            command.args([format!("-Xsasl.username={user}"), format!("-Xsasl.password={token}")]);
        }
        match role {
            Role::Produce { codec, headers, .. } => {
                for Header { name, value } in headers {
                    let value = value.as_ref().map(|value| format!("={}", value.escape_ascii()));
                    command.arg(format!("-H{name}{}", value.unwrap_or_default()));
                }
                command.args(["-P", "-t", topic, "-K", "\t", "-z", &codec.to_string()])
            }
            // Without `-E` it exits once it has seen each broker go down, though they have come back.
            Role::Consume { group, isolation } => command
                .args([
                    "-E",
                    "-u",
                    "-f",
                    "%T\t%p\t%o\t%h\t%k\t%s\n",
                    "-Xauto.offset.reset=earliest",
                ])
                .args([&format!("-Xisolation.level={isolation}"), "-G", group, topic]),
            Role::Transact => command.args(["-P", "-t", topic, "-Xtransactional.id=kcat"]),
        };
        command
    }

    fn tool(&self, class: &str) -> Command {
        let mut command = self.java(&format!("org.apache.kafka.tools.{class}"));
        command.args(["--bootstrap-server", &self.brokers]);
        command
    }

    /// The drivers look for these variables.
    pub(crate) fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        if let Some(Login { ca, user, token }) = &self.login {
            command.env("DRIVER_CA", ca).env("DRIVER_USER", user).env("DRIVER_TOKEN", token);
        }
        command.envs(self.retries.map(|it| ("DRIVER_RETRIES", it.to_string())));
        command
    }

    pub(crate) fn java(&self, class: &str) -> Command {
        let mut command = self.command("java");
        // Dozens of these start at once, and none lives long enough to repay a clever compiler.
        command.args(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m"]);
        command.arg("-cp").arg(format!("{0}/java:{0}/java/*", self.home.display())).arg(class);
        command
    }

    pub(crate) fn franz_go(&self) -> Command {
        self.command(self.home.join("franz-go"))
    }

    fn kafkajs(&self) -> Command {
        let mut command = self.command("node");
        command.arg(self.home.join("js/driver.js"));
        command
    }

    fn python(&self) -> Command {
        let mut command = self.command("python3");
        command.arg(self.home.join("python/driver.py"));
        command
    }
}

fn choose_protocol(command: &mut Command, client: Client) {
    command.envs(client.uses_kip848().then_some(("DRIVER_KIP848", "true")));
}
