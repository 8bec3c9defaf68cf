package participant

import (
	"math"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/rpc"
)

// No request may hold a shard for long, since the requests and Raft messages of thousands of ranges wait behind it.
// Scans are done in slices (scan.go), and gets and locks in pages (package route). This file has the other two
// requests that can name any number of keys. Between slices they wait in the same queue as scans.
const (
	// sliceSeeks is how many rows a slice looks up: about 2 ms of work.
	sliceSeeks = 512
	// fewItems is the most that a prepare has which is admitted with no preloading.
	fewItems = 32
	// hurryWithin is how close to its deadline a prepare reads all its remaining rows in one turn. Its timestamp
	// rises while others are served, so it would otherwise be late on every try.
	hurryWithin = time.Second
	// preloadFor is how long preloaded rows outlive their last use, at least. It is longer than a request stays parked.
	preloadFor = parkFor + time.Second
)

// continueLater has a request served again in a later turn.
func (s *Server) continueLater(q *Request) {
	if len(s.slices.queue) < maxParked {
		s.slices.queue = append(s.slices.queue, q)
	} else {
		s.TurnAway(q)
	}
}

// takeSlice reports whether the shard has time for a slice of a request now, and if so charges for it.
func (s *Server) takeSlice(q *Request) bool {
	c := &s.slices
	c.renew(s.node.Now())
	allowance := &c.new
	if q.queued {
		allowance = &c.queued
	}
	q.queued = true
	if *allowance <= 0 {
		return false
	}
	seeks := len(q.Items) + len(q.SpanItems)
	for block := range q.Blocks {
		if block.Absent {
			seeks += block.Rows.Len()
		}
	}
	*allowance -= min(seeks, sliceSeeks) * sliceRows / sliceSeeks
	return true
}

// recheck validates a slice of a Recheck, and takes that off the request. It reports whether the status is final.
// If not, the request has been queued. Each slice is valid by itself, as no write can land at or below q.Time.
func (s *Server) recheck(q *Request, table *locks.Table) (status rpc.Status, final bool) {
	if len(q.Items)+len(q.SpanItems) > fewItems && !s.takeSlice(q) {
		s.continueLater(q)
		return rpc.OK, false
	}
	items, stretches := min(len(q.Items), sliceSeeks), min(len(q.SpanItems), sliceSeeks)
	slice := rpc.Footprint{Items: q.Items[:items], SpanItems: q.SpanItems[:stretches]}
	q.Footprint = rpc.Footprint{Items: q.Items[items:], SpanItems: q.SpanItems[stretches:]}
	q.conflicts = table.Mismatches(slice, q.Time)
	valid := len(q.conflicts) == 0 && table.Unchanged(slice) && table.Meets(slice, q.Time)
	switch {
	case s.collected(q.Time, slice):
		return rpc.TooOld, true
	case !valid:
		return rpc.Changed, true
	case q.Empty():
		return rpc.OK, true
	}
	s.continueLater(q)
	return rpc.OK, false
}

// preload reads a slice of the rows that a large prepare depends on. It reports whether the prepare can be judged
// now. If not, the request has been queued for another slice.
func (p *Participant) preload(q *Request) (done bool) {
	s := p.server
	if len(q.Items) <= fewItems && !q.Ingests() {
		return true
	}
	rows := 0
	if q.Before != 0 && q.Before.Sub(s.node.Earliest()) < hurryWithin {
		rows = math.MaxInt
	} else if s.takeSlice(q) {
		rows = sliceSeeks
	}
	done, q.preloadedBytes = p.table.Preload(q.Txn, q.Items, rows)
	done = p.table.CheckBlocks(q.Txn, q.Footprint, rows) && done
	p.leader.TickIn(waitersTick) // for tickPreloads
	if done || p.tooLarge(q) {
		return true
	}
	s.continueLater(q)
	return false
}

// tooLarge reports whether the rows that have been read for a Lock or a Prepare already rule its transaction out.
func (p *Participant) tooLarge(q *Request) bool {
	sizes := p.server.node.Sizes()
	return q.preloadedBytes > sizes.Preloaded() || p.table.Outgrown(q.Owner, q.Txn, sizes)
}

// dropPreloadingPrepare forgets an attempt's prepare that waits for its next slice, since the attempt has ended.
func (p *Participant) dropPreloadingPrepare(id base.TxnID) {
	if !p.table.Preloading(id) {
		return
	}
	p.table.EndPreload(id)
	c := &p.server.slices
	c.queue = slices.DeleteFunc(c.queue, func(q *Request) bool {
		return q.Kind == rpc.Prepare && q.Txn == id && q.Range == p.state.Descriptor.ID
	})
}

// OldestPreload returns the timestamp in the id of the oldest attempt whose prepare is being preloaded, or
// base.MaxTimestamp. OutcomeGCThreshold must stay below it, or a busy range would refuse every slow prepare.
func (p *Participant) OldestPreload() base.Timestamp {
	if !p.Started() {
		return base.MaxTimestamp
	}
	return p.table.OldestPreload()
}

// tickPreloads drops the rows that were preloaded for requests which have since been dropped.
func (p *Participant) tickPreloads() {
	if p.server.node.Now() >= p.expirePreloadsAt {
		p.expirePreloadsAt = p.server.node.Now() + preloadFor
		p.table.ExpirePreloads()
	}
	if p.OldestPreload() != base.MaxTimestamp {
		p.leader.TickIn(2 * waitersTick)
	}
}
