package session

import (
	"fmt"
	"strings"
	"testing"
)

// ORMs write a bulk update as a CASE with a branch for each row, so more than one pass for each row takes cubic time.
func TestAnUpdateThatCommutesTriesEachBranchOfACaseOnce(t *testing.T) {
	const branches = 50
	c, _ := open(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE SEQUENCE tries;
		INSERT INTO accounts VALUES (20, 0), (99, 0);
		CREATE FUNCTION tried(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
			BEGIN PERFORM nextval('tries'); RETURN id; END $$`)
	var cases strings.Builder
	for i := 1; i <= branches; i++ {
		fmt.Fprintf(&cases, "WHEN tried(id) = %d THEN balance + %[1]d ", i)
	}
	update := "UPDATE accounts SET balance = CASE " + cases.String() + "ELSE balance END WHERE id IN (20, 99)"
	if plan := c.ask("EXPLAIN " + update); !strings.Contains(plan, "Commutes: yes") {
		t.Fatalf("the update does not commute: %s", plan)
	}
	c.expect(update, "UPDATE 2")
	c.expect("SELECT currval('tries')", fmt.Sprintf("%d; SELECT 1", 20+branches))
	c.expect("SELECT balance FROM accounts ORDER BY id", "20; 0; SELECT 2")

	c.must("UPDATE accounts SET balance = CASE WHEN id = 20 THEN balance + 1 END WHERE id IN (20, 99)")
	c.expect("SELECT coalesce(balance, -1) FROM accounts ORDER BY id", "21; -1; SELECT 2")
}

func TestAnUpdateThatCommutesTriesTheConditionsOfACaseThatAddsNothing(t *testing.T) {
	c, _ := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (0, 0)")
	const same = "CASE WHEN 1 / id = 1 THEN balance ELSE balance END"
	c.expect("UPDATE accounts SET balance = "+same+" + 1 WHERE id = 0", "ERROR 22012")
	c.expect("UPDATE accounts SET balance = balance + 1 WHERE id = 0 AND "+same+" >= 0", "ERROR 22012")
}
