package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// beginFor asks for the credit of a shipment that has been seen to use a row.
func beginFor(t *testing.T, ticket *Ticket, row base.Key) error {
	ticket.NoteRow(row)
	return ticket.BeginShipment(t.Context())
}

// queuedAt returns what package ship tells a gateway of a wait at a row.
func queuedAt(row base.Key, wait time.Duration) Holdup {
	if wait < 250*time.Millisecond {
		return Holdup{}
	}
	return Holdup{Row: row, Queued: wait}
}

var refusedAtMerchant = Holdup{Row: "merchant", Refused: true}

// shipWithoutPause keeps many clients shipping for one row for 30 s. run is the executor, and the trips to it, and
// returns the wait in its queue. The result is how many shipments were answered in time in the last 20 s, and how many late.
func shipWithoutPause(t *testing.T, h host.Host, clients int, run func() time.Duration) (timely, late int) {
	g := NewLimiter(1, h)
	g.setOwnLimit(unlimited, 0)
	measureFrom := h.Now() + 10*time.Second
	end := measureFrom + 20*time.Second
	var mu sync.Mutex
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for ticket := g.NewTicket(nil); h.Now() < end; ticket.End(true) {
				if beginFor(t, ticket, "merchant") != nil {
					continue
				}
				sent := h.Now()
				queued := run()
				took := h.Now() - sent
				ticket.EndShipment(t.Context(), queuedAt("merchant", queued))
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
func TestARowIsNotClosedByAGroupThatIsLateNowAndThen(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const clients, trips, retry, retryEvery = 400, 350 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second
		timely, late := shipWithoutPause(t, h, clients, func() time.Duration {
			sent := h.Now()
			time.Sleep(trips)
			if h.Now()/retryEvery != sent/retryEvery {
				time.Sleep(retry)
				return retry // as if it all were in the queue
			}
			return 0
		})
		if room := clients * int(17*time.Second/trips); timely+late < room*2/3 {
			t.Errorf("of room for %d, %d were answered", room, timely+late)
		}
	})
}

// The executor runs 500 transactions a second in order of arrival, and refuses none.
func TestLongQueuesAloneNarrowARowToWhatTheExecutorCanRun(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const rate, trips = 500, 300 * time.Millisecond
		var mu sync.Mutex
		var freeAt time.Duration
		timely, late := shipWithoutPause(t, h, 2000, func() time.Duration {
			mu.Lock()
			freeAt = max(freeAt, h.Now()) + time.Second/rate
			wait := freeAt - h.Now()
			mu.Unlock()
			time.Sleep(wait + trips)
			return wait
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
				answered[i], _ = shipWithoutPause(t, h, 1500, func() time.Duration {
					time.Sleep(trip / 2)
					mu.Lock()
					freeAt = max(freeAt, h.Now()) + time.Second/rate
					wait := freeAt - h.Now()
					mu.Unlock()
					time.Sleep(wait + commit + trip/2)
					return wait
				})
			})
		}
		gateways.Wait()
		if near, far := answered[0], answered[1]; far < near/2 {
			t.Errorf("the near gateway got %d answers, and the far one %d", near, far)
		}
	})
}

// The executor has room for all, and every shipment waits as long for a lock or the network, however few there are.
func TestARowIsNotNarrowedByWaitsThatAreNoOverload(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const clients, wait = 400, 800 * time.Millisecond
		timely, late := shipWithoutPause(t, h, clients, func() time.Duration {
			time.Sleep(wait)
			return 0
		})
		if room := clients * int(20*time.Second/wait); timely+late < room*2/3 {
			t.Errorf("of room for %d, %d were answered", room, timely+late)
		}
	})
}

func TestARefusalForABusyRowFreesItsConnectionSoon(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		g.setOwnLimit(unlimited, 0)
		ticket := g.NewTicket(nil)
		began := h.Now()
		if err := beginFor(t, ticket, "merchant"); err != nil {
			t.Fatal(err)
		}
		ticket.EndShipment(t.Context(), refusedAtMerchant)
		if took := h.Now() - began; took > 100*time.Millisecond {
			t.Errorf("the refusal took %v", took)
		}
	})
}

// fillMerchant has the executor refuse a transaction for the merchant, and returns the shipments that then fill that
// row's account.
func fillMerchant(t *testing.T, g *Limiter, identify func() uint64) (tickets []*Ticket) {
	refused := g.NewTicket(identify)
	_ = refused.BeginShipment(t.Context())
	refused.EndShipment(t.Context(), refusedAtMerchant)
	refused.End(false)
	for range fewShipments {
		ticket := g.NewTicket(nil)
		if err := beginFor(t, ticket, "merchant"); err != nil {
			t.Fatal(err)
		}
		tickets = append(tickets, ticket)
	}
	return tickets
}

func TestTheExecutorsRefusalsHoldBackOnlyTheirOwnRow(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		identify := func() uint64 { return 7 }
		tickets := fillMerchant(t, g, identify)

		var entered atomic.Int64
		enter := func(err error) {
			if err == nil {
				entered.Add(1)
			}
		}
		go func() { enter(beginFor(t, g.NewTicket(nil), "merchant")) }()
		go func() { // the refused one waits before it runs
			retry := g.NewTicket(identify)
			retry.RecallRanges()
			enter(retry.Enter(t.Context()))
		}()
		synctest.Wait()
		began := h.Now()
		for range 2 * fewShipments {
			if err := beginFor(t, g.NewTicket(nil), "shop"); err != nil || h.Now() != began {
				t.Fatalf("a shipment for another row got %v after %v", err, h.Now()-began)
			}
		}
		if entered.Load() != 0 {
			t.Errorf("%d have entered a full account", entered.Load())
		}
		for _, ticket := range tickets[:2] {
			ticket.EndShipment(t.Context(), Holdup{})
		}
		synctest.Wait()
		if entered.Load() != 2 {
			t.Error("a shipment still waits, although there is room")
		}
	})
}

func TestASlowShipmentKeepsItsCreditOnlyWhileTheExecutorIsShort(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		slow := fillMerchant(t, g, nil)
		time.Sleep(CreditLife)
		g.setOwnLimit(idleWindow, 0)
		slow[0].NoteRunning(Holdup{Queued: time.Second})
		var entered atomic.Bool
		go func() { entered.Store(beginFor(t, g.NewTicket(nil), "merchant") == nil) }()
		if synctest.Wait(); entered.Load() {
			t.Error("the next one was shipped to an executor that is short")
		}
		slow[0].NoteRunning(Holdup{})
		if synctest.Wait(); !entered.Load() {
			t.Error("the next one waits behind one that waits for a lock")
		}
	})
}

func TestTransactionsScoutOnceAndOnlyWhileARowIsShort(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		if g.NewTicket(nil).ShouldScout() {
			t.Error("one scouts before any row is short")
		}
		fillMerchant(t, g, nil)
		if ticket := g.NewTicket(nil); !ticket.ShouldScout() || ticket.ShouldScout() {
			t.Error("one does not scout exactly once")
		}
		time.Sleep(ceilingLife)
		g.setOwnLimit(idleWindow, 0)
		if g.NewTicket(nil).ShouldScout() {
			t.Error("one scouts after the overload")
		}
	})
}

func TestARowSettlesWhereTheExecutorIsFull(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const capacity, round = 200, 200 * time.Millisecond
		g := NewLimiter(1, h)
		g.setOwnLimit(unlimited, 0)
		var mu sync.Mutex
		var running, answered, refused int
		measureFrom := h.Now() + 5*time.Second
		end := measureFrom + 50*round
		var clients sync.WaitGroup
		for range 5 * capacity {
			clients.Go(func() {
				for ticket := g.NewTicket(nil); h.Now() < end; ticket.End(true) {
					if beginFor(t, ticket, "merchant") != nil {
						continue
					}
					mu.Lock()
					full := running >= capacity
					if !full {
						running++
					}
					mu.Unlock()
					time.Sleep(round)
					mu.Lock()
					if !full {
						running--
					}
					if measured := h.Now() > measureFrom && h.Now() <= end; measured && full {
						refused++
					} else if measured {
						answered++
					}
					mu.Unlock()
					ticket.EndShipment(t.Context(), Holdup{Row: "merchant", Refused: full})
				}
			})
		}
		clients.Wait()
		if answered < 50*capacity*8/10 || refused > answered/4 {
			t.Errorf("of room for %d, %d were answered and %d refused", 50*capacity, answered, refused)
		}
	})
}

// A lock has ended, and all that are shipped behind its waiters are refused. The row is then locked again.
func TestARowThatWasRefusedStillGathersWaitersForItsLock(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		for range 200 {
			ticket := g.NewTicket(nil)
			_ = beginFor(t, ticket, "merchant")
			ticket.EndShipment(t.Context(), refusedAtMerchant)
		}
		began := h.Now()
		for i := range fewShipments {
			if err := beginFor(t, g.NewTicket(nil), "merchant"); err != nil || h.Now() != began {
				t.Fatalf("shipment %d got %v after %v", i, err, h.Now()-began)
			}
		}
	})
}
