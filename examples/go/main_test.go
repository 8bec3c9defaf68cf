package main

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"regionfast/internal/check/knownbug"
)

// triesAfter returns how many attempts settle makes if the first one fails with a code, and the second for good.
func triesAfter(t *testing.T, code string) (tries int) {
	config, err := pgxpool.ParseConfig("host=127.0.0.1 sslmode=disable")
	if err != nil {
		t.Fatal(err)
	}
	config.ConnConfig.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		if tries++; tries == 1 {
			return nil, &pgconn.PgError{Code: code}
		}
		return nil, &pgconn.PgError{Code: "42501"}
	}
	db, err := pgxpool.NewWithConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := settle(t.Context(), db, transfer{}); err == nil {
		t.Fatal("the transfer was settled with no database")
	}
	return tries
}

// PgBouncer reports a lost node as 08P01. journal/bugs/94960018/ca6-examples-give-up-behind-pgbouncer.md describes this open bug.
func TestATransferIsRetriedAfterPgBouncerHasLostItsNode(t *testing.T) {
	if tries := triesAfter(t, "57P01"); tries != 2 {
		t.Fatalf("after a drain there were %d tries", tries)
	}
	var symptom error
	if triesAfter(t, "08P01") == 1 {
		symptom = errors.New("the example gave up, and left the transfer unsettled")
	}
	knownbug.Expect(t, "CA6", symptom)
}
