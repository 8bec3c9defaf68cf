package session

import (
	"context"
	"slices"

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

func (e *Engine) reportOwnWork(report *monitor.Report) {
	for _, p := range e.ownProgress.Range {
		report.Rebuilds = append(report.Rebuilds, p.(monitor.Progress))
	}
	for table, found := range e.rowsAtFault.Range {
		if found.(bool) {
			report.RowsAtFault = append(report.RowsAtFault, table.(catalog.ID))
		}
	}
}

// Rebuilds returns what the nodes have yet to rebuild. It takes no transaction, and asks them only if there is any.
func (e *Engine) Rebuilds(ctx context.Context) []catalog.Rebuild {
	current := e.catalog.Current().Snapshot
	list := current.Rebuilds(e.isFinalized())
	if list == nil {
		return nil
	}
	all := e.Report(monitor.TopicRebuilds)
	if e.config.Peers != nil {
		reports, _ := e.config.Peers.Survey(ctx, monitor.TopicRebuilds) // a silent node's work is shown as due
		for _, report := range reports {
			all.Rebuilds = append(all.Rebuilds, report.Rebuilds...)
			all.RowsAtFault = append(all.RowsAtFault, report.RowsAtFault...)
		}
	}
	for i := range list {
		r := &list[i]
		t := catalog.Get[*catalog.Table](current, r.Table)
		if r.Index == 0 && !t.HasOutdatedColumns() && slices.Contains(all.RowsAtFault, t.ID) {
			r.State = catalog.RebuildRowsAtFault
		}
		for _, p := range all.Rebuilds {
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
