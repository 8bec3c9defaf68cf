package ledger

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"
)

// Verdict is the result of a check that ran to its end.
type Verdict struct {
	Accounts  int64    `json:"accounts"`
	Transfers int64    `json:"transfers"`
	Entries   int64    `json:"entries"`
	Reads     int64    `json:"reads"` // balances checked for freshness
	Faults    int      `json:"faults"`
	Examples  []string `json:"examples,omitempty"`
}

// Err describes the faults, if there are any.
func (v Verdict) Err() error {
	if v.Faults == 0 {
		return nil
	}
	return fmt.Errorf("the check found %d wrong answers, so the run has no figures:\n\t%s", v.Faults, strings.Join(v.Examples, "\n\t"))
}

func (v Verdict) String() string {
	return fmt.Sprintf("%d accounts, %d transfers, %d entries and %d reads agree with every answer, and money is conserved", v.Accounts, v.Transfers, v.Entries, v.Reads)
}

// Seal makes final the transfers that were given up in doubt, which might otherwise commit in the
// middle of the check. No flow may be running.
func (b *Bank) Seal(ctx context.Context, progress Progress) error {
	const atOnce, patience = 200, 5 * time.Minute
	var open []*transfer
	for t := range b.log.all() {
		if (t.first.doubt || t.second.doubt) && !t.first.answered() && !t.second.answered() && !t.sealed {
			open = append(open, t)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return runAll(ctx, progress, "sealing unanswered transfers", atOnce, len(open), func(ctx context.Context, i int) error {
		_, err := b.seal(ctx, open[i], open[i].from)
		open[i].sealed = err == nil
		return err
	})
}

// Check reads the whole ledger and compares it with every answer that this machine was given:
//
//   - money is conserved, and each balance is its opening amount plus its entries;
//   - each acknowledged transfer is there once, with its entries, and each declined one not at all;
//   - one with no answer is there wholly or not at all, and nothing else is there;
//   - no read or decline contradicts the transfers acknowledged before it (see checkFreshness).
//
// All load machines must have stopped and called Seal.
func (b *Bank) Check(ctx context.Context, progress Progress) (Verdict, error) {
	b.Clients.Rest()
	a := b.newAudit()
	chunks := b.chunks()
	err := runAll(ctx, progress, "checking every answer", scansAtOnce, len(chunks), func(ctx context.Context, i int) error {
		rows, err := b.fetch(ctx, chunks[i])
		if err == nil {
			a.take(chunks[i], rows)
		}
		return err
	})
	if err != nil {
		return Verdict{}, err
	}
	return a.finish(), nil
}

// rows is all that the database holds about some accounts.
type rows struct {
	accounts  []leg // with their balances
	transfers []transferRow
	entries   []entryRow
}

type transferRow struct {
	id                   id
	payer, payee, amount int64
}

type entryRow struct {
	transfer id
	leg
}

// audit compares rows with the log.
type audit struct {
	*Bank
	found                        []atomic.Uint32 // for each transfer: a bit for each leg, and rowBit
	accounts, transfers, entries atomic.Int64
	gain                         atomic.Int64 // over the opening balances, whose own sum would overflow
}

const rowBit = 1 << 3

func (b *Bank) newAudit() *audit { return &audit{Bank: b, found: make([]atomic.Uint32, b.log.length)} }

// take checks the rows of one chunk. It is safe for concurrent use.
func (a *audit) take(c chunk, r rows) {
	for _, row := range r.transfers {
		if row.id.part() == ballastPart {
			continue
		}
		a.transfers.Add(1)
		if t := a.lookUp(row.id); t != nil {
			if row != (transferRow{row.id, t.payer, t.payee, t.amount}) {
				a.faults.add("%v is stored as %d from %d to %d", t, row.amount, row.payer, row.payee)
			}
			a.mark(t, rowBit)
		}
	}
	sums := map[int64]int64{}
	for _, e := range r.entries {
		sums[e.account] += e.amount
		if t := a.lookUp(e.transfer); t != nil {
			a.takeEntry(t, e.leg)
		}
	}
	seen := map[int64]bool{}
	for _, account := range r.accounts {
		gain := account.amount - a.openingOf(account.account)
		if gain != sums[account.account] || account.amount < 0 {
			a.faults.add("account %d holds %d, but opened with %d and has entries for %d", account.account, account.amount, a.openingOf(account.account), sums[account.account])
		}
		a.gain.Add(gain)
		seen[account.account] = true
	}
	if want := int(c.end - c.first); len(seen) != want || len(r.accounts) != want {
		a.faults.add("accounts %d to %d are %d rows with %d ids", c.first, c.end-1, len(r.accounts), len(seen))
	}
	a.accounts.Add(int64(len(r.accounts)))
	a.entries.Add(int64(len(r.entries)))
}

// lookUp returns nil for another load machine's transfer, which that machine checks.
func (a *audit) lookUp(u id) *transfer {
	if u.part() != a.Part && u.part() < a.Parts {
		return nil
	}
	if u.serial() < a.log.length && a.id(a.log.at(u.serial())) == u {
		return a.log.at(u.serial())
	}
	a.faults.add("nobody sent transfer %v", u)
	return nil
}

func (a *audit) takeEntry(t *transfer, entry leg) {
	var room [3]leg
	for i, l := range a.legs(t, &room) {
		if l == entry {
			a.mark(t, 1<<i)
			return
		}
	}
	a.faults.add("%v has an entry of %d for account %d", t, entry.amount, entry.account)
}

func (a *audit) mark(t *transfer, bit uint32) {
	if a.found[t.serial].Or(bit)&bit != 0 {
		a.faults.add("%v is there twice", t)
	}
}

func (a *audit) present(t *transfer) bool { return a.found[t.serial].Load() != 0 }

func (a *audit) finish() Verdict {
	if gain := a.gain.Load(); gain != 0 {
		a.faults.add("money is not conserved: the balances have gained %d", gain)
	}
	for t := range a.log.all() {
		if fault := a.judge(t); fault != "" {
			a.faults.add("%v %s", t, fault)
		}
	}
	var reads int64
	if a.Parts == 1 { // otherwise the times of other machines' transfers are unknown
		reads = a.checkFreshness()
	}
	return Verdict{a.accounts.Load(), a.transfers.Load(), a.entries.Load(), reads, a.faults.count, a.faults.examples}
}

// judge says what is wrong with one transfer's answers, if anything.
func (a *audit) judge(t *transfer) string {
	var room [3]leg
	whole := uint32(rowBit | (1<<len(a.legs(t, &room)) - 1))
	either := func(o outcome) bool { return t.first.outcome == o || t.second.outcome == o }
	switch present := a.present(t); {
	case present && a.found[t.serial].Load() != whole:
		return "is only partly there"
	case !present && (either(committed) || either(repeated)):
		return "was acknowledged, but is not there"
	case present && either(declined):
		return "was declined, but is there"
	case present && !either(committed) && !t.first.doubt && !t.second.doubt:
		return "is there, though every attempt was told that it had not committed"
	case t.first.outcome == committed && t.second.outcome == committed:
		return "committed twice"
	case present && t.amount >= tooMuch:
		return "overdrew its payer"
	case either(declined) && t.amount < tooMuch && !a.mayBounce(t):
		return "was declined, though its payer had the money"
	}
	return ""
}

const never = time.Duration(math.MaxInt64)

// acknowledgedAt is when a client first knew that the transfer had committed.
func (t *transfer) acknowledgedAt() time.Duration {
	at := never
	for _, s := range [...]sending{t.first, t.second} {
		if s.acknowledged() {
			at = min(at, s.ended)
		}
	}
	return at
}
