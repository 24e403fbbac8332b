# Packages

**Decision. `cargo xtask dist` calls each ecosystem's own tool, on a copy of the sources. Go gets a module proxy folder, and on request a git repository
for the user's own host. Java keeps a checked copy of the protos. CI installs every package and commits a batch with it.**

## The problem

A trial of 0.1.0 from its docs found nothing to install. The binary took an 8.5-minute build. `go get` failed with "module declares its path as", and the
`replace` that cured it had to be repeated in every dependent module. `sdk/java` alone failed with "No protobuf sources found".

## Go

Go fetches a module from git only at the address that its `go.mod` declares, and Kore has no address.

| option | verdict |
|---|---|
| Rename the module to a placeholder with `.git` in it, which git's `insteadOf` can redirect. | Not built. It breaks every program's imports now, and again when Kore has a host. Every developer's machine needs the redirect. |
| A folder in the layout of a module proxy. | Taken. It is four files, keeps the import path, and any web server can serve it. |
| A repository whose module path is the user's own, by `--go-module`. | Taken too. It is the only way to a plain `go get` from git. |

So `go get` on this repository's own URL still needs a `replace`. The rewrite skips the generated files, whose descriptors hold the path after its length.

## Java

| option | verdict |
|---|---|
| A symbolic link to `proto/`. | It dangles in a copy of the folder, which is the case to be mended. |
| Commit the generated classes, as Go and Python do. | They are many times the size of the protos. |
| Commit a copy of the protos, 2,000 lines. | Taken. `cargo xtask tidy` fails if it differs, and prints the command that refreshes it. |

`kore-wire` does use a link, because `cargo package` follows it.

## Debian

`dpkg-deb` builds the package, and `dpkg-shlibdeps` finds the version of glibc that it needs. `cargo-deb` would save about twenty lines, and cost every fresh
machine another build. Unlike most packages, this one neither starts nor restarts its service. A new node needs its seeds first, and a node that was
restarted into a new release would wait for its peers to be upgraded.

## What was run

All of it was outside the checkout, on Debian 12.

| package | result |
|---|---|
| the archive, and the Debian package | Each ran the demo. |
| the Debian package, installed by `dpkg --root` | It created its user. The unit's command served a secured cluster as that user, and a purge kept the data. No systemd ran it. |
| `cargo install --git`, from a local URL | It ran the demo. The build took 37 minutes of CPU. |
| the five libraries, and Go from its git repository too | Each committed a batch, whose event was then fetched. |
| a copy of `sdk/java` | `mvn install` passed, without the tests that need the vectors or a cluster. |

Two guesses were wrong. `cargo package` does not resolve unpublished siblings, so the crates are packed with no lock file. And a `.crate`'s files all have one
old date, so a warm target directory could have passed the check with stale code.
