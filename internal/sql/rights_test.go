package sql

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
	if c.permitPlan(p) == nil || p.Suits(c.roleID()) {
		t.Error("a role may run it")
	}
}
