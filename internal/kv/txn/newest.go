package txn

import (
	"context"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// Newest returns a timestamp at or above the commit of every row that the transaction has been shown.
func (t *Txn) Newest(ctx context.Context) (base.Timestamp, error) {
	if t.member == nil {
		return max(t.newestShown(), t.claims.above), nil
	}
	// A member sees rows through the writes of those that have joined a group, and so may have seen whatever they have.
	outside := &t.c.executor.outside
	newest, undated := outside.read()
	newest = max(newest, t.member.newest)
	if undated == 0 {
		return newest, nil
	}
	now, err := t.c.now(ctx)
	if err != nil {
		return 0, err
	}
	outside.note(now.Latest, undated)
	return max(newest, now.Latest), nil
}

// newestShown returns when the newest row that a range has shown the transaction was committed.
func (t *Txn) newestShown() base.Timestamp { return max(t.newest, t.seen.from, t.newestPeeked) }

func (t *Txn) notePeekedVersions(rows []rpc.Row) {
	for i := range rows {
		t.newestPeeked = max(t.newestPeeked, rows[i].Written)
	}
	if t.member != nil {
		t.member.newest = max(t.member.newest, t.newestPeeked)
	}
}

// outsideRows is how new the rows are that an executor shows its members, and that others have written.
type outsideRows struct {
	mu     sync.Mutex
	newest base.Timestamp
	// A refusal brings rows without their timestamps. The first so many of those are covered by newest.
	undated, covered uint64
}

func (o *outsideRows) noteUndated() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.undated++
}

func (o *outsideRows) note(at base.Timestamp, covers uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.newest = max(o.newest, at)
	o.covered = max(o.covered, covers)
}

// read returns newest, and the count of undated rows unless that covers them all.
func (o *outsideRows) read() (newest base.Timestamp, undated uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.undated > o.covered {
		undated = o.undated
	}
	return o.newest, undated
}
