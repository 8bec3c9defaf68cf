package session

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// creditTicket knows whether it holds a credit.
type creditTicket struct {
	kv.Ticket
	entered int
	holds   atomic.Bool
}

func (w *creditTicket) Enter(context.Context) error {
	w.entered++
	w.holds.Store(true)
	return nil
}

func (w *creditTicket) Release()  { w.holds.Store(false) }
func (w *creditTicket) End(error) { w.holds.Store(false) }

// slowClient calls wait wherever a client can keep its session waiting.
type slowClient struct {
	*recorder
	wait func()
}

func (c slowClient) Flush() error {
	c.wait()
	return c.recorder.Flush()
}

func (c slowClient) CopyIn(bool, int) (io.Reader, error) { return c, c.recorder.Flush() }

func (c slowClient) Read([]byte) (int, error) {
	c.wait()
	return 0, io.EOF
}

func TestASessionThatWaitsOutsideHoldsNoCredit(t *testing.T) {
	for _, sql := range []string{"COPY t FROM STDIN", "BEGIN; SELECT pg_sleep(1); UPDATE t SET n = n + 1 WHERE id = 1; COMMIT"} {
		faketime.Test(t, func(t *testing.T) {
			c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int)")
			ticket := &creditTicket{Ticket: c.runner.ticket}
			c.runner.ticket = ticket
			c.client = slowClient{c.out, func() { time.Sleep(time.Second) }}
			held := make(chan bool, 1)
			time.AfterFunc(time.Millisecond, func() { held <- ticket.holds.Load() })
			c.must(sql)
			if <-held || ticket.entered == 0 {
				t.Errorf("%s has held its credit, or never had one", sql)
			}
		})
	}
}

const exportedRows = 12_000

// exportable has 5 MB of rows, which are swept in pieces of so many keys, unless that is zero.
func exportable(t *testing.T, pieceKeys int) conn {
	db := memkv.New()
	db.DivideEvery(pieceKeys)
	c := connect(t, newEngine(t, db, db))
	c.engine.budget.SetLimit(1 << 30)
	c.must("CREATE TABLE t (id int PRIMARY KEY, k int, at timestamptz, memo text)", "CREATE INDEX ON t (k)",
		"CREATE TABLE few (id int PRIMARY KEY, name text)", "INSERT INTO few SELECT i, i::text FROM generate_series(0, 40) i",
		fmt.Sprintf(`INSERT INTO t SELECT i, i * 7919 %% 5003, '2020-01-01', repeat(md5(i::text), 13)
			FROM generate_series(1, %d) i`, exportedRows))
	return c
}

func TestASessionThatWaitsOutsideLetsGoOfWhatItHasReadAhead(t *testing.T) {
	for _, pieceKeys := range []int{0, 3000} {
		faketime.Test(t, func(t *testing.T) {
			c := exportable(t, pieceKeys)
			// These are what the session holds at the start of a long wait, and at its end.
			var before, after int64
			pause := func() {
				if before == 0 {
					before = c.account.Held()
					time.Sleep(time.Second)
					synctest.Wait()
					after = c.account.Held()
				}
			}
			check := func(what string) {
				if before < 256<<10 || after != 0 {
					t.Errorf("with pieces of %d, %s held %d bytes, and then %d", pieceKeys, what, before, after)
				}
				before = 0
			}
			c.must("CREATE TABLE wide AS SELECT id, repeat(memo, 3) AS memo FROM t")
			c.must("BEGIN", "DECLARE c CURSOR FOR SELECT * FROM wide", "FETCH 10 c")
			pause()
			check("an idle cursor")
			c.expect("MOVE ALL c", fmt.Sprint("MOVE ", exportedRows-10))
			c.must("COMMIT")

			c.client = slowClient{c.out, pause}
			if got := c.ask("SELECT * FROM wide"); !strings.HasSuffix(got, fmt.Sprint("SELECT ", exportedRows)) {
				t.Errorf("the export ended with %.100s", got[max(len(got)-100, 0):])
			}
			check("an export")
		})
	}
}

func TestSheddingChangesNoAnswer(t *testing.T) {
	slowtest.Skip(t)
	queries := []string{
		"SELECT * FROM t",
		"SELECT * FROM t ORDER BY id DESC",
		"SELECT * FROM t WHERE id BETWEEN 100 AND 3000 OR id > 5000",
		"SELECT * FROM t WHERE id % 3 = 0",
		"SELECT * FROM t WHERE k < 2000 ORDER BY k",
		"SELECT * FROM t WHERE k > 4000 ORDER BY k DESC",
		"SELECT t.id, memo, name FROM t JOIN few ON few.id % 20 = t.k % 100",
		"SELECT t.id, memo, name FROM t LEFT JOIN few ON few.id = t.k",
		"SELECT id, memo, generate_series(1, 2) FROM t WHERE id < 4000",
	}
	for seed, pieceKeys := range []int{0, 1000, 7000} {
		c, random := exportable(t, pieceKeys), rand.New(rand.NewPCG(uint64(seed), 0))
		for _, query := range queries {
			c.client = c.out
			want := c.ask("%s", query)
			sheds := 0
			c.client = slowClient{c.out, func() {
				if sheds == 0 || random.IntN(5) == 0 {
					c.account.EndWait()
					c.account.ShedSpares()
					sheds++
				}
			}}
			if got := c.ask("%s", query); got != want || sheds == 0 {
				t.Errorf("with pieces of %d and %d sheds, %s gave %d bytes for %d", pieceKeys, sheds, query, len(got), len(want))
			}

			c.client = c.out
			others := c.engine.budget.Limit() - 8<<20
			c.engine.budget.Force(others)
			if got := c.ask("%s", query); got != want {
				t.Errorf("with little memory, %s gave %d bytes for %d", query, len(got), len(want))
			}
			c.engine.budget.Release(others)
		}
		if held := c.account.Held(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	}
}

func TestAScanTakesShortPagesWhenMemoryIsShort(t *testing.T) {
	c := exportable(t, 0)
	c.must("CREATE TABLE wide AS SELECT id, repeat(memo, 5) AS memo FROM t WHERE id <= 1000")
	others := c.engine.budget.Limit() - 100<<10
	c.engine.budget.Force(others)
	c.expect("SELECT count(*) FROM wide WHERE md5(memo) <> ''", "1000; SELECT 1")
}

func TestAReadOnlySessionCanDiscardItsTemporaryTables(t *testing.T) {
	c, _ := open(t)
	const create, isGone = "CREATE TEMPORARY TABLE totals (amount bigint)", "SELECT to_regclass('totals') IS NULL"
	c.must(create, "SET regionfast.max_staleness = '5s'", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "DISCARD ALL")
	c.expect(isGone, "t; SELECT 1")

	c.must(create, "BEGIN READ ONLY", "SELECT * FROM totals", "DISCARD TEMP")
	c.expect(isGone, "t; SELECT 1")
	c.expect("CREATE TABLE t ()", "ERROR 25006")
	c.must("ROLLBACK")
	c.expect(isGone, "f; SELECT 1")
}
