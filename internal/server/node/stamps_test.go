package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// The balance keeps coming back to what it was, so a run that is validated only by value outlasts later postings.
func TestTimesRiseWithARunningBalanceThatComesBack(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("CREATE TABLE entries (at timestamptz DEFAULT clock_timestamp(), amount int, balance int)")
	var posting sync.WaitGroup
	for i := range 8 {
		s := n.openSession()
		posting.Go(func() {
			for j := range 40 {
				post := fmt.Sprintf(`WITH row AS (UPDATE rows SET v = v + %d WHERE id = 1 RETURNING v)
					INSERT INTO entries (amount, balance) SELECT %[1]d, v FROM row`, (i+j)%2*2-1)
				_, _ = s.conn.Exec(t.Context(), post) // one that fails leaves no entry
			}
		})
	}
	posting.Wait()
	n.expect(`SELECT count(*) > 100 AND bool_and(balance = before + amount)
		FROM (SELECT *, lag(balance) OVER (ORDER BY at) AS before FROM entries) e`, "t")
}

const createStamps = "CREATE TABLE stamps (at timestamptz DEFAULT clock_timestamp(), note text)"

const pollStamps = "SELECT coalesce(max(at), $1), count(*) + $2 FROM stamps WHERE at > $1"

// endsInTurn sends statements one by one, up to the first that fails. It is as ends, for the last that it has sent.
func (s openSession) endsInTurn(wantCode string, statements ...string) {
	s.t.Helper()
	code := ""
	for i := 0; i < len(statements) && code == ""; i++ {
		_, code = s.try(statements[i])
	}
	if code != wantCode {
		s.t.Errorf("%q ended with %q, and not with %q", statements, code, wantCode)
	}
}

// As in PostgreSQL the second transaction waits for the first, and then reads the clock.
func TestAdditionsCommitInTheOrderOfTheirClocks(t *testing.T) {
	for _, clock := range []string{"DEFAULT", "timeofday()::timestamptz", "statement_timestamp()"} {
		t.Run(clock, func(t *testing.T) {
			const add = "UPDATE rows SET v = v + 1 WHERE id = 1"
			stamp := func(note string) string { return fmt.Sprintf("INSERT INTO stamps VALUES (%s, '%s')", clock, note) }
			n := nodeWithRows(t)
			first := n.openSession(createStamps, "BEGIN", add, stamp("first"))
			n.openSession("SET lock_timeout = '300ms'", "BEGIN").endsInTurn("55P03", add, stamp("impatient"))
			second := n.openSession("BEGIN")
			var waiting sync.WaitGroup
			waiting.Go(func() { second.endsInTurn("", add, stamp("second")) })
			time.Sleep(300 * time.Millisecond) // if the second is later than that, the test only shows less
			first.ends(stamp("first"), "")
			first.ends("COMMIT", "")
			waiting.Wait()
			second.ends("COMMIT", "")
			n.expect("SELECT string_agg(note, ' ' ORDER BY at) FROM stamps", "first first second")
		})
	}
}

// In PostgreSQL the second transaction would wait for the first, and here time out.
func TestAdditionsCommitInTheOrderOfTheStatementTimesOfTheirRoutines(t *testing.T) {
	const add = "UPDATE rows SET v = v + 1 WHERE id = 1"
	for name, stamp := range map[string]string{
		"function":           "INSERT INTO stamps VALUES (stamp())",
		"dynamic":            "INSERT INTO stamps VALUES (hidden())",
		"trigger":            "INSERT INTO fires VALUES (1)",
		"trigger in a block": "DO 'BEGIN INSERT INTO fires VALUES (1); END'",
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			first := n.openSession(createStamps, createStampers, "BEGIN", add, stamp)
			n.openSession("SET lock_timeout = '300ms'", "BEGIN").endsInTurn("55P03", add, stamp, "COMMIT")
			second := n.openSession("BEGIN")
			var waiting sync.WaitGroup
			waiting.Go(func() { second.endsInTurn("", add, stamp) })
			time.Sleep(300 * time.Millisecond) // if the second is later than that, the test only shows less
			first.ends("INSERT INTO stamps (note) VALUES ('between')", "")
			first.ends("COMMIT", "")
			waiting.Wait()
			second.ends("COMMIT", "")
			n.expect("SELECT string_agg(coalesce(note, '-'), ' ' ORDER BY at) FROM stamps", "- between -")
		})
	}
}

const createStampers = `
	CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN statement_timestamp(); END';
	CREATE FUNCTION hidden(OUT t timestamptz) LANGUAGE plpgsql
		AS $$BEGIN EXECUTE 'SELECT statement_' || 'timestamp()' INTO t; END$$;
	CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO stamps VALUES (statement_timestamp()); RETURN NEW; END';
	CREATE TABLE fires (n int);
	CREATE TRIGGER fire AFTER INSERT ON fires FOR EACH ROW EXECUTE FUNCTION fire()`

func TestAStatementAndItsRoutinesHaveOneTimeThatIsNotAfterItsClock(t *testing.T) {
	s := nodeWithRows(t).openSession(createStamps, createStampers, "BEGIN", "UPDATE rows SET v = v + 1 WHERE id = 1")
	for _, query := range []string{
		"SELECT clock_timestamp() >= hidden()",
		"SELECT count(DISTINCT hidden()) = 1 FROM generate_series(1, 100)",
		"SELECT clock_timestamp() - stamp() >= '10ms' FROM pg_sleep(0.02)",
	} {
		var holds bool
		ok(t, s.conn.QueryRow(t.Context(), query).Scan(&holds))
		if !holds {
			t.Errorf("%s is false", query)
		}
	}
}

// keepPosting is keepWriting for clients that each send one of some whole transactions.
func keepPosting(n *testNode, postings []string, poll func()) {
	keepWriting(n, func(s openSession, client int) {
		_, _ = s.conn.Exec(n.t.Context(), postings[client%len(postings)]) // one that fails leaves nothing
	}, poll)
}

// keepWriting has eight clients write thirty times each. It calls poll until they have stopped, and then once more.
func keepWriting(n *testNode, write func(s openSession, client int), poll func()) {
	var writers sync.WaitGroup
	var running atomic.Int32
	for i := range 8 {
		s := n.openSession()
		running.Add(1)
		writers.Go(func() {
			defer running.Add(-1)
			for range 30 {
				write(s, i)
			}
		})
	}
	defer writers.Wait()
	for more := true; more; {
		more = running.Load() > 0
		poll()
	}
}

// dawdle is work of a random length, during which a transaction that has read the clock can be overtaken.
const dawdle = "; SELECT count(*) FROM generate_series(1, (random() * 50000)::int)"

// Writers lock a row and then insert a stamp. A reader that asks only for later times must miss none.
func TestAReaderThatPollsForLaterTimesMissesNone(t *testing.T) {
	const insert = "; INSERT INTO stamps DEFAULT VALUES" + dawdle
	const lock, add = "SELECT FROM rows WHERE id = 1 FOR UPDATE", "UPDATE rows SET v = v + 1 WHERE id = 1"
	const upsert = "INSERT INTO rows VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = rows.v + 1"
	const share = "SELECT FROM rows WHERE id = 1 FOR SHARE"
	for name, c := range map[string]struct {
		postings   []string
		beforePoll string
	}{
		"locks":     {postings: []string{lock + insert}},
		"additions": {postings: []string{add + insert}},
		"upserts":   {postings: []string{upsert + insert, upsert + " WHERE rows.v < 0" + insert}},
		"a mixture": {postings: []string{lock + insert, add + insert, "UPDATE rows SET v = 0 WHERE id + 0 = 1" + insert}},
		"sharers":   {postings: []string{share + insert, share + insert, lock + insert}, beforePoll: lock},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			reader := n.openSession(createStamps)
			var last time.Time
			var seen, all int64
			keepPosting(n, c.postings, func() {
				reader.ends("BEGIN;"+c.beforePoll, "")
				ok(t, reader.conn.QueryRow(t.Context(), pollStamps, last, seen).Scan(&last, &seen))
				reader.ends("COMMIT", "")
			})
			ok(t, reader.conn.QueryRow(t.Context(), "SELECT count(*) FROM stamps").Scan(&all))
			if seen != all || all < 100 {
				t.Errorf("the reader has seen %d of %d stamps", seen, all)
			}
		})
	}
}

// PostgreSQL computes the new row again after it has waited for the lock.
func TestTheTimeThatAnAdditionStoresInItsRowNeverFalls(t *testing.T) {
	const set = " SET v = stamped.v + 1, at = clock_timestamp()"
	n := nodeWithRows(t)
	reader := n.openSession("CREATE TABLE stamped (id int PRIMARY KEY, v int, at timestamptz)",
		"INSERT INTO stamped VALUES (1, 0, now())")
	var last time.Time
	postings := []string{
		"UPDATE stamped" + set + " WHERE id = 1" + dawdle,
		"INSERT INTO stamped VALUES (1) ON CONFLICT (id) DO UPDATE" + set + dawdle,
	}
	keepPosting(n, postings, func() {
		var at time.Time
		ok(t, reader.conn.QueryRow(t.Context(), "SELECT at FROM stamped WHERE id = 1").Scan(&at))
		if at.Before(last) && !t.Failed() {
			t.Errorf("the time has fallen from %v to %v", last, at)
		}
		last = at
	})
	n.expect("SELECT v > 100 FROM stamped", "t")
}

// In PostgreSQL each statement of a pipeline has a time of its own, which is taken once the one before it has ended.
func TestAReaderThatPollsForLaterStatementTimesMissesNone(t *testing.T) {
	n := nodeWithRows(t)
	reader := n.openSession(createStamps)
	var last time.Time
	var seen, all int64
	post := func(s openSession, _ int) {
		var batch pgx.Batch
		batch.Queue("UPDATE rows SET v = v + 1 WHERE id = 1")
		batch.Queue("INSERT INTO stamps VALUES (statement_timestamp())")
		batch.Queue(dawdle[1:])
		_ = s.conn.SendBatch(t.Context(), &batch).Close() // one that fails leaves nothing
	}
	keepWriting(n, post, func() { ok(t, reader.conn.QueryRow(t.Context(), pollStamps, last, seen).Scan(&last, &seen)) })
	ok(t, reader.conn.QueryRow(t.Context(), "SELECT count(*) FROM stamps").Scan(&all))
	if seen != all || all < 100 {
		t.Errorf("the reader has seen %d of %d stamps", seen, all)
	}
}
