package node

import (
	"fmt"
	"testing"
	"time"
)

// The cluster's time jumps by over half a minute at the restart.
func TestAnIntervalIsRealTimeAcrossARestart(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'good')")
	good := time.Now()
	time.Sleep(3 * time.Second)
	n.run("UPDATE t SET v = 'mistake'")
	n.stop()
	n.start().awaitReady()
	conn := n.connect("admin")
	for range 100 {
		// The node reads its clock some time after this does, so only a quick SET says anything.
		asked := time.Now()
		_, err := conn.Exec(t.Context(), fmt.Sprintf("SET regionfast.as_of = '-%.3fs'", asked.Sub(good).Seconds()-1))
		ok(t, err)
		if time.Since(asked) > time.Second {
			continue
		}
		var v string
		ok(t, conn.QueryRow(t.Context(), "SELECT v FROM t").Scan(&v))
		if v != "good" {
			t.Errorf("two seconds before the mistake, it reads %q", v)
		}
		return
	}
	t.Error("no SET took less than a second")
}
