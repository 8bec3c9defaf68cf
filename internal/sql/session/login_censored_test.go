package session

import (
	"strings"
	"testing"

	"regionfast/internal/sql/sqlerr"
)

// quoting keeps the details of the errors that a client gets.
type quoting struct {
	recorder
	details string
}

func (q *quoting) Error(err *sqlerr.Error) {
	q.details += string(err.Code) + " " + err.Message + " " + err.Detail
}

func TestAnErrorQuotesOnlyWhatTheRoleThatRaisedItMayRead(t *testing.T) {
	admin, _ := open(t, `CREATE ROLE teller; CREATE ROLE reader;
		CREATE TABLE cards (id int PRIMARY KEY, balance int CHECK (balance >= 0), card text DEFAULT 'hidden' UNIQUE INITIALLY DEFERRED);
		CREATE TABLE uses (card text DEFAULT 'hidden', id int DEFAULT 7 REFERENCES cards INITIALLY DEFERRED);
		INSERT INTO cards VALUES (1, 1); GRANT INSERT, UPDATE ON cards, uses TO teller; GRANT ALL ON cards, uses TO reader;
		CREATE FUNCTION as_admin() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO cards VALUES (2, 0)'`)
	for _, role := range []string{"teller", "reader"} {
		admin.must(strings.ReplaceAll(`
			CREATE OR REPLACE FUNCTION with_set() RETURNS void SET role = ROLE_ LANGUAGE sql AS 'UPDATE cards SET balance = -1';
			CREATE OR REPLACE FUNCTION definer() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'UPDATE cards SET balance = -1';
			ALTER FUNCTION definer OWNER TO ROLE_`, "ROLE_", role))
		for _, sql := range []string{
			"BEGIN; SET LOCAL ROLE " + role + "; INSERT INTO cards VALUES (2, 0); COMMIT",
			"BEGIN; SET LOCAL ROLE " + role + "; INSERT INTO uses DEFAULT VALUES; COMMIT",
			"BEGIN; SET LOCAL ROLE " + role + "; SELECT as_admin(); COMMIT",
			"SELECT with_set()", "SELECT definer()",
			`DO $$ DECLARE d text; BEGIN SET LOCAL ROLE ` + role + `; UPDATE cards SET balance = -1; EXCEPTION WHEN check_violation THEN
				GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; RAISE check_violation USING MESSAGE = d; END $$`,
		} {
			out := new(quoting)
			s, err := admin.engine.NewSession(t.Context(), map[string]string{"user": "admin", "database": "regionfast"}, out)
			if err != nil {
				t.Fatal(err)
			}
			conn{s, t, &out.recorder}.ask("%s", sql)
			s.Close()
			quotes := strings.Contains(out.details, "hidden") || strings.Contains(out.details, "(7)")
			if !strings.HasPrefix(out.details, "23") || quotes != (role == "reader") {
				t.Errorf("%s, %s: got %q", role, sql, out.details)
			}
		}
	}
}
