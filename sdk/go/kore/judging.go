package kore

import (
	"bytes"
	"errors"
	"strconv"
)

const (
	outcomeBytesMax = 64 << 10
	readBytesMax    = 4 << 20
	// This many values fit in one read, however large they are.
	largeValuesPerRead = 4
	// Values of up to this size fit in one read, however many they are.
	smallValueBytes = 1 << 10
)

func blamedKeys(blame *AbortedError, batch *Batch) []Key {
	switch {
	case blame.Reason == ReadsTooLarge:
		return batch.reads
	case blame.Key != Key{}:
		return []Key{blame.Key}
	}
	return nil
}

// readAnySize reads the keys at one instant, even if their values are too large for one read. The large
// values are then read beforehand, and the read of the others expects their versions.
func readAnySize(read func(*Batch) ([]*Row, error), keys []Key) ([]*Row, error) {
	for rows := make([]*Row, len(keys)); ; {
		batch := NewBatch()
		var smallAt []int
		for i, row := range rows {
			if row != nil && len(row.Value) > smallValueBytes {
				batch.ExpectVersion(keys[i], row.Version)
			} else {
				batch.Read(keys[i])
				smallAt = append(smallAt, i)
			}
		}
		small, err := read(batch)
		if !errors.Is(err, ReadsTooLarge) && !errors.Is(err, ConditionFailed) {
			for i, row := range small {
				rows[smallAt[i]] = row
			}
			return rows, err
		}
		for i := 0; i < len(keys); i += largeValuesPerRead {
			part, err := read(&Batch{reads: keys[i:min(i+largeValuesPerRead, len(keys))]})
			if err != nil {
				return nil, err
			}
			copy(rows[i:], part)
		}
	}
}

// judgeAgain returns how the blamed part of the batch fails on these rows of its keys, or nil if it does not.
func judgeAgain(blame *AbortedError, batch *Batch, rows []*Row) *AbortedError {
	abort := &AbortedError{Index: blame.Index, Key: blame.Key}
	switch blame.Reason {
	case ReadsTooLarge:
		abort.Reason = batch.judgeReads(rows)
	case ConditionFailed:
		abort.Reason, abort.Found = batch.conditions[blame.Index].judge(rows[0])
	default:
		abort.Reason, abort.Current = batch.writes[blame.Index].judge(rows[0])
	}
	if abort.Reason == "" {
		return nil
	}
	return abort
}

func (b *Batch) judgeReads(rows []*Row) (failure Reason) {
	room := readBytesMax
	if !b.isReadOnly() {
		room = min(room, b.size()+outcomeBytesMax)
	}
	for _, row := range rows {
		if row != nil {
			room -= len(row.Value)
		}
	}
	if room < 0 {
		return ReadsTooLarge
	}
	return ""
}

// size is the batch's size as a node counts it.
func (b *Batch) size() (size int) {
	ofKey := func(key Key) int { return len(key.Name) + len(key.RoutingKey) }
	for _, it := range b.conditions {
		size += ofKey(it.key) + len(it.value)
	}
	for _, it := range b.reads {
		size += ofKey(it)
	}
	for _, it := range b.writes {
		size += ofKey(it.key) + len(it.value)
	}
	for _, it := range b.events {
		size += len(it.event.Key) + len(it.event.Value)
		for _, header := range it.event.Headers {
			size += len(header.Name) + len(header.Value)
		}
	}
	return size
}

func (c *condition) judge(row *Row) (failure Reason, found *Row) {
	switch {
	case row == nil && c.kind != expectAbsent:
		return ConditionFailed, nil
	case row == nil, c.kind == expectPresent,
		c.kind == expectVersion && c.number == row.Version,
		c.kind == expectValue && bytes.Equal(c.value, row.Value):
		return "", nil
	case c.kind == expectAbsent && len(row.Value) <= outcomeBytesMax:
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
