package loop

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/kv/replica/config"
)

// handHost starts no task, and has a clock that the test moves.
type handHost struct {
	host.Machine
	now time.Duration
}

func (h *handHost) Now() time.Duration { return h.now }
func (h *handHost) Go(func())          {}

func TestAWaitForTheBeatIsNoQueueing(t *testing.T) {
	h := &handHost{now: time.Second}
	pool := workerpool.New(h, 0)
	var l Loop
	l.Init(&config.Config{Host: h}, host.ShardPort, pool.Add(func() time.Duration { return time.Hour }))
	pool.Start(t.Context(), func() {})
	pool.Beat(t.Context(), 0)
	l.Deliver(base.Process{}, nil, false)

	h.now += host.LongestBeat
	if wait := l.QueuedFor(); wait != 0 {
		t.Errorf("%v of queueing before the beat is due", wait)
	}
	h.now += time.Second
	if wait := l.QueuedFor(); wait < time.Second {
		t.Errorf("%v of queueing, although the beat is a second late", wait)
	}
}

func TestJobsKeepTheirPaceAtAnyBeat(t *testing.T) {
	for period := time.Millisecond; period <= host.LongestBeat; period += time.Millisecond {
		var jobs Jobs[int]
		jobs.Add(&Job[int]{Items: make([]*int, 7500)})
		var now time.Duration
		for ; jobs.Busy(); now += period {
			jobs.Run(now, host.LongestBeat, func([]*int, func(*int)) {})
		}
		if now < 1200*time.Millisecond || now > 1300*time.Millisecond {
			t.Errorf("with a turn every %v, the job took %v", period, now)
		}
	}
}
