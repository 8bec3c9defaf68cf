package session

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
)

// saltedFunctions are falsely IMMUTABLE. They depend on their role and on a setting, by which a test can also forbid them.
const saltedFunctions = `
	CREATE FUNCTION salted(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
		IF current_setting('app.salt', true) = 'forbidden' THEN RAISE 'it was called' USING ERRCODE = 'P0123'; END IF;
		RETURN $1 || ' ' || concat(current_user, ' ', current_setting('app.salt', true));
	END$$;
	CREATE FUNCTION chosen(text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT length(salted($1)) % 2 = 0';
	CREATE FUNCTION words(text) RETURNS text[] IMMUTABLE LANGUAGE sql AS $$SELECT string_to_array(salted($1), ' ')$$`

var saltedIndexes = []string{
	"CREATE UNIQUE INDEX x0 ON t (salted(e))",
	"CREATE INDEX x1 ON t (e DESC) WHERE chosen(e)",
	"CREATE INDEX x2 ON t USING gin (words(e))",
}

// checkRecords fails unless each row has a record of its present values, and the entries are just those that these name.
func checkRecords(c conn, db kv.DB, table *catalog.Table, index *catalog.Index) {
	c.t.Helper()
	records := storedIn(db, index.RecordSpan())
	if !index.Recorded {
		if len(records) > 0 {
			c.t.Errorf("%s calls no routine, but has records", index.Name)
		}
		return
	}
	named := map[base.Key]string{}
	rows := rowsIn(db, table)
	for _, r := range rows {
		stored, ok := records[table.RecordKey(index, r.Key)]
		values, _ := table.Values(r.Key, r.Row)
		record := catalog.ParseEntryRecord([]byte(stored))
		if !ok || record.Inputs != table.InputDigest(index, values) {
			c.t.Fatalf("%s has no record for the row %q", index.Name, r.Key)
		}
		keys, value := record.Entries(table, index, r.Key)
		for _, key := range keys {
			named[key] = string(value)
		}
	}
	if entries := storedIn(db, index.EntrySpan()); len(records) != len(rows) || !maps.Equal(entries, named) {
		c.t.Fatalf("%s has %d records for %d rows, and %d entries where they name %d",
			index.Name, len(records), len(rows), len(entries), len(named))
	}
}

func storedIn(db kv.DB, span base.Span) map[base.Key]string {
	stored := map[base.Key]string{}
	for _, pair := range scanAll(db, span) {
		stored[pair.Key] = string(pair.Row)
	}
	return stored
}

func rowsIn(db kv.DB, table *catalog.Table) (rows []kv.Pair) {
	for _, r := range scanAll(db, table.Primary.Span()) {
		if table.Primary.TableFilter().Holds(r.Key) {
			rows = append(rows, r)
		}
	}
	return rows
}

// saltedWriter is a session's role and setting.
type saltedWriter struct{ role, salt string }

func randomWriter(r *rand.Rand) saltedWriter {
	return saltedWriter{[]string{"admin", "ann", "bert"}[r.IntN(3)], []string{"s", "ss"}[r.IntN(2)]}
}

func (w saltedWriter) become() string {
	return fmt.Sprintf("SET ROLE %s; SET app.salt = '%s'", w.role, w.salt)
}

// randomWrite returns a statement, and whether it may write the column that the indexes use.
func randomWrite(r *rand.Rand) (statement string, computes bool) {
	id, other, p := r.IntN(24), r.IntN(24), 1+r.IntN(3)
	e := fmt.Sprintf("'e%d'", r.IntN(12))
	if r.IntN(10) == 0 {
		e = "NULL"
	}
	calling := []string{
		fmt.Sprintf("INSERT INTO t (p, id, e) VALUES (%d, %d, %s)", p, id, e),
		fmt.Sprintf("INSERT INTO t (p, id, e) SELECT %d, i, 'e' || i FROM generate_series(%d, %[2]d + 4) i ON CONFLICT DO NOTHING", p, id),
		fmt.Sprintf("INSERT INTO t (p, id, e) VALUES (%d, %d, %s), (%[1]d, %[4]d, 'e1') ON CONFLICT (salted(e)) DO UPDATE SET e = t.e || 'u'",
			p, id, e, other),
		fmt.Sprintf("UPDATE t SET e = %s WHERE id = %d", e, id),
		fmt.Sprintf("UPDATE t SET e = 'e' || (id + %d) %% 12, n = 1 WHERE id %% 4 = %d", other, id%4),
		fmt.Sprintf("WITH gone AS (DELETE FROM t WHERE id %% 5 = %d RETURNING *) INSERT INTO t (p, id, e) SELECT p, id, e FROM gone", id%5),
		fmt.Sprintf("MERGE INTO t USING generate_series(%d, %[1]d + 5) i ON id = i WHEN MATCHED AND i %% 2 = 0 THEN DELETE "+
			"WHEN MATCHED THEN UPDATE SET e = 'm' || p || i WHEN NOT MATCHED THEN INSERT (p, id, e) VALUES (%d, i, 'e' || i - 1)", id, p),
	}
	silent := []string{
		fmt.Sprintf("DELETE FROM t WHERE id %% 7 = %d", id%7),
		fmt.Sprintf("UPDATE t SET n = %d, e = e WHERE id > %d", other, id),
		fmt.Sprintf("UPDATE t SET id = %d WHERE id = %d", other, id),
		fmt.Sprintf("DELETE FROM parent WHERE id = %d; INSERT INTO parent VALUES (%[1]d)", p),
		fmt.Sprintf("UPDATE parent SET id = 9 WHERE id = %d; UPDATE parent SET id = %[1]d WHERE id = 9", p),
		fmt.Sprintf("BEGIN; DELETE FROM t WHERE id < %d; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT", id/4),
	}
	if r.IntN(3) == 0 {
		return silent[r.IntN(len(silent))], false
	}
	return calling[r.IntN(len(calling))], true
}

func createSaltedTable(c conn, key string) {
	c.must(saltedFunctions, "CREATE ROLE ann; CREATE ROLE bert; CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3)",
		"CREATE TABLE t (uid serial, p int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, id int, e text, n int"+key+")",
		"GRANT ALL ON parent, t, t_uid_seq TO PUBLIC")
}

// saltedModel knows who has computed each row's entries. As in PostgreSQL, that is whoever has last written its e, or
// else the table's owner under the settings of a later build.
type saltedModel struct {
	db       *memkv.DB
	values   map[int64]string
	computed [3]map[int64]saltedWriter // for each index
}

// follow notes what a writer's statement has done, and compares the entries with those that each row's writer computes.
func (m *saltedModel) follow(c conn, by saltedWriter) {
	c.t.Helper()
	c.must("RESET ROLE", "SELECT FROM pg_class") // for a fresh catalog
	table, _ := c.Scope().FindRelation("", "t")
	rows := rowsIn(m.db, table)
	uids := make([]int64, len(rows))
	for i, r := range rows {
		values, _ := table.Values(r.Key, r.Row)
		uid, e := values[0].Int(), "NULL"
		if !values[3].IsNull() {
			e = strings.Clone(values[3].Str())
		}
		for x := 0; x < len(m.computed) && m.values[uid] != e; x++ {
			m.computed[x][uid] = by
		}
		uids[i], m.values[uid] = uid, e
	}
	for _, index := range table.Indexes {
		checkRecords(c, m.db, table, index)
		p, err := plan.Backfill(c.Scope(), table, index)
		if err != nil {
			c.t.Fatal(err)
		}
		want := map[base.Key]string{}
		for i, r := range rows {
			if writer := m.computed[index.Name[1]-'0'][uids[i]]; writer != by || i == 0 {
				by = writer
				c.must(by.become())
			}
			keys, value, err := exec.NewIndexer(p, *c.newContext()).Entries(r)
			for _, key := range keys {
				if want[key] != "" {
					c.t.Fatalf("%s has let in a duplicate", index.Name)
				}
				want[key] = string(value)
			}
			if err != nil {
				c.t.Fatal(err)
			}
		}
		if got := storedIn(m.db, index.EntrySpan()); !maps.Equal(got, want) {
			c.t.Fatalf("%s has the entries\n%q, want\n%q", index.Name, got, want)
		}
	}
}

func TestAnIndexHasTheEntriesThatItsRowsWritersComputed(t *testing.T) {
	slowtest.Skip(t)
	for seed, key := range []string{", PRIMARY KEY (id)", ", PRIMARY KEY (p, id)", ""} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(uint64(seed), 0))
			m := &saltedModel{db: memkv.New(), values: map[int64]string{}, computed: [3]map[int64]saltedWriter{{}, {}, {}}}
			c, _ := loader(t, m.db)
			createSaltedTable(c, key)
			c.must(saltedIndexes...)
			for range 250 {
				by := randomWriter(r)
				statement, computes := randomWrite(r)
				if !computes {
					by.salt = "forbidden"
				}
				c.must(by.become())
				got := c.ask(statement)
				if strings.Contains(got, "ERROR") && !strings.Contains(got, "ERROR 23505") && !strings.Contains(got, "ERROR 21000") {
					t.Fatalf("%s: %s", statement, got)
				}
				t.Log(by, statement, got)
				m.follow(c, by)
				if r.IntN(10) == 0 {
					c = m.disturb(t, c, r)
				}
			}
		})
	}
}

// disturb builds, repairs or loads something, and returns the session to go on with.
func (m *saltedModel) disturb(t *testing.T, c conn, r *rand.Rand) conn {
	by := saltedWriter{"admin", randomWriter(r).salt}
	c.must(by.become())
	x := r.IntN(len(saltedIndexes))
	builds := []string{
		fmt.Sprintf("REINDEX INDEX x%d", x),
		fmt.Sprintf("BEGIN; REINDEX INDEX x%d; COMMIT", x),
		fmt.Sprintf("BEGIN; UPDATE t SET n = 0; DROP INDEX x%d; %s; COMMIT", x, saltedIndexes[x]),
	}
	kind := r.IntN(len(builds) + 6)
	t.Log("disturbance", kind, x)
	switch kind - len(builds) {
	case 0:
		c.lose(m.db, c.rowsOf("parent"))
		c.settle()
	case 1:
		c = withoutRecords(t, m.db, exprversion.Current)
		c.settle()
	case 2:
		c = upgraded(t, m.db, unnumbered)
		c.settle()
	case 3:
		c.must("TRUNCATE t", "INSERT INTO t (p, id, e) SELECT 1 + i % 3, i, 'e' || i FROM generate_series(0, 29) i")
	case 4: // a large load, which moves the rows that are there
		by = randomWriter(r)
		c.must(by.become(), "INSERT INTO t (p, id, e) SELECT 1 + i % 3, i, 'load' || i FROM generate_series(100, 400) i")
		m.follow(c, by)
		c.must("DELETE FROM t WHERE id >= 100")
	case 5:
		c.must("SET app.salt = 'forbidden'", "ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey", "ALTER TABLE t ADD PRIMARY KEY (uid)")
	default:
		got := c.ask(builds[kind])
		if strings.Contains(got, "ERROR 23505") {
			c.must("ROLLBACK")
			break
		} else if strings.Contains(got, "ERROR") {
			t.Fatalf("%s: %s", builds[kind], got)
		}
		for uid := range m.computed[x] {
			m.computed[x][uid] = by
		}
	}
	m.follow(c, by)
	return c
}

func TestABuildBesideWritersOfOtherSettingsLeavesNoWrongEntry(t *testing.T) {
	slowtest.Skip(t)
	db := memkv.New()
	c, _ := loader(t, db)
	createSaltedTable(c, ", PRIMARY KEY (id)")
	c.must("INSERT INTO t (p, id, e) SELECT 1 + i % 3, i, 'e' || i FROM generate_series(0, 99) i")
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	var pause sync.RWMutex
	for seed := range 3 {
		w, r := connect(t, c.engine), rand.New(rand.NewPCG(uint64(seed), 1))
		writers.Go(func() {
			for !stop.Load() {
				statement, _ := randomWrite(r)
				pause.RLock()
				w.ask(randomWriter(r).become())
				w.ask(statement) // it may meet a conflict, or lack its arbiter
				w.ask("ROLLBACK")
				pause.RUnlock()
			}
		})
	}
	for round := range 12 {
		x := round % len(saltedIndexes)
		c.must(fmt.Sprint("DROP INDEX IF EXISTS x", x))
		create := strings.Replace(saltedIndexes[x], "(salted(e))", "(salted(e), id)", 1) // so that no duplicate stops it
		if round%2 == 1 {
			create = "BEGIN; " + create + "; COMMIT"
		}
		for _, build := range []string{create, fmt.Sprint("REINDEX INDEX x", x)} {
			got := c.ask(build)
			for ; strings.Contains(got, "ERROR 40"); got = c.ask(build) {
				c.must("ROLLBACK")
			}
			if strings.Contains(got, "ERROR") {
				t.Fatalf("%s: %s", build, got)
			}
			func() {
				pause.Lock()
				defer pause.Unlock()
				c.must("SELECT FROM pg_class") // for a fresh catalog
				table, _ := c.Scope().FindRelation("", "t")
				for _, index := range table.Indexes {
					checkRecords(c, db, table, index)
				}
			}()
		}
	}
}
