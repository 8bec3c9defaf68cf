package history

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Order is the committed transactions, run one by one. A place in it is how many of them have run.
type Order struct {
	txns   []*Txn
	keys   btree.Set[base.Key] // every one that was written
	writes map[base.Key][]write
}

type write struct {
	place int // the first at which it shows
	row   []byte
	steps [][]byte // every row that the transaction has written to the key, in order
}

// Place returns the place after every commit at or below a timestamp.
func (o *Order) Place(at base.Timestamp) int {
	return sort.Search(len(o.txns), func(i int) bool { return o.txns[i].Version.Time > at })
}

// PlaceOfReserved is Place for a read by a gateway's transaction that has a reservation. That transaction's own commit
// has the very timestamp of its reads, and comes after all others that have it.
func (o *Order) PlaceOfReserved(at base.Timestamp, gateway base.Process) int {
	place := o.Place(at)
	if place == 0 {
		return 0
	} else if last := o.txns[place-1].Version; last.Time == at && last.Txn.Time > at && last.Txn.Gateway == gateway {
		return place - 1
	}
	return place
}

// Rows returns the rows of a span at a place, in order.
func (o *Order) Rows(span base.Span, place int) []kv.Pair { return o.view(place).scan(span) }

// Row returns one row at a place.
func (o *Order) Row(key base.Key, place int) []byte {
	writes := o.writes[key]
	if n := sort.Search(len(writes), func(i int) bool { return writes[i].place > place }); n > 0 {
		return writes[n-1].row
	}
	return nil
}

// Near describes the last writers of a key before a place, and the next one.
func (o *Order) Near(key base.Key, place int) (text string) {
	writes := o.writes[key]
	n := sort.Search(len(writes), func(i int) bool { return writes[i].place > place })
	for _, w := range writes[max(n-3, 0):min(n+1, len(writes))] {
		text += fmt.Sprintf("\nfrom place %d, %q is %s, by %v", w.place, key, Show(w.row), o.txns[w.place-1])
	}
	return text
}

// add runs a transaction after all the others.
func (o *Order) add(t *Txn) error {
	v := o.view(len(o.txns))
	if i, truth := v.run(t.Steps); i >= 0 {
		return fmt.Errorf("in timestamp order, step %d meets %s in %v%s", i, truth, t, o.Near(t.Steps[i].Key, v.place))
	}
	o.txns = append(o.txns, t)
	steps := map[base.Key][][]byte{}
	for _, p := range v.log {
		steps[p.Key] = append(steps[p.Key], p.Row)
	}
	for key, row := range v.own {
		o.keys.Insert(key)
		o.writes[key] = append(o.writes[key], write{len(o.txns), row, steps[key]})
	}
	return nil
}

// view is what a transaction sees: the rows at a place, under its own writes.
type view struct {
	*Order
	place      int
	own, saved map[base.Key][]byte
	log        []kv.Pair // its writes, in order
	savedLog   int
}

func (o *Order) view(place int) *view { return &view{Order: o, place: place} }

func (v *view) get(key base.Key) []byte {
	if row, ok := v.own[key]; ok {
		return row
	}
	return v.Row(key, v.place)
}

func (v *view) put(key base.Key, row []byte) {
	if v.own == nil {
		v.own = map[base.Key][]byte{}
	}
	v.own[key] = row
	v.log = append(v.log, kv.Pair{Key: key, Row: row})
}

func (v *view) scan(span base.Span) (rows []kv.Pair) {
	keys := slices.Collect(maps.Keys(v.own))
	v.keys.Ascend(span.Start, func(key base.Key) bool {
		if key < span.End {
			keys = append(keys, key)
		}
		return key < span.End
	})
	if len(v.own) > 0 {
		slices.Sort(keys)
		keys = slices.Compact(keys)
	}
	for _, key := range keys {
		if row := v.get(key); row != nil && span.Contains(key) {
			rows = append(rows, kv.Pair{Key: key, Row: row})
		}
	}
	return rows
}

// run returns the first step whose result is not as recorded, with what it should have seen, or -1.
func (v *view) run(steps []Step) (wrong int, truth string) {
	for i := range steps {
		s := &steps[i]
		row := v.get(s.Key)
		right := true
		switch s.Kind {
		case Get, Lock, Plan:
			right = Same(row, s.Row)
		case Put:
			v.put(s.Key, s.Row)
		case Change:
			right = s.Change.Fits(row) == s.Done
			if !s.Done { // the reason decides which error SQL gives
				right = right && (row == nil) == (s.Row == nil) && (row == nil || s.Change.FirstFailure(row) == s.Change.FirstFailure(s.Row))
			} else if right && s.Change.Writes() {
				v.put(s.Key, s.Change.Apply(row))
				right = s.After == nil || *s.After == nil || Same(*s.After, v.get(s.Key))
			}
		case Scan:
			if rows := v.scan(s.Span); !SameRows(rows, s.Rows) {
				return i, ShowAll(rows)
			}
		case Total:
			truth := Tally{Column: s.Column, Least: s.Least}
			for _, span := range s.Spans {
				for _, p := range v.scan(span) {
					truth.Add(p.Row)
				}
			}
			if truth.Count != s.Count || truth.Sum != s.Sum {
				return i, fmt.Sprintf("%d rows with a sum of %d", truth.Count, truth.Sum)
			}
		case Savepoint:
			v.saved = maps.Clone(v.own)
			v.savedLog = len(v.log)
		case RollbackTo:
			v.own = maps.Clone(v.saved)
			v.log = v.log[:v.savedLog]
		}
		if !right {
			return i, Show(row)
		}
	}
	return -1, ""
}

// Same reports whether two rows are equal, or both missing.
func Same(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// SameRows reports whether two lists have the same keys and rows.
func SameRows(a, b []kv.Pair) bool {
	return slices.EqualFunc(a, b, func(a, b kv.Pair) bool { return a.Key == b.Key && Same(a.Row, b.Row) })
}

// Changes returns every write in commit order. Members of a group share a version, and the last one's row counts.
func (o *Order) Changes() (changes []kv.Change) {
	for key, writes := range o.writes {
		var previous []byte
		for i, w := range writes {
			version := o.txns[w.place-1].Version
			if i+1 < len(writes) && o.txns[writes[i+1].place-1].Version == version {
				continue
			}
			changes = append(changes, kv.Change{Key: key, Version: version, Row: w.row, Previous: previous})
			previous = w.row
		}
	}
	slices.SortFunc(changes, kv.CommitOrder)
	return changes
}

// Steps returns every row that one commit has written to a key, in order: those of all its members, if it is a group's.
func (o *Order) Steps(key base.Key, version base.Version) (rows [][]byte) {
	writes := o.writes[key]
	versionAt := func(i int) base.Version { return o.txns[writes[i].place-1].Version }
	i := sort.Search(len(writes), func(i int) bool { return versionAt(i).Compare(version) >= 0 })
	for ; i < len(writes) && versionAt(i) == version; i++ {
		rows = append(rows, writes[i].steps...)
	}
	return rows
}
