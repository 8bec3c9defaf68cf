package host

import (
	"context"
	"math/rand/v2"
	"time"
)

// Machine is the real Host.
type Machine struct{}

var started = time.Now().Add(-time.Second)

// Now is for timeouts. The cluster's time needs more of a clock than this; package clock has its own.
func (Machine) Now() time.Duration { return time.Since(started) }

// Go starts a goroutine.
func (Machine) Go(task func()) { go task() }

// Random returns random bits.
func (Machine) Random() uint64 { return rand.Uint64() }

// NewSignal returns a signal that has not been notified.
func (Machine) NewSignal() Signal { return &signal{notified: make(chan struct{}, 1)} }

type signal struct {
	notified chan struct{}
	timer    *time.Timer // reused, as only one task waits
}

func (s *signal) Notify() {
	select {
	case s.notified <- struct{}{}:
	default:
	}
}

func (s *signal) Wait(ctx context.Context, timeout time.Duration) {
	if timeout >= Forever {
		s.waitUntil(ctx.Done())
		return
	}
	select {
	case <-s.notified:
		return
	default:
	}
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	select {
	case <-s.notified:
	case <-s.timer.C:
	case <-ctx.Done():
	}
	s.timer.Stop()
}

func (s *signal) waitUntil(done <-chan struct{}) {
	if done == nil {
		<-s.notified // at a third of the cost of a select
		return
	}
	select {
	case <-s.notified:
	case <-done:
	}
}
