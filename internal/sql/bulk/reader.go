package bulk

import (
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

const (
	// Readers is how many ranges are worth reading at once.
	Readers = 8
	// readLag is how old a snapshot must be for a replica near by to answer.
	readLag = kv.ClosedAfter + 200*time.Millisecond
)

// Source is the rows of a table, outside any one transaction.
type Source struct {
	DB      kv.DB
	Cluster kv.Cluster
	Catalog kv.Catalog // may be nil
	Rows    *catalog.Index
}

// Page is some rows in order, as they were at a timestamp.
type Page struct {
	Rows []kv.Pair
	At   base.Timestamp
}

// Read passes every row to visit, as it was at some moment after the call began. Each page has a snapshot of its own, so
// no table is too large. With one reader the pages come in order. With more, visit is called by all at once.
func (s Source) Read(ctx context.Context, readers int, visit func(context.Context, Page) error) error {
	var began base.Timestamp
	err := retry.ThroughFailover(ctx, func() (err error) {
		began, err = kv.View(s.DB, func(txn kv.Txn) (base.Timestamp, error) { return kv.ConfirmedSnapshot(ctx, txn, 0) })
		return err
	})
	if err != nil {
		return err
	}
	parts := s.parts()
	var taken atomic.Int64
	var tasks Tasks
	tasks.Begin(ctx)
	for range min(readers, len(parts)) {
		tasks.Go(func(ctx context.Context) (err error) {
			for n := taken.Add(1); n <= int64(len(parts)) && err == nil; n = taken.Add(1) {
				err = s.readPart(ctx, parts[n-1], began, func(page Page) error { return visit(ctx, page) })
			}
			return err
		})
	}
	return tasks.Wait()
}

// Each is Read for a visit that is called by the caller's own goroutine, while the next pages are being read.
func (s Source) Each(ctx context.Context, readers int, visit func([]kv.Pair) error) error {
	pages := make(chan Page, 2)
	var tasks Tasks
	tasks.Begin(ctx)
	defer tasks.Cancel()
	tasks.Go(func(ctx context.Context) error {
		defer close(pages)
		return s.Read(ctx, readers, func(ctx context.Context, page Page) error {
			select {
			case pages <- page:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	for page := range pages {
		if err := visit(page.Rows); err != nil {
			return err
		}
	}
	return tasks.Wait()
}

// parts cuts the rows where their ranges meet.
func (s Source) parts() (parts []base.Span) {
	rest := s.Rows.Span()
	for _, r := range s.Cluster.Ranges() {
		if r.Span.Overlaps(rest) && r.Span.End < rest.End {
			parts = append(parts, base.Span{Start: rest.Start, End: r.Span.End})
			rest.Start = r.Span.End
		}
	}
	return append(parts, rest)
}

func (s Source) readPart(ctx context.Context, span base.Span, began base.Timestamp, visit func(Page) error) error {
	for !span.Empty() {
		var page Page
		var rest base.Span
		err := retry.ThroughFailover(ctx, func() error {
			now, err := kv.Now(ctx, s.DB)
			if err != nil {
				return err
			}
			page.At = max(began, now.Add(-readLag))
			txn := s.beginAt(page.At)
			defer txn.Rollback()
			page.Rows, rest, err = s.Rows.Scan(ctx, txn, span, 0)
			return err
		})
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		span = rest
	}
	return nil
}

// beginAt returns a transaction that a replica near by may answer.
func (s Source) beginAt(at base.Timestamp) kv.Txn {
	return s.DB.Begin(kv.Options{At: at, MaxStaleness: 1, Catalog: s.Catalog})
}

// Exceeds reports whether the table has more than so many rows, or bytes.
func (s Source) Exceeds(ctx context.Context, rows, bytes int) (bool, error) {
	txn := s.DB.Begin(kv.Options{})
	defer txn.Rollback()
	for rest := s.Rows.Span(); !rest.Empty() && rows >= 0 && bytes >= 0; {
		page, after, err := s.Rows.Scan(ctx, txn, rest, rows+1)
		if err != nil {
			return false, err
		}
		rest = after
		rows -= len(page)
		for _, pair := range page {
			bytes -= len(pair.Key) + len(pair.Row)
		}
	}
	return rows < 0 || bytes < 0, nil
}
