package parse

import (
	"fmt"
	"testing"
)

func TestTemplates(t *testing.T) {
	for sql, want := range map[string]string{
		`UPDATE t1 SET "a'5" = n-2.50 WHERE id IN ('it''s;', 7);; commit`:   `[{UPDATE t1 SET "a'5" = n-$1 WHERE id IN ($2, $3) [{2.50 false} {it's; true} {7 false}]} {commit []}]`,
		`SELECT date '2030-01-01' FROM t WHERE a = 1 ORDER BY 1, 2 LIMIT 3`: `[{SELECT date '2030-01-01' FROM t WHERE a = $1 ORDER BY 1, 2 LIMIT 3 [{1 false}]}]`,
		`SET x = 1; SELECT ''`: `[{SET x = 1 []} {SELECT $1 [{ true}]}]`,
	} {
		if got := fmt.Sprint(Templates(sql)); got != want {
			t.Errorf("%s\n got: %s\nwant: %s", sql, got, want)
		}
	}
	for _, sql := range []string{
		``, `SELECT a`, `SELECT 1; DROP TABLE t`, `SELECT 1, $1`, `SELECT 1, $$'$$`, `SELECT 1 -- '`, `SELECT 1 /* ; */`, `SELECT 1, E'\''`, `SELECT U&'a'`,
		`SELECT a + 1 FROM t GROUP BY a + 1`, `SELECT random() * 2 FROM t ORDER BY random() * 2`,
		`SELECT 1e3`, `SELECT 0x1`, `SELECT .5`, `SELECT 1.2.3`, `SELECT -2147483648`, `SELECT '1'::interval day`, `SELECT 'open`, "SELECT '\xff'", `SELECT '{}'[1]`,
	} {
		if got := Templates(sql); got != nil {
			t.Errorf("%s gave %v", sql, got)
		}
	}
}
