package pgwire

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/knownbug"
)

// journal/bugs/94960018/ca2-drain-cuts-transactions.md describes this open bug.
func TestShutdownLetsATransactionOfFiveSecondsFinish(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn := f.connect()
		f.exec(conn, "CREATE TABLE t ()")
		f.exec(conn, "BEGIN; INSERT INTO t DEFAULT VALUES")
		done := make(chan struct{})
		go func() {
			defer close(done)
			synctest.Wait() // until the statement sleeps
			f.server.Shutdown(t.Context())
		}()
		_, err := conn.Exec(t.Context(), "SELECT pg_sleep(5); COMMIT")
		<-done
		if refusal := new(pgconn.PgError); err != nil && (!errors.As(err, &refusal) || refusal.Code != "57P01") {
			t.Fatal(err)
		}
		knownbug.Expect(t, "CA2", err)
	})
}
