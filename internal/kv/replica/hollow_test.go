package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
)

// An inventory would take such keys for served, and no empty range would start there.
func TestAnOverrideFreesKeysThatWaitForALostNodesSnapshot(t *testing.T) {
	waits := map[string]func(w *still){
		"half a snapshot": func(w *still) { w.chunk(state.New(w.descriptor), snapshotChunk{}) },
		"a wiped replica": func(w *still) { w.start().wipe(keepNothing) },
	}
	for name, wait := range waits {
		w := newStill(t)
		wait(w)
		clear(w.view.Peers)
		w.now += 2 * snapshotSilence
		w.store.unsafeRecovery.Store(&unsafeRecovery{survivors: []base.NodeID{2}, until: w.now + unsafeRecoveryTTL})
		if w.store.spans.owner("a") == 0 {
			t.Fatalf("%s holds no keys", name)
		}
		w.dropHollow()
		if w.store.spans.owner("a") != 0 {
			t.Errorf("%s still holds its keys", name)
		}
	}
}
