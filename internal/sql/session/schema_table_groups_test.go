package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

const groups = "SELECT string_agg(table_name || '>' || placed_with, ' ') FROM regionfast.table_groups"

func TestAGroupIsInferredOnlyForRowsThatBelongToAnEmptyParent(t *testing.T) {
	const owned = "CREATE TABLE c (p bigint REFERENCES p, n int, PRIMARY KEY (p, n))"
	for sql, want := range map[string]string{
		owned: "c>p",
		owned + "; CREATE TABLE d (LIKE c INCLUDING ALL)":                                                   "c>p",
		"INSERT INTO p VALUES (1, 1); COMMIT; " + owned:                                                     "NULL",
		"CREATE TABLE c (p int PRIMARY KEY REFERENCES p)":                                                   "NULL",
		"CREATE TABLE c (n int, p int REFERENCES p, PRIMARY KEY (n, p))":                                    "NULL",
		"CREATE TABLE c (u int REFERENCES p (u), n int, PRIMARY KEY (u, n))":                                "NULL",
		"CREATE TABLE c (p int, n int, PRIMARY KEY (p, n)); ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p": "NULL",
	} {
		c, _ := open(t, "CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE)", sql)
		c.expect(groups, want+"; SELECT 1")
	}
}

func TestPlaceWithRefusesWhatCannotBeInterleaved(t *testing.T) {
	c, _ := open(t, `CREATE TABLE i (k int PRIMARY KEY, u int UNIQUE); CREATE TABLE s (k text PRIMARY KEY);
		CREATE TABLE bare (k int); CREATE TABLE n (k numeric PRIMARY KEY); CREATE TABLE m (k numeric PRIMARY KEY);
		CREATE TEMP TABLE brief (k int PRIMARY KEY); CREATE TABLE j (k bigint PRIMARY KEY); CREATE VIEW v AS TABLE i`)
	for args, code := range map[string]string{
		"'i', 's'": "42804", "'n', 'm'": "42804", "'i', 'bare'": "42809", "'brief', 'i'": "42809", "'v', 'i'": "42809",
		"'i_u_key', 'j'": "42809", "'s', 'regionfast.idempotency_keys'": "42809", "'i', 'none'": "42P01",
	} {
		if got := c.ask("SELECT regionfast.place_with(%s)", args); got[max(0, len(got)-11):] != "ERROR "+code {
			t.Errorf("place_with(%s): %s", args, got)
		}
	}
	c.expect("SELECT regionfast.place_with('j', 'i'), regionfast.split_at('j', 5)", "ERROR 0A000")
	c.must("BEGIN", "SELECT regionfast.place_with('j', 'i')", "ROLLBACK")
	c.expect(groups, "NULL; SELECT 1")
}

func TestASharedRangeIsListedUnderEachOfItsTables(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must("SELECT regionfast.place_with('transfers', 'accounts')", "SELECT regionfast.split_at('entries', 20)",
		"SELECT regionfast.set_home('transfers', 50, 70, 'eu-west')")
	for _, table := range []string{"accounts", "transfers", "entries"} {
		c.expect("SELECT start_key, end_key, home_region FROM regionfast.ranges WHERE table_name = '"+table+"'",
			"NULL|20|NULL; 20|50|NULL; 50|70|eu-west; 70|NULL|NULL; SELECT 4")
	}
	c.expect("SELECT count(DISTINCT range_id), count(DISTINCT raft_group) FROM regionfast.ranges "+
		"WHERE home_region = 'eu-west'", "3|1; SELECT 1")
	c.expect("SELECT count(*) = count(DISTINCT range_id) FROM regionfast.ranges", "t; SELECT 1")
}

func TestARangeThatBeginsInsideAnAccountShowsEachTablesOwnBound(t *testing.T) {
	c, db := open(t, "CREATE TABLE a (k int PRIMARY KEY)",
		"CREATE TABLE b (k int REFERENCES a, n int, PRIMARY KEY (k, n))",
		"CREATE TABLE c (k int REFERENCES a, n int, PRIMARY KEY (k, n))")
	b, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "b")
	key := b.AppendRowKey(nil, []types.Value{types.NewInt(7), types.NewInt(3)})
	if err := db.Split(t.Context(), []base.Key{base.Key(key)}); err != nil {
		t.Fatal(err)
	}
	c.expect("SELECT table_name, start_key FROM regionfast.ranges WHERE start_key IS NOT NULL",
		"a|8; b|7, 3; c|7; SELECT 3")
}

func TestAnInferredGroupGivesWayToDifferentHomes(t *testing.T) {
	const homes = `SELECT string_agg(concat_ws(' ', table_name, start_key, home_region), ', '
		ORDER BY table_name, start_key::int) FROM regionfast.ranges WHERE start_key IS NOT NULL`
	home := func(table, region string) string {
		return fmt.Sprintf("SELECT regionfast.set_home('%s', 10, 20, '%s');", table, region)
	}
	const entries = "entries 10 eu-west, entries 15 eu-west, entries 20"
	const apart = "accounts 10 us-east, accounts 15 us-east, accounts 20, " + entries
	const moved = "accounts 10 eu-west, accounts 15 eu-west, accounts 20, " + entries
	const split = "SELECT regionfast.split_at('entries', 15);"
	const entry = "INSERT INTO entries VALUES (1, now(), md5('')::uuid, 1);"
	for script, want := range map[string][2]string{
		home("accounts", "us-east") + split + home("entries", "eu-west"):         {apart, "NULL"},
		home("entries", "eu-west") + split + home("accounts", "us-east"):         {apart, "NULL"},
		home("accounts", "eu-west") + split + home("entries", "eu-west"):         {moved, "entries>accounts"},
		entry + home("accounts", "us-east") + split + home("entries", "eu-west"): {moved, "entries>accounts"},
		"SELECT regionfast.place_with('entries', 'accounts');" +
			home("accounts", "us-east") + split + home("entries", "eu-west"): {moved, "entries>accounts"},
	} {
		for _, statements := range [][]string{{script}, strings.SplitAfter(script, ";")} {
			c, _ := open(t, append(slices.Clone(ledger), statements...)...)
			c.expect(homes, want[0]+"; SELECT 1")
			c.expect(groups, want[1]+"; SELECT 1")
		}
	}
}

// Without the schema barrier, a reader with the old catalog could be shown rows that are being deleted or discarded.
func TestAGroupsRangesAreFencedForEachOfItsTables(t *testing.T) {
	c, db := open(t, ledger...)
	before := c.engine.catalog.Current()
	entries, _ := before.Relation(catalog.PublicSchema, "entries")
	c.must("ALTER TABLE entries ADD note text")
	txn := db.Begin(kv.Options{Catalog: fixedCatalog(before.ReadAt)})
	defer txn.Rollback()
	if _, _, err := entries.Primary.Scan(t.Context(), txn, entries.Primary.Span(), 1); err != catalog.ErrOutdated {
		t.Errorf("a scan with the old catalog got %v", err)
	}
}

// fixedCatalog is a kv.Catalog that was read at a timestamp, and cannot be refreshed.
type fixedCatalog base.Timestamp

func (c fixedCatalog) ReadAt() base.Timestamp { return base.Timestamp(c) }

func (fixedCatalog) Refresh(context.Context, base.Timestamp) error { return catalog.ErrOutdated }

func TestAnotherNodeDeletesTheRowsThatADeadOneHasStranded(t *testing.T) {
	c, db := open(t, ledger...)
	accounts := storedKeys(db)
	c.must("INSERT INTO entries SELECT 1 + i % 100, now(), md5(i::text)::uuid, 1 FROM generate_series(1, 5000) i")
	dead, stop := context.WithCancel(t.Context())
	stop()
	c.engine.background = dead
	c.must("DROP TABLE entries")
	if storedKeys(db) != accounts+5000 {
		t.Fatal("the dead node has deleted rows")
	}
	newEngine(t, db, db).resumeStranded(t.Context(), 0)
	if left := storedKeys(db) - accounts + len(scanAll(db, catalog.StrandedSpan)); left != 0 {
		t.Errorf("%d keys are left", left)
	}
}

func TestRowsThatAreStrandedWithinOneTransactionAreDeleted(t *testing.T) {
	c, db := open(t, ledger...)
	c.engine.background = t.Context()
	accounts := storedKeys(db)
	c.must(`CREATE TABLE brief (k int PRIMARY KEY, v int); SELECT regionfast.place_with('brief', 'accounts');
		INSERT INTO brief VALUES (1, 1); ALTER TABLE brief ALTER v TYPE text; DROP TABLE brief;
		BEGIN; SAVEPOINT before; DROP TABLE accounts CASCADE; ROLLBACK TO before; COMMIT`)
	for end := time.Now().Add(10 * time.Second); len(scanAll(db, catalog.StrandedSpan)) > 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	if stored := storedKeys(db); stored != accounts {
		t.Errorf("%d keys are stored, and there are %d accounts", stored, accounts)
	}
}

// storedKeys counts the keys of all users' tables.
func storedKeys(db *memkv.DB) int {
	return len(scanAll(db, base.Span{Start: catalog.IdempotencyKeys.Span().End, End: base.MaxKey}))
}

// Three tables that keep joining and leaving each other's groups must answer as three that never do. At the end
// their dropped and replaced keys must all be gone.
func TestGroupsChangeNoAnswer(t *testing.T) {
	for _, first := range []struct{ kind, value string }{
		{"int", "(%s - 2) * 127"}, {"text", "repeat('ÿ', %s)"},
		{"uuid", "md5(%s::text)::uuid"}, {"date", "date '1999-12-30' + %s"},
	} {
		grouped, db := open(t)
		plain, plainDB := open(t)
		grouped.engine.background, plain.engine.background = t.Context(), t.Context()
		d := dice{rand.New(rand.NewPCG(11, 11))}
		table := func() string { return d.pick("a", "b", "c") }
		key := func() string { return fmt.Sprintf(first.value, d.pick("0", "1", "2", "3", "4")) }
		where := func() string {
			return d.pick("true", "k = "+key(), "k > "+key(), "k <= "+key(), "k IN ("+key()+", "+key()+")") +
				d.pick("", "", " AND n = 1", " AND n > 0", " AND v < 3")
		}
		for range 600 {
			name, other := table(), table()
			if d.IntN(12) == 0 {
				join := "SELECT regionfast.place_with('" + name + "', '" + other + "')"
				grouped.ask(d.pick("SELECT regionfast.place_apart('"+name+"')", join, join))
			}
			statement := func() string {
				if d.IntN(10) == 0 {
					return d.pick("DROP TABLE "+name+" CASCADE", "TRUNCATE "+name, "CREATE INDEX ON "+name+" (v)",
						"ALTER TABLE "+name+" ALTER v TYPE int USING v + 1",
						"ALTER TABLE "+name+" ADD UNIQUE (k, n, v)",
						"ALTER TABLE "+name+" ADD FOREIGN KEY (k, n) REFERENCES "+other+" ON DELETE CASCADE")
				}
				return d.pick(
					fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (k %s, n int, v int, PRIMARY KEY (%s))",
						name, first.kind, d.pick("k", "k, n", "k, n")),
					fmt.Sprintf("INSERT INTO %s SELECT %s, n, %d FROM generate_series(0, 3) n ON CONFLICT DO NOTHING",
						name, key(), d.IntN(5)),
					fmt.Sprintf("INSERT INTO %s VALUES (%s, %d, 1)", name, key(), d.IntN(6)),
					fmt.Sprintf("UPDATE %s SET %s WHERE %s", name, d.pick("v = v + 1", "n = n + 7"), where()),
					fmt.Sprintf("DELETE FROM %s WHERE %s AND n = %d", name, where(), d.IntN(4)),
					fmt.Sprintf("SELECT * FROM %s WHERE %s ORDER BY %s",
						name, where(), d.pick("k, n", "k DESC, n DESC LIMIT 3")),
					fmt.Sprintf("SELECT %s, count(*), sum(v) FROM %s WHERE %s GROUP BY 1 ORDER BY 1",
						d.pick("k", "n", "v"), name, where()),
					fmt.Sprintf("SELECT count(*), min(x.n), sum(y.v) FROM %s x JOIN %s y USING (k)", name, other))
			}
			sql := statement()
			if name = table(); d.IntN(3) == 0 {
				sql += "; " + statement()
			}
			if got, want := grouped.ask("%s", sql), plain.ask("%s", sql); got != want {
				t.Fatalf("%s with groups %s\n got: %s\nwant: %s", sql, grouped.ask(groups), got, want)
			}
		}
		end := time.Now().Add(10 * time.Second)
		for ; storedKeys(db) != storedKeys(plainDB); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%d keys are stored, and %d without groups", storedKeys(db), storedKeys(plainDB))
			}
		}
	}
}
