package sqltest

import (
	"strings"
	"testing"
)

func TestAnOpenTransactionDoesNotBeginToReadAfterARevocation(t *testing.T) {
	for revocation, statement := range map[string]string{
		"REVOKE SELECT ON secrets FROM teller":                           "TABLE secrets",
		"REVOKE SELECT ON secrets FROM lender":                           "TABLE lent",
		"REVOKE EXECUTE ON FUNCTION one FROM PUBLIC":                     "SELECT one()",
		"ALTER TABLE secrets ENABLE ROW LEVEL SECURITY":                  "TABLE secrets",
		"DROP POLICY everything ON guarded":                              "TABLE guarded",
		"DROP VIEW lent":                                                 "TABLE lent",
		"DROP FUNCTION peek":                                             "SELECT peek()",
		"CREATE OR REPLACE FUNCTION allowed() RETURNS bool RETURN false": "TABLE guarded",
	} {
		admin, teller := twoNodes(t)
		expect(t, admin, `
			CREATE ROLE lender; GRANT SELECT ON secrets TO teller, lender; CREATE FUNCTION one() RETURNS int RETURN 1
			CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT id FROM secrets'
			CREATE FUNCTION allowed() RETURNS bool RETURN true
			CREATE VIEW lent AS TABLE secrets; ALTER VIEW lent OWNER TO lender; CREATE TABLE guarded (id int)
			ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON guarded USING (allowed())
			GRANT SELECT ON notes, lent, guarded TO teller`)
		expect(t, teller, statement+"\nBEGIN READ ONLY\nTABLE notes")
		expect(t, admin, "INSERT INTO notes VALUES (1)\n"+revocation) // so that the transaction stays at its timestamp
		expect(t, teller, statement+" => ERROR 4")
	}
}

func TestARefreshHasTheRightsOfTheViewsOwner(t *testing.T) {
	admin, _, _ := tenants(t)
	expect(t, admin, `
		CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM cards'
		CREATE MATERIALIZED VIEW report AS SELECT holder, current_user AS who, counted() FROM cards
		ALTER MATERIALIZED VIEW report OWNER TO ann
		REFRESH MATERIALIZED VIEW report
		TABLE report => SELECT 1
		SELECT FROM report WHERE (holder, who, counted) = ('ann', 'ann', 1) => SELECT 1
		BEGIN; REFRESH MATERIALIZED VIEW report; SELECT FROM report WHERE (who, counted) = ('ann', 1) => SELECT 1
		SELECT WHERE current_user = 'admin' => SELECT 1
		COMMIT
		REVOKE SELECT ON cards FROM ann
		REFRESH MATERIALIZED VIEW report => ERROR 42501`)
}

func TestExplainAnalyzeSaysNothingOfHiddenRows(t *testing.T) {
	admin, ann, _ := tenants(t)
	expect(t, admin, `CREATE FUNCTION above(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM cards WHERE pin > $1'`)
	explained := func(statement, pin string) (said string) {
		lines, err := ann.Play(strings.ReplaceAll(statement, "@", pin))
		if err != nil || ann.Message != "" {
			t.Fatal(statement, err, ann.Message)
		}
		said, _, _ = strings.Cut(strings.Join(lines, "\n"), "Execution Time")
		return strings.ReplaceAll(said, pin, "@")
	}
	for _, query := range []string{
		"SELECT FROM cards WHERE pin > @", "SELECT FROM barred WHERE pin > @", "SELECT above(@)",
		"DELETE FROM cards WHERE pin > @", "SELECT (SELECT count(*) FROM cards WHERE pin > @)",
	} {
		for _, explain := range []string{"EXPLAIN ANALYZE ", "EXPLAIN (ANALYZE, FORMAT JSON) "} {
			if low, high := explained(explain+query, "7000"), explained(explain+query, "8000"); low != high {
				t.Errorf("%s depends on a hidden row:\n%s\n%s", explain+query, low, high)
			}
		}
	}
}

func TestTheBoundsOfRangesAreNotShownToARoleUnderPolicies(t *testing.T) {
	admin, ann, _ := tenants(t)
	const bounds = "SELECT FROM regionfast.ranges WHERE start_key = '2'"
	expect(t, admin, "SELECT regionfast.split_at('cards', 2)\n"+bounds+" => SELECT 1")
	expect(t, ann, bounds+" => SELECT 0")
}

func TestAChangeOfPasswordDoesNotHoldTheCatalogsLockBeyondItsStatement(t *testing.T) {
	admin, ann, _ := tenants(t)
	expect(t, admin, `CREATE TABLE staging (n int)
		CREATE FUNCTION clear() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN TRUNCATE staging; END'
		BEGIN; SET LOCAL ROLE ann; SELECT clear(); COMMIT`)
	expect(t, ann, `
		SELECT clear() => SELECT 1
		BEGIN; SELECT clear(); ALTER ROLE ann PASSWORD NULL => ERROR 25001
		ROLLBACK`)
	const change = `wire: Parse "" "ALTER ROLE ann PASSWORD 'new'" | Bind "" "" | Execute "" 0 | `
	if ann.Play(change + `Parse "" "SELECT 1" | Sync`); !strings.Contains(ann.Message, "only in a transaction") {
		t.Errorf("a Parse after the statement: got %q", ann.Message)
	}
	if got, _ := ann.Play(change + "Sync"); !strings.Contains(strings.Join(got, " "), "ALTER ROLE") {
		t.Errorf("the statement alone: got %q", got)
	}
}

func TestStatementsThatCannotBeObeyedAreRefused(t *testing.T) {
	admin, _, _ := tenants(t)
	expect(t, admin, `
		REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM PUBLIC => ERROR 0A000
		CREATE AGGREGATE a(int) (sfunc = *, stype = int) => ERROR 42883`)
}
