package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// The prepared statements.
const (
	begin = iota
	useKey
	lockAccount
	debit
	credit
	insertTransfer
	insertEntries
	commit
	readBalance
	readHistory
	findTransfer
	commitLocally // early release only, as is the next
	awaitStandbys
)

// callFunction takes the place of a statement that Workload.Function does not need.
const callFunction = insertEntries

const (
	historyLength   = 20
	uniqueViolation = "23505"
	checkViolation  = "23514"
)

func statement(sql string, params ...uint32) client.Statement {
	return client.Statement{SQL: sql, Params: params}
}

func (w Workload) statements() []client.Statement {
	const uuid, text = pgtype.UUIDOID, pgtype.TextOID
	account := w.accountType()
	money := w.moneyType()
	s := statement
	all := []client.Statement{
		begin:          s("BEGIN"),
		useKey:         s("SELECT set_config('regionfast.idempotency_key', $1, true)", text),
		lockAccount:    s("SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", account),
		debit:          s("UPDATE accounts SET balance = balance - $1 WHERE id = $2", money, account),
		credit:         s("UPDATE accounts SET balance = balance + $1 WHERE id = $2", money, account),
		insertTransfer: s("INSERT INTO transfers VALUES ($1, $2, $3, $4)", account, uuid, account, money),
		insertEntries: s("INSERT INTO entries (account, transfer, amount) VALUES ($2, $1, $3), ($4, $1, $5)",
			uuid, account, money, account, money),
		commit:      s("COMMIT"),
		readBalance: s("SELECT balance FROM accounts WHERE id = $1", account),
		readHistory: s("SELECT amount, at, transfer FROM entries WHERE account = $1 ORDER BY at DESC LIMIT 20",
			account),
		findTransfer: s("SELECT amount FROM transfers WHERE payer = $1 AND id = $2", account, uuid),
	}
	if w.Function {
		all[callFunction] = s("SELECT ledger_transfer($1, $2, $3, $4)", uuid, account, account, money)
	}
	if w.Fee {
		all[insertEntries] = s(all[insertEntries].SQL+", ($6, $1, $7)",
			append(all[insertEntries].Params, account, money)...)
	}
	switch w.Schema {
	case Serial:
		all[insertTransfer].SQL = "INSERT INTO transfers (payer, reference, payee, amount) VALUES ($1, $2, $3, $4)"
		all[findTransfer].SQL = "SELECT amount FROM transfers WHERE payer = $1 AND reference = $2"
	case Mixed:
		all[insertTransfer] = s("INSERT INTO transfers (payer, id, payee, amount, metadata) VALUES ($1, $2, $3, $4, $5)",
			account, uuid, account, money, pgtype.JSONBOID)
	case ORM:
		return w.ormStatements(all)
	}
	if w.System != Regionfast {
		all[useKey] = s("INSERT INTO idempotency_keys (key) VALUES ($1)", text)
	}
	if w.System == PostgresEarlyRelease {
		// The message is the smallest transaction that has a commit record to wait for.
		all = append(all, s("SET LOCAL synchronous_commit = local"), s("SELECT pg_logical_emit_message(true, '', '')"))
	}
	return all
}

// batch sends statements all at once, or one by one.
type batch struct {
	*client.Conn
	oneByOne bool
	result   client.Result // one by one: of the latest statement
	err      error
}

func (b *batch) add(statement int, args ...[]byte) { b.query(nil, statement, args...) }

// query is add that shows the statement's rows to visit, if statements are sent one by one.
func (b *batch) query(visit func(row [][]byte), statement int, args ...[]byte) {
	if b.err != nil {
		return
	}
	b.Queue(statement, args...)
	if b.oneByOne {
		b.result, b.err = b.SyncRows(visit)
	}
}

func (b *batch) finish() error {
	if !b.oneByOne {
		_, b.err = b.Sync()
	}
	return b.err
}

func (b *Bank) key(t *transfer) []byte {
	if b.Schema == ORM {
		id := b.id(t)
		return id[:]
	}
	return b.id(t).appendText(append(append(make([]byte, 0, 48), t.from.String()...), '/'))
}

// attempt runs the transfer's transaction once.
func (b *Bank) attempt(c *client.Conn, t *transfer, s *sending) error {
	if b.Schema == ORM {
		return b.attemptORM(c, t, s)
	}
	q := batch{Conn: c, oneByOne: b.OneByOne}
	q.add(begin)
	if b.System == PostgresEarlyRelease {
		q.add(commitLocally)
	}
	q.add(useKey, b.key(t))
	if b.Function {
		id := b.id(t)
		q.add(callFunction, id[:], c.Int(t.payer), c.Int(t.payee), c.Int(t.amount))
	} else {
		b.addStatements(&q, t)
	}
	q.add(commit)
	if b.System == PostgresEarlyRelease {
		q.add(awaitStandbys)
	}
	return q.finish()
}

// addStatements adds those that move the money and record that.
func (b *Bank) addStatements(q *batch, t *transfer) {
	c := q.Conn
	id := b.id(t)
	var room, sortedRoom [3]leg
	legs, sorted := b.legs(t, &room), b.legs(t, &sortedRoom)
	// Rows that stay locked are taken in one order, as any team would that had met a deadlock.
	slices.SortFunc(sorted, func(x, y leg) int { return cmp.Compare(x.account, y.account) })
	for _, l := range sorted {
		if b.ForUpdate && (l.account == t.payer || l.account == t.payee) {
			q.add(lockAccount, b.accountArg(c, l.account))
		}
	}
	updates := legs
	if b.System != Regionfast {
		updates = sorted
	}
	for _, l := range updates {
		if l.amount < 0 {
			q.add(debit, b.moneyArg(c, -l.amount), b.accountArg(c, l.account))
		} else {
			q.add(credit, b.moneyArg(c, l.amount), b.accountArg(c, l.account))
		}
	}
	args := make([][]byte, 0, 5)
	args = append(args, b.accountArg(c, t.payer), id[:], b.accountArg(c, t.payee), b.moneyArg(c, t.amount))
	if b.Schema == Mixed {
		args = append(args, b.documentArg(t))
	}
	q.add(insertTransfer, args...)
	q.add(insertEntries, b.entryArgs(c, id[:], legs)...)
}

// entryArgs returns the arguments of insertEntries.
func (w Workload) entryArgs(c *client.Conn, transfer []byte, legs []leg) [][]byte {
	args := append(make([][]byte, 0, 7), transfer)
	for _, l := range legs {
		args = append(args, w.accountArg(c, l.account), w.moneyArg(c, l.amount))
	}
	return args
}

// mayBounce reports whether the transfer could rightly be declined at one moment and paid at another.
func (b *Bank) mayBounce(t *transfer) bool { return b.openingOf(t.payer) == 0 && t.amount < tooMuch }

// send gets a final answer for one copy of a transfer, unless ctx ends first.
func (b *Bank) send(ctx context.Context, t *transfer, from wan.Region, s *sending) {
	var answer outcome
	journey, err := b.Clients.Do(ctx, from, func(c *client.Conn) error {
		err := b.attempt(c, t, s)
		switch {
		case err == nil:
			answer = committed
		case client.Code(err) == checkViolation || errors.Is(err, errOverdraft):
			answer = declined
		case client.Code(err) == uniqueViolation:
			answer = repeated
			if e, _ := errors.AsType[*pgconn.PgError](err); e.ConstraintName != "idempotency_key" {
				b.faults.add("%v: a retry saw the effects of an earlier attempt: %v", t, err)
			}
		default:
			s.doubt = s.doubt || client.Ambiguous(err)
			return err
		}
		return nil
	})
	s.retried = journey.Tries > 1
	s.node = uint8(journey.First)

	if err == nil && b.mayBounce(t) && (s.doubt || t.twice) && answer != committed {
		// Another attempt may yet pay what this one declined, or may have used the key only to seal it.
		answer, err = b.seal(ctx, t, from)
	}
	if err == nil && answer == repeated && b.System == PostgresEarlyRelease {
		_, err = b.Clients.Do(ctx, from, func(c *client.Conn) error { // the first copy may not be replicated yet
			c.Queue(awaitStandbys)
			_, err := c.Sync()
			return err
		})
	}
	if err == nil {
		s.outcome, s.ended = answer, b.Now()
	} else if ctx.Err() == nil {
		s.outcome = failed
	}
}

// seal uses up the transfer's key, so that no attempt still on its way can commit, and finds out
// whether one has.
func (b *Bank) seal(ctx context.Context, t *transfer, from wan.Region) (answer outcome, err error) {
	answer = declined
	var used bool
	_, err = b.Clients.Do(ctx, from, func(c *client.Conn) error {
		c.Queue(begin)
		c.Queue(useKey, b.key(t))
		c.Queue(commit)
		_, err := c.Sync()
		used = client.Code(err) == uniqueViolation
		if used {
			return nil
		}
		return err
	})
	if err != nil || !used {
		return answer, err
	}
	_, err = b.Clients.Do(ctx, from, func(c *client.Conn) error {
		id := b.id(t)
		c.Queue(findTransfer, b.accountArg(c, t.payer), id[:])
		result, err := c.Sync()
		if err == nil && result.Rows > 0 {
			answer = repeated
		}
		return err
	})
	return answer, err
}

// sendRead makes the strong read that comes with a transfer.
func (b *Bank) sendRead(ctx context.Context, t *transfer) {
	statement := readBalance
	least := 1
	most := 1
	if t.read.kind == historyRead {
		statement = readHistory
		least = 0
		most = historyLength
	}
	var result client.Result
	_, err := b.Clients.Do(ctx, t.from, func(c *client.Conn) (err error) {
		c.Queue(statement, b.accountArg(c, t.read.account))
		if b.decimal() {
			var balance int64
			result, err = c.SyncRows(func(row [][]byte) { balance = b.hundredths(row[0]) })
			result.Int = balance
			return err
		}
		result, err = c.Sync()
		return err
	})
	if err != nil {
		return
	}
	t.read.ended = b.Now()
	t.read.balance = result.Int
	if result.Rows < least || result.Rows > most {
		b.faults.add("a read of account %d returned %d rows", t.read.account, result.Rows)
	}
}

// askLiveness reads an account whose lease the node's own region should hold.
func (b *Bank) askLiveness(c *client.Conn, r wan.Region) error {
	c.Queue(readBalance, b.accountArg(c, b.firstAccount(r)))
	_, err := c.Sync()
	return err
}
