package session

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// agreeable is a kv.DB that, once it is on, costs nothing: every assumption is right, and every row is there.
type agreeable struct {
	kv.DB
	kv.FullTxn
	on bool
}

var someRow = row.Append(nil, row.Field{Column: 2, Kind: row.Integer, Int: 1e12})

func (a *agreeable) Begin(options kv.Options) kv.FullTxn {
	if !a.on {
		return a.DB.Begin(options)
	}
	return a
}

func (*agreeable) Do(_ context.Context, ops []kv.Op) error {
	for i := range ops {
		if ops[i].Done = true; ops[i].Kind == kv.Get || ops[i].Kind == kv.Lock {
			ops[i].Row = someRow
		}
	}
	return nil
}

func (*agreeable) Statement(_ context.Context, run func() error) error { return run() }
func (*agreeable) DefersSnapshot(base.Timestamp) bool                  { return false }

func (*agreeable) Snapshot(context.Context, base.Timestamp) (base.Timestamp, error) { return 1, nil }
func (*agreeable) WillPrepare() bool                                                { return true }
func (*agreeable) Observed() (snapshot, latest base.Timestamp)                      { return 0, 0 }
func (*agreeable) UseKey(context.Context, base.Key, []byte) error                   { return nil }
func (*agreeable) Commit(context.Context) error                                     { return nil }
func (*agreeable) Savepoint() kv.Savepoint                                          { return 0 }
func (*agreeable) NextStep(...base.Key) kv.Step                                     { return 0 }
func (*agreeable) Put(base.Key, []byte)                                             {}
func (*agreeable) ID() base.TxnID                                                   { return base.TxnID{} }
func (*agreeable) Validated() bool                                                  { return true }
func (*agreeable) Validate(context.Context) error                                   { return nil }
func (*agreeable) Rollback()                                                        {}

// deaf is a Client that keeps only errors.
type deaf struct{ *recorder }

func (deaf) DataRow([][]byte)       {}
func (deaf) CommandComplete(string) {}

type call struct {
	sql    string
	params [][]byte
}

func bigint(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

var (
	payer, payee, amount, transferID = bigint(1234567), bigint(7654321), bigint(500), []byte("0123456789abcdef")

	transferCalls = []call{
		{"BEGIN", nil},
		{"SELECT set_config('regionfast.idempotency_key', $1, true)", [][]byte{[]byte("us-east/6f1e0c9a-3b7d-4c52-9e08-5a41d2b7c3f6")}},
		{"UPDATE accounts SET balance = balance - $1 WHERE id = $2", [][]byte{amount, payer}},
		{"UPDATE accounts SET balance = balance + $1 WHERE id = $2", [][]byte{amount, payee}},
		{"INSERT INTO transfers VALUES ($1, $2, $3, $4)", [][]byte{payer, transferID, payee, amount}},
		{"INSERT INTO entries (account, transfer, amount) VALUES ($1, $2, -$4::bigint), ($3, $2, $4)", [][]byte{payer, transferID, payee, amount}},
		{"COMMIT", nil},
	}
	readCalls = []call{{"SELECT balance FROM accounts WHERE id = $1", [][]byte{payer}}}
)

// pipeline returns a function that runs a batch on the SQL layer alone, as pgx would send it.
func pipeline(t testing.TB, calls []call, named bool, setup ...string) func() {
	_, db := open(t, slices.Concat(ledger, otherLedgers)...)
	store := &agreeable{DB: db}
	c := connect(t, newEngine(t, store, db))
	c.must("CREATE ROLE teller LOGIN", "GRANT ALL ON ALL TABLES IN SCHEMA public TO teller",
		"GRANT INSERT ON regionfast.idempotency_keys TO teller")
	c = connectAs(t, c.engine, "teller")
	c.must(setup...)
	var batch []Request
	for _, call := range calls {
		parse := Request{Kind: Parse, SQL: call.sql}
		if named {
			parse.Statement = call.sql
			c.send(parse, Request{Kind: Sync})
		} else {
			batch = append(batch, parse)
		}
		batch = append(batch, Request{Kind: Bind, Statement: parse.Statement, Params: call.params, ParamFormats: []int16{1}, ResultFormats: []int16{1}},
			Request{Kind: DescribePortal}, Request{Kind: Execute})
	}
	batch, store.on, c.client = append(batch, Request{Kind: Sync}), true, deaf{c.out}
	return func() {
		if err := c.Run(context.Background(), batch); err != nil || c.out.lines != nil {
			t.Fatal(err, c.out.lines)
		}
	}
}

func benchmark(b *testing.B, calls []call, named bool, setup ...string) {
	run := pipeline(b, calls, named, setup...)
	for b.ReportAllocs(); b.Loop(); {
		run()
	}
}

func BenchmarkTransfer(b *testing.B)        { benchmark(b, transferCalls, true) }
func BenchmarkTransferUnnamed(b *testing.B) { benchmark(b, transferCalls, false) }
func BenchmarkBalance(b *testing.B)         { benchmark(b, readCalls, true) }

const setTimeout = "SET statement_timeout = '1h'"

func BenchmarkTransferWithTimeout(b *testing.B) { benchmark(b, transferCalls, true, setTimeout) }

// BenchmarkTransferWithLiterals is a driver that writes the values into the text, which is new each time.
func BenchmarkTransferWithLiterals(b *testing.B) {
	_, db := open(b, ledger...)
	store := &agreeable{DB: db}
	c := connect(b, newEngine(b, store, db))
	store.on, c.client = true, deaf{c.out}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if got := c.ask(transfer(fmt.Sprint("us-east/", i), i, i+1, i%10000+1)); got != "" {
			b.Fatal(got)
		}
	}
}
