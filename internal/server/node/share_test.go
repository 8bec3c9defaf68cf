package node

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const shareRow = "SELECT FROM rows WHERE id = 1 FOR SHARE"

func TestForShareKeepsOutThoseThatLockButNotThoseThatShare(t *testing.T) {
	for name, share := range map[string]string{"by key": shareRow, "by a scan": "SELECT FROM rows WHERE id + 0 = 1 FOR SHARE"} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			const insert = "INSERT INTO events DEFAULT VALUES"
			first := n.openSession(createEvents, "BEGIN", share, insert)
			n.openSession("BEGIN", share, insert, "COMMIT", share+";"+insert)
			other := n.openSession()
			other.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "55P03")
			other.ends("SET LOCAL lock_timeout = '100ms'; DELETE FROM rows WHERE id = 1", "55P03")
			other.ends("SELECT FROM rows WHERE id = 2 FOR UPDATE NOWAIT", "")
			first.ends("UPDATE rows SET v = v + 1 WHERE id = 1", "")
			first.ends("COMMIT", "")
			other.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE", "")
		})
	}
}

func TestForShareWaitsForAWriterAndShowsItsRow(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE", "UPDATE rows SET v = 77 WHERE id = 1")
	sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2")
	var waiting sync.WaitGroup
	waiting.Go(func() { sharer.ends("INSERT INTO events (note) SELECT v FROM rows WHERE id = 1 FOR SHARE", "") })
	time.Sleep(300 * time.Millisecond) // if the sharer is later than that, the test only shows less
	writer.ends("COMMIT", "")
	waiting.Wait()
	sharer.ends("COMMIT", "")
	n.expect("SELECT note FROM events", "77")
}

// A sharer must not be given the row as it was before its lock. It starts again if it can, and otherwise fails.
func TestASharerIsNeverGivenAnOutdatedRow(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("ALTER TABLE rows ADD note text")
	for _, clause := range []string{"FOR SHARE", "FOR SHARE NOWAIT", "FOR KEY SHARE"} {
		for earlier, want := range map[string]string{
			"SELECT * FROM rows WHERE id = 2":     "40001",
			"SELECT v FROM rows WHERE id = 2":     "40001",
			"SELECT sum(v) FROM rows":             "40001",
			"SELECT * FROM rows WHERE id = 1":     "40001",
			"SELECT pg_export_snapshot()":         "40001",
			"SELECT * FROM rows WHERE id = 3":     "",
			"UPDATE rows SET v = 0 WHERE id = 50": "",
		} {
			sharer.endsInTurn("", "BEGIN", earlier)
			change := "UPDATE rows SET v = v + 1 WHERE id IN (1, 2)"
			if clause == "FOR KEY SHARE" { // for which a mere payment is no holder of the lock
				change = "SELECT FROM rows WHERE id = 2 FOR UPDATE; " + change
			}
			n.openSession(change)
			now := n.openSession().integer("SELECT v FROM rows WHERE id = 2")
			locking := "SELECT v FROM rows WHERE id = 2 " + clause
			if want != "" {
				sharer.ends(locking, want)
			} else if got := sharer.integer(locking); got != now {
				t.Errorf("after %s, %s gave %d, and not %d", earlier, clause, got, now)
			}
			sharer.ends("ROLLBACK", "")
		}
	}
}

// A mere payment need not fail FOR KEY SHARE, which it does not in PostgreSQL. But the sharer must never get the old balance.
func TestAKeySharerIsNeverGivenTheBalanceBeforeAPayment(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("ALTER TABLE rows ADD note text")
	for earlier, mayFail := range map[string]bool{
		"SELECT * FROM rows WHERE id = 2":     true,
		"SELECT v FROM rows WHERE id = 2":     true,
		"SELECT sum(v) FROM rows":             true,
		"SELECT * FROM rows WHERE id = 1":     true,
		"SELECT pg_export_snapshot()":         true,
		"SELECT * FROM rows WHERE id = 3":     false,
		"UPDATE rows SET v = 0 WHERE id = 50": false,
	} {
		sharer.endsInTurn("", "BEGIN", earlier)
		n.run("UPDATE rows SET v = v + 1 WHERE id IN (1, 2)")
		now := n.openSession().integer("SELECT v FROM rows WHERE id = 2")
		var got int64
		err := sharer.conn.QueryRow(t.Context(), "SELECT v FROM rows WHERE id = 2 FOR KEY SHARE").Scan(&got)
		refusal, refused := errors.AsType[*pgconn.PgError](err)
		if excused := mayFail && refused && refusal.Code == "40001"; !excused && (err != nil || got != now) {
			t.Errorf("after %s, the sharer got %d and %v, and not %d", earlier, got, err, now)
		}
		sharer.ends("ROLLBACK", "")
	}
}

// What a sharer has read before its lock may have changed. That fails it only if it goes on to read something that has.
func TestASharerThatCannotMoveUpReadsOnlyWhatIsUnchanged(t *testing.T) {
	n := nodeWithRows(t)
	for read, want := range map[string]string{
		"SELECT * FROM rows WHERE id = 4":                  "",
		"SELECT v FROM rows WHERE id BETWEEN 4 AND 9":      "",
		"SELECT * FROM rows WHERE id = 1":                  "40001",
		"SELECT * FROM rows WHERE id = 2":                  "40001",
		"SELECT sum(v) FROM rows WHERE id BETWEEN 2 AND 9": "40001",
	} {
		sharer := n.openSession("BEGIN", "SELECT * FROM rows WHERE id = 1")
		n.run("UPDATE rows SET v = v + 1 WHERE id IN (1, 2)")
		sharer.endsInTurn(want, "SELECT FROM rows WHERE id = 3 FOR SHARE", read, "COMMIT")
	}
}

// The writers share a row and then insert an event. A reader that locks the row asks only for higher ids.
func TestAReaderThatLocksOutSharersMissesNoId(t *testing.T) {
	n := nodeWithRows(t)
	reader := n.openSession(createEvents)
	const post = shareRow + "; INSERT INTO events DEFAULT VALUES"
	var writers sync.WaitGroup
	var running atomic.Int32
	for i := range 8 {
		s := n.openSession()
		running.Add(1)
		writers.Go(func() {
			defer running.Add(-1)
			for range 30 {
				for _, sql := range [][]string{{post}, {"BEGIN", post, "COMMIT"}}[i%2] {
					_, _ = s.conn.Exec(t.Context(), sql) // one that fails leaves no event
				}
			}
		})
	}
	defer writers.Wait()
	var last, seen int64
	for more := true; more; {
		more = running.Load() > 0
		reader.ends("BEGIN; SELECT FROM rows WHERE id = 1 FOR UPDATE", "")
		const poll = "SELECT coalesce(max(id), $1), count(*) + $2 FROM events WHERE id > $1"
		ok(t, reader.conn.QueryRow(t.Context(), poll, last, seen).Scan(&last, &seen))
		reader.ends("ROLLBACK", "")
	}
	var all int64
	ok(t, reader.conn.QueryRow(t.Context(), "SELECT count(*) FROM events").Scan(&all))
	if seen != all || all < 100 {
		t.Errorf("the reader has seen %d of %d events", seen, all)
	}
}

func TestForShareThatDoesNotWaitPassesOnlySharers(t *testing.T) {
	n := nodeWithRows(t)
	other := n.openSession()
	for holds, passes := range map[string]bool{
		shareRow:                  true,
		shareRow + " NOWAIT":      true,
		shareRow + " SKIP LOCKED": true,
		"SELECT FROM rows WHERE id = 1 FOR UPDATE": false,
		"UPDATE rows SET v = v + 1 WHERE id = 1":   false,
	} {
		other.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE; UPDATE rows SET v = 0 WHERE id = 1", "") // all earlier locks are gone
		holder := n.openSession("BEGIN", holds)
		code, shown := "55P03", "2"
		if passes {
			code, shown = "", "1 2"
			other.ends(shareRow, "")
			other.ends("SELECT FROM rows WHERE id = 1 FOR KEY SHARE NOWAIT", "")
			other.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "55P03")
		}
		other.ends(shareRow+" NOWAIT", code)
		n.expect(`SELECT string_agg(id::text, ' ' ORDER BY id) FROM (SELECT id FROM rows WHERE id <= 2 FOR SHARE SKIP LOCKED) r`, shown)
		holder.ends("ROLLBACK", "")
		other.ends(shareRow+" NOWAIT", "")
	}
}

// It answers for the rows that it has returned, and not for those that it has skipped.
func TestASharerDoesNotFailForARowThatItHasSkipped(t *testing.T) {
	for changed, code := range map[string]string{"1": "", "2": "55P03"} {
		t.Run(changed, func(t *testing.T) {
			n := nodeWithRows(t)
			holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
			sharer := n.openSession("BEGIN")
			if tag, _ := sharer.try("SELECT FROM rows WHERE id <= 3 FOR SHARE SKIP LOCKED"); tag != "SELECT 2" {
				t.Fatalf("it has ended with %q", tag)
			}
			if code != "" {
				holder.ends("SET lock_timeout = '200ms'", "")
			}
			holder.ends("UPDATE rows SET v = v + 1 WHERE id = "+changed, code)
			holder.ends("COMMIT", "")
			sharer.ends("INSERT INTO rows VALUES (0, 0)", "")
			sharer.ends("COMMIT", "")
		})
	}
}

// Nobody has the rows locked, so they must not be skipped. They are shown as they are now, or else the statement fails.
func TestASharerDoesNotSkipARowThatHasOnlyChanged(t *testing.T) {
	const sum = "SELECT sum(v) FROM (SELECT v FROM rows WHERE id <= 2 FOR SHARE SKIP LOCKED) r"
	n := nodeWithRows(t)
	outdated := n.openSession("BEGIN", "SELECT * FROM rows WHERE id = 3")
	sharer := n.openSession("BEGIN", "SELECT * FROM rows WHERE id = 4")
	n.openSession("UPDATE rows SET v = 10 WHERE id <= 3")
	outdated.ends(sum, "40001")
	if got := sharer.integer(sum); got != 20 {
		t.Errorf("the rows add up to %d", got)
	}
}
