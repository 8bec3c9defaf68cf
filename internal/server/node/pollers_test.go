package node

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The poller has a snapshot in which the second id has committed, and the first has not.
func TestALockShowsWhatItsEarlierHoldersHaveCommitted(t *testing.T) {
	const share, lock = "SELECT FROM rows WHERE id = 1 FOR SHARE", "SELECT FROM rows WHERE id = 1 FOR UPDATE"
	const advisory = "SELECT pg_advisory_xact_lock(1)"
	const scan, lookUp = "SELECT count(*) FROM events", "SELECT count(*) FROM events WHERE id IN (1, 2)"
	n := nodeWithRows(t)
	for name, c := range map[string]struct{ writer, begin, poller, poll string }{
		"sharers":            {share, "BEGIN", lock, scan},
		"by key":             {share, "BEGIN", lock, lookUp},
		"lockers":            {lock, "BEGIN", lock, scan},
		"the poller shares":  {lock, "BEGIN", share, scan},
		"read only":          {advisory, "BEGIN READ ONLY", advisory, scan},
		"the session's lock": {advisory, "BEGIN", "SELECT pg_advisory_lock(1)", scan},
	} {
		n.openSession("DROP TABLE IF EXISTS events", createEvents)
		slow := n.openSession("BEGIN", c.writer, "INSERT INTO events DEFAULT VALUES")
		poller := n.openSession("INSERT INTO events DEFAULT VALUES", c.begin, "SELECT FROM rows WHERE id = 2")
		slow.ends("COMMIT", "")
		poller.ends(c.poller, "")
		if seen := poller.integer(c.poll); seen != 2 {
			t.Errorf("%s: the poller has seen %d of 2 events", name, seen)
		}
		poller.ends("COMMIT; SELECT pg_advisory_unlock_all()", "")
	}
}

// A writer that is sent whole has no real lock. Its sum gives the poller time to come and go.
func TestNoRowCommitsBehindAMarkThatWasTakenUnderItsLock(t *testing.T) {
	const lock, share = "SELECT FROM rows WHERE id = 1 FOR UPDATE", "SELECT FROM rows WHERE id = 1 FOR SHARE"
	const clock = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint"
	for name, c := range map[string]struct{ lock, value, mark, end string }{
		"last_value":  {lock, "DEFAULT", lastEvent, "COMMIT"},
		"rolled back": {lock, "DEFAULT", lastEvent, "ROLLBACK"},
		"shared":      {share, "DEFAULT", lastEvent, "COMMIT"},
		"nextval":     {lock, "DEFAULT", nextEvent, "COMMIT"},
		"the clock":   {lock, clock, "SELECT " + clock, "COMMIT"},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			writer := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES")
			poller := n.openSession()
			const below = "SELECT count(*) FROM events WHERE id <= $1"
			for range 4 {
				before := poller.integer(lastEvent)
				var writing sync.WaitGroup
				writing.Go(func() {
					writer.ends(lock+"; INSERT INTO events VALUES ("+c.value+"); "+nextEvent+
						"; SELECT sum(i) FROM generate_series(1, 600000) i", "")
				})
				for poller.integer(lastEvent) < before+1 && !t.Failed() {
				}
				poller.ends("BEGIN", "")
				poller.ends(c.lock, "")
				mark := poller.integer(c.mark)
				seen := poller.integer(below, mark)
				poller.ends(c.end, "")
				writing.Wait()
				if all := poller.integer(below, mark); all != seen {
					t.Fatalf("the poller has seen %d of the %d events up to its mark", seen, all)
				}
			}
		})
	}
}

func TestAMarkHoldsThoughItsPollerIsSentWholeAndRollsBack(t *testing.T) {
	const lock, update = "SELECT FROM rows WHERE id = 1 FOR UPDATE", "UPDATE rows SET v = v + 1 WHERE id = 1"
	const clock = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint"
	for name, c := range map[string]struct{ lock, value, mark string }{
		"last_value": {lock, "DEFAULT", lastEvent},
		"shared":     {"SELECT FROM rows WHERE id = 1 FOR SHARE", "DEFAULT", lastEvent},
		"an update":  {update, "DEFAULT", lastEvent},
		"nextval":    {lock, "DEFAULT", nextEvent},
		"the clock":  {lock, clock, "SELECT " + clock},
	} {
		t.Run(name, func(t *testing.T) {
			pollBesideAWriter(t, lock, c.value, c.mark, "BEGIN; "+c.lock+"; SELECT poll(); ROLLBACK")
		})
	}
}

func TestAMarkHoldsThoughItsLockIsGivenUpEarly(t *testing.T) {
	const advisory, row = "SELECT pg_advisory_xact_lock(1)", "SELECT FROM rows WHERE id = 1 FOR UPDATE"
	const undone = "SAVEPOINT s; %s; SELECT poll(); ROLLBACK TO s; "
	for name, c := range map[string]struct{ lock, poll string }{
		"ROLLBACK":                {advisory, "BEGIN; %s; SELECT poll(); ROLLBACK"},
		"ROLLBACK TO":             {advisory, "BEGIN; " + undone + "COMMIT"},
		"both":                    {advisory, "BEGIN; " + undone + "ROLLBACK"},
		"in pieces":               {advisory, "BEGIN|SAVEPOINT s|%s|SELECT poll()|ROLLBACK TO s|COMMIT"},
		"and then a write":        {advisory, "BEGIN|" + undone + "UPDATE rows SET v = 0 WHERE id = 2|COMMIT"},
		"read only":               {advisory, "BEGIN READ ONLY|" + undone + "COMMIT"},
		"read only, ROLLBACK":     {advisory, "BEGIN READ ONLY|%s|SELECT poll()|ROLLBACK"},
		"an error":                {advisory, "BEGIN|SAVEPOINT s|%s|SELECT poll()|SELECT fail()|ROLLBACK TO s|COMMIT"},
		"an error, ROLLBACK":      {row, "BEGIN|%s|SELECT poll()|SAVEPOINT s|SELECT fail() FROM rows|ROLLBACK TO s|ROLLBACK"},
		"a failed statement":      {row, "BEGIN|SAVEPOINT s|SELECT poll(true) FROM (%s) r|ROLLBACK TO s|COMMIT"},
		"a handler":               {advisory, "BEGIN|DO $d$BEGIN PERFORM run($$%s$$), poll(), fail(); EXCEPTION WHEN raise_exception THEN END$d$|COMMIT"},
		"a procedure's ROLLBACK":  {advisory, "DO $d$BEGIN PERFORM run($$%s$$), poll(); ROLLBACK; END$d$"},
		"the session's lock ends": {advisory, "SELECT pg_advisory_lock(1)%.0s|SELECT poll()|SELECT pg_advisory_unlock(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			pollBesideAWriter(t, c.lock, "DEFAULT", lastEvent, fmt.Sprintf(c.poll, c.lock))
		})
	}
}

// Each return leaves the lock's place behind, and that must not refuse the values that are drawn afterwards.
func TestAWriterCommitsUnderALockThatItHasOftenUndone(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "BEGIN")
	writer.ends(`DO $$BEGIN FOR i IN 1..20 LOOP BEGIN
		PERFORM pg_advisory_xact_lock(1);
		INSERT INTO events (note) VALUES (clock_timestamp());
		IF i < 20 THEN RAISE 'again'; END IF;
	EXCEPTION WHEN raise_exception THEN END; END LOOP; END$$`, "")
	writer.ends("COMMIT", "")
	if count := writer.integer("SELECT count(*) FROM events"); count != 1 {
		t.Fatalf("there are %d events", count)
	}
}

// pollBesideAWriter has a poller call poll(), while a slow writer has drawn a value under its lock. Bars divide the
// poller's messages. The mark and the count come as a notice, or as the text of an error.
func pollBesideAWriter(t *testing.T, lock, value, mark, poll string) {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES",
		"CREATE FUNCTION run(s text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE s; END$$",
		"CREATE FUNCTION fail() RETURNS void LANGUAGE plpgsql AS $$BEGIN RAISE 'failed'; END$$",
		`CREATE FUNCTION poll(fails bool = false) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE mark bigint := (`+mark+`); polled text := mark || ' ' || (SELECT count(*) FROM events);
		BEGIN IF fails THEN RAISE no_data_found USING MESSAGE = polled; END IF; RAISE NOTICE '%', polled; END$$`)
	var polled string
	config := writer.conn.Config()
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { polled = notice.Message }
	conn, err := pgx.ConnectConfig(t.Context(), config)
	ok(t, err)
	defer conn.Close(t.Context())
	poller := openSession{t, conn}
	const maxRefusals = 10
	for round, refusals := 0, 0; round < 3; {
		work := 600000 >> (2 * round) // on a slow machine, a writer with more does not speculate
		before := poller.integer(lastEvent)
		written := writer.later("BEGIN; " + lock + "; INSERT INTO events VALUES (" + value + "); " + nextEvent +
			fmt.Sprintf("; SELECT sum(i) AS s%d FROM generate_series(1, %d) i; COMMIT", round, work))
		for poller.integer(lastEvent) == before && len(written) == 0 {
		}
		polled = ""
		isRefused := false
		for message := range strings.SplitSeq(poll, "|") {
			_, err := conn.Exec(t.Context(), message)
			if raised, is := errors.AsType[*pgconn.PgError](err); is && raised.Code == "P0002" {
				polled = raised.Message
			} else if is && raised.Code == "40001" && message == "COMMIT" && strings.Contains(poll, "UPDATE") {
				isRefused = true // rightly, if the writer has got the lock and committed since the count
			} else if err != nil && (!is || raised.Code != "P0001") {
				t.Errorf("%s: %v", message, err)
			}
		}
		expectCommits(t, written)
		taken, seen, _ := strings.Cut(polled, " ")
		if missed := poller.integer("SELECT count(*) - " + seen + " FROM events WHERE id <= " + taken); missed != 0 {
			t.Fatalf("the poller has missed %d of the events up to its mark", missed)
		}
		if !isRefused {
			round++
		} else if refusals++; refusals == maxRefusals || poller.integer("SELECT count(*) - "+seen+" FROM events") == 0 {
			t.Fatalf("the poller has got 40001 %d times", refusals)
		}
	}
}
