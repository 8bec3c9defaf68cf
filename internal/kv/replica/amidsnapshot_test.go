package replica

import (
	"testing"

	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// The follower's log ends with a write of "a", which it does not know to be committed. The row has long been deleted, and
// the sender has collected that deletion. The follower hears of the commit between two chunks.
func TestARowThatIsAppliedAmidASnapshotDoesNotOutliveItsDeletion(t *testing.T) {
	w := newStill(t)
	r := w.follower(
		&state.Command{Kind: state.Prepare, Prepared: &state.PreparedTxn{Txn: firstTxn, Time: 1, Footprint: writeOf("a")}},
		&state.Command{Kind: state.Resolve, Txn: firstTxn, Time: 1},
	)
	later := state.New(w.descriptor)
	later.Applied, later.AppliedTerm = 50, 2
	send := func(nonce uint64, between func()) {
		for _, m := range twoChunks(t, later) {
			m.Nonce, m.Chunk.GCThreshold = nonce, 5
			w.hear(1, m)
			between()
		}
	}
	send(1, func() {
		news := wire.Message{Kind: wire.Committed}
		news.LogTerm, news.Index = 2, r.log.LastIndex()
		w.hear(1, news)
	})
	if r.state.LastWrite != 1 {
		t.Fatal("it has not applied the write")
	}
	if !r.gone {
		send(2, func() {})
	}
	w.rows.Commit()
	if !r.gone {
		t.Error("it takes no snapshot")
	} else if row, _ := w.rows.Get("a", stillTime); row != nil {
		t.Error("the deleted row is back")
	}
}
