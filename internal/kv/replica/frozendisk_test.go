package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/kv/replica/config"
)

func TestAFollowerWithAFrozenDiskStopsTakingEntries(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	w.store.syncer.Begin(stillNow - 2*config.StalledAfter)
	appendOne := func() {
		last := r.log.Last()
		entry := raftpb.Entry{Term: 2, Index: last.Index + 1, Data: make([]byte, 1<<20)}
		w.hearRaft(1, raftpb.Message{
			Type: raftpb.MsgApp, Term: 2, Index: last.Index, LogTerm: last.Term, Entries: []raftpb.Entry{entry},
		})
	}
	for range 2 * config.MaxStalledBytes >> 20 {
		appendOne()
	}
	if held := w.cfg.Log.Buffered(); held > config.MaxStalledBytes+2<<20 {
		t.Fatalf("it holds %d MiB for its disk", held>>20)
	}
	w.store.syncer.End(0)
	before := r.log.LastIndex()
	appendOne()
	if r.log.LastIndex() == before {
		t.Error("it takes no entries once its disk works again")
	}
}
