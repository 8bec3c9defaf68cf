package subscription

import (
	"context"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
)

// This file applies a transaction that is too large for one commit, so that nobody sees a part of it.
//
//	withhold a table --> commit parts --> withhold the next --> ... --> one commit: release all, and move the position
//	                                                                \-> or the next worker undoes the parts: revert.go
//
// To withhold a table is a change of the catalog, which every transaction sees as of its own timestamp. So whoever could
// read a part finds the table withheld, and is kept from it: see shield.go. That outlasts the worker.

func withheldBy(subscription catalog.ID, in *catalog.Snapshot) []*catalog.Table {
	isOfOther := func(t *catalog.Table) bool { return t.Withholding.Subscription != subscription }
	return slices.DeleteFunc(in.Withheld(), isOfOther)
}

func (a *applier) applyPart(ctx context.Context, part *transaction) error {
	unended := *part
	unended.end = 0
	if err := a.applyWithheld(ctx, &unended); err != nil {
		return failedAt(part, err)
	} else if part.end == 0 {
		return nil
	}
	if checks := a.checksOfDeferrableKeys(); checks != nil {
		if err := persist(ctx, func() error { return a.session.Commit(ctx, checks, nil) }); err != nil {
			return failedAt(part, err)
		}
	}
	to := a.at.after(part, a.publications)
	if err := a.release(ctx, to, func(*catalog.Table) {}); err != nil {
		return err
	}
	a.reach(to)
	return nil
}

func (a *applier) applyWithheld(ctx context.Context, part *transaction) error {
	cut := slices.IndexFunc(part.changes, func(c change) bool { return c.truncated != nil })
	if cut == 0 && len(part.changes) == 1 {
		return a.truncateWithheld(ctx, part.commit, part.changes[0])
	}
	if cut < 0 {
		err := a.commit(ctx, []*transaction{part})
		if err == nil || !tooLarge(err) || len(part.changes) < 2 {
			return err
		}
		cut = len(part.changes) / 2
	}
	cut = max(cut, 1)
	first, second := *part, *part
	first.changes = part.changes[:cut]
	second.changes, second.earlier = part.changes[cut:], part.earlier+cut
	if err := a.applyWithheld(ctx, &first); err != nil {
		return err
	}
	return a.applyWithheld(ctx, &second)
}

// withhold keeps all others from a table and its partitions.
func (w *worker) withhold(ctx context.Context, id catalog.ID) error {
	isOwn := func(t *catalog.Table) bool { return t.Withholding != nil && t.Withholding.Subscription == w.meta.ID }
	if t := catalog.Get[*catalog.Table](w.scope().Snapshot, id); t != nil && isOwn(t) {
		return nil
	}
	w.mayWithhold = true
	return w.editCatalog(ctx, func(txn kv.Txn, in *catalog.Snapshot) (_ *catalog.Snapshot, err error) {
		mark := &catalog.Withholding{Subscription: w.meta.ID}
		if earlier := withheldBy(w.meta.ID, in); len(earlier) > 0 {
			mark.Whole = earlier[0].Withholding.Whole
		} else if mark.Whole, err = kv.ConfirmedNow(ctx, w.DB); err != nil {
			return nil, err
		}
		retention.Put(txn, retention.Hold{Name: catalog.HoldOnParts(w.meta.ID), At: mark.Whole})
		root := catalog.Get[*catalog.Table](in, id)
		if root == nil {
			return nil, notNow("a table of the subscription has been dropped")
		}
		jobs := ddl.Unfinished(in)
		for _, t := range in.Tree(root) {
			switch {
			case isOwn(t):
				continue
			case t.Withholding != nil:
				return nil, errBusy("another subscription is writing table %q", t.Name)
			case slices.ContainsFunc(jobs, func(job ddl.Job) bool { return job.Table == t.ID || job.Parent == t.ID }):
				return nil, errBusy("an index or a constraint is being added to table %q", t.Name)
			case ddl.Unrecorded(in, t) != nil: // its deletions would wait for work that waits for its release
				return nil, errBusy("an index of table %q is being brought up to date after an upgrade", t.Name)
			}
			t = t.Clone()
			t.Withholding = mark
			in = in.With(t)
		}
		return in, nil
	})
}

// errBusy is an error that passes.
func errBusy(format string, args ...any) error {
	return sqlerr.New(sqlerr.InsufficientResources, format, args...)
}

// release gives the withheld tables back, each after a last change, and moves the position in the same commit.
func (w *worker) release(ctx context.Context, to position, change func(*catalog.Table)) error {
	err := w.editCatalog(ctx, func(txn kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
		for _, t := range withheldBy(w.meta.ID, in) {
			t = t.Clone()
			change(t)
			t.Withholding = nil
			in = in.With(t)
		}
		put(txn, w.keys.position(), to)
		return in, nil
	})
	w.mayWithhold = err != nil
	return err
}

// editCatalog is update for a change of the catalog, which must do no harm if it is made twice.
func (w *worker) editCatalog(ctx context.Context, edit CatalogEdit) error {
	return persist(ctx, func() error {
		err := w.EditCatalog(ctx, func(txn kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
			if err := w.checkEpoch(ctx, txn); err != nil {
				return nil, err
			}
			return edit(txn, in)
		})
		if err == nil {
			_, err = w.Catalog.Reload(ctx)
		}
		return err
	})
}

// truncateWithheld deletes the rows one by one, since TRUNCATE would discard their history. Feeds are told of the
// truncation, and not of the deletions.
func (a *applier) truncateWithheld(ctx context.Context, commit lsn, c change) error {
	m := merger{scope: a.scope(), members: a.def.Tables}
	var emptied []catalog.ID
	for _, r := range c.truncated {
		table, err := m.subscribed(commit, r)
		if err != nil {
			return err
		} else if table == nil {
			continue
		} else if err := a.withhold(ctx, table.ID); err != nil {
			return err
		}
		in := a.scope().Snapshot
		table = catalog.Get[*catalog.Table](in, table.ID)
		if table == nil {
			return errReplaced(r.name())
		}
		for _, t := range in.Tree(table) {
			emptied = append(emptied, t.ID)
			err := a.deleteAll(ctx, t)
			if err == nil && c.restart {
				err = a.restartSequencesOf(ctx, t)
			}
			if err != nil {
				return err
			}
		}
	}
	return a.update(ctx, func(txn kv.Txn) error {
		for _, id := range emptied {
			txn.Put(catalog.TruncationMark(id, c.restart), nil)
		}
		return nil
	})
}

// indexesOf returns those that have the keys of a table, the primary one too.
func indexesOf(t *catalog.Table) []*catalog.Index {
	if t.Kind != catalog.Stored || t.Partitioning != nil {
		return nil
	}
	return append([]*catalog.Index{t.Primary}, t.Indexes...)
}

func (w *worker) deleteAll(ctx context.Context, t *catalog.Table) error {
	for _, index := range indexesOf(t) {
		for span := index.Span(); !span.Empty(); {
			rest := span
			err := w.update(ctx, func(txn kv.Txn) (err error) {
				var rows []kv.Pair
				rows, rest, err = index.Scan(ctx, txn, span, keysAtOnce)
				for _, row := range rows {
					txn.Put(row.Key, nil)
				}
				hideFromFeeds(txn)
				return err
			})
			if err != nil {
				return err
			}
			span = rest
		}
	}
	return nil
}

func (w *worker) restartSequencesOf(ctx context.Context, owner *catalog.Table) error {
	return w.editCatalog(ctx, func(_ kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
		for _, t := range catalog.All[*catalog.Table](in) {
			if t.Kind == catalog.Sequence && t.Sequence.OwnerTable == owner.ID {
				t = t.Clone()
				if t.Withholding == nil {
					t.Withholding = new(*owner.Withholding)
					t.Withholding.Sequence = new(*t.Sequence)
				}
				t.Sequence.Restart(t.Sequence.Start)
				in = in.With(t)
			}
		}
		return in, nil
	})
}
