// Package config is all that a node's replicas know of the world outside them: the disk, the network, the clock, the
// cluster, and their own limits. The server fills it with the real ones and the simulator with its own.
//
// It is a package so that each part of package replica can read it without importing the others.
package config

import (
	"log/slog"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// Config is what a node's replicas need.
type Config struct {
	Self       base.Process
	Founder    bool // start the cluster's first range, if the disk is empty
	Recovering bool // the disk may be an older copy
	Behind     bool // it is known to be one; Recovering must be set too
	Limits     Limits
	// SupportPeriod is how far ahead this run wants to give support: see package liveness.
	SupportPeriod time.Duration
	// CatchUpRate caps the bytes a second that other nodes send this one to catch up. Zero is no cap.
	CatchUpRate int64

	Host      host.Host
	Network   host.Network
	Detours   host.Network // goes round a broken link, for what one range says to another
	Clock     base.SharedClock
	Log       *raftlog.Log
	Rows      *mvcc.Store
	Room      *room.Ledger // or nil, for a disk without a size
	Liveness  *liveness.Tracker
	Directory *directory.Directory
	Grantor   *admission.Grantor  // or nil, to grant no credits
	Scheduler *priority.Scheduler // or nil, to hold no bulk work back
	Logger    *slog.Logger

	// Unreadable is called for each message that is dropped because it cannot be parsed.
	Unreadable func(from base.NodeID, port host.Port)

	// Cluster returns the same value until something changes. The caller then calls Wake.
	Cluster func() *placement.Cluster
	// Removed, if set, reports whether a node has been taken out of the cluster for good. It must be cheap.
	Removed func(base.NodeID) bool
	// Remove takes nodes out of the cluster, with no transaction. Only an unsafe recovery does that.
	Remove func([]base.NodeID)
	// TimeTolerance returns the losses that the cluster's time would survive now.
	TimeTolerance func() placement.Tolerance
	// Attest is as in clock.Service.
	Attest func(sharesMachine bool) (base.Timestamp, bool)
	// CoreWait, if set, returns how long the node's work has lately waited for a core.
	CoreWait func() time.Duration
	// Tempo, if set, gives the node a beat.
	Tempo host.Tempo
	// Synced is called after each sync of the log, before anything relies on it.
	Synced func()
	// Notary, if set, is asked before each commit of a sole voter. The caller calls Wake when it has noted a step.
	Notary consensus.Notary
	// Finished reports whether nobody needs an attempt's outcome any more.
	Finished func(id base.TxnID, outcome base.Timestamp) bool
	// Running reports whether a gateway is still there, and able to finish what it began.
	Running func(base.Process) bool
	// Abandoned is called, again and again, for a record whose gateway seems to be gone. It must not wait.
	// salvaged says that the record's range has been through an unsafe recovery.
	Abandoned func(record *state.PreparedTxn, salvaged bool)
	// Spend, if set, is called before a shard sends the results of a turn. The simulator waits in it for as long as
	// the work would have taken.
	Spend func(Work)
	// Observer is nil but in the simulator.
	Observer observe.Observer
}

// Work counts what a shard did in one turn.
type Work struct {
	Requests int // of gateways
	Messages int // from other replicas
	Applied  int // log entries
	Visits   int // to replicas whose timers were due, or for a background job
}

// Limits are the sizes and times that tests make smaller.
type Limits struct {
	// Cores is how many shards can compute at once. Zero means all.
	Cores int

	RangeBytes  int64         // a larger range splits
	RangeRate   int           // requests a second; a busier range splits
	LogBytes    int64         // log kept for absent replicas; beyond it, they get snapshots
	LogAge      time.Duration // the same, by how long ago it was written; zero: no limit
	ChunkBytes  int           // of a snapshot, in one message
	AppendBytes int           // of entries, in one message; zero: consensus.MaxAppendBytes
	Retention   time.Duration // how long old versions stay readable
	Checkpoints time.Duration // between them, and so how much log a restart applies again
	MergeAfter  time.Duration // how long neighbours are cold before they merge; zero: never
	Audits      time.Duration // between the consistency checks that a node starts, at least; zero: none
	LockBytes   int64         // of the locks in the ranges that the node leads, and of large commits; zero: no limit
	Elections   int           // that a shard has under way, at most: see lease.Queue; zero: the default
	Sizes       rpc.SizeLimits

	CacheBytes   int64         // of what the leaseholders remember of their rows: see package rowcache
	FiltersAfter time.Duration // how long a range is led before it reads its keys into filters

	ReadLeaseAfter time.Duration // zero: the constant of that name

	// CarriedBytes is the most rows that the entry of a merge carries; zero: state.MaxMergePayload.
	CarriedBytes int64

	// GeneralEvery has one in so many appends and acknowledgements take the general path, unless it is zero.
	GeneralEvery int
}

// DefaultLimits are a server's.
var DefaultLimits = Limits{
	RangeBytes: 512 << 20, RangeRate: 500, LogBytes: 4 << 30, ChunkBytes: 256 << 10, Retention: 5 * time.Minute,
	LogAge: time.Minute, Checkpoints: 10 * time.Second, MergeAfter: 2 * time.Minute, Audits: 2 * time.Second,
	CacheBytes: 8 << 20, FiltersAfter: 15 * time.Second, Elections: 4096,
}

const (
	// ReadLeaseAfter is how long a range must be unwritten before it grants read leases.
	ReadLeaseAfter = 3 * time.Second
	// StalledAfter is how long a sync, or one step of a large one, may take before the node gives up its leases.
	StalledAfter = 2 * time.Second
	// MaxStalledBytes is how much may wait for a disk that has stalled, in the log and in each shard's inbox. Leaders
	// bound only what is on its way for one range. The rest is dropped, and caught up with afterwards.
	MaxStalledBytes = 16 << 20
)

// Earliest returns a timestamp below which all are past, or zero if the node cannot tell the time.
func (c *Config) Earliest() base.Timestamp {
	if now, ok := c.Clock.Now(); ok {
		return now.Earliest
	}
	return 0
}
