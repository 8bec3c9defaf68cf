package session

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

// expectKnownAnswer fails unless a statement gives the answer that an open bug is known for.
func (c conn) expectKnownAnswer(bug, statement, right, wrong string) {
	c.t.Helper()
	switch got := c.ask(statement); got {
	case right:
		knownbug.Expect(c.t, bug, nil)
	case wrong:
		knownbug.Expect(c.t, bug, fmt.Errorf("%s gave %s", statement, got))
	default:
		c.t.Errorf("%s gave %s, want %s", statement, got, right)
	}
}

func TestARebuildHasTheZoneOfItsOnlyWriter(t *testing.T) {
	_, db := open(t, "CREATE ROLE app LOGIN; ALTER ROLE app SET TimeZone = 'America/New_York'",
		"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
		"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
		"GRANT INSERT ON fees TO app", "SET TimeZone = 'America/New_York'", "INSERT INTO fees VALUES (1, '2026-01-02 03:00Z')")
	c := upgraded(t, db, unnumbered)
	c.settle()
	c.must("SET TimeZone = 'America/New_York'")
	c.expect("INSERT INTO fees VALUES (2, '2026-01-02 03:00Z')", "ERROR 23505 daily")
}

func TestARebuildHasAZoneThatOnlyASessionHasSet(t *testing.T) {
	_, db := open(t,
		"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
		"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
		"SET TimeZone = 'America/New_York'", "INSERT INTO fees VALUES (1, '2026-01-02 03:00Z')")
	c := upgraded(t, db, unnumbered)
	c.settle()
	c.must("SET TimeZone = 'America/New_York'")
	c.expectKnownAnswer("N11", "INSERT INTO fees VALUES (2, '2026-01-02 03:00Z')", "ERROR 23505 daily", "INSERT 0 1")
}

func TestARebuildKeepsTheBuiltInZoneOfItsWriters(t *testing.T) {
	for _, later := range []string{
		"ALTER ROLE admin SET TimeZone = 'Asia/Tokyo'",
		"ALTER ROLE admin SET TimeZone = 'Asia/Tokyo'; ALTER ROLE app SET DateStyle = 'ISO, DMY'",
		"ALTER DATABASE regionfast SET TimeZone = 'Asia/Tokyo'",
	} {
		_, db := open(t, "CREATE ROLE app LOGIN",
			"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
			"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
			"INSERT INTO fees VALUES (1, '2026-01-01 20:00Z')", later)
		c := upgraded(t, db, unnumbered)
		c.settle()
		c.must("SET TimeZone = 'UTC'")
		c.expect("INSERT INTO fees VALUES (2, '2026-01-01 21:00Z')", "ERROR 23505 daily")
	}
}
