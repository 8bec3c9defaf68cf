package backup

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

// A large COPY or CREATE INDEX, a REINDEX or a REFRESH gives its table new keys, and must not fail a backup for that. The old
// keys are not discarded while the backup's hold lasts. So the hold keeps a record of whether it has ever lapsed.

// tenure is the Data of a backup's hold, once that has been renewed.
type tenure struct {
	previous base.Timestamp // when the hold was written before
	since    base.Timestamp // from when it had lasted then
}

func (t *tenure) Code(c *codec.Coder) {
	codec.Uint(c, &t.previous)
	codec.Uint(c, &t.since)
}

// unbrokenSince returns from when a hold has lasted without a break, up to its last write.
func unbrokenSince(h *retention.Hold) base.Timestamp {
	var t tenure
	if codec.Decode(h.Data, &t) != nil || h.Written.Sub(t.previous) > holdLife {
		return h.Written
	}
	return t.since
}

func renewHold(ctx context.Context, txn kv.Txn, at base.Timestamp) error {
	next := holdOf(at)
	last, err := retention.Lock(ctx, txn, next.Name)
	if last != nil && last.Life != retention.Ended {
		next.Data = codec.Append(nil, &tenure{previous: last.Written, since: unbrokenSince(last)})
	}
	retention.Put(txn, next)
	return err
}

// mayLack returns a table of which the backup at a timestamp may have missed rows, given the catalogs of then and now.
func (s *Server) mayLack(ctx context.Context, at base.Timestamp, before, after *catalog.Snapshot) (*catalog.Table, error) {
	dropped := catalog.Dropped(before, after)
	if dropped == nil {
		return nil, nil
	}
	txn := s.DB.Begin(kv.Options{})
	defer txn.Rollback()
	hold, err := retention.Lock(ctx, txn, holdOf(at).Name)
	if hold == nil {
		return dropped, err
	} else if now, err := kv.ConfirmedNow(ctx, s.DB); err != nil || hold.Lapsed(now) {
		return dropped, err
	}
	held, err := catalog.NewStore(past{s.DB, unbrokenSince(hold)}, nil).Reload(ctx)
	if err != nil {
		return nil, err
	}
	for _, was := range catalog.All[*catalog.Table](before) {
		if now := catalog.Get[*catalog.Table](after, was.ID); now != nil && keepsItsData(was, now) {
			after = after.With(was)
		}
	}
	return cmp.Or(catalog.Dropped(before, held.Snapshot), catalog.Dropped(before, after)), nil
}

// keepsItsData reports whether a table has new keys because it has been loaded, refreshed or reindexed.
func keepsItsData(was, now *catalog.Table) bool {
	isRebuilt := func(x *catalog.Index) bool {
		return slices.ContainsFunc(was.Indexes, func(old *catalog.Index) bool {
			return old.ID == x.ID && old.EntriesOf != x.EntriesOf
		})
	}
	keepsRows := was.Kind == catalog.Stored && now.Space == was.Space && now.Stores(was.Primary.Number)
	return now.LoadedSince(was) != nil || now.IsMaterialized() || keepsRows && slices.ContainsFunc(now.Indexes, isRebuilt)
}
