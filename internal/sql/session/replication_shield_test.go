package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

var shieldedLedger = []string{
	"CREATE TABLE a (id int PRIMARY KEY, name int UNIQUE, n int); CREATE INDEX ON a (n)",
	"CREATE TABLE e (a int REFERENCES a ON DELETE CASCADE, i int, PRIMARY KEY (a, i)); CREATE TABLE other (n int)",
	"INSERT INTO a SELECT i, i, i FROM generate_series(0, 19, 2) i; INSERT INTO e SELECT id, id FROM a",
	"CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)",
}

var ledgerWrites = []string{
	"INSERT INTO a VALUES (#, #, #)", "INSERT INTO a VALUES (#, #, #) ON CONFLICT (id) DO UPDATE SET n = a.n + 1",
	"UPDATE a SET n = n + 1 WHERE id = #", "UPDATE a SET name = # WHERE name = #", "UPDATE a SET n = # WHERE n = #",
	"DELETE FROM a WHERE id = #", "INSERT INTO e VALUES (#, #)", "DELETE FROM e WHERE a = #",
	"SELECT * FROM a WHERE id = # FOR UPDATE", "SELECT * FROM a WHERE name = # FOR SHARE",
	"SELECT * FROM a WHERE id > # ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
}

var ledgerReads = []string{
	"SELECT * FROM a WHERE id IN (#, #) ORDER BY id", "SELECT * FROM a WHERE name = #", "SELECT count(*) FROM a WHERE n = #",
	"SELECT * FROM a JOIN e ON e.a = a.id WHERE id = # ORDER BY i",
}

const wholeLedger = "TABLE a ORDER BY id; TABLE a ORDER BY name; SELECT n FROM a ORDER BY n; TABLE e ORDER BY 1, 2"

func drawStatement(random *rand.Rand, from []string) string {
	sql := from[random.IntN(len(from))]
	for strings.Contains(sql, "#") {
		sql = strings.Replace(sql, "#", fmt.Sprint(random.IntN(20)), 1)
	}
	return sql
}

// markLedger changes how a and e are withheld, as a worker would.
func (c conn) markLedger(t *testing.T, mark func(table *catalog.Table, subscription catalog.ID)) {
	err := c.engine.editCatalog(t.Context(), func(_ kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
		for _, name := range []string{"a", "e"} {
			was, _ := in.Relation(catalog.PublicSchema, name)
			table := was.Clone()
			table.Written = was.Written
			mark(table, catalog.Get[*catalog.Database](in, c.database).Subscriptions[0].ID)
			in = in.With(table)
		}
		return in, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// applyParts withholds the ledger, and gives it the rows that it has in a twin after some statements.
func (c conn) applyParts(t *testing.T, statements ...string) {
	c.markLedger(t, func(table *catalog.Table, id catalog.ID) { table.Withholding = &catalog.Withholding{Subscription: id} })
	source, sourceDB := open(t, shieldedLedger...)
	for _, sql := range statements {
		source.ask("%s", sql)
	}
	err := kv.Update(t.Context(), c.engine.config.DB, func(txn kv.Txn) error {
		for _, table := range c.engine.catalog.Current().Withheld() {
			for _, index := range append([]*catalog.Index{table.Primary}, table.Indexes...) {
				scan := func(in kv.Txn) ([]kv.Pair, error) { return kv.ScanAll(t.Context(), in, index.Span()) }
				old, err := scan(txn)
				if err != nil {
					return err
				}
				rows, err := kv.View(sourceDB, scan)
				if err != nil {
					return err
				}
				for _, r := range old {
					txn.Put(r.Key, nil)
				}
				for _, r := range rows {
					txn.Put(r.Key, r.Row)
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// No worker undoes anything until the end, so a statement that waited for one would fail.
func TestAWithheldTableAnswersAsIfItHadNoParts(t *testing.T) {
	t.Parallel()
	var workers, checks sync.WaitGroup
	t.Cleanup(workers.Wait)
	defer checks.Wait()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, db := open(t, shieldedLedger...)
		plain, _ := open(t, shieldedLedger...)
		compare := func(sql string) {
			if got, want := c.ask("%s", sql), plain.ask("%s", sql); got != want {
				t.Errorf("seed %d: %s gave %s, and not %s", seed, sql, got, want)
			}
		}
		var parts []string
		for range 80 {
			parts = append(parts, drawStatement(random, ledgerWrites))
		}
		c.applyParts(t, parts...)
		c.must("SET lock_timeout = '20s'")
		for range 10 {
			compare(drawStatement(random, ledgerReads))
		}
		compare(wholeLedger)
		c.must("SET lock_timeout = 1")
		c.expect("DELETE FROM a WHERE id = 0", "ERROR 55P03")
		c.expect("SELECT FROM a WHERE id = 0 FOR UPDATE", "ERROR 55P03")
		c.must("SET lock_timeout = '20s'")

		c.markLedger(t, func(table *catalog.Table, _ catalog.ID) {
			now, _ := kv.Now(t.Context(), db)
			table.Withholding.Undoing = &catalog.Undoing{Since: table.WithheldSince(), Until: now}
		})
		for range 3 * seed {
			compare(drawStatement(random, ledgerWrites))
			compare(drawStatement(random, ledgerReads))
		}
		workers.Go(func() { c.engine.subscriptions().Watch(t.Context()) })
		checks.Go(func() {
			for len(c.engine.catalog.Current().Withheld()) > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			compare(wholeLedger)
		})
	}
}

func TestWhoeverHasReadAWithheldTableComesBeforeItsRelease(t *testing.T) {
	c, _ := open(t, shieldedLedger...)
	c.applyParts(t, "UPDATE a SET n = 99")
	c.expect("BEGIN; SELECT n FROM a WHERE id = 2", "BEGIN; 2; SELECT 1")
	c.markLedger(t, func(table *catalog.Table, _ catalog.ID) { table.Withholding = nil })
	if got := c.ask("INSERT INTO other VALUES (2); COMMIT"); !strings.HasSuffix(got, "ERROR 40001") {
		t.Errorf("a transaction that had read the old row wrote after the release: %s", got)
	}
}
