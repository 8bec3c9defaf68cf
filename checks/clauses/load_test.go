package clauses

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

// accounts is how many the ledger has. Each region is the home of a fifth, and each opens with 1000.
const accounts = 1000

func createLedger(t *testing.T, dsn string) {
	t.Helper()
	ask(t, dsn,
		"CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
		"CREATE TABLE payments (name text PRIMARY KEY, payer int NOT NULL, payee int NOT NULL)",
		fmt.Sprintf("INSERT INTO accounts SELECT i, 1000 FROM generate_series(0, %d) i", accounts-1))
	setHomes(t, dsn, "accounts", accounts/wan.Regions)
}

// setHomes gives each region so many keys of a table, from 0 on.
func setHomes(t *testing.T, dsn, table string, each int) {
	t.Helper()
	for i, region := range wan.AllRegions {
		ask(t, dsn, fmt.Sprintf("SELECT regionfast.set_home('%s', %d, %d, '%v')", table, i*each, (i+1)*each, region))
	}
}

// payment moves 1 between two accounts, under its name as the idempotency key.
func payment(name string) string {
	return fmt.Sprintf(`BEGIN; SELECT set_config('regionfast.idempotency_key', '%s', true);
		UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d;
		INSERT INTO payments VALUES ('%[1]s', %[2]d, %[3]d); COMMIT`, name, rand.IntN(accounts), rand.IntN(accounts))
}

// attempt is one transaction, as its client saw it.
type attempt struct {
	name         string
	began, ended time.Time
	err          error
}

// load is clients that each send one transaction after another to their own node, and record what happens.
type load struct {
	cancel  context.CancelFunc
	clients sync.WaitGroup

	mu       sync.Mutex
	attempts []attempt
}

// startLoad starts two clients on each node. Each attempt has a name of its own, of which text makes its SQL.
func startLoad(t *testing.T, nodes []*localcluster.Node, text func(name string) string) *load {
	ctx, cancel := context.WithCancel(context.Background())
	l := &load{cancel: cancel}
	t.Cleanup(l.stop)
	for range 2 {
		for _, n := range nodes {
			l.clients.Go(func() { l.run(ctx, n.DSN(), text) })
		}
	}
	return l
}

func (l *load) run(ctx context.Context, dsn string, text func(string) string) {
	for ctx.Err() == nil {
		conn, err := pgconn.Connect(ctx, dsn)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		keep := context.AfterFunc(ctx, func() { conn.Conn().Close() })
		for err == nil {
			a := attempt{name: fmt.Sprintf("p%016x", rand.Uint64()), began: time.Now()}
			_, err = send(conn, text(a.name))
			a.ended = time.Now()
			a.err = err
			if ctx.Err() != nil && err != nil {
				a.err = context.Canceled
			}
			l.mu.Lock()
			l.attempts = append(l.attempts, a)
			l.mu.Unlock()
		}
		keep()
		conn.Conn().Close()
	}
}

func (l *load) stop() {
	l.cancel()
	l.clients.Wait()
}

func (l *load) record() []attempt {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.attempts[:len(l.attempts):len(l.attempts)]
}

// during returns the times and the errors of the attempts that were under way at some moment of a period.
func (l *load) during(from, to time.Time) (times []time.Duration, failures []error) {
	for _, a := range l.record() {
		if a.ended.Before(from) || a.began.After(to) {
			continue
		}
		times = append(times, a.ended.Sub(a.began))
		if a.err != nil && a.err != context.Canceled {
			failures = append(failures, a.err)
		}
	}
	return times, failures
}

// awaitCommits returns once fifty more transactions have committed.
func (l *load) awaitCommits(t *testing.T) {
	t.Helper()
	from := time.Now()
	await(t, func() error {
		times, failures := l.during(from, time.Now())
		if len(times)-len(failures) < 50 {
			return fmt.Errorf("only %d of %d transactions have committed", len(times)-len(failures), len(times))
		}
		return nil
	})
}

// checkLedger requires that a database holds the ledger as it was at one moment of a period.
func (l *load) checkLedger(t *testing.T, dsn string, from, to time.Time) {
	t.Helper()
	expect(t, dsn, `SELECT count(*) FROM accounts
		LEFT JOIN (SELECT payer, count(*) paid FROM payments GROUP BY 1) p ON payer = id
		LEFT JOIN (SELECT payee, count(*) got FROM payments GROUP BY 1) g ON payee = id
		WHERE balance = 1000 - coalesce(paid, 0) + coalesce(got, 0)`, fmt.Sprint(accounts))
	names := ask(t, dsn, "SELECT name FROM payments ORDER BY 1")
	if ask(t, dsn, "SELECT key FROM regionfast.idempotency_keys ORDER BY 1") != names {
		t.Error("the idempotency keys are not those of the payments")
	}
	present := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		present[name] = true
	}
	// The moment is after every payment that is there began, and before any that is missing was acknowledged.
	for _, a := range l.record() {
		switch {
		case present[a.name] && !client.Ambiguous(a.err) && a.err != nil:
			t.Errorf("payment %s is there, though it failed: %v", a.name, a.err)
		case present[a.name] && a.began.After(from):
			from = a.began
		case !present[a.name] && a.err == nil && a.ended.Before(to):
			to = a.ended
		}
	}
	if to.Before(from) {
		t.Errorf("the %d payments are of no one moment: one that is missing is %v too old", len(present), from.Sub(to))
	}
	t.Logf("%d payments, of one moment", len(present))
}

// checkNothingLost stops the load, and requires that every acknowledged payment is there, and whole.
func (l *load) checkNothingLost(t *testing.T, dsn string) {
	t.Helper()
	l.stop()
	time.Sleep(2 * time.Second) // for the commits whose clients have just hung up
	l.checkLedger(t, dsn, time.Now(), time.Now().Add(patience))
}
