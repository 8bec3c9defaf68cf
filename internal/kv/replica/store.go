package replica

import (
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/beat"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/logsync"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/reshape"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/rpc"
)

// These are what a Store needs: see package config.
type (
	Config = config.Config
	Limits = config.Limits
	Work   = config.Work
)

// DefaultLimits are a server's.
var DefaultLimits = config.DefaultLimits

// Store is a node's replicas. It is safe for concurrent use.
type Store struct {
	cfg     Config
	shards  [rpc.Shards]*shard
	workers *workerpool.Pool
	syncer  logsync.Syncer
	beat    *beat.Beat
	storage storage.Store
	links   transfer.Links
	direct  directReads
	logAges logAges

	lockMemory   locks.Memory
	largeCommits largeCommits

	reshape reshape.Node
	repair  *repair.Node
	reports loop.Throttle // see mayReport

	unreported          unreportedCounts
	fewestVotersAtStart int
	narrowAtStart       bool

	support supportPeriod
	// mayVote is set once any promise that an earlier run gave has lapsed.
	mayVote      atomic.Bool
	sick         atomic.Bool // see SetSick
	surrendering atomic.Bool // see SetSurrendering

	decider atomic.Uint32 // a node, or zero: see decider.go

	lateDeletions atomic.Int64 // see maxLateDeletions
}

// Open loads the replicas that the disk has.
func Open(cfg Config) (*Store, error) {
	st := &Store{cfg: cfg, workers: workerpool.New(cfg.Host, cfg.Limits.Cores)}
	st.syncer.Init(&st.cfg)
	st.beat = beat.New(cfg.Host, st.workers, &st.syncer)
	st.storage.Init(&st.cfg)
	st.reshape.Init(&st.cfg)
	st.lockMemory.Limit = cfg.Limits.LockBytes
	st.links.Init(cfg.CatchUpRate)
	st.repair = repair.Open(&st.cfg, &st.storage, &st.syncer)
	for i := range st.shards {
		st.shards[i] = newShard(st, i)
	}
	st.support.load(cfg.Log)
	if cfg.Recovering {
		st.support.doubt(cfg.Log)
	}
	states, err := st.storage.Load()
	if err != nil {
		return nil, err
	}
	empty := len(states) == 0 && len(cfg.Log.Groups()) == 0
	st.mayVote.Store(empty && !st.repair.WasDoubted())
	if empty && cfg.Founder {
		first := &directory.Descriptor{ID: 1, Span: base.Everything, Pinned: true}
		first.Add(cfg.Self.Node, directory.Voter)
		states = append(states, state.New(first))
		if err := st.storage.Found(states[0]); err != nil {
			return nil, err
		}
	}
	if err := st.storage.TakeUp(states); err != nil {
		return nil, err
	}
	st.fewestVotersAtStart = noReplicas
	for _, s := range states {
		st.fewestVotersAtStart = min(st.fewestVotersAtStart, s.Descriptor.FewestVoters())
		st.narrowAtStart = st.narrowAtStart || isNarrow(s, cfg.Log.Group(s.Descriptor.ID))
		shard := st.shard(s.Descriptor.ID)
		shard.loop.Post(func() { shard.open(s, lease.Voter{}) })
	}
	if !empty { // it may not vote for this long anyway, and leaders will have begun to greet it by then
		st.everyShard(func(s *shard) { s.flows.Hush(cfg.Host.Now() + cfg.SupportPeriod) })
	}
	return st, nil
}

// RowsAreBehind reports whether a store lacks something that was durable when the log beside it was written.
func RowsAreBehind(log *raftlog.Log, rows mvcc.Condition) bool {
	return storage.RowsAreBehind(log, rows)
}

// Start runs the store until ctx is done.
func (st *Store) Start(ctx context.Context) {
	st.repair.Start(ctx)
	st.workers.Start(ctx, func() {
		st.direct.end()
		for _, s := range st.shards {
			s.close()
		}
	})
	st.cfg.Host.Go(func() { st.syncer.Run(ctx, st.links.Receiver.Synced, st.wakeForSync) })
	if st.cfg.Tempo != nil {
		st.cfg.Host.Go(func() { st.beat.Run(ctx, st.cfg.Tempo) })
	}
	st.cfg.Host.Go(func() { st.storage.Flusher.Run(ctx, st.checkpoint) })
	st.cfg.Host.Go(func() { st.repair.ExplainWaits(ctx) })
	st.cfg.Host.Go(func() { st.repair.CheckConsistencyInTurn(ctx) })
	if st.cfg.Limits.MergeAfter > 0 {
		search := func() { st.everyShard((*shard).findMergeCandidates) }
		st.cfg.Host.Go(func() { st.reshape.LookForMerges(ctx, search) })
	}
	host.Every(ctx, st.cfg.Host, 500*time.Millisecond, func() {
		if err := st.cfg.Log.Collect(); err != nil {
			st.cfg.Logger.Warn("cannot delete old log", "error", err)
		}
	})
	st.cfg.Host.Go(func() {
		st.awaitConfirmation(ctx)
		st.waitOutPromises(ctx)
		st.storage.GC.Run(ctx)
	})
}

func (st *Store) shard(id base.RangeID) *shard { return st.shards[id%rpc.Shards] }

func (st *Store) everyShard(do func(*shard)) {
	for _, s := range st.shards {
		s.loop.Post(func() { do(s) })
	}
}

// Receive takes a message for one of the shards' ports.
func (st *Store) Receive(from base.Process, port host.Port, message []byte) {
	if i := int(port - host.ShardPort); i < len(st.shards) {
		st.shards[i].loop.Deliver(from, message, uint32(from.Node) == st.decider.Load())
	} else {
		st.cfg.Unreadable(from.Node, port)
	}
}

// Wake makes the shards look at liveness and the cluster again.
func (st *Store) Wake() {
	for _, s := range st.shards {
		s.loop.Wake()
	}
}

// Learned takes news from the directory, which is how a replica finds out that it was removed, or that its
// range is no more.
func (st *Store) Learned(e *directory.Entry) {
	_, member := e.On(st.cfg.Self.Node)
	if st.followsHere(e.Descriptor) {
		return
	}
	for _, h := range st.storage.Spans.Within(e.Span) {
		if (h.By != e.ID || !member) && e.Span.Contains(h.Start) {
			s := st.shard(h.By)
			s.loop.Post(func() { s.evict(h.By, e.Descriptor) })
		}
	}
}

// Tune keeps old versions for at least so long, and replaces Limits.MergeAfter and Config.CatchUpRate.
func (st *Store) Tune(retention, mergeAfter time.Duration, catchUpRate int64) {
	st.reshape.SetMergeAfter(mergeAfter)
	st.storage.GC.Retain(retention)
	st.links.Receiver.SetCap(catchUpRate)
}

// ExpectClients has catching up make way for a moment, when the node begins to serve.
func (st *Store) ExpectClients() { st.links.Receiver.ExpectClients(st.cfg.Host.Now()) }

// KeepHistoryFrom stops the collection of the versions that a read at or above a timestamp would need.
func (st *Store) KeepHistoryFrom(t base.Timestamp) { st.storage.GC.KeepFrom(t) }

// SetDiskFull makes leaseholders refuse new writes and the log give up its spare files, or ends that.
func (st *Store) SetDiskFull(full bool) {
	st.storage.Full.Store(full)
	st.cfg.Log.SetShortOfRoom(full)
}

// SetSick says whether the node is giving up its leases. If so, it takes new writes even on a full disk, as long as
// most of a range's replicas have room: clients do not retry a refusal, and the lease is about to move.
func (st *Store) SetSick(sick bool) { st.sick.Store(sick) }

// SetOverloaded says whether the node has more work than it can do. If so, it passes on the leases of sick nodes.
func (st *Store) SetOverloaded(overloaded bool) { st.reshape.SetOverloaded(overloaded) }

// Stats are counts over a node's replicas.
type Stats struct {
	Replicas             int64 `help:"Replicas on this node."`
	Leases               int64 `help:"Ranges that this node leads."`
	ReplicasInDoubt      int64 `help:"Replicas that wait to be shown current after a reboot."`
	Elections            int64 `counter:"" help:"Elections and handovers that this node has won."`
	LeasesPlaced         int64 `counter:"" help:"Leases without a home that this node has handed over while it was fit."`
	Prepares             int64 `counter:"" help:"Prepares that this node has proposed."`
	Refusals             int64 `counter:"" help:"Prepares that this node has refused."`
	FollowerReads        int64 `counter:"" help:"Bounded-staleness reads answered without the lease."`
	Peeks                int64 `counter:"" help:"Reads answered for speculative transactions."`
	SnapshotsSent        int64 `counter:"" help:"Snapshots that other nodes have installed."`
	PartialSnapshotsSent int64 `counter:"" help:"Of those, the ones with only the rows that had changed since an old copy."`
	Splits               int64 `counter:"" help:"Ranges that this node has split off."`
	Overrides            int64 `counter:"" help:"Ranges that an operator has had carry on from this node's replica alone."`
	Merges               int64 `counter:"" help:"Ranges that this node has merged into their neighbours."`
	Thaws                int64 `counter:"" help:"Merges that were abandoned after the range had stopped serving."`
	Checksums            int64 `counter:"" help:"Replicas' checksums that this node has compared."`
	ReplicasDiverged     int64 `counter:"" help:"Replicas on this node whose rows differed from the majority's, and were dropped."`
	AuditsUndecided      int64 `counter:"" help:"Comparisons in which replicas differed and no majority agreed."`

	CatchUpReplicas    int64 `help:"Replicas of this node's leases that are behind, on nodes that are up or down."`
	CatchUpBytesLeft   int64 `help:"About how much this node has yet to send them."`
	CatchUpSecondsLeft int64 `help:"How long that will take at the present speed, for the nodes that are up."`
}

type counters struct {
	replicas, leases, elections, leasesPlaced atomic.Int64
	followerReads, peeks                      atomic.Int64
	snapshotsSent, splits, merges             atomic.Int64
	partialSnapshotsSent                      atomic.Int64
}

// TableRequests returns how many requests for users' rows this node's leaseholders have had, but for scans that
// reach an end of their range.
func (st *Store) TableRequests() (sum int64) {
	for _, s := range st.shards {
		sum += s.reshape.Count.TableRequests.Load()
	}
	return sum
}

// Leases returns how many ranges this node leads.
func (st *Store) Leases() (sum int64) {
	for _, s := range st.shards {
		sum += s.count.leases.Load()
	}
	return sum
}

// Stats returns the counts.
func (st *Store) Stats() (sum Stats) {
	for _, s := range st.shards {
		sum.Replicas += s.count.replicas.Load()
		sum.Leases += s.count.leases.Load()
		sum.ReplicasInDoubt += s.repair.Count.Recovering.Load()
		sum.Elections += s.count.elections.Load()
		sum.LeasesPlaced += s.count.leasesPlaced.Load()
		prepares, refusals := s.server.Counts()
		sum.Prepares += prepares
		sum.Refusals += refusals
		sum.FollowerReads += s.count.followerReads.Load()
		sum.Peeks += s.count.peeks.Load()
		sum.SnapshotsSent += s.count.snapshotsSent.Load()
		sum.PartialSnapshotsSent += s.count.partialSnapshotsSent.Load()
		sum.Splits += s.count.splits.Load()
		sum.Overrides += s.repair.Count.Overrides.Load()
		sum.Merges += s.count.merges.Load()
		sum.Thaws += s.reshape.Count.Thaws.Load()
		sum.Checksums += s.repair.Count.Checksums.Load()
		sum.ReplicasDiverged += s.repair.Count.Diverged.Load()
		sum.AuditsUndecided += s.repair.Count.Undecided.Load()
	}
	sum.CatchUpReplicas, sum.CatchUpBytesLeft, sum.CatchUpSecondsLeft = st.links.Backlog(st.cfg.Host.Now())
	return sum
}

// SetCores replaces Limits.Cores.
func (st *Store) SetCores(cores int) { st.workers.SetCores(cores) }
