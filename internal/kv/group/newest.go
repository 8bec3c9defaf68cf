package group

import (
	"context"
	"sync"

	"regionfast/internal/base"
)

// Newest is as in kv.DrawOrder.
func (r *Run) Newest(ctx context.Context) (base.Timestamp, error) {
	m := r.member
	// A member sees rows through the writes of those that have joined a group, and so may have seen whatever they have.
	outside := &m.x.outside
	newest, undated := outside.read()
	newest = max(newest, m.newest)
	if undated == 0 {
		return newest, nil
	}
	now, err := m.x.cfg.Committer.Now(ctx)
	if err != nil {
		return 0, err
	}
	outside.note(now.Latest, undated)
	return max(newest, now.Latest), nil
}

// NoteVersion takes the commit timestamp of a row that a replica has shown the run.
func (r *Run) NoteVersion(written base.Timestamp) { r.member.newest = max(r.member.newest, written) }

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
