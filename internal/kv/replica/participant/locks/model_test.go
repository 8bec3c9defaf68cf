package locks

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// versions is storage as a list.
type versions []version

type version struct {
	key base.Key
	base.Version
	row []byte
}

func (*versions) PutTrail(base.Key, base.Version, string) {}

func (vs *versions) Put(key base.Key, v base.Version, row []byte) {
	*vs = append(*vs, version{key, v, row})
}

func (vs *versions) Get(key base.Key, at base.Timestamp) (row []byte, newest base.Version) {
	for _, v := range *vs {
		if v.key == key && v.Time <= at && v.Compare(newest) > 0 {
			row, newest = v.row, v.Version
		}
	}
	return row, newest
}

func (vs *versions) Before(key base.Key, bound base.Version) []byte {
	below := slices.DeleteFunc(slices.Clone(*vs), func(v version) bool { return v.Compare(bound) >= 0 })
	row, _ := below.Get(key, bound.Time)
	return row
}

func (vs *versions) Scan(span base.Span, _ row.TableFilter, at base.Timestamp, reverse bool, fn Visitor) {
	var keys []base.Key
	for _, v := range *vs {
		keys = append(keys, v.key)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for i := range keys {
		if reverse {
			i = len(keys) - 1 - i
		}
		if row, v := vs.Get(keys[i], at); span.Contains(keys[i]) && row != nil && !fn(keys[i], row, v) {
			return
		}
	}
}

func (vs *versions) ChangedAfter(spans []base.Span, only row.TableFilter, t base.Timestamp) bool {
	return slices.ContainsFunc(*vs, func(v version) bool {
		return v.Time > t && only.Holds(v.key) &&
			slices.ContainsFunc(spans, func(span base.Span) bool { return span.Contains(v.key) })
	})
}

var keys = []base.Key{"a", "b", "c"}

func number(column row.Column, n int64) row.Field {
	return row.Field{Column: column, Kind: row.Integer, Int: n}
}

// model is a leaseholder that keeps losing its lease, with the plain truth beside it: the committed
// transactions, run one by one in order of timestamp.
type model struct {
	*testing.T
	rng       *rand.Rand
	stored    versions
	applied   state.State
	log       []*state.Command // proposed
	table     *Table
	pending   map[base.TxnID]*Prepared
	maxServed base.Timestamp

	outcomes  map[base.TxnID]base.Timestamp
	committed []*state.PreparedTxn // with Time the commit's
	seen      []version            // what was read
	found     []version            // and by Before
	admitted  int
}

func (m *model) item(key base.Key) rpc.Item {
	it := rpc.Item{Key: key, Mode: rpc.Delta, Delta: &row.Delta{}}
	switch amount, roll := m.rng.Int64N(15)-7, m.rng.IntN(20); {
	case roll < 12: // within 0 and 20
		it.Delta.Adds = []row.Add{number(1, amount)}
		it.Delta.Tests = []row.Test{{Comparison: row.Above, Operand: number(1, -amount-1)}, {Comparison: row.AtMost, Operand: number(1, 20-amount)}}
		if roll == 0 {
			it.Delta.Tests = append(it.Delta.Tests, row.Test{Comparison: row.Same, Operand: number(2, 0)})
		} else if roll == 1 {
			it.Delta.Sets = []row.Field{number(2, amount&1)}
		}
	case roll < 14:
		it.Delta.Tests = []row.Test{{Comparison: row.Comparison(m.rng.IntN(4)), Operand: number(1, 10+amount)}}
	case roll < 15:
		it = rpc.Item{Key: key, Mode: rpc.Exists}
	case roll < 16:
		it = rpc.Item{Key: key, Mode: rpc.Read, ReadAt: m.maxServed}
	case roll < 17 && amount < 0:
		it = rpc.Item{Key: key, Mode: rpc.Write}
	default:
		it = rpc.Item{Key: key, Mode: rpc.Write, Absent: roll > 17, Row: row.Append(row.Append(nil, number(1, 8+amount)), number(2, 0))}
	}
	return it
}

func (m *model) prepare(id base.TxnID) {
	r := &state.PreparedTxn{Txn: id, Owner: id}
	for _, key := range keys {
		if m.rng.IntN(2) == 0 {
			r.Items = append(r.Items, m.item(key))
		}
	}
	if m.rng.IntN(30) == 0 {
		r.SpanItems = []rpc.SpanItem{{Span: base.Span{Start: "b", End: "d"}, ReadAt: m.maxServed}}
	}
	m.table.Requeue()
	r.Time = m.maxServed + 1
	ahead := m.rng.IntN(2) == 0 // so later records may go below it
	if ahead {
		r.Time += base.Timestamp(m.rng.IntN(8))
	}
	if m.table.Admit(r) == rpc.OK {
		m.pending[id] = m.table.Add(r)
		if !ahead {
			m.maxServed = r.Time
		}
		m.log = append(m.log, &state.Command{Kind: state.Prepare, Prepared: r})
		m.admitted++
	}
}

func (m *model) decide(r *state.PreparedTxn) {
	at, known := m.outcomes[r.Txn]
	if !known && m.rng.IntN(4) > 0 {
		at = r.Time + base.Timestamp(m.rng.IntN(6)) // another range's timestamp may be higher
		committed := *r
		committed.Time, m.committed = at, append(m.committed, &committed)
	}
	if m.outcomes[r.Txn], m.maxServed = at, max(m.maxServed, at); at == 0 {
		m.log = append(m.log, &state.Command{Kind: state.Resolve, Txn: r.Txn})
	}
	m.table.Decide(m.pending[r.Txn], at, func(p *Prepared, at base.Timestamp, rows [][]byte) {
		m.log = append(m.log, &state.Command{Kind: state.Resolve, Txn: p.Txn, Time: at, Folded: rows})
	})
}

func (m *model) applyOne() {
	c := m.log[0]
	if m.log = m.log[1:]; c.Kind == state.Prepare {
		m.applied.Prepare(c.Prepared)
	} else {
		m.applied.Resolve(c, &m.stored)
		m.table.Remove(m.pending[c.Txn])
		delete(m.pending, c.Txn)
	}
}

func (m *model) undecided() []*state.PreparedTxn {
	return slices.DeleteFunc(m.applied.SortedRecords(), func(r *state.PreparedTxn) bool { return m.pending[r.Txn].Decided() })
}

func (m *model) read() {
	for _, key := range keys {
		m.table.Get(key, base.MaxTimestamp) // as for a hint, which works out results that a later outcome spoils
	}
	at := m.maxServed - base.Timestamp(m.rng.IntN(8))
	if !m.table.Readable(rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Everything}}}, at) {
		return
	}
	scanned := map[base.Key][]byte{}
	m.table.Scan(base.Everything, row.TableFilter{}, at, at%2 == 0, func(key base.Key, row []byte, _ base.Timestamp) bool {
		scanned[key] = row
		return true
	})
	for _, key := range keys {
		row, _ := m.table.Get(key, at)
		m.seen = append(m.seen, version{key, base.Version{Time: at}, row}, version{key, base.Version{Time: at}, scanned[key]})
		between := base.Version{Time: at, Txn: base.TxnID{Time: 500_000}} // some of those that commit at once
		m.found = append(m.found, version{key, between, m.table.Before(key, between)})
	}
}

func (m *model) check() {
	slices.SortFunc(m.committed, func(a, b *state.PreparedTxn) int {
		return base.Version{Time: a.Time, Txn: a.Txn}.Compare(base.Version{Time: b.Time, Txn: b.Txn})
	})
	var truth versions
	for _, r := range m.committed {
		for _, s := range r.SpanItems {
			if truth.ChangedAfter([]base.Span{s.Span}, s.Only, s.ReadAt) {
				m.Fatalf("%v committed over a span that had changed", r.Txn)
			}
		}
		for _, it := range r.Items {
			old, v := truth.Get(it.Key, base.MaxTimestamp)
			if it.ReadAt != 0 && v.Time > it.ReadAt || it.Absent && old != nil || it.Mode == rpc.Exists && old == nil || it.Mode == rpc.Delta && !it.Delta.Fits(old) {
				m.Fatalf("%v committed, but %+v does not hold of %v", r.Txn, it, old)
			}
			if it.Mode == rpc.Delta {
				it.Row = it.Delta.Apply(old)
			}
			if it.Writes() {
				truth.Put(it.Key, base.Version{Time: r.Time, Txn: r.Txn}, it.Row)
			}
		}
	}
	for _, key := range keys {
		row, _ := m.stored.Get(key, base.MaxTimestamp)
		m.seen = append(m.seen, version{key, base.Version{Time: base.MaxTimestamp}, row})
	}
	for _, read := range m.found {
		if want := truth.Before(read.key, read.Version); !bytes.Equal(read.row, want) {
			m.Fatalf("%s before %v was read as %v, but was %v", read.key, read.Version, read.row, want)
		}
	}
	for _, read := range m.seen {
		if want, _ := truth.Get(read.key, read.Time); !bytes.Equal(read.row, want) {
			m.Fatalf("%s at %d was read as %v, but was %v", read.key, read.Time, read.row, want)
		}
	}
}

func TestResultIsThatOfTimestampOrder(t *testing.T) {
	slowtest.Skip(t)
	admitted := 0
	for seed := range uint64(3000) {
		m := &model{T: t, rng: rand.New(rand.NewPCG(seed, 0)), maxServed: 10, pending: map[base.TxnID]*Prepared{}, outcomes: map[base.TxnID]base.Timestamp{}}
		m.table = NewTable(&m.stored)
		for step := range 300 {
			switch roll, undecided := m.rng.IntN(100), m.undecided(); {
			case roll < 30:
				m.prepare(base.TxnID{Time: base.Timestamp(m.rng.IntN(1000)*1000 + step)})
			case roll < 50 && len(undecided) > 0:
				m.decide(undecided[m.rng.IntN(len(undecided))])
			case roll < 90 && len(m.log) > 0:
				m.applyOne()
			case roll < 99:
				m.read()
			default: // a new leader has only what was applied
				m.log, m.table = nil, NewTable(&m.stored)
				for _, r := range m.applied.SortedRecords() {
					m.pending[r.Txn] = m.table.Add(r)
				}
			}
		}
		for len(m.log) > 0 || m.applied.Records.Len() > 0 {
			if len(m.log) > 0 {
				m.applyOne()
			} else {
				m.decide(m.undecided()[0])
			}
		}
		if m.check(); m.table.keyStates.count != 0 {
			t.Fatalf("seed %d: %d slots are left", seed, m.table.keyStates.count)
		}
		admitted += m.admitted
	}
	if admitted < 50_000 {
		t.Fatalf("only %d prepares were admitted, which shows little", admitted)
	}
}
