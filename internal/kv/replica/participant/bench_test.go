package participant

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// payments takes debits, each with two inserts, through the leaseholders of some ranges. The log and the store cost
// nothing, and a step follows its predecessor after inFlight others.
type payments struct {
	script // for all that does not vary

	account  []byte
	ranges   []Participant
	slots    [4 * inFlight]payment
	count    int
	answered int
}

const inFlight = 500

type payment struct {
	leader           *Participant
	items            []rpc.Item
	prepare, resolve Request
	at               base.Timestamp
}

// newPayments draws each payment's account from so many in each range.
func newPayments(ranges, accounts int, field func(cents int64) row.Field) *payments {
	w := &payments{account: row.Append(nil, field(1e12)), ranges: make([]Participant, ranges)}
	w.leaseEnd = base.MaxTimestamp
	w.server = NewServer(w, w)
	for i := range w.ranges {
		holder := lease.NewHolder(0)
		w.ranges[i] = New(w.server, w, &holder, state.New(&directory.Descriptor{Span: base.Everything}), 1)
		w.ranges[i].Start(nil)
	}
	rng := rand.New(rand.NewPCG(1, 0))
	for i := range w.slots {
		account := base.Key(fmt.Sprintf("t%08d", rng.IntN(accounts)))
		transfer := base.Key(fmt.Sprintf("/2/%016x", rng.Uint64()))
		debit := &row.Delta{
			Adds: []row.Add{field(-1234)}, Tests: []row.Test{{Comparison: row.AtLeast, Operand: field(1234)}},
		}
		w.slots[i].leader = &w.ranges[rng.IntN(ranges)]
		w.slots[i].items = []rpc.Item{
			{Key: account, Mode: rpc.Delta, Delta: debit},
			{Key: account + base.Key(fmt.Sprintf("/1/%024d", i)), Mode: rpc.Write, Absent: true, Row: w.account},
			{Key: account + transfer, Mode: rpc.Write, Absent: true, Row: w.account},
		}
	}
	for range 2 * len(w.slots) {
		w.step()
	}
	return w
}

func (w *payments) slot(n int) *payment { return &w.slots[n%len(w.slots)] }

// step begins one payment, and moves three others on.
func (w *payments) step() {
	w.count++
	p := w.slot(w.count)
	txn := base.TxnID{Time: base.Timestamp(w.count)}
	p.prepare = Request{Request: rpc.Request{Kind: rpc.Prepare, Txn: txn, Owner: txn}}
	p.prepare.Items = p.items
	p.leader.Serve(&p.prepare)
	if w.count <= 3*inFlight {
		p.leader.OnPrepared(txn)
	} else {
		p = w.slot(w.count - inFlight)
		p.leader.OnPrepared(p.prepare.Txn)
	}
	if w.count > 2*inFlight {
		p = w.slot(w.count - 2*inFlight)
		p.resolve = Request{Request: rpc.Request{Kind: rpc.Resolve, Txn: p.prepare.Txn, Time: p.at}}
		p.resolve.Items = p.items
		p.leader.Serve(&p.resolve)
	}
	if w.count > 3*inFlight {
		p = w.slot(w.count - 3*inFlight)
		p.leader.state.Outcomes.Set(p.prepare.Txn, p.at)
		p.leader.OnResolved(p.prepare.Txn)
		p.leader.state.Outcomes.Take(p.prepare.Txn)
	}
}

func (w *payments) Propose(command state.Command) { w.slot(w.count).at = command.Prepared.Time }
func (w *payments) ProposeSoon(state.Command)     {}
func (w *payments) AcknowledgeLater(*Request)     { w.answered++ }

func (w *payments) Reply(_ base.NodeID, reply rpc.Reply) {
	if reply.Status != rpc.OK {
		panic(fmt.Sprint("a payment has status ", reply.Status))
	}
}

func (w *payments) Get(key base.Key, _ base.Timestamp) ([]byte, base.Version) {
	if strings.Contains(string(key), "/") {
		return nil, base.Version{}
	}
	return w.account, base.Version{Time: 1}
}

func (w *payments) Before(base.Key, base.Version) []byte { panic("not asked") }

func (w *payments) Scan(base.Span, row.TableFilter, base.Timestamp, bool, func(base.Key, []byte, base.Version) bool) {
	panic("not asked")
}

func (w *payments) ChangedAfter([]base.Span, row.TableFilter, base.Timestamp) bool {
	panic("not asked")
}

func bigint(cents int64) row.Field { return row.Field{Column: 1, Kind: row.Integer, Int: cents} }

func numeric(cents int64) row.Field {
	text := fmt.Appendf(nil, "%d.%02d", cents/100, max(cents, -cents)%100)
	return row.Field{Column: 1, Kind: row.Decimal, Bytes: text}
}

var paymentShapes = []struct {
	name             string
	ranges, accounts int
	field            func(int64) row.Field
}{
	{"quiet ranges", 10_000, 100, bigint},
	{"quiet ranges, numeric", 10_000, 100, numeric},
	{"one hot row", 1, 1, bigint},
	{"one hot row, numeric", 1, 1, numeric},
}

func BenchmarkPayment(b *testing.B) {
	for _, shape := range paymentShapes {
		b.Run(shape.name, func(b *testing.B) {
			w := newPayments(shape.ranges, shape.accounts, shape.field)
			b.ReportAllocs()
			for b.Loop() {
				w.step()
			}
			if w.answered != w.count-3*inFlight {
				b.Fatalf("%d of %d payments were finished", w.answered, w.count)
			}
		})
	}
}

func TestAPaymentAllocatesOnlyItsAttemptAndItsNewRow(t *testing.T) {
	for _, ranges := range []int{1, 1000} {
		w := newPayments(ranges, ranges, bigint)
		if allocations := testing.AllocsPerRun(1000, w.step); allocations > 2 {
			t.Errorf("among %d ranges a payment takes %v allocations", ranges, allocations)
		}
	}
}
