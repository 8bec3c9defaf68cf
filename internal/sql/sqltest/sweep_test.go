package sqltest

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/memkv"
)

var (
	sweepSeeds = flag.Uint64("sweep-seeds", 12, "how many sets of tables TestSweepsAndSpillsChangeNoAnswer tries")
	firstSweep = flag.Uint64("sweep-first", 1, "the first of those seeds")
)

func serveSpilling(t *testing.T, store *memkv.DB, workMemory int) *Server {
	server, err := StartSpillingServer(store, workMemory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return server
}

var finalOrder = regexp.MustCompile(` ORDER BY 1(, \d)*$`)

// One engine runs each statement on one core and in memory. The other cuts its tables into pieces of a few rows, and in
// every other seed spills all but a few rows. If it does not spill, even the order of unsorted rows must be the same.
func TestSweepsAndSpillsChangeNoAnswer(t *testing.T) {
	slowtest.Skip(t)
	for seed := *firstSweep; seed < *firstSweep+*sweepSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			spills, reports := seed%2 == 0, seed%3 != 0
			g, pieces, workMemory := NewWideGenerator(seed), 2, 0
			if reports {
				g, pieces = NewReportGenerator(seed), 1+int(seed*7%40)
			}
			if spills {
				workMemory = 100 * pieces
			}
			store := memkv.New()
			store.DivideEvery(pieces)
			server := serveSpilling(t, store, workMemory)
			plain, clever := connect(t, serve(t, memkv.New()), "admin"), connect(t, server, "admin")
			statements := g.Setup()
			if reports && !spills { // a sweep may read a table in place of its index, and so in another order
				statements = slices.DeleteFunc(statements, func(s string) bool { return strings.HasPrefix(s, "CREATE INDEX") })
			}
			for range 100 {
				statement := g.Statement()
				if reports && !spills {
					statement = finalOrder.ReplaceAllString(statement, "")
				}
				statements = append(statements, statement)
			}
			for _, statement := range statements {
				want, wantErr := plain.Play(statement)
				got, err := clever.Play(statement)
				if err != nil || wantErr != nil || !slices.Equal(got, want) || reports && plain.Message != "" {
					t.Fatalf("%s\n got %.999s %s %v\nwant %.999s %s %v", statement,
						strings.Join(got, " ¶ "), clever.Message, err, strings.Join(want, " ¶ "), plain.Message, wantErr)
				}
			}
			if reports && (store.Stats().Sweeps == 0 || spills && server.Spilled.Written() == 0) {
				t.Error("nothing has been swept, or nothing spilled")
			}
			if spills && server.Spilled.Used() != 0 {
				t.Errorf("%d bytes of temporary files are left", server.Spilled.Used())
			}
		})
	}
}

func TestScriptsWithEveryTableSwept(t *testing.T) {
	for path, steps := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			store := memkv.New()
			store.DivideEvery(3)
			replay(t, connect(t, serve(t, store), "admin"), path, steps, func(Step) {})
		})
	}
}

// The twins hide the join's key from its index, and so are hash joins from the start. There are also more groups than the
// workers keep to themselves.
func TestAJoinThatChangesItsMethodMidwayChangesNoAnswer(t *testing.T) {
	for _, workMemory := range []int{0, 20_000} {
		store := memkv.New()
		store.DivideEvery(1000)
		clever, plain := connect(t, serveSpilling(t, store, workMemory), "admin"), connect(t, serve(t, memkv.New()), "admin")
		for _, client := range []*Client{clever, plain} {
			expect(t, client, `
				CREATE TABLE l (id int PRIMARY KEY, k int); CREATE TABLE r (id int PRIMARY KEY, k int); CREATE INDEX ON r (k)
				INSERT INTO l SELECT i, nullif(i * 7 % 3001, 5) FROM generate_series(1, 9000) i
				INSERT INTO r SELECT i, i % 700 FROM generate_series(1, 1500) i
				ANALYZE l, r`)
		}
		for _, query := range []string{
			"SELECT l.id, r.k FROM l LEFT JOIN r ON l.k = r.id @ AND r.k > 9 WHERE l.id > 3 ORDER BY l.id",
			"SELECT l.id, r.id FROM l LEFT JOIN r ON l.k = r.k @ AND r.id < l.id WHERE l.id > 3 ORDER BY 1, 2",
			"SELECT id FROM l WHERE id > 3 AND NOT EXISTS (SELECT FROM r WHERE l.k = r.k @) ORDER BY 1",
			"SELECT k, sum(id), count(*) FROM l GROUP BY k + 1, k ORDER BY 1",
		} {
			plan, _ := clever.Play("EXPLAIN " + strings.ReplaceAll(query, "@", ""))
			if text := strings.Join(plan, "\n"); strings.Contains(query, "@") && !strings.Contains(text, "Becomes") {
				t.Errorf("%s is planned as\n%s", query, text)
			}
			got, _ := clever.Play(strings.ReplaceAll(query, "@", ""))
			want, _ := plain.Play(strings.ReplaceAll(query, "@", "+ 0"))
			if len(want) < 3000 || !slices.Equal(got, want) {
				t.Errorf("%s differs from its twin, with %d lines for %d %s", query, len(got), len(want), clever.Message)
			}
		}
		analyzed, _ := clever.Play("EXPLAIN ANALYZE SELECT count(r.k) FROM l LEFT JOIN r ON l.k = r.id WHERE l.id > 3")
		if text := strings.Join(analyzed, "\n"); !strings.Contains(text, "Full Scan using r_pkey on r (actual time") {
			t.Errorf("the hash join's scan has no time in\n%s", text)
		}
		if store.Stats().SweptGets == 0 {
			t.Error("no worker has looked a row up")
		}
	}
}

func TestWorkersLookRowsUpInATableThatHasNoEstimates(t *testing.T) {
	store := memkv.New()
	store.DivideEvery(1000)
	expect(t, connect(t, serve(t, store), "admin"), `
		CREATE TABLE l (id int PRIMARY KEY, k int); CREATE TABLE r (id int PRIMARY KEY, k int)
		INSERT INTO l SELECT i, i % 3000 FROM generate_series(1, 30000) i
		INSERT INTO r SELECT i, 7 FROM generate_series(1, 1500) i`)
	got, _ := connect(t, serve(t, store), "admin").Play("SELECT sum(r.k) FROM l LEFT JOIN r ON l.k = r.id")
	if looked := store.Stats().SweptGets; looked == 0 || !slices.Contains(got, "105000") {
		t.Errorf("the sum is %q, after %d look-ups by workers", got, looked)
	}
}

func TestALongReportStopsLookingRowsUp(t *testing.T) {
	store := memkv.New()
	store.DivideEvery(100)
	clever, plain := connect(t, serve(t, store), "admin"), connect(t, serve(t, memkv.New()), "admin")
	for _, client := range []*Client{clever, plain} {
		expect(t, client, `
			CREATE TABLE l (id int PRIMARY KEY); CREATE TABLE r (id int PRIMARY KEY, k int) PARTITION BY RANGE (id)
			CREATE TABLE r0 PARTITION OF r DEFAULT; CREATE TABLE r1 PARTITION OF r FOR VALUES FROM (1) TO (700)
			CREATE INDEX ON r (k); INSERT INTO l SELECT generate_series(1, 2500)
			INSERT INTO r SELECT i, i * 7 % 1100 * 2 FROM generate_series(1, 1500) i
			ANALYZE l, r`)
	}
	for query, readsWhole := range map[string]bool{
		"SELECT id, (SELECT sum(id) FROM r WHERE k @ = l.id AND id > 9) FROM l ORDER BY 1":                          true,
		"SELECT id, (SELECT count(*) + sum(100 / (k - 8)) FROM r WHERE k @ = l.id) FROM l WHERE id <> 8 ORDER BY 1": true,
		"SELECT id, (SELECT count(*) FROM r WHERE k @ = nullif(l.id, 2400) HAVING count(*) < 2) FROM l ORDER BY 1":  true,
		"SELECT id, EXISTS (SELECT FROM r WHERE k @ = l.id AND id < l.id) FROM l ORDER BY 1":                        true,
		"SELECT id, (SELECT sum(id) FROM r WHERE k @ = l.id) FROM l WHERE id < 9 ORDER BY 1":                        false,
	} {
		got, _ := clever.Play(strings.ReplaceAll(query, "@", ""))
		want, _ := plain.Play(strings.ReplaceAll(query, "@", "+ 0"))
		analyzed, _ := clever.Play("EXPLAIN ANALYZE " + strings.ReplaceAll(query, "@", ""))
		plan := strings.Join(analyzed, "\n")
		if len(want) < 9 || !slices.Equal(got, want) || strings.Contains(plan, "r1_pkey on r1 (actual") != readsWhole {
			t.Errorf("%s gives %d lines for %d, by\n%s", query, len(got), len(want), plan)
		}
	}
	before := store.Stats().SweptGets
	got, _ := clever.Play("SELECT sum(id) FROM r WHERE k >= 0")
	if looked := store.Stats().SweptGets - before; looked > 0 || !slices.Contains(got, "1125750") {
		t.Errorf("%q has taken %d look-ups, where an index names all the rows", got, looked)
	}
}
