package participant

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// merchant is one account that is paid at each step, and is read meanwhile. Outcomes come out of order, as they do from
// five regions.
type merchant struct {
	payments // for the store

	leader Participant
	rng    *rand.Rand
	delay  int                   // the mean number of steps from a prepare to its outcome, and from there to the log
	due    map[int][]func()      // by step
	asked  map[uint64]rpc.Status // the reads that have no answer yet, with the one that they should get

	storeScans int
}

func newMerchant(delay int) *merchant {
	m := &merchant{rng: rand.New(rand.NewPCG(1, 0)), delay: delay, due: map[int][]func(){}, asked: map[uint64]rpc.Status{}}
	m.account = row.Append(nil, bigint(1e12))
	m.leaseEnd = base.MaxTimestamp
	m.server = NewServer(m, m)
	holder := lease.NewHolder(0)
	m.leader = New(m.server, m, &holder, state.New(&directory.Descriptor{Span: base.Everything}), 1)
	m.leader.Start(nil)
	for range 4 * delay {
		m.step()
	}
	return m
}

func (m *merchant) clock() base.Timestamp { return base.Timestamp(10 * m.count) }

func (m *merchant) step() {
	m.count++
	m.now += 200 * time.Microsecond
	txn := base.TxnID{Time: m.clock()}
	items := rpc.Footprint{Items: []rpc.Item{
		{Key: "m", Mode: rpc.Delta, Delta: &row.Delta{Adds: []row.Add{bigint(1)}}},
		{Key: base.Key(fmt.Sprintf("m/%024d", m.count)), Mode: rpc.Write, Absent: true, Row: m.account},
	}}
	m.leader.Serve(&Request{Request: rpc.Request{Kind: rpc.Prepare, Txn: txn, Owner: txn, Footprint: items}})
	m.leader.OnPrepared(txn)
	m.after(m.delay/2+m.rng.IntN(m.delay), func() {
		m.leader.Serve(&Request{Request: rpc.Request{Kind: rpc.Resolve, Txn: txn, Time: txn.Time + 5, Footprint: items}})
	})
	for _, do := range m.due[m.count] {
		do()
	}
	delete(m.due, m.count)
	m.server.ResumeWoken()
	m.server.ServeSlices()
}

func (m *merchant) after(steps int, do func()) {
	m.due[m.count+steps] = append(m.due[m.count+steps], do)
}

func (m *merchant) ask(request rpc.Request, want rpc.Status) {
	m.requests++
	request.ID = m.requests
	m.asked[request.ID] = want
	m.leader.Serve(&Request{Request: request})
}

func (m *merchant) askForBalance() {
	balance := rpc.Footprint{Items: []rpc.Item{{Key: "m"}}}
	m.ask(rpc.Request{Kind: rpc.Get, Time: m.clock() + 6, Footprint: balance}, rpc.OK)
}

func (m *merchant) askForLastEntries() {
	entries := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: "m/", End: "m0"}}}}
	m.ask(rpc.Request{Kind: rpc.Scan, Time: m.clock() + 6, Flags: rpc.Reverse, Limit: 20, Footprint: entries}, rpc.OK)
}

// repeatPayment sends a payment again whose key is taken.
func (m *merchant) repeatPayment() {
	txn := base.TxnID{Time: m.clock() + 1}
	items := rpc.Footprint{Items: []rpc.Item{
		{Key: "key", Mode: rpc.Write, Absent: true, Row: m.account},
		{Key: "m", Mode: rpc.Delta, Delta: &row.Delta{Adds: []row.Add{bigint(1)}}},
	}}
	m.ask(rpc.Request{Kind: rpc.Prepare, Txn: txn, Owner: txn, Flags: rpc.ShowFailed, Footprint: items}, rpc.Unmet)
}

func (m *merchant) Propose(state.Command) {}

func (m *merchant) ProposeSoon(command state.Command) {
	m.after(m.delay, func() {
		m.leader.state.Outcomes.Set(command.Txn, command.Time)
		m.leader.OnResolved(command.Txn)
		m.leader.state.Outcomes.Take(command.Txn)
	})
}

func (m *merchant) Reply(_ base.NodeID, reply rpc.Reply) {
	if reply.Status != m.asked[reply.ID] {
		panic(fmt.Sprint("a request has status ", reply.Status))
	}
	delete(m.asked, reply.ID)
}

func (m *merchant) Scan(base.Span, row.TableFilter, base.Timestamp, bool, func(base.Key, []byte, base.Version) bool) {
	m.storeScans++
}

// BenchmarkHotRow times 64 payments, with the reads that the ledger benchmark makes beside them. At 50,000 transfers a
// second, 500 steps are 100 ms.
func BenchmarkHotRow(b *testing.B) {
	reads := []struct {
		name  string
		every int
		ask   func(*merchant)
	}{
		{"alone", 1, func(*merchant) {}},
		{"balance", 4, (*merchant).askForBalance},
		{"entries", 64, (*merchant).askForLastEntries},
		{"repeats", 16, (*merchant).repeatPayment},
	}
	for _, read := range reads {
		for _, delay := range []int{500, 2500} {
			b.Run(fmt.Sprint(read.name, "/", delay), func(b *testing.B) {
				m := newMerchant(delay)
				run := func(steps int) {
					for range steps {
						m.step()
						if m.count%read.every == 0 {
							read.ask(m)
						}
					}
				}
				run(2 * delay)
				m.storeScans = 0
				for b.Loop() {
					run(64)
				}
				b.ReportMetric(float64(m.storeScans)/float64(b.N), "scans/op")
			})
		}
	}
}

func TestTheLastEntriesOfAHotRowTakeFewScansOfTheStore(t *testing.T) {
	m := newMerchant(500)
	m.askForLastEntries()
	for range 2 * m.delay {
		m.step()
	}
	if len(m.asked) > 0 || m.storeScans > 2 {
		t.Errorf("%d reads are left, after %d scans of the store", len(m.asked), m.storeScans)
	}
}

func TestAnOutcomeLooksAtNoParkedRead(t *testing.T) {
	m := newMerchant(500)
	m.askForBalance()
	for _, a := range m.leader.attempts.All() {
		clear(a.readers) // so a look at it panics
	}
	m.abort(base.TxnID{Time: m.clock() + 1})
	m.leader.Wake()
	m.server.ResumeWoken()
	if m.leader.Parked() != 1 || len(m.leader.parked) > 0 {
		t.Errorf("%d requests wait, and each outcome looks at %d", m.leader.Parked(), len(m.leader.parked))
	}
}

func TestAnAbortDropsAPrepareThatIsParkedAmongReads(t *testing.T) {
	for wakes := range 3 {
		m := newMerchant(500)
		m.askForBalance()
		m.leaseEnd = 0
		m.repeatPayment()
		for range wakes {
			m.leader.Wake()
			m.server.ResumeWoken()
		}
		before := m.leader.Parked()
		m.abort(base.TxnID{Time: m.clock() + 1})
		if after := m.leader.Parked(); before != 2 || after != 1 {
			t.Errorf("after %d wakes, the abort left %d of %d parked requests, want 1 of 2", wakes, after, before)
		}
	}
}

func (m *merchant) abort(txn base.TxnID) {
	m.ask(rpc.Request{Kind: rpc.Resolve, Txn: txn, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "m"}}}}, rpc.OK)
}
