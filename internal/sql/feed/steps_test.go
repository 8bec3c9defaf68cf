package feed

import (
	"bytes"
	"runtime"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Such a transaction is small, so nothing refuses it, and every node that a consumer turned to would have to decode it.
func TestManyAdditionsToAWideRowAreNotAllInMemoryAtOnce(t *testing.T) {
	const additions, width = 200, 1 << 20
	count, text := &catalog.Column{ID: 1, Name: "count"}, &catalog.Column{ID: 2, Name: "text"}
	count.SetType(types.Int8)
	text.SetType(types.Text)
	table := &catalog.Table{Columns: []*catalog.Column{count, text}, Primary: new(catalog.Index)}
	table.ID = catalog.FirstUserID
	table = catalog.Get[*catalog.Table](catalog.NewReplayed().With(table), table.ID)
	d := new(decoder)
	d.follow([]published{{Table: table, operations: catalog.AllOperations}})

	counted := func(n int) row.Field { return row.Field{Column: count.ID, Kind: row.Integer, Int: int64(n)} }
	rowOf := func(n int) []byte {
		wide := row.Field{Column: text.ID, Kind: row.Opaque, Bytes: bytes.Repeat([]byte("x"), width)}
		return row.Append(row.Append(nil, counted(n)), wide)
	}
	var earlier []kv.StepWrite
	for n := 1; n < additions; n++ {
		earlier = append(earlier, kv.StepWrite{Step: kv.Step(n), Delta: &row.Delta{Adds: []row.Add{counted(n)}}})
	}
	commit := []kv.Change{{Key: table.Primary.Span().Start, Previous: rowOf(0), Row: rowOf(additions),
		Trail: kv.NewTrail(earlier, kv.LastStep, 0)}}

	before := liveHeap()
	steps, err := kv.InSteps(commit)
	if err != nil {
		t.Fatal(err)
	}
	events, err := d.decodeSteps(steps)
	if err != nil || len(events) != additions {
		t.Fatalf("got %d events and %v", len(events), err)
	}
	if grown := liveHeap() - before; grown > 10*width {
		t.Errorf("the events take %d MiB", grown>>20)
	}
	for i, e := range events {
		if e = e.withRows(); e.old[0].Int() != int64(i) || e.new[0].Int() != int64(i+1) {
			t.Fatalf("update %d is from %d to %d", i, e.old[0].Int(), e.new[0].Int())
		}
	}
}
