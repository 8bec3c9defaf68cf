package node

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/base/latency"
)

// metric returns the value of a series, which is named with its labels. It is -1 if there is none.
func (n *testNode) metric(series string) float64 {
	_, page := get(plainClient, "http://"+n.HTTP+"/metrics")
	for line := range strings.Lines(page) {
		if text, found := strings.CutPrefix(line, "regionfast_"+series+" "); found {
			value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
			ok(n.t, err)
			return value
		}
	}
	return -1
}

func (n *testNode) awaitMetric(series string, lowest, highest float64) {
	n.t.Helper()
	eventually(n.t, func() error {
		if got := n.metric(series); got < lowest || got > highest {
			return fmt.Errorf("%s is %v, and not from %v to %v", series, got, lowest, highest)
		}
		return nil
	})
}

func TestMetricsCountSessionsErrorsAndStatements(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN")
	s := n.openSession("SELECT pg_sleep(0.2)")
	s.ends("INSERT INTO rows VALUES (1, 1)", "23505") // which runs twice
	s.ends("DO 'BEGIN PERFORM 1/v FROM (SELECT 0) z(v); EXCEPTION WHEN others THEN END'", "")
	s.ends("DO $$BEGIN RAISE SQLSTATE 'ZZ001'; END$$", "ZZ001")
	s.ends("DO $$BEGIN RAISE SQLSTATE 'ZZ002'; END$$", "ZZ002")
	n.awaitMetric(`sessions{state="idle in transaction"}`, 1, 1)
	n.awaitMetric(`sql_errors_total{sqlstate="23505"}`, 1, 1)
	n.awaitMetric(`sql_errors_total{sqlstate="22012"}`, -1, -1)
	n.awaitMetric(`sql_errors_total{sqlstate="other"}`, 2, 2)
	n.awaitMetric("statement_duration_seconds_sum", 0.2, 1e9)
	before := n.metric("statement_duration_seconds_count")
	s.ends("SELECT 1; SELECT 2", "")
	n.awaitMetric("statement_duration_seconds_count", before+1, before+1)
}

func TestSlowStatementsAreLogged(t *testing.T) {
	n := nodeWithRows(t)
	n.run("SELECT pg_sleep(0.02) AS unlogged", "CREATE ROLE clerk LOGIN")
	n.openSession("SET log_min_duration_statement = '1h'", "SELECT pg_sleep(0.02) AS unlogged")
	n.run("ALTER SYSTEM SET log_min_duration_statement = 10")
	n.awaitValue("SHOW log_min_duration_statement", "10ms")
	n.openSession("SET log_min_duration_statement = -1", "SELECT pg_sleep(0.02) AS unlogged")
	n.openSession("SET log_min_duration_statement = 0", "ALTER ROLE clerk PASSWORD 'unlogged'")
	n.openSession().ends("SET log_min_duration_statement = -2", "22023")

	clerk := openSession{t, n.connect("clerk")}
	clerk.ends("SET log_min_duration_statement = -1", "42501")
	clerk.ends("ALTER ROLE clerk SET log_min_duration_statement = -1", "42501")
	clerk.ends("SELECT pg_sleep(0.02) AS simple", "")
	n.awaitLog("AS simple")

	var named pgx.Batch
	named.Queue("SELECT pg_sleep(0.02), $1::text AS first", "unlogged")
	named.Queue("SELECT 2")
	ok(t, clerk.conn.SendBatch(t.Context(), &named).Close())
	n.awaitLog("AS first; SELECT 2")

	var unnamed pgconn.Batch
	unnamed.ExecParams("SELECT pg_sleep(0.02) AS unnamed", nil, nil, nil, nil)
	unnamed.ExecParams("SELECT 3", nil, nil, nil, nil)
	ok(t, clerk.conn.PgConn().ExecBatch(t.Context(), &unnamed).Close())
	n.awaitLog("AS unnamed; SELECT 3")
	if log := n.logged.text(); strings.Contains(log, "unlogged") {
		t.Errorf("the log has too much:\n%s", log)
	}
}

func TestASlowStatementSaysWhatItWaitedFor(t *testing.T) {
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	waiter := n.openSession("SET log_min_duration_statement = 200", "SET lock_timeout = 400", "BEGIN")
	before := n.metric(`slow_statement_seconds_total{stage="lock"}`)
	waiter.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE", "55P03")
	holder.ends("ROLLBACK", "")
	n.awaitMetric(`slow_statement_seconds_total{stage="lock"}`, before+0.2, 1e9)
	n.awaitMetric(`slow_statements_by_node_total{node_id="1"}`, 1, 1e9)
	if log := n.logged.text(); !regexp.MustCompile(`waits_ms=\S*lock:\d{3,}\S* longest_at_node=1 `).MatchString(log) {
		t.Errorf("the log does not name the lock:\n%s", log)
	}
}

func TestLongQueuesAreLoggedWithTheUpkeepBesideThem(t *testing.T) {
	var record queueRecord
	var logged logBuffer
	go record.keep(t.Context(), slog.New(slog.NewTextHandler(&logged, nil)), func() bool { return true })
	latency.Merge.Begin()
	defer latency.Merge.End()
	eventually(t, func() error {
		if record.read().all[0] == 0 {
			return errors.New("no interval has had short queues")
		}
		return nil
	})
	record.note(latency.Delays{latency.Sync: 3 * longDelay, latency.Links: time.Millisecond})
	eventually(t, func() error {
		if text := logged.text(); !regexp.MustCompile(`sync:120,links:1,.*merge:\d+`).MatchString(text) {
			return fmt.Errorf("the log has %q", text)
		}
		return nil
	})
	totals := record.read()
	if long := totals.all[1]; totals.long != (latency.Delays{latency.Sync: long}) || totals.upkeep[latency.Merge][1] != long {
		t.Errorf("the totals are %+v", totals)
	}
}
