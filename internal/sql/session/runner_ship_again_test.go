package session

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base/codec"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
)

// troubledExecutor is a lonelyExecutor whose first few members cannot get their turns.
type troubledExecutor struct {
	lonelyExecutor
	db       kv.DB // in which no row is contended
	trouble  error
	troubled int // how many shipments meet that
}

func (e *troubledExecutor) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	e.shipments++
	config := &e.engine.config
	defer func(gateways kv.DB) { config.DB = gateways }(config.DB)
	config.DB = e.db
	if e.shipments <= e.troubled {
		config.DB = failingDB{e.db, e.trouble}
	}
	return e.engine.runShipped(ctx, request, e), nil
}

// failingDB is a database in which a member gets an error for every row.
type failingDB struct {
	kv.DB
	err error
}

type failingTxn struct {
	kv.FullTxn
	err error
}

func (db failingDB) Begin(options kv.Options) kv.FullTxn {
	if options.Speculation == nil {
		return db.DB.Begin(options)
	}
	return failingTxn{db.DB.Begin(options), db.err}
}

func (t failingTxn) Do(context.Context, []kv.Op) error { return t.err }

// The trouble is over by the time that the gateway hears of it, so the gateway finds nothing to wait for. The last
// shipment commits the payment, unless that has had to take locks.
func TestAMemberThatIsSentBackForAPassingReasonIsShippedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		trouble             error
		troubled, shipments int
	}{
		"an outage":                  {kv.ErrUnavailable, 3, 4},
		"a migration":                {catalog.ErrClosed, 1, 2},
		"a locked table":             {ordering.ErrAwaitGates, 1, 2},
		"an outage that never ends":  {kv.ErrUnavailable, 100, 6},
		"something that it has done": {&kv.LostSpeculation{}, 100, 1},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				c, _ := open(t, append(readingLedger, createPayAll)...)
				config := &c.engine.config
				executor := &troubledExecutor{db: config.DB, trouble: test.trouble, troubled: test.troubled}
				executor.engine = c.engine
				config.Groups = executor
				config.DB = hotDB{config.DB}
				c.expect(payAll, "200; SELECT 1")
				if executor.shipments != test.shipments {
					t.Errorf("it was shipped %d times, want %d", executor.shipments, test.shipments)
				}
				config.DB = executor.db
				c.expect("SELECT balance FROM accounts WHERE id = 2", "200; SELECT 1")
			})
		})
	}
}

// receiptKeeper is a lonelyExecutor that keeps its receipts.
type receiptKeeper struct {
	*lonelyExecutor
	receipts []receipt
}

func (e *receiptKeeper) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	reply, _ := e.lonelyExecutor.Ship(ctx, request, nil)
	var got receipt
	err := codec.Decode(reply, &got)
	e.receipts = append(e.receipts, got)
	return reply, err
}

// A payment that is too impatient to wait for the gate must share it at once, and not be shipped again and again.
func TestAMemberThatMeetsALockedTableIsDeferredIfItCanWait(t *testing.T) {
	for _, mode := range []string{"ACCESS EXCLUSIVE", "SHARE"} {
		for timeout, deferred := range map[string]bool{"0": true, "'1s'": false} {
			faketime.Test(t, func(t *testing.T) {
				c, db := open(t, append(readingLedger, createPayAll)...)
				db.Advance(time.Minute) // or the gate would count as lately closed, and stay as it is
				c.must("BEGIN", "LOCK TABLE accounts IN "+mode+" MODE", "COMMIT", "SET lock_timeout = "+timeout)
				executor := &receiptKeeper{lonelyExecutor: c.shipAll(payAll)}
				c.engine.config.Groups = executor
				c.expect(payAll, "200; SELECT 1")
				if first := executor.receipts[0]; first.fate != sentBack || first.isDeferral() != deferred {
					t.Errorf("after %s, with a timeout of %s, its fate was %d, with %v", mode, timeout, first.fate, first.err)
				}
			})
		}
	}
}

// rejoinWatcher is a database that notes, whenever a client's transaction asks for rows, whether it may leave a queue.
type rejoinWatcher struct {
	kv.DB
	mayRejoin *bool
}

type watchedTxn struct {
	kv.FullTxn
	note func()
}

func (db rejoinWatcher) Begin(options kv.Options) kv.FullTxn {
	if options.Queueing == nil {
		return db.DB.Begin(options)
	}
	return watchedTxn{db.DB.Begin(options), func() { *db.mayRejoin = options.Queueing.MayRejoin() }}
}

func (t watchedTxn) Do(ctx context.Context, ops []kv.Op) error {
	t.note()
	return t.FullTxn.Do(ctx, ops)
}

func TestATransactionLeavesNoQueueUnderATimeoutThatWouldStartAfresh(t *testing.T) {
	const pay = "UPDATE t SET v = v * v WHERE id = 1"
	for _, test := range []struct {
		setting, sql string
		want         bool
	}{
		{"statement_timeout = 0", pay + "; " + pay, true},
		{"statement_timeout = '1h'", pay, true},
		{"statement_timeout = '1h'", pay + "; " + pay, false},
		{"lock_timeout = '1h'", pay, false},
		{"lock_timeout = 0", "BEGIN; SET LOCAL lock_timeout = '1h'; " + pay + "; COMMIT", false},
	} {
		c, _ := open(t, threeRows)
		c.must("SET " + test.setting)
		mayRejoin := !test.want
		c.engine.config.Groups = new(absentExecutor)
		c.engine.config.DB = rejoinWatcher{c.engine.config.DB, &mayRejoin}
		c.must(test.sql)
		if mayRejoin != test.want {
			t.Errorf("with %s, that %s may leave a queue is %v", test.setting, test.sql, mayRejoin)
		}
	}
}
