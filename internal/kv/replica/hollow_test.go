package replica

import (
	"testing"

	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

// An inventory would take such keys for served, and no empty range would start there.
func TestAnOverrideFreesKeysThatWaitForALostNodesSnapshot(t *testing.T) {
	waits := map[string]func(w *still){
		"half a snapshot": func(w *still) { w.chunk(state.New(w.descriptor), wire.SnapshotChunk{}) },
		"a wiped replica": func(w *still) { w.start().wipe(keepNothing) },
	}
	for name, wait := range waits {
		w := newStill(t)
		wait(w)
		clear(w.peers.View.Peers)
		w.loop.Now += 2 * transfer.SnapshotSilence
		w.writeOffAllBut(0, 2)
		if w.store.storage.Spans.Owner("a") == 0 {
			t.Fatalf("%s holds no keys", name)
		}
		w.repair.DropHollow()
		if w.store.storage.Spans.Owner("a") != 0 {
			t.Errorf("%s still holds its keys", name)
		}
	}
}
