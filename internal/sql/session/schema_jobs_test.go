package session

import (
	"context"
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

var currencies = []string{
	"CREATE TABLE currencies (code text PRIMARY KEY, scale int); INSERT INTO currencies VALUES ('usd', 2)",
	"CREATE TABLE t (id int PRIMARY KEY, code text); INSERT INTO t VALUES (1, 'usd'), (2, 'usd')",
	"CREATE FUNCTION known(text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM currencies WHERE code = $1)'",
	`CREATE FUNCTION scale_of(c text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		RAISE WARNING 'at %', '2020-01-01 00:00+00'::timestamptz; RETURN (SELECT scale FROM currencies WHERE code = c); END $$`,
	"CREATE FUNCTION code_of(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT code FROM t WHERE id = $1'",
}

var readingChanges = map[string]string{
	"CREATE INDEX ON t (scale_of(code))":    "1|0|f",
	"CREATE INDEX ON t (code_of(id))":       "1|0|f",
	"ALTER TABLE t ADD CHECK (known(code))": "0|1|f",
}

func TestASchemaChangeMayCallAFunctionThatReadsATable(t *testing.T) {
	for change, want := range readingChanges {
		for _, form := range []string{"%s", "BEGIN; %s; COMMIT"} {
			c, db := open(t, currencies...)
			c.must(fmt.Sprintf(form, change))
			if got := madeOf(c); got != want {
				t.Errorf("%s left %s", change, got)
			}
			checkIndexes(c, db, "t")
		}
	}
	c, db := open(t, currencies...)
	c.must("CREATE MATERIALIZED VIEW m AS SELECT id, known(code) FROM t", "REFRESH MATERIALIZED VIEW m")
	c.expect("SELECT * FROM m ORDER BY id", "1|t; 2|t; SELECT 2")
	c.must("BEGIN; UPDATE currencies SET scale = 3; CREATE INDEX ON t (scale_of(code)); COMMIT")
	checkIndexes(c, db, "t")
}

func TestAJobWhoseFunctionReadsATableIsTakenOver(t *testing.T) {
	for change, want := range readingChanges {
		for step, died := 1, true; died; step++ {
			survivor, db := open(t, currencies...)
			doomed, hook := meddled(t, db)
			died = dieAt(doomed, hook, step, change)
			for _, job := range unfinished(survivor) {
				survivor.engine.adopt(t.Context(), job)
				if got := madeOf(survivor); got != want || unfinished(survivor) != nil {
					t.Fatalf("%s, with a death at step %d, left %s", change, step, got)
				}
			}
		}
	}
}

// leaveUnfinished has a node die as soon as its change is in the catalog.
func leaveUnfinished(t *testing.T, db *memkv.DB, name, change string) {
	doomed, hook := meddled(t, db)
	hook.meddle = func() {
		if table := committed(t, db, name); table.Indexes != nil || table.Checks != nil {
			panic("the node dies")
		}
	}
	defer func() {
		_ = recover()
		hook.meddle = nil
	}()
	doomed.ask(change)
}

// buggy panics whenever a transaction reads a table's rows.
type buggy struct {
	*memkv.DB
	table *catalog.Table
	bug   func()
}

func (b *buggy) Begin(options kv.Options) kv.FullTxn { return buggyTxn{b.DB.Begin(options), b} }

type buggyTxn struct {
	kv.FullTxn
	db *buggy
}

func (t buggyTxn) Do(ctx context.Context, ops []kv.Op) error {
	if len(ops) > 0 && t.db.table.Primary.Span().Contains(ops[0].Key) {
		t.db.bug()
	}
	return t.FullTxn.Do(ctx, ops)
}

func TestAJobThatPanicsIsRemovedAndEndsNoNode(t *testing.T) {
	for _, change := range []string{"CREATE INDEX ON t (scale_of(code))", "ALTER TABLE t ADD CHECK (known(code))"} {
		for _, bug := range []func(){func() { panic("a bug") }, func() { assert.That(false, "a bug") }} {
			c, db := open(t, currencies...)
			leaveUnfinished(t, db, "t", change)
			broken := &buggy{db, committed(t, db, "currencies"), bug}
			newEngine(t, broken, broken).adopt(t.Context(), unfinished(c)[0])
			if got := madeOf(c); got != nothingMade || unfinished(c) != nil {
				t.Errorf("%s left %s", change, got)
			}
			c.must(change)
		}
	}
}

func TestAJobRunsFunctionsWithTheRightsOfTheTablesOwner(t *testing.T) {
	for _, change := range []string{"CREATE INDEX ON t (scale_of(code))", "ALTER TABLE t ADD CHECK (known(code))"} {
		c, db := open(t, currencies...)
		c.must("CREATE USER clerk", "ALTER TABLE t OWNER TO clerk")
		leaveUnfinished(t, db, "t", change)
		c.engine.adopt(t.Context(), unfinished(c)[0])
		c.must("SET ROLE clerk")
		c.expect(change, "ERROR 42501")
		if got := madeOf(c); got != nothingMade {
			t.Errorf("%s left %s", change, got)
		}
	}
}

func TestAJobThatNeverEndsHoldsUpNoOtherAndStopsWhenItIsDropped(t *testing.T) {
	c, db := open(t, threeRows, "CREATE TABLE u (id int PRIMARY KEY, v int); INSERT INTO u VALUES (1, 1)",
		"CREATE FUNCTION spin(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_sleep(3600); RETURN 0; END'")
	leaveUnfinished(t, db, "t", "CREATE INDEX endless ON t (spin(v))")
	leaveUnfinished(t, db, "u", "CREATE INDEX ON u (v)")
	adopter := orphans{engine: c.engine}
	for len(unfinished(c)) > 1 {
		adopter.look(t.Context())
		time.Sleep(time.Millisecond)
	}
	c.must("DROP INDEX endless")
	adopter.look(t.Context())
	adopter.tasks.Wait()
}

func TestAChangeThatAnotherNodeTookOverAndRemovedIsToBeRetried(t *testing.T) {
	for _, change := range []string{"CREATE UNIQUE INDEX ON t (w)", "ALTER TABLE t ADD CHECK (v > 1)"} {
		other, db := open(t, threeRows)
		stalled, hook := meddled(t, db)
		hook.meddle = func() {
			for _, job := range unfinished(other) {
				db.LoseLocks()
				other.engine.adopt(t.Context(), job)
			}
		}
		stalled.expect(change, "ERROR 40001")
	}
}

func TestAPanicInTheRebuildOfAStaleIndexEndsNoNode(t *testing.T) {
	c, db := open(t, currencies...)
	c.must("CREATE INDEX ON t (scale_of(code))")
	table := committed(t, db, "t")
	c.lose(db, table.Indexes[0].Span(), "UPDATE t SET id = -id") // so that the rebuild must call the function
	c.must("SELECT FROM t")                                      // which marks the index
	broken := &buggy{db, committed(t, db, "currencies"), func() { panic("a bug") }}
	if err := newEngine(t, broken, broken).rebuildStale(t.Context(), table, table.Indexes[0].ID); err == nil {
		t.Error("it has not failed")
	}
	c.must("REINDEX TABLE t")
}
