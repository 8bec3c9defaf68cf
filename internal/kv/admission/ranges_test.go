package admission_test

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/admission"
	"regionfast/internal/sim/world"
)

const (
	leaseholder = base.NodeID(2)
	busyRange   = base.RangeID(8)
	roundTrip   = 70 * time.Millisecond
)

// payBesideARange has 200 clients commit in one range without pause, and one client in each of seven others of the same
// node, for 10 s. delay is that of the gateway's own queues, and answerAt returns when a commit that reaches a range now
// is answered. The result is the commits in the busy range,
// how long the last of them took, and how many transactions had to wait for credits.
func payBesideARange(
	delay time.Duration, answerAt func(id base.RangeID, now time.Duration) time.Duration,
) (commits int, last time.Duration, waits int64) {
	const end = 10 * time.Second
	w := world.New(1)
	defer w.Close()
	h := w.Start(1, 0)
	ctx := context.Background()
	g := admission.NewLimiter(1, h)
	var own admission.Grantor
	host.Every(ctx, h, admission.ObserveEvery, func() {
		g.TakeGrant(leaseholder, 1000)
		own.Observe(w.Now(), delay, g, admission.Others{})
	})
	client := func(id base.RangeID) {
		ticket := g.NewTicket(nil)
		for _ = host.Sleep(ctx, h, time.Duration(h.Random()%uint64(time.Second))); w.Now() < end; ticket.End(true) {
			if ticket.Acquire(ctx, []base.NodeID{leaseholder}, id) != nil {
				_ = host.Sleep(ctx, h, 100*time.Millisecond)
				continue
			}
			took := answerAt(id, w.Now()) - w.Now() + roundTrip
			_ = host.Sleep(ctx, h, took)
			ticket.ReleaseCommit([]admission.Share{{Node: leaseholder, Range: id, Took: took}})
			if id == busyRange {
				commits++
				last = took
			}
		}
	}
	for i := range base.RangeID(207) {
		h.Go(func() { client(min(1+i, busyRange)) })
	}
	w.Run(end)
	return commits, last, g.Stats().AdmissionWaits
}

func TestAFullShardIsKeptBusyWithAShortQueue(t *testing.T) {
	const perSecond = 200
	var freeAt time.Duration
	commits, last, _ := payBesideARange(0, func(id base.RangeID, now time.Duration) time.Duration {
		if id != busyRange {
			return now
		}
		freeAt = max(freeAt, now) + time.Second/perSecond
		return freeAt
	})
	if commits < 10*perSecond*95/100 || last > 300*time.Millisecond {
		t.Errorf("the range committed %d in 10 s, and the last took %v", commits, last)
	}
}

func TestWaitsThatAreNoOverloadNarrowNoRange(t *testing.T) {
	const turn = 350 * time.Millisecond
	for cause, answerAt := range map[string]func(base.RangeID, time.Duration) time.Duration{
		"a slow network or disk": func(_ base.RangeID, now time.Duration) time.Duration { return now + turn },
		"a lock that is often held": func(id base.RangeID, now time.Duration) time.Duration {
			if id != busyRange || now%(2*turn) < turn {
				return now
			}
			return now.Truncate(turn) + turn
		},
	} {
		if _, _, waits := payBesideARange(0, answerAt); waits != 0 {
			t.Errorf("with %s, %d transactions waited for credits", cause, waits)
		}
	}
}

func TestWhileAllNodesAreShortTheBusiestRangeIsNotSingledOut(t *testing.T) {
	_, _, waits := payBesideARange(admission.TargetDelay*9/10, func(id base.RangeID, now time.Duration) time.Duration {
		if id == busyRange {
			return now + 400*time.Millisecond
		}
		return now + 150*time.Millisecond
	})
	if waits != 0 {
		t.Errorf("%d transactions waited for credits", waits)
	}
}
