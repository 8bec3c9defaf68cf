package locks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/sorted"
)

func blockOf(keys []base.Key, absent bool, since base.Timestamp) rpc.Footprint {
	var b sorted.Builder
	for _, key := range keys {
		b.Add(key, []byte("loaded"), 0)
	}
	rows := b.Sort().Block
	item := rpc.SpanItem{Span: rows.Span(), Ingests: true, Absent: absent, UnwrittenSince: since, Rows: rows}
	return rpc.Footprint{SpanItems: []rpc.SpanItem{item}}
}

// withDeletions scans as a real store does, and also shows the keys that have no row.
type withDeletions struct{ *versions }

func (s withDeletions) Scan(span base.Span, only row.TableFilter, at base.Timestamp, reverse bool, fn Visitor) {
	var all versions
	for _, v := range *s.versions {
		if span.Contains(v.key) {
			all.Put(v.key, base.Version{Time: 1}, []byte{})
		}
	}
	all.Scan(span, only, at, reverse, func(key base.Key, _ []byte, _ base.Version) bool {
		stored, v := s.Get(key, at)
		return fn(key, stored, v)
	})
}

// store takes a record through the table, and into storage.
func store(table *Table, stored *versions, r *state.PreparedTxn) {
	p := table.Add(r)
	table.Decide(p, r.Time, func(*Prepared, base.Timestamp, [][]byte) {})
	var s state.State
	s.Prepare(r)
	s.Resolve(&state.Command{Txn: r.Txn, Time: r.Time}, stored)
	table.Remove(p)
}

func TestABlockThatIsCheckedInSlicesMissesNoWrite(t *testing.T) {
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 1))
		someKeys := func(most int) (keys []base.Key) {
			for range 1 + r.IntN(most) {
				keys = append(keys, base.Key(fmt.Sprintf("%03d", r.IntN(400))))
			}
			return keys
		}
		since := base.Timestamp(5 * r.IntN(2))
		stored := new(versions)
		occupied := map[base.Key]bool{}
		for _, key := range someKeys([]int{3, 300}[r.IntN(2)]) {
			if _, written := occupied[key]; !written {
				at, row := base.Timestamp(1+r.IntN(9)), [][]byte{nil, {}}[r.IntN(2)]
				stored.Put(key, base.Version{Time: at}, row)
				occupied[key] = row != nil || since != 0 && at > since
			}
		}

		table := NewTable(withDeletions{stored})
		keys := someKeys([]int{8, 200}[r.IntN(2)])
		load := preparedOf(1000, blockOf(keys, true, since))
		for at := base.Timestamp(10); !table.CheckBlocks(load.Txn, load.Footprint, 2) || r.IntN(2) == 0; at++ {
			written := someKeys(4)
			part := blockOf(written, false, 0)
			if r.IntN(2) == 0 {
				written = written[:1]
				part = rpc.Footprint{Items: []rpc.Item{{Key: written[0], Mode: rpc.Write, Row: []byte{}}}}
			}
			store(table, stored, preparedOf(at, part))
			for _, key := range written {
				occupied[key] = true
			}
		}

		got := map[base.Key]bool{}
		for _, conflict := range table.Occupied(load.Txn, load.Footprint) {
			got[conflict.Key] = true
		}
		maps.DeleteFunc(occupied, func(key base.Key, is bool) bool { return !is || !slices.Contains(keys, key) })
		if status := table.Admit(load); !maps.Equal(got, occupied) || status == rpc.OK != (len(occupied) == 0) {
			t.Fatalf("seed %d: the status is %d, and the keys named are %v, not %v", seed, status, got, occupied)
		}
	}
}

func TestAPreloadedKeyShowsTheRowThatABlockHasSinceGivenIt(t *testing.T) {
	stored := new(versions)
	table := NewTable(stored)
	insert := preparedOf(20, rpc.Footprint{Items: []rpc.Item{{Key: "k", Mode: rpc.Write, Row: []byte{}, Absent: true}}})
	table.Preload(insert.Txn, insert.Items, 10)
	store(table, stored, preparedOf(10, blockOf([]base.Key{"k"}, false, 0)))
	if status := table.Admit(insert); status != rpc.Unmet {
		t.Errorf("the insert of a key that is taken got the status %d", status)
	}
}

func TestABlockHoldsUpNoOtherKeyOfItsSpan(t *testing.T) {
	table := NewTable(new(versions))
	table.Add(preparedOf(10, blockOf([]base.Key{"a", "c"}, true, 0)))
	between := rpc.Footprint{Items: []rpc.Item{{Key: "b", Mode: rpc.Write, Row: []byte{}}}}
	if !table.Readable(between, 20) || table.Admit(preparedOf(20, between)) != rpc.OK {
		t.Error("a key between two of a block's is held up")
	}
}

func TestABlockDoesNotWriteIntoAPreparedScan(t *testing.T) {
	table := NewTable(new(versions))
	table.Add(preparedOf(10, rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: "b", End: "d"}, ReadAt: 5}}}))
	if status := table.Admit(preparedOf(20, blockOf([]base.Key{"a", "c"}, false, 0))); status != rpc.Busy {
		t.Errorf("a block with a key in the span got the status %d", status)
	}
	if status := table.Admit(preparedOf(30, blockOf([]base.Key{"a", "d"}, false, 0))); status != rpc.OK {
		t.Errorf("a block with keys on both sides of the span got the status %d", status)
	}
}

// A commit is acknowledged before its ranges hear the outcome, and long before storage has its rows.
func TestAKeyIsNotCalledTakenOnceItsDeletionMayHaveBeenAcknowledged(t *testing.T) {
	for _, test := range []struct {
		name      string
		row       []byte // that a record writes
		stage     string // to which that record has come
		wantTaken bool
	}{
		{"a prepared deletion", nil, "prepared", false},
		{"a decided deletion", nil, "decided", false},
		{"a deletion that is stored after the key was compared", nil, "stored", false},
		{"a prepared update", []byte("new"), "prepared", true},
		{"a decided update", []byte("new"), "decided", true},
	} {
		stored := new(versions)
		stored.Put("k", base.Version{Time: 1}, []byte("old"))
		table := NewTable(stored)
		load := preparedOf(20, blockOf([]base.Key{"j", "k"}, true, 0))
		table.CheckBlocks(load.Txn, load.Footprint, 100)
		write := preparedOf(10, rpc.Footprint{Items: []rpc.Item{{Key: "k", Mode: rpc.Write, Row: test.row}}})
		switch test.stage {
		case "prepared":
			table.Add(write)
		case "decided":
			table.Decide(table.Add(write), write.Time, func(*Prepared, base.Timestamp, [][]byte) {})
		case "stored":
			store(table, stored, write)
		}
		conflicts := table.Occupied(load.Txn, load.Footprint)
		isTaken := slices.ContainsFunc(conflicts, func(c rpc.Conflict) bool { return c.Outdated })
		if isTaken != test.wantTaken || len(conflicts) == 0 {
			t.Errorf("%s: the refusal names %v", test.name, conflicts)
		}
	}
}
