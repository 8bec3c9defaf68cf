package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// group is members that commit as one speculative transaction. That transaction relies on each row and span as its
// first reader saw it, unless an earlier member had written it, and it writes each row as its last writer left it.
// So if it commits, the members have run one after another at its timestamp. That holds wherever their rows came from,
// and is all that their correctness rests on.
type group struct {
	txn   *Txn
	runs  []*Txn // of its members, in their serial order
	spans map[rpc.SpanItem]bool

	locker   *Txn          // nil, or a transaction that has taken locks in the group's name
	sealedAt time.Duration // when its commit began
	written  *rowSet       // its writes, among the executor's recent rows

	decided   event
	err       error          // once it is decided
	conflicts []rpc.Conflict // that the ranges which refused it have named

	// The rest is for a group that has been refused: see recall.go.
	returning  int           // how many of its members are running again
	retryBy    time.Duration // after which those that are back wait no longer for the others
	stalled    int           // how many of them wait for a trip: see Member.Stall
	resumedAt  time.Duration // when the last such wait ended
	retryEnded event         // its rows are no longer reserved
}

func (c *Coordinator) newGroup() *group {
	g := &group{spans: map[rpc.SpanItem]bool{}}
	g.txn = &Txn{c: c, buf: buffer.Set{Peeks: &buffer.Peeks{}, Joint: true}, group: g}
	return g
}

// groupOf returns the group of some runs of the open batch. With each run, they must include the earlier ones whose
// writes it has read, or else none of the earlier ones that used those rows.
func (c *Coordinator) groupOf(runs []*Txn) *group {
	g := c.newGroup()
	for _, run := range runs {
		g.add(run)
	}
	return g
}

func sameRow(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// row returns a row as the members so far have left it, if any of them has read or written it.
func (g *group) row(key base.Key) (_ []byte, known bool) {
	if e, ok := g.txn.buf.Get(key); ok {
		return e.Current()
	}
	return nil, false
}

// add puts a run after the others. The caller has checked that it saw every row as they have left it.
func (g *group) add(run *Txn) {
	whole := g.txn
	for _, span := range run.buf.Peeks.Spans {
		g.addSpan(span)
	}
	run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if !e.Peeked && !e.Put {
			return true
		}
		joint := whole.buf.Entry(key)
		if current, known := joint.Current(); known && e.Peeked {
			assert.That(sameRow(current, e.Stored), "a member has not seen its group's version of %q", key)
		}
		if e.Peeked && !joint.Peeked && !joint.Put {
			joint.Peeked = true
			joint.Stored = e.Stored
		}
		joint.ForUpdate = joint.ForUpdate || e.ForUpdate
		joint.PlaceOf = e.PlaceOf
		joint.Viewed = joint.Viewed || e.Viewed
		joint.DrewBehind = buffer.Earliest(joint.DrewBehind, e.DrewBehind)
		if e.Put {
			joint.Write = e.Write
			joint.Joins = run.joins
			whole.buf.Bytes += len(e.Row)
		}
		return true
	})
	if run.Overwrites() && run.window.Traced != nil { // its trails have what it has overwritten
		whole.buf.Bytes += run.buf.Bytes
	}
	if before := run.window.Before; before != 0 {
		whole.window.Before = min(cmp.Or(whole.window.Before, before), before)
	}
	if run.options.Catalog != nil {
		oldest, _ := whole.options.Catalog.(catalogAt)
		readAt := catalogAt(run.options.Catalog.ReadAt())
		whole.options.Catalog = min(cmp.Or(oldest, readAt), readAt)
	}
	g.runs = append(g.runs, run)
}

// addSpan makes the group rely on a span that a run has read. The keys that earlier members have written are left out,
// since the run saw those writes, and the leaseholder will check the rows from before the group.
func (g *group) addSpan(read buffer.PeekedSpan) {
	rest := read.Span
	g.txn.buf.EachEntry(read.Span, func(e *buffer.Entry) {
		if e.Put && read.Only.Holds(e.Key) {
			g.relyOn(base.Span{Start: rest.Start, End: e.Key}, read)
			rest.Start = e.Key.Next()
		}
	})
	g.relyOn(rest, read)
}

func (g *group) relyOn(span base.Span, read buffer.PeekedSpan) {
	if span.Empty() {
		return
	}
	first, _ := slices.BinarySearchFunc(read.Rows, span.Start, buffer.ComparePairWithKey)
	end, _ := slices.BinarySearchFunc(read.Rows, span.End, buffer.ComparePairWithKey)
	digester := rpc.NewSpanDigester()
	for _, pair := range read.Rows[first:end] {
		digester.Add(pair.Key, pair.Row)
	}
	stretch := rpc.SpanItem{Span: span, Only: read.Only, Digest: digester.Sum()}
	if whole := g.txn.buf.Peeks; !g.spans[stretch] {
		g.spans[stretch] = true
		whole.Spans = append(whole.Spans, buffer.PeekedSpan{SpanItem: stretch})
		whole.Rows += 1 + end - first
		g.txn.buf.Bytes += len(span.Start) + len(span.End)
	}
}

// hasRoomFor reports whether a run can join without making the group too large for its leaseholders.
func (g *group) hasRoomFor(run *Txn, maxBytes int) bool {
	scanned := 0
	for _, span := range run.buf.Peeks.Spans {
		scanned += 1 + len(span.Rows)
	}
	rowsFit := scanned == 0 || g.txn.buf.Peeks.Rows+scanned <= maxPeekedRows
	return len(g.runs) == 0 || g.txn.buf.Bytes+run.buf.Bytes <= maxBytes && rowsFit
}

// isWithin reports whether the group has taken no member for which it had no room.
func (g *group) isWithin(maxBytes int) bool {
	return g.txn.buf.Bytes <= maxBytes && g.txn.buf.Peeks.Rows <= maxPeekedRows
}

// commit makes the group's one attempt. Its timestamp is taken now, after its last member has begun. It hears every
// range out, or it would learn of one range's outdated rows in each round.
func (g *group) commit() error {
	t := g.txn
	now, err := t.c.now(t.c.life)
	if err != nil {
		return err
	}
	t.takeAge(now.Latest)
	if t.c.cfg.Sealed != nil {
		members := make([]kv.Txn, len(g.runs))
		for i, run := range g.runs {
			members[i] = run
		}
		t.c.cfg.Sealed(t.owner, members)
	}
	call := &route.Call{Signal: t.taskSignal(), Request: rpc.Request{Kind: rpc.Prepare, Footprint: t.footprint()}}
	var trails buffer.JointTrails
	for _, run := range g.runs {
		trails.Add(&run.buf, run.window.Traced)
	}
	trails.AddTo(call.Items)
	err = t.attempt(t.c.life, call)
	g.conflicts = t.buf.BlameRows(g.conflicts)
	return err
}

// catalogAt is the kv.Catalog of a group: the oldest of its members'.
type catalogAt base.Timestamp

func (c catalogAt) ReadAt() base.Timestamp { return base.Timestamp(c) }

// Refresh is not called: after a schema barrier, each member refreshes its own catalog.
func (catalogAt) Refresh(context.Context, base.Timestamp) error { return kv.ErrConflict }
