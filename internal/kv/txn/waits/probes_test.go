package waits

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// loneNode is a host whose time stands still, and which keeps its messages to itself until they are delivered.
type loneNode struct {
	host.Host
	host.Signal
	sent [][]byte
}

func (*loneNode) Now() time.Duration { return time.Hour }
func (*loneNode) Notify()            {}

func (n *loneNode) Send(_ base.NodeID, _ host.Class, _ host.Port, message []byte) {
	n.sent = append(n.sent, slices.Clone(message))
}

// A node takes a session's lost advisory lock again in the background, while that session may be waiting for a row.
func TestADeadlockIsFoundAfterASessionHasHadTwoWaitsAtOnce(t *testing.T) {
	node := &loneNode{}
	g := New(Config{Host: node, Network: node})
	begin := func(at base.Timestamp, session uint32) *Vertex {
		v := new(Vertex)
		g.Add(v, base.TxnID{Time: at}, &kv.Options{Session: session}, node)
		return v
	}
	waitsFor := func(waiter, holder *Vertex) {
		waiter.SetEdges(rpc.Footprint{Items: []rpc.Item{{Key: "k"}}}, []base.TxnID{holder.owner}, rpc.Abort)
		for ; len(node.sent) > 0; node.sent = node.sent[1:] {
			g.Receive(base.Process{}, node.sent[0])
		}
	}
	rival, statement, relock := begin(1, 1), begin(2, 2), begin(3, 2)
	waitsFor(statement, rival)
	waitsFor(relock, rival)
	relock.StopWaiting()
	for range 2 { // each leaseholder repeats its answer
		waitsFor(rival, relock)
		waitsFor(statement, rival)
	}
	if verdict := statement.Verdict(); verdict != kv.ErrDeadlock {
		t.Fatalf("the verdict is %v", verdict)
	}
}
