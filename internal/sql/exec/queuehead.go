package exec

import (
	"slices"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A claim from a busy queue would take three trips: for the index, the rows and the lock. But a lock shows its row, so
// the rows need not be read. And the last run's entries are a good guess at this one's, so the other two go together:
//
//	--lock the first free one of the last run's 7..47-->  26
//	--read the index----------------------------------->  20 21 22 23 24 25 26 27 ...
//
// The guess stands only if the index has nothing before 26 but rows that the leaseholder has found taken. Otherwise
// that lock is given back. So the answer never rests on the old entries.

const (
	// maxHeadAge is a few of the longest trips. Older entries of a busy queue have all been taken.
	maxHeadAge = time.Second
	// maxHeadBytes bounds the keys that a plan keeps: about mostSpare short ones.
	maxHeadBytes = 48 << 10
)

// queueHead is the first page of a scan. It never changes.
type queueHead struct {
	readAt  base.Timestamp
	entries []headEntry
}

type headEntry struct{ key, rowKey base.Key }

// rowKeyOf returns the key of the row that an entry of the scan's index names.
func (s *Scan) rowKeyOf(entry kv.Pair) base.Key {
	if s.Index == s.Table.Primary {
		return entry.Key
	}
	return s.Table.RowKeyOf(entry.Key, entry.Row)
}

func newQueueHead(s *Scan, entries []kv.Pair, readAt base.Timestamp) *queueHead {
	h := &queueHead{readAt: readAt}
	bytes := 0
	for _, entry := range entries {
		entry.Key = base.Key(strings.Clone(string(entry.Key))) // so that it keeps no reply alive
		rowKey := s.rowKeyOf(entry)
		bytes += len(entry.Key) + len(rowKey)
		if bytes > maxHeadBytes {
			break
		}
		h.entries = append(h.entries, headEntry{entry.Key, rowKey})
	}
	return h
}

// takeHead reads a scan's first page. If the queue is busy, it also locks and emits what it can of that, and leaves the
// entries that it has gone through out of the page.
func (a *candidates) takeHead(s *Scan, q kv.Query) (page kv.Page, err error) {
	r := a.of
	a.begun = true
	// It must be unlikely to lock a row in vain. And it can give a lock back only if the transaction had none before.
	unsuitable := a.spare == 0 || r.Shares || s.Search != nil || r.rejects.Load() || s.Table.Withholding != nil
	if unsuitable || r.c.Session.Txn().Holds(s.Table.Primary.Span()) {
		return a.txn.Read(r.c.ctx(), q)
	}
	guess := r.head.Load()
	if guess != nil && (a.snapshot().Sub(guess.readAt) > maxHeadAge || q.Pushdown != nil) {
		guess = nil
	}
	var tried []kv.Op
	if guess == nil {
		page, err = a.txn.Read(r.c.ctx(), q)
	} else {
		page, tried, err = a.readAndLock(q, guess)
	}
	if err != nil {
		return page, err
	}
	head := newQueueHead(s, page.Rows, a.snapshot())
	r.head.Store(head)
	var got []kv.Op
	if guess != nil {
		got, page.Rows = a.confirm(s, page.Rows, tried, guess.readAt)
	}
	if len(got) == 0 && len(page.Rows) > 0 {
		if tried, err = a.lockFirst(head, q.Spans); err != nil {
			return page, err
		}
		got, page.Rows = a.confirm(s, page.Rows, tried, head.readAt)
	}
	return page, a.emitAll(s, got)
}

// readAndLock reads a page, and meanwhile calls lockFirst for a guess.
func (a *candidates) readAndLock(q kv.Query, guess *queueHead) (page kv.Page, tried []kv.Op, err error) {
	c := a.of.c
	ctx := c.ctx()
	reader := c.Session.Beside(a.snapshot())
	var reading sync.WaitGroup
	var unread error
	reading.Go(func() {
		defer reader.Rollback()
		page, unread = reader.Read(ctx, q)
	})
	tried, err = a.lockFirst(guess, q.Spans)
	reading.Wait()
	if err == nil && unread != nil {
		page, err = a.txn.Read(ctx, q)
	}
	return page, tried, err
}

// lockFirst locks the first free rows of those that a head has in some spans. It returns the ops that it has gone through.
func (a *candidates) lockFirst(head *queueHead, spans []base.Span) ([]kv.Op, error) {
	var ops []kv.Op
	for _, entry := range head.entries {
		if slices.ContainsFunc(spans, func(span base.Span) bool { return span.Contains(entry.key) }) {
			ops = append(ops, kv.Op{Kind: kv.Lock, Wait: kv.SkipLocked, Key: entry.rowKey})
		}
	}
	choice := kv.Choice{Rows: int(min(max(a.of.wanted, 1), BatchRows)), ReadAt: head.readAt}
	tried, err := lockFirstFree(a.of.c, ops, choice)
	return ops[:tried], err
}

// confirm goes through the entries for as long as the ops tell whether each one's row is to be had. It returns the rows
// that are, and the entries that are left. It gives all other locks back.
func (a *candidates) confirm(
	s *Scan, entries []kv.Pair, tried []kv.Op, readAt base.Timestamp,
) (got []kv.Op, left []kv.Pair) {
	c := a.of.c
	unused := make(map[base.Key]kv.Op, len(tried))
	for _, op := range tried {
		unused[op.Key] = op
		if !op.Done {
			a.noteMiss()
		}
	}
	for left = entries; len(left) > 0; left = left[1:] {
		op, isTried := unused[s.rowKeyOf(left[0])]
		if isTried && (op.Written > a.snapshot() || !op.Done && op.Written <= readAt) { // changed since, or locked
			continue
		} else if !op.Done || op.Row == nil {
			break
		} else if ok, _ := s.load(c, op.Key, op.Row); !ok { // the scan will come to any error itself
			break
		}
		got = append(got, op)
		delete(unused, op.Key)
	}
	for _, op := range tried {
		if unused[op.Key].Done {
			c.Session.Txn().Unlock(op.Key)
		}
	}
	return got, left
}

// emitAll emits rows that have been locked.
func (a *candidates) emitAll(s *Scan, locked []kv.Op) error {
	r := a.of
	if err := r.c.keepLocks(locked, r.OfKeys, r.Tables...); err != nil {
		return err
	}
	for _, op := range locked {
		if !op.Done || r.c.writes.touched(op.Key) {
			continue
		}
		if _, err := s.load(r.c, op.Key, op.Row); err != nil {
			return err
		}
		r.wanted--
		if err := r.emit(); err != nil {
			return err
		}
	}
	return nil
}
