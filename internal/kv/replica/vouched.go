package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/probe"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/rpc"
)

// A read that has an rpc.Voucher needs no lease. Any replica may serve it on its shard. A task on the replica's own node
// may instead read the rows' store itself, and then the shard only looks at the replica before and afterwards.

const (
	// The entries that a voucher names were sent before it was, so a healthy replica is at most a moment behind.
	catchUpWithin, catchUpLook = 100 * time.Millisecond, 2 * time.Millisecond
	// shardPatience is how long a task waits for a shard's turn, before it takes the shard to have stopped.
	shardPatience = 2 * time.Second
)

// directReads keeps the rows' store open while tasks other than the shards read it.
type directReads struct {
	mu    sync.RWMutex
	ended bool
	scans atomic.Int64 // that tasks have taken over from the shards
}

func (d *directReads) do(read func() error) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return !d.ended && read() == nil
}

func (d *directReads) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ended = true
}

// honours reports whether the replica has applied all that a read must see.
func (r *replica) honours(read rpc.VouchedRead) bool {
	if r.of != read.Range || r.state.Descriptor.Generation > read.Generation {
		return false // the index may be of another log
	}
	if r.lead == nil && r.raft.Running() {
		r.raft.LearnCommit(read.Term, read.Index)
		r.raft.ApplyLate()
	}
	d := r.state.Descriptor
	current := read.Catalog == 0 || read.Catalog >= r.effectiveBarrier()
	same := d.Generation == read.Generation && d.Span.Covers(read.Span)
	return same && current && !r.gone && !r.wiped() && r.state.Applied >= read.Index
}

// honoursRequest is honours for a request, which may have no voucher.
func (r *replica) honoursRequest(q *participant.Request) bool {
	if q.Voucher == nil || q.Kind != rpc.Get && q.Kind != rpc.Scan && q.Kind != rpc.Recheck || q.Empty() {
		return false
	}
	return r.honours(rpc.VouchedRead{Voucher: *q.Voucher, Span: q.Bounds(), Time: q.Time, Catalog: q.Catalog})
}

// ReadVouched lets the calling task read this node's replica. It reports whether what do has read is right. If not, the
// rows must be asked for in the ordinary way, which also finds the reason. do must not wait.
func (st *Store) ReadVouched(ctx context.Context, read rpc.VouchedRead, do func(*mvcc.Store) error) bool {
	before, behind := st.honouring(ctx, read)
	for giveUp := st.cfg.Host.Now() + catchUpWithin; behind && st.cfg.Host.Now() < giveUp; {
		if host.Sleep(ctx, st.cfg.Host, catchUpLook) != nil {
			return false
		}
		before, behind = st.honouring(ctx, read)
	}
	if before == nil || !st.direct.do(func() error { return do(st.cfg.Rows) }) {
		return false
	}
	probe.Hit("a task reads its node's replica by a voucher")
	// A replica that gives up any rows changes its generation, is wiped or is replaced, and none of those is undone.
	after, _ := st.honouring(ctx, read)
	return after == before && read.Time >= st.storage.GC.Threshold()
}

// ScanAside is as in participant.Node.
func (o *participantNode) ScanAside(q *participant.Request) bool {
	s := (*shard)(o)
	return s.serveAside(q, func(work *priority.Work) *rpc.Reply { return s.store.finishScan(q, work) })
}

// surveyAside answers an rpc.Survey. If no task is free, more pieces would be of no use.
func (s *shard) surveyAside(q *participant.Request) {
	const mostHalvings = 6
	survey := func(*priority.Work) *rpc.Reply {
		reply := new(rpc.Reply)
		for _, item := range q.SpanItems {
			reply.Rows = s.store.appendCuts(reply.Rows, item.Span, mostHalvings)
		}
		return reply
	}
	if !s.serveAside(q, survey) {
		s.server.Answer(q, rpc.Reply{})
	}
}

func (st *Store) appendCuts(cuts []rpc.Row, span base.Span, halvings int) []rpc.Row {
	if halvings == 0 {
		return cuts
	}
	middle, ok := st.Halve(span, rpc.PieceBytes)
	if !ok {
		return cuts
	}
	cuts = st.appendCuts(cuts, base.Span{Start: span.Start, End: middle}, halvings-1)
	return st.appendCuts(append(cuts, rpc.Row{Key: middle}), base.Span{Start: middle, End: span.End}, halvings-1)
}

// serveAside has a task work out a reply, and reports whether one was free. If it finds none, the shard goes on.
func (s *shard) serveAside(q *participant.Request, serve func(*priority.Work) *rpc.Reply) bool {
	const withoutScheduler, surveysPerCore = 4, 8
	work := s.cfg.Scheduler.NewWork(func() (priority.Line, bool) { return priority.Line{Kind: priority.Reads}, true })
	most := withoutScheduler
	if work != nil {
		most = work.Cores()
	}
	if q.Kind == rpc.Survey { // those of one table come all at once, and take a few milliseconds
		most *= surveysPerCore
	}
	scans := &s.store.direct.scans
	if int(scans.Add(1)) > most {
		scans.Add(-1)
		return false
	}
	s.cfg.Host.Go(func() {
		priority.AddTasks(1)
		reply := serve(work.Fork())
		priority.AddTasks(-1)
		scans.Add(-1)
		s.loop.Post(func() {
			if reply != nil {
				s.server.Answer(q, *reply)
				return
			}
			q.KeepOnShard()
			s.request(q)
		})
	})
	return true
}

var scanPages = sync.Pool{New: func() any { return new(mvcc.Page) }}

// finishScan returns a scan's reply, or nil if the replica does not honour its voucher to the end.
func (st *Store) finishScan(q *participant.Request, work *priority.Work) (reply *rpc.Reply) {
	const pageBytes = 256 << 10
	ctx := context.Background()
	page := scanPages.Get().(*mvcc.Page)
	defer scanPages.Put(page)
	for reply == nil {
		rest := q.SpanItems[0]
		var end base.Key
		read := rpc.VouchedRead{Voucher: *q.Voucher, Span: rest.Span, Time: q.Time, Catalog: q.Catalog}
		isRead := st.ReadVouched(ctx, read, func(rows *mvcc.Store) (err error) {
			end, err = rows.Fill(page, []base.Span{rest.Span}, q.Time, rest.Only, min(pageBytes, st.cfg.Limits.Sizes.Page()))
			return err
		})
		if !isRead {
			return nil
		}
		probe.Hit("a task goes on with a shard's scan")
		for i := range page.Len() {
			work.Tick(ctx)
			if key, row, written := page.Row(i); !q.Sift(key, row, written) {
				end = key.Next()
				break
			}
		}
		reply = q.Advance(end, st.cfg.Host.Now())
	}
	return reply
}

// honouring returns the replica that honours a read. If there is none, it reports whether one soon may.
func (st *Store) honouring(ctx context.Context, read rpc.VouchedRead) (_ *replica, behind bool) {
	type finding struct {
		replica *replica
		behind  bool
	}
	var found atomic.Pointer[finding]
	s := st.shard(read.Range)
	looked := st.cfg.Host.NewSignal()
	s.loop.Post(func() {
		r := s.replicas[read.Range]
		if r != nil && r.honours(read) {
			s.rows.Commit()
			found.Store(&finding{replica: r})
		} else {
			found.Store(&finding{behind: r != nil && r.raft.Running() && r.state.Applied < read.Index})
		}
		looked.Notify()
	})
	looked.Wait(ctx, shardPatience)
	if f := found.Load(); f != nil {
		return f.replica, f.behind
	}
	return nil, false
}

// Halve is as in mvcc.Store.
func (st *Store) Halve(span base.Span, bytes int64) (middle base.Key, ok bool) {
	read := st.direct.do(func() (err error) {
		middle, ok, err = st.cfg.Rows.Halve(span, bytes)
		return err
	})
	return middle, ok && read
}
