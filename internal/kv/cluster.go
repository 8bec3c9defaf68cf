package kv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/cluster/health"
)

// Cluster is what SQL's placement functions and views need. It is safe for concurrent use.
type Cluster interface {
	// Split starts a range at each key, never to be merged away by itself. A call costs a few trips
	// however many keys it has, so callers collect a statement's keys.
	Split(ctx context.Context, keys []base.Key) error
	// Divide is Split for ranges that may be merged away again.
	Divide(ctx context.Context, keys []base.Key) error
	// Unpin takes back a Split: the ranges that start at the keys may be merged away again.
	Unpin(ctx context.Context, keys []base.Key) error
	// SetHome splits at both ends of the span, and keeps its leases in a region. It fails with
	// ErrUnknownRegion.
	SetHome(ctx context.Context, span base.Span, region string) error
	// Discard drops the rows, splits and homes of a span that has not been used after a timestamp, and never will be.
	// Changes then fails if it is asked about the span from before that timestamp.
	Discard(ctx context.Context, span base.Span, lastUsed base.Timestamp) error
	// RaiseBarrier has the ranges of a span turn away every catalog that was read before a timestamp, as WriteBuffer.SetBarrier
	// does, but holds nobody up. When it returns, any new snapshot has all that such catalogs will ever write there.
	RaiseBarrier(ctx context.Context, span base.Span, before base.Timestamp) error
	// Changes reads what has been committed between two timestamps, the later of which some transaction has had for
	// its snapshot. It is cheapest when that is ClosedAfter old. It fails with ErrTooOld if the history is gone.
	Changes(ctx context.Context, query ChangeQuery) (ChangePage, error)
	// AwaitPast returns once every transaction that begins afterwards, on any node, is sure to be above a timestamp.
	AwaitPast(ctx context.Context, t base.Timestamp) error
	// ClockEpoch rises with each cold start of the cluster's time. Within an epoch that time runs as real time does.
	// Between two it jumps, by an amount that says nothing of how long it has stood still.
	ClockEpoch() uint32
	// CatalogLease returns this node's lease on its cached catalog.
	CatalogLease() CatalogLease
	// UnsafeRecoveries returns a number that rises whenever an operator has had ranges carry on without their
	// majorities, each from a moment of its own. It makes no trip.
	UnsafeRecoveries() uint64
	// Waiver identifies the last unsafe recovery in which a range kept its majority, but did without a voter that may
	// have had commits which old disks had forgotten. It is zero if the node has heard of none, and makes no trip.
	Waiver() uint64
	// Nodes and Ranges make no trip. Ranges are in order of key, and share slices that nobody may change.
	Nodes() []NodeStatus
	Ranges() []RangeStatus
	// SpanAround returns the keys of the range that has one, as far as that is known. It makes no trip.
	SpanAround(base.Key) base.Span
	// Removed reports whether a node has left the cluster for good. It makes no trip.
	Removed(base.NodeID) bool
	// Lockers returns the transactions of this node that have asked for locks. It makes no trip.
	Lockers() []Locker
}

// Locker is a transaction that may hold locks.
type Locker struct {
	ID      base.TxnID // zero for one that only waits, as a member of a group
	Session uint32     // see Options.Session
	Waits   []LockWait // one for each range at which it waits
}

// LockWait is a request for locks that others are in the way of.
type LockWait struct {
	Key     []byte // the first that it asks that range for
	Holders []base.TxnID
}

// NodeStatus is a row of regionfast.nodes.
type NodeStatus struct {
	ID                          base.NodeID
	Region, Address, SQLAddress string
	Live                        bool
	Stopping                    bool          // it has been drained, and may be stopped at any moment
	InDoubt                     bool          // some of its replicas may not vote, as its disk may be an older copy
	Unfit                       bool          // it has no time, or its disk is stalled
	Unreached                   []base.NodeID // that share ranges with it, and to which its link is broken
	Replicas, Leases            int
	Health                      health.Report // as it last published; zero unless it is live
}

// RangeStatus is a row of regionfast.ranges.
type RangeStatus struct {
	ID                base.RangeID // zero for a span of which this node has heard nothing
	Span              base.Span
	Leaseholder       base.NodeID // zero if there is none
	LeaseholderRegion string
	Home              string
	Pinned            bool          // its start was asked for
	Replicas          []base.NodeID // learners too
	Copies            []base.NodeID // the replicas that count: the range outlives the loss of any minority of them
	CopyRegions       []string
	Bytes             int64
	Healthy           bool
	// Voters is the nodes of which a decision needs a majority: one set, or two while they change. Learners are in none.
	Voters [][]base.NodeID
	// Behind is the nodes whose replicas do not keep up, by the leaseholder's last word.
	Behind []base.NodeID
	// AwaitsTime says that the range is not Healthy only because the cluster's time would not outlive the losses that
	// its replicas would. Only the first range says so.
	AwaitsTime bool
}
