package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// This file lets a test play a gateway on node 1.

func txnAt(t base.Timestamp) base.TxnID { return base.TxnID{Time: t, Gateway: base.Process{Node: 1}} }

func writeOf(keys ...base.Key) (part rpc.Footprint) {
	for _, key := range keys {
		part.Items = append(part.Items, rpc.Item{Key: key, Mode: rpc.Write, Row: []byte{}})
	}
	return part
}

// serving returns a leader whose lease reaches an hour ahead.
func (w *still) serving() *leader {
	l := w.leading()
	w.supportAll(l)
	return l
}

func (w *still) supportAll(l *leader) {
	for _, f := range l.followers {
		f.epoch = 5
		w.support(f.id.Node(), liveness.Support{Epoch: f.epoch, Until: stillTime + base.Timestamp(stillNow)})
	}
	w.cfg.Running = func(base.Process) bool { return true }
	w.cfg.Abandoned = func(*state.PreparedTxn, bool) {}
}

// placeGatewayElsewhere puts node 1 in another region, whose gateways are told directly of what is stored.
func (w *still) placeGatewayElsewhere() {
	w.peers.Cluster = placement.NewCluster([]placement.Node{{ID: 1, Region: "elsewhere"}, {ID: 2}, {ID: 3}})
}

func (w *still) support(from base.NodeID, support liveness.Support) {
	peer := w.peers.View.Peers[from]
	peer.Received = support
	w.peers.View.Peers[from] = peer
}

// ask sends a request to range 1, and returns its id.
func (w *still) ask(q rpc.Request) uint64 {
	w.lastRequest++
	q.ID, q.Range = w.lastRequest, 1
	q.Term = w.replicas[1].term()
	w.request(&participant.Request{Request: q, From: base.Process{Node: 1}, Arrived: w.loop.Now})
	w.settle()
	return q.ID
}

// answerTo ends the turn, and returns the answer to a request, or nil if there is none yet.
func (w *still) answerTo(id uint64) *rpc.Reply {
	w.settle()
	w.flush()
	i := slices.IndexFunc(w.replies, func(r rpc.Reply) bool { return r.ID == id && r.Status != rpc.Stored })
	if i < 0 {
		return nil
	}
	return &w.replies[i]
}

// replicateAll commits whatever the leader has proposed.
func (w *still) replicateAll() {
	l := w.replicas[1].lead
	l.proposeDeferred()
	w.settle()
	w.sync()
	for _, f := range slices.Clone(l.followers) {
		w.acknowledge(f.id.Node(), l.r.raft.LastProposed())
	}
}

// call is ask and answerTo, with time between them for the log to commit.
func (w *still) call(q rpc.Request) *rpc.Reply {
	id := w.ask(q)
	w.replicateAll()
	return w.answerTo(id)
}

// mustPrepare returns the timestamp of an attempt's record.
func (w *still) mustPrepare(id base.TxnID, part rpc.Footprint) base.Timestamp {
	reply := w.call(rpc.Request{Kind: rpc.Prepare, Txn: id, Owner: id, Footprint: part})
	assert.That(reply != nil && reply.Status == rpc.OK, "the prepare has the answer %+v", reply)
	return reply.Time
}

// commit writes a row.
func (w *still) commit(id base.TxnID, key base.Key) {
	at := w.mustPrepare(id, writeOf(key))
	w.call(rpc.Request{Kind: rpc.Resolve, Txn: id, Time: at, Footprint: writeOf(key)})
}

// collected reports whether a read at a timestamp would be refused as too old.
func (st *Store) collected(at base.Timestamp) bool { return at < st.storage.GC.Threshold() }

// hasAttempt reports whether the leader has admitted an attempt.
func (l *leader) hasAttempt(id base.TxnID) bool {
	return l.txns.AnyAttempt(func(other base.TxnID) bool { return other == id })
}

// moveClock sets the cluster's time to so long after stillTime.
func (w *still) moveClock(ahead time.Duration) {
	w.cfg.Clock = stillClock{ahead: base.Timestamp(ahead)}
}
