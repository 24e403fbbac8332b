package kore

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

// Each of the three kinds of failure matches one of these in [errors.Is].
var (
	ErrAborted        = errors.New("kore: aborted")
	ErrNotAttempted   = errors.New("kore: not attempted")
	ErrUnknownOutcome = errors.New("kore: outcome unknown")
)

// ErrClosed is the cause of a failure after the client, tail or consumer has been closed.
var ErrClosed = errors.New("kore: closed")

// ErrDamaged means that a page of events did not match its checksum or its offsets.
var ErrDamaged = errors.New("kore: a node sent damaged events")

// Reason says why a call failed. Test for one with [errors.Is]. Its text is the name of a case in
// the API's protos, which have some rarer ones too.
type Reason string

func (r Reason) Error() string { return strings.ReplaceAll(string(r), "_", " ") }

// The reasons of an [AbortedError].
const (
	ConditionFailed Reason = "condition_failed"
	OutOfBounds     Reason = "out_of_bounds"
	Overflow        Reason = "overflow"
	NotACounter     Reason = "not_a_counter"
	ReadsTooLarge   Reason = "reads_too_large"
	Dropped         Reason = "dropped"
	// Fenced means that the consumer no longer owns a partition whose offset it commits.
	Fenced Reason = "fenced"
	// OffsetMoved means that another batch has already committed some of the consumer's events.
	OffsetMoved Reason = "offset_moved"
	// Cancelled means that the batch will not run from now on. See [Client.CancelSince].
	Cancelled Reason = "cancelled"
)

// The reasons of a [NotAttemptedError] that may pass.
const (
	Busy        Reason = "busy"
	Contended   Reason = "contended"
	Unavailable Reason = "unavailable"
	DiskFull    Reason = "disk_full"
	NearLimit   Reason = "near_limit"
	notLeader   Reason = "not_leader"
)

// The reasons of a [NotAttemptedError] that is a mistake in the request.
const (
	TooLarge         Reason = "too_large"
	UnknownTable     Reason = "unknown_table"
	UnknownStream    Reason = "unknown_stream"
	UnknownPartition Reason = "unknown_partition"
	AlreadyExists    Reason = "already_exists"
	IDReused         Reason = "id_reused"
	IDFromFuture     Reason = "id_from_future"
	OffsetDropped    Reason = "offset_dropped"
	SnapshotExpired  Reason = "snapshot_expired"
	Malformed        Reason = "malformed"
	Unauthenticated  Reason = "unauthenticated"
	PermissionDenied Reason = "permission_denied"
	UnknownGroup     Reason = "unknown_group"
	// Incompatible means that the group's members are Kafka consumers, or read other partitions.
	Incompatible Reason = "incompatible"
	// InstanceReplaced means that another process has joined with this [GroupConfig.Instance].
	InstanceReplaced Reason = "instance_replaced"
	unknownMember    Reason = "unknown_member"
	streamReplaced   Reason = "stream_replaced"
)

// The reasons of an [UnknownOutcomeError].
const (
	TimedOut    Reason = "timed_out"
	Interrupted Reason = "interrupted"
	// TooOld means that the cluster may have forgotten the ID. A retry does not help.
	TooOld Reason = "too_old"
	// NoOutcome is what [Client.Inspect] finds while no batch has been decided under the ID.
	NoOutcome Reason = "no_outcome"
)

// AbortedError means that the batch wrote nothing, and never will under its request ID.
type AbortedError struct {
	Reason Reason
	// Index counts from 0 among the batch's conditions for [ConditionFailed], and among its writes
	// for a reason that concerns a counter.
	Index int
	// Key is the key of that condition or write, if it has one.
	Key Key
	// Found is the row that a failed condition found, or nil if the key is absent. It has a value
	// only if the key was expected to be absent, and the value is at most 64 KiB.
	Found *Row
	// NextOffset is what a failed [Batch.ExpectNextOffset] found.
	NextOffset *uint64
	// Current is the counter's value, for [OutOfBounds] and [Overflow].
	Current int64
	// Replayed is set if an earlier copy with this request ID had been aborted already.
	Replayed bool
}

func (e *AbortedError) Error() string {
	switch {
	case e.Reason != ConditionFailed && e.Key == Key{}:
		return fmt.Sprintf("%v: %v", ErrAborted, e.Reason)
	case e.Reason != ConditionFailed:
		return fmt.Sprintf("%v: %v: write %d, to %v", ErrAborted, e.Reason, e.Index, e.Key)
	case e.NextOffset != nil:
		return fmt.Sprintf("%v: condition %d failed: the next offset is %d", ErrAborted, e.Index, *e.NextOffset)
	case e.Key == Key{}:
		return fmt.Sprintf("%v: condition %d failed", ErrAborted, e.Index)
	case e.Found != nil:
		return fmt.Sprintf("%v: condition %d failed: %v is at version %d", ErrAborted, e.Index, e.Key, e.Found.Version)
	}
	return fmt.Sprintf("%v: condition %d failed: %v is absent", ErrAborted, e.Index, e.Key)
}

func (e *AbortedError) Unwrap() []error { return []error{ErrAborted, e.Reason} }

// NotAttemptedError means that no copy of the request changed anything.
type NotAttemptedError struct {
	Reason Reason
	// Invalid is set if the request itself is wrong, so that sending it again will not help.
	Invalid bool
	// Detail is for people, such as the name that is unknown or the right that is missing.
	Detail string
	// RetryAfter is how long a [Busy] node asks its clients to wait.
	RetryAfter time.Duration
	// Cause is the error of the context or the network, if that ended the call.
	Cause error
}

func (e *NotAttemptedError) Error() string {
	text := fmt.Sprintf("%v: %v", ErrNotAttempted, e.Reason)
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	if e.Cause != nil {
		text += ": " + e.Cause.Error()
	}
	return text
}

func (e *NotAttemptedError) Unwrap() []error { return withCause(e.Cause, ErrNotAttempted, e.Reason) }

// UnknownOutcomeError means that a write may have committed, or may still commit.
type UnknownOutcomeError struct {
	Reason Reason
	// ID is the batch's request ID. Commit the same batch with it to learn the outcome.
	ID RequestID
	// Cause is what ended the call, if not its timeout: the context's error, [ErrClosed], or the
	// refusal of a later copy.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	text := fmt.Sprintf("%v: %v", ErrUnknownOutcome, e.Reason)
	if !e.ID.IsZero() {
		text += fmt.Sprintf(": batch %v may have committed", e.ID)
	}
	if e.Cause != nil {
		text += ": " + e.Cause.Error()
	}
	return text
}

func (e *UnknownOutcomeError) Unwrap() []error {
	return withCause(e.Cause, ErrUnknownOutcome, e.Reason)
}

// IsRetryable reports whether the same call could succeed later. After an [UnknownOutcomeError], a
// batch is the same only if it has the same ID.
func IsRetryable(err error) bool {
	var refusal *NotAttemptedError
	if errors.Is(err, ErrClosed) {
		return false
	}
	if errors.As(err, &refusal) {
		return !refusal.Invalid
	}
	return errors.Is(err, TimedOut) || errors.Is(err, Interrupted) || errors.Is(err, NoOutcome)
}

// opaque keeps only a refusal's text, so that no unknown outcome matches ErrNotAttempted.
func opaque(refusal *NotAttemptedError) error {
	return fmt.Errorf("the last request was refused: %s %s", refusal.Reason.Error(), refusal.Detail)
}

func withCause(cause error, errs ...error) []error {
	if cause == nil {
		return errs
	}
	return append(errs, cause)
}

func invalid(reason Reason, format string, args ...any) *NotAttemptedError {
	return &NotAttemptedError{Reason: reason, Invalid: true, Detail: fmt.Sprintf(format, args...)}
}

// reasonOf names the case of a message's oneof called "reason". It is empty for a case that was
// added after this package was generated.
func reasonOf(message proto.Message) Reason {
	m := message.ProtoReflect()
	if field := m.WhichOneof(m.Descriptor().Oneofs().ByName("reason")); field != nil {
		return Reason(field.Name())
	}
	return ""
}

func refusalFrom(m *korepb.NotAttempted) *NotAttemptedError {
	mistake := m.GetInvalid()
	if mistake == nil {
		retryAfter := time.Duration(m.GetBusy().GetRetryAfterMs()) * time.Millisecond
		why := m.GetUnavailable()
		detail := cmp.Or(why.GetClocksInDoubt(), why.GetEventsMissing(), why.GetIndexBuilding(), m.GetNearLimit().GetDetail())
		return &NotAttemptedError{Reason: cmp.Or(reasonOf(m), Unavailable), Detail: detail, RetryAfter: retryAfter}
	}
	refusal := &NotAttemptedError{Reason: cmp.Or(reasonOf(mistake), Malformed), Invalid: true}
	switch it := mistake.Reason.(type) {
	case *korepb.Invalid_UnknownTable:
		refusal.Detail = it.UnknownTable
	case *korepb.Invalid_UnknownStream:
		refusal.Detail = it.UnknownStream
	case *korepb.Invalid_AlreadyExists:
		refusal.Detail = it.AlreadyExists
	case *korepb.Invalid_Malformed:
		refusal.Detail = it.Malformed
	case *korepb.Invalid_TooLarge_:
		refusal.Detail = fmt.Sprintf("%s is %d, and the limit is %d", it.TooLarge.What, it.TooLarge.Size, it.TooLarge.Limit)
	case *korepb.Invalid_UnknownPartition_:
		refusal.Detail = fmt.Sprintf("%d is not below %d", it.UnknownPartition.Partition, it.UnknownPartition.Count)
	case *korepb.Invalid_OffsetDropped_:
		refusal.Detail = fmt.Sprintf("offset %d is no longer kept; the first is %d", it.OffsetDropped.Asked, it.OffsetDropped.First)
	case *korepb.Invalid_PermissionDenied_:
		refusal.Detail = fmt.Sprintf("user %s lacks the right %s", it.PermissionDenied.User, it.PermissionDenied.Needs)
	case *korepb.Invalid_SnapshotExpired:
		refusal.Detail = "the scan's snapshot is gone, so start the scan again"
	case *korepb.Invalid_IdFromFuture:
		refusal.Detail = "this machine's clock is ahead of the cluster's"
	}
	return refusal
}

func unknownReason(outcome korepb.UnknownOutcome) Reason {
	switch outcome {
	case korepb.UnknownOutcome_UNKNOWN_OUTCOME_INTERRUPTED:
		return Interrupted
	case korepb.UnknownOutcome_UNKNOWN_OUTCOME_TOO_OLD:
		return TooOld
	}
	return TimedOut
}

func abortFrom(m *korepb.AbortReason, batch *Batch) *AbortedError {
	abort := &AbortedError{Reason: cmp.Or(reasonOf(m), "unspecified")}
	ofWrite := func(write uint32, current int64) {
		abort.Index, abort.Current = int(write), current
		if abort.Index < len(batch.writes) {
			abort.Key = batch.writes[write].key
		}
	}
	switch it := m.Reason.(type) {
	case *korepb.AbortReason_ConditionFailed_:
		if abort.Index = int(it.ConditionFailed.Condition); abort.Index < len(batch.conditions) {
			abort.Key = batch.conditions[abort.Index].key
		}
		switch found := it.ConditionFailed.Found.(type) {
		case *korepb.AbortReason_ConditionFailed_Present:
			abort.Found = &Row{Value: found.Present.Value, Version: found.Present.Version}
		case *korepb.AbortReason_ConditionFailed_NextOffset:
			abort.NextOffset = &found.NextOffset
		}
	case *korepb.AbortReason_OutOfBounds:
		ofWrite(it.OutOfBounds.Write, it.OutOfBounds.Current)
	case *korepb.AbortReason_Overflow:
		ofWrite(it.Overflow.Write, it.Overflow.Current)
	case *korepb.AbortReason_NotACounter:
		ofWrite(it.NotACounter, 0)
	}
	return abort
}
