//! Golden files of the formats on disk and between nodes. See `journal/upgrades.md`.
//!
//! The test fails if a format differs from its file in `golden/`. The program, which is `cargo xtask
//! formats`, rewrites those files, but only if each change comes with the version that it needs.

mod golden;
mod samples;
mod tagged;
mod trace;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use kore_backup::protocol::{NodeRequest, NodeResponse};
use kore_control::{ClusterVersion, MetadataProposal, frozen};
use kore_server::formats::{FrozenIdentity, Hello, HelloResponse, Identity, peer_magic};

use self::golden::Golden;
use self::trace::Tracer;

/// One format as this build has it.
struct Format {
    file: &'static str,
    /// The constant that has its version.
    constant: &'static str,
    current: Golden,
}

impl Format {
    /// The disk's format and the peer protocol. Entries, checkpoints and maps are part of both.
    fn all() -> [Self; 2] {
        let (mut disk, mut peers) = (Tracer::default(), Tracer::default());
        for tracer in [&mut disk, &mut peers] {
            tracer.trace::<kore_node::EncodedTypes>();
            tracer.trace::<kore_partition::EncodedTypes>();
            tracer.trace::<kore_groups::EncodedTypes>();
            tracer.trace::<kore_transactions::EncodedTypes>();
            tracer.trace::<frozen::MetadataProposal>();
            tracer.lines.extend(tagged::lines::<MetadataProposal>());
            tracer.lines.extend(samples::entries());
        }
        disk.lines.extend(tagged::lines::<Identity>());
        disk.trace::<(FrozenIdentity, kore_node::Epochs, kore_node::DiskLocation)>();
        disk.lines.extend(samples::files().expect("a disk in memory does not fail"));
        peers.trace::<(Hello, HelloResponse, kore_node::Envelope, NodeRequest, NodeResponse)>();
        peers.trace::<(kore_model::SnapshotRequest, kore_model::SnapshotAnswer)>();
        peers.lines.insert(samples::frame());
        [
            Self::new("disk.txt", "FORMAT in checksummed.rs", kore_storage::FORMAT, disk),
            Self::new("peers.txt", "ClusterVersion::latest", peer_magic()[4].into(), peers),
        ]
    }

    fn new(file: &'static str, constant: &'static str, format: u32, tracer: Tracer) -> Self {
        let (cluster_version, lines) = (ClusterVersion::latest().0, tracer.lines);
        Self { file, constant, current: Golden { format, cluster_version, lines } }
    }

    fn path(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(self.file)
    }

    fn recorded(&self) -> Golden {
        let text = fs::read_to_string(self.path()).expect("the golden file is checked in");
        Golden::parse(&text).expect("the golden file starts with its versions")
    }
}

fn main() -> ExitCode {
    let (formats, is_forced) = (Format::all(), std::env::args().any(|it| it == "--force"));
    let mut is_refused = false;
    for format @ Format { file, constant, current } in &formats {
        let recorded = format.recorded();
        print!("{file}:\n{}", current.changes_since(&recorded));
        if let Some(why) = current.check_versions(&recorded, constant).err().filter(|_| !is_forced)
        {
            eprintln!("error: {file}: {why}");
            is_refused = true;
        }
    }
    if is_refused {
        eprintln!("Nothing was written. For a rename, or an unreleased version, add --force.");
        return ExitCode::FAILURE;
    }
    for format in formats {
        fs::write(format.path(), format.current.to_string()).expect("the tree is writable");
    }
    ExitCode::SUCCESS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_formats_are_those_in_the_golden_files() {
        for format in Format::all() {
            let recorded = format.recorded();
            assert!(
                format.current == recorded,
                "{} is out of date. See \"Formats\" in CONTRIBUTING.md, and run `cargo xtask \
                 formats`.\n{}",
                format.file,
                format.current.changes_since(&recorded)
            );
        }
    }
}
