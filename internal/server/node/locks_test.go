package node

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

func TestADeadlockThroughAnyKindOfAdvisoryLockIsFound(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
	const (
		session = "SELECT pg_advisory_lock(%d)"
		xact    = "SELECT pg_advisory_xact_lock(%d)"
		row     = "SELECT FROM t WHERE id = %d FOR UPDATE"
	)
	// Each of two sessions takes its own lock, and then asks for the other's.
	for _, c := range []struct{ begin, first, second string }{
		{"", session, session}, {"BEGIN READ ONLY", xact, xact}, {"BEGIN", session, row}, {"BEGIN", row, session},
		{"BEGIN", session, xact},
	} {
		locks := []string{fmt.Sprintf(c.first, 1), fmt.Sprintf(c.second, 2)}
		conns := []*pgx.Conn{n.connect("admin"), n.connect("admin")}
		for i, conn := range conns {
			_, err := conn.Exec(t.Context(), "SET statement_timeout = '60s'; "+c.begin+"; "+locks[i])
			ok(t, err)
		}
		errs := make([]error, len(conns))
		var asking sync.WaitGroup
		for i, conn := range conns {
			asking.Go(func() {
				_, errs[i] = conn.Exec(t.Context(), locks[1-i])
				_, _ = conn.Exec(t.Context(), "ROLLBACK; SELECT pg_advisory_unlock_all()") // or the other times out
			})
		}
		asking.Wait()
		victim, failed := errors.AsType[*pgconn.PgError](errors.Join(errs...))
		if !failed || victim.Code != "40P01" || errs[0] != nil && errs[1] != nil {
			t.Fatalf("%v gave %v", c, errs)
		}
	}
}
