// Package readlease keeps a gateway's read leases: the promises of leaseholders that their ranges will not change up to
// some timestamps, which lie under a second ahead. (Gray and Cheriton gave caches such leases.)
//
//	gateway --LeaseReads, four times a second--> leaseholder    refuses writers below 900 from now on
//	        <------ until 900, index 12 --------
//	        --Get at 300, by index 12----------> a replica near by
//
// So a table of fees or currencies is read with no trip, and is no participant in a commit that lands below 900.
//
// A lease makes the range's writers wait. So a node asks for one only while its transactions keep reading the range and
// writing elsewhere, and a leaseholder grants one only if the range has been unwritten for a while.
package readlease

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

const (
	// A node asks once leastCommits have wanted a lease, with less than idleFor between them, and until none has for
	// idleFor.
	leastCommits, idleFor = 3, 10 * time.Second
	// renewEvery has the next lease arrive over the longest link while the last still has 200 ms of use.
	renewEvery = 250 * time.Millisecond
	// After a refusal a node does not ask for askAgainAfter. It gives up a request after as long.
	askAgainAfter = time.Second
	// maxLeases bounds the requests to a thousand a second. Up to maxWanted ranges are watched, and then the count
	// restarts.
	maxLeases, maxWanted = 256, 4096
)

// Lease says that a replica which honours the voucher has a span as it is from Written to Until.
type Lease struct {
	rpc.Voucher
	Span  base.Span
	Until base.Timestamp
}

// commitRoom is how much of a lease must be left, so that a commit which relies on it is not refused as late.
const commitRoom = 300 * time.Millisecond

// Serves reports whether a read may rely on the lease.
func (l *Lease) Serves(at base.Timestamp) bool {
	return l.Written <= at && at.Add(commitRoom) < l.Until
}

// Held is the leases that a node has had at some moment. They are in order and apart, and never change.
type Held []*Lease

// Of returns the lease that covers a footprint which is not empty, or nil.
func (h Held) Of(part rpc.Footprint) *Lease {
	i, _ := slices.BinarySearchFunc(h, part.First(), func(l *Lease, key base.Key) int {
		if l.Span.End <= key {
			return -1
		}
		return 1
	})
	if i == len(h) || !part.Within(h[i].Span) {
		return nil
	}
	return h[i]
}

// At is the route.Vouchers for reads at a timestamp.
type At struct {
	Held Held
	Time base.Timestamp
}

// For implements route.Vouchers.
func (a At) For(share rpc.Footprint) *rpc.Voucher {
	if l := a.Held.Of(share); l != nil && l.Serves(a.Time) {
		return &l.Voucher
	}
	return nil
}

// Config is what a Table needs.
type Config struct {
	Host   host.Host
	Clock  base.Clock
	Router *route.Router
}

// Table is one node's leases. It is safe for concurrent use.
type Table struct {
	cfg  Config
	life context.Context
	held atomic.Pointer[Held] // never nil; stored under mu

	mu       sync.Mutex
	wanted   map[base.RangeID]*demand
	renewing int // how many of those have a task
}

// demand is the recent commits that have only read a range. Times are on the host's clock.
type demand struct {
	commits       int
	lastAt, askAt time.Duration
	renewing      bool
}

// New returns a table that has no leases. Its tasks end with life.
func New(life context.Context, cfg Config) *Table {
	t := &Table{cfg: cfg, life: life, wanted: map[base.RangeID]*demand{}}
	t.held.Store(new(Held))
	return t
}

// Held returns the leases. Some may have run out.
func (t *Table) Held() Held { return *t.held.Load() }

// Want notes that a commit has only read a range.
func (t *Table) Want(entry *directory.Entry) {
	if !t.cfg.Router.HasNearerReplica(entry) {
		return
	}
	now := t.cfg.Host.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.wanted[entry.ID]
	if d == nil {
		if len(t.wanted) >= maxWanted {
			maps.DeleteFunc(t.wanted, func(_ base.RangeID, d *demand) bool { return !d.renewing })
		}
		d = new(demand)
		t.wanted[entry.ID] = d
	}
	if now-d.lastAt > idleFor {
		d.commits = 0
	}
	d.commits++
	d.lastAt = now
	if !d.renewing && d.commits >= leastCommits && now >= d.askAt && t.renewing < maxLeases {
		d.renewing = true
		t.renewing++
		t.cfg.Host.Go(func() { t.renew(entry.Span, d) })
	}
}

// renew keeps a range's lease for as long as it is wanted and granted.
func (t *Table) renew(span base.Span, d *demand) {
	for {
		next := t.cfg.Host.Now() + renewEvery
		if !t.keep(t.ask(span), d) || host.Sleep(t.life, t.cfg.Host, max(next-t.cfg.Host.Now(), 0)) != nil {
			return
		}
	}
}

// keep takes in the answer to a request, and reports whether to make another.
func (t *Table) keep(granted *Lease, d *demand) bool {
	now := t.cfg.Host.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	goesOn := granted != nil && now-d.lastAt <= idleFor
	clock, _ := t.cfg.Clock.Now()
	held := slices.DeleteFunc(slices.Clone(t.Held()), func(l *Lease) bool {
		return l.Until <= clock.Latest || granted != nil && l.Span.Overlaps(granted.Span)
	})
	if goesOn {
		held = append(held, granted)
		slices.SortFunc(held, func(a, b *Lease) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	} else {
		*d = demand{askAt: now + askAgainAfter}
		t.renewing--
	}
	t.held.Store(&held)
	return goesOn
}

var errOverdue = errors.New("a range has not answered in time")

// ask returns a lease of a span, or nil.
func (t *Table) ask(span base.Span) (granted *Lease) {
	now, ok := t.cfg.Clock.Now()
	if entry := t.cfg.Router.RangeOf(span.Start); !ok || entry == nil || entry.Span != span {
		return nil
	}
	call := route.NewCall(rpc.LeaseReads)
	defer call.Free()
	call.Time = now.Latest
	call.SpanItems = []rpc.SpanItem{{Span: span}}
	call.Signal = t.cfg.Host.NewSignal()
	giveUp := t.cfg.Host.Now() + askAgainAfter
	_ = t.cfg.Router.Do(t.life, call, route.Handlers{ // an error leaves no lease
		Each: func(share rpc.Footprint, reply *rpc.Reply) error {
			if reply.Voucher != nil {
				granted = &Lease{Voucher: *reply.Voucher, Span: share.Bounds(), Until: reply.Time}
			}
			return nil
		},
		Check: func() error {
			if t.cfg.Host.Now() > giveUp {
				return errOverdue
			}
			return nil
		},
	})
	return granted
}
