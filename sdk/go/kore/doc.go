// Package kore is the Go client for Kore: durable event streams, a key-value table, and batches
// that change both in one commit.
//
// A [Client] routes each call to its partition's leader, follows elections, and retries under one
// request ID, so a batch is applied at most once. [Client.Commit] returns a nil error only if the
// batch committed. Any other error is one of three:
//
//   - [*AbortedError]: a condition failed, or the like. The batch never will apply.
//   - [*NotAttemptedError]: nothing was changed.
//   - [*UnknownOutcomeError]: it may have committed. Send it again with the error's ID to find out.
//
// [Client.Tail] reads a stream, and [Client.Join] reads it as a member of a consumer group.
//
// The package implements proto/README.md of Kore's repository.
package kore
