package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// table is a node that reads three rows at a time.
type table map[base.Key]string

func (db table) ask(_ context.Context, q message) (reply message, _ error) {
	for _, row := range q.rows {
		db[row.key] = string(row.value)
	}
	if q.op != opRead {
		return reply, nil
	}
	reply.spans = []base.Span{{}}
	for _, key := range slices.Sorted(maps.Keys(db)) {
		if q.spans[0].Contains(key) && reply.page.rows < 3 {
			if reply.page.add(key, append([]byte{}, db[key]...)); reply.page.rows == 3 {
				reply.spans[0] = base.Span{Start: key.Next(), End: q.spans[0].End}
			}
		}
	}
	return reply, nil
}

func TestWorkThatEndsEarlyIsTakenUpWhereItStopped(t *testing.T) {
	a, err := Open(t.Context(), t.TempDir(), true)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	finish := func(db table, q message) (files []File, requests int) {
		for ; len(q.spans) > 0; requests++ {
			reply, err := worker{db.ask, a, 0}.do(t.Context(), q)
			if err != nil {
				t.Fatal(err)
			}
			files, q.spans = append(files, slices.Concat(reply.files...)...), reply.spans
		}
		return files, requests
	}
	db, random := table{}, rand.New(rand.NewPCG(1, 2))
	var chain [][]File
	for round := range 4 {
		before := maps.Clone(db)
		for range 30 {
			key := base.Key(fmt.Sprintf("%c%d", 'a'+random.IntN(5), random.IntN(8)))
			if db[key] = string(slices.Repeat([]byte{byte(round)}, random.IntN(3)*batchBytes/8)); random.IntN(3) == 0 {
				delete(db, key)
			}
		}
		files, copies := finish(db, message{op: opCopy, files: chain, spans: []base.Span{{Start: "a", End: "c"}, {Start: "c", End: "z"}}})
		chain = append([][]File{files}, chain...)
		restored := table{}
		if _, loads := finish(restored, message{op: opLoad, files: chain, spans: []base.Span{{Start: "a", End: "z"}}}); copies < 3 || loads < 2 {
			t.Fatalf("round %d took only %d and %d requests", round, copies, loads)
		}
		if !maps.Equal(restored, db) {
			t.Fatalf("round %d restored %q, and not %q", round, slices.Sorted(maps.Keys(restored)), slices.Sorted(maps.Keys(db)))
		}
		changed := len(db)
		for key, was := range before {
			if now, there := db[key]; !there {
				changed++
			} else if now == was {
				changed--
			}
		}
		if stored, _ := (&Manifest{Files: files}).Size(); stored != int64(changed) {
			t.Errorf("round %d changed %d rows, and stored %d", round, changed, stored)
		}
	}
}

func TestFileThatOnlyTheNodeSeesIsNoticed(t *testing.T) {
	nodes, _ := Open(t.Context(), t.TempDir(), true)
	commands, _ := Open(t.Context(), t.TempDir(), true)
	w := fileWriter{archive: nodes, folder: folderOf(1)}
	ok(t, w.add(t.Context(), pair{"k", nil}))
	_, err := w.finish(t.Context())
	if f := w.files[0]; err != nil || nodes.shared(t.Context(), f) != nil || commands.shared(t.Context(), f) == nil {
		t.Fatal(err, nodes.shared(t.Context(), f), commands.shared(t.Context(), f))
	}
}

func TestARangeThatHasMostOfASmallDatabaseIsSharedAmongTheWorkers(t *testing.T) {
	f := newFragile(t)
	f.db.DivideEvery(3)
	keyOf := func(i int) base.Key { return kv.FirstTableKey + base.Key(fmt.Sprintf("%03d", i)) }
	for i := range 300 {
		f.put(keyOf(i), "row")
	}
	began, err := f.ask(t.Context(), message{op: opBegin})
	ok(t, err)
	began.ranges = []rangeInfo{
		{span: base.Span{Start: tableKeys.Start, End: keyOf(10)}, bytes: fileBytes},
		{span: base.Span{Start: keyOf(10), End: tableKeys.End}, bytes: 60 * fileBytes},
	}
	parts, err := cutLargest(t.Context(), f.ask, began, 4)
	ok(t, err)
	next := tableKeys.Start
	for _, part := range parts {
		if part.span.Start != next || part.bytes > 5*fileBytes {
			t.Fatalf("after %q come %d bytes in %v", next, part.bytes, part.span)
		}
		next = part.span.End
	}
	if next != tableKeys.End {
		t.Errorf("the parts end at %q", next)
	}
}
