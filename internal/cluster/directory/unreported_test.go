package directory

import (
	"slices"
	"testing"

	"regionfast/internal/base"
)

func TestANameStaysInTheGossipUntilItsEntriesAreSent(t *testing.T) {
	var d Directory
	d.Gossip([]base.NodeID{4})
	d.changes.Store(1)
	if _, names := d.Gossip(nil); !slices.Equal(names, []base.NodeID{4}) {
		t.Errorf("before the batch, the gossip names %v", names)
	}
	d.sent.Store(1)
	if _, names := d.Gossip(nil); len(names) > 0 {
		t.Errorf("after the batch, the gossip names %v", names)
	}
}

func TestANameOutlivesItsPublishersRun(t *testing.T) {
	d := Directory{sources: map[base.NodeID]*source{}}
	first, second := base.Process{Node: 1, Incarnation: 1}, base.Process{Node: 1, Incarnation: 2}
	d.Heard(first, 0, 4)
	d.Heard(second, 0)
	if old, now := d.Unreported(first), d.Unreported(second); !slices.Equal(old, []base.NodeID{4}) || len(now) > 0 {
		t.Errorf("the first run names %v, and the second %v", old, now)
	}
}
