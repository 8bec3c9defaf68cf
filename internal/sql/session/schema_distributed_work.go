package session

import (
	"context"
	"errors"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
)

// The work on the rows of a very large table is cut into shares, at the bounds of its ranges. Every node takes one share
// after another, and reads it from its own region's replicas. A share may be done twice.
//
// A smaller table is one share, since the runs of one node can be merged before they are sent.

// rowShare is one share of an index build, of a new primary key, or of a foreign key's check.
type rowShare struct {
	Span   base.Span `json:"-"`
	Number int       // from one, or zero if it is the whole table
	Again  bool      // another node may have done some of it

	Table, Index catalog.ID          // Index is zero for a new primary key, and for a check
	Load         *catalog.Load       `json:",omitempty"` // which has the table's definitions
	Key          *catalog.ForeignKey `json:",omitempty"`
}

// spansToShare cuts the rows of a table.
func (e *Engine) spansToShare(t *catalog.Table) (spans []base.Span) {
	rest := t.Primary.Span()
	var bytes int64
	for _, r := range e.config.Cluster.Ranges() {
		if !r.Span.Overlaps(rest) || r.Span.End >= rest.End {
			continue
		}
		bytes += r.Bytes
		if bytes >= e.loadSizes.shareBytes {
			spans = append(spans, base.Span{Start: rest.Start, End: r.Span.End})
			rest.Start, bytes = r.Span.End, 0
		}
	}
	return append(spans, rest)
}

// mayShare reports whether a plan on a table's rows is worth sharing, and would be the same on another node.
func (sc *schemaChanges) mayShare(t *catalog.Table, p *exec.Plan) bool {
	return !sc.s.pin.Locked() && !p.UsesRoutine && len(sc.s.engine.spansToShare(t)) > 1 && sc.s.engine.taskNodes() != nil
}

// shareOut has all the shares of a table done, some by own on the session's goroutine. Both that and count, which is for
// the other nodes' rows, may be running at once. It reports whether any share was begun twice.
func (sc *schemaChanges) shareOut(
	t *catalog.Table, work rowShare, own func(*rowShare) error, count func(rows int),
) (bool, error) {
	s := sc.s
	spans := s.engine.spansToShare(t)
	waiting := make(chan *rowShare, len(spans))
	for i, span := range spans {
		work.Table, work.Span, work.Number = t.ID, span, i+1
		waiting <- new(work)
	}
	var done atomic.Int64
	var repeated atomic.Bool
	finish := func() {
		if done.Add(1) == int64(len(spans)) {
			close(waiting)
		}
	}
	var tasks bulk.Tasks
	tasks.Begin(s.env.Context)
	defer tasks.Cancel()
	nodes := s.engine.taskNodes()
	firsts := make([]*rowShare, min(len(nodes), len(spans)-1))
	for i := range firsts {
		firsts[i] = <-waiting
	}
	for i, first := range firsts {
		node := nodes[i]
		tasks.Go(func(ctx context.Context) error {
			for share := first; share != nil; share = nextShare(ctx, waiting) {
				task := RemoteTask{Share: share, Start: []byte(share.Span.Start), End: []byte(share.Span.End)}
				rows, err := s.engine.config.Peers.Send(ctx, node, task)
				if err != nil {
					repeated.Store(true)
					share.Again = true
					waiting <- share
					break
				}
				count(int(rows))
				finish()
			}
			return nil
		})
	}
	for share := nextShare(s.env.Context, waiting); share != nil; share = nextShare(s.env.Context, waiting) {
		if err := own(share); err != nil {
			return false, err
		}
		finish()
	}
	return repeated.Load(), s.env.Context.Err()
}

// nextShare returns nil once all are done, or ctx has ended.
func nextShare(ctx context.Context, waiting <-chan *rowShare) *rowShare {
	select {
	case share := <-waiting:
		return share
	case <-ctx.Done():
		return nil
	}
}

var errNoParent = errors.New("some row may have no parent")

// runShare does another node's share, and returns how many rows that has.
func (e *Engine) runShare(ctx context.Context, share *rowShare) (int64, error) {
	current, err := e.catalog.Reload(ctx)
	if err != nil {
		return 0, err
	}
	table := catalog.Get[*catalog.Table](current.Snapshot, share.Table)
	if table == nil {
		return 0, ddl.ErrGone
	}
	s := e.sessionForJob(ctx, current.Snapshot, table, ddl.Job{ID: share.Index})
	defer s.closeInternal()
	s.login.setDefiner(table.OwnerID())
	s.open()
	scope := changer{s}.Scope()
	scope.Snapshot = current.Snapshot
	var rows atomic.Int64
	count := func(more int) { rows.Add(int64(more)) }
	switch index := table.Index(share.Index); {
	case share.Key != nil:
		err = s.loader.findParents(scope, table, share)
	case share.Load != nil:
		err = s.schema.loadShareOfOther(scope, share, count)
	case index != nil:
		err = s.schema.backfillShare(scope, table, index, share, count)
	default:
		err = ddl.ErrGone
	}
	return rows.Load(), err
}

func (sc *schemaChanges) loadShareOfOther(scope catalog.Scope, share *rowShare, count func(rows int)) error {
	tables, err := kv.View(sc.s.engine.config.DB, func(txn kv.Txn) ([2]*catalog.Table, error) {
		return share.Load.Definitions(sc.s.env.Context, txn)
	})
	if err != nil {
		return err
	}
	from, to := tables[0], tables[1]
	scope.Snapshot = scope.With(from).With(to)
	var p *exec.Plan
	if share.Index != 0 {
		p, err = plan.Backfill(scope, to, to.Index(share.Index))
	} else {
		p, err = plan.RewriteGiven(scope, from, to, nil)
	}
	if err != nil {
		return err
	}
	return sc.loadShare(from, p, share, count)
}

// loadShare runs a plan that suits twins on a share of a table's rows.
func (sc *schemaChanges) loadShare(from *catalog.Table, p *exec.Plan, share *rowShare, count func(rows int)) error {
	source, err := sc.s.engine.sourceOf(from, share)
	if err != nil {
		return err
	}
	f, err := sc.s.loader.newFilling(share.Load, p, bulk.NewSink(p), share)
	if err != nil {
		return err
	}
	defer f.close()
	err = source.Read(sc.s.env.Context, bulk.Readers, func(_ context.Context, page bulk.Page) error {
		defer count(len(page.Rows))
		return f.runOn(p, page.Rows)
	})
	if err != nil {
		return err
	}
	return f.writer.Finish()
}

// sourceOf fails if the table has had its rows moved since the share was cut.
func (e *Engine) sourceOf(t *catalog.Table, share *rowShare) (bulk.Source, error) {
	source := e.source(t.Primary)
	if !source.Span.Covers(share.Span) {
		return source, ddl.ErrGone
	}
	source.Span = share.Span
	return source, nil
}
