package peek

import (
	"slices"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// pendingWrite is one item of a record. A key's are kept in the order of their prepares.
type pendingWrite struct {
	*rpc.Item
	prepared *state.PreparedTxn
}

// writesByKey finds pending writes. Most ranges are only peeked at by key, and most indexes last for a peek or two. So
// the keys are put in order only once scans have spent about as much on looking through them all.
type writesByKey struct {
	writes  map[base.Key][]pendingWrite
	scans   int
	ordered *btree.Set[base.Key] // nil, or all the keys
}

const scansBeforeOrder = 16

func (w *writesByKey) add(record *state.PreparedTxn) {
	if w.writes == nil {
		w.writes = map[base.Key][]pendingWrite{}
	}
	room := make([]pendingWrite, len(record.Items)) // most keys have no other write
	for i := range record.Items {
		it := &record.Items[i]
		if !it.Writes() {
			continue
		}
		writes, known := w.writes[it.Key]
		if !known {
			writes = room[i : i : i+1]
		}
		if !known && w.ordered != nil {
			w.ordered.Insert(it.Key)
		}
		w.writes[it.Key] = append(writes, pendingWrite{it, record})
	}
}

func (w *writesByKey) remove(record *state.PreparedTxn) {
	for i := range record.Items {
		key := record.Items[i].Key
		writes := w.writes[key]
		switch at := slices.IndexFunc(writes, func(w pendingWrite) bool { return w.prepared == record }); {
		case at < 0:
		case len(writes) > 1: // it is near the front of a hot row's thousand
			copy(writes[1:], writes[:at])
			writes[0] = pendingWrite{}
			w.writes[key] = writes[1:]
		default:
			delete(w.writes, key)
			if w.ordered != nil {
				w.ordered.Delete(key)
			}
		}
	}
}

// keysIn returns the keys of a span that have pending writes, in the order of a scan, and no more than it could use.
func (w *writesByKey) keysIn(span base.Span, reverse bool) (keys []base.Key) {
	w.scans++
	if w.scans > scansBeforeOrder {
		return w.orderedKeysIn(span, reverse)
	}
	for key := range w.writes {
		if span.Contains(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	if reverse {
		slices.Reverse(keys)
	}
	return keys[:min(len(keys), rpc.MaxDigestedRows)]
}

func (w *writesByKey) orderedKeysIn(span base.Span, reverse bool) (keys []base.Key) {
	if w.ordered == nil {
		w.ordered = new(btree.Set[base.Key])
		for key := range w.writes {
			w.ordered.Insert(key)
		}
	}
	visit := func(key base.Key) bool {
		if !span.Contains(key) {
			return reverse && key == span.End
		}
		keys = append(keys, key)
		return len(keys) < rpc.MaxDigestedRows
	}
	if reverse {
		w.ordered.Descend(span.End, visit)
	} else {
		w.ordered.Ascend(span.Start, visit)
	}
	return keys
}
