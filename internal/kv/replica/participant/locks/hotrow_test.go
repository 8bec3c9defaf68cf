package locks

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// payment is what a plain list knows of an addition.
type payment struct {
	prepared   *Prepared
	preparedAt base.Timestamp
	version    base.Version // its time is zero unless it has committed
	amount     int64
}

// balanceAt adds up the payments that have committed up to a version.
func balanceAt(payments []*payment, v base.Version) (sum int64) {
	for _, p := range payments {
		if p.version.Time != 0 && p.version.Compare(v) <= 0 {
			sum += p.amount
		}
	}
	return sum
}

// So many are pending that the row's lists have pages, and many of them share a timestamp.
func TestAHotRowCountsEachPaymentOnceAndInOrder(t *testing.T) {
	const count, mostUndecided = 2500, 600
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var stored versions
		stored.Put("a", base.Version{Time: 1}, row.Append(nil, number(1, 0)))
		table := NewTable(&stored)
		var all, undecided []*payment
		var logged []*Prepared
		var last base.Version
		floor := base.Timestamp(1) // nothing is prepared at or below a commit or a read
		fold := func(p *Prepared, at base.Timestamp, rows [][]byte) {
			v := base.Version{Time: at, Txn: p.Txn}
			if got, want := row.Find(rows[0], 1).Int, balanceAt(all, v); got != want || v.Compare(last) <= 0 {
				t.Fatalf("seed %d: after %v, %v is folded to %d, and should be %d", seed, last, v, got, want)
			}
			last = v
			stored.Put("a", v, rows[0])
			logged = append(logged, p)
		}
		for len(all) < count || len(undecided) > 0 {
			if len(all) < count && len(undecided) < 1+rng.IntN(2*mostUndecided) {
				p := &payment{preparedAt: floor + 1 + base.Timestamp(rng.IntN(50)), amount: 1 + rng.Int64N(1e6)}
				p.version.Txn = base.TxnID{Time: base.Timestamp(rng.IntN(100)), Gateway: base.Process{Node: base.NodeID(len(all))}}
				p.prepared = table.Add(p.record())
				all, undecided = append(all, p), append(undecided, p)
				continue
			}
			i := rng.IntN(1 + rng.IntN(len(undecided)))
			p := undecided[i]
			undecided = slices.Delete(undecided, i, i+1)
			if rng.IntN(10) > 0 {
				p.version.Time = p.preparedAt + base.Timestamp(rng.IntN(30))
				floor = max(floor, p.version.Time)
			}
			table.Decide(p.prepared, p.version.Time, fold)
			if p.version.Time == 0 {
				table.Remove(p.prepared)
			}
			for ; len(logged) > 0 && rng.IntN(3) > 0; logged = logged[1:] {
				table.Remove(logged[0])
			}
			checkRead(t, table, all, undecided, max(floor-base.Timestamp(rng.IntN(1500)), 1))
		}
		if got, _ := stored.Get("a", base.MaxTimestamp); row.Find(got, 1).Int != balanceAt(all, base.Version{Time: floor + 1}) {
			t.Errorf("seed %d: a payment is never folded", seed)
		}
	}
}

func (p *payment) record() *state.PreparedTxn {
	r := deltaOf("a", p.preparedAt, &row.Delta{Adds: []row.Add{number(1, p.amount)}})
	r.Txn, r.Owner = p.version.Txn, p.version.Txn
	return r
}

func checkRead(t *testing.T, table *Table, all, undecided []*payment, at base.Timestamp) {
	mustWait := slices.ContainsFunc(undecided, func(p *payment) bool { return p.preparedAt <= at })
	if table.Readable(rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}, at) == mustWait {
		t.Fatalf("a read at %d must wait: %t; the table says otherwise", at, mustWait)
	}
	if mustWait {
		return
	}
	got, _ := table.Get("a", at)
	if want := balanceAt(all, base.Version{Time: at, Txn: base.TxnID{Time: base.MaxTimestamp}}); row.Find(got, 1).Int != want {
		t.Fatalf("a read at %d finds %d, and should find %d", at, row.Find(got, 1).Int, want)
	}
}
