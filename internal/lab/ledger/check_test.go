package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/wan"
)

// perfectRun plays a database that runs the transfers one by one, a second apart.
func perfectRun(w Workload) (*Bank, *rows) {
	w.Seed, w.Accounts = 1, 1000
	b, r := &Bank{Config: Config{Workload: w, Team: new(loadgroup.Team)}}, &rows{versions: map[int64]int64{}}
	for account := range w.Accounts {
		r.accounts = append(r.accounts, leg{account, w.openingOf(account)})
	}
	d := b.newDrawer()
	for i := range 1000 {
		t := b.log.add()
		d.draw(t, wan.Region(i%wan.Regions), time.Duration(i+1)*time.Second)
		t.first = sending{outcome: declined, ended: t.due + 100*time.Millisecond}
		if r.accounts[t.payer].amount+b.legs(t, new([3]leg))[0].amount >= 0 {
			t.first.outcome = committed
			r.apply(b, t)
		}
		t.read.ended, t.read.balance = t.readDue()+time.Millisecond, r.accounts[t.read.account].amount
	}
	return b, r
}

func (r *rows) apply(b *Bank, t *transfer) {
	r.transfers = append(r.transfers, transferRow{b.id(t), t.payer, t.payee, t.amount})
	for _, l := range b.legs(t, new([3]leg)) {
		r.accounts[l.account].amount += l.amount
		r.versions[l.account]++
		r.entries = append(r.entries, entryRow{b.id(t), l, link{r.accounts[l.account].amount, r.versions[l.account]}})
	}
}

func (r *rows) undo(b *Bank, t *transfer) {
	r.transfers = slices.DeleteFunc(r.transfers, func(row transferRow) bool { return row.id == b.id(t) })
	r.entries = slices.DeleteFunc(r.entries, func(row entryRow) bool { return row.transfer == b.id(t) })
	for _, l := range b.legs(t, new([3]leg)) {
		r.accounts[l.account].amount -= l.amount
	}
}

// verdict is that of three load machines, which have been sent the log by a fourth whose clock is an hour behind.
func verdict(b *Bank, r *rows) Verdict {
	var verdicts []Verdict
	for part := range 3 {
		s := b.share(part, 3)
		var wire bytes.Buffer
		_ = writeLog(&wire, b.concerning(s))
		log, _ := readLog(&wire)
		for _, t := range log {
			t.translate(loadgroup.Offset{Least: time.Hour - 50*time.Millisecond, Most: time.Hour + 50*time.Millisecond}, time.Hour+t.due)
		}
		a := (&Bank{Config: b.Config}).newAudit(s, [][]*transfer{log})
		a.take(chunk{first: s.first, end: s.end}, rows{
			slices.DeleteFunc(slices.Clone(r.accounts), func(l leg) bool { return !s.has(l.account) }),
			slices.DeleteFunc(slices.Clone(r.transfers), func(t transferRow) bool { return !s.has(t.payer) }),
			slices.DeleteFunc(slices.Clone(r.entries), func(e entryRow) bool { return !s.has(e.account) }),
			r.versions,
			extras{},
		})
		verdicts = append(verdicts, a.finish())
	}
	return sum(verdicts)
}

func TestAPerfectRunPasses(t *testing.T) {
	for _, w := range []Workload{{}, {Fee: true}, {Flash: true}, {NearZero: true, Fee: true},
		{Uniform: true}, {Function: true}} {
		if v := verdict(perfectRun(w)); v.Err() != nil || v.Reads == 0 {
			t.Errorf("%+v: %d reads checked: %v", w, v.Reads, v.Err())
		}
	}
}

func TestEveryPlantedFaultIsFound(t *testing.T) {
	// Each fault is planted in the last transfer that fits, so that few later reads notice it too.
	plain := func(t *transfer) bool {
		return t.first.outcome == committed && t.class == localClass && t.read.kind == busyRead
	}
	tooLarge := func(t *transfer) bool { return t.amount > tooMuch }
	payout := func(t *transfer) bool { return t.first.outcome == committed && t.payer == 100 }
	for _, c := range []struct {
		want  string
		fits  func(*transfer) bool
		plant func(*Bank, *rows, *transfer)
	}{
		{"was acknowledged, but is not there", plain, func(b *Bank, r *rows, t *transfer) { r.undo(b, t) }},
		{"is there twice", plain, func(b *Bank, r *rows, t *transfer) { r.apply(b, t) }},
		{"committed twice", plain, func(_ *Bank, _ *rows, t *transfer) { t.second = t.first }},
		{"was declined, but is there", tooLarge, func(b *Bank, r *rows, t *transfer) { r.apply(b, t) }},
		{"overdrew its payer", tooLarge, func(b *Bank, r *rows, t *transfer) { r.apply(b, t); t.first.outcome = committed }},
		{"every attempt was told", plain, func(_ *Bank, _ *rows, t *transfer) { t.first.outcome = failed }},
		{"was declined, but is there", plain, func(_ *Bank, _ *rows, t *transfer) { t.first, t.sealed = sending{doubt: true}, declined }},
		{"had the money", plain, func(b *Bank, r *rows, t *transfer) { r.undo(b, t); t.first.outcome = declined }},
		{"held at least", payout, func(b *Bank, r *rows, t *transfer) { r.undo(b, t); t.first.outcome = declined }},
		{"only partly there", plain, func(_ *Bank, r *rows, _ *transfer) { r.transfers = r.transfers[1:] }},
		{"is stored as", plain, func(_ *Bank, r *rows, _ *transfer) { r.transfers[0].payee++ }},
		{"has an entry of", plain, func(_ *Bank, r *rows, _ *transfer) { r.entries[0].amount++ }},
		{"nobody sent", plain, func(_ *Bank, r *rows, _ *transfer) { r.transfers[0].id[0]++ }},
		{"not conserved", plain, func(_ *Bank, r *rows, _ *transfer) { r.accounts[7].amount++ }},
		{"but opened with", plain, func(_ *Bank, r *rows, _ *transfer) { r.accounts[7].amount++; r.accounts[8].amount-- }},
		{"are 332 rows", plain, func(_ *Bank, r *rows, _ *transfer) { r.accounts = r.accounts[1:] }},
		{"a read of account", plain, func(_ *Bank, _ *rows, t *transfer) { t.read.balance += t.amount }}, // stale
	} {
		b, r := perfectRun(Workload{NearZero: true})
		var victim *transfer
		for t := range b.log.all() {
			if c.fits(t) {
				victim = t
			}
		}
		c.plant(b, r, victim)
		if err := verdict(b, r).Err(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("expected %q, got: %v", c.want, err)
		}
	}
}

func TestEveryBreakInAChainIsFound(t *testing.T) {
	// Each fault is planted in two entries of the merchant that follow each other, and leaves every sum right.
	for _, c := range []struct {
		want  string
		plant func(r *rows, first, second *entryRow)
	}{
		{"is broken", func(_ *rows, first, second *entryRow) { second.after.balance -= first.amount }}, // a stale read
		{"is broken", func(_ *rows, first, second *entryRow) { second.after.version = first.after.version }},
		{"its chain ends at", func(r *rows, first, _ *entryRow) { r.versions[first.account]-- }},
		{"fell due after it was acknowledged", func(_ *rows, first, second *entryRow) {
			first.after, second.after = second.after, link{second.after.balance - first.amount, first.after.version}
		}},
	} {
		b, r := perfectRun(Workload{Function: true})
		var merchants []*entryRow
		for i := range r.entries {
			if r.entries[i].account == b.Merchant() {
				merchants = append(merchants, &r.entries[i])
			}
		}
		c.plant(r, merchants[5], merchants[6])
		if v := verdict(b, r); v.Faults != 1 || !strings.Contains(v.Examples[0], c.want) {
			t.Errorf("expected only %q, got: %v", c.want, v.Err())
		}
	}
}

func TestALaterRunStartsFromWhatEarlierOnesLeft(t *testing.T) {
	b, r := perfectRun(Workload{})
	earlier := b.log.at(0)
	b.Run, b.log = 1, log{}
	later := b.newTransfer()
	later.payer, later.payee, later.amount, later.first.outcome = earlier.payer, earlier.payee, tooMuch, declined
	later.read = reading{ended: time.Second, account: later.payer, balance: r.accounts[later.payer].amount}
	if err := verdict(b, r).Err(); err != nil {
		t.Error(err)
	}
	if later.read.balance = opening; verdict(b, r).Err() == nil {
		t.Error("a read that missed the earlier run passed")
	}
}

func TestATransferInDoubtMayBeThereOrNot(t *testing.T) {
	for _, there := range []bool{true, false} {
		b, r := perfectRun(Workload{})
		last := b.log.at(b.log.length - 1)
		last.first, last.read = sending{doubt: true}, reading{}
		if !there {
			r.undo(b, last)
		}
		if err := verdict(b, r).Err(); err != nil {
			t.Error(err)
		}
	}
}
