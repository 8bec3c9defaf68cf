package node

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/check/slowtest"
)

// Package sql counts the trips of many more forms, over a store in memory. Here the ranges are real.
func TestOtherFormsOfATransferCommute(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "").start().awaitReady()
	const a, b = "'00000000-0000-0000-0000-00000000000a'", "'00000000-0000-0000-0000-00000000000b'"
	n.expect(`CREATE TABLE accounts (id uuid PRIMARY KEY, name text UNIQUE, balance numeric(20,2) CHECK (balance >= 0));
		CREATE TABLE totals (name text PRIMARY KEY, n bigint);
		CREATE TABLE transfers (key text UNIQUE, payee uuid REFERENCES accounts, at timestamptz DEFAULT now()); CREATE INDEX ON transfers (payee, at);
		INSERT INTO accounts VALUES (`+a+`, 'a', 1000000), (`+b+`, 'b', 0); INSERT INTO totals VALUES ('fees', 0)`, "")
	const debit, credit = "UPDATE accounts SET balance = balance - 1 WHERE id = " + a, "UPDATE accounts SET balance = balance + 1 WHERE id = " + b
	const record, count = "INSERT INTO transfers VALUES (gen_random_uuid(), " + b + ")", "INSERT INTO totals AS t VALUES ('fees', 1) ON CONFLICT (name) DO UPDATE SET n = t.n + excluded.n"

	// Whatever locked one of the rows would wait for this transaction, which never ends.
	holder, err := pgx.Connect(t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
	ok(t, err)
	defer holder.Close(t.Context())
	_, err = holder.Exec(t.Context(), strings.Join([]string{"BEGIN", debit, credit, record, count}, ";"))
	ok(t, err)

	const clients, each = 8, 10
	done := 0
	for _, form := range [][]string{
		{credit + " RETURNING balance", debit, record, count},
		{count + " RETURNING n", record + " ON CONFLICT DO NOTHING", debit + " RETURNING *", credit},
		{"WITH d AS (" + debit + " RETURNING id), r AS (" + record + "), c AS (" + count + ") " + credit + " AND EXISTS (TABLE d) RETURNING balance"},
	} {
		results := make([]int, clients*each)
		var wg sync.WaitGroup
		for client := range clients {
			wg.Go(func() {
				for i := range each {
					got, err := n.query(strings.Join(form, ";"))
					if results[client*each+i], _ = strconv.Atoi(strings.TrimSuffix(got, ".00")); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		wg.Wait()
		slices.Sort(results)
		for _, got := range results { // each saw what it would have, had they taken turns
			if done++; got != done {
				t.Fatalf("%s returned %v", form[0], results)
			}
		}
	}
	n.expect("SELECT count(*) FROM transfers", fmt.Sprint(done))
}
