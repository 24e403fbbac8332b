//! Runs Kafka clients' own integration suites, unchanged, against a local cluster.
//!
//! Each suite has a list in `lists/` of the tests that need a broker and pass on Kafka. A test that
//! Kore is known to fail has the reason after its name. A run fails if any test does other than its
//! line says, so the lists stay true.

mod brokers;
mod pause;
mod suite;

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::brokers::Brokers;
use crate::suite::{Suite, Verdict};

/// Runs Kafka clients' own integration suites against a local cluster
#[derive(Parser)]
struct Args {
    /// Run only these suites
    #[arg(long, value_delimiter = ',')]
    only: Vec<Suite>,
    /// Run only the tests whose names contain this
    #[arg(long, default_value = "")]
    filter: String,
    /// Run every test against Kafka, from the jars in this directory, and print those that pass
    #[arg(long, value_name = "JARS")]
    kafka: Option<PathBuf>,
    /// Run no suite. Measure consumers' pause when a transactional producer is killed
    #[arg(long)]
    pause: bool,
    /// For the suites' programs, and the logs of the tests and the nodes
    #[arg(long, default_value = "target/suites")]
    out: PathBuf,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.pause {
        let dir = std::path::absolute(args.out.join("pause"))?;
        _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir)?;
        return pause::measure(args.kafka.as_deref(), &dir);
    }
    let suites = if args.only.is_empty() { Suite::value_variants() } else { &args.only };
    let mut surprises = 0;
    for &suite in suites {
        let dir = std::path::absolute(args.out.join(suite.name()))?;
        _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir)?;
        surprises += args.run(suite, dir)?;
    }
    ensure!(surprises == 0, "{surprises} tests did not do as listed. See {}", args.out.display());
    Ok(())
}

impl Args {
    /// Returns how many tests did other than their lines say.
    fn run(&self, suite: Suite, dir: PathBuf) -> Result<usize> {
        let built = suite.build(dir.clone())?;
        let mut tests = match &self.kafka {
            Some(_) => built.tests_that_need_a_broker()?.into_iter().map(|it| (it, None)).collect(),
            None => suite.listed(),
        };
        tests.retain(|(name, _)| name.contains(&self.filter));
        let brokers = match &self.kafka {
            Some(jars) => Brokers::kafka(jars, &suite.layout(), &dir)?,
            None => Brokers::kore(&suite.layout(), &dir)?,
        };
        let _proxies = built.start_proxies(&brokers)?;
        let run = |(name, reason): &(String, Option<&str>)| {
            let verdict = built.run(name, &brokers.addresses.join(","), suite::TIMEOUT)?;
            let is_as_listed = (verdict == Verdict::Passed) == reason.is_none();
            let remark = if is_as_listed || self.kafka.is_some() { "" } else { "  NOT AS LISTED" };
            eprintln!(
                "{verdict:?}\t{} {name}  {}{remark}",
                suite.name(),
                reason.unwrap_or_default()
            );
            Ok((verdict == Verdict::Passed, is_as_listed))
        };
        let pool = ThreadPoolBuilder::new().num_threads(suite.tests_at_once()).build()?;
        let results: Vec<_> = pool.install(|| tests.par_iter().map(run).collect::<Result<_>>())?;
        let passed = tests.iter().zip(&results).filter(|(_, (has_passed, _))| *has_passed);
        if self.kafka.is_some() {
            passed.for_each(|((name, _), _)| println!("{name}"));
            return Ok(0);
        }
        println!(
            "{}: Kore passes {} of the {} that Kafka passes",
            suite.name(),
            passed.count(),
            tests.len()
        );
        brokers.check()?;
        Ok(results.iter().filter(|(_, is_as_listed)| !is_as_listed).count())
    }
}
