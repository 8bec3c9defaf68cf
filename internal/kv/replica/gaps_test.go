package replica

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/wire"
)

// heldLink keeps the messages that a directory sends, until they are delivered.
type heldLink struct{ messages [][]byte }

func (l *heldLink) Send(_ base.NodeID, _ host.Class, _ host.Port, message []byte) {
	l.messages = append(l.messages, message)
}

func (l *heldLink) deliver(from base.Process, to *directory.Directory) {
	for _, message := range l.messages {
		to.Receive(from, message)
	}
	l.messages = nil
}

// takeInventory runs a round in which every survivor gives the same answer.
func (w *still) takeInventory(o *repair.Order, stock repair.Stock) {
	w.repair.TakeInventory(o)
	assert.That(w.said(wire.InventoryRequest), "no round has begun")
	answer := &wire.Message{Nonce: w.sent[len(w.sent)-1].Nonce, Body: codec.Append(nil, &stock)}
	for _, node := range o.Survivors {
		w.repair.OnInventoried(node, answer)
	}
}

// Node 3 led a range that has been merged into one on the lost nodes. This node has heard neither of that, nor that
// node 3 gave the lease up. Both say again and again that they hold no keys.
func TestAnOverrideFillsAGapDespiteOldNewsOfALease(t *testing.T) {
	fills := func(merged, answers bool) bool {
		w := newStill(t)
		w.cfg.Running = func(base.Process) bool { return true }
		w.peers.Cluster = placement.NewCluster(nil)
		var out, back heldLink
		holder := base.Process{Node: 3, Incarnation: 1}
		nobody := func() []base.NodeID { return nil } // gets its batches
		theirs := directory.New(directory.Config{
			Self: holder, Host: host.Machine{}, Network: &back, Nodes: nobody,
			Routes: func() directory.Routes { return directory.Routes{} },
		})
		ours := directory.New(directory.Config{Self: w.cfg.Self, Host: w, Network: &out, Learned: func(*directory.Entry) {}})
		w.cfg.Directory = ours
		exchange := func() {
			out.deliver(w.cfg.Self, theirs)
			back.deliver(holder, ours)
		}
		w.descriptor.Span.Start = "m"
		ours.Learn(theirs.Publish(directory.Entry{Descriptor: w.descriptor, Leased: true}))
		if merged {
			theirs.Publish(directory.Entry{Descriptor: w.descriptor})
			both := &directory.Descriptor{ID: 2, Generation: 9, Span: base.Everything}
			theirs.Learn(&directory.Entry{Descriptor: both, Leased: true, Publisher: base.Process{Node: 1}})
		}
		theirs.Start(t.Context())
		for theirs.Published() == 0 {
			time.Sleep(time.Millisecond)
		}
		ours.Heard(holder, theirs.Published())
		exchange()

		o := w.loseTheOthers()
		o.Survivors = []base.NodeID{2, 3}
		for range 10 {
			w.takeInventory(o, repair.Stock{})
			if answers {
				exchange()
			}
		}
		return w.store.storage.Spans.Owner("p") != 0
	}
	if !fills(true, true) {
		t.Error("the keys still have no range")
	}
	if fills(false, true) {
		t.Error("it fills a gap where a node still says that it has a lease")
	}
	if fills(true, false) {
		t.Error("it fills a gap before the former leaseholder has answered")
	}
}
