package group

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
	"regionfast/internal/kv/txn/commit"
)

// group is members that commit as one speculative transaction. That transaction relies on each row and span as its
// first reader saw it, unless an earlier member had written it, and it writes each row as its last writer left it.
// So if it commits, the members have run one after another at its timestamp. That holds wherever their rows came from,
// and is all that their correctness rests on.
type group struct {
	buf   *buffer.Set
	runs  []*Run // of its members, in their serial order
	spans map[rpc.SpanItem]bool

	owner   base.TxnID     // zero until it commits
	after   base.Timestamp // the latest that its members have drawn behind
	before  base.Timestamp // the earliest end of its members' windows, or zero
	catalog catalogAt

	sealedAt time.Duration // when its commit began
	written  *rowSet       // its writes, among the executor's recent rows
	// ownBefore is what those rows' versions were, for the case that it is refused.
	ownBefore map[base.Key]ownVersions

	decided     event
	err         error          // once it is decided
	committedAt base.Timestamp // if it has committed
	conflicts   []rpc.Conflict // that the ranges which refused it have named
}

func newGroup() *group {
	return &group{buf: &buffer.Set{Peeks: &buffer.Peeks{}, Joint: true}, spans: map[rpc.SpanItem]bool{}}
}

// groupOf returns the group of some runs of the open batch. With each run, they must include the earlier ones whose
// writes it has read, or else none of the earlier ones that used those rows.
func groupOf(runs []*Run) *group {
	g := newGroup()
	for _, run := range runs {
		g.add(run)
	}
	return g
}

func sameRow(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// row returns a row as the members so far have left it, if any of them has read or written it.
func (g *group) row(key base.Key) (_ []byte, known bool) {
	if e, ok := g.buf.Get(key); ok {
		return e.Current()
	}
	return nil, false
}

// add puts a run after the others. The caller has checked that it saw every row as they have left it.
func (g *group) add(run *Run) {
	whole := g.buf
	for _, span := range run.buf.Peeks.Spans {
		g.addSpan(span)
	}
	run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if !e.Peeked && !e.Put {
			return true
		}
		joint := whole.Entry(key)
		if current, known := joint.Current(); known && e.Peeked {
			assert.That(sameRow(current, e.Stored), "a member has not seen its group's version of %q", key)
		}
		if e.Peeked && !joint.Peeked && !joint.Put {
			joint.Peeked = true
			joint.Stored = e.Stored
			joint.Written = run.joinedAt
		}
		joint.ForUpdate = joint.ForUpdate || e.ForUpdate
		joint.Shared = joint.Shared || e.SkipsSharedLock()
		joint.PlaceOf = e.PlaceOf
		joint.Viewed = joint.Viewed || e.Viewed
		joint.DrewBehind = buffer.Earliest(joint.DrewBehind, e.DrewBehind)
		if e.Put {
			joint.Write = e.Write
			joint.Joins = run.joins
			whole.Bytes += len(e.Row)
		}
		return true
	})
	if run.buf.Overwrites() && run.window.Traced != nil { // its trails have what it has overwritten
		whole.Bytes += run.buf.Bytes
	}
	g.after = max(g.after, run.after)
	if before := run.window.Before; before != 0 {
		g.before = min(cmp.Or(g.before, before), before)
	}
	if run.catalog != nil {
		readAt := catalogAt(run.catalog.ReadAt())
		g.catalog = min(cmp.Or(g.catalog, readAt), readAt)
	}
	g.runs = append(g.runs, run)
}

// addSpan makes the group rely on a span that a run has read. The keys that earlier members have written are left out,
// since the run saw those writes, and the leaseholder will check the rows from before the group.
func (g *group) addSpan(read buffer.PeekedSpan) {
	rest := read.Span
	g.buf.EachEntry(read.Span, func(e *buffer.Entry) {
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
	if whole := g.buf.Peeks; !g.spans[stretch] {
		g.spans[stretch] = true
		whole.Spans = append(whole.Spans, buffer.PeekedSpan{SpanItem: stretch})
		whole.Rows += 1 + end - first
		g.buf.Bytes += len(span.Start) + len(span.End)
	}
}

// hasRoomFor reports whether a run can join without making the group too large for its leaseholders.
func (g *group) hasRoomFor(run *Run, maxBytes int) bool {
	scanned := 0
	for _, span := range run.buf.Peeks.Spans {
		scanned += 1 + len(span.Rows)
	}
	rowsFit := scanned == 0 || g.buf.Peeks.Rows+scanned <= buffer.MaxPeekedRows
	return len(g.runs) == 0 || g.buf.Bytes+run.buf.Bytes <= maxBytes && rowsFit
}

// isWithin reports whether the group has taken no member for which it had no room.
func (g *group) isWithin(maxBytes int) bool {
	return g.buf.Bytes <= maxBytes && g.buf.Peeks.Rows <= buffer.MaxPeekedRows
}

// commit makes a group's one attempt. Its timestamp is taken now, after its last member has begun. It hears every range
// out, or it would learn of one range's outdated rows in each round.
func (x *Executor) commit(g *group) error {
	now, err := x.cfg.Committer.Now(x.life)
	if err != nil {
		return err
	}
	g.owner = x.cfg.Committer.NewID(now.Latest, 0)
	if x.cfg.Sealed != nil {
		members := make([]kv.FullTxn, len(g.runs))
		for i, run := range g.runs {
			members[i] = run.txn
		}
		x.cfg.Sealed(g.owner, members)
	}
	prepare := route.NewCall(rpc.Prepare)
	defer prepare.Free()
	prepare.Signal = x.cfg.Host.NewSignal()
	prepare.Flags = rpc.Speculative
	prepare.Footprint = g.buf.Footprint(0, nil, prepare.Room(g.buf.Len()))
	buffer.AddJointTrails(prepare.Items, len(g.runs), func(i int) (*buffer.Set, func(base.Key) bool) {
		return g.runs[i].buf, g.runs[i].window.Traced
	})
	terms := commit.Terms{
		Owner: &g.owner, Catalog: &g.catalog, After: g.after, Before: g.before, Extender: g,
		Bytes: g.buf.Bytes, HearsAll: true, Began: base.LongAgo, // see NewMember
	}
	result, err := x.cfg.Committer.Commit(x.life, prepare, terms)
	g.committedAt = result.Version.Time
	g.conflicts = g.buf.BlameRows(result.Conflicts)
	return err
}

// Extend is as in kv.Extender. It extends the window of each member, and returns the earliest end.
func (g *group) Extend() base.Timestamp {
	before := base.MaxTimestamp
	for _, run := range g.runs {
		switch window := &run.window; {
		case window.Before == 0:
		case window.Extender == nil:
			before = min(before, window.Before)
		default:
			before = min(before, window.Extender.Extend())
		}
	}
	return before
}

// catalogAt is the kv.Catalog of a group: the oldest of its members'.
type catalogAt base.Timestamp

func (c catalogAt) ReadAt() base.Timestamp { return base.Timestamp(c) }

// Refresh is not called: after a schema barrier, each member refreshes its own catalog.
func (catalogAt) Refresh(context.Context, base.Timestamp) error { return kv.ErrConflict }
