package monthend

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// A payment's prepared statements.
const (
	begin = iota
	addToBalance
	insertTransfer
	insertEntries
	commit
	probe
)

const bigint, numeric, text = pgtype.Int8OID, pgtype.NumericOID, pgtype.TextOID

var paymentStatements = []client.Statement{
	begin:        {SQL: "BEGIN"},
	addToBalance: {SQL: "UPDATE accounts SET balance = balance + $1 WHERE id = $2", Params: []uint32{numeric, bigint}},
	insertTransfer: {SQL: "INSERT INTO transfers VALUES ($1, $2, $3, $4, $5, 0, '2026-01-01 00:00+00')",
		Params: []uint32{bigint, text, bigint, bigint, numeric}},
	insertEntries: {SQL: `INSERT INTO entries
		VALUES ($2, $1, $3, $4, '2026-01-01 00:00+00'), ($5, $1, $6, $7, '2026-01-01 00:00+00')`,
		Params: []uint32{bigint, bigint, bigint, numeric, bigint, bigint, numeric}},
	commit: {SQL: "COMMIT"},
	probe:  {SQL: "SELECT id FROM accounts WHERE id = 1"},
}

const (
	// paymentPatience is how long a payment is tried for. It is long, so that a stall is measured, and not cut short.
	paymentPatience = time.Minute
	// paymentConnections is the size of all regions' pools. Further payments queue, and that time counts.
	paymentConnections = 500
	uniqueViolation    = "23505"
)

// binary returns the amount as a numeric argument: a header, and four digits of base 10,000, the last after the point.
func (m money) binary() []byte {
	const digits, weight, negative, scale = 4, 2, 0x40, 4
	encoded := []byte{0, digits, 0, weight, 0, 0, 0, scale}
	if m < 0 {
		encoded[4] = negative
		m = -m
	}
	for unit := dollar * dollar * dollar; unit > 0; unit /= dollar {
		digit := m / unit % dollar
		encoded = append(encoded, byte(digit>>8), byte(digit))
	}
	return encoded
}

// period is a stretch of this process's time.
type period struct{ from, to time.Time }

// payment is a transfer that is made beside a step. Its period is from when it was due until it was answered or failed.
type payment struct {
	transfer
	period
	err  error
	done chan struct{}
}

// payments is those of one step, by wallet. A wallet makes one at a time, so they commit in this order.
type payments map[int][]*payment

// payers makes payments. Only one of its methods runs at a time.
type payers struct {
	books   *books
	clients *client.Fleet
	rate    float64
	lastID  int
}

// pay makes payments with Poisson arrivals until stop is closed, and returns when all have ended.
func (p *payers) pay(ctx context.Context, stop <-chan struct{}) payments {
	made := payments{}
	var sending sync.WaitGroup
	defer sending.Wait()
	random := rand.New(rand.NewPCG(uint64(p.lastID), p.books.seed))
	for due := time.Now(); ; due = due.Add(time.Duration(random.ExpFloat64() / p.rate * float64(time.Second))) {
		select {
		case <-stop:
			return made
		case <-time.After(time.Until(due)):
		}
		p.lastID++
		next := &payment{transfer: p.books.transfer(p.lastID), period: period{from: due}, done: make(chan struct{})}
		earlier := made[next.payer]
		made[next.payer] = append(earlier, next)
		sending.Go(func() {
			defer close(next.done)
			if len(earlier) > 0 {
				previous := earlier[len(earlier)-1]
				<-previous.done
				next.err = previous.err
			}
			if next.err == nil {
				next.err = p.send(ctx, next.transfer, next.from, false)
			}
			next.to = time.Now()
		})
	}
}

// send commits a transfer. Its primary key stops a second copy.
func (p *payers) send(ctx context.Context, t transfer, due time.Time, sentBefore bool) error {
	ctx, cancel := context.WithDeadline(ctx, due.Add(paymentPatience))
	defer cancel()
	debit, credit := t.entries()[0], t.entries()[1]
	journey, err := p.clients.Do(ctx, wan.Region(t.payer%wan.Regions), func(c *client.Conn) error {
		id, payer, payee := c.Int(int64(t.id)), c.Int(int64(t.payer)), c.Int(int64(t.payee))
		c.Queue(begin)
		c.Queue(addToBalance, debit.amount.binary(), payer)
		c.Queue(addToBalance, credit.amount.binary(), payee)
		c.Queue(insertTransfer, id, []byte(t.ref()), payer, payee, t.amount.binary())
		c.Queue(insertEntries, id, c.Int(int64(debit.id)), payer, debit.amount.binary(),
			c.Int(int64(credit.id)), payee, credit.amount.binary())
		c.Queue(commit)
		_, err := c.Sync()
		return err
	})
	if client.Code(err) == uniqueViolation && (sentBefore || journey.Tries > 1) {
		return nil
	}
	return err
}

// resendFailed leaves no payment in doubt, so that every balance is known.
func (p *payers) resendFailed(ctx context.Context, made payments) error {
	const atOnce = 50
	wallets := slices.Collect(maps.Values(made))
	return client.InParallel(ctx, atOnce, len(wallets), func(ctx context.Context, i int) error {
		for _, failed := range wallets[i] {
			if failed.err == nil {
				continue
			}
			if err := p.send(ctx, failed.transfer, time.Now(), true); err != nil {
				return fmt.Errorf("payment %d fails even after the step: %w", failed.id, err)
			}
		}
		return nil
	})
}
