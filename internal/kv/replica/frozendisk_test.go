package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
)

func TestAFollowerWithAFrozenDiskStopsTakingEntries(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	w.store.disk.syncingSince.Store(int64(stillNow - 2*stalledAfter))
	appendOne := func() {
		last := r.log.Last()
		entry := raftpb.Entry{Term: 2, Index: last.Index + 1, Data: make([]byte, 1<<20)}
		w.hearRaft(1, raftpb.Message{
			Type: raftpb.MsgApp, Term: 2, Index: last.Index, LogTerm: last.Term, Entries: []raftpb.Entry{entry},
		})
	}
	for range 2 * maxStalledBytes >> 20 {
		appendOne()
	}
	if held := w.cfg.Log.Buffered(); held > maxStalledBytes+2<<20 {
		t.Fatalf("it holds %d MiB for its disk", held>>20)
	}
	w.store.disk.syncingSince.Store(0)
	before := r.log.LastIndex()
	appendOne()
	if r.log.LastIndex() == before {
		t.Error("it takes no entries once its disk works again")
	}
}

func TestAShardThatWaitsForItsDiskQueuesOnlySoMuch(t *testing.T) {
	w := newStill(t)
	w.busySince.Store(int64(stillNow - 2*stalledAfter))
	for range 2 * maxStalledBytes >> 20 {
		w.store.Receive(base.Process{Node: 1}, w.port, make([]byte, 1<<20))
	}
	if held := len(w.inbox); held > maxStalledBytes>>20+1 {
		t.Errorf("it holds %d MiB of messages", held)
	}
}
