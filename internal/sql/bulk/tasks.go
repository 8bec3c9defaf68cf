package bulk

import (
	"context"
	"sync"
	"sync/atomic"
)

// Tasks is goroutines that all stop when one fails. Whoever waits for them gets a panic of theirs, as it would if it had
// done the work itself.
type Tasks struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	group    sync.WaitGroup
	panicked atomic.Pointer[any]
}

// Begin comes first. Wait or Cancel must follow.
func (t *Tasks) Begin(ctx context.Context) { t.ctx, t.cancel = context.WithCancelCause(ctx) }

// Go starts one more.
func (t *Tasks) Go(work func(context.Context) error) {
	t.group.Go(func() {
		defer func() {
			if cause := recover(); cause != nil {
				t.panicked.Store(&cause)
				t.cancel(nil)
			}
		}()
		if err := work(t.ctx); err != nil {
			t.cancel(err)
		}
	})
}

// Err returns the first failure so far.
func (t *Tasks) Err() error { return context.Cause(t.ctx) }

// Wait returns the first failure, once all have ended.
func (t *Tasks) Wait() error {
	defer t.cancel(nil)
	t.group.Wait()
	if cause := t.panicked.Swap(nil); cause != nil {
		panic(*cause)
	}
	return t.Err()
}

// Cancel stops them all, and waits for that.
func (t *Tasks) Cancel() {
	t.cancel(nil)
	_ = t.Wait() // the caller has a reason of its own
}
