package pgwire

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/faketime"
)

func TestAPipelineIsNotReadInAnEncodingThatItsCommitHasEnded(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn := f.connect().PgConn()
		f.must(conn.Exec(t.Context(), "CREATE TABLE holders (name text)").Close())
		f.must(conn.Exec(t.Context(), "BEGIN; SET LOCAL client_encoding = LATIN1").Close())
		var batch pgconn.Batch
		batch.ExecParams("COMMIT", nil, nil, nil, nil)
		batch.ExecParams("INSERT INTO holders VALUES ('ü') RETURNING length(name)", nil, nil, nil, nil)
		results, err := conn.ExecBatch(t.Context(), &batch).ReadAll()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "0A000" {
			t.Errorf("got %d results, and %v", len(results), err)
		}
	})
}

func TestAChainedTransactionOfAPipelineHasItsOwnTime(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		var batch pgconn.Batch
		for _, statement := range []string{"BEGIN", "SELECT now(), pg_sleep(3)", "COMMIT AND CHAIN", "SELECT now()", "COMMIT"} {
			batch.ExecParams(statement, nil, nil, nil, nil)
		}
		results, err := f.connect().PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		f.must(err)
		if string(results[1].Rows[0][0]) == string(results[3].Rows[0][0]) {
			t.Error("two transactions that began three seconds apart have one time")
		}
	})
}
