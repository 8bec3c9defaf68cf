package session

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/types/datetime"
)

// These tests change what the whole process takes for the previous release, so none of them is parallel.

// upgrading is a cluster whose nodes have a new release. In the previous one, Tokyo kept Honolulu's time, which is 19
// hours behind, and there was no Asia/Seoul.
type upgrading struct {
	conn
	db        *memkv.DB
	finalized *atomic.Bool
}

func beginUpgrade(t *testing.T, setup ...string) upgrading {
	latest, err := zip.OpenReader("../types/datetime/zoneinfo.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer latest.Close()
	var zipped bytes.Buffer
	previous := zip.NewWriter(&zipped)
	for _, file := range latest.File {
		if file.Name != "Asia/Seoul" {
			from, _ := latest.Open(strings.Replace(file.Name, "Asia/Tokyo", "Pacific/Honolulu", 1))
			to, _ := previous.Create(file.Name)
			io.Copy(to, from)
		}
	}
	previous.Close()
	t.Cleanup(datetime.UsePreviousZones(zipped.String()))
	was := exprversion.Previous
	exprversion.Previous.Zones = "previous"
	t.Cleanup(func() { exprversion.Previous = was })

	u := upgrading{db: memkv.New(), finalized: new(atomic.Bool)}
	u.conn = u.node(t)
	u.must(setup...)
	return u
}

func (u upgrading) node(t *testing.T) conn {
	e := NewEngine(Config{DB: u.db, Cluster: u.db, Node: 1, Memory: 64 << 20, Finalized: u.finalized.Load})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	e.ordering.SurveyGates(t.Context())
	c := connect(t, e)
	c.must("SET lock_timeout = 500")
	return c
}

// step does the work that the nodes do next.
func (u upgrading) step() (found bool) {
	current, err := u.engine.catalog.Reload(u.t.Context())
	if err != nil {
		u.t.Fatal(err)
	}
	return u.engine.doWork(u.t.Context(), current.Snapshot, map[workID]time.Time{})
}

func (u upgrading) finish() {
	u.t.Helper()
	u.finalized.Store(true)
	for steps := 0; u.step(); steps++ {
		if steps == 20 {
			u.t.Fatalf("this is still left: %v", u.rebuilds())
		}
	}
}

func (u upgrading) rebuilds() string {
	var lines []string
	for _, r := range u.engine.Rebuilds(u.t.Context()) {
		what, _, _ := strings.Cut(r.What, " in database")
		lines = append(lines, what+": "+string(r.State))
	}
	return strings.Join(lines, "\n")
}

func (u upgrading) expectRebuilds(want ...string) {
	u.t.Helper()
	if got := u.rebuilds(); got != strings.Join(want, "\n") {
		u.t.Errorf("the rebuilds are:\n%s\nand not:\n%s", got, strings.Join(want, "\n"))
	}
}

func (c conn) expectIndexUsed(query, index string, used bool) {
	c.t.Helper()
	if plan := c.ask("EXPLAIN " + query); strings.Contains(plan, " "+index+" ") != used {
		c.t.Errorf("the use of %s should be %t: %s", index, used, plan)
	}
}

const dayInTokyo = "(at AT TIME ZONE 'Asia/Tokyo')::date"

func TestTheFormerTimeZonesHoldUntilAnUpgradeIsFinalized(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE t ()", "SET TimeZone = 'Asia/Tokyo'",
		"PREPARE p AS SELECT extract(hour FROM '2030-01-01 12:00Z'::timestamptz AT TIME ZONE 'Asia/Tokyo')")
	expect := func(shown, hour, inUTC, seoul string) {
		t.Helper()
		u.expect("SELECT '2030-01-01 12:00Z'::timestamptz", "2030-01-01 "+shown+"; SELECT 1")
		u.expect("EXECUTE p", hour+"; SELECT 1")
		u.expect("SELECT extract(hour FROM '2030-01-01 12:00 Asia/Tokyo'::timestamptz AT TIME ZONE 'UTC')", inUTC+"; SELECT 1")
		u.expect("SELECT timezone('Asia/Seoul', '2030-01-01'::timestamp) IS NULL", seoul)
	}
	if u.step() {
		t.Error("there is work before the upgrade is finalized")
	}
	expect("02:00:00-10", "2", "22", "ERROR 22023")
	u.finish()
	expect("21:00:00+09", "21", "3", "f; SELECT 1")
}

func TestANewClusterBeginsWithTheLatestTimeZones(t *testing.T) {
	u := beginUpgrade(t)
	u.finalized.Store(true)
	c := u.node(t)
	c.must("CREATE TABLE t (at timestamptz); CREATE INDEX ON t ((" + dayInTokyo + "))")
	c.expect("SELECT timezone('Asia/Seoul', '2030-01-01'::timestamp) IS NULL", "f; SELECT 1")
	c.expectNothingOutdated()
}

func TestOnlyWhatNewTimeZonesCanAffectIsRebuilt(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE t (at timestamptz, zone text, ref text)",
		"CREATE FUNCTION f(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT $1::date$$",
		"CREATE UNIQUE INDEX no_zone ON t (replace(ref, '-', ''))",
		"CREATE INDEX same_zone ON t ((at AT TIME ZONE 'Europe/Paris'), (at AT TIME ZONE 'UTC'))",
		"CREATE INDEX changed_zone ON t (ref) WHERE at AT TIME ZONE 'asia/tokyo' > '2030-01-01'",
		"CREATE INDEX any_zone ON t ((at AT TIME ZONE zone))",
		"CREATE INDEX routine ON t (f(at))",
		"CREATE TABLE spared (at timestamptz CHECK (at AT TIME ZONE 'UTC' > '2000-01-01'))",
		"CREATE TABLE checked (at timestamptz CHECK ("+dayInTokyo+" > '2000-01-01'))")
	u.expectRebuilds()
	definitions, err := catalog.ReadDefinitions(t.Context(), u.db)
	if err != nil {
		t.Fatal(err)
	}
	if foreseen, err := definitions.Foresee(); err != nil || len(foreseen) != 4 {
		t.Errorf("it foresees %v, %v", foreseen, err)
	}
	u.finalized.Store(true)
	u.expectRebuilds(`index "changed_zone" of table "t": due`, `index "any_zone" of table "t": due`,
		`index "routine" of table "t": due`, `a check of the rows of table "checked": due`)
	u.finish()
	u.expectRebuilds()
	u.expect("SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass AND indisvalid", "5; SELECT 1")
}

func TestAnIndexServesAndEnforcesThroughoutAChangeOfTimeZones(t *testing.T) {
	for name, day := range map[string]string{"expression": dayInTokyo, "routine": "day(at)", "constant": "shifted(at)"} {
		t.Run(name, func(t *testing.T) {
			u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
				"CREATE FUNCTION day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN "+dayInTokyo+"; END$$",
				`CREATE FUNCTION shifted(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT (at AT TIME ZONE 'UTC' +
					(to_timestamp(0) AT TIME ZONE 'Asia/Tokyo' - to_timestamp(0) AT TIME ZONE 'UTC'))::date$$`,
				"CREATE UNIQUE INDEX x ON t (("+day+"))", "INSERT INTO t VALUES (1, '2030-01-10 12:00Z'), (2, '2030-01-20 20:00Z')")
			query := func(date string) string { return "SELECT id FROM t WHERE " + day + " = '2030-01-" + date + "'" }
			u.finalized.Store(true)
			u.step()
			u.expectRebuilds(`index "x" of table "t": done, and waits for the others`)
			u.expect(query("20"), "2; SELECT 1")
			u.expectIndexUsed(query("20"), "x", true)
			u.expect("INSERT INTO t VALUES (3, '2030-01-10 20:00Z')", "ERROR 23505 x") // only by the former zones
			u.expect("INSERT INTO t VALUES (3, '2030-01-10 20:00Z') ON CONFLICT (("+day+")) DO NOTHING", "INSERT 0 0")
			u.must("INSERT INTO t VALUES (4, '2030-01-25 20:00Z')", "UPDATE t SET at = '2030-01-15 20:00Z' WHERE id = 2")

			u.finish()
			u.expect(query("16"), "2; SELECT 1")
			u.expect(query("26"), "4; SELECT 1")
			u.expectIndexUsed(query("26"), "x", true)
			u.expect("INSERT INTO t VALUES (5, '2030-01-10 02:00Z')", "ERROR 23505 x") // only by the latest
			u.must("INSERT INTO t VALUES (3, '2030-01-10 20:00Z')")
			checkIndexes(u.conn, u.db, "t")
		})
	}
}

func TestDuplicatesByNewTimeZonesAreReportedAndKept(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX x ON t (("+dayInTokyo+"))",
		"INSERT INTO t VALUES (1, '2030-01-10 12:00Z'), (2, '2030-01-10 02:00Z'), (3, '2030-01-20 20:00Z')")
	u.finish()
	u.expectRebuilds(`index "x" of table "t": ` + string(catalog.RebuildImpossible))
	query := "SELECT id FROM t WHERE " + dayInTokyo + " = '2030-01-10' ORDER BY id"
	u.expect(query, "1; 2; SELECT 2")
	u.expectIndexUsed(query, "x", false)
	u.expect("INSERT INTO t VALUES (4, '2030-01-10 20:00Z')", "ERROR 23505 x")
	u.must("DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (4, '2030-01-20 21:00Z')")
	u.expect("REINDEX INDEX x", "ERROR 23505 x")

	// The release after this one no longer has the index's rules, and says so.
	previous := exprversion.Previous
	if u.engine.StillUses() != previous {
		t.Error("its peers are not told")
	}
	exprversion.Previous = exprversion.Current
	definitions, _ := catalog.ReadDefinitions(t.Context(), u.db)
	if _, err := definitions.Foresee(); err == nil {
		t.Error("the next upgrade may begin")
	}
	exprversion.Previous = previous

	u.must("DELETE FROM t WHERE id = 2", "REINDEX INDEX x")
	u.expectRebuilds()
	if u.engine.StillUses() == previous {
		t.Error("the next release is still kept out")
	}
	u.expectIndexUsed(query, "x", true)
	checkIndexes(u.conn, u.db, "t")
}

func TestSchemaChangesWhileACopyWaitsForTheSwitch(t *testing.T) {
	for _, change := range []string{
		"REINDEX INDEX x", "BEGIN; REINDEX INDEX x; COMMIT", "TRUNCATE t", "ALTER TABLE t ALTER id TYPE text",
		"ALTER TABLE t ADD PRIMARY KEY (id)", "DROP INDEX x; CREATE INDEX x ON t ((" + dayInTokyo + "))",
		"ALTER TABLE t RENAME at TO was; ALTER TABLE t RENAME was TO at", "DROP INDEX x_ccnew",
	} {
		t.Run(change, func(t *testing.T) {
			u := beginUpgrade(t, "CREATE TABLE t (id int, at timestamptz); CREATE INDEX x ON t (("+dayInTokyo+"))",
				"INSERT INTO t VALUES (1, '2030-01-10 20:00Z')")
			u.finalized.Store(true)
			u.step()
			u.must(change, "INSERT INTO t VALUES (2, '2030-01-20 20:00Z')")
			u.adoptOrphans()
			u.finish()
			u.expectRebuilds()
			query := "SELECT id FROM t WHERE " + dayInTokyo + " = '2030-01-21'"
			u.expect(query, "2; SELECT 1")
			u.expectIndexUsed(query, "x", true)
			checkIndexes(u.conn, u.db, "t")
		})
	}
}

func TestEveryKindOfTableFollowsNewTimeZones(t *testing.T) {
	const rows = "SELECT i AS id, timestamptz '2030-01-01' + i * interval '7 hours' AS at FROM generate_series(1, 50) i"
	u := beginUpgrade(t, "CREATE TEMP TABLE temporary AS "+rows, "CREATE MATERIALIZED VIEW materialized AS "+rows,
		"CREATE TABLE parent (id int, at timestamptz) PARTITION BY HASH (id)",
		"CREATE TABLE part PARTITION OF parent FOR VALUES WITH (MODULUS 1, REMAINDER 0)", "INSERT INTO parent "+rows,
		"CREATE TABLE inverted AS "+rows, "CREATE INDEX ON inverted USING gin ((ARRAY["+dayInTokyo+"]))")
	for _, table := range []string{"temporary", "materialized", "parent"} {
		u.must("CREATE UNIQUE INDEX ON " + table + " (id) WHERE " + dayInTokyo + " > '2030-01-05'")
	}
	u.finalized.Store(true)
	u.step()
	u.must("REFRESH MATERIALIZED VIEW materialized")
	u.adoptOrphans()
	u.finish()
	u.expectRebuilds()
	u.expect("SELECT count(*), bool_and(indisvalid) FROM pg_index WHERE indrelid >= 'temporary'::regclass", "5|t; SELECT 1")
	for _, table := range []string{"temporary", "materialized", "part", "inverted"} {
		checkIndexes(u.conn, u.db, table)
	}
}

func TestACopyWhoseBuilderHasDiedIsTakenOver(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE t (id int, at timestamptz)",
		"CREATE FUNCTION day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT "+dayInTokyo+"$$",
		"CREATE UNIQUE INDEX x ON t (day(at))", "INSERT INTO t VALUES (1, '2030-01-10 20:00Z')")
	u.finalized.Store(true)
	dead := u.engine.internalSession(t.Context(), catalog.DefaultDatabase)
	defer dead.closeInternal()
	err := dead.schema.alter(stepTag, func() error {
		table, _ := dead.Scope().FindRelation("public", "t")
		_, err := ddl.BeginLatestCopy(changer{dead}, ddl.Job{Table: table.ID, Rebuilds: table.Indexes[0].ID})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	u.finish()
	u.expect("SELECT id FROM t WHERE day(at) = '2030-01-10'", "1; SELECT 1")
	u.adoptOrphans()
	u.finish()
	u.expect("SELECT id FROM t WHERE day(at) = '2030-01-11'", "1; SELECT 1")
	checkIndexes(u.conn, u.db, "t")
}

func (u upgrading) adoptOrphans() {
	o := orphans{engine: u.engine}
	o.look(u.t.Context())
	o.look(u.t.Context())
	o.tasks.Wait()
}

func TestOtherStoredResultsFollowNewTimeZones(t *testing.T) {
	u := beginUpgrade(t,
		"CREATE TABLE g (id int PRIMARY KEY, at timestamptz, day date UNIQUE GENERATED ALWAYS AS ("+dayInTokyo+") STORED)",
		"INSERT INTO g VALUES (1, '2030-01-10 20:00Z')",
		"CREATE TABLE c (at timestamptz CHECK ("+dayInTokyo+" <= '2030-01-10')); INSERT INTO c VALUES ('2030-01-10 20:00Z')",
		"CREATE TABLE p (at timestamptz) PARTITION BY RANGE (("+dayInTokyo+"))",
		"CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (MINVALUE) TO ('2030-01-11'); CREATE TABLE p2 PARTITION OF p DEFAULT",
		"INSERT INTO p VALUES ('2030-01-10 20:00Z')")
	u.finalized.Store(true)
	u.step()                                                                 // the switch
	u.must("INSERT INTO g VALUES (2, '2030-01-20 12:00Z')")                  // whose day has not changed
	u.expect("INSERT INTO g VALUES (3, '2030-01-10 20:00Z')", "ERROR 55P03") // whose twin still has the former day
	for range 5 {
		u.step()
	}
	u.expect("INSERT INTO g VALUES (3, '2030-01-10 20:00Z')", "ERROR 23505 g_day_key")
	u.expect("SELECT day FROM g ORDER BY id", "2030-01-11; 2030-01-20; SELECT 2")
	u.expect("SELECT convalidated FROM pg_constraint WHERE conrelid = 'c'::regclass", "f; SELECT 1")
	u.expect("SELECT count(*) FROM p WHERE "+dayInTokyo+" = '2030-01-11'", "1; SELECT 1")
	u.expectRebuilds(`a check of the rows of table "p1": ` + string(catalog.RebuildRowsAtFault))
}

// No row has either day of the new one, so it could be no duplicate.
func TestAWriteDoesNotWaitForTheRenewalOfAUniqueGeneratedColumn(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE g (at timestamptz, day date UNIQUE GENERATED ALWAYS AS ("+dayInTokyo+") STORED)",
		"INSERT INTO g VALUES ('2030-01-10 20:00Z')")
	u.finalized.Store(true)
	u.step() // the switch
	u.must("SET lock_timeout = 50")
	u.expectKnownAnswer("unique-generated-column-waits", "INSERT INTO g VALUES ('2030-01-20 20:00Z')", "INSERT 0 1", "ERROR 55P03")
}

// Writers on two nodes go on through the rebuild and the switch. The indexes must then have what a scan finds.
func TestWritersGoOnThroughAChangeOfTimeZones(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
		"CREATE FUNCTION day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT "+dayInTokyo+"$$",
		"CREATE UNIQUE INDEX ON t (id, ("+dayInTokyo+")); CREATE INDEX ON t (day(at))",
		"CREATE INDEX ON t (id) WHERE extract(hour FROM at AT TIME ZONE 'Asia/Tokyo') < 12",
		"INSERT INTO t SELECT i, '2030-01-01'::timestamptz + i * interval '1 hour' FROM generate_series(1, 3000) i")
	var writers sync.WaitGroup
	var done atomic.Bool
	for i := range 2 {
		c, random := u.node(t), rand.New(rand.NewPCG(seed, uint64(i)))
		c.must("RESET lock_timeout")
		writers.Go(func() {
			for !done.Load() {
				write := fmt.Sprintf("INSERT INTO t VALUES (%d, to_timestamp(%d)) ON CONFLICT (id) DO UPDATE SET at = excluded.at",
					random.IntN(4000), random.IntN(2e9))
				if random.IntN(4) == 0 {
					write = fmt.Sprint("DELETE FROM t WHERE id = ", random.IntN(4000))
				}
				if answer := c.ask(write); strings.Contains(answer, "ERROR") {
					t.Errorf("%s: %s", write, answer)
				}
			}
		})
	}
	u.finish()
	done.Store(true)
	writers.Wait()
	u.expectRebuilds()
	checkIndexes(u.conn, u.db, "t")
}
