package session

import (
	"strings"
	"testing"
)

// interrupter is a Client that does something just before one of its BindComplete messages.
type interrupter struct {
	*recorder
	bindsLeft *int
	do        func()
}

func (i interrupter) BindComplete() {
	*i.bindsLeft--
	if *i.bindsLeft == 0 {
		i.do()
	}
	i.recorder.BindComplete()
}

// tellerOfAnotherNode returns admin's session, and one of a role on another node, which may write tables a and b.
func tellerOfAnotherNode(t *testing.T) (admin, teller conn) {
	admin, db := open(t, "CREATE TABLE a (id int PRIMARY KEY)", "CREATE TABLE b (id int PRIMARY KEY)",
		"CREATE ROLE teller LOGIN", "GRANT ALL ON a, b TO teller")
	return admin, connectAs(t, newEngine(t, db, db), "teller")
}

func TestARevokeBetweenABindAndItsExecuteTakesEffect(t *testing.T) {
	admin, teller := tellerOfAnotherNode(t)
	admin.must("CREATE VIEW v AS SELECT 4111", "GRANT SELECT ON v TO teller") // no snapshot will move the catalog on
	teller.send(Request{Kind: Parse, SQL: "TABLE v"}, Request{Kind: Bind})
	admin.must("REVOKE ALL ON v FROM teller")
	if got := teller.send(Request{Kind: Execute}, Request{Kind: Sync}); !strings.Contains(got, "42501") {
		t.Errorf("got %q, want permission denied", got)
	}
}

func TestARevokeInTheMiddleOfABatchStopsItsLaterStatements(t *testing.T) {
	for _, statements := range [][]string{
		{"INSERT INTO a VALUES (1)", "INSERT INTO a VALUES (2)", "INSERT INTO b VALUES (1)"}, // it counts on its commit
		{"SELECT FROM a", "SELECT FROM a", "SELECT FROM b"},
	} {
		admin, teller := tellerOfAnotherNode(t)
		teller.client = interrupter{teller.out, new(2), func() { admin.must("REVOKE ALL ON b FROM teller") }}
		var batch []Request
		for _, sql := range statements {
			batch = append(batch, Request{Kind: Parse, SQL: sql}, Request{Kind: Bind}, Request{Kind: Execute})
		}
		if got := teller.send(append(batch, Request{Kind: Sync})...); !strings.Contains(got, "42501") {
			t.Errorf("%v: got %q, want permission denied", statements, got)
		}
		if got := admin.ask("SELECT FROM a UNION ALL SELECT FROM b"); !strings.Contains(got, "SELECT 0") {
			t.Errorf("%v has written: %s", statements, got)
		}
	}
}
