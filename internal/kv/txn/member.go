package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/waits"
)

// This file is the transactions that work for the node's executor: the runs of its members, and its recalls.

// beginRun starts a run of a shipped transaction.
func (c *Coordinator) beginRun(m *group.Member, options kv.Options) *Txn {
	both := new(struct { // one allocation, and no room for a run in other transactions
		txn Txn
		run group.Run
	})
	t := &both.txn
	t.begin(c, options)
	t.member = &both.run
	t.member.Begin(m, t, &t.buf, &t.options)
	return t
}

// CommitInGroup is as in group.Transaction.
func (t *Txn) CommitInGroup(ctx context.Context) error {
	if !t.member.MayJoin() {
		return &kv.LostSpeculation{}
	}
	if _, err := t.speculates(ctx); err != nil {
		return err
	} else if t.buf.Peeks.Rows == 0 && t.buf.NeedsNoPrepare(t.mode.Assumes()) {
		return t.outwaitDraws(ctx)
	}
	if !t.member.Serial() {
		// It waits here, alone, for a range that has no leaseholder or no room. Its group will wait for neither.
		err := t.awaitRoomForPrepares(ctx)
		t.returnCredits()
		if err != nil {
			return err
		}
	}
	return t.member.Join(ctx, t.claims.behind)
}

// peekAsMember finds the rows of some entries: among the writes of earlier members, or else as the replicas have them.
func (t *Txn) peekAsMember(ctx context.Context, entries []*buffer.Entry) error {
	if t.member.Rehearsing() { // any rows will do, and a large run is not to keep the executor busy
		return t.peekAtReplicas(ctx, entries)
	}
	var unknown []*buffer.Entry
	for _, e := range entries {
		stored, found, err := t.member.LookUp(e)
		if err != nil {
			return err
		}
		if !found {
			unknown = append(unknown, e)
		} else if err := t.notePeeked(e, rpc.Row{Row: stored}); err != nil {
			return err
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	t.member.BeginFetch()
	if err := t.peekAtReplicas(ctx, unknown); err != nil {
		return err
	}
	return t.member.EndFetch(unknown)
}

// useKeyAsMember reads the idempotency key like any row, so that a repeat fails alone, and not with its whole group.
func (t *Txn) useKeyAsMember(ctx context.Context, key base.Key, value []byte) error {
	ops := []kv.Op{{Kind: kv.Get, Key: key}}
	if err := t.Do(ctx, ops); err != nil {
		return err
	} else if ops[0].Row != nil {
		return kv.KeyUsed(ops[0].Row, value)
	}
	t.Put(key, value)
	return nil
}

// recallTxn is a transaction as a group.Locker.
type recallTxn struct{ *Txn }

func (c *Coordinator) beginRecall(id base.TxnID, moved func()) group.Locker {
	return recallTxn{&Txn{c: c, owner: id, recalls: true, locks: lockState{onQueueMoved: moved}}}
}

func (r recallTxn) Buffer() *buffer.Set { return &r.buf }

func (r recallTxn) Insist(insists bool) { r.locks.insists = insists }

// Lockers is kv.Cluster.Lockers. Members of a group take no locks of their own, so each is shown with the waits of
// the recall that it waits for.
func (c *Coordinator) Lockers() []kv.Locker {
	standsFor := map[*waits.Vertex][]uint32{}
	for locker, sessions := range c.executor.RecallSessions() {
		if recall, begun := locker.(recallTxn); begun {
			standsFor[&recall.locks.vertex] = sessions
		}
	}
	return c.waits.Lockers(standsFor)
}
