package kore

import (
	"bytes"
	"strconv"
)

const foundBytesMax = 64 << 10

// judgeAgain returns how the blamed condition or add fails on this row of its key, or nil if it does not.
func judgeAgain(blame *AbortedError, batch *Batch, row *Row) *AbortedError {
	abort := &AbortedError{Index: blame.Index, Key: blame.Key}
	if blame.Reason == ConditionFailed {
		abort.Reason, abort.Found = batch.conditions[blame.Index].judge(row)
	} else {
		abort.Reason, abort.Current = batch.writes[blame.Index].judge(row)
	}
	if abort.Reason == "" {
		return nil
	}
	return abort
}

func (c *condition) judge(row *Row) (failure Reason, found *Row) {
	switch {
	case row == nil && c.kind != expectAbsent:
		return ConditionFailed, nil
	case row == nil, c.kind == expectPresent,
		c.kind == expectVersion && c.number == row.Version,
		c.kind == expectValue && bytes.Equal(c.value, row.Value):
		return "", nil
	case c.kind == expectAbsent && len(row.Value) <= foundBytesMax:
		// Nil would say that the value was left out.
		return ConditionFailed, &Row{Version: row.Version, Value: append([]byte{}, row.Value...)}
	}
	return ConditionFailed, &Row{Version: row.Version}
}

func (w *write) judge(row *Row) (failure Reason, current int64) {
	if row != nil {
		var err error
		if current, err = strconv.ParseInt(string(row.Value), 10, 64); err != nil {
			return NotACounter, 0
		}
	}
	switch sum := current + w.delta; {
	case (sum < current) != (w.delta < 0):
		return Overflow, current
	case w.bounds.Floor != nil && sum < *w.bounds.Floor, w.bounds.Ceiling != nil && sum > *w.bounds.Ceiling:
		return OutOfBounds, current
	}
	return "", current
}
