package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// madeUpLog is a range's log, and the rows that applying it would give.
type madeUpLog struct {
	t        *testing.T
	rand     *rand.Rand
	d        *directory.Descriptor
	commands []*state.Command
	rows     map[base.Key]string
	now      base.Timestamp
}

var madeUpKeys = []base.Key{"c", "g", "k", "n", "q", "t", "x"}

func (l *madeUpLog) commit() {
	key := madeUpKeys[l.rand.IntN(len(madeUpKeys))]
	if !l.d.Span.Contains(key) {
		return
	}
	l.now += 10
	l.rows[key] = fmt.Sprint("v", l.now)
	record := &state.PreparedTxn{Txn: txnAt(l.now), Time: l.now, Anchor: key}
	record.Items = []rpc.Item{{Key: key, Mode: rpc.Write, Row: []byte(l.rows[key])}}
	l.commands = append(l.commands,
		&state.Command{Kind: state.Prepare, Prepared: record}, &state.Command{Kind: state.Resolve, Txn: record.Txn, Time: l.now})
}

func (l *madeUpLog) split() {
	key := []base.Key{"e", "m", "o", "u"}[l.rand.IntN(4)]
	if !l.d.Span.Contains(key) {
		return
	}
	left, right := l.d.Next(), l.d.Next()
	left.Span.End, right.Span.Start, right.ID = key, key, base.RangeID(100+len(l.commands))
	l.d = left
	l.commands = append(l.commands, &state.Command{Kind: state.Split, Descriptors: []*directory.Descriptor{left, right}})
}

// mergeAll takes in all the keys on the right, each of which has been written meanwhile.
func (l *madeUpLog) mergeAll() {
	right := &directory.Descriptor{ID: 2, Generation: l.d.Generation, Span: base.Span{Start: l.d.Span.End, End: base.MaxKey}}
	if right.Span.Empty() {
		return
	}
	sender := newStill(l.t)
	l.now += 10
	for _, key := range madeUpKeys {
		if right.Span.Contains(key) {
			l.rows[key] = fmt.Sprint("v", l.now)
			sender.rows.Batch.Put(key, base.Version{Time: l.now}, []byte(l.rows[key]))
		}
	}
	sender.rows.Commit()
	l.d = l.d.Next()
	l.d.Span.End = base.MaxKey
	payload := &state.MergePayload{State: state.New(right), Rows: sender.exported(right.Span)}
	l.commands = append(l.commands, &state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{l.d}, MergePayload: payload})
}

// overrideAlone has the replica bid, as the only survivor, for long enough to give up on a snapshot.
func (w *still) overrideAlone(r *replica) {
	clear(w.peers.View.Peers)
	w.writeOffAllBut(0, 2)
	w.loop.Now += repair.SnapshotOverdue
	r.shard.repair.TickRecoveryBid(r.outside())
	w.loop.Now += repair.BidInterval
	r.shard.repair.TickRecoveryBid(r.outside())
	for _, kind := range []wire.Kind{wire.Claiming, wire.Consenting} {
		w.said(kind)
		for _, m := range w.sent {
			if m.Kind == kind {
				w.dispatch(w.cfg.Self, m)
			}
		}
	}
}

// The log begins with a merge that the replica cannot apply, as a newer range has some of its keys on this node. Every
// other key must end as applying the whole log would leave it, in the range or in a leftover.
func TestAnOverrideKeepsAllThatFollowsAStalledMerge(t *testing.T) {
	for seed := range uint64(60) {
		w := newStill(t)
		w.descriptor.Span.End = "m"
		log := &madeUpLog{t: t, rand: rand.New(rand.NewPCG(seed, 1)), d: w.descriptor, rows: map[base.Key]string{}}
		log.mergeAll()
		for range 12 {
			[]func(){log.commit, log.commit, log.commit, log.commit, log.split, log.mergeAll}[log.rand.IntN(6)]()
		}
		newer := &directory.Descriptor{ID: 3, Generation: 99, Span: base.Span{Start: []base.Key{"m", "p"}[seed%2], End: "s"}}
		r := w.follower(log.commands...)
		w.store.storage.Spans.Set(newer)
		r.raft.ForceCommit(r.log.LastIndex())
		w.overrideAlone(r)
		seized := w.receiver.Of(1)
		if seized == nil {
			t.Fatalf("seed %d: it still waits", seed)
		}
		want := ""
		for _, key := range slices.Sorted(maps.Keys(log.rows)) {
			if newer.Span.Contains(key) {
				continue
			}
			want += fmt.Sprintf("%s=%s ", key, log.rows[key])
			if !seized.State.Descriptor.Span.Contains(key) && len(w.store.storage.Spans.LeftWithin(base.Point(key))) == 0 {
				t.Errorf("seed %d: %q is neither in the range nor in a leftover", seed, key)
			}
		}
		if got := w.allRows(); got != want {
			t.Errorf("seed %d: it has %s\nand not %s", seed, got, want)
		}
	}
}
