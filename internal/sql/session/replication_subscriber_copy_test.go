package session

import (
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/subscription"
	"regionfast/internal/sql/types"
)

// The text of a bytea is twice as long as the value.
func TestASubscriptionCopiesAnyValueThatFits(t *testing.T) {
	ctx, db := t.Context(), memkv.New()
	e := NewEngine(Config{DB: db, Cluster: db, Node: 1, Memory: 4 << 30})
	if err := e.lease.Renew(ctx); err != nil {
		t.Fatal(err)
	}
	e.ordering.SurveyGates(ctx)
	c := connect(t, e)
	c.must("CREATE TABLE t (b bytea, s text)", "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)")
	in := e.catalog.Current().Snapshot
	table, _ := in.Relation(catalog.PublicSchema, "t")
	worker, err := e.openSubscriber(ctx, catalog.Get[*catalog.Database](in, c.database).Subscriptions[0])
	if err != nil {
		t.Fatal(err)
	}
	defer worker.Close()
	load := func(column, line string) error {
		work := subscription.Statement{SQL: "COPY public.t (" + column + ") FROM STDIN", Data: []byte(line + "\n"), Table: table.ID}
		return worker.Commit(ctx, []subscription.Statement{work}, func(kv.Txn) error { return nil })
	}
	if err := load("b", `\\x`+strings.Repeat("ab", 34_000_000)); err != nil {
		t.Error(err)
	}
	if err := load("s", strings.Repeat("a", types.MaxValueBytes+1)); sqlerr.CodeOf(err) != sqlerr.ProgramLimitExceeded {
		t.Errorf("a text that is too long gave %v", err)
	}
	c.expect("SELECT length(b) FROM t", "34000000; SELECT 1")
}
