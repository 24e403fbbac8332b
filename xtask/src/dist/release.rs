//! The names of a release's files.

use std::env::consts::ARCH;
use std::path::PathBuf;

use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

pub const VERSION: &str = env!("CARGO_PKG_VERSION");
pub const GO_MODULE: &str = "example.com/kore/sdk/go";
/// Apart from the usual one, which Cargo locks.
pub const CARGO_TARGET: &str = "target/dist/rust";
/// The Rust client, and the crates of ours that it depends on.
pub const CRATES: [&str; 8] = [
    "kore-client",
    "kore-control",
    "kore-health",
    "kore-model",
    "kore-records",
    "kore-tagged",
    "kore-tls",
    "kore-wire",
];

/// A directory of packages.
pub struct Release {
    pub dir: PathBuf,
    /// The module path in the Go library's git repository, if the release has one.
    pub go_module: Option<String>,
}

impl Release {
    pub fn archive(&self) -> PathBuf {
        self.dir.join(archive_folder() + ".tar.gz")
    }

    pub fn debian_package(&self, sh: &Shell) -> Result<PathBuf> {
        Ok(self.dir.join(format!("kore_{VERSION}_{}.deb", debian_architecture(sh)?)))
    }

    pub fn crate_file(&self, name: &str) -> PathBuf {
        self.dir.join(format!("rust/{name}-{VERSION}.crate"))
    }

    pub fn go_proxy(&self) -> PathBuf {
        self.dir.join("go")
    }

    pub fn go_repository(&self) -> PathBuf {
        self.dir.join("kore-go.git")
    }

    pub fn wheel(&self) -> PathBuf {
        self.dir.join(format!("kore_client-{VERSION}-py3-none-any.whl"))
    }

    /// Java's `jar` or `pom`, or npm's `tgz`.
    pub fn library(&self, extension: &str) -> PathBuf {
        self.dir.join(format!("kore-client-{VERSION}.{extension}"))
    }
}

pub fn archive_folder() -> String {
    format!("kore-{VERSION}-{ARCH}-linux")
}

pub fn debian_architecture(sh: &Shell) -> Result<String> {
    Ok(cmd!(sh, "dpkg --print-architecture").read()?)
}

/// With a local repository of its own, because Maven locks none and CI runs another Maven meanwhile.
pub fn maven(sh: &Shell) -> Cmd<'_> {
    let cache = sh.current_dir().join("target/dist/maven");
    cmd!(sh, "mvn -q -B -Dmaven.repo.local={cache}")
}
