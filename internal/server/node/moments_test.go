package node

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/check/slowtest"
)

// ask returns the first value of the answer to the last of some statements, or else the error's text.
func ask(t *testing.T, conn *pgx.Conn, statements ...string) (value string) {
	for _, statement := range statements {
		results, err := conn.PgConn().Exec(t.Context(), statement).ReadAll()
		if err != nil {
			return err.Error()
		} else if last := results[len(results)-1]; len(last.Rows) > 0 && len(last.Rows[0]) > 0 {
			value = string(last.Rows[0][0])
		}
	}
	return value
}

func TestASnapshotThatIsSharedOrPastStaysWhereItIs(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	c := n.connect("admin")
	tables := 0
	overtake := func() {
		tables++
		n.run("BEGIN; SELECT pg_advisory_xact_lock(7); LOCK TABLE t IN SHARE MODE; UPDATE t SET v = v + 1; COMMIT",
			fmt.Sprintf("CREATE TABLE t%d ()", tables))
	}
	const read = "SELECT v FROM t WHERE id = 1"
	harmless := []string{"SELECT pg_advisory_xact_lock(7)", "LOCK TABLE t IN SHARE MODE", "SELECT count(*) FROM pg_class"}
	for _, statement := range append(harmless, "SELECT FROM t WHERE id = 2 FOR UPDATE", "UPDATE t SET v = v + 1 WHERE id = 2") {
		want := ask(t, c, read)
		snapshot := ask(t, c, "BEGIN", "SELECT pg_export_snapshot()")
		overtake()
		mayFail := strings.Contains(statement, "UPDATE")
		if got := ask(t, c, statement, read); got != want && !(mayFail && strings.Contains(got, "40001")) {
			t.Errorf("after %s, the exporter of %s read %s", statement, want, got)
		}
		if got := ask(t, c, "ROLLBACK", "BEGIN", "SET TRANSACTION SNAPSHOT '"+snapshot+"'", statement, read); got != want && !mayFail {
			t.Errorf("after %s, the importer of %s read %s", statement, want, got)
		}
		ask(t, c, "ROLLBACK")
	}
}

func TestTheNotificationsOfAGroupComeInItsSerialOrder(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	const clients, flips = 40, 50
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE switches (id int PRIMARY KEY, state int); INSERT INTO switches VALUES (1, 0);
		CREATE FUNCTION flip() RETURNS text LANGUAGE plpgsql AS $$ DECLARE was int; BEGIN
			SELECT state INTO was FROM switches WHERE id = 1 FOR UPDATE;
			UPDATE switches SET state = 1 - was WHERE id = 1;
			PERFORM pg_notify('switches', was::text);
			RETURN 'done';
		END $$`)
	listener := n.connect("admin")
	ask(t, listener, "LISTEN switches")
	var flipping sync.WaitGroup
	for range clients {
		conn := n.connect("admin")
		flipping.Go(func() {
			for range flips {
				ask(t, conn, "SELECT flip()") // one that is refused changes nothing
			}
		})
	}
	flipping.Wait()
	n.run("NOTIFY switches, 'end'")
	for i := 0; ; i++ {
		heard, err := listener.WaitForNotification(t.Context())
		ok(t, err)
		if heard.Payload == "end" {
			return
		} else if heard.Payload != fmt.Sprint(i%2) {
			t.Fatalf("notification %d is out of order", i)
		}
	}
}
