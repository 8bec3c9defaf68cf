package replica

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

var benchMarking = flag.Bool("marking", false, "whether Go's collector marks all through BenchmarkMerchant, or never")

// BenchmarkMerchant gives one row so many payments a second from 50 gateways, each with an entry. A tenth as many read its
// balance, and one in 160 its last entries. It reports the CPU for a payment at the leaseholder and at a follower, by the
// rate and by how late the outcomes come on average. One operation is a step of benchStep.
func BenchmarkMerchant(b *testing.B) {
	for _, load := range []struct {
		rate  int
		delay time.Duration
	}{{10_000, 80 * time.Millisecond}, {40_000, 80 * time.Millisecond}, {20_000, 1500 * time.Millisecond}} {
		b.Run(fmt.Sprint(load.rate, "/", load.delay), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			useHugePages()
			m := newBenchMerchant(b, load.rate, load.delay)
			for range 2*load.delay/benchStep + 200 {
				m.step()
			}
			runtime.KeepAlive(bytes.Repeat([]byte{1}, 1<<30)) // a node's heap has been touched before
			runtime.GC()
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			if *benchMarking {
				keepMarking(b)
			}
			m.firstNode, m.otherNodes, m.committed = 0, 0, 0
			for b.Loop() {
				m.step()
			}
			payments := float64(b.N * m.paymentsPerStep)
			b.ReportMetric(float64(m.firstNode.Microseconds())/payments, "leader-µs")
			b.ReportMetric(float64(m.otherNodes.Microseconds())/payments/(benchNodes-1), "follower-µs")
			b.ReportMetric(float64(m.committed)/payments, "answers/payment")
		})
	}
}

// keepMarking has one collection follow another until the benchmark ends. A long list makes each mark last.
func keepMarking(b *testing.B) {
	type link struct{ next *link }
	var list *link
	for range 20_000_000 {
		list = &link{list}
	}
	done := make(chan struct{})
	b.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for b.Context().Err() == nil {
			runtime.GC()
		}
		runtime.KeepAlive(list)
	}()
}

type benchMerchant struct {
	*benchCluster
	account         base.Key
	paymentsPerStep int
	steps, payments int
	outcomes        map[int][]func() // by the step in which they are sent
}

func newBenchMerchant(b *testing.B, rate int, delay time.Duration) *benchMerchant {
	m := &benchMerchant{benchCluster: newBenchCluster(b, 1), outcomes: map[int][]func(){}}
	m.account = m.ranges[0].Span.Start
	m.paymentsPerStep = rate / int(time.Second/benchStep)
	m.prepareFor(m.newTxn(), rpc.Item{Key: m.account, Mode: rpc.Write, Row: row.Append(nil, balanceOf(1e12))})
	for range 8 * stepsOneWay {
		m.benchCluster.step(0)
	}
	delaySteps := int(delay / benchStep)
	m.putOff = func(outcome *rpc.Request, send func()) {
		outcome.Time += base.Timestamp(m.random.Int64N(int64(30 * time.Millisecond))) // the payer's record may be later
		at := m.steps + 1 + delaySteps/2 + m.random.IntN(delaySteps)
		m.outcomes[at] = append(m.outcomes[at], send)
	}
	return m
}

func balanceOf(cents int64) row.Field { return row.Field{Column: 1, Kind: row.Integer, Int: cents} }

func (m *benchMerchant) latest() base.Timestamp {
	now, _ := benchClock{cluster: m.benchCluster}.Now()
	return now.Latest
}

// newTxn returns an attempt that has just arrived from one of the five regions.
func (m *benchMerchant) newTxn() base.TxnID {
	oneWay := [benchNodes]time.Duration{0, 15 * time.Millisecond, 32 * time.Millisecond, 38 * time.Millisecond, 45 * time.Millisecond}
	gateway := m.random.IntN(50)
	began := m.latest().Add(-oneWay[gateway%benchNodes] - time.Duration(m.random.Int64N(int64(3*benchStep))))
	return base.TxnID{Time: began, Gateway: base.Process{Node: base.NodeID(1 + gateway)}}
}

func (m *benchMerchant) prepareFor(txn base.TxnID, items ...rpc.Item) {
	q := rpc.Request{Kind: rpc.Prepare, Owner: txn, Txn: txn, Anchor: m.account + "~"}
	q.Items = items
	m.request(&q, benchRequest{0, txn})
}

func (m *benchMerchant) pay() {
	txn := m.newTxn()
	credit := row.Delta{Adds: []row.Add{balanceOf(1)}, Tests: []row.Test{
		{Comparison: row.AtMost, Operand: balanceOf(math.MaxInt64 - 1)}, {Comparison: row.AtLeast, Operand: balanceOf(-1)},
	}}
	entry := m.account + base.Key(fmt.Sprintf("/%019d%08d", txn.Time, m.lastID))
	m.prepareFor(txn, rpc.Item{Key: m.account, Mode: rpc.Delta, Delta: &credit},
		rpc.Item{Key: entry, Mode: rpc.Write, Absent: true, Row: make([]byte, 16)})
	m.payments++
	if m.payments%10 == 0 {
		q := rpc.Request{Kind: rpc.Get, Time: m.latest()}
		q.Items = []rpc.Item{{Key: m.account}}
		m.request(&q, benchRequest{})
	}
	if m.payments%160 == 0 {
		q := rpc.Request{Kind: rpc.Scan, Time: m.latest(), Flags: rpc.Reverse, Limit: 20}
		q.SpanItems = []rpc.SpanItem{{Span: base.Span{Start: m.account + "/", End: m.account + "0"}}}
		m.request(&q, benchRequest{})
	}
}

func (m *benchMerchant) step() {
	m.steps++
	for range m.paymentsPerStep {
		m.pay()
	}
	for _, send := range m.outcomes[m.steps] {
		send()
	}
	delete(m.outcomes, m.steps)
	m.benchCluster.step(0)
}
