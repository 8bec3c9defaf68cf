package session

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// These tests are of work that spans the switch of rules. Like the others that use beginUpgrade, none is parallel.

// dailyRows gives table t a row for each day from 2030-01-01 to 2030-01-30, as the former zones have it. By the latest
// each is a day later.
const dailyRows = "INSERT INTO t SELECT i, timestamptz '2029-12-31 20:00Z' + i * interval '24 hours' FROM generate_series(1, 30) i"

func TestAnIndexThatIsBuiltAcrossTheSwitchFollowsTheLatestRules(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)", dailyRows)
		u.db.Advance(restsAfter + time.Second)
		builder, hook := loader(t, u.db)
		var switched atomic.Bool
		hook.commit = func(really func() error) error { // of the first entries
			if !switched.Swap(true) {
				u.finish()
			}
			return really()
		}
		builder.must("CREATE UNIQUE INDEX x ON t ((" + dayInTokyo + "))")
		if !switched.Load() {
			t.Fatal("the index was not loaded")
		}
		u.finish()
		u.expectRebuilds()
		u.expect("SELECT id FROM t WHERE "+dayInTokyo+" = '2030-01-11'", "10; SELECT 1")
		u.expect("INSERT INTO t SELECT 0, at FROM t WHERE id = 30", "ERROR 23505 x")
	})
}

// finishAfterBuilderDies has the copy of the index of table t begun by one node, and built by another.
func (u *upgrading) finishAfterBuilderDies() {
	u.finalized.Store(true)
	dead := u.engine.internalSession(u.t.Context(), catalog.DefaultDatabase)
	defer dead.closeInternal()
	dead.login.beginMending() // as in fillLatestCopy, so that the copy keeps the Origin of its index
	err := dead.schema.alter(stepTag, func() error {
		table, _ := dead.Scope().FindRelation("public", "t")
		_, err := ddl.BeginLatestCopy(changer{dead}, ddl.Job{Table: table.ID, Rebuilds: table.Indexes[0].ID})
		return err
	})
	if err != nil {
		u.t.Fatal(err)
	}
	u.conn = u.node(u.t.(*testing.T))
	u.must("SELECT FROM t") // for a fresh catalog
	u.adoptOrphans()
	u.finish()
}

func TestACopyThatIsTakenOverHasTheEntriesThatItsFirstBuilderWouldGiveIt(t *testing.T) {
	const table = "CREATE TABLE public.t (id int, at timestamptz); CREATE INDEX x ON public.t (public.local_day(at))"
	for _, c := range []struct {
		name  string
		setup []string
		right string
	}{
		{"a dump's empty search_path", []string{
			"SELECT set_config('search_path', '', false)",
			`CREATE FUNCTION public.local_time(at timestamptz) RETURNS timestamp IMMUTABLE LANGUAGE plpgsql
				AS $$BEGIN RETURN at AT TIME ZONE 'Asia/Tokyo'; END$$`,
			`CREATE FUNCTION public.local_day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql
				AS $$BEGIN RETURN local_time(at)::date; END$$`,
			table, "RESET search_path",
		}, "10; SELECT 1"},
		{"row security", []string{
			"CREATE ROLE owner; CREATE TABLE zones (id int, zone text); INSERT INTO zones VALUES (1, 'UTC'), (2, 'Pacific/Auckland')",
			"ALTER TABLE zones ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON zones USING (id = 2); GRANT SELECT ON zones TO owner",
			`CREATE FUNCTION local_day(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql
				AS $$SELECT (at AT TIME ZONE zone)::date FROM public.zones ORDER BY id LIMIT 1$$`,
			table, "ALTER TABLE t OWNER TO owner",
		}, "11; SELECT 1"},
	} {
		const query = "SELECT id FROM t WHERE local_day(at) = '2030-01-11'"
		t.Run(c.name+", with one builder", func(t *testing.T) {
			u := beginUpgrade(t, append(c.setup, dailyRows)...)
			u.finish()
			u.expectIndexUsed(query, "x", true)
			u.expect(query, c.right)
		})
		t.Run(c.name+", taken over", func(t *testing.T) {
			u := beginUpgrade(t, append(c.setup, dailyRows)...)
			u.finishAfterBuilderDies()
			u.expectRebuilds()
			u.expect(query, c.right)
		})
	}
}

func TestACursorKeepsItsRulesAcrossTheSwitch(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
			"INSERT INTO t SELECT generate_series(1, 3000), '2030-01-10 20:00Z'") // more than a cursor reads ahead
		reader := connect(t, u.engine)
		reader.must("BEGIN READ ONLY", "DECLARE report CURSOR FOR SELECT "+dayInTokyo+" FROM t")
		reader.expect("FETCH report", "2030-01-10; FETCH 1")
		u.finish()
		reader.expect("MOVE 2998 report", "MOVE 2998")
		reader.expect("FETCH report", "2030-01-10; FETCH 1")
		reader.expect("SELECT "+dayInTokyo+" FROM t WHERE id = 1", "2030-01-10; SELECT 1")
	})
}

// renewing upgrades a table t with dailyRows, in no order of their days, whose column day is generated.
func renewing(t *testing.T, day, keys string) upgrading {
	u := beginUpgrade(t, "CREATE TABLE t (id int, at timestamptz, day date GENERATED ALWAYS AS ("+day+") STORED, "+keys+")",
		strings.Replace(dailyRows, "SELECT i,", "SELECT i * 12 % 31,", 1))
	u.finalized.Store(true)
	for range 10 { // it is never finished while rows keep their old values
		u.step()
	}
	u.expect("SELECT count(DISTINCT ("+day+")) FROM t", "30; SELECT 1")
	return u
}

func TestUniqueGeneratedValuesThatAllMoveByOneStepAreRenewed(t *testing.T) {
	const falling = "date '2031-01-01' - (" + dayInTokyo + " - date '2030-01-01')"
	for _, day := range []string{dayInTokyo, falling} {
		for _, keys := range []string{"PRIMARY KEY (id), UNIQUE (day)", "PRIMARY KEY (day)"} {
			t.Run(keys, func(t *testing.T) {
				u := renewing(t, day, keys)
				u.expect("SELECT count(*) FROM t WHERE day = "+day, "30; SELECT 1")
				checkIndexes(u.conn, u.db, "t")
			})
		}
	}
}

func TestUniqueGeneratedValuesThatMoveInACircleAreRenewed(t *testing.T) {
	const day = "date '2030-01-01' + (" + dayInTokyo + " - date '2030-01-01') % 30"
	u := renewing(t, day, "PRIMARY KEY (id), UNIQUE (day)")
	u.expectKnownAnswer("OA7", "SELECT count(*) FROM t WHERE day = "+day, "30; SELECT 1", "0; SELECT 1")
}

func TestAPreparedStatementOnAPlainTableFollowsTheSwitch(t *testing.T) {
	u := beginUpgrade(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)", dailyRows)
	const query = "SELECT " + dayInTokyo + " FROM t WHERE id = 1"
	u.must("PREPARE p AS " + query)
	for _, day := range []string{"2030-01-01", "2030-01-02"} {
		for range 3 {
			u.expect("EXECUTE p", day+"; SELECT 1")
			u.expect(query, day+"; SELECT 1")
		}
		u.finish()
	}
	u.conn = u.node(t) // which reads the table as the former version has stored it
	u.expect(query, "2030-01-02; SELECT 1")
	u.expectNothingOutdated()
}

func TestAnUpsertFindsItsPartialIndexByTheFormerTimeZones(t *testing.T) {
	u := beginUpgrade(t, "SET TimeZone = 'Asia/Tokyo'", "CREATE TABLE t (reference text, at timestamptz)",
		"CREATE UNIQUE INDEX ON t (reference) WHERE at >= '2030-01-01'", "INSERT INTO t VALUES ('a', '2031-01-01 00:00Z')")
	u.expect("INSERT INTO t VALUES ('a', '2031-01-01 00:00Z') ON CONFLICT (reference) WHERE at >= '2030-01-01' DO NOTHING", "INSERT 0 0")
}

func TestThePastOfATableWithNoExpressionStaysOpenAfterTheSwitch(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		u := beginUpgrade(t, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0)); CREATE INDEX ON accounts (balance);"+
			"INSERT INTO accounts VALUES (1, 100)")
		exporter := connect(t, u.engine)
		exporter.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		snapshot := exportedBy(exporter)
		u.must("UPDATE accounts SET balance = 0")
		inThePast := func(check func(reader conn)) {
			for _, start := range []string{
				"SET LOCAL regionfast.as_of = '" + strings.Replace(snapshot, "-", "/", 1) + "'",
				"SET TRANSACTION SNAPSHOT '" + snapshot + "'",
			} {
				reader := connect(t, u.engine)
				reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", start)
				check(reader)
				reader.must("ROLLBACK")
			}
		}
		const query, then = "SELECT balance FROM accounts", "100; SELECT 1"
		inThePast(func(reader conn) { reader.expect(query, then) })
		u.finish()
		inThePast(func(reader conn) { reader.expect(query, then) })
	})
}
