package node

import (
	"sync"
	"testing"
	"time"
)

// Each migration has looked its role up, and then waits for a turn in which that role is written.
func TestAMigrationThatHasWaitedForItsTurnLooksAtItsRoleAgain(t *testing.T) {
	for name, each := range map[string]struct{ setUp, first, second, wantCode string }{
		"a new cluster": {"SELECT 1", "CREATE TABLE a ()", "CREATE TABLE b ()", ""},
		"a grant":       {"CREATE ROLE r", "ALTER ROLE admin SET lock_timeout = '1h'", "GRANT r TO admin", ""},
		"a demotion":    {"CREATE ROLE r SUPERUSER; SET ROLE r", "ALTER ROLE r NOSUPERUSER", "CREATE ROLE s", "42501"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, "east").start().awaitReady()
			second := n.openSession(each.setUp, "BEGIN")
			first := n.openSession("BEGIN", each.first)
			var waiting sync.WaitGroup
			waiting.Go(func() { second.ends(each.second, each.wantCode) })
			time.Sleep(time.Second) // if the second is later than that, the test only shows less
			first.ends("COMMIT", "")
			waiting.Wait()
		})
	}
}
