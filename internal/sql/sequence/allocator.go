// Package sequence hands out the values of SQL sequences.
//
// A sequence's position is a row, which moves outside any user's transaction. Moving it takes two trips. Under CACHE 1
// values rise across the cluster, in one of three ways. The row says which, by how the sequence is used:
//
//	now and then           every statement waits for a reservation of its own      ordered.go, shared.go
//	in one region          a node holds the right to count on, and lends values    right.go, loans.go
//	in several regions     values follow the cluster's time, with no trip          sharing.go, schedule.go, scheduled.go
//
// One rule joins them. Each value comes with a timestamp, Behind. Its transaction commits above that, and all that
// commit up to it have lower values. A right or a schedule is stored in the row with the time at which it ends, and
// the position is then beyond all that it can yield. So any other reservation is in order too, if it commits after that
// time. A backup needs only the position.
//
// With a larger CACHE, a node reserves a block of values at a time, and larger ones the faster they go. A busy
// sequence's next block is reserved in the background. Those values are unique, but rise only on one node and in one
// session.
//
// A block is cached state, like the catalog. So the catalog's lease covers it: setval and RESTART commit as schema
// changes do, and every use of a block first confirms that lease.
package sequence

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

const (
	// maxBlock lasts some seconds at a node's highest rate.
	maxBlock = 1 << 16
	// secondBlock follows a first of one value, so that a sequence which is used only now and then has no gaps.
	secondBlock = 64
	// blockLife is how long an idle block is kept, so that a quiet node's values do not fall far behind the others'.
	blockLife = 10 * time.Second
)

// Config is what Allocators stand on.
type Config struct {
	DB        kv.DB
	Lease     kv.CatalogLease
	AwaitPast func(context.Context, base.Timestamp) error

	Cluster string // its id
	Node    base.NodeID
	// Processes returns those that are running, this one included. If it is nil, the node takes no right or schedule.
	Processes func() []base.Process
	// Peers is nil if there are none. Catalog returns the node's cached one, and is nil if no schedule is to be followed.
	Peers   Peers
	Catalog func() *catalog.Snapshot
}

// Allocators is a node's blocks of all sequences. It is safe for concurrent use.
type Allocators struct {
	db    kv.DB
	lease kv.CatalogLease
	life  func() context.Context // ends when the node stops
	cfg   Config
	self  base.Process

	stamps    stamps
	requests  requests
	awaiting  atomic.Int64              // calls that wait for renewals
	crowdedAt atomic.Pointer[time.Time] // when those were last too many, or nil

	mu     sync.Mutex
	blocks map[catalog.ID]*allocator
}

// NewAllocators returns a node's allocators, with no block reserved yet.
func NewAllocators(life func() context.Context, cfg Config) *Allocators {
	q := &Allocators{db: cfg.DB, lease: cfg.Lease, life: life, cfg: cfg, blocks: map[catalog.ID]*allocator{}}
	if cfg.Processes != nil {
		all := cfg.Processes()
		q.self = all[slices.IndexFunc(all, func(p base.Process) bool { return p.Node == cfg.Node })]
	}
	return q
}

// allocator hands out one sequence's values on one node.
type allocator struct {
	turn    chan struct{} // holds a token while anyone uses the fields below
	waiting atomic.Int64  // for the turn
	invalid atomic.Bool   // a setval may have overtaken its blocks

	def     catalog.SequenceDef
	current block
	ahead   chan reserved // the next block, if it is being reserved; an empty one if that failed
	size    int64         // of the last block
	usedAt  time.Time
	leftover

	ordered ordered // which needs no turn
}

// leftover is the part of a node's latest block that it has not handed out.
type leftover struct {
	handed      Position // where the sequence would be without it
	reserved    version  // that the block's reservation wrote
	mayGiveBack bool
}

// owns reports whether the stored position is still the one that we wrote.
func (l leftover) owns(stored version) bool { return l.mayGiveBack && stored == l.reserved }

// actual returns where the sequence really is. If the stored position is still the one that we wrote, nobody
// has moved it since, and the rest of our block can be given back. An equal position would not do, as a whole cycle or a
// setval can bring that about.
func (l leftover) actual(stored version) Position {
	if l.owns(stored) {
		return l.handed
	}
	return stored.Position
}

// giveBack is actual for a reservation. Whatever becomes of that, the block no longer ends where it did.
func (l *leftover) giveBack(stored version) Position {
	at := l.actual(stored)
	*l = leftover{}
	return at
}

func (q *Allocators) allocatorOf(table *catalog.Table) *allocator {
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.blocks[table.ID]
	if a == nil {
		a = &allocator{turn: make(chan struct{}, 1)}
		q.blocks[table.ID] = a
	}
	return a
}

// take returns a sequence's allocator, for the caller alone until it calls release.
func (q *Allocators) take(ctx context.Context, table *catalog.Table) (*allocator, error) {
	a := q.allocatorOf(table)
	a.waiting.Add(1)
	defer a.waiting.Add(-1)
	select {
	case a.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if a.def.Generation != table.Sequence.Generation {
		a.leftover = leftover{}
	}
	if a.def != *table.Sequence || time.Since(a.usedAt) > blockLife {
		a.def = *table.Sequence
		a.current = block{}
		a.ahead = nil
		a.size = 0
	}
	if a.invalid.Swap(false) {
		a.dropBlocks()
	}
	return a, nil
}

// ForgetDropped lets go of the allocators of sequences that a catalog lacks.
func (q *Allocators) ForgetDropped(s *catalog.Snapshot) {
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.blocks, func(id catalog.ID, _ *allocator) bool {
		return catalog.Get[*catalog.Table](s, id) == nil && !s.Unborn(id)
	})
}

// Invalidate has the allocators drop their blocks, of the sequences whose positions may have been set.
func (q *Allocators) Invalidate(writes *kv.Footprint) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for id, a := range q.blocks {
		if writes.Overlaps(catalog.Position(id)) {
			a.invalid.Store(true)
			a.ordered.invalidate()
		}
	}
}

func (a *allocator) release() { <-a.turn }

func (a *allocator) dropBlocks() {
	a.current = block{}
	a.ahead = nil
	a.size = 0
	a.leftover = leftover{}
}

// confirmPosition comes before a sequence moves. Blocks are as of the present, as it moves outside any transaction.
func confirmPosition(ctx context.Context, pin *catalog.Pin, table *catalog.Table) error {
	pin.UsePosition(table.ID)
	return pin.ConfirmNow(ctx)
}

// takeConfirmed is take for a caller that moves the sequence.
func (q *Allocators) takeConfirmed(ctx context.Context, pin *catalog.Pin, table *catalog.Table) (*allocator, error) {
	if err := confirmPosition(ctx, pin, table); err != nil {
		return nil, err
	}
	return q.take(ctx, table)
}

// Next returns a value from the node's blocks. The pin is the catalog of the transaction that asks, and last is what
// its session has last drawn, perhaps at another node.
func (q *Allocators) Next(ctx context.Context, pin *catalog.Pin, table *catalog.Table, last Position) (int64, error) {
	a, err := q.takeConfirmed(ctx, pin, table)
	if err != nil {
		return 0, err
	}
	defer a.release()
	if a.current.isBehind(last, &a.def) {
		a.current = block{}
		a.size = 0
	}
	grown := min(max(a.size*4, min(a.size, 1)*secondBlock, a.waiting.Load()*64, a.def.Cache, 1), maxBlock)
	if a.current.count == 0 {
		var next reserved
		if a.ahead != nil {
			select {
			case next = <-a.ahead:
				a.ahead = nil
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		if next.count == 0 || next.isBehind(last, &a.def) {
			if next, err = q.reserve(ctx, table, grown, a.giveBack); err != nil {
				return 0, err
			}
		}
		a.size = grown
		a.current = next.block
		a.leftover = leftover{reserved: version{next.end(&a.def), next.committedAt}}
		// A RESTART deletes the old position, so a block that was reserved after one repeats the first values.
		if err := pin.ConfirmNow(ctx); err != nil {
			a.dropBlocks()
			return 0, err
		}
	} else if a.ahead == nil && a.size >= 256 && a.current.count <= a.size/2 {
		ahead := make(chan reserved, 1)
		a.ahead = ahead
		go retry.UpTo(q.life(), 1, func(ctx context.Context) error {
			b, err := q.reserve(ctx, table, grown, func(at version) Position { return at.Position })
			ahead <- b
			return err
		})
	}
	a.handed = Position{a.current.next, true}
	a.mayGiveBack = true
	a.usedAt = time.Now()
	a.current = block{a.current.next + a.def.Increment, a.current.count - 1}
	return a.handed.Last, nil
}

// Set moves a sequence to a position, as setval does. It calls proceed before it changes anything, and stops if that
// fails. The fence may add conditions to the transaction that makes the move.
func (q *Allocators) Set(
	ctx context.Context, pin *catalog.Pin, table *catalog.Table, to Position,
	proceed func() error, fence func(kv.FullTxn) error,
) error {
	if err := q.lease.OutwaitLost(ctx); err != nil { // first, as every nextval waits for what is taken below
		return err
	}
	a, err := q.takeConfirmed(ctx, pin, table)
	if err != nil {
		return err
	}
	defer a.release()
	if err := proceed(); err != nil {
		return err
	}
	if a.ahead != nil {
		<-a.ahead // or that reservation might move the position after this call has
	}
	a.dropBlocks()
	a.ordered.invalidate()
	return q.set(ctx, table, to, fence)
}
