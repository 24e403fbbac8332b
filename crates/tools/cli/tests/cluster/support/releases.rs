//! Other releases of `kore`, and a path for each node at which to install them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, os};

use kore_control::ClusterVersion;
use kore_local::Options;

use super::command::finish;
use super::{BINARY, Kore};

/// What comes before the cluster version, in the one place where a program has it.
const STAMP: &str = "Kore cluster version:";

impl Kore {
    /// Starts nodes that each run the program at their own [`Self::program`].
    pub async fn start_installed(options: Options) -> Self {
        let mut kore = Self::start_with(options).await;
        for node in 0..kore.nodes.nodes() {
            fs::create_dir(kore.program(node).parent().unwrap()).unwrap();
            kore.install(node, Path::new(BINARY));
            kore.restart_installed(node);
        }
        kore.settle().await;
        kore
    }

    pub fn program(&self, node: usize) -> PathBuf {
        self.nodes.dir().join(format!("kore{}/kore", node + 1))
    }

    pub fn install(&self, node: usize, release: &Path) {
        _ = fs::remove_file(self.program(node));
        os::unix::fs::symlink(release, self.program(node)).unwrap();
    }

    pub fn install_everywhere(&self, release: &Path) {
        (0..self.nodes.nodes()).for_each(|node| self.install(node, release));
    }

    /// Kills the node, and starts it as a supervisor would.
    pub fn restart_installed(&mut self, node: usize) {
        self.nodes.options_mut().binary = self.program(node);
        self.nodes.restart(node).unwrap();
    }

    /// A copy of the program, whose cluster version differs by `step`.
    pub fn release(&self, step: i32) -> PathBuf {
        let ours = ClusterVersion::latest().0;
        let stamp = format!(r"{}\x{ours:02x}", regex::escape(STAMP));
        let program = fs::read(BINARY).unwrap();
        let stamps = regex::bytes::Regex::new(&stamp).unwrap();
        let [at] = Vec::from_iter(stamps.find_iter(&program).map(|it| it.end() - 1))[..] else {
            panic!("the program has its cluster version in one place");
        };
        let path = self.nodes.dir().join(format!("release{step:+}"));
        let version = ours.checked_add_signed(step).unwrap();
        // A file cannot be run while it is open for writing, as it may be in any child of ours.
        let script = format!(
            r#"cp "$0" "$1" && printf '\{version:o}' | dd of="$1" bs=1 seek={at} conv=notrunc"#
        );
        finish(Command::new("sh").args(["-c", &script, BINARY]).arg(&path)).text();
        path
    }
}
