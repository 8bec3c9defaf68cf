// Package group commits the transactions that contend for rows, many in each round.
//
// A row that is read and then written can commit only once in a WAN round. So gateways ship the one-shot transactions
// that contend for rows to one node, whose executor commits them in groups (see kv.Groups):
//
//	members    a b c d e f g h i j k        each runs on the writes of all those before it
//	batches    [a][b c d e][f g h i][j k    one batch is being committed, while the next is open
//	groups     (a)(b d)(c e)(f g i)(h)      members that share no written row commit apart
//
// A group is one speculative footprint (group.go), so the commit rule and recovery know nothing of groups. Two
// executors at once would be slow, but right.
//
// A member (member.go) runs until one of its runs (run.go) joins the open batch (executor.go). seal.go divides that
// into groups and commits them. refusal.go deals with a group that is refused, and recall.go locks its rows.
//
// This package runs no statement and reads no range. Package txn does that for a Run, and takes a recall's locks.
package group

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/commit"
)

// Config is what an Executor needs.
type Config struct {
	Host      host.Host
	Clock     base.WitnessedClock
	Committer *commit.Committer
	Sizes     rpc.SizeLimits
	// NewLocker begins a recall's transaction, under an id unless that is zero. That calls moved, if it is not nil,
	// whenever one of its requests for locks comes nearer to its turn.
	NewLocker func(id base.TxnID, moved func()) Locker
	// Announce tells all nodes which keys this executor finds hot.
	Announce func([]base.Key)
	// Sealed, which may be nil, tells the simulator the owner of a group's prepares, and the order of its members.
	Sealed func(owner base.TxnID, runs []kv.FullTxn)
}

// Locker is the transaction by which a recall locks rows. It ends any deadlock that it is in by failing.
type Locker interface {
	// Do and Rollback are as in kv.Txn. Its locks are joint: see rpc.Item.
	Do(ctx context.Context, ops []kv.Op) error
	Rollback()
	// Share is as in kv.RowLocks.
	Share(ctx context.Context, keys []base.Key, policy kv.WaitPolicy, user kv.RowUser) (skipped map[base.Key]bool, err error)
	// Buffer returns the rows that its locks have shown.
	Buffer() *buffer.Set
	// Insist says whether it is to leave the failing to the youngest in a deadlock.
	Insist(bool)
}
