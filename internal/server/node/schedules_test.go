package node

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/kv/run"
)

// Seeded schedules of two and three sessions are compared with PostgreSQL step by step, for who waits and what each reads.
// One sends each statement by itself, in each way of running in turn. The others have transactions open. Whoever waits
// gives up, and rolls back.
//
// Every statement takes a lock, so PostgreSQL's READ COMMITTED gives what a serializable transaction must. The statements
// leave out what "Where we differ" in docs/differences.md lists.

var recordSchedules = flag.String("record-schedules", "", "record the schedules' answers from the PostgreSQL at this URL")

const (
	schedulesFile            = "testdata/schedules.txt"
	schedules, scheduleSteps = 26, 24
	firstWithTables          = 12 // from this seed on there are tableStatements, and every other schedule has two sessions
	firstWithUndoing         = 20 // from this one on there are only undoingStatements
	waited                   = "55P03"
)

var lockingStatements = []string{
	"SELECT v FROM slots WHERE id = %d FOR UPDATE",
	"SELECT v FROM slots WHERE id = %d FOR SHARE",
	"SELECT v FROM slots WHERE name = '%d' FOR UPDATE",
	"UPDATE slots SET v = v + 1 WHERE id = %d RETURNING v",
	"UPDATE slots SET v = v * 3 %% 101 WHERE id = %d RETURNING v",
	"SELECT 0 FROM pg_advisory_xact_lock(%d)",
}

// tableStatements take locks that do not keep a row from changing, so they are of rows that nobody changes.
var tableStatements = []string{
	"SELECT id FROM parents WHERE id = %d",
	"SELECT id FROM parents WHERE id = %d FOR KEY SHARE",
	"SELECT id FROM parents WHERE id = %d FOR NO KEY UPDATE",
	"SELECT id FROM parents WHERE id = %d FOR UPDATE",
	"SELECT %d FROM lock_in('parents', 'EXCLUSIVE')",
	"SELECT %d FROM lock_in('parents', 'ACCESS EXCLUSIVE')",
	"SELECT %d FROM lock_in('slots', 'EXCLUSIVE')",
}

// undoingStatements give some of their locks back, or wait for such locks. All three sessions have transactions open and
// never commit, since SKIP LOCKED may skip a row for a moment after a commit.
var undoingStatements = []string{
	"SELECT id FROM parents WHERE id = %d FOR KEY SHARE",
	"SELECT id FROM parents WHERE id = %d FOR NO KEY UPDATE",
	"SELECT count(*) FROM (SELECT FROM parents WHERE id = %d FOR UPDATE SKIP LOCKED) got",
	"SELECT coalesce((SELECT id FROM parents WHERE id >= %d ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED), -1)",
	"INSERT INTO notes VALUES (%d) RETURNING v",
	"SELECT undone('INSERT INTO notes VALUES (%d)')",
	"SELECT undone('INSERT INTO notes VALUES (%d); LOCK notes')",
	"SELECT undone('SELECT %d FROM notes')",
	"SELECT %d FROM lock_in('notes', 'SHARE ROW EXCLUSIVE')",
}

// playSchedule returns a line for each step. Only a step that is expected to wait has a timeout, so that a slow machine
// changes no answer.
func playSchedule(t *testing.T, url string, seed uint64, mayWait func(step int) bool) (lines []string) {
	var sessions [3]*pgx.Conn
	for i := range sessions {
		conn, err := pgx.Connect(t.Context(), url)
		ok(t, err)
		defer conn.Close(t.Context())
		sessions[i] = conn
	}
	run := func(who int, statement string) { openSession{t, sessions[who]}.ends(statement, "") }
	run(0, `CREATE TABLE IF NOT EXISTS slots (id int PRIMARY KEY, name text UNIQUE, v int);
		DELETE FROM slots; INSERT INTO slots SELECT i, i, 1 FROM generate_series(0, 2) i`)
	statements, players := lockingStatements, len(sessions)
	if seed >= firstWithTables {
		statements, players = slices.Concat(lockingStatements[3:], tableStatements), 2+int(seed%2)
		run(0, `CREATE TABLE IF NOT EXISTS parents (id int PRIMARY KEY);
			INSERT INTO parents VALUES (0), (1), (2) ON CONFLICT DO NOTHING;
			CREATE OR REPLACE FUNCTION lock_in(name text, mode text) RETURNS int LANGUAGE plpgsql
			AS $$BEGIN EXECUTE format('LOCK %s IN %s MODE', name, mode); RETURN 0; END$$`)
	}
	firstOpen, ends := 1, []string{"", "", "", "", "COMMIT", "ROLLBACK"}
	if seed >= firstWithUndoing {
		statements, players, firstOpen, ends[4] = undoingStatements, len(sessions), 0, ""
		run(0, `CREATE TABLE IF NOT EXISTS notes (v int);
			CREATE OR REPLACE FUNCTION undone(work text) RETURNS int LANGUAGE plpgsql
			AS $$BEGIN EXECUTE work; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN 0; END$$`)
	}
	for who := firstOpen; who < len(sessions); who++ {
		run(who, "BEGIN")
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for step := range scheduleSteps {
		who := random.IntN(players)
		statement := fmt.Sprintf(statements[random.IntN(len(statements))], random.IntN(3))
		end := ends[random.IntN(len(ends))]
		run(who, "SET lock_timeout = 0")
		if mayWait(step) {
			run(who, "SET lock_timeout = 100")
		}
		var value int
		err := sessions[who].QueryRow(t.Context(), statement).Scan(&value)
		answer := fmt.Sprint(value)
		if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
			answer, end = refusal.Code, "ROLLBACK"
		} else {
			ok(t, err)
		}
		if who >= firstOpen && end != "" {
			run(who, end)
			run(who, "BEGIN")
			answer += "; " + end
		}
		lines = append(lines, fmt.Sprintf("seed %d, session %d: %s => %s", seed, who, statement, answer))
	}
	for who := firstOpen; who < len(sessions); who++ {
		run(who, "COMMIT")
	}
	if seed >= firstWithTables {
		run(0, "BEGIN") // this waits until those commits have released their rows
		run(0, "SELECT FROM parents FOR UPDATE")
		run(0, "ROLLBACK")
	}
	return lines
}

func TestSchedulesOfLocksGoAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	if *recordSchedules != "" {
		var lines []string
		for seed := range uint64(schedules) {
			lines = append(lines, playSchedule(t, *recordSchedules, seed, func(int) bool { return true })...)
		}
		ok(t, os.WriteFile(schedulesFile, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
	recorded, err := os.ReadFile(schedulesFile)
	ok(t, err)
	for name, way := range map[string]struct {
		protocol, groups string
		mode             *run.Mode
	}{
		"simple": {"simple_protocol", "on", nil}, "prepared": {"cache_statement", "off", nil}, // these speculate
		"locking": {"cache_statement", "off", new(run.Locking)}, "assuming": {"cache_statement", "off", new(run.Assuming)},
		"in groups": {"cache_statement", "on", new(run.Member)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, "east")
			n.way = way.mode
			n.start().awaitReady()
			n.run("ALTER SYSTEM SET regionfast.group_commit = " + way.groups)
			url := "postgres://admin@" + n.SQL + "/regionfast?statement_timeout=40s&default_query_exec_mode=" + way.protocol
			for seed := range uint64(schedules) {
				want := strings.Split(string(recorded), "\n")[seed*scheduleSteps:]
				mayWait := func(step int) bool { return strings.Contains(want[step], waited) }
				for step, got := range playSchedule(t, url, seed, mayWait) {
					if got != want[step] {
						t.Errorf("PostgreSQL has:\n%s\nbut the last is:\n%s", strings.Join(want[:step+1], "\n"), got)
						break
					}
				}
			}
		})
	}
}
