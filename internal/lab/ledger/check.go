package ledger

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regionfast/internal/lab/loadgroup"
)

// Verdict is the result of a check that ran to its end.
type Verdict struct {
	Accounts  int64    `json:"accounts"`
	Transfers int64    `json:"transfers"`
	Entries   int64    `json:"entries"`
	Reads     int64    `json:"reads"` // balances checked for freshness
	Gain      int64    `json:"gain"`  // over the opening balances, whose own sum would overflow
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
		if (t.first.doubt || t.second.doubt) && !t.first.answered() && !t.second.answered() && t.sealed == unfinished {
			open = append(open, t)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return runAll(ctx, progress, "sealing unanswered transfers", atOnce, len(open), func(ctx context.Context, i int) error {
		answer, err := b.seal(ctx, open[i], open[i].from)
		if err == nil {
			open[i].sealed = answer
		}
		return err
	})
}

// Check reads the whole ledger and compares it with every answer that the team was given:
//
//   - money is conserved, and each balance is its opening amount plus its entries;
//   - each acknowledged transfer is there once, with its entries, and each declined one not at all;
//   - one with no answer is there wholly or not at all, as Seal found, and nothing else is there;
//   - with Workload.Function, each account's entries form one chain of balances (see checkChains);
//   - with another Workload.Schema, its documents, serial ids and indexes are right (see checkExtras);
//   - no read or decline contradicts the transfers acknowledged before it (see checkFreshness).
//
// Every load machine calls it, after Seal, and all get the same verdict.
func (b *Bank) Check(ctx context.Context, progress Progress) (Verdict, error) {
	a, err := b.readAll(ctx, progress)
	if err != nil {
		return Verdict{}, err
	}
	progress("checking every read", 0, 0)
	verdicts, err := loadgroup.Gather(ctx, b.Team, a.finish())
	return sum(verdicts), err
}

// readAll gives a new audit every row of this machine's share.
func (b *Bank) readAll(ctx context.Context, progress Progress) (*audit, error) {
	b.Clients.Rest()
	progress("sharing the answers", 0, 0)
	logs, err := b.swapLogs(ctx)
	if err != nil {
		return nil, err
	}
	a := b.newAudit(b.ownShare(), logs)
	if b.Schema != Standard {
		progress("checking every answer", 0, 0)
		rows, err := b.fetchWhole(ctx)
		if err == nil {
			a.take(chunk{first: a.first, end: a.end}, rows)
		}
		return a, err
	}
	chunks := a.chunks()
	err = runAll(ctx, progress, "checking every answer", b.bulkAtOnce(), len(chunks), func(ctx context.Context, i int) error {
		rows, err := b.fetch(ctx, chunks[i])
		if err == nil {
			a.take(chunks[i], rows)
		}
		return err
	})
	return a, err
}

// sum joins the verdicts on all shares.
func sum(verdicts []Verdict) (all Verdict) {
	for _, v := range verdicts {
		all = Verdict{all.Accounts + v.Accounts, all.Transfers + v.Transfers, all.Entries + v.Entries, all.Reads + v.Reads,
			all.Gain + v.Gain, all.Faults + v.Faults, append(all.Examples, v.Examples...)}
	}
	if all.Gain != 0 {
		all.Faults++
		all.Examples = append(all.Examples, fmt.Sprintf("money is not conserved: the balances have gained %d", all.Gain))
	}
	return all
}

// rows is all that the database holds about some accounts.
type rows struct {
	accounts  []leg // with their balances
	transfers []transferRow
	entries   []entryRow
	versions  map[int64]int64 // with Workload.Function: of the accounts
	extras
}

type transferRow struct {
	id                   id
	payer, payee, amount int64
}

type entryRow struct {
	transfer id
	leg
	after link // with Workload.Function
}

// audit compares the rows of a share with the transfers that concern it.
type audit struct {
	*Bank
	share
	known   []*transfer
	sent    [][]*transfer     // by part and serial; nil where it is not known
	found   [][]atomic.Uint32 // likewise: a bit for each leg, rowBit and documentBit
	earlier []int64           // for each account: the sum of the entries of earlier runs

	accounts, transfers, entries, gain atomic.Int64
}

const (
	rowBit      = 1 << 3
	documentBit = 1 << 4
)

// newAudit takes each part's transfers, in order of serial.
func (b *Bank) newAudit(s share, logs [][]*transfer) *audit {
	a := &audit{Bank: b, share: s, known: slices.Concat(logs...), earlier: make([]int64, s.end-s.first)}
	for _, log := range logs {
		var sent []*transfer
		if len(log) > 0 {
			sent = make([]*transfer, log[len(log)-1].serial+1)
		}
		for _, t := range log {
			sent[t.serial] = t
		}
		a.sent, a.found = append(a.sent, sent), append(a.found, make([]atomic.Uint32, len(sent)))
	}
	return a
}

// take checks the rows of one chunk. It is safe for concurrent use.
func (a *audit) take(c chunk, r rows) {
	for _, row := range r.transfers {
		if row.id.part() == ballastPart || row.id.run() < a.Run {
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
		if e.transfer.run() < a.Run {
			a.earlier[e.account-a.first] += e.amount
		} else if t := a.lookUp(e.transfer); t != nil {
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
	if a.Function {
		a.checkChains(r)
	}
	a.checkExtras(r)
	a.accounts.Add(int64(len(r.accounts)))
	a.entries.Add(int64(len(r.entries)))
}

// find returns the transfer of an id, or nil if this run did not send it.
func (a *audit) find(u id) *transfer {
	if u.part() < len(a.sent) && int(u.serial()) < len(a.sent[u.part()]) {
		if t := a.sent[u.part()][u.serial()]; t != nil && a.id(t) == u {
			return t
		}
	}
	return nil
}

// lookUp is find for a transfer that must have been sent.
func (a *audit) lookUp(u id) *transfer {
	t := a.find(u)
	if t == nil {
		a.faults.add("nobody sent transfer %v", u)
	}
	return t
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
	if a.found[t.part][t.serial].Or(bit)&bit != 0 {
		a.faults.add("%v is there twice", t)
	}
}

func (a *audit) present(t *transfer) bool { return a.found[t.part][t.serial].Load() != 0 }

func (a *audit) finish() Verdict {
	for _, t := range a.known {
		if fault := a.judge(t); fault != "" {
			a.faults.add("%v %s", t, fault)
		}
	}
	return a.verdict(a.checkFreshness())
}

func (a *audit) verdict(reads int64) Verdict {
	return Verdict{a.accounts.Load(), a.transfers.Load(), a.entries.Load(), reads, a.gain.Load(), a.faults.count, a.faults.examples}
}

// whole is the bits of the rows that the transfer has in this share, if it committed.
func (a *audit) whole(t *transfer) (bits uint32) {
	var room [3]leg
	for i, l := range a.legs(t, &room) {
		if a.has(l.account) {
			bits |= 1 << i
		}
	}
	if a.has(t.payer) {
		bits |= rowBit
	}
	if a.has(t.payer) && a.hasDocuments() {
		bits |= documentBit
	}
	return bits
}

// judge says what is wrong with one transfer's answers, if anything. After Seal they settle whether it
// committed, so shares that are each right also agree with each other.
func (a *audit) judge(t *transfer) string {
	either := func(o outcome) bool { return t.first.outcome == o || t.second.outcome == o || t.sealed == o }
	switch present, whole := a.present(t), a.whole(t); {
	case whole == 0: // only its read is ours
	case present && a.found[t.part][t.serial].Load() != whole:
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
	case either(declined) && t.sealed != declined && t.amount < tooMuch && !a.mayBounce(t):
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
