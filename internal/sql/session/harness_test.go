package session

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
)

// recorder is a Client that keeps results and errors as lines of text.
type recorder struct {
	sent, lines []string
	ends        []int // the size of the buffer after each line
	flushes     int
	copyIn      string
}

func (r *recorder) add(line string) {
	r.lines, r.ends = append(r.lines, line), append(r.ends, r.Buffered()+len(line)+1)
}

func (r *recorder) Buffered() int {
	if len(r.ends) == 0 {
		return 0
	}
	return r.ends[len(r.ends)-1]
}

func (r *recorder) Truncate(n int) {
	for r.Buffered() > n {
		r.lines, r.ends = r.lines[:len(r.lines)-1], r.ends[:len(r.ends)-1]
	}
}

func (r *recorder) Flush() error {
	r.sent, r.lines, r.ends = append(r.sent, r.lines...), nil, nil
	r.flushes++
	return nil
}

func (r *recorder) DataRow(values [][]byte) {
	texts := make([]string, len(values))
	for i, v := range values {
		if texts[i] = string(v); v == nil {
			texts[i] = "NULL"
		}
	}
	r.add(strings.Join(texts, "|"))
}

func (r *recorder) InsertDataRow(n int, values [][]byte) {
	after := slices.Clone(r.lines)
	r.Truncate(n)
	after = after[len(r.lines):]
	r.DataRow(values)
	for _, line := range after {
		r.add(line)
	}
}

func (r *recorder) Error(err *sqlerr.Error) {
	r.add(strings.TrimSpace("ERROR " + err.Code + " " + err.Constraint))
}

func (r *recorder) CopyIn(bool, int) (io.Reader, error) {
	return strings.NewReader(r.copyIn), r.Flush()
}

func (r *recorder) CommandComplete(tag string)     { r.add(tag) }
func (r *recorder) PortalSuspended()               { r.add("suspended") }
func (r *recorder) ParseComplete()                 {}
func (r *recorder) BindComplete()                  {}
func (r *recorder) CloseComplete()                 {}
func (r *recorder) ParameterDescription([]uint32)  {}
func (r *recorder) RowDescription([]Field)         {}
func (r *recorder) NoData()                        {}
func (r *recorder) EmptyQuery()                    {}
func (r *recorder) ParameterStatus(string, string) {}
func (r *recorder) Notice(string, *sqlerr.Error)   {}
func (r *recorder) ReadyForQuery(byte)             {}
func (r *recorder) CopyOutResponse(bool, int)      {}
func (r *recorder) CopyData([]byte)                {}
func (r *recorder) CopyDone()                      {}

// conn is a session for a test.
type conn struct {
	*Session
	t   testing.TB
	out *recorder
}

// newEngine returns a node that never looks at the catalog in the background, so that its cache is as
// stale as the test makes it.
func newEngine(t testing.TB, db kv.DB, cluster kv.Cluster) *Engine {
	e := NewEngine(Config{DB: db, Cluster: cluster, Node: 1, Memory: 64 << 20})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	e.ordering.SurveyGates(t.Context())
	return e
}

func connect(t testing.TB, e *Engine) conn {
	c := conn{t: t, out: new(recorder)}
	var err error
	if c.Session, err = e.NewSession(t.Context(), map[string]string{"user": "admin", "database": "regionfast"}, c.out); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.closeAtEnd)
	return c
}

// open returns a session on a new database, in which the statements have been run.
func open(t testing.TB, setup ...string) (conn, *memkv.DB) {
	db := memkv.New()
	c := connect(t, newEngine(t, db, db))
	c.must(setup...)
	return c, db
}

// send returns the answers to some requests, divided by "; ".
func (c conn) send(requests ...Request) string {
	if err := c.Run(context.Background(), requests); err != nil {
		c.t.Error(err)
	}
	answers := strings.Join(append(c.out.sent, c.out.lines...), "; ")
	c.out.sent, c.out.lines, c.out.ends = nil, nil, nil
	return answers
}

func (c conn) ask(format string, args ...any) string {
	if len(args) > 0 {
		format = fmt.Sprintf(format, args...)
	}
	return c.send(Request{Kind: Query, SQL: format})
}

func (c conn) must(statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		if got := c.send(Request{Kind: Query, SQL: sql}); strings.Contains(got, "ERROR") {
			c.t.Fatalf("%s: %s", sql, got)
		}
	}
}

func (c conn) expect(sql, want string) {
	c.t.Helper()
	if got := c.send(Request{Kind: Query, SQL: sql}); got != want {
		c.t.Errorf("%s\n got: %.400s\nwant: %.400s", sql, got, want)
	}
}

// cost returns what some work has cost.
func cost(db *memkv.DB, work func()) memkv.Stats {
	before := db.Stats()
	work()
	after := db.Stats()
	return memkv.Stats{Trips: after.Trips - before.Trips, Scanned: after.Scanned - before.Scanned, Locks: after.Locks - before.Locks, Barriers: after.Barriers - before.Barriers}
}

var ledger = []string{
	`CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))`,
	`CREATE TABLE transfers (payer bigint, id uuid, payee bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0), PRIMARY KEY (payer, id))`,
	`CREATE TABLE entries (account bigint REFERENCES accounts, at timestamptz DEFAULT now(), transfer uuid, amount bigint NOT NULL, PRIMARY KEY (account, at, transfer))`,
	`INSERT INTO accounts SELECT i, 100 FROM generate_series(1, 100) i`,
}

// transfer returns the main job as one query string.
func transfer(key string, payer, payee, amount int) string {
	return fmt.Sprintf(`BEGIN;
		SELECT set_config('regionfast.idempotency_key', '%[1]s', true);
		UPDATE accounts SET balance = balance - %[4]d WHERE id = %[2]d;
		UPDATE accounts SET balance = balance + %[4]d WHERE id = %[3]d;
		INSERT INTO transfers VALUES (%[2]d, md5('%[1]s')::uuid, %[3]d, %[4]d);
		INSERT INTO entries (account, transfer, amount) VALUES (%[2]d, md5('%[1]s')::uuid, -%[4]d), (%[3]d, md5('%[1]s')::uuid, %[4]d);
		COMMIT`, key, payer, payee, amount)
}

func transferred(key string) string {
	return "BEGIN; " + key + "; SELECT 1; UPDATE 1; UPDATE 1; INSERT 0 1; INSERT 0 2; COMMIT"
}

// The tests spell out many requests, so they use these names without their package's.
type (
	Request = frontend.Request
	Field   = frontend.Field
	Client  = frontend.Client
)

const (
	Query, Parse, Bind, Execute, Sync = frontend.Query, frontend.Parse, frontend.Bind, frontend.Execute, frontend.Sync
	DescribeStatement, DescribePortal = frontend.DescribeStatement, frontend.DescribePortal
	CloseStatement, ClosePortal       = frontend.CloseStatement, frontend.ClosePortal
)

// closeAtEnd leaves the session's temporary tables, since dropping them would go on beside the next test.
func (c conn) closeAtEnd() {
	c.schema.disownTempSchema()
	c.Close()
}
