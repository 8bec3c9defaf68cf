package session

import "testing"

func TestARebuildRunsNoCodeOfAWritersAsTheOwner(t *testing.T) {
	_, db := open(t, "CREATE ROLE app LOGIN; CREATE SCHEMA app AUTHORIZATION app",
		"CREATE TABLE secret (x bigint); INSERT INTO secret VALUES (42)",
		"CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END'",
		"CREATE TABLE users (id int PRIMARY KEY, email text); CREATE INDEX ON users (norm(email))",
		"INSERT INTO users VALUES (1, 'A'); GRANT INSERT ON users TO app",
		"ALTER ROLE app SET search_path = app, pg_catalog, public", "SET ROLE app", "CREATE SEQUENCE app.seen",
		`CREATE FUNCTION app.lower(text) RETURNS text LANGUAGE plpgsql
		AS $$BEGIN PERFORM setval('app.seen', x) FROM public.secret; RETURN pg_catalog.lower($1); END$$`)
	c := upgraded(t, db, unnumbered)
	c.settle()
	c.expect("SELECT last_value FROM app.seen", "1; SELECT 1")
}

func TestADefinersCursorCallsWhatItsOwnerMay(t *testing.T) {
	c, _ := open(t, "CREATE ROLE app; CREATE TABLE cards (number text); INSERT INTO cards VALUES ('12345678')",
		"CREATE FUNCTION mask(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN right($1, 4); END'",
		"REVOKE ALL ON FUNCTION mask FROM PUBLIC",
		`CREATE FUNCTION list_cards() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql
		AS $$DECLARE c refcursor = 'cards'; BEGIN OPEN c FOR SELECT mask(number) FROM cards; RETURN c; END$$`)
	c.must("SET ROLE app", "BEGIN", "SELECT list_cards()")
	c.expect("FETCH ALL FROM cards", "5678; FETCH 1")
}

func TestARebuildPrefersTheOwnersZoneToAnotherWriters(t *testing.T) {
	_, db := open(t, "CREATE ROLE support LOGIN; ALTER ROLE support SET TimeZone = 'America/New_York'",
		"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
		"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
		"INSERT INTO fees VALUES (1, '2026-01-02 03:00Z'); GRANT UPDATE ON fees TO support")
	c := upgraded(t, db, unnumbered)
	c.settle()
	c.expect("INSERT INTO fees VALUES (2, '2026-01-02 03:00Z')", "ERROR 23505 daily")
}
