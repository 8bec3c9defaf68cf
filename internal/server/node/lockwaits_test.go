package node

import (
	"fmt"
	"strings"
	"testing"
)

func TestALongWaitForALockIsRememberedWithItsBlocker(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	nodes := threeRegions(t)
	nodes[0].run("CREATE TABLE accounts (id text PRIMARY KEY); INSERT INTO accounts VALUES ('private-key')",
		"CREATE USER hog; CREATE USER app; CREATE USER stranger; GRANT ALL ON accounts TO hog, app",
		"ALTER ROLE app SET log_lock_waits = on")
	_, err := nodes[0].query("SET log_lock_waits = off", "user=app")
	fails(t, err, "SQLSTATE 42501")
	eventually(t, func() error { // a role's default takes a moment to reach another node's logins
		value, err := nodes[1].query("SHOW log_lock_waits", "user=app")
		if err == nil && value != "on" {
			return fmt.Errorf("log_lock_waits is %s", value)
		}
		return err
	})

	holder, waiter := nodes[0].connect("hog"), nodes[1].connect("app")
	_, err = holder.Exec(ctx, "BEGIN")
	ok(t, err)
	const lock, remove = "SELECT FROM accounts WHERE id = $1 FOR UPDATE", "DELETE FROM accounts WHERE id = $1"
	_, err = holder.Exec(ctx, lock, "private-key")
	ok(t, err)
	deleted := make(chan error)
	go func() {
		_, err := waiter.Exec(ctx, remove, "private-key")
		deleted <- err
	}()
	nodes[2].awaitValue("SELECT max(waited_ms) > 2500 FROM regionfast.lock_waits", "t")
	_, err = holder.Exec(ctx, "COMMIT")
	ok(t, err)
	ok(t, <-deleted)

	const history = `SELECT string_agg(concat_ws('|', pid, query, row_key, blocker_pid, blocker_usename, blocker_state,
		blocker_query), '; ') FROM regionfast.lock_waits WHERE relation::regclass::text = 'accounts'`
	waiting, holding := waiter.PgConn().PID(), holder.PgConn().PID()
	nodes[2].expect(history, fmt.Sprintf("%d|%s|private-key|%d|hog|idle in transaction|%s", waiting, remove, holding, lock))
	want := fmt.Sprintf("%d|%s|%d|hog|%[2]s", waiting, "<insufficient privilege>", holding)
	if got, err := nodes[2].query(history, "user=stranger"); err != nil || got != want {
		t.Errorf("another role sees %q, %v; want %q", got, err, want)
	}

	log := nodes[0].logged.text() + nodes[1].logged.text() + nodes[2].logged.text()
	if lines := strings.Count(log, "still waiting for a lock"); lines != 1 {
		t.Errorf("the wait is in %d lines of the log, want one", lines)
	}
	line := fmt.Sprintf("table=accounts pid=%d user=app statement=%q blocker_pid=%d", waiting, remove, holding)
	if !strings.Contains(log, line) {
		t.Errorf("no log has %q", line)
	}
	if strings.Contains(log, "private-key") {
		t.Error("the log has a parameter's value")
	}
}
