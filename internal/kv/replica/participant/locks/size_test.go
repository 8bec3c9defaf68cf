package locks

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

func deltaOf(key base.Key, at base.Timestamp, c *row.Delta) *state.PreparedTxn {
	id := base.TxnID{Time: at}
	items := []rpc.Item{{Key: key, Mode: rpc.Delta, Delta: c}}
	return &state.PreparedTxn{Txn: id, Owner: id, Time: at, Footprint: rpc.Footprint{Items: items}}
}

func admit(table *Table, r *state.PreparedTxn) rpc.Status {
	if status := table.Admit(r); status != rpc.OK {
		return status
	}
	return table.CheckSize(r, 0)
}

func TestARowTakesAFailoversWorthOfChangesAndNoMore(t *testing.T) {
	var stored versions
	stored.Put("a", base.Version{Time: 1}, row.Append(nil, number(1, 0)))
	stored.Put("b", base.Version{Time: 1}, row.Append(nil, number(1, 0)))
	table := NewTable(&stored)
	increment := &row.Delta{Adds: []row.Add{number(1, 1)}}
	folded := 0
	count := func(*Prepared, base.Timestamp, [][]byte) { folded++ }

	undecided := table.Add(deltaOf("a", 2, increment))
	at, status := base.Timestamp(3), rpc.OK
	for ; status == rpc.OK && at < 200_000; at++ {
		r := deltaOf("a", at, increment)
		if status = admit(table, r); status == rpc.OK {
			table.Decide(table.Add(r), at, count)
		}
	}
	if status != rpc.Backlogged || at < 5*15_000 {
		t.Errorf("change %d has status %d", at, status)
	}
	if status := admit(table, deltaOf("b", at, increment)); status != rpc.OK {
		t.Errorf("a change of another row has status %d", status)
	}
	table.Decide(undecided, 0, count)
	if status := admit(table, deltaOf("a", at, increment)); status != rpc.OK || table.reservedBytes != 0 {
		t.Errorf("after %d folds the status is %d, and %d bytes are reserved", folded, status, table.reservedBytes)
	}
}

func randomDelta(rng *rand.Rand) *row.Delta {
	if rng.IntN(2) == 0 {
		value := make([]byte, rng.IntN(1<<rng.IntN(12)))
		return &row.Delta{Sets: []row.Field{{Column: row.Column(3 + rng.IntN(3)), Kind: row.Opaque, Bytes: value}}}
	}
	decimals := []string{"1", "99999.999", "1E+700", "1E-900", strings.Repeat("9", 300)}
	operand := []byte(decimals[rng.IntN(len(decimals))])
	return &row.Delta{Adds: []row.Add{number(1, 1<<rng.IntN(50)), {Column: 2, Kind: row.Decimal, Bytes: operand}}}
}

// Changes commit in any order. Each row that results must fit in what was last reserved for it.
func TestFoldedRowsFitInWhatWasReserved(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var stored versions
		decimal := row.Field{Column: 2, Kind: row.Decimal, Bytes: []byte("1E+500")}
		stored.Put("a", base.Version{Time: 1}, row.Append(row.Append(nil, number(1, 0)), decimal))
		table := NewTable(&stored)
		var pending []*Prepared
		for at := base.Timestamp(2); at < 40 || len(pending) > 0; at++ {
			if at < 40 && (len(pending) == 0 || rng.IntN(3) > 0) {
				pending = append(pending, table.Add(deltaOf("a", at, randomDelta(rng))))
				continue
			}
			i, room := rng.IntN(len(pending)), table.reservedBytes
			table.Decide(pending[i], at, func(_ *Prepared, _ base.Timestamp, rows [][]byte) {
				room -= len(rows[0])
			})
			if room < table.reservedBytes {
				t.Fatalf("seed %d: the rows are %d bytes larger than was reserved", seed, table.reservedBytes-room)
			}
			pending = slices.Delete(pending, i, i+1)
		}
		if table.reservedBytes != 0 {
			t.Fatalf("seed %d: %d bytes stay reserved", seed, table.reservedBytes)
		}
	}
}

func TestLockedRowsDoNotStayInMemory(t *testing.T) {
	var stored versions
	table := NewTable(&stored)
	owner := base.TxnID{Time: 2}
	large := make([]byte, 1<<20)
	var items []rpc.Item
	for i := range 100 {
		key := base.Key([]byte{byte(i)})
		stored.Put(key, base.Version{Time: 1}, large)
		if _, got, _ := table.Hold(owner, &rpc.Item{Key: key, Mode: rpc.Write}, 2, false); len(got) != len(large) {
			t.Fatalf("row %d has %d bytes", i, len(got))
		}
		items = append(items, rpc.Item{Key: key, Mode: rpc.Write, Absent: true})
	}
	kept := 0
	for s := range table.keyStates.all() {
		kept += len(s.row)
	}
	if kept > 2*maxKeptBytes {
		t.Errorf("the table keeps %d MiB", kept>>20)
	}
	insert := &state.PreparedTxn{Txn: owner, Owner: owner, Time: 2, Footprint: rpc.Footprint{Items: items[99:]}}
	if status := table.Admit(insert); status != rpc.Unmet {
		t.Errorf("an insert over a row that was forgotten has status %d", status)
	}
}

// A preload remembers only that a large parent is there. That must not outlive the parent's deletion.
func TestLargeParentsAreNotKeptInMemory(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		var stored versions
		stored.Put("a", base.Version{Time: 1}, make([]byte, 1<<20))
		table := NewTable(&stored)
		child := &state.PreparedTxn{Txn: base.TxnID{Time: 5}, Owner: base.TxnID{Time: 5}, Time: 5}
		child.Items = []rpc.Item{{Key: "a", Mode: rpc.Exists}}
		if _, kept := table.Preload(child.Txn, child.Items, 10); kept > 0 {
			t.Errorf("%d bytes are kept", kept)
		}
		want := rpc.OK
		if deleted {
			deletion := &state.PreparedTxn{Txn: base.TxnID{Time: 2}, Time: 2}
			deletion.Items = []rpc.Item{{Key: "a", Mode: rpc.Write}}
			claims := table.Add(deletion)
			table.Decide(claims, 2, func(*Prepared, base.Timestamp, [][]byte) {})
			stored.Put("a", base.Version{Time: 2}, nil)
			table.Remove(claims)
			want = rpc.Unmet
		}
		if status := table.Admit(child); status != want {
			t.Errorf("deleted: %t, but the status is %d", deleted, status)
		}
	}
}
