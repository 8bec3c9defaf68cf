package load

import (
	"context"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/verify/history"
)

// To call too much ambiguous would hide a database's lies, and too little would invent some.
func TestOutcomeFollowsTheInterface(t *testing.T) {
	server := func(code, constraint string) error {
		return &pgconn.PgError{Severity: "ERROR", Code: code, ConstraintName: constraint}
	}
	for _, c := range []struct {
		err        error
		commitSent bool
		want       history.Outcome
		expected   bool // of a correct database under faults
	}{
		{server("40003", ""), true, history.Unknown, true},
		{io.ErrUnexpectedEOF, true, history.Unknown, true},
		{context.DeadlineExceeded, true, history.Unknown, true},
		{&pgconn.PgError{Severity: "FATAL", Code: "57P01"}, true, history.Unknown, true},
		{io.ErrUnexpectedEOF, false, history.Failed, true},
		{server("40001", ""), true, history.Failed, true},
		{server("57P03", ""), true, history.Failed, true},
		{server("57014", ""), true, history.Failed, true},
		{server("23514", ""), true, history.Declined, false},
		{server("23505", "idempotency_key"), true, history.Duplicate, false},
		{server("23505", "verify_transfers_pkey"), true, history.Failed, false},
		{server("23503", ""), true, history.Failed, false},
		{server("XX000", ""), true, history.Failed, false},
		{errNonsense, false, history.Failed, false},
	} {
		if got := outcome(c.err, c.commitSent); got != c.want || passing(c.err) != c.expected {
			t.Errorf("%v: %s, expected: %t", c.err, got, passing(c.err))
		}
	}
}
