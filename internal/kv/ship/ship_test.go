package ship

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
)

// wire is one node's network. It keeps its messages in order, as a sound link does. services[i] is node i+1.
type wire struct {
	self     base.Process
	services *[]*Service
	last     atomic.Pointer[chan struct{}] // closed once the latest message has arrived
}

func (w *wire) Send(to base.NodeID, _ host.Class, _ host.Port, message []byte) {
	arrived := make(chan struct{})
	earlier := w.last.Swap(&arrived)
	go func() {
		defer close(arrived)
		if earlier != nil {
			<-*earlier
		}
		(*w.services)[to-1].Receive(w.self, message)
	}()
}

// freshHost counts from the start of its test, whose time may be a fake one.
type freshHost struct {
	host.Machine
	began time.Time
}

func (h freshHost) Now() time.Duration { return time.Since(h.began) }

// twoServices returns those of two nodes, of which the first is the better executor.
func twoServices(t *testing.T) []*Service {
	processes := []base.Process{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1}}
	var services []*Service
	for _, self := range processes {
		up := func(base.Process) bool { return true }
		services = append(services, New(t.Context(), Config{
			Self: self, Host: freshHost{began: time.Now()}, Network: &wire{self: self, services: &services},
			Running: up, Working: up, Deposed: func(base.Process) bool { return false },
			Parked: func() int { return 0 }, CoreWait: func() time.Duration { return 0 },
			Executor: func(passOver func(base.Process) bool) (base.Process, bool) {
				for _, candidate := range processes {
					if !passOver(candidate) {
						return candidate, true
					}
				}
				return base.Process{}, false
			},
		}))
	}
	return services
}

// A node that has just restarted is the best executor before it can run SQL.
func TestAShipmentGoesToTheNextExecutorIfTheBestIsNotReady(t *testing.T) {
	services := twoServices(t)
	if _, err := services[0].Ship(t.Context(), nil, nil); !errors.Is(err, kv.ErrNoExecutor) {
		t.Errorf("with no node ready: %v", err)
	}
	services[1].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) { return []byte("done"), kv.Holdup{}, nil })
	if reply, err := services[1].Ship(t.Context(), nil, nil); string(reply) != "done" {
		t.Errorf("with the second node ready: %q, %v", reply, err)
	}
}

// Two executors would refuse each other's groups.
func TestACancelledShipmentSendsNoOtherToASecondExecutor(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		services[0].Serve(func(ctx context.Context, _ []byte) ([]byte, kv.Holdup, error) {
			if host.Sleep(ctx, host.Machine{}, 500*time.Millisecond) != nil { // as for its witnesses
				return nil, kv.Holdup{}, kv.ErrNoExecutor
			}
			return []byte("first"), kv.Holdup{}, nil
		})
		services[1].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) { return []byte("second"), kv.Holdup{}, nil })
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := services[1].Ship(ctx, nil, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the cancelled one: %v", err)
		}
		if reply, err := services[1].Ship(t.Context(), nil, nil); string(reply) != "first" {
			t.Errorf("the next one: %q, %v", reply, err)
		}
		time.Sleep(time.Minute) // for the services' tasks to end
	})
}

func TestADrainedExecutorAnswersAllThatItRunsAndStartsNoMore(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		services[0].Serve(func(ctx context.Context, request []byte) ([]byte, kv.Holdup, error) {
			if takes, _ := time.ParseDuration(string(request)); host.Sleep(ctx, host.Machine{}, takes) != nil {
				return []byte("withdrawn"), kv.Holdup{}, nil
			}
			return []byte("committed"), kv.Holdup{}, nil
		})
		services[1].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) { return []byte("elsewhere"), kv.Holdup{}, nil })
		replies := make(chan string, 3)
		ship := func(takes string) {
			reply, _ := services[1].Ship(t.Context(), []byte(takes), nil)
			replies <- string(reply)
		}
		go ship("1s")
		go ship("1h")
		synctest.Wait()
		if err := services[0].Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		ship("0s")
		for _, want := range []string{"committed", "withdrawn", "elsewhere"} {
			if got := <-replies; got != want {
				t.Errorf("a reply is %q, not %q", got, want)
			}
		}
	})
}

// One gateway's shipments all wait for a lock.
func TestShipmentsThatWaitForALockLeaveRoomForOthers(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		unlocked := make(chan struct{})
		var parked atomic.Int64
		services[0].cfg.Parked = func() int { return int(parked.Load()) }
		services[0].Serve(func(_ context.Context, request []byte) ([]byte, kv.Holdup, error) {
			if string(request) == "locked row" {
				parked.Add(1)
				<-unlocked
			}
			return []byte("committed"), kv.Holdup{}, nil
		})
		var waiters sync.WaitGroup
		for range maxRunning {
			waiters.Go(func() { _, _ = services[1].Ship(t.Context(), []byte("locked row"), nil) })
		}
		synctest.Wait()
		if _, err := services[0].Ship(t.Context(), []byte("free row"), nil); err != nil {
			t.Errorf("beside them: %v", err)
		}
		parked.Store(0)
		if _, err := services[0].Ship(t.Context(), []byte("free row"), nil); !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("beside as many that run: %v", err)
		}
		close(unlocked)
		waiters.Wait()
		time.Sleep(time.Minute) // for the services' tasks to end
	})
}

// toldTicket keeps what it has been told of its latest shipment.
type toldTicket struct {
	kv.Ticket
	held    kv.Holdup
	running []kv.Holdup
}

func (*toldTicket) BeginShipment(context.Context) error             { return nil }
func (t *toldTicket) NoteRunning(held kv.Holdup)                    { t.running = append(t.running, held) }
func (t *toldTicket) EndShipment(_ context.Context, held kv.Holdup) { t.held = held }

// Each shipment takes two seconds, which is no overload by itself.
func TestATicketIsToldOnlyOfTheExecutorsOverload(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		long, refusal := kv.Holdup{Row: "a", Queued: time.Second}, kv.Holdup{Row: "b", Refused: true}
		for _, c := range []struct {
			held, want kv.Holdup
			err        error
		}{
			{held: kv.Holdup{Row: "a", Queued: longQueueing - 1}},
			{held: long, want: long},
			{held: refusal, want: refusal},
			{err: kv.ErrCrowded, want: kv.Holdup{Refused: true}},
		} {
			services := twoServices(t)
			services[0].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) {
				time.Sleep(2 * time.Second)
				return nil, c.held, c.err
			})
			ticket := &toldTicket{held: kv.Holdup{Row: "untold"}}
			if _, err := services[1].Ship(t.Context(), nil, ticket); err != c.err || ticket.held != c.want {
				t.Errorf("for %+v, the ticket was told %+v, and the error is %v", c.held, ticket.held, err)
			}
		}
		time.Sleep(time.Minute) // for the services' tasks to end
	})
}

func TestASlowShipmentIsHeldUpOnlyIfManyWaitForCores(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			others         int
			forCores, want time.Duration
		}{{fewRunning, 0, 0}, {fewRunning - 1, time.Second, 0}, {fewRunning, time.Second, time.Second}} {
			services := twoServices(t)
			services[0].cfg.CoreWait = func() time.Duration { return c.forCores }
			services[0].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) {
				time.Sleep(firstPoll + 3*lookEvery + lookEvery/2) // between two looks, as the order at one is by chance
				return nil, kv.Holdup{}, nil
			})
			var others sync.WaitGroup
			for range c.others {
				others.Go(func() { _, _ = services[1].Ship(t.Context(), nil, nil) })
			}
			ticket := new(toldTicket)
			_, err := services[1].Ship(t.Context(), nil, ticket)
			others.Wait()
			if err != nil || !slices.Equal(ticket.running, []kv.Holdup{{Queued: c.want}}) {
				t.Errorf("for %+v, the ticket was told %+v, and the error is %v", c, ticket.running, err)
			}
		}
		time.Sleep(time.Minute) // for the services' tasks to end
	})
}

func TestADeposedExecutorGivesUpWhatItRunsAndStartsNoMore(t *testing.T) {
	for teller, name := range []string{"the executor knows", "the gateway knows"} {
		faketime.Test(t, func(t *testing.T) {
			services := twoServices(t)
			var deposed atomic.Bool
			services[teller].cfg.Deposed = func(p base.Process) bool { return p.Node == 1 && deposed.Load() }
			services[0].Serve(func(ctx context.Context, _ []byte) ([]byte, kv.Holdup, error) {
				deposed.Store(true)
				if host.Sleep(ctx, host.Machine{}, time.Minute) != nil {
					return []byte("withdrawn"), kv.Holdup{}, nil
				}
				return []byte("committed"), kv.Holdup{}, nil
			})
			services[1].Serve(func(context.Context, []byte) ([]byte, kv.Holdup, error) {
				return []byte("elsewhere"), kv.Holdup{}, nil
			})
			if reply, err := services[1].Ship(t.Context(), nil, nil); string(reply) != "withdrawn" {
				t.Errorf("%s: the one under way got %q, %v", name, reply, err)
			}
			if reply, err := services[1].Ship(t.Context(), nil, nil); teller == 0 && string(reply) != "elsewhere" {
				t.Errorf("%s: the next one got %q, %v", name, reply, err)
			}
			time.Sleep(time.Minute) // for the services' tasks to end
		})
	}
}
