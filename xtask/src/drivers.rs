//! Installs the Kafka clients that `kore-drivers` runs.

use std::path::Path;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools;

pub const HOME: &str = "target/drivers";

pub fn install(sh: &Shell) -> Result<()> {
    java(sh)?;
    python(sh)?;
    kcat(sh)?;
    kafkajs(sh)?;
    franz_go(sh)
}

fn franz_go(sh: &Shell) -> Result<()> {
    for (module, program) in [("go", "franz-go"), ("old-go", "old-franz-go")] {
        let module = format!("crates/testing/kafka-clients/drivers/{module}");
        tools::go_build(sh, &module, ".", &Path::new(HOME).join(program))
            .context("build franz-go's driver, which needs Go 1.26 or later")?;
    }
    Ok(())
}

fn java(sh: &Shell) -> Result<()> {
    let jars = tools::jars(
        sh,
        "crates/testing/kafka-clients/drivers/java",
        sh.current_dir().join(HOME).join("java"),
    )?;
    let all = jars.join("*");
    let sources = ["Closer", "Connectors", "Driver", "Invoices", "Totals", "Transfers"]
        .map(|class| format!("crates/testing/kafka-clients/drivers/java/{class}.java"));
    Ok(cmd!(sh, "javac -proc:none -Xlint:all,-path -Werror -cp {all} -d {jars} {sources...}")
        .run()?)
}

fn kafkajs(sh: &Shell) -> Result<()> {
    let source = Path::new("crates/testing/kafka-clients/drivers/js");
    tools::npm_install(sh, source, &Path::new(HOME).join("js"))
}

fn python(sh: &Shell) -> Result<()> {
    if cmd!(sh, "python3 -m pip --version").ignore_stderr().read().is_err() {
        tools::debian(sh, &["python3-pip"]).context("install Python 3 and pip")?;
    }
    let (source, home) =
        (Path::new("crates/testing/kafka-clients/drivers/python"), Path::new(HOME).join("python"));
    let requirements = source.join("requirements.txt");
    sh.remove_path(&home)?;
    cmd!(sh, "python3 -m pip install -qq --target {home} -r {requirements}").run()?;
    sh.copy_file(source.join("transfers.py"), &home)?;
    sh.copy_file(source.join("quirks.py"), &home)?;
    Ok(sh.copy_file(source.join("driver.py"), home)?)
}

fn kcat(sh: &Shell) -> Result<()> {
    if cmd!(sh, "kcat -V").read().is_ok() {
        return Ok(());
    }
    tools::debian(sh, &["kcat"]).context("install kcat")
}
