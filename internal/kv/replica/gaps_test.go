package replica

import (
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
)

// Node 3 led a range that has been merged into one on the lost nodes. This node has heard neither of that, nor that
// node 3 gave the lease up. Both say again and again that they hold no keys.
func TestAnOverrideFillsAGapDespiteOldNewsOfALease(t *testing.T) {
	fills := func(leased bool) bool {
		w := newStill(t)
		w.cfg.Running = func(base.Process) bool { return true }
		w.cluster = placement.NewCluster(nil)
		w.cfg.Directory.Learn(&directory.Entry{Descriptor: w.descriptor, Leased: leased, Publisher: base.Process{Node: 3}})
		o := w.loseTheOthers()
		o.survivors = []base.NodeID{2, 3}
		w.inventory = inventory{order: o}
		for range 10 {
			w.inventory.waiting = []base.NodeID{2, 3}
			for _, node := range o.survivors {
				w.onInventoried(node, &message{Body: codec.Append(nil, &stock{})})
			}
		}
		return w.store.spans.owner("a") != 0
	}
	if !fills(false) {
		t.Fatal("it fills no gap even where it knows of no lease")
	}
	var symptom error
	if !fills(true) {
		symptom = errors.New("the keys still have no range")
	}
	knownbug.Expect(t, "recover-old-lease", symptom)
}
