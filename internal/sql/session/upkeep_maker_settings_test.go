package session

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

// ofTheSettings has an index and a CHECK whose function relies on a time zone, a search path, a style and a parameter of
// the application's.
var ofTheSettings = []string{
	"CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO PUBLIC",
	"CREATE FUNCTION app.shift() RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('app.shift')::int$$",
	`CREATE FUNCTION public.day_of(timestamptz) RETURNS text IMMUTABLE LANGUAGE plpgsql
		AS $$BEGIN RETURN ($1::date + shift()) || ' ' || '01/02/2000'::text::date; END$$`,
	"CREATE TABLE public.fees (id int PRIMARY KEY, at timestamptz); INSERT INTO fees VALUES (1, '2026-01-02 03:00Z')",
}

const (
	theDay     = "'2026-01-11 2000-02-01'"
	indexOfDay = "CREATE UNIQUE INDEX daily ON public.fees (public.day_of(at))"
	checkOfDay = "ALTER TABLE public.fees ADD CHECK (public.day_of(at) = " + theDay + ")"
)

// setOddly gives those settings their values, with a statement that begins with a prefix.
func (c conn) setOddly(prefix string) {
	c.t.Helper()
	c.must(prefix+" TimeZone = 'America/New_York'", prefix+" search_path = app, public", prefix+" app.shift = 10",
		prefix+" DateStyle = 'ISO, DMY'")
}

func (c conn) expectSoundFees() {
	c.t.Helper()
	c.setOddly("SET")
	c.expect("SELECT id FROM fees WHERE day_of(at) = "+theDay, "1; SELECT 1")
	c.expect("INSERT INTO fees VALUES (2, '2026-01-01 23:00')", "ERROR 23505 daily")
	c.expect(notValid, "SELECT 0")
}

// withoutOrigins is the change by which upgraded plays a release that noted none.
var withoutOrigins = []string{`"Origin":`, `"Unknown":`}

func TestARebuildHasTheSettingsOfTheMaker(t *testing.T) {
	c, db := open(t, "ALTER DATABASE regionfast SET TimeZone = 'Asia/Tokyo'")
	c.setOddly("SET")
	c.must(append(ofTheSettings, indexOfDay, checkOfDay)...)
	for range 2 { // the first rebuild must not forget them
		c = upgraded(t, db, unnumbered)
		c.settle()
		c.expectSoundFees()
	}
}

func TestARebuildOfAnOlderIndexHasTheDefaultsOfItsWriters(t *testing.T) {
	for _, prefix := range []string{"ALTER DATABASE regionfast SET", "ALTER ROLE ALL SET", "ALTER ROLE writer SET"} {
		t.Run(prefix, func(t *testing.T) {
			c, db := open(t, "CREATE ROLE writer LOGIN; CREATE ROLE reader LOGIN; ALTER ROLE reader SET TimeZone = 'UTC'")
			c.setOddly(prefix)
			c.setOddly("SET")
			c.must(append(ofTheSettings, indexOfDay, checkOfDay, "ALTER TABLE fees OWNER TO writer")...)
			c.must(prefix + " default_transaction_read_only = on") // which is not for the nodes
			c = upgraded(t, db, unnumbered, withoutOrigins...)
			c.settle()
			c.must("SET default_transaction_read_only = off")
			c.expectSoundFees()
		})
	}
}

func TestARebuildOfAnIndexFromADumpHasTheWritersSearchPath(t *testing.T) {
	c, db := open(t, append(ofTheSettings, "DELETE FROM fees", "SELECT set_config('search_path', '', false)")...)
	c.must(indexOfDay, checkOfDay)
	c.setOddly("ALTER DATABASE regionfast SET")
	connect(t, c.engine).must("INSERT INTO fees VALUES (1, '2026-01-01 22:00')")
	c = upgraded(t, db, unnumbered)
	c.settle()
	c.expectSoundFees()
}

// dieOddly has a node die during an online change, in a session with odd settings.
func dieOddly(t *testing.T, survivor conn, db *memkv.DB, change string) {
	for step := 1; unfinished(survivor) == nil; step++ {
		doomed, hook := meddled(t, db)
		doomed.setOddly("SET")
		if !dieAt(doomed, hook, step, change) {
			t.Fatalf("%s was never left unfinished", change)
		}
	}
}

func TestATakeoverHasTheSettingsOfTheMaker(t *testing.T) {
	survivor, db := open(t, ofTheSettings...)
	for _, change := range []string{indexOfDay, checkOfDay} {
		dieOddly(t, survivor, db, change)
		survivor.engine.adopt(t.Context(), unfinished(survivor)[0])
	}
	survivor.expectSoundFees()
	survivor.expect("INSERT INTO fees VALUES (3, '2030-01-01')", "ERROR 23514 fees_at_check")
}

func TestAnIndexKeepsNoParameterThatItDoesNotName(t *testing.T) {
	_, db := open(t, "SET app.token = 'secret'", "CREATE TABLE t (a text); CREATE INDEX ON t (reverse(a))")
	if origin := committed(t, db, "t").Indexes[0].Origin; len(origin.Settings) > 0 {
		t.Errorf("it keeps %v", origin.Settings)
	}
}

// The upgrade changes the inner function. Where the owner may not run that, the row keeps its old entry.
func TestARebuildCallsWhatOnlyTheWritersMayButLendsTheOwnerNothing(t *testing.T) {
	for inner, want := range map[string]string{
		"AS 'SELECT upper($1)'":                  "ERROR 23505 x",
		"SECURITY DEFINER AS 'SELECT upper($1)'": "INSERT 0 1",
		"AS 'SELECT upper($1) FROM vault'":       "INSERT 0 1",
	} {
		_, db := open(t, "CREATE ROLE owner; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
			"CREATE TABLE vault AS SELECT 1; CREATE FUNCTION inner_f(text) RETURNS text IMMUTABLE LANGUAGE sql "+inner,
			"CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN inner_f($1); END'",
			"CREATE TABLE t (a text CHECK (f(a) <> '')); CREATE UNIQUE INDEX x ON t (f(a))",
			"INSERT INTO t VALUES ('a'); ALTER TABLE t OWNER TO owner")
		c := upgraded(t, db, unnumbered, "upper(", "lower(")
		c.settle()
		c.expect("INSERT INTO t VALUES ('A')", want)
		if want != "INSERT 0 1" {
			c.expect(notValid, "SELECT 0")
		}
	}
}
