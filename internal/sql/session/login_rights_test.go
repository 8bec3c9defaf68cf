package session

import (
	"testing"

	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
)

func TestAPlanForNoRoleIsRefused(t *testing.T) {
	c, _ := open(t)
	statements, err := parse.Statements("SELECT 1")
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.Statement(plan.Options{Scope: changer{c.Session}.Scope()}, statements[0].Node)
	if err != nil {
		t.Fatal(err)
	}
	if c.login.permitPlan(p) == nil || p.Suits(c.login.roleID()) {
		t.Error("a role may run it")
	}
}

func TestRightsEndForATransactionThatHasLostTheCatalogsLock(t *testing.T) {
	for _, revoke := range []string{"REVOKE ALL ON cards FROM readers", "REVOKE readers FROM clerk", "DROP ROLE clerk"} {
		t.Run(revoke, func(t *testing.T) {
			admin, db := open(t, "CREATE ROLE readers; CREATE ROLE clerk; GRANT readers TO clerk",
				"CREATE TABLE cards AS SELECT 4111 AS number; GRANT SELECT ON cards TO readers")
			clerk := connect(t, newEngine(t, db, db))
			clerk.must("SET ROLE clerk", "BEGIN", "CREATE TEMP TABLE scratch (id int)")
			clerk.expect("TABLE cards", "4111; SELECT 1")
			db.LoseLocks()
			admin.must(revoke)
			clerk.expect("TABLE cards", "ERROR 40001")
		})
	}
}
