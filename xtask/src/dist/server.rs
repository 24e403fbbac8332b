//! Packs the `kore` binary, as an archive and as a Debian package.

use std::path::Path;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use super::release::{Release, VERSION, archive_folder, debian_architecture};
use crate::tools;

pub fn pack(sh: &Shell, kore: &Path, release: &Release) -> Result<()> {
    let (scratch, name) = (sh.create_temp_dir()?, archive_folder());
    let (scratch, archive) = (scratch.path(), release.archive());
    let files = scratch.join(&name);
    cmd!(sh, "install -D -m 755 {kore} {files}/kore").run()?;
    // The symbols stay, so that a backtrace has names.
    cmd!(sh, "strip --strip-debug {files}/kore").run()?;
    let texts = ["LICENSE", "README.md", "CHANGELOG.md", "deploy/kore.service", "deploy/kore.toml"];
    cmd!(sh, "install -m 644 {texts...} {files}").run()?;
    cmd!(sh, "cp -r docs {files}").run()?;
    cmd!(sh, "chmod -R u=rwX,go=rX {files}").run()?;
    cmd!(sh, "tar -czf {archive} --owner=0 --group=0 --sort=name -C {scratch} {name}").run()?;
    debian_package(sh, scratch, &files, release)
}

/// Lays out the archive's `files` as Debian does.
fn debian_package(sh: &Shell, scratch: &Path, files: &Path, release: &Release) -> Result<()> {
    let root = scratch.join("root");
    let manual = root.join("usr/share/doc/kore");
    cmd!(sh, "install -D {files}/kore {root}/usr/bin/kore").run()?;
    let scripts = ["postinst", "prerm", "postrm"].map(|it| format!("deploy/debian/{it}"));
    cmd!(sh, "install -D -t {root}/DEBIAN {scripts...}").run()?;
    for (from, to) in [
        ("deploy/debian/conffiles", "DEBIAN/conffiles"),
        ("deploy/debian/sysusers.conf", "usr/lib/sysusers.d/kore.conf"),
        ("deploy/kore.toml", "etc/kore/kore.toml"),
        ("LICENSE", "usr/share/doc/kore/copyright"),
    ] {
        cmd!(sh, "install -D -m 644 {from} {root}/{to}").run()?;
    }
    cmd!(sh, "cp -r README.md CHANGELOG.md docs {manual}").run()?;
    let unit = sh.read_file("deploy/kore.service")?.replace("/usr/local/bin/", "/usr/bin/");
    sh.write_file(root.join("usr/lib/systemd/system/kore.service"), unit)?;
    let control = (sh.read_file("deploy/debian/control")?)
        .replace("${Version}", VERSION)
        .replace("${Arch}", &debian_architecture(sh)?)
        .replace("${shlibs:Depends}", &shared_libraries(sh, scratch, &files.join("kore"))?);
    sh.write_file(root.join("DEBIAN/control"), control)?;
    cmd!(sh, "chmod -R u=rwX,go=rX {root}").run()?;
    let package = release.debian_package(sh)?;
    Ok(cmd!(sh, "dpkg-deb --root-owner-group -Zgzip -z6 --build {root} {package}").run()?)
}

/// The packages, with their least versions, that `binary` links to.
fn shared_libraries(sh: &Shell, scratch: &Path, binary: &Path) -> Result<String> {
    if cmd!(sh, "dpkg-shlibdeps --version").ignore_stderr().read().is_err() {
        tools::debian(sh, &["dpkg-dev"]).context("build the packages on Debian or Ubuntu")?;
    }
    // The tool runs only in what looks like a source package.
    let _dir = sh.push_dir(scratch);
    sh.write_file("debian/control", "")?;
    let line = cmd!(sh, "dpkg-shlibdeps -O {binary}").ignore_stderr().read()?;
    Ok(line.strip_prefix("shlibs:Depends=").context("the binary links to no library")?.into())
}
