package sqltest

import (
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// present returns the statement that sets regionfast.as_of to this moment.
func present(t *testing.T, c *Client) string {
	t.Helper()
	got, err := c.Play("SELECT pg_export_snapshot()")
	if err != nil || len(got) != 3 {
		t.Fatal(got, err)
	}
	return "SET regionfast.as_of = '" + strings.Replace(got[1], "-", "/", 1) + "'"
}

func TestAnIdleTransactionCannotReadLaterRowsWithEarlierRights(t *testing.T) {
	for source, revocation := range map[string]string{
		"shown":    "DROP VIEW shown",
		"narrowed": "CREATE OR REPLACE VIEW narrowed AS SELECT * FROM secrets WHERE false",
		"lent":     "REVOKE SELECT ON secrets FROM tellers",
	} {
		admin, teller := twoNodes(t)
		expect(t, admin, `
			CREATE VIEW shown AS TABLE secrets; CREATE VIEW narrowed AS TABLE secrets; CREATE VIEW lent AS TABLE secrets
			GRANT SELECT ON shown, narrowed, lent TO teller; REVOKE tellers FROM teller
			ALTER VIEW lent OWNER TO tellers; GRANT SELECT ON secrets TO tellers`)
		expect(t, teller, "BEGIN\nEXPLAIN TABLE "+source)
		expect(t, admin, revocation+"\nINSERT INTO secrets VALUES (2, 'later')")
		expect(t, teller, present(t, admin)+"\nTABLE "+source+" => ERROR 40001")
	}
}

func TestARoleCannotTurnBackWhatDecidesItsRights(t *testing.T) {
	server := serve(t, memkv.New())
	admin := connect(t, server, "admin")
	expect(t, admin, `
		CREATE USER app; CREATE TABLE members (who text, tenant int); INSERT INTO members VALUES ('app', 1)
		CREATE TABLE vault (tenant int); INSERT INTO vault VALUES (1); GRANT SELECT ON members TO app
		CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE sql AS 'SELECT tenant FROM members'
		CREATE FUNCTION lent() RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT tenant()'
		CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'
		CREATE FUNCTION reveal() RETURNS SETOF vault SECURITY DEFINER LANGUAGE sql AS 'TABLE vault'
		CREATE VIEW joined WITH (security_barrier) AS SELECT tenant FROM vault JOIN members USING (tenant)
		CREATE VIEW called AS SELECT * FROM vault WHERE tenant = tenant()
		CREATE VIEW simple AS SELECT * FROM vault WHERE tenant = 1
		CREATE VIEW twice AS SELECT FROM members a, members b
		GRANT SELECT ON joined, called, simple, twice TO app`)
	for table, policy := range map[string]string{
		"by_subquery": "tenant IN (SELECT tenant FROM members)", "by_function": "tenant = (SELECT tenant())",
		"by_definer": "tenant = lent()", "by_value": "tenant = one()",
	} {
		expect(t, admin, strings.ReplaceAll(`
			CREATE TABLE @ AS TABLE vault; ALTER TABLE @ ENABLE ROW LEVEL SECURITY; GRANT SELECT ON @ TO app
			CREATE POLICY own ON @ USING (`+policy+")", "@", table))
	}
	before := present(t, admin)
	expect(t, admin, "DELETE FROM members")
	expect(t, connect(t, server, "app"), before+`
		SELECT reveal() => ERROR 42501
		TABLE by_subquery => ERROR 42501
		TABLE by_function => ERROR 42501
		TABLE by_definer => ERROR 42501
		TABLE joined => ERROR 42501
		TABLE called => ERROR 42501
		TABLE members => SELECT 1
		SELECT FROM by_value WHERE tenant = tenant() AND tenant = lent() => SELECT 1
		TABLE simple => SELECT 1
		TABLE twice => SELECT 1
		RESET regionfast.as_of
		BEGIN; DECLARE c CURSOR FOR SELECT 0 UNION ALL TABLE by_subquery
		`+before+` => ERROR 25001`)
	expect(t, admin, before+"\nSELECT reveal() => SELECT 1\nTABLE joined => SELECT 1")
}

func TestASequenceOfThePastIsBeyondTheRowsOfThatMoment(t *testing.T) {
	for back, want := range map[string]string{
		"ALTER SEQUENCE bill_id_seq RESTART": "ERROR 72000", "SELECT setval('bill_id_seq', 1)": "SELECT 1",
	} {
		c := connect(t, serve(t, memkv.New()), "admin")
		expect(t, c, "CREATE TABLE bill (id bigserial, n int); INSERT INTO bill (n) SELECT generate_series(1, 40)")
		then := present(t, c)
		expect(t, c, back+"\n"+then+"\nSELECT FROM bill_id_seq WHERE last_value >= 40 AND is_called => "+want)
	}
}
