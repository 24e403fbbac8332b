package kore

import (
	"context"
	"errors"
	"time"
)

// commitChosen commits a batch that has a chosen ID, unless it could run after the ID has been forgotten.
func (c *Client) commitChosen(ctx context.Context, batch *Batch) (receipt *Receipt, err error) {
	began, id := time.Now(), batch.id
	if own := batch.unsettled.Load(); own != nil && (id.firstSent.IsZero() || ageOf(*own) > ageOf(id.firstSent)) {
		id.firstSent = *own
	}
	safeAge := id.keep - min(min(c.config.Timeout, id.keep)+copyDelay, id.keep/2)
	if earlier := id.firstSent; !earlier.IsZero() && (ageOf(earlier) >= safeAge || ageMax(earlier) >= id.keep) {
		receipt, err = c.answerLateRetry(ctx, batch, earlier)
	} else {
		receipt, err = c.commitAs(ctx, batch, id)
		// The ID may have been forgotten, and aborted anew, while this retry was on its way.
		var abort *AbortedError
		isStored := errors.As(err, &abort) && abort.Replayed || errors.Is(err, Cancelled)
		if isStored && !earlier.IsZero() && mayHideACommit(id, earlier, err) {
			err = &UnknownOutcomeError{Reason: TooOld, ID: id}
		}
	}
	switch it := err.(type) {
	case *UnknownOutcomeError:
		sent := id.firstSent
		if sent.IsZero() {
			sent = began
		}
		batch.unsettled.CompareAndSwap(nil, &sent)
		it.ID = id.WithFirstSent(sent)
	case nil, *AbortedError:
		batch.unsettled.Store(nil)
	}
	return receipt, err
}

// answerLateRetry cancels the ID in place of running the batch. It gives the first outcome if that is still known.
func (c *Client) answerLateRetry(ctx context.Context, batch *Batch, firstSent time.Time) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	_, err := c.CancelSince(ctx, batch.id, firstSent)
	if errors.Is(err, ErrUnknownOutcome) || errors.Is(err, Cancelled) {
		return nil, err
	}
	// The outcome may be another batch's.
	replay := *batch
	replay.onlyReplays = true
	receipt, err := c.commitAs(ctx, &replay, batch.id)
	if errors.Is(err, Cancelled) {
		return nil, &UnknownOutcomeError{Reason: TooOld, ID: batch.id}
	}
	return receipt, err
}
