package admission

import (
	"sync"
	"testing"
	"time"

	"regionfast/internal/base/host"
)

// shipWithoutPause keeps many clients shipping through one lane for 30 s. run is the executor, and the trips to it. It
// returns how many shipments were answered in time in the last 20 s, and how many late.
func shipWithoutPause(t *testing.T, h host.Host, clients int, trip time.Duration, run func()) (timely, late int) {
	g := NewLimiter(1, h)
	g.setOwnLimit(unlimited, 0)
	g.SetTripToExecutor(trip)
	measureFrom := h.Now() + 10*time.Second
	end := measureFrom + 20*time.Second
	var mu sync.Mutex
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for ticket := g.NewTicket(nil); h.Now() < end; ticket.End(true) {
				if ticket.EnterLane(t.Context(), 7) != nil {
					continue
				}
				sent := h.Now()
				run()
				took := h.Now() - sent
				ticket.LeaveLane(t.Context(), false)
				mu.Lock()
				if measured := h.Now() > measureFrom && h.Now() <= end; measured && took < AnswerWithin {
					timely++
				} else if measured {
					late++
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return timely, late
}

// The executor has room for all. Every two seconds a group is refused and committed again, which makes all that is under
// way a little late.
func TestALaneIsNotClosedByAGroupThatIsLateNowAndThen(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const clients, trips, retry, retryEvery = 400, 350 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second
		timely, late := shipWithoutPause(t, h, clients, 0, func() {
			sent := h.Now()
			time.Sleep(trips)
			if h.Now()/retryEvery != sent/retryEvery {
				time.Sleep(retry)
			}
		})
		if room := clients * int(17*time.Second/trips); timely+late < room*2/3 {
			t.Errorf("of room for %d, %d were answered", room, timely+late)
		}
	})
}

// The executor runs 500 transactions a second in order of arrival, and refuses none.
func TestLateAnswersAloneNarrowALaneToWhatTheExecutorCanRun(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const rate, trips = 500, 300 * time.Millisecond
		var mu sync.Mutex
		var freeAt time.Duration
		timely, late := shipWithoutPause(t, h, 2000, 0, func() {
			mu.Lock()
			freeAt = max(freeAt, h.Now()) + time.Second/rate
			wait := freeAt - h.Now()
			mu.Unlock()
			time.Sleep(wait + trips)
		})
		if timely < 20*rate*9/10 {
			t.Errorf("of room for %d, %d were answered in time and %d late", 20*rate, timely, late)
		}
	})
}

// The same executor serves a gateway beside it and one across the ocean.
func TestAFarGatewayGetsItsShareOfTheExecutor(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const rate, commit = 2000, 200 * time.Millisecond
		var mu sync.Mutex
		var freeAt time.Duration
		var answered [2]int
		var gateways sync.WaitGroup
		for i, trip := range []time.Duration{0, 130 * time.Millisecond} {
			gateways.Go(func() {
				answered[i], _ = shipWithoutPause(t, h, 1500, trip, func() {
					time.Sleep(trip / 2)
					mu.Lock()
					freeAt = max(freeAt, h.Now()) + time.Second/rate
					wait := freeAt - h.Now()
					mu.Unlock()
					time.Sleep(wait + commit + trip/2)
				})
			})
		}
		gateways.Wait()
		if near, far := answered[0], answered[1]; far < near/2 {
			t.Errorf("the near gateway got %d answers, and the far one %d", near, far)
		}
	})
}
