package pgwire

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/types"
)

func TestAClientThatIsSendingAPipelineIsNotIdle(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn := f.connect()
		f.exec(conn, "SET idle_in_transaction_session_timeout = '1s'; BEGIN")
		began := time.Now()
		for range 5 {
			time.Sleep(800 * time.Millisecond)
			f.send(conn, &pgproto3.Parse{Query: "SELECT 1"})
		}
		f.expectFatal(conn, "25P03")
		if took := time.Since(began); took != 5*time.Second {
			t.Errorf("it was ended after %v, and not one second after its last message", took)
		}
	})
}

func TestEachTransactionOfAPipelineHasItsOwnTime(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		var batch pgconn.Batch
		for _, statement := range []string{"BEGIN", "SELECT now(), pg_sleep(3)", "COMMIT", "BEGIN", "SELECT now() - interval '3s'", "COMMIT"} {
			batch.ExecParams(statement, nil, nil, nil, nil)
		}
		results, err := f.connect().PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		f.must(err)
		if first, second := string(results[1].Rows[0][0]), string(results[4].Rows[0][0]); second < first {
			t.Errorf("the first began at %s, and three seconds before the second it was %s", first, second)
		}
	})
}

func TestAFatalErrorComesAfterTheAnswersOfEarlierCommits(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn, other := f.connect(), f.connect()
		f.exec(conn, "CREATE TABLE paid (id int)")
		answers := conn.PgConn().Exec(t.Context(),
			"BEGIN; INSERT INTO paid VALUES (1); COMMIT; BEGIN; INSERT INTO paid VALUES (2); SELECT pg_sleep(60); COMMIT")
		synctest.Wait()
		_, err := other.Exec(t.Context(), "SELECT pg_terminate_backend($1)", conn.PgConn().PID())
		f.must(err)
		results, err := answers.ReadAll()
		if fatal, ok := errors.AsType[*pgconn.PgError](err); !ok || fatal.Code != "57P01" {
			t.Errorf("it ended with %v", err)
		}
		if len(results) != 3 || results[2].CommandTag.String() != "COMMIT" {
			t.Errorf("%d statements were answered, and not just the three of the first transaction", len(results))
		}
	})
}

func TestADriverIsToldToPrepareAgainAfterAMigration(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	f.exec(conn, "CREATE TABLE growing (a int)")
	_, err := conn.PgConn().Prepare(t.Context(), "all", "SELECT * FROM growing", nil)
	f.must(err)
	f.exec(conn, "ALTER TABLE growing ADD b int")
	err = conn.PgConn().ExecPrepared(t.Context(), "all", nil, nil, nil).Read().Err
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Routine != "RevalidateCachedQuery" {
		t.Errorf("got %#v", err)
	}
}

func TestAVoidParameterStandsForAnOutput(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	f.exec(conn, "CREATE PROCEDURE negate(OUT result bigint, n bigint) LANGUAGE plpgsql AS 'BEGIN result := -n; END'")
	for _, call := range []string{"SELECT * FROM abs($1, $2) AS result", "CALL negate($1, $2)"} {
		oids := []uint32{types.Void.OID, pgtype.Int8OID}
		result := conn.PgConn().ExecParams(t.Context(), call, [][]byte{nil, []byte("-7")}, oids, nil, nil).Read()
		if result.Err != nil || string(result.Rows[0][0]) != "7" {
			t.Errorf("%s: got %q, %v", call, result.Rows, result.Err)
		}
	}
}

func TestAFatalErrorComesAfterTheAnswersThatAProcedureHasCommitted(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn, other := f.connect(), f.connect()
		f.exec(conn, "CREATE TABLE paid (id int); CREATE PROCEDURE nap() LANGUAGE plpgsql AS 'BEGIN COMMIT; PERFORM pg_sleep(60); END'")
		var batch pgconn.Batch
		batch.ExecParams("INSERT INTO paid VALUES (1)", nil, nil, nil, nil)
		batch.ExecParams("CALL nap()", nil, nil, nil, nil)
		answers := conn.PgConn().ExecBatch(t.Context(), &batch)
		synctest.Wait()
		_, err := other.Exec(t.Context(), "SELECT pg_terminate_backend($1)", conn.PgConn().PID())
		f.must(err)
		if results, err := answers.ReadAll(); len(results) != 1 || results[0].CommandTag.String() != "INSERT 0 1" {
			t.Errorf("%d statements were answered before %v", len(results), err)
		}
	})
}
