# An independent review of the tutorial

**The result.** A new user built [the tutorial](../../docs/tutorial.md) in Go, Python, Java and Rust, each as a project of
its own with its own `kore dev`. Each paid, refused a repeat, posted, refunded once, made a dead letter and replayed it,
and ended with the tutorial's balances. No node was killed, and there was no load.

The pages alone were not enough. The user also read the ledger examples that they link, and looked up names with
`go doc`, Python's `inspect` and `javap`. The Rust program was `payments.rs`, unchanged.

| what got in the way | what the docs say now |
|---|---|
| Neither the README nor the tutorial mentioned the Go, Python and Java libraries. | Both link to them. |
| Nothing said how another Rust project depends on `kore-client`. | The tutorial lists the dependencies. |
| The libraries were said to find `kore dev`. None did when it was on another port. | They name the default address, and the tutorial says when to set `KORE_SERVERS`. |
| The Go build failed for want of `go.sum` entries. | Run `go mod tidy`. |
| `mvn install` failed in a copy that lacked `sdk/vectors.json`. | Build in a whole checkout. |
| No library's page showed how to require that a key exists, or to set the number of attempts. | The tutorial has a table of names. |
| Python has no `update`, and its page did not say what to do instead. | It describes the loop. |
| Python's tracebacks for failed attempts looked like a crash. | It says that processing goes on. |

## What is left

- Only Rust has the tutorial as a program that tests run. Nothing checks the table of names.
- Only Rust's processor returns its progress, so the other ledgers do not print `posted 1`.
- The `kore` command finds `kore dev` on any port, and the libraries do not.
