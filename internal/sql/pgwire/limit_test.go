package pgwire

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

func TestASessionBeyondTheNodesLimitIsRefused(t *testing.T) {
	f := serveOn(t, loopback(t), Config{MaxSessions: 2})
	for range 2 + reservedSessions {
		conn, err := pgx.ConnectConfig(t.Context(), f.config())
		f.must(err)
		defer conn.Close(t.Context())
	}
	_, err := pgx.ConnectConfig(t.Context(), f.config())
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "53300" {
		t.Errorf("one session too many got %v", err)
	}
}
