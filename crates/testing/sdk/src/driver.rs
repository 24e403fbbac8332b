//! The suite's side of a driver: starts its process, and matches its responses to requests.

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kore_sdk_tests::messages::{Done, Failure, FailureKind, Id, Op, Request, Response};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Every call has its own, shorter, timeout. This one only catches a driver that hangs.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// A library's name, and the command that starts its driver.
#[derive(Clone, Debug)]
pub struct Library {
    pub name: String,
    pub command: Vec<String>,
}

/// How a driver reaches the cluster.
#[derive(Clone)]
pub struct Access {
    pub servers: Vec<String>,
    /// The CA's file and a token, for a secured cluster.
    pub login: Option<(PathBuf, GivenToken)>,
}

#[derive(Clone)]
pub enum GivenToken {
    Text(String),
    File(PathBuf),
}

/// What the library returned. The outer `Result` around it is for a driver that broke its contract.
pub type Reply<T> = Result<T, Failure>;

/// The requests that have no response yet, or `None` once the driver's output has ended.
type Waiting = Mutex<Option<HashMap<u64, oneshot::Sender<Response<Value>>>>>;

/// A running driver. Dropping it kills the process.
pub struct Driver {
    pub name: String,
    process: Child,
    input: tokio::sync::Mutex<ChildStdin>,
    waiting: Arc<Waiting>,
    last_tag: AtomicU64,
    started: Instant,
    is_patient: bool,
    repeats: AtomicU64,
}

impl FromStr for Library {
    type Err = anyhow::Error;

    /// Reads `NAME=["program", "argument"]`, or `NAME=program argument`.
    fn from_str(text: &str) -> Result<Self> {
        let (name, command) = text.split_once('=').context("expected NAME=COMMAND")?;
        let words = || command.split_whitespace().map(String::from).collect();
        Ok(Self {
            name: name.into(),
            command: serde_json::from_str(command).unwrap_or_else(|_| words()),
        })
    }
}

impl Driver {
    /// Starts the driver, and waits until it has connected or failed to.
    pub async fn try_start(library: &Library, access: &Access) -> Result<Reply<Self>> {
        Self::launch(library, access, &[]).await
    }

    pub async fn start(library: &Library, access: &Access) -> Result<Self> {
        Self::connected(library, Self::try_start(library, access).await?)
    }

    /// Its calls have 50 seconds, for a case that holds their requests.
    pub async fn start_unhurried(library: &Library, access: &Access) -> Result<Self> {
        let variables = [("KORE_DRIVER_TIMEOUT", "50")];
        Self::connected(library, Self::launch(library, access, &variables).await?)
    }

    fn connected(library: &Library, started: Reply<Self>) -> Result<Self> {
        started.map_err(|failure| anyhow!("{} did not connect: {failure:?}", library.name))
    }

    async fn launch(
        library: &Library,
        access: &Access,
        variables: &[(&str, &str)],
    ) -> Result<Reply<Self>> {
        let (program, arguments) = library.command.split_first().context("the command is empty")?;
        let mut command = Command::new(program);
        command.args(arguments).env("KORE_SERVERS", access.servers.join(","));
        command.envs(variables.iter().copied());
        command.env_remove("KORE_CA").env_remove("KORE_TOKEN").env_remove("KORE_TOKEN_FILE");
        if let Some((ca, token)) = &access.login {
            match token {
                GivenToken::Text(text) => command.env("KORE_CA", ca).env("KORE_TOKEN", text),
                GivenToken::File(path) => command.env("KORE_CA", ca).env("KORE_TOKEN_FILE", path),
            };
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("run {program}"))?;

        let (sender, connected) = oneshot::channel();
        let waiting = Arc::new(Mutex::new(Some(HashMap::from([(0, sender)]))));
        let output = process.stdout.take().expect("it is piped");
        tokio::spawn(read_responses(library.name.clone(), output, waiting.clone()));
        let input = process.stdin.take().expect("it is piped").into();
        let driver = Self {
            name: library.name.clone(),
            process,
            input,
            waiting,
            last_tag: 0.into(),
            started: Instant::now(),
            is_patient: false,
            repeats: 0.into(),
        };
        let reply = receive::<Done>(connected, RESPONSE_TIMEOUT).await;
        Ok(reply.with_context(|| format!("{}: connect", library.name))?.map(|_| driver))
    }

    pub async fn ask<T: DeserializeOwned>(&self, op: Op) -> Result<Reply<T>> {
        let extra = match &op {
            Op::Orders(job) => job.duration_ms,
            // It responds only if it fails, and a case may keep it through several outages.
            Op::Process(_) => 300_000,
            _ => 0,
        };
        let tag = self.last_tag.fetch_add(1, Ordering::Relaxed) + 1;
        let line = serde_json::to_string(&Request { tag, op })? + "\n";
        let exchange = async {
            let (sender, response) = oneshot::channel();
            self.waiting.lock().as_mut().context("the driver has ended")?.insert(tag, sender);
            self.input.lock().await.write_all(line.as_bytes()).await?;
            receive(response, RESPONSE_TIMEOUT + Duration::from_millis(extra)).await
        };
        exchange.await.with_context(|| format!("{}: {:.300}", self.name, line.trim_end()))
    }

    /// Has [`Self::ok`] repeat a call that runs out of time, for a case that a busy machine may slow.
    pub fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// For a request that must succeed.
    pub async fn ok<T: DeserializeOwned>(&self, mut op: Op) -> Result<T> {
        if self.is_patient
            && let Op::Commit { batch, .. } = &mut op
        {
            let chosen = format!("{:x}", rand::random::<u128>());
            batch.id.get_or_insert(Id::Chosen { chosen, keep_ms: 600_000, first_sent_ms: None });
        }
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        loop {
            let failure = match self.ask(op.clone()).await? {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            let report = format!("{}: {:.300} failed: {failure:?}", self.name, format!("{op:?}"));
            let is_late = ["timed_out", "interrupted", "unavailable"].contains(&&*failure.reason);
            ensure!(self.is_patient && is_late && Instant::now() < deadline, report);
            println!("  repeating a call: {report}");
            self.repeats.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// How many of a patient driver's calls have run out of time.
    pub fn repeats(&self) -> u64 {
        self.repeats.load(Ordering::Relaxed)
    }

    pub fn has_ended(&self) -> bool {
        self.waiting.lock().is_none()
    }

    /// Returns the user and system time that the driver has used.
    pub fn cpu_time(&self) -> Result<Duration> {
        cpu_time(self.pid()?)
    }

    /// The largest share of the driver's life for which one of its threads has waited for a core.
    pub fn starved_share(&self) -> Result<f64> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid()?))?.flatten();
        // A thread may end meanwhile.
        let stats = threads.flat_map(|it| std::fs::read_to_string(it.path().join("schedstat")));
        let waits = stats.filter_map(|it| it.split(' ').nth(1)?.parse().ok());
        Ok(Duration::from_nanos(waits.max().unwrap_or(0)).div_duration_f64(self.started.elapsed()))
    }

    pub fn pid(&self) -> Result<u32> {
        self.process.id().context("the driver has ended")
    }
}

pub fn cpu_time(pid: u32) -> Result<Duration> {
    /// Linux reports these times in hundredths of a second, whatever its own tick.
    const TICK: Duration = Duration::from_millis(10);
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit_once(')').context("the process has no name")?.1.split_whitespace();
    Ok(TICK * fields.skip(11).take(2).map(str::parse::<u32>).sum::<Result<u32, _>>()?)
}

async fn receive<T: DeserializeOwned>(
    response: oneshot::Receiver<Response<Value>>,
    limit: Duration,
) -> Result<Reply<T>> {
    let response = timeout(limit, response).await.context("no response came")?;
    match response.context("the driver has ended")? {
        Response { error: Some(failure), .. } if failure.kind == FailureKind::Other => {
            bail!("{}: {}", failure.reason, failure.message.unwrap_or_default())
        }
        Response { error: Some(failure), .. } => Ok(Err(failure)),
        Response { ok: Some(ok), .. } => Ok(Ok(serde_json::from_value(ok)?)),
        Response { .. } => bail!("the response has neither `ok` nor `error`"),
    }
}

async fn read_responses(name: String, output: ChildStdout, waiting: Arc<Waiting>) {
    let mut lines = BufReader::new(output).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let Ok(response) = serde_json::from_str::<Response<Value>>(&line) else {
            eprintln!("{name} wrote a line that is not a response: {line:.300}");
            break;
        };
        if let Some(sender) = waiting.lock().as_mut().and_then(|it| it.remove(&response.tag)) {
            _ = sender.send(response);
        }
    }
    *waiting.lock() = None;
}
