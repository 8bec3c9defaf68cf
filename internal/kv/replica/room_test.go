package replica

import (
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/health"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

const testReserve = 64 << 20

// leaveFree gives the disks of some nodes so many bytes, which are fewer than the reserve.
func (w *still) leaveFree(free int64, nodes ...base.NodeID) {
	for _, node := range nodes {
		if node == w.cfg.Self.Node {
			w.cfg.Room = new(room.Ledger)
			w.cfg.Room.Measured(free, testReserve)
			w.store.SetRoom(free, testReserve)
			w.store.SetDiskFull(true)
			continue
		}
		peer := w.peers.View.Peers[node]
		peer.Gossip.Health.Conditions = []health.Condition{{Kind: health.DiskFull}, {Kind: health.ReserveSpent}}
		if free >= testReserve/2 {
			peer.Gossip.Health.Conditions = peer.Gossip.Health.Conditions[:1]
		}
		w.peers.View.Peers[node] = peer
	}
	w.peers.NoteFullDisks()
}

func TestAFullDiskKeepsRoomForADrop(t *testing.T) {
	deletion := func(bytes int) rpc.Item {
		return rpc.Item{Key: kv.FirstTableKey + base.Key(strings.Repeat("k", bytes)), Mode: rpc.Write}
	}
	row := func(key base.Key, bytes int) rpc.Item {
		return rpc.Item{Key: key, Mode: rpc.Write, Row: make([]byte, bytes)}
	}
	all := []base.NodeID{1, 2, 3}
	for name, c := range map[string]struct {
		free int64
		on   []base.NodeID
		item rpc.Item
		want rpc.Status
	}{
		"a large deletion, with most of the reserve": {60 << 20, all, deletion(1 << 20), rpc.OK},
		"one that would spend half of it":            {33 << 20, all, deletion(1 << 20), rpc.DiskFull},
		"one that the followers have no room for":    {20 << 20, []base.NodeID{1, 3}, deletion(1 << 20), rpc.DiskFull},
		"one that only the leader has no room for":   {20 << 20, []base.NodeID{2}, deletion(1 << 20), rpc.OK},
		"a small deletion":                           {20 << 20, all, deletion(100), rpc.OK},
		"a small deletion, at the last bytes":        {8 << 20, all, deletion(100), rpc.DiskFull},
		"the catalog, at the last bytes":             {1 << 20, all, row(kv.FirstSQLKey, 0), rpc.OK},
		"a row":                                      {60 << 20, all, row(kv.FirstTableKey, 0), rpc.DiskFull},
	} {
		w := newStill(t)
		w.serving()
		w.leaveFree(c.free, c.on...)
		part := rpc.Footprint{Items: []rpc.Item{c.item}}
		reply := w.call(rpc.Request{Kind: rpc.Prepare, Txn: firstTxn, Owner: firstTxn, Footprint: part})
		if reply == nil || reply.Status != c.want {
			t.Errorf("%s: the answer is %+v", name, reply)
		}
	}
}

func TestAFullFollowerIsSentNoDeletions(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.leaveFree(60<<20, 3)
	part := rpc.Footprint{Items: []rpc.Item{{Key: kv.FirstTableKey, Mode: rpc.Write}}}
	w.ask(rpc.Request{Kind: rpc.Prepare, Txn: firstTxn, Owner: firstTxn, Footprint: part})
	if !l.follower(w.member(3)).lagging || l.follower(w.member(1)).lagging {
		t.Error("it is not the full follower alone that is held back")
	}
}

func TestAFullDiskIsNotSpentOnACopyOfTheNewestLog(t *testing.T) {
	w := newStill(t)
	w.serving()
	for i := range base.Timestamp(10) {
		w.commit(txnAt(firstTxn.Time+i), base.Key(strings.Repeat("k", 50_000+int(i))))
	}
	w.leaveFree(60<<20, 2)
	before := w.cfg.Log.Bytes()
	w.unpinLog(1, 0)
	if grown := w.cfg.Log.Bytes() - before; grown > 0 {
		t.Errorf("a log of %d bytes has grown by %d", before, grown)
	}
}

func TestSmallDeletionsCannotFillTheFollowersEither(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	for range 2 {
		w.leaveFree(20<<20, 1, 3)
		taken := 0
		for taken < 20<<20 && l.claimDisk(room.Deleting, 1<<10) {
			taken += 1 << 10
		}
		w.leaveFree(60<<20, 1, 3)
		if taken != maxLateDeletions || !l.claimDisk(room.Deleting, 1<<10) {
			t.Fatalf("%d bytes were taken, or none are once there is room", taken)
		}
	}
}
