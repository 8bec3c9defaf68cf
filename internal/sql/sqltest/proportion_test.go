package sqltest

import (
	"strings"
	"sync/atomic"
	"testing"

	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

var evaluations atomic.Int64

// counted(n) is n.
func init() {
	builtin.Register(builtin.Func{
		Name: "counted", Args: []*types.Type{types.Int4}, Result: types.Int4, Volatility: builtin.Stable,
		Eval: func(_ *types.Env, args []types.Value) (types.Value, error) {
			evaluations.Add(1)
			return args[0], nil
		},
	})
}

func TestStatementsDoWorkInProportionToTheirRows(t *testing.T) {
	const rows = 1000
	client := connect(t, serve(t, memkv.New()), "admin")
	for _, statement := range []string{
		"CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i",
		"CREATE VIEW v AS SELECT x.n, y.n AS m FROM t x JOIN t y USING (id)",
		"SELECT sum(counted(n)) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM t",
		"SELECT max(counted(n)) OVER (ORDER BY id RANGE 300 PRECEDING) FROM t",
		"SELECT FROM t WHERE n NOT IN (0" + strings.Repeat(", counted(0)", rows) + ")",
		"SELECT FROM t a WHERE NOT EXISTS (SELECT FROM v WHERE counted(v.m) = -a.n)",
		"SELECT FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE counted(b.n) = -a.n OR b.n = a.n + 2000)",
		"SELECT FROM t a JOIN t b ON a.n >= counted(b.n) AND a.n < b.n + 2",
		"SELECT (SELECT count(*) FROM t b WHERE counted(b.n) BETWEEN a.n AND a.n + 1) FROM t a",
		"WITH w AS MATERIALIZED (TABLE t) SELECT (SELECT min(id) FROM w WHERE counted(w.n) = a.n) FROM t a",
	} {
		evaluations.Store(0)
		if _, err := client.Play(statement); err != nil || client.Message != "" {
			t.Fatalf("%s: %s %v", statement, client.Message, err)
		}
		if count := evaluations.Load(); count > 50*rows { // each pair would make 300 times as many or more
			t.Errorf("%d evaluations for %d rows: %s", count, rows, statement)
		}
	}
}
