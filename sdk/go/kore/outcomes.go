package kore

import (
	"context"
	"errors"
	"slices"

	"example.com/kore/sdk/go/korepb"
)

// Inspect answers "did this batch commit?", and changes nothing. It returns the receipt, an
// [*AbortedError], or else an [*UnknownOutcomeError]: with [NoOutcome] if a copy of the batch may
// still arrive, with [TooOld] if the ID is forgotten, or with why the lookup failed.
func (c *Client) Inspect(ctx context.Context, id RequestID) (*Receipt, error) {
	return c.lookUp(ctx, id, &korepb.Call{Request: &korepb.Call_Inspect{Inspect: id.message()}})
}

// Cancel is like Inspect, but gives a final answer: an ID with no outcome is aborted as [Cancelled], so
// that its batch can never commit. A batch that has committed stays committed. It is safe to retry.
//
// A chosen ID needs the first send and the time to keep that its batch was sent with.
func (c *Client) Cancel(ctx context.Context, id RequestID) (*Receipt, error) {
	return c.lookUp(ctx, id, &korepb.Call{Request: &korepb.Call_Cancel{Cancel: id.message()}})
}

// lookUp never fails as not attempted, which a caller could take for the fate of the batch.
func (c *Client) lookUp(ctx context.Context, id RequestID, message *korepb.Call) (*Receipt, error) {
	r, err := c.ask(ctx, func(m *clusterMap) (group, *NotAttemptedError) { return m.groupOfID(id) }, message)
	var (
		refusal *NotAttemptedError
		unknown *UnknownOutcomeError
	)
	switch {
	case errors.As(err, &unknown):
		unknown.ID = id
		return nil, unknown
	case errors.As(err, &refusal) && refusal.Invalid:
		return nil, &UnknownOutcomeError{Reason: refusal.Reason, ID: id, Cause: opaque(refusal)}
	case refusal != nil:
		return nil, &UnknownOutcomeError{Reason: TimedOut, ID: id, Cause: errors.Join(opaque(refusal), refusal.Cause)}
	}
	return r.outcome(&Batch{}, id)
}

// Update is a read-modify-write. It reads the keys at one instant, and commits the batch that decide
// makes of their rows, on the condition that none of them has changed. If one has, it starts again,
// until the client's timeout, which covers the whole call. Any other abort is returned only if the rows
// are still current. An error from decide is returned as it is.
//
// The batch must have no request ID, because each attempt is another batch.
func (c *Client) Update(ctx context.Context, keys []Key, decide func(rows []*Row) (*Batch, error)) (*Receipt, error) {
	// An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
	cutoff := monotonic() + c.config.Timeout - c.config.Timeout/8
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	commit := func(batch *Batch) (*Receipt, error) {
		if ctx.Err() != nil {
			return nil, &NotAttemptedError{Reason: Unavailable, Cause: ctx.Err()}
		}
		return c.Commit(ctx, batch)
	}
	read := func(batch *Batch) ([]*Row, error) {
		receipt, err := commit(batch)
		if unknown := (*UnknownOutcomeError)(nil); errors.As(err, &unknown) {
			// Only the read is in doubt, and nothing has been written.
			err = &NotAttemptedError{Reason: Unavailable, Cause: unknown.Cause}
		}
		if err != nil {
			return nil, err
		}
		return receipt.Reads, nil
	}
	// A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
	var lastAbort *AbortedError
	var lastRows []*Row
	var batch Batch
	for conflicts := 0; ; conflicts++ {
		// An absent key may have come and gone, so the abort must then hold for the blamed keys' rows too.
		var blamed []Key
		if lastAbort != nil && slices.Contains(lastRows, nil) {
			blamed = blamedKeys(lastAbort, &batch)
		}
		var all []*Row
		var err error
		if len(blamed) > 0 {
			all, err = readAnySize(read, append(slices.Clip(keys), blamed...))
		} else {
			all, err = read(&Batch{reads: keys})
		}
		if err != nil {
			return nil, err
		}
		rows := all[:len(keys)]
		if lastAbort != nil && slices.EqualFunc(rows, lastRows, isSameVersion) {
			if len(blamed) > 0 {
				lastAbort = judgeAgain(lastAbort, &batch, all[len(keys):])
			}
			if lastAbort != nil {
				return nil, lastAbort
			}
		}
		decided, err := decide(slices.Clone(rows))
		if err != nil {
			return nil, err
		}
		if decided == nil || !decided.id.IsZero() {
			return nil, invalid(Malformed, "an update needs a batch, with no request ID")
		}
		batch = *decided
		batch.conditions = slices.Clone(batch.conditions)
		for i, key := range keys {
			batch.ExpectUnchanged(key, rows[i])
		}
		receipt, err := commit(&batch)
		var abort *AbortedError
		if !errors.As(err, &abort) {
			return receipt, err
		}
		lastAbort, lastRows = abort, rows
		if abort.Reason == ConditionFailed && abort.Index >= len(decided.conditions) {
			pause := backoff(conflicts)
			if monotonic()+pause >= cutoff {
				return nil, err
			}
			lastAbort = nil
			sleep(ctx, pause)
		}
	}
}

func isSameVersion(a, b *Row) bool {
	return a == b || a != nil && b != nil && a.Version == b.Version
}
