package route

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// bubble is a machine whose clock is synctest's.
type bubble struct {
	host.Machine
	start time.Time
}

func (b bubble) Now() time.Duration { return time.Since(b.start) + time.Second }

func TestManyStalledCallsLeaveTheCoresAlone(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		h := bubble{start: time.Now()}
		r := New(Config{Host: h, Directory: new(directory.Map)}) // no range has a leaseholder
		var looks atomic.Int64
		var calls sync.WaitGroup
		for range 3000 {
			calls.Go(func() {
				call := &Call{Request: rpc.Request{Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}}, Signal: h.NewSignal()}
				check := func() error { looks.Add(1); return nil }
				if r.Do(t.Context(), call, Handlers{Check: check}) == nil {
					t.Error("a call was answered")
				}
			})
		}
		time.Sleep(stalledAfter + time.Second)
		looks.Store(0)
		time.Sleep(4 * time.Second)
		if each := looks.Load() / 4; each > 6000 {
			t.Errorf("they looked %d times a second", each)
		}
		calls.Wait()
	})
}
