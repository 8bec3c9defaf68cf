// Package sqlerr is the error that a client sees: a SQLSTATE, a message, and what to do about it.
//
// Code that finds a fault in a statement makes an Error on the spot, with PostgreSQL's code and
// wording. Errors from below SQL travel up unchanged, because retry loops ask what they are, and From
// translates them once, at the edge.
package sqlerr

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/kv"
)

// Error is an ErrorResponse, or a notice. Only Code and Message are always set.
type Error struct {
	Code                      Code
	Message, Detail, Hint     string
	Context                   string // where in its input the statement was
	Position                  int    // in characters of the query, from 1; 0 if there is none
	Constraint, Table, Column string
	Schema                    string
	Routine                   string // PostgreSQL's function that raises it, where drivers go by that
	Reveals                   uint32 // the OID of the table whose values Detail shows, if any
	RaisedFor                 Roles  // if it Reveals any
	Raised                    bool   // by a routine's RAISE
	cause                     error
}

// Roles are the OIDs of the role that a client acts as, and of the one whose rights apply. They differ inside a SECURITY
// DEFINER routine. Zero stands for none.
type Roles [2]uint32

// New returns an error with a formatted message.
func New(code Code, format string, args ...any) *Error {
	clip(args)
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// clip cuts the strings that are too long to quote, since nothing counts the memory of an error.
func clip(args []any) {
	const maxQuoted = 64 << 10
	for i, arg := range args {
		if text, ok := arg.(string); ok && len(text) > maxQuoted {
			args[i] = text[:maxQuoted] + "..."
		}
	}
}

// Unsupported returns the error for a feature of PostgreSQL that we lack: "FEATURE is not supported".
func Unsupported(format string, args ...any) *Error {
	return New(FeatureNotSupported, "%s is not supported", fmt.Sprintf(format, args...))
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// Unwrap returns the error that From translated, if any.
func (e *Error) Unwrap() error { return e.cause }

// WithDetail sets the detail and returns e.
func (e *Error) WithDetail(format string, args ...any) *Error {
	e.Detail = fmt.Sprintf(format, args...)
	return e
}

// WithHint sets the hint and returns e.
func (e *Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return e
}

// CodeOf returns the SQLSTATE that a client would get for err, or "" for nil.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	return From(err).Code
}

const (
	notCommitted = "The transaction did not commit. "
	retryLater   = notCommitted + "Retry it after a pause."
)

// translations are tried in order.
var translations = []struct {
	cause   error
	code    Code
	message string // if not the cause's own
	hint    string
}{
	{kv.ErrKeyOfOthers, InsufficientPrivilege, "the idempotency key has been used by another role, or in another database",
		notCommitted + "Do not retry it with this key. Before you use another, make sure that the earlier transaction was not yours."},
	{kv.ErrKeyUsed, UniqueViolation, "", "Do not retry: the earlier transaction took effect, and this one did not."},
	{kv.ErrConflict, SerializationFailure, "", notCommitted + "Retry it."},
	{kv.ErrDeadlock, DeadlockDetected, "", notCommitted + "Retry it."},
	{kv.ErrLocked, LockNotAvailable, "", ""},
	{kv.ErrLockTimeout, LockNotAvailable, "", ""},
	{kv.ErrUnavailable, CannotConnectNow, "", notCommitted + "Retry it, through another node if this one is cut off."},
	{kv.ErrShorthanded, CannotConnectNow, "", notCommitted + "Retry it, through another region if you can."},
	{kv.ErrOverloaded, InsufficientResources, "", retryLater},
	{kv.ErrBacklogged, InsufficientResources, "", retryLater},
	{kv.ErrDiskFull, DiskFull, "", notCommitted + "Free some space or add nodes."},
	{kv.ErrOutOfMemory, OutOfMemory, "", notCommitted + "The transactions that are open on this node hold too many rows. Work on fewer at a time."},
	{kv.ErrTooLarge, ProgramLimitExceeded, "", notCommitted + "Divide it into smaller ones."},
	{kv.ErrTooOld, SnapshotTooOld, "", notCommitted + "Retry it, and keep it shorter."},
	{kv.ErrUnknownRegion, InvalidParameterValue, "", "SELECT DISTINCT region FROM regionfast.nodes lists the regions."},
	{context.DeadlineExceeded, QueryCanceled, "canceling statement due to statement timeout", ""},
	{context.Canceled, QueryCanceled, "canceling statement due to user request", ""},
}

// From returns what a client is told about err, which must not be nil. What was wrapped around a known
// cause becomes the detail, and an error that nobody expected is an InternalError.
func From(err error) *Error {
	// Every other code promises "not committed", so this one wins over whatever else err wraps.
	if errors.Is(err, kv.ErrAmbiguous) {
		if e, ok := err.(*Error); ok && e.Code == OutcomeUnknown {
			return e
		}
		return translate(err, kv.ErrAmbiguous, OutcomeUnknown, "",
			"Retry with the same idempotency key. At most one attempt will commit.")
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	for _, t := range translations {
		if errors.Is(err, t.cause) {
			return translate(err, t.cause, t.code, t.message, t.hint)
		}
	}
	return &Error{Code: InternalError, Message: err.Error(), cause: err}
}

func translate(err, cause error, code Code, message, hint string) *Error {
	e := &Error{Code: code, Message: message, Hint: hint, cause: err}
	if message == "" {
		e.Message = cause.Error()
	}
	if err != cause {
		e.Detail = err.Error()
	}
	if cause == kv.ErrKeyUsed {
		e.Schema = "regionfast"
		e.Table = "idempotency_keys"
		e.Constraint = "idempotency_key"
	}
	return e
}
