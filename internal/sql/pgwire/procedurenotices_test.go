package pgwire

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/check/faketime"
)

func TestAProceduresNoticesOfItsCommitsOutlastAConflict(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn, rival := f.connect(), f.connect()
		f.exec(conn, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (0, 0), (1, 0);
			CREATE PROCEDURE payroll() LANGUAGE plpgsql AS $$ DECLARE b int; BEGIN FOR i IN 0..1 LOOP
				SELECT balance INTO b FROM accounts WHERE id = i; RAISE NOTICE 'read %', i; PERFORM pg_sleep(2 * i);
				UPDATE accounts SET balance = b + 10 WHERE id = i; COMMIT; RAISE NOTICE 'paid %', i; END LOOP; END $$`)
		f.send(conn, &pgproto3.Query{String: "CALL payroll()"})
		time.Sleep(time.Second)
		f.exec(rival, "UPDATE accounts SET balance = 1 WHERE id = 1")
		var got []string
		for ready := false; !ready; {
			message, err := conn.PgConn().ReceiveMessage(t.Context())
			f.must(err)
			switch m := message.(type) {
			case *pgproto3.NoticeResponse:
				got = append(got, m.Message)
			case *pgproto3.ErrorResponse:
				got = append(got, m.Code)
			case *pgproto3.ReadyForQuery:
				ready = true
			}
		}
		if want := []string{"read 0", "paid 0", "40001"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
