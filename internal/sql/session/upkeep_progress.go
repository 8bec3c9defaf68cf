package session

import (
	"context"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
)

// noteOwnProgress takes the progress of an internal session, which no view lists, or nil at its end.
func (e *Engine) noteOwnProgress(s *Session, p *monitor.Progress) {
	if p == nil {
		e.ownProgress.Delete(s)
	} else {
		e.ownProgress.Store(s, *p)
	}
}

func (e *Engine) reportOwnProgress() (all []monitor.Progress) {
	for _, p := range e.ownProgress.Range {
		all = append(all, p.(monitor.Progress))
	}
	return all
}

// Rebuilds returns what the nodes have yet to rebuild. It takes no transaction, and asks them only if there is any.
func (e *Engine) Rebuilds(ctx context.Context) []catalog.Rebuild {
	current := e.catalog.Current().Snapshot
	list := current.Rebuilds(e.isFinalized())
	if list == nil {
		return nil
	}
	progress := e.reportOwnProgress()
	if e.config.Peers != nil {
		reports, _ := e.config.Peers.Survey(ctx, monitor.TopicRebuilds) // a silent node's work is shown as due
		for _, report := range reports {
			progress = append(progress, report.Rebuilds...)
		}
	}
	for i := range list {
		r := &list[i]
		t := catalog.Get[*catalog.Table](current, r.Table)
		for _, p := range progress {
			built := t.Index(p.Index)
			// The copy of a Stale index is its builder's alone.
			isIt := built != nil && built.Replaces == r.Index || built == nil && (p.Index == 0) == (r.Index == 0)
			if p.Table != r.Table || !isIt || r.State != catalog.RebuildDue && r.State != catalog.RebuildHoldsUp {
				continue
			}
			if r.State == catalog.RebuildDue {
				r.State = catalog.RebuildUnderWay
			}
			r.RowsDone = p.Rows
			if estimates := e.statistics.Subject(t).Estimates(); estimates != nil {
				r.Rows = int64(estimates.Rows)
			}
		}
	}
	return list
}
