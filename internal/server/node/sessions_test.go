package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/admin"
)

func TestASessionIsSeenAndStoppedFromAnotherNode(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	nodes := threeRegions(t)
	nodes[0].run("CREATE USER teller")
	ended := make(chan error)
	for function, want := range map[string]string{"pg_cancel_backend": "57014", "pg_terminate_backend": "57P01"} {
		go func() {
			_, err := nodes[1].query("SELECT pg_sleep(600)")
			ended <- err
		}()
		var pid string
		eventually(t, func() (err error) {
			pid, err = nodes[2].query(fmt.Sprint("SELECT pid FROM pg_stat_activity WHERE query = 'SELECT pg_sleep($1)' AND state = 'active' AND node_id = ", nodes[1].id()))
			if pid == "" {
				err = fmt.Errorf("the session is not to be seen: %v", err)
			}
			return err
		})
		_, err := nodes[0].query("SELECT "+function+"("+pid+")", "user=teller")
		fails(t, err, "42501")
		if got, err := nodes[0].query("SELECT query FROM pg_stat_activity WHERE pid = "+pid, "user=teller"); got != "<insufficient privilege>" {
			t.Errorf("another role sees %q, %v", got, err)
		}
		nodes[2].expect("SELECT "+function+"("+pid+")", "t")
		fails(t, <-ended, want)
	}
	nodes[2].expect("SELECT pg_cancel_backend(5)", "f")
}

func TestACancelRequestMayComeToAnyNode(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	conn := nodes[1].connect("admin")
	pid, secret := conn.PgConn().PID(), conn.PgConn().SecretKey()
	cancel := func(secret []byte) {
		socket, err := net.Dial("tcp", nodes[0].SQL)
		ok(t, err)
		defer socket.Close()
		request, err := (&pgproto3.CancelRequest{ProcessID: pid, SecretKey: secret}).Encode(nil)
		ok(t, err)
		_, err = socket.Write(request)
		ok(t, err)
		_, err = io.Copy(io.Discard, socket) // the node hangs up when it has acted
		ok(t, err)
	}
	ctx, giveUp := context.WithTimeout(t.Context(), patience)
	defer giveUp()
	ended := make(chan error, 1)
	go func() {
		_, err := conn.Exec(ctx, "SELECT pg_sleep(600)")
		ended <- err
	}()
	state := fmt.Sprint("SELECT state FROM pg_stat_activity WHERE pid = ", pid)
	eventually(t, func() error {
		if got, err := nodes[0].query(state); got != "active" {
			return fmt.Errorf("the session is %q: %v", got, err)
		}
		return nil
	})
	cancel([]byte{^secret[0], secret[1], secret[2], secret[3]})
	nodes[0].expect(state, "active")
	cancel(secret)
	fails(t, <-ended, "57014")
}

func TestTheHottestRowAndTheSlowestStatementShow(t *testing.T) {
	t.Parallel()
	n := ledgerNode(t)
	go n.query("SELECT pg_sleep(600)")
	conn, err := pgx.Connect(t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
	ok(t, err)
	defer conn.Close(t.Context())
	other := 0
	eventually(t, func() error {
		for range 50 {
			other++
			_, err := conn.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id IN (42, $1)", 100+other%2000)
			ok(t, err)
		}
		report, err := n.admin().Status(t.Context(), admin.StatusRequest{Vitals: true})
		ok(t, err)
		h := report.Nodes[0].Vitals.Hotspots
		if h == nil || len(h.Rows) == 0 || h.Rows[0].Table+" "+h.Rows[0].Key != "accounts 42" || len(h.Statements) == 0 || h.Statements[0].Text[:15] != "SELECT pg_sleep" {
			return fmt.Errorf("the hotspots are %+v", h)
		}
		return nil
	})
	n.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
}

func TestARoleDoesNotSeeWhatAnotherRolesSessionIsDoing(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE USER teller")
	_, err := n.connect("admin").Exec(t.Context(), "BEGIN")
	ok(t, err)
	const shown = "SELECT max(num_nonnulls(state, backend_start, xact_start, query_start, backend_type)) " +
		"FROM pg_stat_activity WHERE usename = "
	for role, want := range map[string]string{"'admin'": "0", "'teller'": "5"} {
		if got, err := n.query(shown+role, "user=teller"); got != want {
			t.Errorf("of the sessions of %s it sees %s columns, and not %s: %v", role, got, want, err)
		}
	}
}
