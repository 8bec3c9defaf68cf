package sqltest

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

var hiddenSeeds = flag.Uint64("hidden-seeds", 4, "sets of tables for TestHiddenRowsMakeNoDifference")

// withHiddenRows returns a role's session on generated tables. If there are to be hidden rows, each table also gets
// some with an a of 1000, which a policy or a barrier view hides, and for which trip(a) leaves a mark.
func withHiddenRows(t *testing.T, setup []string, hidden, byView bool) *Client {
	c := connect(t, serve(t, memkv.New()), "admin")
	expect(t, c, strings.Join(setup, "\n")+`
		CREATE ROLE reader; CREATE SEQUENCE tripped; CREATE TABLE keys (k bigint PRIMARY KEY); INSERT INTO keys VALUES (1)
		CREATE FUNCTION mark() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('tripped') $$
		CREATE FUNCTION trip(a bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF a = 1000 THEN PERFORM mark(); END IF; RETURN a; END $$`)
	const visible = "coalesce(a, 0) < 1000"
	for _, table := range Tables {
		statements := "ALTER TABLE @ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON @ USING (" + visible + ") WITH CHECK (true)"
		if byView {
			statements = "ALTER TABLE @ RENAME TO all_@; CREATE VIEW @ WITH (security_barrier) AS SELECT * FROM all_@ WHERE " + visible
		}
		statements = "INSERT INTO @ SELECT id + 1000, 1000, b, n, s, f, d FROM @; " + statements
		if hidden {
			expect(t, c, strings.ReplaceAll(statements, "@", table))
		}
	}
	expect(t, c, "GRANT ALL ON t0, t1, t2, keys, tripped TO reader; SET ROLE reader")
	return c
}

// Random statements give the same answers with and without hidden rows, and none of their functions is given one.
func TestHiddenRowsMakeNoDifference(t *testing.T) {
	t.Parallel()
	columnA := regexp.MustCompile(`\br\d+\.a\b`)
	for seed := range *hiddenSeeds {
		g := NewGenerator(seed)
		setup := g.Setup()
		with, without := withHiddenRows(t, setup, true, seed%2 == 0), withHiddenRows(t, setup, false, seed%2 == 0)
		for i := range 200 {
			statement := g.Statement()
			if i%2 == 0 {
				g.aliases = 0
				statement = g.write()
			}
			if i%6 == 0 && !strings.HasPrefix(statement, "INSERT") { // a look-up whose key is computed from the row
				statement = strings.Replace(statement, " RETURNING", " AND NOT EXISTS (SELECT FROM keys WHERE k = r1.a) RETURNING", 1)
			}
			statement = fmt.Sprintf("BEGIN; %s; ROLLBACK", columnA.ReplaceAllString(statement, "trip($0)"))
			var answers [2][]string
			for j, c := range []*Client{with, without} {
				answers[j], _ = c.Play(statement)
				if strings.Contains(c.Message, "would expose") {
					t.Fatalf("seed %d: %s: %s", seed, statement, c.Message)
				}
				slices.Sort(answers[j])
				c.Play("ROLLBACK")
			}
			if !slices.Equal(answers[0], answers[1]) {
				t.Errorf("seed %d: %s\n   with: %q\nwithout: %q", seed, statement, answers[0], answers[1])
			}
			if got, _ := with.Play("SELECT FROM tripped WHERE is_called"); got[len(got)-1] != "SELECT 0" {
				t.Fatalf("seed %d: %s has seen a hidden row: %q", seed, statement, got)
			}
		}
	}
}
