package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// far is a database in which something happens while each request for locks is on its way.
type far struct {
	*memkv.DB
	meanwhile func()
}

func (f *far) Begin(options kv.Options) kv.FullTxn { return farTxn{f.DB.Begin(options), f} }

type farTxn struct {
	kv.FullTxn
	db *far
}

func (t farTxn) Do(ctx context.Context, ops []kv.Op) error {
	needsTrip := func(op kv.Op) bool { return op.Wait == kv.SkipLocked && !t.Holds(base.Point(op.Key)) }
	if slices.ContainsFunc(ops, needsTrip) {
		t.db.meanwhile()
	}
	return t.FullTxn.Do(ctx, ops)
}

const jobsTable = `CREATE TABLE jobs (id int PRIMARY KEY, due int, unindexed int); CREATE INDEX ON jobs (due);
	INSERT INTO jobs SELECT i, -i, i FROM generate_series(1, 2000) i`

func TestAFarWorkerOfAQueueDoesNotStarve(t *testing.T) {
	for _, order := range []string{"id", "due", "unindexed"} {
		near, db := open(t, jobsTable)
		trips := 0
		cluster := &far{db, func() {
			trips++
			near.must("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY " + order + " LIMIT 5 FOR UPDATE SKIP LOCKED)")
		}}
		worker := connect(t, newEngine(t, cluster, cluster))
		first := "SELECT id FROM jobs ORDER BY " + order + " LIMIT 1"
		for _, most := range []int{2, 1, 1} {
			trips = 0
			near.expect(first, worker.ask("%s FOR UPDATE SKIP LOCKED", first))
			if trips > most {
				t.Fatalf("by %s, a claim asked for locks %d times, and not %d", order, trips, most)
			}
		}
	}
}

func TestAFarWorkerDoesNotStarveWithAJoinOrAfterAWrite(t *testing.T) {
	for _, test := range []struct {
		before, from, clause string
		trips                int
	}{
		{"SELECT", "jobs j JOIN kinds k ON k.id = j.id % 3", "UPDATE OF j", 1},
		{"SELECT", "kinds k JOIN jobs j ON k.id = j.id % 3", "UPDATE OF j, j", 1},
		{"SELECT", "jobs j LEFT JOIN kinds k ON k.id >= j.id % 3", "UPDATE OF j", 1},
		{"SELECT", "jobs j WHERE EXISTS (SELECT FROM kinds k WHERE k.id = j.id % 3)", "UPDATE", 1},
		{"SELECT", "jobs j JOIN payloads p ON p.job = j.id", "UPDATE", 2},
		{"INSERT INTO kinds VALUES (7)", "jobs j", "UPDATE", 1},
		{"SELECT", "jobs j WHERE due < extract(epoch FROM clock_timestamp())", "UPDATE", 1},
		{"DELETE FROM jobs WHERE id = 2000", "jobs j", "UPDATE", 1},
		{"INSERT INTO jobs VALUES (9999)", "jobs j", "UPDATE", 1},
	} {
		near, db := open(t, jobsTable, "CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (0), (1), (2)",
			"CREATE TABLE payloads (job int PRIMARY KEY); INSERT INTO payloads SELECT id FROM jobs")
		trips := 0
		cluster := &far{db, func() {
			trips++
			near.must("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED)")
		}}
		worker := connect(t, newEngine(t, cluster, cluster))
		for _, most := range []int{test.trips + 2, test.trips, test.trips} {
			trips = 0
			worker.must("BEGIN", test.before)
			got := worker.ask("SELECT j.id FROM %s ORDER BY j.id LIMIT 1 FOR %s SKIP LOCKED", test.from, test.clause)
			if first := near.ask("SELECT min(id) FROM jobs"); got != first || trips > most {
				t.Errorf("%v: a claim gave %q in %d trips, and not %q in %d", test, got, trips, first, most)
			}
			worker.must("ROLLBACK")
		}
	}
}

// However many spare rows it reads, a claim must return the first that are free and pass its filter, and lock no others.
func TestSkipLockedTakesTheFirstFreeRows(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, _ := open(t, jobsTable, "DELETE FROM jobs WHERE id > 60")
		workers := []conn{c, connect(t, c.engine), connect(t, c.engine)}
		order := []string{"id", "due DESC", "unindexed"}[seed%3]
		holders := map[int]*Session{}
		for range 60 {
			w := workers[random.IntN(len(workers))]
			if random.IntN(2) == 0 {
				w.must("ROLLBACK")
				for id, holder := range holders {
					if holder == w.Session {
						delete(holders, id)
					}
				}
			}
			limit, unwanted := 1+random.IntN(3), random.IntN(40)
			var want []string
			for id := 1; id <= 60 && len(want) < limit; id++ {
				if id != unwanted && (holders[id] == nil || holders[id] == w.Session) {
					holders[id] = w.Session
					want = append(want, fmt.Sprint(id))
				}
			}
			w.must("BEGIN")
			got := w.ask("SELECT id FROM jobs WHERE unindexed + 0 <> %d ORDER BY %s LIMIT %d FOR UPDATE SKIP LOCKED",
				unwanted, order, limit)
			if got != strings.Join(append(want, fmt.Sprint("SELECT ", len(want))), "; ") {
				t.Fatalf("seed %d: a claim gave %q, and not %v", seed, got, want)
			}
		}
	}
}

func TestSkipLockedShowsNoErrorOrEffectOfASpareRow(t *testing.T) {
	a, _ := open(t, jobsTable, "CREATE SEQUENCE looks")
	b := connect(t, a.engine)
	a.must("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
	const claim = " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	b.expect("SELECT id FROM jobs WHERE 9 / (3 - unindexed) > 0"+claim, "2; SELECT 1")
	b.must(`CREATE FUNCTION is_ready(id int) RETURNS bool STABLE LANGUAGE plpgsql
		AS $$ BEGIN IF id = 3 THEN RAISE 'a bad job'; END IF; RETURN true; END $$`)
	b.expect("SELECT id FROM jobs WHERE is_ready(id)"+claim, "2; SELECT 1")
	b.expect("SELECT id FROM jobs WHERE (SELECT n FROM (VALUES (3), (3)) v (n) WHERE n = id) IS NULL"+claim, "2; SELECT 1")
	b.expect("SELECT id FROM jobs WHERE nextval('looks') >= id"+claim, "2; SELECT 1")
	b.expect("SELECT currval('looks')", "2; SELECT 1")
}

// Each claim has the last one's entries for a guess.
func TestAClaimFromABusyQueueSeesWhatHasChangedSinceTheLast(t *testing.T) {
	holder, _ := open(t, jobsTable)
	worker, other := connect(t, holder.engine), connect(t, holder.engine)
	holder.must("BEGIN", "SELECT FROM jobs WHERE id = 2000 FOR UPDATE")
	for _, step := range [][2]string{
		{"SELECT", "1999"}, {"SELECT", "1999"}, {"SELECT", "1999"},
		{"UPDATE jobs SET unindexed = 0 WHERE id = 1999", "1999"},
		{"INSERT INTO jobs VALUES (0, -9999)", "0"},
		{"UPDATE jobs SET due = 0 WHERE id = 0", "1999"},
		{"DELETE FROM jobs WHERE id BETWEEN 1001 AND 1999", "1000"},
		{"ALTER TABLE jobs ADD note text", "1000"},
	} {
		other.must(step[0])
		worker.must("BEGIN")
		worker.expect("SELECT id FROM jobs ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED", step[1]+"; SELECT 1")
		other.expect("SELECT count(*) - (SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) free) FROM jobs",
			"2; SELECT 1")
		worker.must("ROLLBACK")
	}
}

func TestAClaimLocksOnlyTheRowsThatAreAskedFor(t *testing.T) {
	const ready, skip = "SELECT id FROM jobs WHERE unindexed > 0 ORDER BY id", " FOR UPDATE SKIP LOCKED"
	worker, _ := open(t, jobsTable, "CREATE TABLE settings AS SELECT 2 AS batch")
	other := connect(t, worker.engine)
	check := func(claim, got, want string, locked int) {
		t.Helper()
		if free := int(other.number("SELECT count(*) FROM (" + ready + skip + ") free")); got != want || free != 2000-locked {
			t.Errorf("%s gave %q, and locked %d rows", claim, got, 2000-free)
		}
	}
	for _, claim := range []string{
		ready + " LIMIT (SELECT batch FROM settings)" + skip,
		ready + " LIMIT (SELECT batch FROM settings) FOR UPDATE",
		ready + " LIMIT 2 + floor(random())" + skip,
		"SELECT id FROM settings, LATERAL (" + ready + " LIMIT batch" + skip + ") mine",
		"WITH free AS (" + ready + skip + ") SELECT id FROM free LIMIT 2",
		"WITH mine AS (" + ready + " LIMIT (TABLE settings)" + skip + ") TABLE mine",
		"DELETE FROM jobs WHERE id IN (" + ready + " LIMIT (TABLE settings)" + skip + ") RETURNING id",
	} {
		worker.must("BEGIN")
		check(claim, strings.Replace(worker.ask("%s", claim), "DELETE", "SELECT", 1), "1; 2; SELECT 2", 2)
		worker.must("ROLLBACK")
	}
	worker.must("BEGIN")
	got := worker.send(Request{Kind: Parse, SQL: ready + skip}, Request{Kind: Bind}, Request{Kind: Execute, MaxRows: 2})
	check("a limit in Execute", got, "1; 2; suspended", 2)
	check("a second Execute", worker.send(Request{Kind: Execute, MaxRows: 3}), "3; 4; 5; suspended", 5)
}

func TestAClaimSeesItsTransactionsOwnWrites(t *testing.T) {
	c, _ := open(t, jobsTable, "BEGIN", "DELETE FROM jobs WHERE id = 2000", "INSERT INTO jobs VALUES (0, -1998, 0)",
		"UPDATE jobs SET due = -9999 WHERE id = 7", "UPDATE jobs SET unindexed = unindexed + 1 WHERE id = 1999")
	c.expect("SELECT id, unindexed FROM jobs ORDER BY due, id LIMIT 4 FOR UPDATE SKIP LOCKED",
		"7|7; 1999|2000; 0|0; 1998|1998; SELECT 4")
}
