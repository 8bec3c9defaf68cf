package replica

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// BenchmarkMerchant gives one row 20,000 payments a second, each with an entry, 2,000 reads of its balance and 125 of its
// last entries. It reports how much of a core the leaseholder's shard takes, by how late the outcomes come on average.
// One operation is a step of benchStep.
func BenchmarkMerchant(b *testing.B) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond} {
		b.Run(delay.String(), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			m := newBenchMerchant(b, int(delay/benchStep))
			for range 2*delay/benchStep + 200 {
				m.step()
			}
			m.firstNode, m.committed = 0, 0
			for b.Loop() {
				m.step()
			}
			seconds := (time.Duration(b.N) * benchStep).Seconds()
			b.ReportMetric(m.firstNode.Seconds()/seconds, "cores")
			b.ReportMetric(float64(m.committed)/seconds, "commits+reads/s")
		})
	}
}

type benchMerchant struct {
	*benchCluster
	account  base.Key
	steps    int
	outcomes map[int][]func() // by the step in which they are sent
}

func newBenchMerchant(b *testing.B, delaySteps int) *benchMerchant {
	m := &benchMerchant{benchCluster: newBenchCluster(b, 1), outcomes: map[int][]func(){}}
	m.account = m.ranges[0].Span.Start
	m.pay(rpc.Item{Key: m.account, Mode: rpc.Write, Row: row.Append(nil, balanceOf(1e12))})
	for range 8 * stepsOneWay {
		m.benchCluster.step(0)
	}
	m.putOff = func(send func()) {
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

func (m *benchMerchant) pay(items ...rpc.Item) {
	txn := base.TxnID{Time: m.latest() + base.Timestamp(m.lastID%1000), Gateway: base.Process{Node: leaderOf(0)}}
	q := rpc.Request{Kind: rpc.Prepare, Owner: txn, Txn: txn}
	q.Items = items
	m.request(&q, benchRequest{0, txn})
}

func (m *benchMerchant) step() {
	const payments, balances, stepsPerScan = 40, 4, 4
	m.steps++
	for range payments {
		entry := m.account + base.Key(fmt.Sprintf("/%024d", m.lastID))
		m.pay(rpc.Item{Key: m.account, Mode: rpc.Delta, Delta: &row.Delta{Adds: []row.Add{balanceOf(1)}}},
			rpc.Item{Key: entry, Mode: rpc.Write, Absent: true, Row: make([]byte, 16)})
	}
	for range balances {
		q := rpc.Request{Kind: rpc.Get, Time: m.latest()}
		q.Items = []rpc.Item{{Key: m.account}}
		m.request(&q, benchRequest{})
	}
	if m.steps%stepsPerScan == 0 {
		q := rpc.Request{Kind: rpc.Scan, Time: m.latest(), Flags: rpc.Reverse, Limit: 20}
		q.SpanItems = []rpc.SpanItem{{Span: base.Span{Start: m.account + "/", End: m.account + "0"}}}
		m.request(&q, benchRequest{})
	}
	for _, send := range m.outcomes[m.steps] {
		send()
	}
	delete(m.outcomes, m.steps)
	m.benchCluster.step(0)
}
