package client

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// errNoConnection means that every connection that a node is allowed stayed busy.
var errNoConnection = errors.New("no connection became free")

// Code is an error's SQLSTATE, or "" if it is not the server's.
func Code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// Ambiguous reports whether a transaction that ended with err may have committed, or yet may.
func Ambiguous(err error) bool {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code == "40003" || fatal(e)
	}
	return err != nil
}

func fatal(e *pgconn.PgError) bool { return e.Severity == "FATAL" || e.Severity == "PANIC" }

// Transient reports whether another try, perhaps through another node, may succeed.
func Transient(err error) bool { return nodesFault(err) || conflict(err) || overloaded(err) }

// nodesFault reports whether another node might do better.
func nodesFault(err error) bool { return Ambiguous(err) || Code(err) == "57P03" }

// hungUp reports whether the node has closed or refused the connection.
func hungUp(err error) bool {
	return Code(err) == "" && !silent(err) && err != errNoConnection || Code(err) == "57P01"
}

func conflict(err error) bool { return Code(err) == "40001" || Code(err) == "40P01" }

func overloaded(err error) bool { return strings.HasPrefix(Code(err), "53") }

func silent(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout() || errors.Is(err, context.DeadlineExceeded)
}

// The kinds of error in Stats that have no SQLSTATE.
const (
	TimedOut     = "silence"
	NoConnection = "no free connection"
)

// kind names an error for counting.
func kind(err error) string {
	switch {
	case Code(err) != "":
		return Code(err)
	case errors.Is(err, errNoConnection):
		return NoConnection
	case silent(err):
		return TimedOut
	}
	return "connection lost"
}
