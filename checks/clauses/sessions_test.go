package clauses

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
)

// Each way of stopping a statement is tried on each kind of work. Half a second is taken as 1 s, seen from outside.
func TestD21StatementsCanBeStopped(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[3].DSN()
	ask(t, dsn, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
	_, err := send(connect(t, c.Nodes[0].DSN()), "BEGIN; SELECT * FROM t FOR UPDATE; SELECT pg_advisory_xact_lock(1)")
	must(t, err)
	for _, sql := range []string{
		"SELECT pg_sleep(100)", "DO $$ BEGIN LOOP END LOOP; END $$", "SELECT count(*) FROM generate_series(1, 1e11::int8)",
		"SELECT * FROM t FOR UPDATE", "UPDATE t SET v = v + 1 WHERE id = 1", "DELETE FROM t", "SELECT pg_advisory_lock(1)",
	} {
		for _, how := range []string{"hanging up", "a cancel request", "statement_timeout", "lock_timeout"} {
			want := "57014"
			if how == "lock_timeout" {
				want = "55P03"
				if !strings.Contains(sql, " t") && !strings.Contains(sql, "lock") {
					continue
				}
			}
			conn := connect(t, dsn)
			if strings.HasSuffix(how, "timeout") {
				_, err := send(conn, "SET "+how+" = '1s'")
				must(t, err)
			}
			running := fmt.Sprintf("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid = %d", conn.PID())
			result := make(chan error, 1)
			go func() {
				_, err := send(conn, sql)
				result <- err
			}()
			time.Sleep(time.Second)
			began := time.Now()
			switch how {
			case "hanging up":
				conn.Conn().Close()
				awaitAnswer(t, dsn, running, "0")
			case "a cancel request":
				must(t, conn.CancelRequest(bounded(t)))
				fallthrough
			default:
				expectCode(t, how+", "+sql, <-result, want)
			}
			atMost(t, how+" stops "+sql, time.Since(began), time.Second)
		}
	}
	idle := connect(t, dsn+"&idle_in_transaction_session_timeout=1000")
	_, err = send(idle, "BEGIN; SELECT pg_advisory_xact_lock(2)")
	must(t, err)
	atMost(t, "an idle transaction ends", timed(func() { ask(t, c.Nodes[0].DSN(), "SELECT pg_advisory_lock(2)") }),
		2*time.Second)
}

// A listener that does not read is sent more than 32 MiB, and another's node is cut off for over a minute.
func TestD46NoNotificationIsSilentlyLost(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	deaf, cutOff := connect(t, c.Nodes[1].DSN()), connect(t, c.Nodes[4].DSN())
	_, err := send(deaf, "LISTEN flood")
	must(t, err)
	_, err = send(cutOff, "LISTEN news")
	must(t, err)
	c.Isolate(c.Nodes[4])
	began := time.Now()
	awaitAnswer(t, c.Nodes[0].DSN(), "NOTIFY news; SELECT 1", "1")
	const batches, each = 40, 200
	for batch := range batches {
		ask(t, c.Nodes[0].DSN(), fmt.Sprintf(
			"SELECT pg_notify('flood', rpad(i::text, 7900)) FROM generate_series(%d, %d) i", batch*each+1, (batch+1)*each))
	}
	expectCode(t, "the listener that is cut off", cutOff.WaitForNotification(bounded(t)), "53000")
	t.Logf("it ended after %v", time.Since(began))
	got := 0
	for err == nil && got < batches*each {
		err = deaf.WaitForNotification(bounded(t))
		got++
	}
	t.Logf("the listener that did not read got %d, and then %v", got-1, err)
	if err == nil || client.Code(err) != "" { // a reset may overtake the error
		expectCode(t, "the listener that did not read", err, "53000")
	}
}

func TestD72SettingsReachEveryNode(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{Secure: true})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE ROLE app LOGIN PASSWORD 'p' CONNECTION LIMIT 3; CREATE ROLE brief LOGIN PASSWORD 'p'")
	as := func(role string, n *localcluster.Node) string {
		return fmt.Sprintf("postgres://%s:p@%v/regionfast?sslmode=require", role, n.SQL)
	}
	for _, each := range []struct{ change, show, want string }{
		{"ALTER SYSTEM SET lock_timeout = '7s'", "SHOW lock_timeout", "7s"},
		{"ALTER DATABASE regionfast SET lock_timeout = '8s'", "SHOW lock_timeout", "8s"},
		{"ALTER ROLE brief SET lock_timeout = '9s'", "SHOW lock_timeout", "9s"},
		{"ALTER ROLE brief RESET ALL", "SHOW lock_timeout", "8s"},
	} {
		ask(t, dsn, each.change)
		atMost(t, each.change, timed(func() {
			for _, n := range c.Nodes {
				awaitAnswer(t, as("brief", n), each.show, each.want)
			}
		}), 5*time.Second)
	}
	ask(t, dsn, "ALTER ROLE brief VALID UNTIL '2001-01-01'")
	for i, n := range c.Nodes {
		_, err := try(as("brief", n), "SELECT 1")
		expectCode(t, "an expired password at "+n.Name, err, "28P01")
		if i < 3 {
			connect(t, as("app", n))
		}
	}
	time.Sleep(time.Second)
	for _, n := range c.Nodes {
		_, err := try(as("app", n), "SELECT 1")
		expectCode(t, "a fourth session at "+n.Name, err, "53300")
	}
	c.Nodes[1].Kill()
	atMost(t, "a dead node's session stops counting", await(t, func() error {
		_, err := try(as("app", c.Nodes[4]), "SELECT 1")
		return err
	}), 10*time.Second)
}
