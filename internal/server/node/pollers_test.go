package node

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/knownbug"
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
			ok(t, pollBesideAWriter(t, 3, lock, c.lock, c.value, c.mark, "BEGIN; %s; ROLLBACK"))
		})
	}
}

func TestAMarkHoldsThoughItsAdvisoryLockIsUndone(t *testing.T) {
	const lock, poll = "SELECT pg_advisory_xact_lock(1)", "BEGIN; SAVEPOINT s; %s; ROLLBACK TO s; COMMIT"
	t.Run("ROLLBACK", func(t *testing.T) {
		ok(t, pollBesideAWriter(t, 3, lock, lock, "DEFAULT", lastEvent, "BEGIN; %s; ROLLBACK"))
	})
	t.Run("ROLLBACK TO", func(t *testing.T) {
		knownbug.Expect(t, "TV1", pollBesideAWriter(t, 300, lock, lock, "DEFAULT", lastEvent, poll))
	})
}

// pollBesideAWriter takes a mark under a lock, while a slow writer has drawn a value under it. It reports a missed event.
func pollBesideAWriter(t *testing.T, rounds int, lock, pollersLock, value, mark, transaction string) error {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES")
	poller := n.openSession()
	for round := range rounds {
		work := 600000 >> (round / 3 % 7) // on a slow machine, a writer with more does not speculate
		before := poller.integer(lastEvent)
		var writing sync.WaitGroup
		writing.Go(func() {
			writer.ends(lock+"; INSERT INTO events VALUES ("+value+"); "+nextEvent+
				fmt.Sprintf("; SELECT sum(i) AS s%d FROM generate_series(1, %d) i", round/3, work), "")
		})
		for poller.integer(lastEvent) < before+1 && !t.Failed() {
		}
		poll := fmt.Sprintf(transaction, pollersLock+"; "+mark+"; SELECT count(*) FROM events")
		answers, err := poller.conn.PgConn().Exec(t.Context(), poll).ReadAll()
		writing.Wait()
		ok(t, err)
		answers = slices.DeleteFunc(answers, func(r *pgconn.Result) bool { return len(r.Rows) == 0 })
		taken, seen := string(answers[len(answers)-2].Rows[0][0]), string(answers[len(answers)-1].Rows[0][0])
		if missed := poller.integer("SELECT count(*) - " + seen + " FROM events WHERE id <= " + taken); missed != 0 {
			return fmt.Errorf("the poller has missed %d of the events up to its mark", missed)
		}
	}
	return nil
}
