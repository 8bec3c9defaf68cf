package node

import (
	"sync"
	"testing"
	"time"
)

const createEvents = "CREATE TABLE events (id bigserial PRIMARY KEY, note text)"

// Writers lock a row and then insert an event. A reader that asks only for higher ids must miss none.
func TestAReaderThatPollsForHigherIdsMissesNone(t *testing.T) {
	const lock, add = "SELECT FROM rows WHERE id = 1 FOR NO KEY UPDATE;", "UPDATE rows SET v = v + 1 WHERE id = 1;"
	const insert = "INSERT INTO events DEFAULT VALUES"
	for name, postings := range map[string][]string{
		"locks":     {lock + insert},
		"additions": {add + insert},
		"a mixture": {lock + insert, add + insert, "UPDATE rows SET v = 0 WHERE id = 1;" + insert, `
			WITH row AS (UPDATE rows SET v = v + 1 WHERE id + 0 = 1 RETURNING v) INSERT INTO events (note) SELECT v FROM row`},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			reader := n.openSession(createEvents)
			var last, seen int64
			keepPosting(n, postings, func() {
				const poll = "SELECT coalesce(max(id), $1), count(*) + $2 FROM events WHERE id > $1"
				ok(t, reader.conn.QueryRow(t.Context(), poll, last, seen).Scan(&last, &seen))
			})
			var all int64
			ok(t, reader.conn.QueryRow(t.Context(), "SELECT count(*) FROM events").Scan(&all))
			if seen != all || all < 100 {
				t.Errorf("the reader has seen %d of %d events", seen, all)
			}
		})
	}
}

// Each of these statements has drawn, or has values to spare, before it waits for the row's lock.
func TestAnIdIsAboveThoseOfTheLocksLastHolder(t *testing.T) {
	for name, statement := range map[string]string{
		"a scan": `WITH row AS (UPDATE rows SET v = 0 WHERE id + 0 = 1 RETURNING v)
			INSERT INTO events (note) SELECT 'waiter' FROM row`,
		"a routine": `DO 'BEGIN
			PERFORM nextval(''events_id_seq'') FROM generate_series(1, 3);
			UPDATE rows SET v = v + 1 WHERE id = 1;
			INSERT INTO events (note) VALUES (''waiter'');
		END'`,
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			holder := n.openSession(createEvents, "BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
			waiter := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2")
			var waiting sync.WaitGroup
			waiting.Go(func() { waiter.ends(statement, "") })
			time.Sleep(time.Second) // if the waiter is later than that, the test only shows less
			holder.ends("INSERT INTO events (note) VALUES ('holder'), (NULL), (NULL)", "")
			holder.ends("COMMIT", "")
			waiting.Wait()
			waiter.ends("COMMIT", "")
			n.expect("SELECT string_agg(note, ' ' ORDER BY id) FROM events", "holder waiter")
		})
	}
}

func TestALockThatWasGivenUpOrdersNoIds(t *testing.T) {
	n := nodeWithRows(t)
	const post = "SELECT pg_advisory_xact_lock(1); INSERT INTO events DEFAULT VALUES"
	first := n.openSession(createEvents, "BEGIN", "SAVEPOINT s", post, "ROLLBACK TO s")
	n.openSession(post)
	first.ends(post, "")
	first.ends("COMMIT", "")
}
