package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// FeeOrder says how a transfer of ORM pays the fee account.
type FeeOrder string

// The orders. The empty one is FeeLast.
const (
	FeeFirst  FeeOrder = "first"  // it adds to the balance before the inserts
	FeeLast   FeeOrder = "last"   // it adds to the balance just before the commit
	FeeLocked FeeOrder = "locked" // it locks, reads and writes the account with the other two
)

// ormPatience is how long a client of ORM waits for a connection, or for an answer. It is that of SQLAlchemy's pool.
const ormPatience = 30 * time.Second

// fee is what each transfer pays the fee account.
func (w Workload) fee() int64 { return feeAmount * one(w.Fee) }

func (w Workload) ormTables() []string {
	return []string{
		`CREATE TABLE fee_schedules (id bigserial PRIMARY KEY, plan text NOT NULL, currency text NOT NULL,
			fixed numeric(24, 2) NOT NULL, UNIQUE (plan, currency))`,
		fmt.Sprintf(`INSERT INTO fee_schedules (plan, currency, fixed)
			VALUES ('standard', 'EUR', 0.25), ('standard', 'USD', %s), ('express', 'USD', 1.50)`,
			w.appendMoney(nil, w.fee())),
		`CREATE TABLE accounts (id bigserial PRIMARY KEY, balance numeric(24, 2) NOT NULL CHECK (balance >= 0),
			updated_at timestamptz NOT NULL DEFAULT now())`,
		`CREATE TABLE transfers (id bigserial PRIMARY KEY, reference uuid NOT NULL CONSTRAINT idempotency_key UNIQUE,
			payer bigint NOT NULL REFERENCES accounts, payee bigint NOT NULL REFERENCES accounts,
			amount numeric(24, 2) NOT NULL CHECK (amount > 0), status text NOT NULL,
			at timestamptz NOT NULL DEFAULT now())`,
		"CREATE INDEX transfers_by_payer ON transfers (payer, at)",
		`CREATE TABLE entries (id bigserial PRIMARY KEY, transfer bigint NOT NULL REFERENCES transfers,
			account bigint NOT NULL REFERENCES accounts, amount numeric(24, 2) NOT NULL,
			at timestamptz NOT NULL DEFAULT now())`,
		"CREATE INDEX entries_by_account ON entries (account, at)",
		"CREATE INDEX entries_by_transfer ON entries (transfer)",
		`CREATE TABLE outbox (id bigserial PRIMARY KEY, topic text NOT NULL, payload jsonb NOT NULL,
			at timestamptz NOT NULL DEFAULT now(), sent_at timestamptz)`,
		"CREATE INDEX outbox_unsent ON outbox (id) WHERE sent_at IS NULL",
	}
}

// The statements that only ORM has. They take the places of statements that it does not need.
const (
	setBalance   = debit
	readFee      = commitLocally
	insertOutbox = awaitStandbys
)

// ormStatements changes the standard statements to those of ORM.
func (w Workload) ormStatements(all []client.Statement) []client.Statement {
	const bigint, uuid, numeric = pgtype.Int8OID, pgtype.UUIDOID, pgtype.NumericOID
	const insert = "INSERT INTO transfers (payer, reference, payee, amount, status) VALUES "
	const lock = "SELECT id, balance FROM accounts WHERE id IN (%s) ORDER BY id FOR UPDATE"
	all = append(all, make([]client.Statement, insertOutbox+1-len(all))...)
	all[useKey] = statement(insert+"(0, $1, 0, 1, 'void')", uuid) // only to seal a transfer
	all[readFee] = statement("SELECT fixed FROM fee_schedules WHERE plan = $1 AND currency = $2",
		pgtype.TextOID, pgtype.TextOID)
	all[lockAccount] = statement(fmt.Sprintf(lock, "$1, $2"), bigint, bigint)
	if w.FeeOrder == FeeLocked {
		all[lockAccount] = statement(fmt.Sprintf(lock, "$1, $2, $3"), bigint, bigint, bigint)
	}
	all[setBalance] = statement("UPDATE accounts SET balance = $1, updated_at = now() WHERE id = $2", numeric, bigint)
	all[insertTransfer] = statement(insert+"($1, $2, $3, $4, 'settled') RETURNING id", bigint, uuid, bigint, numeric)
	all[insertEntries].SQL += " RETURNING id"
	all[insertEntries].Params[0] = bigint
	all[insertOutbox] = statement("INSERT INTO outbox (topic, payload) VALUES ('transfer.settled', $1) RETURNING id",
		pgtype.JSONBOID)
	all[findTransfer] = statement("SELECT id FROM transfers WHERE payer = $1 AND reference = $2 AND status = 'settled'",
		bigint, uuid)
	return all
}

// errOverdraft means that the application itself has declined a transfer.
var errOverdraft = errors.New("the payer cannot pay so much")

// attemptORM runs a transfer as an application with an ORM does. Each statement waits for its answer. It looks up the
// fee, locks and reads the accounts, works out their new balances itself, and asks for the id of each row that it
// inserts. A unique reference keeps a retry from paying twice.
func (b *Bank) attemptORM(c *client.Conn, t *transfer, s *sending) error {
	q := batch{Conn: c, oneByOne: true}
	q.add(begin)
	asked := b.Now()
	fee := int64(-1)
	q.query(func(row [][]byte) { fee = b.hundredths(row[0]) }, readFee, []byte("standard"), []byte("USD"))
	if q.err != nil {
		return q.err
	}
	if s == &t.first {
		t.feeLookUp = uint32((b.Now() - asked).Microseconds())
	}
	if fee != b.fee() {
		b.faults.add("%v read a fee of %d, which is %d", t, fee, b.fee())
	}

	legs := b.legs(t, new([3]leg))
	locked := legs[:2]
	if b.FeeOrder == FeeLocked {
		locked = legs
	}
	if err := b.lockAndSetBalances(&q, locked); err != nil {
		return err
	}
	if b.FeeOrder == FeeFirst {
		q.add(credit, b.moneyArg(c, fee), c.Int(b.feeAccount()))
	}
	id := b.id(t)
	q.add(insertTransfer, c.Int(t.payer), id[:], c.Int(t.payee), b.moneyArg(c, t.amount))
	q.add(insertEntries, b.entryArgs(c, c.Int(q.result.Int), legs)...)
	q.add(insertOutbox, b.documentArg(t))
	if b.Fee && (b.FeeOrder == FeeLast || b.FeeOrder == "") {
		q.add(credit, b.moneyArg(c, fee), c.Int(b.feeAccount()))
	}
	q.add(commit)
	return q.finish()
}

func (b *Bank) lockAndSetBalances(q *batch, legs []leg) error {
	var accounts [][]byte
	for _, l := range legs {
		accounts = append(accounts, q.Int(l.account))
	}
	balances := map[int64]int64{}
	take := func(row [][]byte) { balances[int64(binary.BigEndian.Uint64(row[0]))] = b.hundredths(row[1]) }
	q.query(take, lockAccount, accounts...)
	if q.err != nil {
		return q.err
	}
	if q.result.Rows != len(legs) || len(balances) != len(legs) {
		b.faults.add("locking %d accounts returned %d rows: %v", len(legs), q.result.Rows, balances)
	}
	if payer := legs[0]; balances[payer.account]+payer.amount < 0 {
		return errOverdraft
	}
	for _, l := range legs {
		q.add(setBalance, b.moneyArg(q.Conn, balances[l.account]+l.amount), q.Int(l.account))
	}
	return q.err
}

// busiestPayeeShare is the share of the payments of ORM that go to the merchant.
const busiestPayeeShare = 0.02

// payeeZipf returns the distribution over n accounts in which the first has busiestPayeeShare.
func payeeZipf(n int64) zipf {
	const steps = 1000 // of the skew, from 0 up to 1
	i := sort.Search(steps, func(i int) bool {
		z := newZipf(n, float64(i)/steps)
		return 1/(z.high-z.low) >= busiestPayeeShare
	})
	return newZipf(n, math.Min(float64(i), steps-1)/steps)
}

// drawORMAccounts draws a transfer's payer from all accounts alike, since serial ids belong to no region. The payee is
// drawn from all accounts too, by Zipf unless the workload is uniform. It reports whether the payer is quiet.
func (d *drawer) drawORMAccounts(t *transfer) (quiet bool) {
	ranked := func(rank int64) int64 {
		return d.firstAccount(wan.Region(rank%wan.Regions)) + (rank/wan.Regions*d.stride+d.offset)%d.perRegion()
	}
	special := func(account int64) bool { return account == d.Merchant() || account == d.feeAccount() }
	t.class = crossRegionClass
	for t.payer = d.Merchant(); special(t.payer); {
		rank := d.random.Int64N(d.Accounts)
		t.payer = ranked(rank)
		quiet = d.Uniform || rank >= quietRank
	}
	for t.payee = t.payer; t.payee == t.payer || special(t.payee); {
		rank := d.random.Int64N(d.Accounts)
		if !d.Uniform {
			rank = d.zipf.draw(d.random)
		}
		if rank == 0 && !d.Uniform {
			t.payee = d.Merchant()
			t.class = merchantClass
			break
		}
		t.payee = ranked(rank)
	}
	return quiet
}
