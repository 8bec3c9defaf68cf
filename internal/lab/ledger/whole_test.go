package ledger

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// perfectORMRun is perfectRun with the documents, serial ids and indexes that a right database would have.
func perfectORMRun() (*Bank, *rows) {
	b, r := perfectRun(Workload{Schema: ORM, Fee: true})
	r.serials = map[string][]serialID{}
	r.sample = b.sampleAccounts()
	for i, row := range r.transfers {
		r.documents = append(r.documents, document{row.id, string(b.appendDocument(nil, b.log.at(row.id.serial())))})
		r.serials["transfers"] = append(r.serials["transfers"], serialID{int64(1 + 2*i), row.id})
		r.indexedTransfers += one(slices.Contains(r.sample, row.payer))
	}
	for _, e := range r.entries {
		r.indexedEntries += one(slices.Contains(r.sample, e.account))
	}
	return b, r
}

func TestEveryFaultInDocumentsIDsAndIndexesIsFound(t *testing.T) {
	for _, c := range []struct {
		want  string
		plant func(r *rows, ids []serialID)
	}{
		{"", func(*rows, []serialID) {}},
		{"only partly there", func(r *rows, _ []serialID) { r.documents = r.documents[1:] }},
		{"is there twice", func(r *rows, _ []serialID) { r.documents = append(r.documents, r.documents[0]) }},
		{"has the document", func(r *rows, _ []serialID) { r.documents[0].text = r.documents[1].text }},
		{"nobody sent", func(r *rows, _ []serialID) { r.documents = append(r.documents, document{}) }},
		{"have the id", func(_ *rows, ids []serialID) { ids[6].value = ids[5].value }},
		{"has a higher id than", func(_ *rows, ids []serialID) { ids[6].value = ids[5].value - 1 }},
		{"but the indexes give", func(r *rows, _ []serialID) { r.indexedTransfers-- }},
		{"but the indexes give", func(r *rows, _ []serialID) { r.indexedEntries++ }},
	} {
		b, r := perfectORMRun()
		c.plant(r, r.serials["transfers"])
		a := b.newAudit(b.ownShare(), [][]*transfer{slices.Collect(b.log.all())})
		a.take(chunk{first: a.first, end: a.end}, *r)
		err := a.finish().Err()
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("expected %q, got: %v", c.want, err)
		}
	}
}

func TestOnlyWholeHundredthsAreAmounts(t *testing.T) {
	b := &Bank{Config: Config{Workload: Workload{Schema: Mixed}}}
	for _, amount := range []int64{0, 1, -1, 100, 12_345, -1_000_000, opening, tooMuch + 1} {
		if got := b.hundredths(b.moneyArg(nil, amount)); got != amount || b.faults.count > 0 {
			t.Errorf("%d came back as %d: %v", amount, got, b.faults.examples)
		}
	}
	aThousandth := []byte{0, 1, 0xff, 0xff, 0, 0, 0, 3, 0, 10}
	notANumber := []byte{0, 0, 0, 0, 0xc0, 0, 0, 0}
	for i, wrong := range [][]byte{aThousandth, notANumber, nil} {
		b.hundredths(wrong)
		if b.faults.count != i+1 {
			t.Errorf("%x passed for an amount", wrong)
		}
	}
}

func TestTheBusiestPayeeOfTheORMLedgerHasItsShare(t *testing.T) {
	const draws = 200_000
	for _, accounts := range []int64{1000, 200_000, 40_000_000} {
		d := newDrawer(Workload{Seed: 1, Accounts: accounts, Schema: ORM}, 1)
		paid := map[int64]float64{}
		for range draws {
			var drawn transfer
			d.draw(&drawn, 0, 0)
			paid[drawn.payee]++
		}
		for account, times := range paid {
			if times > paid[d.Merchant()] {
				t.Errorf("account %d of %d is busier than the merchant", account, accounts)
			}
		}
		if share := paid[d.Merchant()] / draws; math.Abs(share-busiestPayeeShare) > 0.002 {
			t.Errorf("of %d accounts, the merchant has a share of %.4f", accounts, share)
		}
	}
}
