package locks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// A scan waits while hundreds of writes are decided in any order. It must go on as soon as the last that it needs is
// known, and then see what a store that had them all would show.
func TestAScanAmongManyPendingWrites(t *testing.T) {
	const keys, at = 1500, 500
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		keyOf := func(i int) base.Key { return base.Key(fmt.Sprintf("%04d", i)) }
		var stored versions
		for _, i := range rng.Perm(keys)[:200] {
			stored.Put(keyOf(i), base.Version{Time: 1}, []byte("old"))
		}
		truth := slices.Clone(stored)
		table := NewTable(&stored)
		var pending []*Prepared
		latest := []int64{at, 2 * at, 100 * at}[seed%3]
		for _, i := range rng.Perm(keys)[:rng.IntN(keys)] {
			item := rpc.Item{Key: keyOf(i), Mode: rpc.Write}
			if rng.IntN(4) > 0 {
				item.Row = []byte("new")
			}
			record := preparedOf(base.Timestamp(2+rng.Int64N(latest)), rpc.Footprint{Items: []rpc.Item{item}})
			pending = append(pending, table.Add(record))
		}
		span := base.Span{Start: keyOf(rng.IntN(100)), End: keyOf(keys - rng.IntN(100))}
		middle := keyOf(keys / 2)
		part := rpc.Footprint{SpanItems: []rpc.SpanItem{
			{Span: base.Span{Start: span.Start, End: middle}}, {Span: base.Span{Start: middle, End: span.End}},
		}}
		if seed%2 == 1 {
			part.SpanItems = []rpc.SpanItem{{Span: span}}
		}
		blocks := func(p *Prepared) bool { return p.Time <= at && span.Contains(p.Items[0].Key) }

		decide := func(p *Prepared) {
			committedAt := p.Time * base.Timestamp(rng.IntN(3))
			if committedAt != 0 {
				truth.Put(p.Items[0].Key, base.Version{Time: committedAt}, p.Items[0].Row)
			}
			table.Decide(p, committedAt, func(*Prepared, base.Timestamp, [][]byte) {})
		}
		early := rng.IntN(len(pending)/2 + 1)
		for _, p := range pending[:early] {
			decide(p)
		}
		pending = pending[early:]

		var progress Progress
		for {
			readable, blocker := table.ReadableFrom(&progress, part, at)
			if readable == slices.ContainsFunc(pending, blocks) || !readable && (blocker.Decided() || !blocks(blocker)) {
				t.Fatalf("seed %d: with %d writes left, readable is %v", seed, len(pending), readable)
			}
			if readable {
				break
			}
			decide(pending[0])
			pending = pending[1:]
		}

		list := func(table *Table, progress *Progress, reverse bool, limit int) (rows []string) {
			table.ScanAfter(progress, span, row.TableFilter{}, at, reverse, func(key base.Key, row []byte, written base.Timestamp) bool {
				if row != nil {
					rows = append(rows, fmt.Sprint(key, row, written))
				}
				return len(rows) < limit
			})
			return rows
		}
		for i, limit := range []int{keys, keys, 1 + rng.IntN(50), 1 + rng.IntN(50)} {
			want := list(NewTable(&truth), new(Progress), i%2 == 0, limit)
			for _, from := range []*Progress{&progress, new(Progress)} {
				if got := list(table, from, i%2 == 0, limit); !slices.Equal(got, want) {
					t.Fatalf("seed %d: scanned %v, and not %v", seed, got, want)
				}
			}
		}
	}
}

func TestAScanPassesOverTheKeysThatCameWhileItWaited(t *testing.T) {
	const at = 10
	table := NewTable(new(versions))
	write := func(key int, time base.Timestamp) *Prepared {
		item := rpc.Item{Key: base.Key(fmt.Sprintf("%04d", key)), Mode: rpc.Write, Row: []byte("new")}
		return table.Add(preparedOf(time, rpc.Footprint{Items: []rpc.Item{item}}))
	}
	awaited := write(0, at)
	part := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Everything}}}
	var progress Progress
	table.ReadableFrom(&progress, part, at)
	for key := range 10 * keysPerReport {
		write(1+key, at+1)
	}
	table.Decide(awaited, at, func(*Prepared, base.Timestamp, [][]byte) {})
	if readable, _ := table.ReadableFrom(&progress, part, at); !readable {
		t.Fatal("it still waits")
	}
	var shown []base.Key
	table.ScanAfter(&progress, base.Everything, row.TableFilter{}, at, true, func(key base.Key, _ []byte, _ base.Timestamp) bool {
		shown = append(shown, key)
		return true
	})
	if !slices.Equal(shown, []base.Key{"0000"}) {
		t.Errorf("it looked at %v", shown)
	}
}
