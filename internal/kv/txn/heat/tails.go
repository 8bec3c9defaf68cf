package heat

import (
	"slices"
	"sync"

	"regionfast/internal/base"
)

const (
	// maxTails is how many indexes are remembered for one table, and maxLocked for how many tables.
	maxTails, maxLocked = 6, 1024
	// Each insert earns an index so many looks, up to maxLooks. So at least half of the looks are of use.
	looksPerInsert, maxLooks = 2, 1024
)

// Tails is the indexes at whose ends transactions insert, for each table that they have last taken a lock in. The zero
// value knows of none. It is safe for concurrent use.
type Tails struct {
	mu    sync.Mutex
	after map[base.Key][]tail
}

type tail struct {
	base.Span // from the latest key that was inserted
	looks     int
}

// tableOf returns a prefix that the keys of a table share. If two tables have the same one, that only wastes looks.
func tableOf(key base.Key) base.Key {
	if key < "\xf0" {
		return key[:min(len(key), 1)]
	}
	return key[:min(len(key), 3)]
}

// Note follows an insert at the start of a span, which reaches to the end of its index.
func (t *Tails) Note(locked base.Key, inserted base.Span) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.after == nil || len(t.after) >= maxLocked {
		t.after = map[base.Key][]tail{}
	}
	inserted.Start = Shortened(inserted.Start).Clone()
	tails := t.after[tableOf(locked)]
	if i := slices.IndexFunc(tails, func(known tail) bool { return known.End == inserted.End }); i >= 0 {
		tails[i] = tail{inserted, min(tails[i].looks+looksPerInsert, maxLooks)}
	} else if len(tails) < maxTails {
		t.after[tableOf(locked).Clone()] = append(tails, tail{inserted, looksPerInsert})
	}
}

// After returns the spans in which a transaction that locks a key is likely to insert next.
func (t *Tails) After(locked base.Key) (spans []base.Span) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tails := t.after[tableOf(locked)]
	for i := range tails {
		tails[i].looks--
		spans = append(spans, tails[i].Span)
	}
	if left := slices.DeleteFunc(tails, func(known tail) bool { return known.looks == 0 }); len(left) < len(tails) {
		t.after[tableOf(locked).Clone()] = left
	}
	return spans
}
