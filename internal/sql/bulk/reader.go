package bulk

import (
	"context"
	"errors"
	"time"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

const (
	// Readers is how many pieces of a table are worth reading at once.
	Readers = 8
	// longestLag is how old a snapshot may be. The older it is, the fewer rows has it that their writers have indexed.
	longestLag = 30 * time.Second
	// rangesPerVouch are vouched for in one trip.
	rangesPerVouch = 256
	// pageBytes is a few milliseconds' work for whoever visits a page.
	pageBytes = 256 << 10
)

// Source is the rows of a table, outside any one transaction.
type Source struct {
	DB      kv.DB
	Cluster kv.Cluster
	Catalog kv.Catalog // may be nil
	Rows    *catalog.Index
	Span    base.Span // all of that index's, or a part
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
		began, err = kv.ConfirmedNow(ctx, s.DB)
		return err
	})
	if err != nil {
		return err
	}
	pieces := make(chan piece)
	var tasks Tasks
	tasks.Begin(ctx)
	tasks.Go(func(ctx context.Context) (err error) {
		defer close(pieces)
		for rest := s.Span; !rest.Empty() && err == nil; {
			rest, err = s.cutSome(ctx, rest, began, pieces)
		}
		return err
	})
	for range readers {
		tasks.Go(func(ctx context.Context) error {
			for p := range pieces {
				if err := s.readPiece(ctx, p, began, func(page Page) error { return visit(ctx, page) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return tasks.Wait()
}

// piece is a part of the table that a replica near by can read.
type piece struct {
	span    base.Span
	sweeper kv.Sweeper
	at      base.Timestamp
}

func (s Source) nextSnapshot(ctx context.Context, began base.Timestamp) (base.Timestamp, error) {
	now, err := kv.Now(ctx, s.DB)
	return max(began, now.Add(-longestLag)), err
}

// cutSome sends pieces from the start of a span for as long as one snapshot and its vouchers serve, and returns the rest.
func (s Source) cutSome(ctx context.Context, rest base.Span, began base.Timestamp, to chan<- piece) (base.Span, error) {
	var next piece
	txn := s.beginAt(began)
	defer func() { txn.Rollback() }()
	err := retry.ThroughFailover(ctx, func() (err error) {
		if next.at, err = s.nextSnapshot(ctx, began); err != nil {
			return err
		}
		txn.Rollback()
		txn = s.beginAt(next.at)
		if err := txn.Vouch(ctx, []base.Span{rest}, rangesPerVouch, kv.Wait); err != nil {
			return err
		}
		next.sweeper, err = txn.Sweep(ctx, nil)
		return err
	})
	if err != nil {
		return rest, err
	}
	vouchedAt := time.Now()
	vouched := false
	for next.span = range txn.Divide(rest) {
		wasVouched := vouched
		vouched = txn.IsVouched(next.span)
		if wasVouched && !vouched || time.Since(vouchedAt) > longestLag {
			break
		}
		select {
		case to <- next:
			rest.Start = next.span.End
		case <-ctx.Done():
			return rest, ctx.Err()
		}
	}
	return rest, nil
}

var errLongPiece = errors.New("a piece has taken so long that its snapshot is getting old")

// readPiece asks the ranges for whatever the piece's sweeper leaves.
func (s Source) readPiece(ctx context.Context, p piece, began base.Timestamp, visit func(Page) error) error {
	if p.sweeper == nil {
		return s.readPart(ctx, p.span, began, visit)
	}
	page := pageBuilder{Page: Page{At: p.at}}
	start := time.Now()
	var after base.Key
	set := kv.KeySet{Span: p.span, Only: s.Rows.TableFilter()}
	rest, err := p.sweeper.Scan(ctx, set, nil, func(key base.Key, row []byte) error {
		if !page.add(key, row) {
			return nil
		} else if err := visit(page.take()); err != nil || time.Since(start) < longestLag {
			return err
		}
		after = key.Next()
		return errLongPiece
	})
	if err == errLongPiece {
		rest.Start, err = after, nil
	}
	if err == nil && len(page.Rows) > 0 {
		err = visit(page.take())
	}
	if err != nil {
		return err
	}
	return s.readPart(ctx, rest, began, visit)
}

// pageBuilder copies rows into few allocations.
type pageBuilder struct {
	Page
	room  []byte
	bytes int
}

// add reports whether the page is now full.
func (b *pageBuilder) add(key base.Key, row []byte) bool {
	const allocation, narrowRow = 32 << 10, 64
	if b.Rows == nil {
		b.Rows = make([]kv.Pair, 0, pageBytes/narrowRow)
	}
	size := len(key) + len(row)
	if len(b.room) < size {
		b.room = make([]byte, max(size, allocation))
	}
	copy(b.room[copy(b.room, key):], row)
	b.Rows = append(b.Rows, kv.Pair{Key: base.Key(unsafe.String(&b.room[0], len(key))), Row: b.room[len(key):size:size]})
	b.room = b.room[size:]
	b.bytes += max(size, narrowRow)
	return b.bytes >= pageBytes
}

func (b *pageBuilder) take() Page {
	page := b.Page
	b.Rows, b.bytes = nil, 0
	return page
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

func (s Source) readPart(ctx context.Context, span base.Span, began base.Timestamp, visit func(Page) error) error {
	for !span.Empty() {
		var page Page
		var rest base.Span
		err := retry.ThroughFailover(ctx, func() (err error) {
			if page.At, err = s.nextSnapshot(ctx, began); err != nil {
				return err
			}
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
func (s Source) beginAt(at base.Timestamp) kv.FullTxn {
	return s.DB.Begin(kv.Options{At: at, MaxStaleness: 1, Catalog: s.Catalog})
}

// Exceeds reports whether the table has more than so many rows, or bytes.
func (s Source) Exceeds(ctx context.Context, rows, bytes int) (exceeds bool, err error) {
	err = retry.WhileRefused(ctx, func() (err error) {
		exceeds, err = s.exceeds(ctx, rows, bytes)
		return err
	})
	return exceeds, err
}

func (s Source) exceeds(ctx context.Context, rows, bytes int) (bool, error) {
	txn := s.DB.Begin(kv.Options{})
	defer txn.Rollback()
	for rest := s.Span; !rest.Empty() && rows >= 0 && bytes >= 0; {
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
